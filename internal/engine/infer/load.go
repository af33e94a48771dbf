package infer

import (
	"fmt"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// part is a partial run with its tile.
type part struct {
	partialRun
	host        *program.Host
	tile        timeline.Tile
	isTruncated bool
}

// loadPart resolves a stored run. It reads other tiles only for the events that the run has in them.
func (a *assembly) loadPart(source *decisions, stored *storedRun) (part, error) {
	first := len(a.loaded)
	var triggerReply *wire.Event
	for index := stored.moves.start; index < stored.moves.end; index++ {
		next, err := a.loadMove(source, &source.moves[index], triggerReply)
		if err != nil {
			return part{}, err
		}
		if next.action == lattice.Start {
			triggerReply = next.reply
			if source.moves[index].reply == lostReply && next.reply != nil && next.reply.Origin != wire.Lost {
				next.reply = nil
			}
		}
		if next.event != nil || next.shared != nil || !source.moves[index].hasEvent {
			a.loaded = append(a.loaded, next)
		}
	}
	moves := a.loaded[first:len(a.loaded):len(a.loaded)]
	return part{
		partialRun:  partialRun{moves, confidenceLevels[stored.pathConfidence], confidenceLevels[stored.eventConfidence]},
		host:        source.host,
		tile:        source.tile,
		isTruncated: source.isTruncated,
	}, nil
}

func (a *assembly) loadMove(source *decisions, stored *storedMove, triggerReply *wire.Event) (result move, err error) {
	result = move{
		to: deployment.ComponentIndex(stored.to), outcome: wire.TypeIndex(stored.outcome), confidence: confidenceLevels[stored.confidence],
		index: stored.event.index, action: stored.action, depth: stored.depth, iteration: stored.iteration, failsByValue: stored.failsByValue,
	}
	result.program, result.instruction = stored.resolveRule(source.host)
	if stored.note != 0 {
		if err := a.loadNote(source, &source.notes[stored.note-1], &result, triggerReply); err != nil {
			return result, err
		}
	}
	if !stored.hasEvent {
		return result, nil
	}
	event := triggerReply
	if stored.event != noEvent {
		if event, err = a.loadEvent(source, stored.event); err != nil {
			return result, err
		}
	}
	if stored.to == sameAsEvent && event != nil {
		result.to = event.To
	}
	if stored.action == lattice.Join {
		result.shared = event
		return result, nil
	}
	result.event = event
	if stored.reply != noReply {
		err = a.loadReply(source, stored, &result)
	}
	return result, err
}

// loadReply sets the reply of a call as the solver saw it.
func (a *assembly) loadReply(source *decisions, stored *storedMove, call *move) (err error) {
	if stored.event.offset == 0 && source.partners[stored.event.index] > stored.event.index {
		call.reply = &source.events[source.partners[stored.event.index]]
	} else if call.reply, err = a.solutions.FindReply(call.event); err != nil {
		return err
	}
	if stored.outcome == sameAsEvent {
		call.outcome = program.NoMessage
		if call.reply != nil {
			call.outcome = call.reply.Type
		}
	}
	if stored.reply == lostReply && stored.action != lattice.Start && call.reply != nil && call.reply.Origin != wire.Lost {
		call.reply = nil // the solver took a loss for the reply, which a later tile holds
	}
	return nil
}

// loadEvent returns the event at a position, or nil for noEvent.
func (a *assembly) loadEvent(source *decisions, position eventPosition) (*wire.Event, error) {
	if position.index < 0 {
		return nil, nil
	}
	events, tile := source.events, source.tile+timeline.Tile(position.offset)
	if position.offset != 0 {
		observation, err := a.solutions.ReadObservation(tile, true)
		if err != nil {
			return nil, err
		}
		events = observation.Events
	}
	if int(position.index) >= len(events) {
		return nil, fmt.Errorf("decisions of tile %d refer to event %d of tile %d, which has %d",
			source.tile, position.index, tile, len(events))
	}
	return &events[position.index], nil
}

func (a *assembly) loadNote(source *decisions, note *moveNote, target *move, triggerReply *wire.Event) (err error) {
	for _, stored := range note.alternatives[:note.alternativeCount] {
		other := alternative{probability: 1 - confidenceLevels[stored.complement]}
		other.program, other.instruction = stored.resolveRule(source.host)
		if other.trigger, err = a.loadEvent(source, stored.trigger); err != nil {
			return err
		}
		target.alternatives = append(target.alternatives, other)
	}
	if !note.hasOrigin {
		return nil
	}
	target.origin = &originEstimate{confidence: confidenceLevels[note.originConfidence]}
	for _, stored := range note.alternativeOrigins[:note.alternativeOriginCount] {
		other := alternativeOrigin{isReply: stored.isReply, move: move{
			to:         deployment.ComponentIndex(stored.to),
			outcome:    wire.TypeIndex(stored.outcome),
			confidence: 1 - confidenceLevels[stored.complement],
		}}
		other.program, other.instruction = stored.resolveRule(source.host)
		if other.event, err = a.loadEvent(source, stored.event); err != nil {
			return err
		}
		if stored.event == ownReply {
			other.event = triggerReply
		}
		target.origin.alternativeOrigins = append(target.origin.alternativeOrigins, other)
	}
	return nil
}
