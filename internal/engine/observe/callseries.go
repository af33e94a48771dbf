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
	// hasSharedID reports whether about half of calls or more have the id of another call on a different flow. Retries do not count.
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
			series.hasSharedID = sync.OnceValue(func() bool { return hasSharedIDs(series.calls) })
			groups[key] = series
		}
		series.calls = append(series.calls, call)
		series.flows = addFlow(series.flows, call.ID.Flow)
		series.lowestID = min(series.lowestID, call.CallID)
		series.highestID = max(series.highestID, call.CallID)
	}
	return groups
}

const (
	// maxSharedIDDistance is the number of calls after which an equal id may come from the wrap of an 8-bit counter.
	maxSharedIDDistance = 128
	// maxCounterStep is the largest difference between the ids of two successive calls that use one counter.
	maxCounterStep = 8
	// minFlowChangeCount is the number of changes of flow between successive calls that can show a common counter.
	minFlowChangeCount = 4
	// sparseSampleCount is the number of calls by which the counter of a pool with little traffic is classified.
	sparseSampleCount = 32
)

// hasSharedIDs is callSeries.hasSharedID for calls.
func hasSharedIDs(calls []*wire.Event) bool {
	lastIndexes, sharedCount := map[uint64]int{}, 0
	for i, call := range calls {
		if last, found := lastIndexes[call.CallID]; found && i-last < maxSharedIDDistance &&
			calls[last].ID.Flow != call.ID.Flow && !isRetry(calls[last], call) {
			sharedCount++
		}
		lastIndexes[call.CallID] = i
	}
	return 4*sharedCount >= len(calls)
}

// isRetry reports whether later has the type and the fields of earlier. It is false for a type without fields.
func isRetry(earlier, later *wire.Event) bool {
	return earlier.Type == later.Type && len(later.Fields) > 0 && slices.Equal(earlier.Fields, later.Fields)
}

// hasCommonCounter reports whether the flows of calls take their ids, which wrap at bits, from one counter.
func hasCommonCounter(calls []*wire.Event, bits int) bool {
	changeCount, adjacentCount := 0, 0
	for i := 1; i < len(calls); i++ {
		if previous, call := calls[i-1], calls[i]; previous.ID.Flow != call.ID.Flow {
			changeCount++
			if step := subtractIDs(call.CallID, previous.CallID, bits); step != 0 && max(step, -step) <= maxCounterStep {
				adjacentCount++
			}
		}
	}
	return changeCount >= minFlowChangeCount && 4*adjacentCount >= 3*changeCount && !hasSharedIDs(calls)
}

// areIDsInOrder reports whether each of calls has a higher id than the one before it, or is a retry of that call with its id.
func areIDsInOrder(calls []*wire.Event, bits int) bool {
	for i := 1; i < len(calls); i++ {
		previous, call := calls[i-1], calls[i]
		step := subtractIDs(call.CallID, previous.CallID, bits)
		if step < 0 || step == 0 && (previous.Type != call.Type || !slices.Equal(previous.Fields, call.Fields)) {
			return false
		}
	}
	return true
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
