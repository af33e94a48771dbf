package infer

import (
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

const (
	// MaxLookahead bounds how far after a tile the solver reads. A complete answer waits for that much coverage.
	MaxLookahead = int64(750 * time.Millisecond)
	// competingCallDistance is the time between two equal calls within which their runs can exchange messages.
	competingCallDistance = int64(5 * time.Millisecond)
)

// readAhead extends the visible range while two competing calls are both open at its end. Often only their replies
// tell their runs apart, and no later tile can revise this one's choice.
func (s *scope) readAhead() error {
	var open []*wire.Event
	for tile := timeline.TileAt(s.contested.Start); tile.Range().Start < s.visible.End; tile++ {
		open = s.updateOpenCalls(open, s.tiles[tile].Events)
	}
	for s.visible.End < s.core.End+MaxLookahead && hasCompetingCalls(open) {
		tile := timeline.TileAt(s.visible.End)
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil || len(observation.Missing) > 0 {
			return err
		}
		s.tiles[tile], s.visible.End = observation, tile.Range().End
		open = s.updateOpenCalls(open, observation.Events)
	}
	return nil
}

// updateOpenCalls adds the calls received in the core to open, which is sorted by time, and removes those that
// events answer.
func (s *scope) updateOpenCalls(open []*wire.Event, events []wire.Event) []*wire.Event {
	for index := findFirstEvent(events, s.core.Start-competingCallDistance); index < len(events) && events[index].Time < s.core.End; index++ {
		if call := &events[index]; call.Kind == wire.KindCall && !call.Outbound {
			open = append(open, call)
		}
	}
	isAnswered := make([]bool, len(open))
	for index := range events {
		if reply := &events[index]; reply.Outbound && reply.Call != nil && reply.Call.Time < s.core.End {
			position := sort.Search(len(open), func(position int) bool { return open[position].Time >= reply.Call.Time })
			for ; position < len(open) && open[position].Time == reply.Call.Time; position++ {
				isAnswered[position] = isAnswered[position] || open[position].ID == reply.Call.ID
			}
		}
	}
	remaining := open[:0]
	for position, call := range open {
		if !isAnswered[position] {
			remaining = append(remaining, call)
		}
	}
	return remaining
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
