package query

import (
	"cmp"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// findEvent returns the event that probe asks for, or nil. It reads tiles in the order of their distance
// from probe.Time, until no nearer event is possible. Every tile after the first is optional.
func (r *hostReader) findEvent(probe stitch.Probe, optional bool) (*wire.Event, error) {
	var nearest *wire.Event
	tile := timeline.TileAt(probe.Time)
	for first, last := tile, tile; ; optional = true {
		observation, err := r.ReadObservation(tile, optional)
		if err != nil {
			return nil, err
		}
		if event := findNearestEvent(observation.Events, &probe); event != nil {
			nearest, probe.Radius = event, max(event.Time-probe.Time, probe.Time-event.Time)-1
		}
		backward, forward := probe.Time-first.Range().Start+1, last.Range().End-probe.Time
		if min(backward, forward) > probe.Radius {
			return nearest, nil
		}
		tile = last + 1
		if backward < forward {
			tile = first - 1
		}
		first, last = min(first, tile), max(last, tile)
	}
}

// findRetransmittedEvent returns the other end of a message that arrived more than probe.Radius after its first
// transmission, or nil. acknowledgedSize is that of stitch.Match.
func (r *hostReader) findRetransmittedEvent(probe stitch.Probe) (event *wire.Event, acknowledgedSize int, err error) {
	if probe.Lost || probe.Radius < stitch.MaxSkew {
		return nil, 0, nil
	}
	acknowledgedSize, missing, readErr := r.engine.observer.VisitTransmissions(r.tileLoader, r.host, probe.ID, probe.Outbound, probe.Time,
		func(instant int64) bool {
			moved := probe
			moved.Time = instant
			event, err = r.findEvent(moved, true)
			return event != nil || err != nil
		})
	r.addMissing(missing, true)
	return event, acknowledgedSize, cmp.Or(err, readErr)
}

// findNearestEvent scans events, which are sorted by time, outward from probe.Time.
func findNearestEvent(events []wire.Event, probe *stitch.Probe) *wire.Event {
	before := sliceEvents(events, timeline.Range{Start: probe.Time - probe.Radius, End: probe.Time})
	after := sliceEvents(events, timeline.Range{Start: probe.Time, End: probe.Time + probe.Radius + 1})
	for len(before)+len(after) > 0 {
		var event *wire.Event
		if last := len(before) - 1; last < 0 ||
			len(after) > 0 && after[0].Time-probe.Time <= probe.Time-before[last].Time {
			event, after = &after[0], after[1:]
		} else {
			event, before = &before[last], before[:last]
		}
		if probe.Accepts(event) {
			return event
		}
	}
	return nil
}

// sliceEvents returns the part of events, which are sorted by time, that lies in span.
func sliceEvents(events []wire.Event, span timeline.Range) []wire.Event {
	events = events[sort.Search(len(events), func(index int) bool { return events[index].Time >= span.Start }):]
	return events[:sort.Search(len(events), func(index int) bool { return events[index].Time >= span.End })]
}
