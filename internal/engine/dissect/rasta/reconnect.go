package rasta

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/flow"
)

// A new RaSTA connection starts at any sequence number, which may lie among those of the one before it.

// connectionShift separates the sequence numbers of two such connections by far more than MaxDatagramHole.
const connectionShift = 1 << 20

// maxTimestampLead is MaxChannelDelay in the unit of the timestamp of a PDU.
const maxTimestampLead = uint32(MaxChannelDelay / int64(time.Millisecond))

// IsOpening reports whether datagram holds the first PDU of its sender on a connection.
func IsOpening(datagram []byte) bool {
	pdu := safetyPDU{kind: readPDUKind(datagram)}
	return pdu.isOpening()
}

// listConnectionStarts returns the time of the first captured PDU of each handshake in pdus, which are by direction.
func listConnectionStarts(pdus *[2][]capturedPDU) (starts []int64) {
	var openings []*capturedPDU
	for _, sent := range pdus {
		for i := range sent {
			if sent[i].isOpening() {
				openings = append(openings, &sent[i])
			}
		}
	}
	slices.SortStableFunc(openings, func(a, b *capturedPDU) int { return cmp.Compare(a.when.First, b.when.First) })
	answersRequest := func(response, request *capturedPDU) bool {
		return response.kind == connectionResponsePDU && request.kind == connectionRequestPDU && response.confirmed == request.sequence
	}
	for i := 0; i < len(openings); i++ {
		starts = append(starts, openings[i].when.First)
		if i+1 < len(openings) && (answersRequest(openings[i+1], openings[i]) || answersRequest(openings[i], openings[i+1])) {
			i++
		}
	}
	return starts
}

// findFirstPDU returns the index of the first of pdus from time on.
func findFirstPDU(pdus []capturedPDU, time int64) int {
	index, _ := slices.BinarySearchFunc(pdus, time, func(pdu capturedPDU, time int64) int { return cmp.Compare(pdu.when.First, time) })
	return index
}

// newFlows returns the flows of pdus, which are by direction and which it does not modify. The numbers of a connection
// that starts near those of the one before it are shifted.
func newFlows(pdus [2][]capturedPDU) (flows [2]pduFlow) {
	starts := listConnectionStarts(&pdus)
	for _, start := range starts {
		if !slices.ContainsFunc(pdus[:], func(sent []capturedPDU) bool {
			index := findFirstPDU(sent, start)
			return 0 < index && index < len(sent) && sent[index].sequence-sent[index-1].sequence+flow.MaxDatagramHole < 2*flow.MaxDatagramHole
		}) {
			continue
		}
		for direction, sent := range pdus {
			pdus[direction] = slices.Clone(sent)
			shiftConnection(pdus[direction][findFirstPDU(sent, start):])
		}
	}
	for direction := range flow.DirectionCount {
		flows[direction] = pduFlow{sent: pdus[direction], received: pdus[direction.Reverse()], openings: starts}
	}
	return flows
}

// shiftConnection shifts pdus, which one side has sent from the start of a connection on, except for the slow copies of
// earlier ones.
func shiftConnection(pdus []capturedPDU) {
	index := slices.IndexFunc(pdus, func(pdu capturedPDU) bool { return pdu.isOpening() })
	for i := range pdus {
		pdu := &pdus[i]
		if index >= 0 && pdus[index].when.First-pdus[0].when.First <= MaxChannelDelay &&
			pdu.when.First-pdus[0].when.First <= MaxChannelDelay && pdus[index].timestamp-pdu.timestamp-1 < maxTimestampLead {
			continue
		}
		pdu.sequence, pdu.confirmed, pdu.shift = pdu.sequence+connectionShift, pdu.confirmed+connectionShift, pdu.shift+connectionShift
	}
}
