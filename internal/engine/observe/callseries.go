package observe

import (
	"slices"
	"sync"

	"kilntrace/internal/model/wire"
)

// callSeries holds the calls of one tile from one component to another, in time order.
type callSeries struct {
	calls               []*wire.Event
	flows               []wire.Flow // of calls, without repeats
	lowestID, highestID uint64
	// hasSharedID reports whether two of calls have one id on different flows.
	hasSharedID func() bool
}

// getSeriesKey returns the key of the callSeries of the call with key k.
func (k callKey) getSeriesKey() callKey {
	k.id = 0
	return k
}

func groupCalls(events []wire.Event) map[callKey]*callSeries {
	groups := map[callKey]*callSeries{}
	for i := range events {
		call := &events[i]
		if call.Kind != wire.KindCall {
			continue
		}
		key := getCallKey(call).getSeriesKey()
		series := groups[key]
		if series == nil {
			series = &callSeries{lowestID: call.CallID}
			series.hasSharedID = sync.OnceValue(series.findSharedID)
			groups[key] = series
		}
		series.calls = append(series.calls, call)
		series.flows = addFlow(series.flows, call.ID.Flow)
		series.lowestID = min(series.lowestID, call.CallID)
		series.highestID = max(series.highestID, call.CallID)
	}
	return groups
}

func (s *callSeries) findSharedID() bool {
	flows := map[uint64]wire.Flow{}
	for _, call := range s.calls {
		if flow, found := flows[call.CallID]; found && flow != call.ID.Flow {
			return true
		}
		flows[call.CallID] = call.ID.Flow
	}
	return false
}

// addFlow appends flow to flows unless they contain it.
func addFlow(flows []wire.Flow, flow wire.Flow) []wire.Flow {
	if slices.Contains(flows, flow) {
		return flows
	}
	return append(flows, flow)
}

// subtractIDs returns a - b for ids that wrap at the given number of bits.
func subtractIDs(a, b uint64, bits int) int64 { return int64(a-b) << (64 - bits) >> (64 - bits) }

// followsID reports whether every call of s has a higher id than id. It may miss that if the ids of s wrap.
func (s *callSeries) followsID(id uint64, bits int) bool {
	lowest, highest := subtractIDs(s.lowestID, id, bits), subtractIDs(s.highestID, id, bits)
	return 0 < lowest && lowest <= highest
}
