package rasta

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// capturedPDU is a PDU with the datagram that holds it.
type capturedPDU struct {
	safetyPDU
	datagram []byte
	when     dissect.Arrival
	// shift has been added to sequence and confirmed; see newFlows.
	shift uint32

	// The remaining fields are set by pduFlow.linkRetransmissions, for a data PDU.
	isRejected bool         // the receiver asked for it again, and so did not accept it
	isRepeat   bool         // it is the retransmission of a captured PDU
	repeat     *capturedPDU // its retransmission, or nil
}

// getLastTransmission returns the end of the chain of retransmissions that starts at p.
func (p *capturedPDU) getLastTransmission() *capturedPDU {
	for p.repeat != nil {
		p = p.repeat
	}
	return p
}

// applicationPDU is a data PDU as the application of one side sent or received it.
type applicationPDU struct {
	*capturedPDU
	lastSequence uint32 // of its last transmission
	isAbandoned  bool
}

// rejection holds the numbers after start and before start+length, which a retransmission request rejects.
type rejection struct {
	start, length uint32
	lacksResponse bool // the PDU that ends it is not the response
}

func (r rejection) contains(sequence uint32) bool { return sequence-r.start-1 < r.length-1 }

// pduFlow is one direction of a RaSTA connection around a tile. Its lists are in time order.
type pduFlow struct {
	sent, received []capturedPDU
	openings       []int64 // the times at which a connection starts

	// The remaining fields are set by linkRetransmissions.
	hasRetransmission bool           // the receiver asked for PDUs again, or the sender repeated one
	rejections        []rejection    // one for each retransmission request, in time order
	bySequence        []*capturedPDU // sent, in the order of the sequence numbers; only if hasRetransmission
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

// isRejected reports whether the receiver asked for all PDUs from first to last again. If the tap lacks the response, it may also
// lack accepted PDUs before the next captured one.
func (f *pduFlow) isRejected(first, last uint32) bool {
	return slices.ContainsFunc(f.rejections, func(rejected rejection) bool {
		return rejected.contains(first) && rejected.contains(last) && (!rejected.lacksResponse || rejected.contains(last+1))
	})
}

// listFrom returns the PDUs of f.bySequence from sequence on, up to the next connection.
func (f *pduFlow) listFrom(sequence uint32) []*capturedPDU {
	findIndex := func(sequence uint32) int {
		return sort.Search(len(f.bySequence), func(i int) bool { return f.getOrder(f.bySequence[i].sequence) >= f.getOrder(sequence) })
	}
	first := findIndex(sequence)
	return f.bySequence[first:max(first, findIndex(sequence+flow.MaxDatagramHole))]
}

func (f *pduFlow) getOrder(sequence uint32) int { return flow.Subtract(sequence, f.sent[0].sequence) }

// linkRetransmissions gives each data PDU its repeat. A retransmission has a new sequence number and does not name the old one,
// but keeps the order.
func (f *pduFlow) linkRetransmissions() {
	f.hasRetransmission = slices.ContainsFunc(f.sent, func(pdu capturedPDU) bool { return pdu.kind == retransmittedDataPDU }) ||
		slices.ContainsFunc(f.received, func(pdu capturedPDU) bool { return pdu.kind == retransmissionRequestPDU })
	if !f.hasRetransmission {
		return
	}
	for i := range f.sent {
		pdu := &f.sent[i]
		pdu.isRejected, pdu.isRepeat, pdu.repeat = false, false, nil
		f.bySequence = append(f.bySequence, pdu)
	}
	slices.SortStableFunc(f.bySequence, func(a, b *capturedPDU) int { return cmp.Compare(f.getOrder(a.sequence), f.getOrder(b.sequence)) })
	for i := range f.received {
		if f.received[i].kind == retransmissionRequestPDU {
			f.applyRequest(&f.received[i])
		}
	}
	unrepeated := map[string][]*capturedPDU{} // by body
	for _, pdu := range f.bySequence {
		if !pdu.isData() {
			continue
		}
		equal := unrepeated[string(pdu.body)]
		if index := f.findOriginal(pdu, equal); index >= 0 {
			equal[index].repeat, pdu.isRepeat = pdu, true
			equal = slices.Delete(equal, index, index+1)
		}
		unrepeated[string(pdu.body)] = append(equal, pdu)
	}
}

// applyRequest rejects the PDUs between the last one that request confirms and the response. Any PDU that confirms the request
// follows the response, which the tap may have missed. A sender that lacks PDUs itself responds without confirming it.
func (f *pduFlow) applyRequest(request *capturedPDU) {
	rejected := rejection{start: request.confirmed, length: flow.MaxDatagramHole + 1}
	for _, pdu := range f.listFrom(request.confirmed + 1) {
		if pdu.confirmed-request.sequence < flow.MaxDatagramHole || pdu.kind == retransmissionResponsePDU && pdu.when.First >= request.when.First {
			rejected.length, rejected.lacksResponse = pdu.sequence-rejected.start, pdu.kind != retransmissionResponsePDU
			break
		}
		pdu.isRejected = true
	}
	f.rejections = append(f.rejections, rejected)
}

// findOriginal returns the index of the one of equal that pdu repeats, or -1. If the tap missed the request, the type of pdu still
// proves that it repeats one that was not accepted.
func (f *pduFlow) findOriginal(pdu *capturedPDU, equal []*capturedPDU) int {
	if pdu.kind != retransmittedDataPDU {
		return -1
	}
	isNear := func(other *capturedPDU) bool { return pdu.sequence-other.sequence < flow.MaxDatagramHole }
	if index := slices.IndexFunc(equal, func(other *capturedPDU) bool { return other.isRejected && isNear(other) }); index >= 0 {
		return index
	}
	return slices.IndexFunc(equal, func(other *capturedPDU) bool {
		return isNear(other) && pdu.when.First-other.when.First <= horizon && !f.isAccepted(other)
	})
}

// isAccepted reports whether a confirmation proves that the receiver accepted pdu. One that accepts a retransmission response
// also confirms the numbers of the PDUs that it has rejected, so no response and no absent PDU may lie in between.
func (f *pduFlow) isAccepted(pdu *capturedPDU) bool {
	var length uint32
	for _, next := range f.listFrom(pdu.sequence) {
		if next.sequence-pdu.sequence > length || next.kind == retransmissionResponsePDU {
			break
		}
		length = next.sequence - pdu.sequence + 1
	}
	return slices.ContainsFunc(f.received, func(other capturedPDU) bool { return other.confirmed-pdu.sequence < length })
}

// findConnectionEnd returns the first PDU of either side after pdu that ends its connection, or nil. It prefers one of the receiver.
func (f *pduFlow) findConnectionEnd(pdu *capturedPDU) (end *capturedPDU, isFromReceiver bool) {
	for index, pdus := range [...][]capturedPDU{f.received, f.sent} {
		for i := findFirstPDU(pdus, pdu.when.First+1); i < len(pdus); i++ {
			if pdus[i].kind == disconnectionPDU || pdus[i].kind == connectionRequestPDU {
				return &pdus[i], index == 0
			}
		}
	}
	return nil, false
}

// isAbandoned reports whether the connection ended although its receiver had not accepted pdu, the last transmission of its data.
func (f *pduFlow) isAbandoned(pdu *capturedPDU) bool {
	if !pdu.isRejected && f.isConfirmed(pdu.sequence) {
		return false
	}
	end, isFromReceiver := f.findConnectionEnd(pdu)
	if end == nil || !pdu.isRejected {
		return isFromReceiver && end.kind == disconnectionPDU && pdu.sequence-end.confirmed-1 < flow.MaxDatagramHole
	}
	return !f.hasResumedAfter(pdu)
}

// hasResumedAfter reports whether the receiver has accepted a retransmission after it rejected pdu. One follows each response, so
// that holds if it confirms anything later but a response.
func (f *pduFlow) hasResumedAfter(pdu *capturedPDU) bool {
	return slices.ContainsFunc(f.received, func(other capturedPDU) bool {
		confirmed := f.listFrom(other.confirmed)
		return other.confirmed-pdu.sequence < flow.MaxDatagramHole &&
			(len(confirmed) == 0 || confirmed[0].sequence != other.confirmed || confirmed[0].kind != retransmissionResponsePDU)
	})
}

// listTransmissions returns the first transmission of each data PDU, with the sequence number of its
// last one, under which the receiver knows it.
func (f *pduFlow) listTransmissions(span timeline.Range) []applicationPDU {
	pdus := make([]applicationPDU, 0, len(f.sent))
	for i := range f.sent {
		if pdu := &f.sent[i]; pdu.isData() && !pdu.isRepeat {
			last := pdu.getLastTransmission()
			pdus = append(pdus, applicationPDU{pdu, last.sequence, span.Contains(pdu.when.First) && f.isAbandoned(last)})
		}
	}
	return pdus
}

// listAccepted returns the data PDUs that the receiver passed to its application. Unless the sender has a tap that shows them, it adds
// the rejected ones without a captured repeat: the tap has missed that, or else they are abandoned.
func (f *pduFlow) listAccepted(span timeline.Range, hasSenderTap bool) []applicationPDU {
	pdus := make([]applicationPDU, 0, len(f.sent))
	for i := range f.sent {
		pdu := &f.sent[i]
		if !pdu.isData() || pdu.repeat != nil || pdu.isRejected && hasSenderTap {
			continue
		}
		if isAbandoned := pdu.isRejected && !f.hasResumedAfter(pdu); !isAbandoned || span.Contains(pdu.when.First) {
			pdu.when.DeliveryUnknown = pdu.when.DeliveryUnknown && !f.isConfirmed(pdu.sequence)
			pdus = append(pdus, applicationPDU{pdu, pdu.sequence, isAbandoned})
		}
	}
	return pdus
}

// IsRetransmission reports whether datagram holds a data PDU that repeats an earlier one.
func IsRetransmission(datagram []byte) bool {
	return readPDUKind(datagram) == retransmittedDataPDU
}

// measureRetransmissionWait returns for how long a data PDU of span may still be repeated on its connection: maxDelay if its last
// transmission is rejected or unconfirmed, horizon if the tap can have missed a request for it, and else 0.
func (f *pduFlow) measureRetransmissionWait(span timeline.Range, maxDelay int64) (wait int64) {
	for i := findFirstPDU(f.sent, span.End) - 1; i >= 0 && f.sent[i].when.First >= span.Start; i-- {
		last := f.sent[i].getLastTransmission()
		if !last.isData() {
			continue
		}
		isOutstanding := last.isRejected || !f.isConfirmed(last.sequence)
		if isOutstanding || f.hasRetransmission && !f.isAccepted(last) {
			switch end, isFromReceiver := f.findConnectionEnd(last); {
			case end == nil && isOutstanding:
				return maxDelay
			case end == nil || !isFromReceiver && !last.isRejected: // a request can cross the sender's disconnection
				wait = max(wait, min(last.when.First-span.Start+horizon, maxDelay))
			}
		}
		if !f.hasRetransmission { // the earlier ones are confirmed with it
			break
		}
	}
	return wait
}

// lacksRequestedPDU reports whether the receiver has asked for a PDU that precedes f.sent.
func (f *pduFlow) lacksRequestedPDU() bool {
	return len(f.rejections) > 0 && len(f.sent) > 0 && isAfter(f.sent[0].sequence, f.rejections[0].start+1)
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
	presentCount, expectedCount := f.countPDUsUpTo(f.received[last].confirmed)
	// With none present, the PDU may be older than f.sent, or yet to come.
	return presentCount < expectedCount || presentCount == 0 && f.received[last].isData()
}

// countPDUsUpTo returns the number of PDUs of f.sent up to the one with the number last, and the number that were sent since the first.
func (f *pduFlow) countPDUsUpTo(last uint32) (presentCount, expectedCount uint32) {
	for i := range f.sent {
		if distance := last - f.sent[i].sequence; distance < flow.MaxDatagramHole {
			presentCount, expectedCount = presentCount+1, max(expectedCount, distance+1)
		}
	}
	return presentCount, expectedCount
}

// mayFollowRequest reports whether a retransmission request before f.received can have rejected a data PDU of span: that PDU does not
// confirm everything before them.
func (f *pduFlow) mayFollowRequest(span timeline.Range) bool {
	return slices.ContainsFunc(f.sent[findFirstPDU(f.sent, span.Start):findFirstPDU(f.sent, span.End)], func(pdu capturedPDU) bool {
		return pdu.isData() && (len(f.received) == 0 || isAfter(f.received[0].sequence, pdu.confirmed+1))
	})
}
