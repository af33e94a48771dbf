package decode

import (
	"bytes"
	"slices"
)

// capturedPDU is a PDU with the datagram that holds it.
type capturedPDU struct {
	rastaPDU
	when arrival
}

// rastaFlow is one direction of a RaSTA connection around a tile. Its lists are in time order.
type rastaFlow struct {
	sent, received []capturedPDU
	requests       []capturedPDU // the retransmission requests among received
	openings       []int64       // the times of the connection requests and responses among sent
}

// indexRequests sets f.requests and f.openings.
func (f *rastaFlow) indexRequests() {
	for _, pdu := range f.received {
		if pdu.kind == retransmissionRequestPDU {
			f.requests = append(f.requests, pdu)
		}
	}
	for _, pdu := range f.sent {
		if pdu.kind == connectionRequestPDU || pdu.kind == connectionResponsePDU {
			f.openings = append(f.openings, pdu.when.first)
		}
	}
}

// findConnectionStart returns when the connection was last established before time.
func (f *rastaFlow) findConnectionStart(time int64) (start int64, found bool) {
	index, _ := slices.BinarySearch(f.openings, time)
	if index == 0 {
		return 0, false
	}
	return f.openings[index-1], true
}

func isAfter(a, b uint32) bool { return Subtract(a, b) > 0 }

// isConfirmed reports whether the receiver has confirmed sequence or a later PDU.
func (f *rastaFlow) isConfirmed(sequence uint32) bool {
	return slices.ContainsFunc(f.received, func(pdu capturedPDU) bool { return pdu.confirmed-sequence < maxDatagramHole })
}

// isRejected reports whether the receiver asked for the PDU with sequence again, and so did not accept it.
func (f *rastaFlow) isRejected(sequence uint32) bool {
	for _, request := range f.requests {
		if sequence-request.confirmed-1 >= maxDatagramHole {
			continue
		}
		isAfterResponse := slices.ContainsFunc(f.sent, func(pdu capturedPDU) bool {
			return pdu.kind == retransmissionResponsePDU && isAfter(pdu.sequence, request.confirmed) && isAfter(sequence, pdu.sequence) &&
				!isAfter(request.sequence, pdu.confirmed)
		})
		if !isAfterResponse {
			return true
		}
	}
	return false
}

// matchRetransmissions returns, by index into f.sent, the index of the PDU that repeats a rejected data
// PDU. A retransmission has a new sequence number and does not name the old one, but keeps the order.
func (f *rastaFlow) matchRetransmissions() (repeatedBy map[int]int, isRepeat map[int]bool) {
	repeatedBy, isRepeat = map[int]int{}, map[int]bool{}
	for i, original := range f.sent {
		if !original.isData() || !f.isRejected(original.sequence) {
			continue
		}
		for j := i + 1; j < len(f.sent); j++ {
			if f.sent[j].kind == retransmittedDataPDU && !isRepeat[j] && bytes.Equal(f.sent[j].body, original.body) {
				repeatedBy[i], isRepeat[j] = j, true
				break
			}
		}
	}
	return repeatedBy, isRepeat
}

// listTransmissions returns the first transmission of each data PDU, with the sequence number of its
// last one, under which the receiver knows it.
func (f *rastaFlow) listTransmissions() []capturedPDU {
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
func (f *rastaFlow) listAccepted() []capturedPDU {
	return slices.DeleteFunc(slices.Clone(f.sent), func(pdu capturedPDU) bool { return !pdu.isData() || f.isRejected(pdu.sequence) })
}
