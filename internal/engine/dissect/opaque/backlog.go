package opaque

import (
	"slices"
	"time"
)

// A burst of the server that follows several calls answers each of them, if they are the backlog of a stalled pipeline, or only the
// last, if the others are one-way commands or the blocks of an upload.

const (
	// maxBacklogGap bounds the pause between the replies to a backlog, and maxBacklogDuration the time from the first to the last.
	maxBacklogGap, maxBacklogDuration = int64(100 * time.Millisecond), int64(time.Second)
	// maxNotificationSize bounds the one-way commands that a client repeats, such as the acknowledgements of a replica.
	maxNotificationSize = 64
	// minReplySize is that of the shortest usual reply, such as ":1\r\n".
	minReplySize = 4
)

// isBacklog reports whether the server has delayed calls, and answers each of them from reply on, which is its burst at index.
func (m *machine) isBacklog(calls []exchange, reply burst, index int) bool {
	if len(calls) < 3 || reply.time-calls[0].call.time <= maxBacklogGap {
		return false
	}
	size, last := reply.End-reply.Start, calls[len(calls)-1].call
	if index > 0 && size == len(calls)*(m.returned[index-1].End-m.returned[index-1].Start) {
		return true
	}
	if !slices.ContainsFunc(calls[:len(calls)-1], func(e exchange) bool { return m.measureContent(m.requests, e.call.Extent) > maxNotificationSize }) {
		return false
	}
	if size < minReplySize*len(calls) {
		return m.continuesReplies(index + 1)
	}
	meanGap := (last.time - calls[0].call.time) / int64(len(calls)-1)
	return meanGap <= minOneWayRatio*(reply.time-last.lastTime) // the reply to an upload follows its last block promptly
}

// continuesReplies reports whether the server's burst at index closely follows a short one, and either it or the next needed no new call.
func (m *machine) continuesReplies(index int) bool {
	isClose := func(index int) bool {
		if index < 1 || index >= len(m.returned) {
			return false
		}
		previous, current := &m.returned[index-1], &m.returned[index]
		return previous.End == current.Start && previous.End-previous.Start < minFullSegmentSize && current.time-previous.lastTime <= maxBacklogGap &&
			!m.isAlert(m.responses, current.Extent)
	}
	isUnprompted := func(index int) bool {
		return isClose(index) && m.returned[index].received == m.returned[index-1].received
	}
	return isUnprompted(index) || isClose(index) && isUnprompted(index+1)
}

// findBacklogStart returns the index of the server's first burst that can answer the same backlog as that at index.
func (m *machine) findBacklogStart(index int) int {
	start := index
	for m.continuesReplies(start) && m.returned[index].time-m.returned[start-1].time <= maxBacklogDuration {
		start--
	}
	return start
}
