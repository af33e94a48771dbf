// Package blocked finds the intervals in which an outbound TCP flow could not transmit what its application wrote.
//
// TCP keeps writes in the socket buffer while a retransmission is outstanding, the peer's window is zero, or the handshake is
// pending. They reach the wire later, or never. The package reads only the sender's own packets, and never looks ahead.
package blocked

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// minStall is the least time without progress that counts as a block. It is half the least retransmission timeout of Linux,
	// and exceeds the delay of an acknowledgement or a loss probe on a LAN.
	minStall = int64(100 * time.Millisecond)
	// maxKernelReaction is how soon after an acknowledgement a kernel transmits the backlog that this permits.
	maxKernelReaction = int64(2 * time.Millisecond)
	// maxBurstGap is the usual bound of that delay, and of the time between two segments of a backlog.
	maxBurstGap = maxKernelReaction / 8
	// minWindowWait is the least time for which a write counts as queued for the congestion window, and maxWindowReaction how soon
	// after the acknowledgement it must leave. A process rarely reacts to a reply that fast.
	minWindowWait, maxWindowReaction = int64(20 * time.Millisecond), int64(100 * time.Microsecond)
)

// tracker follows the outbound direction of one connection through its segments in time order.
type tracker struct {
	template wire.Block // with the Flow and the Peer
	blocks   []wire.Block
	stream
	// isSynchronized says that the state does not depend on segments before the first one that the tracker was given.
	isSynchronized bool
}

// stream is the state of one incarnation of the connection.
type stream struct {
	sentEnd, acknowledgedEnd       uint32
	hasSentEnd, hasAcknowledgedEnd bool
	isConnecting                   bool
	// hasAcknowledgement says that acknowledgedEnd comes from the peer, and not from the first sent segment.
	hasAcknowledgement bool
	// hasProgress says that the peer has acknowledged outstanding bytes.
	hasProgress bool
	// stallStart is the time since which the outstanding bytes, or the SYN, have had no acknowledgement.
	stallStart int64
	// emptyQueueTime is the latest time at which the socket buffer held nothing untransmitted.
	emptyQueueTime int64
	// backlogDeadline is the time until which a payload belongs to the backlog of the last block. It is 0 once that has drained.
	backlogDeadline int64
	// lastSegmentStart is the first sequence number of the latest new segment.
	lastSegmentStart uint32
	// retransmittedStart is that of the latest retransmission, and receiveTime the time of the latest segment of the peer.
	retransmittedStart uint32
	hasRetransmitted   bool
	receiveTime        int64
	// windowDeadline is the time until which a new payload shows that it has waited for the congestion window.
	windowDeadline int64
}

func (s *stream) hasOutstandingBytes() bool {
	return s.hasSentEnd && s.hasAcknowledgedEnd && flow.Subtract(s.sentEnd, s.acknowledgedEnd) > 0
}

func (t *tracker) addConnection(connection *flow.Connection) {
	t.template = wire.Block{Flow: connection.Flow, Peer: connection.Peer}
	for direction, segment := range connection.IterateSegments() {
		switch {
		case segment.Flags&packet.RST != 0:
			t.abortStream(segment.Time)
		case segment.Flags&packet.SYN != 0:
			t.addSYN(direction, segment)
		case direction == flow.Outbound:
			t.addSent(segment)
		case segment.Flags&packet.ACK != 0:
			t.addReceived(segment)
		}
	}
}

// findOpenBlock returns the block that lasts, or nil.
func (t *tracker) findOpenBlock() *wire.Block {
	if count := len(t.blocks); count > 0 && t.blocks[count-1].IsOpen() {
		return &t.blocks[count-1]
	}
	return nil
}

func (t *tracker) openBlock(reason wire.BlockReason, start int64) {
	if t.findOpenBlock() != nil {
		return
	}
	block := t.template
	block.Reason, block.Start, block.End = reason, start, wire.OpenEnd
	block.Queued = timeline.Range{Start: t.emptyQueueTime, End: wire.OpenEnd}
	if t.emptyQueueTime == 0 {
		block.Queued.Start = start
	}
	t.blocks, t.backlogDeadline = append(t.blocks, block), 0
}

// isLong reports whether block, or the backlog that it continues, has lasted for minStall by end.
func isLong(block *wire.Block, end int64) bool {
	return block.Reason == wire.CongestionWindow || end-min(block.Start, block.Queued.Start) >= minStall
}

// closeBlock ends the open block, if there is one, whose backlog then follows within reaction.
func (t *tracker) closeBlock(end, reaction int64) {
	block := t.findOpenBlock()
	switch {
	case block == nil:
	case !isLong(block, end) && (block.Reason != wire.PendingHandshake || block.IsAborted || end-block.Start < 2*maxKernelReaction):
		t.blocks = t.blocks[:len(t.blocks)-1]
	default:
		if !isLong(block, end) { // the round trip of a handshake delays the first write, and is no fault
			block.Reason = wire.CongestionWindow
		}
		block.End, block.Queued.End = end, end
		t.backlogDeadline = end + reaction
	}
}

func (t *tracker) abortStream(end int64) {
	if block := t.findOpenBlock(); block != nil {
		block.IsAborted = true
		t.closeBlock(end, 0)
	}
	t.stream, t.isSynchronized = stream{}, true
}

func (t *tracker) addSYN(direction flow.Direction, segment *flow.Segment) {
	switch isRepeated := t.hasSentEnd && t.sentEnd == segment.GetEnd(); {
	case direction == flow.Inbound && segment.Flags&packet.ACK != 0:
		t.addReceived(segment)
	case direction == flow.Inbound:
		t.abortStream(segment.Time)
	case segment.Flags&packet.ACK != 0:
	case isRepeated && t.isConnecting:
		t.openBlock(wire.PendingHandshake, t.stallStart)
	case isRepeated: // the retransmission has crossed the SYN-ACK
	default:
		wasSynchronized := t.isSynchronized // an earlier tile can hold the same SYN
		t.abortStream(segment.Time)
		t.stream = stream{
			sentEnd: segment.GetEnd(), hasSentEnd: true, isConnecting: true, stallStart: segment.Time, emptyQueueTime: segment.Time,
		}
		t.isSynchronized = wasSynchronized
		t.openBlock(wire.PendingHandshake, segment.Time)
	}
}

func (t *tracker) finishHandshake(end int64) {
	if t.isConnecting {
		t.isConnecting, t.hasProgress = false, true
		t.closeBlock(end, flow.MaxProcessReaction)
	}
}

func (t *tracker) addSent(segment *flow.Segment) {
	t.finishHandshake(segment.Time) // the tap can have missed the SYN-ACK
	if !t.hasAcknowledgedEnd {
		t.acknowledgedEnd, t.hasAcknowledgedEnd = segment.Sequence, true
	}
	isNew := !t.hasSentEnd || flow.Subtract(segment.GetEnd(), t.sentEnd) > 0
	if block := t.findOpenBlock(); block != nil && block.Reason == wire.Unacknowledged && t.stallStart > block.Start && segment.Length > 0 &&
		(isNew || segment.Time <= t.stallStart+maxKernelReaction) {
		t.closeBlock(segment.Time, maxKernelReaction) // a partial acknowledgement has opened the congestion window
	}
	switch {
	case isNew:
		if !t.hasOutstandingBytes() {
			t.stallStart = segment.Time
		}
		if segment.Length > 0 || !t.hasSentEnd {
			t.sentEnd, t.hasSentEnd = segment.GetEnd(), true
		}
		if segment.Length > 0 {
			t.lastSegmentStart = segment.Sequence
			t.addNewPayload(segment.Time)
		}
	case segment.Length > 0 && t.hasOutstandingBytes() && segment.Time-t.stallStart >= minStall && t.isTimeout(segment):
		t.openBlock(wire.Unacknowledged, t.stallStart)
	}
	if !isNew && segment.Length > 0 {
		t.retransmittedStart, t.hasRetransmitted = segment.Sequence, true
	}
}

// isTimeout reports whether retransmission repeats the first outstanding byte. The tap can have missed the latest acknowledgement, so
// that also holds if the peer is silent, unless it can be a loss probe: the first repetition of the last segment.
func (s *stream) isTimeout(retransmission *flow.Segment) bool {
	mayBeProbe := flow.Subtract(retransmission.Sequence, s.lastSegmentStart) >= 0 && (!s.hasRetransmitted || s.retransmittedStart != retransmission.Sequence)
	return flow.Subtract(retransmission.Sequence, s.acknowledgedEnd) <= 0 || retransmission.Time-s.receiveTime >= minStall && !mayBeProbe
}

func (t *tracker) addNewPayload(sendTime int64) {
	if sendTime > t.backlogDeadline && sendTime <= t.windowDeadline && t.findOpenBlock() == nil {
		block := t.template
		block.Reason, block.Start, block.End, block.Queued.Start = wire.CongestionWindow, sendTime, sendTime, t.emptyQueueTime
		t.blocks, t.backlogDeadline = append(t.blocks, block), sendTime
	}
	if sendTime <= t.backlogDeadline {
		t.blocks[len(t.blocks)-1].Queued.End = sendTime + 1
		t.backlogDeadline = max(t.backlogDeadline, sendTime+maxKernelReaction)
		return
	}
	block := t.findOpenBlock()
	if block != nil && block.Reason == wire.ZeroWindow {
		return // a window probe
	}
	// A payload that promptly follows an acknowledgement or another payload can continue the backlog of a block that the tracker has not seen.
	t.isSynchronized = t.isSynchronized || t.hasProgress && sendTime > max(t.receiveTime, t.emptyQueueTime)+maxBurstGap
	t.emptyQueueTime, t.backlogDeadline = sendTime, 0
	if block != nil {
		block.Queued.Start = sendTime
	}
}

func (t *tracker) addReceived(segment *flow.Segment) {
	if t.isConnecting && segment.Acknowledgement != t.sentEnd {
		return // of an earlier incarnation
	}
	t.finishHandshake(segment.Time)
	t.receiveTime = segment.Time
	isAdvance := flow.Subtract(segment.Acknowledgement, t.acknowledgedEnd) > 0
	isProgress := isAdvance && t.hasOutstandingBytes()
	if t.hasOutstandingBytes() && flow.Subtract(t.lastSegmentStart, t.acknowledgedEnd) > 0 && t.emptyQueueTime != 0 &&
		segment.Time-t.emptyQueueTime >= minWindowWait {
		t.windowDeadline = segment.Time + maxWindowReaction
	}
	if isAdvance || !t.hasAcknowledgement {
		t.acknowledgedEnd, t.hasAcknowledgedEnd, t.hasAcknowledgement = segment.Acknowledgement, true, true
	}
	if isProgress {
		t.stallStart, t.hasProgress = segment.Time, true
		if t.backlogDeadline != 0 {
			t.backlogDeadline = max(t.backlogDeadline, segment.Time+maxKernelReaction)
		}
	}
	switch block := t.findOpenBlock(); {
	case block == nil:
	case block.Reason == wire.ZeroWindow && !segment.HasZeroWindow:
		t.stallStart = segment.Time
		t.closeBlock(segment.Time, maxKernelReaction)
	case block.Reason == wire.Unacknowledged && isProgress && (!t.hasOutstandingBytes() || segment.HasZeroWindow):
		t.closeBlock(segment.Time, maxKernelReaction)
	}
	if segment.HasZeroWindow {
		t.openBlock(wire.ZeroWindow, segment.Time)
	}
}

// isSynchronizedAt reports whether the state at end, which follows all segments, does not depend on earlier ones.
func (t *tracker) isSynchronizedAt(end int64) bool {
	return t.isSynchronized || t.hasProgress && !t.hasOutstandingBytes() && t.findOpenBlock() == nil && t.stallStart+flow.MaxProcessReaction < end
}
