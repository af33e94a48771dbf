package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// After a profiled wait beyond the visible range, the cause of a message is not among the latest events of its type, and can lie beyond
// maxTiles. The whole reach of such a wait is searched, and only the tiles of the best candidates join the scope.

// causeTile is a key of scope.causeMatches.
type causeTile struct {
	cause program.Cause
	tile  timeline.Tile
}

// findDistantCauses returns the events that most probably began the wait of cause before event: those that share the most
// field values with it, and of these the ones nearest to the typical delay. If that is short, or they are received calls, they must
// share more than any of near.
func (s *scope) findDistantCauses(event *wire.Event, cause program.Cause, near []*wire.Event) ([]*wire.Event, error) {
	minSharedCount, isShort := 1, cause.Typical.Nanoseconds() < minLongWait
	for _, other := range near {
		minSharedCount = max(minSharedCount, countSharedValues(event, other)+1)
	}
	if isShort && minSharedCount > s.countSharableValues(event, cause.GetType()) {
		return nil, nil // no candidate can qualify, so the solution must not depend on the coverage of the wait
	}
	end, reach := event.Time-cause.Timeout.Nanoseconds(), cause.Profiled
	if !isShort { // Reach extrapolates a distribution, which one outlier of a short delay does not justify
		reach = max(reach, cause.Reach)
	}
	span := timeline.Range{Start: max(end-reach.Nanoseconds(), s.core.Start-maxLookback), End: end}
	var candidates []*wire.Event
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		matches, err := s.listCauseMatches(cause, tile)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, matches...)
	}
	s.scanBudget -= len(candidates)
	// listLateReplies finds a received call by its reply. An equal call whose reply is not visible would only compete with it.
	isReceivedCall := len(candidates) > 0 && candidates[0].Kind == wire.KindCall && !candidates[0].Outbound
	if !isShort && !isReceivedCall {
		minSharedCount = 0
	}
	candidates = selectBestCauses(event, candidates, span, end-cause.Typical.Nanoseconds(), minSharedCount)
	var found []*wire.Event
	for _, candidate := range candidates {
		if len(found) >= minCauses && countSharedValues(event, candidate) < countSharedValues(event, candidates[0]) {
			break
		}
		// The run can have started just before the tile of candidate.
		if _, err := s.readTileWithin(timeline.TileAt(candidate.Time-visibility), maxDistantTiles); err != nil {
			return nil, err
		}
		events, err := s.readTileWithin(timeline.TileAt(candidate.Time), maxDistantTiles)
		if err != nil {
			return nil, err
		}
		if index := FindEventIndex(events, candidate.Ref()); index >= 0 {
			found = append(found, &events[index])
		}
	}
	for _, cause := range found {
		if err := s.readTilesSince(cause.Time, maxDistantTiles); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// selectBestCauses returns up to maxCauses of the candidates in span that share at least minSharedCount values with event,
// ordered by that count, then by their distance from typicalTime. It overwrites candidates.
func selectBestCauses(event *wire.Event, candidates []*wire.Event, span timeline.Range, typicalTime int64,
	minSharedCount int) []*wire.Event {
	type rankedCause struct {
		event       *wire.Event
		sharedCount int
		distance    int64
	}
	var best []rankedCause
	for _, candidate := range candidates {
		next := rankedCause{candidate, countSharedValues(event, candidate), max(candidate.Time-typicalTime, typicalTime-candidate.Time)}
		if !span.Contains(candidate.Time) || next.sharedCount < minSharedCount {
			continue
		}
		index := len(best)
		for index > 0 && cmp.Or(cmp.Compare(best[index-1].sharedCount, next.sharedCount), cmp.Compare(next.distance, best[index-1].distance)) < 0 {
			index--
		}
		if index < maxCauses {
			best = slices.Insert(best[:min(len(best), maxCauses-1)], index, next)
		}
	}
	for index, ranked := range best {
		candidates[index] = ranked.event
	}
	return candidates[:len(best)]
}

// listCauseMatches returns the events of tile that match cause. It does not add tile to the scope.
func (s *scope) listCauseMatches(cause program.Cause, tile timeline.Tile) ([]*wire.Event, error) {
	matches, found := s.causeMatches[causeTile{cause, tile}]
	if found {
		return matches, nil
	}
	observation, err := s.observations.ReadObservation(tile, true)
	if err != nil {
		return nil, err
	}
	for index := range observation.Events {
		if cause.Matches(&observation.Events[index]) {
			matches = append(matches, new(observation.Events[index]))
		}
	}
	s.causeMatches[causeTile{cause, tile}] = matches
	return matches, nil
}

// countSharedValues returns how many field values of event occur in any field of other.
func countSharedValues(event, other *wire.Event) (count int) {
	for _, value := range event.Fields {
		if value.Present && slices.Contains(other.Fields, value) {
			count++
		}
	}
	return count
}

// countSharableValues returns the greatest countSharedValues of event and any message of the type at typeIndex.
func (s *scope) countSharableValues(event *wire.Event, typeIndex wire.TypeIndex) int {
	presentCount, repeatedCount := countSharedValues(event, event), 0
	for index, value := range event.Fields {
		if value.Present && slices.Contains(event.Fields[:index], value) {
			repeatedCount++
		}
	}
	if typeIndex < 0 {
		return presentCount
	}
	return min(presentCount, len(s.library.Model.Types[typeIndex].Fields)+repeatedCount)
}

// listMismatchedSends returns the messages of the core that can follow a long wait, and that share no field value with the
// trigger of their run, although its rule copies one. That run may only have lacked a competitor in the visible range.
func (p *problem) listMismatchedSends() (mismatched []*wire.Event) {
	if !p.window.Host.HasSlowSend {
		return nil
	}
	for run, root := range p.roots {
		for _, edge := range p.assignment.Lattices[run].Path {
			label := p.labels[run][edge]
			if label == nil || label.Action != lattice.Transmit || label.Event == assign.None || !p.isInCore(label.Event) {
				continue
			}
			event := p.window.Events[label.Event].Source
			if isMismatchedSend(label.Instruction, event, p.window.Events[root.Event].Source) &&
				slices.ContainsFunc(p.window.Host.ListCauses(event), canExceedVisibility) {
				mismatched = append(mismatched, event)
			}
		}
	}
	return mismatched
}

// isMismatchedSend reports whether event, the call or event of instruction, shares no field value with trigger, although
// instruction copies one.
func isMismatchedSend(instruction *program.Instruction, event, trigger *wire.Event) bool {
	return instruction != nil && instruction.Operation != program.Reply && slices.ContainsFunc(instruction.Bindings, hasVariable) &&
		event.Origin != wire.Lost && countSharedValues(event, trigger) == 0
}

func canExceedVisibility(cause program.Cause) bool {
	return cause.Timeout == 0 && max(cause.Typical, cause.Profiled).Nanoseconds() >= visibility
}

func isLongWait(cause program.Cause) bool {
	return cause.Timeout == 0 && cause.Typical.Nanoseconds() >= visibility
}

// findCauseRange returns Run.CauseRange for a run that starts with event.
func findCauseRange(host *program.Host, event *wire.Event) (span timeline.Range) {
	for _, cause := range host.ListCauses(event) {
		if isLongWait(cause) {
			span = span.Hull(timeline.Range{Start: event.Time - max(cause.Typical, cause.Profiled).Nanoseconds(), End: event.Time})
		}
	}
	return span
}
