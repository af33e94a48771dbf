package query

import (
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/wire"
)

// eventReader serves the events of one host to a search.
type eventReader interface {
	// readEvents returns, in time order, the events of tile in span. It may omit those that do not satisfy
	// condition. optional is as in infer.Observations.
	readEvents(tile timeline.Tile, span timeline.Range, condition runcache.Condition, optional bool) ([]wire.Event, error)
	// isUnanswered reports whether the captures prove that call, a result of readEvents, has no reply.
	isUnanswered(call *wire.Event) (bool, error)
}

// findEvent returns the event that probe asks for, or nil. It reads tiles in the order of their distance
// from probe.Time, until no nearer event is possible. Every tile after the first is optional.
func findEvent(reader eventReader, probe stitch.Probe, optional bool) (*wire.Event, error) {
	var nearest *wire.Event
	tile := timeline.TileAt(probe.Time)
	for first, last := tile, tile; ; optional = true {
		events, err := reader.readEvents(tile, timeline.Range{Start: probe.Time - probe.Radius, End: probe.Time + probe.Radius + 1}, runcache.Condition{ID: &probe.ID}, optional)
		if err != nil {
			return nil, err
		}
		if event := findNearestEvent(events, &probe); event != nil {
			nearest, probe.Radius = event, max(event.Time-probe.Time, probe.Time-event.Time)-1
		}
		backward, forward := probe.Time-first.Range().Start+1, last.Range().End-probe.Time
		if min(backward, forward) > probe.Radius {
			return nearest, nil
		}
		if tile = last + 1; backward < forward {
			tile = first - 1
		}
		first, last = min(first, tile), max(last, tile)
	}
}

// findNearestEvent scans events, which are sorted by time, outward from probe.Time.
func findNearestEvent(events []wire.Event, probe *stitch.Probe) *wire.Event {
	before := sliceEvents(events, timeline.Range{Start: probe.Time - probe.Radius, End: probe.Time})
	after := sliceEvents(events, timeline.Range{Start: probe.Time, End: probe.Time + probe.Radius + 1})
	for len(before)+len(after) > 0 {
		var event *wire.Event
		if last := len(before) - 1; last < 0 || len(after) > 0 && after[0].Time-probe.Time <= probe.Time-before[last].Time {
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
