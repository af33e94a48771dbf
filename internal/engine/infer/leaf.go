package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A leaf run consists of a trigger and at most its reply, because its rule sends nothing else. It has one
// explanation and competes for no event, so it is found without solving a tile.

// findLeafProgram returns the program that event triggers if its runs are leaves, and otherwise nil.
func findLeafProgram(host *program.Host, event *wire.Event) *program.Program {
	if event.Outbound || event.Kind == wire.KindReply || event.Origin == wire.Lost || event.DeliveryUnknown {
		return nil
	}
	if handler := host.FindProgram(event.To, event.Type); handler != nil && handler.IsLeaf {
		return handler
	}
	return nil
}

// findLeafReply returns the instruction of a leaf program that sent reply, or nil if the solver has to decide.
func findLeafReply(handler *program.Program, trigger, reply *wire.Event) *program.Instruction {
	if reply == nil || reply.Origin == wire.Lost || reply.EffectiveTime < trigger.EffectiveTime {
		return nil
	}
	return handler.FindReply(reply.Type)
}

// findLeafRun returns the run of event if that is a leaf, and otherwise nil.
func (a *assembly) findLeafRun(event *wire.Event) (*Run, error) {
	host := a.solver.library.Host(a.host)
	trigger := event
	if event.Outbound && event.Call != nil {
		observation, err := a.solutions.ReadObservation(timeline.TileAt(event.Call.Time), true)
		if err != nil {
			return nil, err
		}
		if index := FindEventIndex(observation.Events, *event.Call); index >= 0 {
			trigger = &observation.Events[index]
		}
	}
	handler := findLeafProgram(host, trigger)
	if handler == nil {
		return nil, nil
	}
	a.moves = append(a.moves[:0], move{action: lattice.Start, program: handler, event: trigger, to: handler.Component})
	if trigger.Kind == wire.KindCall {
		reply, err := a.solutions.FindReply(trigger)
		instruction := findLeafReply(handler, trigger, reply)
		if err != nil || instruction == nil || event != trigger && !isSameEvent(event, reply) {
			return nil, err
		}
		a.moves = append(a.moves, move{
			action:      lattice.Transmit,
			program:     handler,
			instruction: instruction,
			event:       reply,
			outcome:     program.NoMessage,
		})
	}
	observation, err := a.solutions.ReadObservation(timeline.TileAt(trigger.Time), false)
	if err != nil {
		return nil, err
	}
	for index, member := range a.moves {
		start := findFirstEvent(observation.Events, member.event.Time) - index*unmodeledRadius
		for nearby := max(start, 0); nearby < min(start+unmodeledRadius, len(observation.Events)); nearby++ {
			if other := &observation.Events[nearby]; other.From == handler.Component && lacksRule(host, other) {
				return nil, nil
			}
		}
	}
	run := &Run{Steps: a.replayer.replayMoves(a.moves), Confidence: 1}
	if last := run.Steps[len(run.Steps)-1].Event; last != trigger && isOverdueReply(handler, last) {
		replies, err := a.solutions.ReadObservation(timeline.TileAt(last.Time), true)
		if err != nil {
			return nil, err
		}
		run.Steps[0].IsReceiverStalled = isLeafStalled(handler, last.Type, replies.Events)
	}
	if reply := &run.Steps[len(run.Steps)-1]; len(run.Steps) > 1 && reply.Failure {
		reply.CauseConfidence = a.replayer.details[len(run.Steps)-1].probability
		if handler.Mined && !a.moves[1].instruction.IsProfiled {
			reply.CauseConfidence = min(reply.CauseConfidence, minedGuessConfidence)
		}
	}
	a.boundByStaleModel(run, observation.Events)
	return run, nil
}

// isSentRequest reports whether event is a sent call or event whose content is known.
func isSentRequest(event *wire.Event) bool {
	return event.Outbound && event.Kind != wire.KindReply && event.Origin != wire.Lost && !event.IsConnectionAttempt()
}

// lacksRule reports whether event is a sent call or event of a type that no rule of its sender sends.
func lacksRule(host *program.Host, event *wire.Event) bool {
	return isSentRequest(event) && (event.Type < 0 || !slices.ContainsFunc(host.GetTraits(event.Type).Streams, func(stream int32) bool {
		return host.Streams[stream].From == event.From
	}))
}

// isLeaf reports whether findLeafRun finds the run of a trigger, which then needs no partial run.
func (p *problem) isLeaf(trigger *lattice.Event, handler *program.Program) bool {
	if !handler.IsLeaf || p.hasUnmodeled || trigger.Origin == wire.Lost || trigger.DeliveryUnknown {
		return false
	}
	if trigger.Kind != wire.KindCall || trigger.Partner == assign.None {
		return trigger.Kind != wire.KindCall
	}
	reply := &p.window.Events[trigger.Partner]
	if reply.Origin != wire.Lost && reply.Time > trigger.Time {
		return handler.FindReply(reply.Type) != nil // as findLeafReply, without reading the wire events
	}
	return findLeafReply(handler, trigger.Source, reply.Source) != nil
}
