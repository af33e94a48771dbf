package grpc

import (
	"strconv"
	"time"

	"kilntrace/internal/engine/dissect"
)

// A stream can stay open for days without a fault, and its client ends it with the frame that also ends a call that hangs.

// timeoutUnits holds the units of grpc-timeout.
var timeoutUnits = map[byte]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': 1}

// readTimeout returns the grpc-timeout among the fields of a request, or 0. If its name is unknown, the form of the value identifies it.
func readTimeout(fields []headerField) int64 {
	const maxSize = 9
	for i := range fields {
		if field := &fields[i]; (field.name == timeoutName || field.name == unknownName) && field.value.isKnown && len(field.value.data) <= maxSize {
			if text := field.value.decodeText(); len(text) > 1 && timeoutUnits[text[len(text)-1]] != 0 {
				if count, err := strconv.ParseUint(text[:len(text)-1], 10, 32); err == nil {
					unit := timeoutUnits[text[len(text)-1]]
					return int64(min(time.Duration(count), 24*time.Hour/unit) * unit)
				}
			}
		}
	}
	return 0
}

// trackProgress records f, a DATA frame of the server on own.
func (m *machine) trackProgress(own *call, f frame) {
	if sent := m.markFrame(server, f).time; own.response.exists() && sent > own.lastProgress && sent <= own.response.time+m.session.MaxReplyDelay {
		own.lastProgress, own.longestPause = sent, max(own.longestPause, sent-own.lastProgress)
	}
}

// isStalledAt reports whether, at end, the server has been silent on own for far longer than ever before.
func (own *call) isStalledAt(end int64) bool {
	return end-own.lastProgress > 2*max(own.longestPause, dissect.MaxWriteGap)
}

// mayHaveTimedOutAt reports whether own has no known deadline, and has stalled at end for as long as a client's timer can take.
func (own *call) mayHaveTimedOutAt(end int64) bool {
	const minTimeout = int64(100 * time.Millisecond)
	return own.timeout == 0 && own.isStalledAt(end) && end-own.lastProgress >= minTimeout
}

// hasExpiredAt reports whether end is about the deadline of own, or later. The client's timer starts before its request is sent.
func (own *call) hasExpiredAt(end int64) bool {
	return own.timeout > 0 && end-own.opening.time >= own.timeout-max(own.timeout/10, dissect.MaxWriteGap)
}

// mayStayOpen reports whether own, which has an opening, can lack a reply without a fault: it is a stream whose client has set no
// deadline within MaxReplyDelay.
func (m *machine) mayStayOpen(own *call) bool {
	if own.trailers.exists() && m.findCancellation(own) == nil && own.trailers.time <= own.opening.time+m.session.MaxReplyDelay ||
		!m.hasStreams || own.hasExpiredAt(own.opening.time+m.session.MaxReplyDelay) {
		return false
	}
	found, _ := m.identifyMethod(own)
	return found != nil && (found.Request.IsStream || found.Response.IsStream)
}

// mayBeFeed reports whether own can stay open without a fault, since its responses may be a stream.
func (m *machine) mayBeFeed(own *call) bool {
	if !own.response.exists() || own.status.isOfHTTP {
		return false
	}
	found, _ := m.identifyMethod(own)
	return found == nil && own.opening.exists() || found != nil && found.Response.IsStream
}

// hasHeaderAsReply reports whether the response header of own stands for its reply: the stream outlasts MaxReplyDelay, or its client
// leaves it before its timeout. The input must reach that far.
func (m *machine) hasHeaderAsReply(own *call) bool {
	if !m.mayBeFeed(own) {
		return false
	}
	deadline := own.response.time + m.session.MaxReplyDelay
	if cancellation := m.findCancellation(own); cancellation != nil {
		return cancellation.time > deadline || !own.hasExpiredAt(cancellation.time) && !own.mayHaveTimedOutAt(cancellation.time)
	} else if abort := m.findAbort(own); abort != nil {
		return abort.time > deadline
	} else if own.trailers.exists() {
		return own.trailers.time > deadline
	}
	closing := m.session.FindFirstClose(m.ToClient)
	return closing == nil || closing.First > deadline
}

// addHeaderAsReply adds the response header of own as its reply. A stream that is silent by then is an idle feed, or hangs.
func (m *machine) addHeaderAsReply(own *call) {
	end := own.response.time + m.session.MaxReplyDelay
	if cancellation := m.findCancellation(own); cancellation != nil {
		end = min(end, cancellation.time)
	}
	if event := m.addReply(own, &own.response, m.statusTypes[statusOK], 0); event != nil {
		event.IsBodyUnfinished = own.isStalledAt(end)
	}
}
