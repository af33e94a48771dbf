package infer

import (
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/wire"
)

// readAhead extends the visible range while two competing calls are both open at its end. Often only their replies
// distinguish their runs, and no later tile can revise this one's choice.
func (s *scope) readAhead(window *lattice.Window) error {
	var open []*wire.Event
	start, end := window.FindRange(timeline.Range{Start: s.core.Start - competingCallDistance, End: s.core.End})
	for _, index := range lattice.SelectIndexes(window.Triggers, start, end) {
		call := &window.Events[index]
		if call.Kind == wire.KindCall && call.Partner == assign.None && s.host.GetTraits(call.Type).IsActive {
			open = append(open, call.Source)
		}
	}
	for s.visible.End < s.core.End+MaxLookahead && hasCompetingCalls(open) {
		tile := timeline.TileAt(s.visible.End)
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil || len(observation.Missing) > 0 {
			return err
		}
		s.tiles = append(s.tiles, tileEvents{tile, observation})
		s.visible.End = tile.Range().End
		open = removeAnswered(open, observation.Events)
	}
	return nil
}

// removeAnswered removes the calls that events answer from open, which is sorted by time.
func removeAnswered(open []*wire.Event, events []wire.Event) []*wire.Event {
	for index := range events {
		if reply := &events[index]; reply.Outbound && reply.Call != nil {
			position := sort.Search(len(open), func(position int) bool { return open[position].Time >= reply.Call.Time })
			for position < len(open) && open[position].Time == reply.Call.Time && open[position].ID != reply.Call.ID {
				position++
			}
			if position < len(open) && open[position].Ref() == *reply.Call {
				open = slices.Delete(open, position, position+1)
			}
		}
	}
	return open
}

// hasCompetingCalls reports whether one component received two of calls, which are sorted by time, within competingCallDistance.
func hasCompetingCalls(calls []*wire.Event) bool {
	for index, call := range calls {
		for _, later := range calls[index+1:] {
			if later.Time > call.Time+competingCallDistance {
				break
			}
			if later.To == call.To {
				return true
			}
		}
	}
	return false
}
