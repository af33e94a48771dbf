package tcp

import (
	"cmp"
	"slices"
	"time"
)

const (
	acknowledgmentDelay = int64(40 * time.Millisecond)
	// quickAcknowledgments is the number of segments that are acknowledged at once after one out of order.
	quickAcknowledgments = 16
)

// receiver is the receiving half of an endpoint. readEnd <= receivedEnd, and windowEnd never decreases.
type receiver struct {
	readEnd, receivedEnd, windowEnd int64
	bufferSize                      int64
	finEnd                          int64  // the offset that acknowledges the peer's FIN, or 0
	reordered                       []span // beyond receivedEnd, sorted by start; segments share it, so it is never changed in place
	unacknowledgedCount, quickCount int    // in segments
	lastDataTime                    int64
	acknowledgmentTimer             timer
}

// ReadBytes frees the receive buffer before end. It announces a window that this at least doubles.
func (e *Endpoint) ReadBytes(end int64) {
	e.readEnd = max(e.readEnd, end)
	if opened := e.computeWindowEnd() - e.windowEnd; e.state == established && opened > 0 && opened >= e.windowEnd-e.receivedEnd {
		e.sendAcknowledgment()
	}
}

// computeWindowEnd keeps the window constant until half of bufferSize is unread. From then on arriving bytes close it.
func (e *Endpoint) computeWindowEnd() int64 {
	if 2*(e.receivedEnd-e.readEnd) < e.bufferSize {
		return e.receivedEnd + e.bufferSize
	}
	return e.windowEnd
}

func (e *Endpoint) fillAcknowledgment(segment *Segment) {
	e.windowEnd = e.computeWindowEnd()
	segment.Acknowledgment, segment.Window, segment.selective = e.receivedEnd, int(max(e.windowEnd-e.receivedEnd, 0)), e.reordered
	e.unacknowledgedCount = 0
	e.acknowledgmentTimer.stop()
}

func (e *Endpoint) sendAcknowledgment() { e.transmitSegment(Segment{Offset: e.sentEnd, Flags: ACK}) }

func (e *Endpoint) processData(segment Segment) {
	end, now := segment.getEnd(), e.environment.Now()
	if end == segment.Offset && end >= e.receivedEnd {
		return
	}
	e.unacknowledgedCount++
	if segment.Size > 0 && segment.Offset != e.receivedEnd {
		e.quickCount = quickAcknowledgments
	} else if segment.Size == 0 || len(e.reordered) > 0 || now-e.lastDataTime > e.roundTrip.computeTimeout(0) {
		e.quickCount = max(e.quickCount, 1)
	}
	e.lastDataTime = now
	if segment.Flags&FIN != 0 {
		e.finEnd = end
	}
	switch {
	case end <= e.receivedEnd:
	case e.isClosing && segment.Size > 0:
		e.Reset()
	case segment.Offset > e.receivedEnd:
		e.reordered = append(slices.Clip(e.reordered), span{segment.Offset, end})
		slices.SortFunc(e.reordered, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	default:
		e.advanceStream(end)
	}
}

func (e *Endpoint) advanceStream(end int64) {
	for ; len(e.reordered) > 0 && e.reordered[0].start <= end; e.reordered = e.reordered[1:] {
		end = max(end, e.reordered[0].end)
	}
	e.receivedEnd = end
	if end != e.finEnd {
		e.environment.NotifyReadable(end)
		return
	}
	e.environment.NotifyReadable(end - 1)
	e.environment.NotifyDisconnected()
}

// acknowledgeWhenDue acknowledges every second segment at once, and any other after acknowledgmentDelay.
func (e *Endpoint) acknowledgeWhenDue() {
	switch {
	case e.state != established || e.unacknowledgedCount == 0:
	case e.unacknowledgedCount > 1 || e.quickCount > 0:
		e.quickCount = max(e.quickCount-1, 0)
		e.sendAcknowledgment()
	case !e.acknowledgmentTimer.isRunning():
		e.acknowledgmentTimer.setKernelTimeout(acknowledgmentDelay)
	}
}
