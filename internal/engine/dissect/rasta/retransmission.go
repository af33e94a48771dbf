package rasta

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// capturedPDU is a PDU with the datagram that holds it.
type capturedPDU struct {
	safetyPDU
	when dissect.Arrival
	// shift has been added to sequence and confirmed; see newFlows.
	shift uint32
}

// pduFlow is one direction of a RaSTA connection around a tile. Its lists are in time order.
type pduFlow struct {
	sent, received []capturedPDU
	requests       []capturedPDU // the retransmission requests among received
	rejectedCounts []uint32      // by request, the sequence numbers between its confirmed one and the sender's response
	openings       []int64       // the times at which a connection starts
}

// indexRequests sets f.requests and f.rejectedCounts.
func (f *pduFlow) indexRequests() {
	for _, pdu := range f.received {
		if pdu.kind == retransmissionRequestPDU {
			f.requests, f.rejectedCounts = append(f.requests, pdu), append(f.rejectedCounts, f.countRejected(&pdu))
		}
	}
}

// countRejected returns the number of PDUs that request asks for again. Any PDU that confirms the request follows the response, which the
// tap may have missed. A sender that lacks PDUs itself responds without confirming it.
func (f *pduFlow) countRejected(request *capturedPDU) uint32 {
	const maxReorderedCount = 64
	count := uint32(flow.MaxDatagramHole)
	for i, end := max(findFirstPDU(f.sent, request.when.First)-maxReorderedCount, 0), len(f.sent); i < end; i++ {
		pdu := &f.sent[i]
		if distance := pdu.sequence - request.confirmed - 1; distance < count &&
			(pdu.confirmed-request.sequence < flow.MaxDatagramHole || pdu.kind == retransmissionResponsePDU && pdu.when.First >= request.when.First) {
			count, end = distance, min(end, i+maxReorderedCount)
		}
	}
	return count
}

// findLastPDU returns the last of f.sent in span, or nil.
func (f *pduFlow) findLastPDU(span timeline.Range) *capturedPDU {
	if index := findFirstPDU(f.sent, span.End) - 1; index >= 0 && f.sent[index].when.First >= span.Start {
		return &f.sent[index]
	}
	return nil
}

// findConnectionStart returns when the connection was last established before time.
func (f *pduFlow) findConnectionStart(time int64) (start int64, found bool) {
	index, _ := slices.BinarySearch(f.openings, time)
	if index == 0 {
		return 0, false
	}
	return f.openings[index-1], true
}

func isAfter(a, b uint32) bool { return flow.Subtract(a, b) > 0 }

// isConfirmed reports whether the receiver has confirmed sequence or a later PDU.
func (f *pduFlow) isConfirmed(sequence uint32) bool {
	return slices.ContainsFunc(f.received, func(pdu capturedPDU) bool {
		return pdu.confirmed-sequence < flow.MaxDatagramHole && pdu.kind != connectionRequestPDU
	})
}

// hasUnconfirmedPDU reports whether isConfirmed is false for the last PDU in span, which may be a slow copy, or the highest.
func (f *pduFlow) hasUnconfirmedPDU(span timeline.Range) bool {
	pdus := f.sent[findFirstPDU(f.sent, span.Start):findFirstPDU(f.sent, span.End)]
	if len(pdus) == 0 {
		return false
	}
	highest := slices.MaxFunc(pdus, func(a, b capturedPDU) int { return flow.Subtract(a.sequence, b.sequence) })
	return !f.isConfirmed(highest.sequence) || !f.isConfirmed(pdus[len(pdus)-1].sequence)
}

// isRejected reports whether the receiver asked for the PDU with sequence again, and so did not accept it.
func (f *pduFlow) isRejected(sequence uint32) bool {
	for i, count := range f.rejectedCounts {
		if sequence-f.requests[i].confirmed-1 < count {
			return true
		}
	}
	return false
}

// matchRetransmissions returns, by index into f.sent, the index of the PDU that repeats a rejected data
// PDU. A retransmission has a new sequence number and does not name the old one, but keeps the order.
func (f *pduFlow) matchRetransmissions() (repeatedBy map[int]int, isRepeat map[int]bool) {
	repeatedBy, isRepeat = map[int]int{}, map[int]bool{}
	matchOriginal := func(i int, canRepeat func(repeat *capturedPDU) bool) {
		for j := i + 1; j < len(f.sent); j++ {
			if repeat := &f.sent[j]; repeat.kind == retransmittedDataPDU && !isRepeat[j] && bytes.Equal(repeat.body, f.sent[i].body) && canRepeat(repeat) {
				repeatedBy[i], isRepeat[j] = j, true
				break
			}
		}
	}
	if !f.hasRetransmission() {
		return repeatedBy, isRepeat
	}
	for i, original := range f.sent {
		if original.isData() && f.isRejected(original.sequence) {
			matchOriginal(i, func(*capturedPDU) bool { return true })
		}
	}
	// If the tap missed the request, the type of a PDU still proves that it repeats one that had not been confirmed.
	for i, original := range f.sent {
		if _, isMatched := repeatedBy[i]; original.isData() && !isMatched {
			matchOriginal(i, func(repeat *capturedPDU) bool {
				return repeat.when.First-original.when.First <= horizon && !slices.ContainsFunc(f.received, func(pdu capturedPDU) bool {
					return pdu.confirmed-original.sequence < flow.MaxDatagramHole && !isAfter(pdu.sequence, repeat.confirmed)
				})
			})
		}
	}
	return repeatedBy, isRepeat
}

// listTransmissions returns the first transmission of each data PDU, with the sequence number of its
// last one, under which the receiver knows it.
func (f *pduFlow) listTransmissions() []capturedPDU {
	pdus := make([]capturedPDU, 0, len(f.sent))
	repeatedBy, isRepeat := f.matchRetransmissions()
	for i, pdu := range f.sent {
		if pdu.isData() && !isRepeat[i] {
			for last, found := repeatedBy[i]; found; last, found = repeatedBy[last] {
				pdu.sequence = f.sent[last].sequence
			}
			pdus = append(pdus, pdu)
		}
	}
	return pdus
}

// listAccepted returns the data PDUs that the receiver passed to its application.
func (f *pduFlow) listAccepted() []capturedPDU {
	pdus := make([]capturedPDU, 0, len(f.sent))
	repeatedBy, _ := f.matchRetransmissions()
	for i, pdu := range f.sent {
		if _, isRepeated := repeatedBy[i]; pdu.isData() && !isRepeated && !f.isRejected(pdu.sequence) {
			pdus = append(pdus, pdu)
		}
	}
	return pdus
}

// IsRetransmission reports whether datagram holds a data PDU that repeats an earlier one.
func IsRetransmission(datagram []byte) bool {
	return readPDUKind(datagram) == retransmittedDataPDU
}

// hasRetransmission reports whether the receiver asked for PDUs again, or the sender repeated one.
func (f *pduFlow) hasRetransmission() bool {
	return len(f.requests) > 0 || slices.ContainsFunc(f.sent, func(pdu capturedPDU) bool { return pdu.kind == retransmittedDataPDU })
}

// mayRetransmit reports whether the latest transmission of the last data PDU of span is rejected or unconfirmed, on a connection that
// has not ended since. A receiver that accepts a retransmission response also confirms the numbers of the PDUs that it has rejected.
func (f *pduFlow) mayRetransmit(span timeline.Range) bool {
	var latest *capturedPDU
	for i := findFirstPDU(f.sent, span.Start); i < len(f.sent); i++ {
		switch pdu := &f.sent[i]; {
		case !pdu.isData():
		case span.Contains(pdu.when.First):
			if latest == nil || isAfter(pdu.sequence, latest.sequence) || latest.sequence-pdu.sequence >= flow.MaxDatagramHole {
				latest = pdu
			}
		case latest != nil && pdu.kind == retransmittedDataPDU && bytes.Equal(pdu.body, latest.body) && f.isRejected(latest.sequence):
			latest = pdu
		}
	}
	endsConnection := func(other capturedPDU) bool {
		return other.when.First > latest.when.First && (other.kind == disconnectionPDU || other.kind == connectionRequestPDU)
	}
	return latest != nil && (!f.isConfirmed(latest.sequence) || f.isRejected(latest.sequence)) &&
		!slices.ContainsFunc(f.sent, endsConnection) && !slices.ContainsFunc(f.received, endsConnection)
}

// lacksRequestedPDU reports whether the receiver has asked for a PDU that precedes f.sent.
func (f *pduFlow) lacksRequestedPDU() bool {
	return len(f.requests) > 0 && len(f.sent) > 0 && isAfter(f.sent[0].sequence, f.requests[0].confirmed+1)
}

// lacksConfirmedPDU reports whether f.sent lacks a PDU that the receiver confirmed in span, between two that it has or after
// the last.
func (f *pduFlow) lacksConfirmedPDU(span timeline.Range) bool {
	last := len(f.received) - 1
	for last >= 0 && !span.Contains(f.received[last].when.First) {
		last--
	}
	if last < 0 {
		return false
	}
	confirmed := f.received[last].confirmed
	var presentCount, expectedCount uint32
	for _, pdu := range f.sent {
		if distance := confirmed - pdu.sequence; distance < flow.MaxDatagramHole {
			presentCount, expectedCount = presentCount+1, max(expectedCount, distance+1)
		}
	}
	// With none present, the PDU may be older than f.sent, or yet to come.
	return presentCount < expectedCount || presentCount == 0 && f.received[last].isData()
}

// mayFollowRequest reports whether a retransmission request before f.received can have rejected a data PDU of span: that PDU does not
// confirm everything before them.
func (f *pduFlow) mayFollowRequest(span timeline.Range) bool {
	return slices.ContainsFunc(f.sent[findFirstPDU(f.sent, span.Start):findFirstPDU(f.sent, span.End)], func(pdu capturedPDU) bool {
		return pdu.isData() && (len(f.received) == 0 || isAfter(f.received[0].sequence, pdu.confirmed+1))
	})
}
