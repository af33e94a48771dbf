package tcp

import "slices"

// The defaults of tcp_retries2, tcp_syn_retries and tcp_syn_linear_timeouts.
const (
	maxRetransmissions    = 15
	maxSYNRetransmissions = 6
	linearSYNTimeouts     = 4
)

// sender is the sending half of an endpoint. acknowledgedEnd <= sentEnd <= writtenEnd, until the FIN adds 1 to sentEnd.
type sender struct {
	acknowledgedEnd, sentEnd, writtenEnd int64
	peerWindowEnd                        int64
	isClosing                            bool
	outstanding                          []sentSegment // in stream order
	congestion                           congestionControl
	roundTrip                            roundTripEstimator
	// Loss recovery lasts until recoveryEnd is acknowledged, and no second tail loss probe is sent until probeEnd is.
	recoveryEnd, probeEnd int64
	// sendTimer is the loss probe timer if awaitsProbe is set, the persist timer if nothing is outstanding, and otherwise
	// the retransmission timer.
	sendTimer    timer
	awaitsProbe  bool
	backoffCount int
}

type sentSegment struct {
	Segment
	sendTime                             int64 // of its latest transmission
	isRetransmitted, isLost, isSelective bool  // isSelective: a selective acknowledgment covers it
}

// WriteBytes appends size bytes to the send buffer, which is unbounded. Writes that wait there leave as one segment.
func (e *Endpoint) WriteBytes(size int) {
	e.writtenEnd += int64(size)
	e.sendPending()
}

// GetAcknowledgedEnd returns the offset before which no byte is transmitted again.
func (e *Endpoint) GetAcknowledgedEnd() int64 { return min(e.acknowledgedEnd, e.writtenEnd) }

func (e *Endpoint) sendSYN(flags Flags) {
	e.sendNewSegment(Segment{Offset: -1, Flags: flags})
	e.restartSendTimer()
}

func (e *Endpoint) countInFlight() (count int) {
	for index := range e.outstanding {
		if sent := &e.outstanding[index]; !sent.isLost && !sent.isSelective {
			count++
		}
	}
	return count
}

// sendPending sends lost segments, and then new ones, as far as both windows allow.
func (e *Endpoint) sendPending() {
	if e.state != established {
		return
	}
	hasSent := false
	for e.countInFlight() < e.congestion.window {
		if index := slices.IndexFunc(e.outstanding, func(sent sentSegment) bool { return sent.isLost }); index >= 0 {
			e.retransmitSegment(index)
		} else if !e.sendBuffered() {
			break
		}
		hasSent = true
		e.congestion.peakFlight = max(e.congestion.peakFlight, e.countInFlight())
	}
	if hasSent || !e.sendTimer.isRunning() {
		e.restartSendTimer()
	}
}

// sendBuffered sends one new segment, and reports whether the send buffer and the peer's window allowed one.
func (e *Endpoint) sendBuffered() bool {
	switch size := min(e.writtenEnd, e.peerWindowEnd) - e.sentEnd; {
	case size > 0:
		e.sendNewSegment(Segment{Offset: e.sentEnd, Size: int(min(size, MaxSegmentSize)), Flags: ACK})
	case e.isClosing && e.sentEnd == e.writtenEnd:
		e.sendNewSegment(Segment{Offset: e.sentEnd, Flags: FIN | ACK})
	default:
		return false
	}
	return true
}

func (e *Endpoint) sendNewSegment(segment Segment) {
	if len(e.outstanding) == 0 {
		e.congestion.peakFlight, e.backoffCount = 0, 0
	}
	e.sentEnd = segment.getEnd()
	e.outstanding = append(e.outstanding, sentSegment{Segment: segment, sendTime: e.environment.Now()})
	e.transmitSegment(segment)
}

// retransmitSegment merges outstanding[index] with the following segments that fit, as tcp_retrans_collapse does.
func (e *Endpoint) retransmitSegment(index int) {
	sent, end := &e.outstanding[index], index+1
	for ; end < len(e.outstanding) && !e.outstanding[end].isSelective && sent.Size+e.outstanding[end].Size <= MaxSegmentSize; end++ {
		sent.Size += e.outstanding[end].Size
		sent.Flags |= e.outstanding[end].Flags
	}
	e.outstanding = slices.Delete(e.outstanding, index+1, end)
	sent.sendTime, sent.isRetransmitted, sent.isLost = e.environment.Now(), true, false
	e.transmitSegment(sent.Segment)
}

func (e *Endpoint) processAcknowledgment(segment Segment) {
	e.peerWindowEnd = max(e.peerWindowEnd, segment.Acknowledgment+int64(segment.Window))
	e.acknowledgedEnd = max(e.acknowledgedEnd, segment.Acknowledgment)
	var latest sentSegment // the last one sent of those that segment newly acknowledges
	removedCount := 0
	for index := range e.outstanding {
		sent := &e.outstanding[index]
		if sent.getEnd() <= e.acknowledgedEnd {
			removedCount++
		} else if !slices.ContainsFunc(segment.selective, func(s span) bool { return s.start <= sent.Offset && sent.getEnd() <= s.end }) {
			continue
		}
		if !sent.isSelective {
			sent.isSelective, sent.isLost = true, false
			e.congestion.growWindow()
			if sent.sendTime >= latest.sendTime {
				latest = *sent
			}
		}
	}
	e.outstanding = slices.Delete(e.outstanding, 0, removedCount)
	if len(e.outstanding) > 0 && e.outstanding[0].Size > 0 { // a merged segment may be acknowledged in part
		first := &e.outstanding[0]
		first.Offset, first.Size = e.acknowledgedEnd, first.Size-int(e.acknowledgedEnd-first.Offset)
	}
	if latest.isSelective && !latest.isRetransmitted {
		e.roundTrip.addSample(e.environment.Now() - latest.sendTime)
	}
	e.markLostBefore(latest)
	if removedCount > 0 {
		e.backoffCount = 0
		e.restartSendTimer()
	}
}

// markLostBefore marks the segments that were sent before one that has arrived. That is RACK on a path without reordering.
func (e *Endpoint) markLostBefore(arrived sentSegment) {
	for index := range e.outstanding {
		sent := &e.outstanding[index]
		if sent.isSelective || sent.sendTime > arrived.sendTime || sent.sendTime == arrived.sendTime && sent.Offset > arrived.Offset {
			continue
		}
		sent.isLost = true
		e.enterRecovery()
	}
}

func (e *Endpoint) isRecovering() bool { return e.acknowledgedEnd < e.recoveryEnd }

func (e *Endpoint) enterRecovery() {
	if !e.isRecovering() {
		e.recoveryEnd = e.sentEnd
		e.congestion.reduceWindow()
	}
}

func (e *Endpoint) restartSendTimer() {
	e.awaitsProbe = false
	switch timeout := e.roundTrip.computeTimeout(e.backoffCount); {
	case e.state == synSent:
		e.sendTimer.setKernelTimeout(e.roundTrip.computeTimeout(max(e.backoffCount-linearSYNTimeouts, 0)))
	case len(e.outstanding) > 0:
		timeout -= e.environment.Now() - e.outstanding[0].sendTime
		if e.state == established && !e.isRecovering() && e.acknowledgedEnd >= e.probeEnd {
			e.awaitsProbe, timeout = true, min(timeout, e.computeProbeTimeout())
		}
		e.sendTimer.setKernelTimeout(timeout)
	case e.sentEnd < e.writtenEnd:
		e.sendTimer.setKernelTimeout(timeout)
	default:
		e.sendTimer.stop()
	}
}

// computeProbeTimeout allows for the delayed acknowledgment of a single segment.
func (e *Endpoint) computeProbeTimeout() int64 {
	switch {
	case e.roundTrip.smoothed == 0:
		return initialTimeout
	case len(e.outstanding) == 1:
		return 2*e.roundTrip.smoothed + minTimeout
	default:
		return 2*e.roundTrip.smoothed + jiffy/2
	}
}

func (e *Endpoint) expireSendTimer() {
	switch {
	case e.awaitsProbe:
		if !e.sendBuffered() {
			e.retransmitSegment(len(e.outstanding) - 1)
		}
		e.probeEnd = e.sentEnd
	case len(e.outstanding) == 0: // a zero-window probe
		e.backoffCount++
		e.transmitSegment(Segment{Offset: e.sentEnd - 1, Flags: ACK})
	case e.backoffCount >= maxRetransmissions, e.state != established && e.backoffCount >= maxSYNRetransmissions+linearSYNTimeouts:
		e.failConnection()
		return
	default:
		e.enterRecovery()
		e.recoveryEnd, e.congestion.window = e.sentEnd, 1
		e.backoffCount++
		for index := range e.outstanding {
			e.outstanding[index].isLost = !e.outstanding[index].isSelective
		}
		e.retransmitSegment(0)
	}
	e.restartSendTimer()
}
