package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// A lattice drops improbable paths, so the exchange of two equal messages can be absent although it is about as probable as the
// chosen solution: one long delay replaces another. Such exchanges are weighed here by their delays alone.

// boundBySwaps returns the highest confidence of step, given that an equal message of another run could be its own.
func (e *estimate) boundBySwaps(step *lattice.Label) float32 {
	odds := 0.0
	for equalMessage := range e.window.IterateMessagesWithin(step, maxSwapDistance, !e.hasTriggerVariable()) {
		owner := int(e.assignment.Events[equalMessage].Owner)
		if owner == int(assign.None) || owner == e.run || !e.canSwap(step, equalMessage, owner) || e.hasAlternativeWith(equalMessage) {
			continue
		}
		for _, edge := range e.assignment.Lattices[owner].Path {
			other := e.labels[owner][edge]
			if other != nil && other.Event == equalMessage && other.Timing.Chain() != nil && step.Timing.Chain() != nil && other.Action == lattice.Transmit {
				odds += min(e.scoreSwap(e.run, step, equalMessage)+e.scoreSwap(owner, other, step.Event), 0).Exp()
			}
		}
	}
	return max(float32(1/(1+odds)), truncatedCompetitorConfidence)
}

// canSwap reports whether step could send event of the run owner without contradicting its receiver or the outcome of either run.
func (e *estimate) canSwap(step *lattice.Label, event int32, owner int) bool {
	events := e.window.Events
	switch hasFailed := e.hasFailureReply(step.Event); {
	case step.Instruction.Destination.Slot != program.NoSlot && events[step.Event].To != events[event].To:
		return false
	case hasFailed == e.hasFailureReply(event):
		return true
	case hasFailed:
		return e.canMoveFailure(step.Event, e.run, owner)
	}
	return e.canMoveFailure(event, owner, e.run)
}

// canMoveFailure reports whether the run target fails, and the run source has a failed call besides call.
func (p *problem) canMoveFailure(call int32, source, target int) bool {
	return p.hasFailureReply(p.roots[target].Event) && slices.ContainsFunc(p.assignment.Lattices[source].Path, func(edge int32) bool {
		event := p.assignment.Lattices[source].Edges[edge].Event
		return event != assign.None && event != call && p.window.Events[event].IsOutbound && p.hasFailureReply(event)
	})
}

// hasFailureReply reports whether event, or a call of the burst that it leads, has a failure reply.
func (p *problem) hasFailureReply(event int32) bool {
	for events := p.window.Events; event != assign.None; event = events[event].Next {
		if reply := events[event].Partner; reply != assign.None && events[reply].IsFailure {
			return true
		}
	}
	return false
}

func (e *estimate) hasAlternativeWith(event int32) bool {
	chosen := &e.assignment.Lattices[e.run]
	return slices.ContainsFunc(chosen.Alternatives, func(exchange assign.Alternative) bool {
		return slices.ContainsFunc(exchange.Path, func(edge int32) bool { return chosen.Edges[edge].Event == event })
	})
}

// scoreSwap returns the change of the timing scores of run if step sends event instead: that of step, and that of the message
// whose delay counts from its reply, or would have to.
func (p *problem) scoreSwap(run int, step *lattice.Label, event int32) logspace.Score {
	events := p.window.Events
	score := p.scoreShift(step, events[event].Time-events[step.Event].Time)
	oldEnd, newEnd := p.findLastReplyTime(step.Event), p.findLastReplyTime(event)
	for _, edge := range p.assignment.Lattices[run].Path {
		later := p.labels[run][edge]
		if later == nil || later == step || later.Event == assign.None || later.Timing.Chain() == nil {
			continue
		}
		anchor := events[later.Event].Time - later.Timing.Delay()
		if anchor == oldEnd || later.Event == events[p.roots[run].Event].Partner && oldEnd < anchor && anchor < newEnd {
			return score + p.scoreShift(later, anchor-newEnd)
		}
	}
	return score
}

// scoreShift returns the change of the timing score of label if its delay is longer by shift.
func (p *problem) scoreShift(label *lattice.Label, shift delay.Ticks) logspace.Score {
	condition, shifted := p.conditions[label.Program.ComponentPosition][p.findInterval(label)], label.Timing.AddDelay(shift)
	return shifted.Score(condition) - label.Timing.Score(condition)
}

// findLastReplyTime returns the time of the last reply to the burst that event leads, or else that of event.
func (p *problem) findLastReplyTime(event int32) delay.Ticks {
	events := p.window.Events
	last := events[event].Time
	for ; event != assign.None; event = events[event].Next {
		if reply := events[event].Partner; reply != assign.None {
			last = max(last, events[reply].Time)
		}
	}
	return last
}
