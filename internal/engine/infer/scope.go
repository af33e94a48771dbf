package infer

import (
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// visibility is how far on both sides of a tile the solver always reads.
	visibility = int64(250 * time.Millisecond)
	// contestedMargin is how far on both sides of a tile every outbound message must be explained.
	contestedMargin = int64(30 * time.Millisecond)
)

// scope is the part of a host's timeline that the problem of one tile covers.
type scope struct {
	host         *program.Host
	observations Observations
	tiles        map[timeline.Tile]*wire.Observation
	core         timeline.Range
	contested    timeline.Range // core, widened by contestedMargin
	visible      timeline.Range
	// causes holds events before contested that may start a run which is still active.
	causes     map[*wire.Event]bool
	traced     map[*wire.Event]bool
	scanBudget int
	// explained holds the events of the runs that a first solution has found.
	explained map[*wire.Event]bool
	// replyTimes holds the received replies of indexedTiles.
	replyTimes   map[callKey]int64
	indexedTiles map[timeline.Tile]bool
}

// callKey is a compact wire.Ref.
type callKey struct {
	time     int64
	sequence uint64
}

// ListVisibleTiles returns the tiles that SolveTile always reads for tile.
func ListVisibleTiles(tile timeline.Tile) []timeline.Tile {
	var tiles []timeline.Tile
	for next := timeline.TileAt(tile.Range().Start - visibility); next.Range().Start < tile.Range().End+visibility; next++ {
		tiles = append(tiles, next)
	}
	return tiles
}

func readScope(library *program.Library, host deployment.HostIndex, tile timeline.Tile, observations Observations) (*scope, error) {
	core := tile.Range()
	s := &scope{
		observations: observations, core: core,
		tiles:        map[timeline.Tile]*wire.Observation{},
		contested:    timeline.Range{Start: core.Start - contestedMargin, End: core.End + contestedMargin},
		visible:      timeline.Range{Start: core.Start - visibility, End: core.End + visibility},
		causes:       map[*wire.Event]bool{},
		replyTimes:   map[callKey]int64{},
		indexedTiles: map[timeline.Tile]bool{},
		traced:       map[*wire.Event]bool{},
	}
	var visible []*wire.Observation
	for _, next := range ListVisibleTiles(tile) {
		observation, err := observations.ReadObservation(next, false)
		if err != nil {
			return nil, err
		}
		s.tiles[next], visible = observation, append(visible, observation)
	}
	var variant program.Variant
	variant.Placement, variant.IsMoved = wire.FindPlacement(library.Model.Deployment, host, visible...)
	s.host = library.LinkVariant(host, variant)
	var lateReplies []*wire.Event
	for _, observation := range visible {
		for index := range observation.Events {
			if event := &observation.Events[index]; event.Call != nil && s.isLate(event) && s.host.CanSendNear(event) {
				lateReplies = append(lateReplies, event)
			}
		}
	}
	if err := s.readAhead(); err != nil {
		return nil, err
	}
	_, err := s.addCauses(lateReplies, false)
	return s, err
}

// isLate reports whether a reply shows a run that is open in the contested range and may have started
// before the visible one.
func (s *scope) isLate(reply *wire.Event) bool {
	if reply.Outbound {
		return reply.Call.Time < s.visible.Start && reply.Time >= s.core.Start
	}
	return reply.Call.Time < s.core.Start-visibility/2 && s.contested.Contains(reply.Time)
}

func (s *scope) readTile(tile timeline.Tile) ([]wire.Event, error) {
	if s.tiles[tile] == nil {
		if len(s.tiles) >= maxTiles || tile.Range().Start < s.core.Start-maxLookback || tile.Range().Start >= s.visible.End {
			return nil, nil
		}
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		s.tiles[tile] = observation
	}
	return s.tiles[tile].Events, nil
}

// findFirstEvent returns the index of the first event at or after time.
func findFirstEvent(events []wire.Event, time int64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Time >= time })
}

// FindEventIndex returns the index of the referenced event, or -1.
func FindEventIndex(events []wire.Event, reference wire.Ref) int {
	for index := findFirstEvent(events, reference.Time); index < len(events) && events[index].Time == reference.Time; index++ {
		if events[index].ID == reference.ID {
			return index
		}
	}
	return -1
}
