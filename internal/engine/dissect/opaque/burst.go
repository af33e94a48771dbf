package opaque

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// minFullSegmentSize is the size from which a segment without PSH is taken to be followed by more of its write.
const minFullSegmentSize = 512

// burst is the bytes that one side has sent without receiving anything new, and without a pause between its writes.
type burst struct {
	dissect.Extent
	time     int64 // of its first byte
	received int   // the position in the other direction up to which its sender had received
	// lastTime is that of its last segment, and isWriteOpen says that more of that write must follow.
	lastTime    int64
	isWriteOpen bool
}

// appendBursts splits stream into bursts, and appends those that start before its Limit. The bytes before controlEnd are no
// message, so a hole there is no part of their burst.
func (m *machine) appendBursts(bursts []burst, stream, reverse *dissect.Stream, controlEnd int) []burst {
	for index := 0; index < len(stream.Ranges) && stream.Ranges[index].Start < stream.Limit; index++ {
		r := &stream.Ranges[index]
		if isKeepAliveProbe(stream, reverse, index) {
			continue
		}
		received := m.getReceived(stream, r.Start)
		if count := len(bursts); count == 0 || !bursts[count-1].isContinuedBy(r, received) || bursts[count-1].End < r.Start && bursts[count-1].End == controlEnd {
			bursts = append(bursts, burst{Extent: r.Extent, time: r.Segment.Time, received: received})
		}
		last := &bursts[len(bursts)-1]
		last.End, last.lastTime = r.End, max(last.lastTime, r.Segment.Time)
		last.isWriteOpen = r.Segment.Flags&packet.PSH == 0 && r.Segment.Length >= minFullSegmentSize
	}
	return bursts
}

func (b *burst) isContinuedBy(r *dissect.Range, received int) bool {
	return received == b.received && b.isContinuedAt(r.Segment.Time)
}

// isContinuedAt reports whether bytes at time follow those of b without a pause of their sender.
func (b *burst) isContinuedAt(time int64) bool {
	return b.isWriteOpen || time-b.lastTime <= dissect.MaxWriteGap
}

// getReceived returns the position in the other direction up to which the sender of position, in stream, had received. The data of a SYN
// (TCP Fast Open) acknowledge nothing, and precede all of the server's.
func (m *machine) getReceived(stream *dissect.Stream, position int) int {
	reverse, direction := m.responses, m.ToClient
	if stream == m.responses {
		reverse, direction = m.requests, m.ToServer
	}
	if segment := stream.GetSegment(position); segment.Flags&packet.ACK != 0 {
		return getAcknowledged(segment, reverse)
	} else if start := m.session.GetSender(direction).Start; start != dissect.MinPosition || len(reverse.Ranges) == 0 {
		return start
	}
	return reverse.Ranges[0].Start
}

// getAcknowledged returns the position in reverse that segment acknowledges, or dissect.MinPosition.
func getAcknowledged(segment *flow.Segment, reverse *dissect.Stream) int {
	if segment.Flags&packet.ACK == 0 {
		return dissect.MinPosition
	}
	return reverse.GetPosition(segment.Acknowledgement, segment.Time)
}

// isKeepAliveProbe reports whether the range at index is one old byte, which some stacks repeat on an idle connection. Its
// original then precedes the stream. A request of one byte gets a payload in return, and a probe only an acknowledgement.
func isKeepAliveProbe(stream, reverse *dissect.Stream, index int) bool {
	r := &stream.Ranges[index]
	return index == 0 && r.Segment.Length == 1 && r.Segment.Flags&packet.PSH == 0 &&
		(len(reverse.Ranges) == 0 || reverse.GetAcknowledged(reverse.Ranges[0].Start, stream) != r.End)
}
