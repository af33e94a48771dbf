package observe

import (
	"slices"
	"unsafe"

	"kilntrace/internal/decode"
	"kilntrace/internal/deployment"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// callKey is what a call and its reply have in common.
type callKey struct {
	id             uint64
	caller, callee deployment.ComponentIndex
	peer           deployment.HostIndex // tells apart the callers that the wire does not name
}

func getCallKey(event *wire.Event) callKey {
	if event.Kind == wire.KindReply {
		return callKey{event.CallID, event.To, event.From, event.Peer}
	}
	return callKey{event.CallID, event.From, event.To, event.Peer}
}

// messages holds the decoded, repaired traffic of one tile. A reply whose call is in the tile has Call set.
type messages struct {
	decode.Tap
	openCalls []*wire.Event // the calls without a reply in the tile, in time order
	orphans   []*wire.Event // the replies without a call in the tile, in time order
	// openCallsByKey and orphanCounts index those two lists.
	openCallsByKey map[callKey][]*wire.Event
	orphanCounts   map[callKey]int
}

func (m *messages) Size() int {
	return m.Tap.Size() + (len(m.openCalls)+len(m.orphans))*4*int(unsafe.Sizeof(callKey{}))
}

func (r *reader) readMessages(tile timeline.Tile) *messages {
	return readStage(r, messageStage, tile, func(r *reader, tile timeline.Tile) *messages {
		tap := r.decoder.DecodeTile(r.host, tile, func(other timeline.Tile) *decode.Packets {
			if (other < tile-1 || other > tile+1) && !r.decoder.PairsByOrder() {
				return r.readPackets(other) // searched only for retransmissions, which is not worth a repair
			}
			return &r.readRepaired(other).Packets
		})
		result := &messages{Tap: *tap, openCallsByKey: map[callKey][]*wire.Event{}, orphanCounts: map[callKey]int{}}
		result.pairEvents()
		return result
	})
}

// pairEvents pairs each reply with the latest earlier call that has its key and no reply.
func (m *messages) pairEvents() {
	const answered = -2
	latest := map[callKey]int32{}
	earlier := make([]int32, len(m.Events)) // by call: the open call with its key that it hides, -1, or answered
	references := make([]wire.Ref, 0, countReplies(m.Events))
	for i := range m.Events {
		event := &m.Events[i]
		if event.Kind != wire.KindCall && event.Kind != wire.KindReply {
			continue
		}
		key := getCallKey(event)
		call, isOpen := latest[key]
		switch {
		case event.Kind == wire.KindCall && isOpen:
			latest[key], earlier[i] = int32(i), call
		case event.Kind == wire.KindCall:
			latest[key], earlier[i] = int32(i), -1
		case isOpen:
			references = append(references, m.Events[call].Ref())
			event.Call = &references[len(references)-1]
			if earlier[call] < 0 {
				delete(latest, key)
			} else {
				latest[key] = earlier[call]
			}
			earlier[call], m.Events[call].DeliveryUnknown = answered, false
		default:
			m.orphans = append(m.orphans, event)
			m.orphanCounts[key]++
		}
	}
	for i := range m.Events {
		if call := &m.Events[i]; call.Kind == wire.KindCall && earlier[i] != answered {
			m.openCalls = append(m.openCalls, call)
			m.openCallsByKey[getCallKey(call)] = append(m.openCallsByKey[getCallKey(call)], call)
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

// listHoles returns the holes whose time range overlaps span, in the order of their detection.
func (r *reader) listHoles(span timeline.Range) (holes []decode.Hole) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1)+1; tile++ {
		holes = append(holes, r.readMessages(tile).Holes...)
	}
	return slices.DeleteFunc(holes, func(hole decode.Hole) bool { return !hole.Span.Overlaps(span) })
}
