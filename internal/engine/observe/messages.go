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
			return r.readRepairedPackets(other)
		})
		result := &messages{Tap: *tap, openCallsByKey: map[callKey][]*wire.Event{}, orphanCounts: map[callKey]int{}}
		result.getCallSeries = sync.OnceValue(func() map[callKey]*callSeries { return groupCalls(result.Events) })
		applyHandovers(result.Events, r.listResolutions(tile))
		callIndexes := result.pairEvents()
		r.missing = append(r.missing, r.convertCauses(r.host, tile, r.diagnoseRequirements(tile, result.Events, callIndexes))...)
		return result
	})
}

// pairEvents pairs each reply with the latest earlier call that has its key and no reply. callIndexes is
// parallel to m.Events, and valid for those replies.
func (m *messages) pairEvents() (callIndexes []int32) {
	callIndexes = make([]int32, len(m.Events))
	open := acquireCallTable(m.Events)
	defer open.returnToPool()
	references := make([]wire.Ref, 0, countReplies(m.Events))
	for i := range m.Events {
		switch event := &m.Events[i]; event.Kind {
		case wire.KindCall:
			open.addCall(i)
		case wire.KindReply:
			if callIndex := open.removeCall(getCallKey(event)); callIndex >= 0 {
				call := &m.Events[callIndex]
				callIndexes[i] = callIndex
				references = append(references, call.Ref())
				event.Call, call.DeliveryUnknown = &references[len(references)-1], false
			} else {
				m.orphans, m.orphanIndexes = append(m.orphans, event), append(m.orphanIndexes, int32(i))
				m.orphanCounts[getCallKey(event)]++
			}
		}
	}
	m.openCalls = open.listCalls()
	for _, call := range m.openCalls {
		m.openCallsByKey[getCallKey(call)] = append(m.openCallsByKey[getCallKey(call)], call)
	}
	return callIndexes
}

func countReplies(events []wire.Event) (count int) {
	for i := range events {
		if events[i].Kind == wire.KindReply {
			count++
		}
	}
	return count
}

// linkOrphans returns the events of m with calls, which is parallel to m.orphans, as their Call. The first
// result shares m.Events. A later one is a copy, since other coverage can give other calls.
func (m *messages) linkOrphans(calls []*wire.Ref) (events []wire.Event) {
	setCalls := func(target []wire.Event) {
		for i, index := range m.orphanIndexes {
			target[index].Call = calls[i]
		}
		events = slices.Clip(target)
	}
	if m.shareEvents.Do(func() { setCalls(m.Events) }); events == nil {
		setCalls(slices.Clone(m.Events))
	}
	return events
}
