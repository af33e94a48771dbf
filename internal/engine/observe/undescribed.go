package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

const undescribedReplyCause = "a message of a type that protocol.yaml lacks has the id of an open call, and may be its reply; describe that type"

// DiagnoseUndescribedReply implements ledger.Source.
func (s *ledgerSource) DiagnoseUndescribedReply(call *wire.Event, tile timeline.Tile) ([]timeline.Missing, error) {
	r := s.newReader(s.store, s.host)
	if !r.hasPossibleReply(call, tile) {
		return nil, r.err
	}
	return s.convertCauses(s.host, tile, undescribedReplyCause), r.err
}

// hasPossibleReply reports whether tile has an undescribed message with the key of call that is not part of a counter of
// the callee's own. It is also true if the packets of tile cannot be read.
func (r *reader) hasPossibleReply(call *wire.Event, tile timeline.Tile) bool {
	events, key, hasCounterMessage := r.readMessages(tile).Events, getCallKey(call), false
	for i := range events {
		if event := &events[i]; isUndescribed(event) && event.Time >= call.Time && newCallKey(event, event.To, event.From) == key {
			if !r.continuesOwnCounter(event) {
				return true
			}
			hasCounterMessage = true
		}
	}
	return !hasCounterMessage
}

func isUndescribed(event *wire.Event) bool {
	return event.Type == wire.UnknownType && event.Kind == wire.KindEvent && event.Origin != wire.Lost
}

// counterSampleCount is the number of predecessors by which continuesOwnCounter classifies a message.
const counterSampleCount = 4

// continuesOwnCounter reports whether the undescribed messages of the same flow and size before message reach its id in equal
// steps, which may be 0, and most of them have the id of no open call. The size stands for the type, which an event does not keep.
func (r *reader) continuesOwnCounter(message *wire.Event) bool {
	bits, last := r.getCallIDBits(message.ID.Flow), timeline.TileAt(message.Time)
	var pending []callKey // of the predecessors for which no earlier call or reply has been found
	sampleCount, unsolicitedCount, idStep := 0, 0, int64(0)
	for tile := last; tile >= last-timeline.Tile(timeline.CountTiles(r.model.Parameters.MaxActivation)); tile-- {
		events := r.readMessages(tile).Events
		for i := len(events) - 1; i >= 0; i-- {
			switch event := &events[i]; {
			case event.Time > message.Time || event.ID == message.ID:
			case event.Kind == wire.KindCall || event.Kind == wire.KindReply:
				if index := slices.Index(pending, getCallKey(event)); index >= 0 {
					pending = slices.Delete(pending, index, index+1)
					unsolicitedCount += convertBool(event.Kind == wire.KindReply)
				}
			case sampleCount < counterSampleCount && isUndescribed(event) && event.ID.Flow == message.ID.Flow && event.Size == message.Size:
				if sampleCount++; sampleCount == 1 {
					idStep = subtractIDs(message.CallID, event.CallID, bits)
				} else if subtractIDs(message.CallID, event.CallID+uint64(int64(sampleCount)*idStep), bits) != 0 {
					return false
				}
				pending = append(pending, newCallKey(event, event.To, event.From))
			}
		}
		if r.err != nil || r.isUncovered(tile) || sampleCount == counterSampleCount && len(pending) == 0 {
			return r.err == nil && 2*unsolicitedCount > counterSampleCount
		}
	}
	return 2*(unsolicitedCount+len(pending)) > counterSampleCount
}
