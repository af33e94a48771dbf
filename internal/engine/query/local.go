package query

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// selectRecovered adds the messages that the tap of a local query missed and a peer's tap captured, since the query scans
// no other tap. A reply that lacks a field of the filter counts as a match. It also adds the absent coverage whose arrival can recover more,
// and the time of each request that every tap missed, whose visit may have no message to select.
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
				} else if lost := &events[position]; lost.Origin == wire.Lost && !lost.Outbound && lost.Kind != wire.KindReply {
					part.missing = append(part.missing, s.explainLostRequest(next.host, lost, observation)...)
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

// explainLostRequest returns why no tap shows a request to host: unreadable time or an absent capture of its sender, or else tap loss.
func (s *Session) explainLostRequest(host deployment.HostIndex, lost *wire.Event, observation *wire.Observation) []timeline.Missing {
	causes := slices.DeleteFunc(slices.Concat(observation.Missing, observation.OptionalMissing), func(absent timeline.Missing) bool {
		return !absent.IsUnreadable() && (lost.Peer < 0 || absent.Host != s.engine.hostNames[lost.Peer])
	})
	if len(causes) > 0 {
		return causes
	}
	return []timeline.Missing{{
		Host:   s.engine.hostNames[host],
		Range:  timeline.Range{Start: lost.Time, End: lost.Time + 1}.Widen(lost.Uncertainty),
		Reason: timeline.NotCaptured,
		Detail: "every tap missed a message to this host",
	}}
}
