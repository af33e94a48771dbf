package infer

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/wire"
)

// The neighboring requests of a failed one show whether a callee is down (lattice/downtime.go). At a low rate of requests the visible
// tiles hold too few. The search for earlier ones ends at the first success, so an ordinary failure depends on no distant time.

// addEarlierFailures adds the tiles of the failures that directly precede each series of failures with which window begins.
func (s *scope) addEarlierFailures(window *lattice.Window) error {
	for _, trigger := range window.ListLeadingFailures(s.contested) {
		first, count, err := s.scanEarlierFailures(window.Events[trigger].Source)
		if err == nil && count >= minEarlierFailures {
			err = s.readTilesSince(first, maxTiles)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scanEarlierFailures returns the time and the number of the consecutive requests like trigger that fail before the visible range. It
// searches about minTimeoutScans events within maxTimeoutLookback, and ends where the capture does.
func (s *scope) scanEarlierFailures(trigger *wire.Event) (first int64, count int, err error) {
	var replies replyIndex
	budget := minTimeoutScans
	for tile := timeline.TileAt(s.visible.Start); tile >= timeline.TileAt(s.core.Start-maxTimeoutLookback) && budget > 0; tile-- {
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return 0, 0, err
		}
		for index := len(observation.Events) - 1; index >= 0; index-- {
			event := &observation.Events[index]
			if event.Outbound && event.Call != nil {
				replies.addReply(event)
			} else if event.Time < s.visible.Start && !event.Outbound && event.Type == trigger.Type && event.To == trigger.To {
				if reply := replies.findReply(event); reply == nil || !reply.Failure || count == maxEarlierFailures {
					return first, count, nil
				}
				first, count = event.Time, count+1
			}
		}
		if budget -= len(observation.Events); len(observation.TapMissing) > 0 {
			break
		}
	}
	return first, count, nil
}
