package mine

import (
	"iter"
	"slices"
	"time"

	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// timeoutResolution is the unit in which applications are assumed to configure timeouts.
const timeoutResolution = int64(time.Millisecond)

// continuation is a message that an activation sent after an idle period, while a call was open.
type continuation struct {
	message signature
	offset  int64 // from the send of the call
}

// timeoutEvidence collects the observations of one call signature.
type timeoutEvidence struct {
	roundTrips    []int64
	awaitedTrips  []int64 // of the calls whose reply was the last event before another message
	continuations []continuation
	firstOverlaps map[signature]int64 // the least offset at which a message was sent during a call
}

// inferTimeouts estimates the timeout of each call signature after which activations continued without
// the reply. A message of a parallel branch differs from such a continuation in two ways: it closely
// follows another event of the activation, and it also overlaps calls with ordinary round trips.
func inferTimeouts(triggers []*profile.Message) map[signature]int64 {
	evidence := map[signature]*timeoutEvidence{}
	for _, trigger := range triggers {
		previousEvents := listPreviousEvents(trigger)
		for index, call := range trigger.Children {
			if key := computeSignature(call); call.Kind == wire.KindCall {
				if evidence[key] == nil {
					evidence[key] = &timeoutEvidence{firstOverlaps: map[signature]int64{}}
				}
				evidence[key].addCall(call, trigger.Children[index+1:], previousEvents[index+1:])
			}
		}
	}
	timeouts := map[signature]int64{}
	for key, entry := range evidence {
		timeouts[key] = entry.estimateTimeout()
	}
	return timeouts
}

// listPreviousEvents returns, for each message of an activation, the time of the last send or receipt
// before it.
func listPreviousEvents(trigger *profile.Message) []int64 {
	var receipts []int64
	for _, message := range trigger.Children {
		if message.IsAnswered() {
			receipts = append(receipts, message.Reply.ReceiveTime)
		}
	}
	slices.Sort(receipts)
	times, latest := make([]int64, len(trigger.Children)), trigger.ReceiveTime
	for index, message := range trigger.Children {
		for ; len(receipts) > 0 && receipts[0] <= message.SendTime; receipts = receipts[1:] {
			latest = max(latest, receipts[0])
		}
		times[index], latest = latest, message.SendTime
	}
	return times
}

func (e *timeoutEvidence) addCall(call *profile.Message, later []*profile.Message, previousEvents []int64) {
	if call.IsAnswered() {
		e.roundTrips = append(e.roundTrips, call.RoundTrip())
	}
	for index, message := range later {
		if !isOpenAt(call, message.SendTime) {
			if previousEvents[index] == call.Reply.ReceiveTime {
				e.awaitedTrips = append(e.awaitedTrips, call.RoundTrip())
			}
			return
		}
		key, offset := computeSignature(message), message.SendTime-call.SendTime
		if first, found := e.firstOverlaps[key]; !found || offset < first {
			e.firstOverlaps[key] = offset
		}
		if idle := message.SendTime - previousEvents[index]; idle >= max(timeoutResolution, offset/8) {
			e.continuations = append(e.continuations, continuation{key, offset})
		}
	}
}

// listOffsets yields the offsets of the continuations that no parallel branch explains.
func (e *timeoutEvidence) listOffsets() iter.Seq[int64] {
	var ordinaryTrip int64
	if slices.Sort(e.roundTrips); len(e.roundTrips) > 0 {
		ordinaryTrip = e.roundTrips[len(e.roundTrips)/2]
	}
	return func(yield func(int64) bool) {
		for _, c := range e.continuations {
			if e.firstOverlaps[c.message] > ordinaryTrip && !yield(c.offset) {
				return
			}
		}
	}
}

// estimateTimeout returns the earliest continuation, rounded down, that is not contradicted by a larger
// number of activations that waited longer. It returns 0 if there is none.
func (e *timeoutEvidence) estimateTimeout() int64 {
	offsets := slices.Sorted(e.listOffsets())
	slices.Sort(e.awaitedTrips)
	for index, offset := range offsets {
		shorterCount, _ := slices.BinarySearch(e.awaitedTrips, offset)
		if len(e.awaitedTrips)-shorterCount < len(offsets)-index {
			return offset / timeoutResolution * timeoutResolution
		}
	}
	return 0
}
