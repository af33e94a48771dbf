package observe

import (
	"slices"
	"sync"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// messages holds the decoded, repaired traffic of one tile. A reply whose call is in the tile has Call set.
type messages struct {
	decode.Tap
	openCalls []*wire.Event // the calls without a reply in the tile, in time order
	// orphans holds the replies without a call in the tile, in time order. Their Call belongs to
	// linkOrphans, and no stage may read it.
	orphans       []*wire.Event
	orphanIndexes []int32 // into Events, parallel to orphans
	// openCallsByKey and orphanCounts index the two lists.
	openCallsByKey map[callKey][]*wire.Event
	orphanCounts   map[callKey]int
	// getCallSeries returns the calls by series key. Only the search for the call of a late reply needs them.
	getCallSeries func() map[callKey]*callSeries
	shareEvents   sync.Once // see linkOrphans
}

func (m *messages) Size() int {
	return m.Tap.Size() + (len(m.openCalls)+len(m.orphans))*4*int(unsafe.Sizeof(callKey{}))
}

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
		result.indexUnpaired(pairs)
		r.missing = append(r.missing, r.convertCauses(r.host, tile, r.diagnoseRequirements(tile, result.Events, pairs.callIndexes))...)
		return result
	})
}

// hasLossAtEnd reports whether the host's tap has a hole that a packet recovered into the next tile may fill.
func (r *reader) hasLossAtEnd(tile timeline.Tile) bool {
	end := newRangeAround(tile.Range().End, burstRadius)
	return len(selectHoles(r.readTapHoles(tile), end)) > 0 || len(selectHoles(r.readTapHoles(tile+1), tile.Range())) > 0
}

// tilePairs is the result of pairEvents. Its lists hold indexes into the events.
type tilePairs struct {
	callIndexes []int32 // parallel to the events, and valid for the paired replies
	unpaired    []int32 // the other replies
	openCalls   []int32
}

// pairEvents pairs each reply with the latest earlier call that has its key and no reply. It leaves out the messages
// that only a hole shows, so it pairs the events of an observation as it pairs the decoded ones.
func pairEvents(events []wire.Event) tilePairs {
	pairs := tilePairs{callIndexes: make([]int32, len(events))}
	open := acquireCallTable(events)
	defer open.returnToPool()
	references := make([]wire.Ref, 0, countReplies(events))
	for i := range events {
		switch event := &events[i]; {
		case event.Kind == wire.KindCall && !isDerived(event.ID):
			open.addCall(i)
		case event.Kind == wire.KindReply && isDerived(event.ID):
			pairs.unpaired = append(pairs.unpaired, int32(i))
		case event.Kind == wire.KindReply:
			callIndex := open.removeCall(getCallKey(event))
			if callIndex < 0 {
				pairs.unpaired = append(pairs.unpaired, int32(i))
				continue
			}
			call := &events[callIndex]
			references = append(references, call.Ref())
			event.Call = &references[len(references)-1]
			call.DeliveryUnknown, pairs.callIndexes[i] = false, callIndex
		}
	}
	pairs.openCalls = open.listCalls()
	return pairs
}

func (m *messages) indexUnpaired(pairs tilePairs) {
	m.orphanIndexes = pairs.unpaired
	m.orphans, m.orphanCounts = make([]*wire.Event, len(pairs.unpaired)), make(map[callKey]int, len(pairs.unpaired))
	for i, index := range pairs.unpaired {
		m.orphans[i] = &m.Events[index]
		m.orphanCounts[getCallKey(m.orphans[i])]++
	}
	m.openCalls, m.openCallsByKey = make([]*wire.Event, len(pairs.openCalls)), make(map[callKey][]*wire.Event, len(pairs.openCalls))
	for i, index := range pairs.openCalls {
		m.openCalls[i] = &m.Events[index]
		key := getCallKey(m.openCalls[i])
		if earlier := m.openCallsByKey[key]; earlier != nil {
			m.openCallsByKey[key] = append(earlier, m.openCalls[i])
		} else {
			m.openCallsByKey[key] = m.openCalls[i : i+1 : i+1]
		}
	}
}

func countReplies(events []wire.Event) (count int) {
	for i := range events {
		if events[i].Kind == wire.KindReply {
			count++
		}
	}
	return count
}

// linkOrphans returns the events of m with calls, which is parallel to m.orphans, as their Call. The first result
// shares m.Events, and so does a later one with equal calls. Other coverage can give other calls, and then a copy.
func (m *messages) linkOrphans(calls []*wire.Ref) []wire.Event {
	setCalls := func(events []wire.Event) []wire.Event {
		for i, index := range m.orphanIndexes {
			events[index].Call = calls[i]
		}
		return events
	}
	m.shareEvents.Do(func() { setCalls(m.Events) })
	isEqual := func(orphan *wire.Event, call *wire.Ref) bool {
		return orphan.Call == call || orphan.Call != nil && call != nil && *orphan.Call == *call
	}
	if slices.EqualFunc(m.orphans, calls, isEqual) {
		return slices.Clip(m.Events)
	}
	return slices.Clip(setCalls(slices.Clone(m.Events)))
}
