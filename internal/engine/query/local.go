package query

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// selectRecovered adds the messages that the tap of a local query missed and a peer's tap captured, since the query scans
// no other tap. A reply that lacks a field of the filter counts as a match. It also adds the absent coverage whose arrival can recover more.
func (s *Session) selectRecovered(ctx context.Context, plan *Plan, scans []scan, selected *selection) error {
	parts := make([]selection, len(scans))
	err := s.runTasks(ctx, len(scans), maxConcurrentScans, func(ctx context.Context, index int) error {
		next, part := scans[index], &parts[index]
		reader := s.newReader(ctx, next.host)
		for tile := timeline.TileAt(next.span.Start); tile.Range().Start < next.span.End; tile++ {
			observation, err := reader.loadObservation(tile)
			if err != nil {
				return err
			}
			events := sliceEvents(observation.Events, plan.window)
			for position := range events {
				if events[position].Origin == wire.Recovered && plan.filter.canMatchContent(&events[position].Message) {
					part.probes = append(part.probes, stitch.NewProbe(next.host, &events[position]))
				}
			}
			for _, absent := range observation.Missing {
				if absent.IsTransient() {
					part.missing = append(part.missing, absent)
				}
			}
		}
		return nil
	})
	for _, part := range parts {
		selected.addSelection(part)
	}
	return err
}
