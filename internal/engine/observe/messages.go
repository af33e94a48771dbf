package observe

import (
	"slices"
	"sync"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// messages holds the decoded, repaired traffic of one tile. A reply whose call is in the tile has Call set.
type messages struct {
	decode.Tap
	unpairedEvents
	callGroups []callGroup
	hasMoves   bool // see wire.Observation
	// getCallSeries returns the calls by series key. Only the search for the call of a late reply needs them.
	getCallSeries func() map[callKey]*callSeries
	shareEvents   sync.Once // see linkOrphans
}

func (m *messages) Size() int {
	return m.Tap.Size() + m.unpairedEvents.Size() + cap(m.callGroups)*int(unsafe.Sizeof(callGroup{}))
}

// maxRepairedLookbackTiles is how many tiles before its acknowledgement the missed original of a late TCP copy is recovered.
const maxRepairedLookbackTiles = 4

func (r *reader) readMessages(tile timeline.Tile) *messages {
	return readStage(r, messageStage, tile, func(r *reader, tile timeline.Tile) *messages {
		hasUnacceptedSYN := r.hasUnacceptedSYN(tile)
		mayHoldFirstSYN := func(other timeline.Tile) bool {
			return hasUnacceptedSYN && other < tile && other >= tile-maxFirstSYNIntervalTiles
		}
		misses := r.listMissedOriginals(tile)
		mayHoldOriginal := func(other timeline.Tile) bool {
			return slices.ContainsFunc(misses, func(last timeline.Tile) bool { return other <= last && other >= last-maxRepairedLookbackTiles })
		}
		excludesPorts := func(other timeline.Tile, hash packet.PortHash) bool {
			return !mayHoldFirstSYN(other) && !mayHoldOriginal(other) && r.excludesPorts(other, hash)
		}
		lacksMessageEnd := false // a peer's tap may hold it
		read := func(other timeline.Tile) *flow.Packets {
			if mayHoldFirstSYN(other) || mayHoldOriginal(other) {
				return r.readRepairedPackets(other)
			}
			if other.Range().Start >= tile.Range().End+Lookahead { // as for the end of a long HTTP body
				r.awaitTile(other, tile.Range())
			}
			if other > tile && (lacksMessageEnd || hasUnacceptedSYN) {
				return r.readRepairedPackets(other)
			}
			return r.readContext(tile, other)
		}
		tap := r.decodeTile(tile, excludesPorts, read)
		if misses, lacksMessageEnd = append(misses, tap.AcknowledgedMisses...), tap.LacksMessageEnd; lacksMessageEnd || len(tap.AcknowledgedMisses) > 0 {
			tap = r.decodeTile(tile, excludesPorts, read)
		}
		r.delayBlockedEvents(tile, tap)
		r.removeRetransmittedHoles(tile, tap)
		if r.markUnacknowledgedReplies(tap); r.err != nil {
			return nil
		}
		result := &messages{Tap: *tap}
		result.getCallSeries = sync.OnceValue(func() map[callKey]*callSeries { return groupCalls(result.Events) })
		applyHandovers(result.Events, r.listResolutions(tile))
		pairs := r.pairEvents(result.Events)
		defer pairs.returnToPool()
		result.unpairedEvents = newUnpairedEvents(result.Events, pairs)
		result.callGroups = listCallGroups(result)
		result.hasMoves = r.hasMoves(result.Events)
		r.missing = append(r.missing, r.convertCauses(r.host, tile, r.diagnoseRequirements(tile, result.Events, pairs.callIndexes))...)
		return result
	})
}

// readContext returns the packets of other with which tile is decoded.
func (r *reader) readContext(tile, other timeline.Tile) *flow.Packets {
	if (other < tile-1 || other > tile+1) && !r.decoder.PairsByOrder() {
		return r.readPackets(other) // searched only for retransmissions, which is not worth a repair
	}
	if other == tile+1 && !r.decoder.PairsByOrder() && !r.hasLossAtEnd(tile) {
		return r.readPackets(other) // its repair would wait for one more tile
	}
	return r.readRepairedPackets(other)
}

// hasLossAtEnd reports whether the host's tap has a hole that a packet recovered into the next tile may fill.
func (r *reader) hasLossAtEnd(tile timeline.Tile) bool {
	end := newRangeAround(tile.Range().End, burstRadius)
	return overlapsHole(r.readTapHoles(tile), end) || overlapsHole(r.readTapHoles(tile+1), tile.Range())
}

// linkOrphans reports whether m.Events has calls, which is parallel to m.orphans, as their Call. The first use sets them,
// if the arena has enough references. Other coverage can give other calls.
func (m *messages) linkOrphans(calls []*wire.Ref) (isLinked bool) {
	m.shareEvents.Do(func() {
		isLinked = len(calls) <= m.CountFreeReferences()
		for i := 0; i < len(calls) && isLinked; i++ {
			m.orphans[i].Call = m.CopyRef(calls[i])
		}
	})
	return isLinked || slices.EqualFunc(m.orphans, calls, func(orphan *wire.Event, call *wire.Ref) bool {
		return orphan.Call == call || orphan.Call != nil && call != nil && *orphan.Call == *call
	})
}

// listLinkedEvents returns pointers to the events of m, in which copies with calls as their Call stand for the orphans.
// It must follow linkOrphans.
func (m *messages) listLinkedEvents(calls []*wire.Ref) []*wire.Event {
	events, orphans := make([]*wire.Event, len(m.Events)), make([]wire.Event, len(m.orphans))
	for i := range events {
		events[i] = &m.Events[i]
	}
	for i, index := range m.orphanIndexes {
		orphans[i] = m.Events[index]
		orphans[i].Call, events[index] = calls[i], &orphans[i]
	}
	return events
}
