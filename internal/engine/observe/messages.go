package observe

import (
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// messages holds the decoded, repaired traffic of one tile. A reply whose call is in the tile has Call set.
type messages struct {
	decode.Tap
	unpairedEvents
	hasMoves bool // see wire.Observation
	// getCallSeries returns the calls by series key. Only the search for the call of a late reply needs them.
	getCallSeries func() map[callKey]*callSeries
	shareEvents   sync.Once // see linkOrphans
	isShared      bool      // the orphans have their Call
}

func (m *messages) Size() int { return m.Tap.Size() + m.unpairedEvents.Size() }

func (r *reader) readMessages(tile timeline.Tile) *messages {
	return readStage(r, messageStage, tile, func(r *reader, tile timeline.Tile) *messages {
		tap := r.decodeTile(tile, func(other timeline.Tile) *decode.Packets {
			if (other < tile-1 || other > tile+1) && !r.decoder.PairsByOrder() {
				return r.readPackets(other) // searched only for retransmissions, which is not worth a repair
			}
			if other == tile+1 && !r.decoder.PairsByOrder() && !r.hasLossAtEnd(tile) {
				return r.readPackets(other) // its repair would wait for one more tile
			}
			return r.readRepairedPackets(other)
		})
		result := &messages{Tap: *tap}
		result.getCallSeries = sync.OnceValue(func() map[callKey]*callSeries { return groupCalls(result.Events) })
		applyHandovers(result.Events, r.listResolutions(tile))
		pairs := pairEvents(result.Events)
		defer pairs.returnToPool()
		result.unpairedEvents, result.hasMoves = newUnpairedEvents(result.Events, pairs), r.hasMoves(result.Events)
		r.missing = append(r.missing, r.convertCauses(r.host, tile, r.diagnoseRequirements(tile, result.Events, pairs.callIndexes))...)
		return result
	})
}

// hasLossAtEnd reports whether the host's tap has a hole that a packet recovered into the next tile may fill.
func (r *reader) hasLossAtEnd(tile timeline.Tile) bool {
	end := newRangeAround(tile.Range().End, burstRadius)
	return len(selectHoles(r.readTapHoles(tile), end)) > 0 || len(selectHoles(r.readTapHoles(tile+1), tile.Range())) > 0
}

// linkOrphans returns the events of m with calls, which is parallel to m.orphans, as their Call, and whether those are
// m.Events. The first result shares m.Events if their arena has enough references, and so does a later one with equal
// calls. Other coverage can give other calls, and then a copy.
func (m *messages) linkOrphans(calls []*wire.Ref) (events []wire.Event, isShared bool) {
	m.shareEvents.Do(func() {
		m.isShared = len(calls) <= m.CountFreeReferences()
		for i := 0; i < len(calls) && m.isShared; i++ {
			m.orphans[i].Call = m.CopyRef(calls[i])
		}
	})
	isEqual := func(orphan *wire.Event, call *wire.Ref) bool {
		return orphan.Call == call || orphan.Call != nil && call != nil && *orphan.Call == *call
	}
	if m.isShared && slices.EqualFunc(m.orphans, calls, isEqual) {
		return slices.Clip(m.Events), true
	}
	events = slices.Clone(m.Events)
	for i, index := range m.orphanIndexes {
		events[index].Call = calls[i]
	}
	return events, false
}
