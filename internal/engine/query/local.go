package query

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// selectRecovered adds the messages that the tap of a local query missed and a peer's tap captured, since the query scans
// no other tap. A reply that lacks a field of the filter counts as a match. It also adds the absent coverage whose arrival can recover more,
// and the time of each request that every tap missed, whose visit may have no message to select. It returns the summary of scans.
func (s *Session) selectRecovered(ctx context.Context, plan *Plan, scans []scan, selected *selection) (trace.LocalSummary, error) {
	parts, summaries := make([]selection, len(scans)), make([]trace.LocalSummary, len(scans))
	err := s.runTasks(ctx, len(scans), maxConcurrentScans, func(ctx context.Context, index int) error {
		next, part := scans[index], &parts[index]
		reader := s.newReader(ctx, next.host)
		summaries[index].SendRanges = map[string][]timeline.Range{}
		for tile := timeline.TileAt(next.span.Start); tile.Range().Start < next.span.End; tile++ {
			observation, err := reader.loadObservation(tile)
			if err != nil {
				return err
			}
			events := sliceEvents(observation.Events, plan.window)
			if err := reader.summarizeTile(&summaries[index], tile, plan.window, events); err != nil {
				return err
			}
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
	summary := trace.LocalSummary{SendRanges: map[string][]timeline.Range{}}
	for index, part := range parts {
		selected.addSelection(part)
		summary.AttemptQueries = append(summary.AttemptQueries, summaries[index].AttemptQueries...)
		for component, ranges := range summaries[index].SendRanges {
			summary.SendRanges[component] = append(summary.SendRanges[component], ranges...)
		}
	}
	return summary, err
}

// summarizeTile adds the part of tile in window, which has events, to the summary of one scan.
func (r *hostReader) summarizeTile(summary *trace.LocalSummary, tile timeline.Tile, window timeline.Range, events []wire.Event) error {
	sendRanges := map[deployment.ComponentIndex]timeline.Range{}
	for index := range events {
		if event := &events[index]; event.Outbound && event.Origin != wire.Lost && event.From != deployment.UnknownComponent &&
			event.ConnectionError == wire.NoConnectionError { // the kernel resets connections for a component that has left
			sendRanges[event.From] = sendRanges[event.From].Hull(timeline.Range{Start: event.Time, End: event.Time + 1})
		}
	}
	for component, span := range sendRanges {
		name := r.engine.model.Deployment.Components[component].Name
		summary.SendRanges[name] = append(summary.SendRanges[name], span)
	}
	return r.engine.observer.VisitHalfOpenConnections(r.tileLoader, r.host, tile, func(caller deployment.HostIndex, synTime int64) {
		if !window.Contains(synTime) {
			return
		}
		name, start, end := r.engine.hostNames[caller], trace.Time(max(0, synTime-wire.MaxCopyDistance)), trace.Time(synTime+wire.MaxCopyDistance)
		if index := slices.IndexFunc(summary.AttemptQueries, func(other trace.Query) bool { return other.Host == name }); index >= 0 {
			earlier := &summary.AttemptQueries[index]
			earlier.Start, earlier.End = min(earlier.Start, start), max(earlier.End, end)
		} else {
			summary.AttemptQueries = append(summary.AttemptQueries, trace.Query{Host: name, Start: start, End: end, Failures: true})
		}
	})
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
