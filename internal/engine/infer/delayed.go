package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/wire"
)

// A received message lies in the tile of its first byte. If a later segment is slow or retransmitted, it becomes readable,
// and its run continues, several tiles later.

// DelayLocator is an Observations that can tell from the packets where such messages lie.
type DelayLocator interface {
	// ListDelayedTiles returns the tiles before span with a received message that a segment in span can make readable.
	ListDelayedTiles(span timeline.Range) ([]timeline.Tile, error)
}

// listDelayedEvents returns the events before the visible range that become readable in it, wholly or in part, and adds their tiles to
// the scope. It searches maxReadDelay back, the tiles of the calls that the window answers, and those of a DelayLocator.
func (s *scope) listDelayedEvents(window *lattice.Window) (delayed []*wire.Event, err error) {
	var tiles []timeline.Tile
	for tile := timeline.TileAt(s.core.Start - maxReadDelay); tile.Range().Start < s.visible.Start; tile++ {
		tiles = append(tiles, tile)
	}
	for _, slow := range window.SlowReplies {
		tile := timeline.TileAt(slow.CallTime)
		isAnswer := window.Events[slow.Event].IsOutbound
		if isAnswer && slow.CallTime < s.visible.Start && len(tiles) < maxDelayedTiles && !slices.Contains(tiles, tile) {
			tiles = append(tiles, tile)
		}
	}
	if locator, hasLocator := s.observations.(DelayLocator); hasLocator {
		located, err := locator.ListDelayedTiles(timeline.Range{Start: s.visible.Start, End: s.contested.End})
		if err != nil {
			return nil, err
		}
		for _, tile := range located {
			if !slices.Contains(tiles, tile) {
				tiles = append(tiles, tile)
			}
		}
	}
	isDelayed := func(event *wire.Event) bool {
		return event.GetLatestReadTime() >= max(s.visible.Start, event.Time+visibility/2) && event.EffectiveTime < s.contested.End
	}
	for _, tile := range tiles {
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		if !containsEvent(observation.Events, isDelayed) {
			continue
		}
		events, err := s.readTile(tile)
		if err != nil {
			return nil, err
		}
		for index := range events {
			if isDelayed(&events[index]) {
				delayed = append(delayed, &events[index])
			}
		}
	}
	return delayed, nil
}

// hasSlowBody reports whether a trigger of window has a slow body. Its run can start at so many times that it would
// explain the message of an earlier upload, which therefore has to compete from the start.
func hasSlowBody(window *lattice.Window) bool {
	return slices.ContainsFunc(window.Triggers, func(index int32) bool { return window.Events[index].Source.BodyDelay > 0 })
}
