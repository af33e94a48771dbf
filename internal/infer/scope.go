package infer

import (
	"sort"
	"time"

	"kilntrace/internal/infer/program"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

const (
	// visibility is how far on both sides of a tile the solver always reads.
	visibility = int64(250 * time.Millisecond)
	// halo is how far on both sides of a tile every outbound message must be explained.
	halo = int64(30 * time.Millisecond)
	// maxLookback bounds the search for the start of a long run.
	maxLookback = int64(120 * time.Second)
	// maxTraces bounds the events from which that search continues, and maxTiles the tiles that it reads.
	maxTraces = 4096
	maxTiles  = 48
)

// scope is the part of a host's timeline that the problem of one tile covers.
type scope struct {
	host         *program.Host
	observations Observations
	tiles        map[timeline.Tile]*wire.Observation
	core         timeline.Range
	contested    timeline.Range // core and halo
	visible      timeline.Range
	// distant holds events before visible that may start a run which is still active.
	distant map[*wire.Event]bool
	traced  map[*wire.Event]bool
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

func readScope(host *program.Host, tile timeline.Tile, observations Observations) (*scope, error) {
	core := tile.Range()
	s := &scope{
		host: host, observations: observations, core: core,
		tiles:        map[timeline.Tile]*wire.Observation{},
		contested:    timeline.Range{Start: core.Start - halo, End: core.End + halo},
		visible:      timeline.Range{Start: core.Start - visibility, End: core.End + visibility},
		distant:      map[*wire.Event]bool{},
		replyTimes:   map[callKey]int64{},
		indexedTiles: map[timeline.Tile]bool{},
		traced:       map[*wire.Event]bool{},
	}
	var lateReplies []*wire.Event
	for _, next := range ListVisibleTiles(tile) {
		observation, err := observations.ReadObservation(next, false)
		if err != nil {
			return nil, err
		}
		s.tiles[next] = observation
		for index := range observation.Events {
			if event := &observation.Events[index]; event.Call != nil && event.Call.Time < s.visible.Start+halo && s.contested.Contains(event.Time) {
				lateReplies = append(lateReplies, event)
			}
		}
	}
	_, err := s.addCauses(lateReplies, false)
	return s, err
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

// addCauses follows events backward, from a reply to its call and from a sent message to the received
// ones that can have caused it, and adds what it reaches to the scope. It reports whether the scope grew.
func (s *scope) addCauses(queue []*wire.Event, afterTimeout bool) (bool, error) {
	before, seedCount := len(s.distant), len(queue)
	clear(s.traced)
	for position := 0; position < len(queue) && len(s.traced) < maxTraces; position++ {
		event := queue[position]
		if s.traced[event] || s.explained[event] && position >= seedCount {
			continue
		}
		s.traced[event] = true
		if event.Kind != wire.KindReply && event.Time < s.visible.Start {
			s.distant[event] = true
		}
		if event.Call != nil {
			events, err := s.readTile(timeline.TileAt(event.Call.Time))
			if err != nil {
				return false, err
			}
			if index := FindEventIndex(events, *event.Call); index >= 0 {
				queue = append(queue, &events[index])
			}
		}
		if event.Outbound {
			causes, err := s.findCauses(event, afterTimeout && (position < seedCount || event.Failure))
			if err != nil {
				return false, err
			}
			queue = append(queue, causes...)
		}
	}
	return len(s.distant) > before, nil
}

// findCauses returns the latest events after which some program can send event: its trigger, the reply
// to one of its calls, or with afterTimeout a call that then timed out.
func (s *scope) findCauses(event *wire.Event, afterTimeout bool) ([]*wire.Event, error) {
	const maxCauses = 2
	sources := s.host.FindCauses(event.From, event.Type)
	timeouts := []int64{0}
	if afterTimeout {
		timeouts = append(timeouts, sources.Timeouts...)
	}
	var causes []*wire.Event
	for _, timeout := range timeouts {
		span := timeline.Range{Start: event.Time - timeout - timeout/32 - sources.Reach.Nanoseconds(), End: event.Time - timeout + 1}
		if timeout > 0 && (span.Start >= s.visible.Start || !event.Failure && event.Kind != wire.KindCall) {
			continue // what follows a timeout is a failure or a retry
		}
		var counts [wire.KindTimer]int
		for tile := timeline.TileAt(span.End); tile >= timeline.TileAt(span.Start); tile-- {
			events, err := s.readTile(tile)
			if err != nil {
				return nil, err
			}
			for index := findFirstEvent(events, span.End) - 1; index >= 0 && events[index].Time >= span.Start; index-- {
				if cause := &events[index]; cause.Outbound == (timeout > 0) && counts[cause.Kind] < maxCauses && sources.Includes(cause) {
					if timeout > 0 {
						if answered, err := s.isAnswered(cause, timeout); err != nil {
							return nil, err
						} else if answered {
							continue
						}
					}
					counts[cause.Kind]++
					causes = append(causes, cause)
					if !afterTimeout || counts[cause.Kind] == maxCauses {
						// What is much earlier than a possible cause is improbable.
						span.Start = max(span.Start, cause.Time-3*(span.End-cause.Time)-int64(2*time.Millisecond))
					}
				}
			}
		}
	}
	return causes, nil
}

// isAnswered reports whether a reply soon follows call, within timeout.
func (s *scope) isAnswered(call *wire.Event, timeout int64) (bool, error) {
	for tile := timeline.TileAt(call.Time); tile <= timeline.TileAt(call.Time+min(timeout, visibility)); tile++ {
		if s.indexedTiles[tile] {
			continue
		}
		events, err := s.readTile(tile)
		if err != nil {
			return false, err
		}
		s.indexedTiles[tile] = true
		for index := range events {
			if reply := &events[index]; reply.Call != nil && !reply.Outbound {
				s.replyTimes[callKey{reply.Call.Time, reply.Call.ID.Sequence}] = reply.Time
			}
		}
	}
	replyTime, found := s.replyTimes[callKey{call.Time, call.ID.Sequence}]
	return found && replyTime < call.Time+timeout, nil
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
