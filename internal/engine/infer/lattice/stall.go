package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A component can hang, reply slowly or work off a backlog. A step of it is then delayed without a bound: the thread either continues
// at a uniform time or is suspended. The timeouts of its callers follow from that.

// IsOverdue reports whether trigger is a call that has been open for far longer than handler usually takes.
func (w *Window) IsOverdue(trigger *Event, handler *program.Program) bool {
	if trigger.IsOutbound || trigger.Kind != wire.KindCall {
		return false
	}
	end := w.Horizon
	if trigger.Partner != assign.None {
		end = w.Events[trigger.Partner].Time - w.Events[trigger.Partner].Uncertainty
	}
	return handler.IsOverdue(end - trigger.Time - trigger.Uncertainty)
}

// IterateOverdueCalls yields the received calls for which IsOverdue holds.
func (w *Window) IterateOverdueCalls(yield func(*Event) bool) {
	visit := func(index int32) bool {
		call := &w.Events[index]
		return call.Handler < 0 || !w.IsOverdue(call, w.Host.Programs[call.Handler]) || yield(call)
	}
	for _, part := range w.parts {
		for _, index := range part.overdueCalls {
			if !visit(part.first + index) {
				return
			}
		}
		for _, call := range part.unpairedCalls {
			if !visit(part.first + call.index) {
				return
			}
		}
	}
}

// HasFailure reports whether w holds a failure reply or a sent failure.
func (w *Window) HasFailure() bool { return w.faults.observed > 0 || len(w.failureStreams) > 0 }

// hasUnusualCode is Label.HasUnusualCode for event, which s sends with instruction.
func (b *Builder) hasUnusualCode(s *state, instruction *program.Instruction, event *Event) bool {
	return event.IsFailure && b.scoreFields(&s.registers, instruction.Bindings, event) < unusualCodeScore
}

// mayStall reports whether the search considers stalls for the current run.
func (b *Builder) mayStall() bool {
	return b.Beam.AssumesWaits || len(b.Window.Host.Variant.Stalls) > 0
}

// scoreStall returns the log probability that the component of f delays instruction for s. Without evidence of a stall, only the first
// message of an activation and its successful reply are considered.
func (b *Builder) scoreStall(f *frame, instruction *program.Instruction, s *state) logspace.Score {
	switch {
	case s.stalledComponent == int32(f.program.ComponentPosition+1):
		return max(repeatedStallScore, f.program.StallScore)
	case f.program.StallScore.IsPossible():
		return f.program.StallScore
	case !b.Beam.AssumesWaits:
	case instruction.Operation == program.Reply && !instruction.Failure,
		s.previous == program.NoMessage && f.program.Summary.Streams != 0 && (f.call == nil || !instruction.Failure):
		return UnconfirmedStallScore
	}
	return logspace.Impossible
}

// executeWithStalls executes a call, a send or a reply, also for the states in which its component delays that.
func (b *Builder) executeWithStalls(f *frame, instruction *program.Instruction, states []state) []state {
	var stopped []state
	for index, count := 0, len(states); index < count && b.mayStall(); index++ {
		s := states[index]
		score := b.scoreStall(f, instruction, &s)
		if !score.IsPossible() || s.bounded && s.clock.isWaiting() {
			continue
		}
		start, end := s.clock.estimateTime(), b.findWaitLimit(&s.registers)
		if s.bounded && end-start < minPause {
			continue
		}
		label := f.newLabel(Stall, instruction, deployment.UnknownComponent)
		label.TimingScore = score
		s.addScore(score)
		s.hasWaited, s.stalledComponent = true, int32(f.program.ComponentPosition+1)
		b.advanceState(&s, assign.None, b.addLabel(&label))
		if s.awaited == 0 && end-start >= minPause && !s.clock.isWaiting() {
			states = appendState(states, &s)
			b.waitWithin(&states[len(states)-1].registers, start, end)
		}
		if !s.bounded {
			label.Action, label.TimingScore, s.status = Suspend, 0, suspended
			b.advanceState(&s, assign.None, b.addLabel(&label))
			if stopped == nil {
				stopped = b.allocateStates()
			}
			stopped = appendState(stopped, &s)
		}
	}
	if instruction.Operation == program.Reply {
		return b.concatenateStates(stopped, b.executeReply(f, instruction, states))
	}
	return b.concatenateStates(stopped, b.executeMessage(f, instruction, states))
}
