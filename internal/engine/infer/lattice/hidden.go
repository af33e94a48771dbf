package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// sendHidden sends a message within the host and executes the receiver's activation in full.
func (b *Builder) sendHidden(f *frame, instruction *program.Instruction, receiver *program.Program, states []state) []state {
	if f.depth >= program.MaxDepth {
		return states[:0]
	}
	targets := &f.program.Targets[instruction.Index]
	label := f.newLabel(Transmit, instruction, receiver.Component)
	callee := b.newFrame(receiver, label.Signature, f.depth+1)
	callee.call = instruction
	callee.reachShare = float64(f.reachShare * min(instruction.Share, 1))
	if !instruction.FanoutAll {
		callee.reachShare /= float64(len(targets.Remote) + len(targets.Hidden))
	}
	callee.lastingFaultScore, callee.abortScore = b.neighbors.scoreLastingFault(callee.reachShare), logspace.Impossible
	if abort := instruction.HiddenAbort; abort != nil {
		if callee.abortScore = abort.Score; !abort.Score.IsPossible() { // otherwise the tile calibrates the profiled rate
			callee.abortScore = b.neighbors.scoreHiddenDowntime(callee.reachShare)
			label.IsDowntime = callee.abortScore.IsPossible()
		}
	}
	callee.future = f.future | targets.Future
	if instruction.FanoutAll {
		callee.future |= program.ListStreams(targets.Hidden[slices.Index(targets.Hidden, receiver)+1:])
	}
	callee.detached = f.detached || instruction.Operation == program.Send
	mark := len(b.callers)
	labelIndex := b.addLabel(&label)
	for index := range states {
		s := &states[index]
		callee.detached = callee.detached || s.fork != 0 || s.replied
		s.addScore(s.scoreDestination(&instruction.Destination, receiver.Component, len(targets.Remote)+len(targets.Hidden)))
		s.assignDestination(&instruction.Destination, receiver.Component)
		b.advanceState(s, assign.None, labelIndex)
		b.enterActivation(s, callee, mark)
	}
	refused := b.refuseCall(callee, states)
	states = b.concatenateStates(refused, b.executeHandler(callee, states))
	if b.mayAbandon(instruction) {
		mark = len(b.callers)
		for index := range len(states) {
			if s := &states[index]; s.status == suspended && !s.replied {
				states = b.appendAbandoningStates(states, *s, instruction, delay.MaxTicks, mark)
			}
		}
	}
	for index := range states {
		s := &states[index]
		label.Action = b.leaveActivation(s, callee)
		if label.Action != 0 {
			b.advanceState(s, assign.None, b.addLabel(&label))
		}
	}
	return b.mergeStates(states)
}

// refuseCall returns the states, just entered into a hidden callee, in which that aborts the call without a step.
func (b *Builder) refuseCall(callee *frame, states []state) []state {
	if !callee.abortScore.IsPossible() {
		return nil
	}
	refused, maxIncrease := b.copyStates(states, callee.abortScore), max(repeatedAbortScore-callee.abortScore, 0)
	for index := range refused {
		s := &refused[index]
		s.status = returned
		if b.callers[s.caller].failed {
			s.addScore(maxIncrease)
		} else {
			s.addScore(min(b.Window.FaultScore, maxIncrease) / 2)
		}
	}
	return refused
}

func (b *Builder) enterActivation(s *state, callee *frame, mark int) {
	call := callee.call
	entered := registers{s.clock, variables{previous: program.NoMessage, forkFailure: program.NoMessage, failed: call.Failure}}
	entered.bounded = s.bounded && call.Operation == program.Call && (call.Timeout == 0 || s.clock[0].anchor+call.Timeout > b.deadline) &&
		!(b.mayAbandon(call) && b.hasFailureReply())
	entered.clock.addDelay(b.Window.Library.Transit)
	copy(entered.slots[program.LocalSlots:], s.slots[program.LocalSlots:])
	passFields(&s.registers, call.Bindings, &entered, callee.program.Bindings)
	s.previous = call.Type
	if call.Operation == program.Call && call.Timeout == 0 && !callee.abortScore.IsPossible() && !b.mayAbandon(call) {
		s.clock = clock{} // the reply replaces it, so states that differ only here can merge
	}
	entered.caller = b.saveCaller(mark, &s.registers)
	s.registers = entered
}

// leaveActivation resumes the sender. It returns Expire or Abort if that ended its call, and otherwise 0.
func (b *Builder) leaveActivation(s *state, callee *frame) Action {
	call, resumed := callee.call, b.callers[s.caller]
	returnFields(&resumed, call.Bindings, &s.registers, callee.program.Bindings)
	if call.Operation == program.Call && !s.replied {
		b.endUnansweredCall(s, callee, &resumed)
	}
	s.registers = resumed
	switch s.previous {
	case program.Timeout:
		return Expire
	case program.Aborted:
		return Abort
	}
	return 0
}

// endUnansweredCall updates the registers of a caller whose hidden callee, in state s, stops without a reply.
func (b *Builder) endUnansweredCall(s *state, callee *frame, caller *registers) {
	call := callee.call
	abort, timeout := call.HiddenAbort, call.FindOutcome(program.Timeout)
	switch {
	case callee.abortScore.IsPossible() && s.status != suspended:
		if abort.Delay != nil && s.clock[0].anchor == caller.clock[0].anchor {
			caller.clock.addDelay(abort.Delay)
		} else {
			caller.clock = s.clock
			caller.clock.addDelay(b.Window.Library.Transit)
		}
		caller.applyOutcome(abort, true, caller.clock.estimateTime())
		s.hasHiddenFailure = true
	case timeout != nil && call.Timeout > 0:
		caller.expireCall(call, timeout)
	default:
		if b.mayAbandon(call) && call.IsMined {
			s.addScore(scoreNoTimeout(call, b.findWaitLimit(caller)-caller.clock.estimateTime()))
		}
		caller.clock, caller.status = s.clock, suspended
	}
}

func (b *Builder) executeReply(f *frame, instruction *program.Instruction, states []state) []state {
	if f.program.Kind != wire.KindCall {
		return states
	}
	states, repeated := b.extractStates(states, nil, func(s *state) bool { return s.replied })
	if replyType := b.findUnprofiledType(f); replyType >= 0 && instruction.Failure && replyType != instruction.Type {
		repeated = b.concatenateStates(repeated, b.replyUnprofiled(f, instruction, replyType, states))
	}
	return b.concatenateStates(repeated, b.sendReply(f, instruction, instruction.Type, states))
}

// sendReply sends a reply of replyType with instruction, after its delay.
func (b *Builder) sendReply(f *frame, instruction *program.Instruction, replyType wire.TypeIndex, states []state) []state {
	if f.call == nil {
		return b.replyOnWire(f, instruction, replyType, b.beginMessage(f, instruction, b.appendBodyWaits(states)))
	}
	states = b.beginMessage(f, instruction, states)
	if outcome := f.call.FindOutcome(replyType); outcome != nil {
		failed := b.failByValue(f, instruction, outcome, states)
		return b.concatenateStates(failed, b.replyHidden(f, instruction, outcome, states))
	} else if replyType != instruction.Type {
		return b.replyWithUnknownOutcome(f, instruction, replyType, states)
	}
	return states[:0]
}

// failByValue returns the successors of states in which a value makes the hidden reply of instruction a failure, and lowers their scores.
func (b *Builder) failByValue(f *frame, instruction *program.Instruction, outcome *program.Outcome, states []state) []state {
	if instruction.ValueFailureShare == 0 || outcome.Failure || !b.showsFailure {
		return nil
	}
	failed, failure := b.copyStates(states, 0), *outcome
	for index := range states {
		share := instruction.ValueFailureShare
		if states[index].failed {
			share = max(share, passedValueFailureShare)
		}
		failed[index].addScore(logspace.Log(share))
		states[index].addScore(logspace.Log(1 - share))
	}
	failure.Failure = true
	return b.replyHidden(f, instruction, &failure, failed)
}

// canHoldRetry reports whether a case of call repeats it, and the run took long enough for the wait before that.
func (b *Builder) canHoldRetry(call *program.Instruction) bool {
	return call.Retry != nil && b.reply != assign.None &&
		b.Window.Events[b.reply].Time-b.Window.Events[b.trigger].Time > call.Retry.Delay.Median/2
}

// replyHidden prepares the registers with which the caller resumes: after the reply, or after its timeout.
func (b *Builder) replyHidden(f *frame, instruction *program.Instruction, outcome *program.Outcome, states []state) []state {
	timeout := f.call.FindOutcome(program.Timeout)
	label := f.newReplyLabel(instruction, outcome.Type, deployment.UnknownComponent)
	label.FailsByValue = outcome.Failure && !instruction.Failure
	mark := len(b.callers)
	labelIndex := b.addLabel(&label)
	faultIndex := labelIndex
	if instruction.Failure {
		label.IsFault = true
		faultIndex = b.addLabel(&label)
	}
	timeoutMargin := b.Beam.Margin + recoveryBias
	if b.mayFail {
		timeoutMargin = b.Beam.Margin + failureMargin
	}
	for index := range len(states) {
		s := &states[index]
		if outcome.Failure && !s.failed && b.callers[s.caller].bounded && !b.mayFail && !b.canHoldRetry(f.call) {
			s.addBias(recoveryBias)
		}
		s.hasHiddenFailure = s.hasHiddenFailure || outcome.Failure && !s.failed
		s.replied = true
		s.bounded = false
		s.previous = outcome.Type
		if s.failed {
			b.advanceState(s, assign.None, labelIndex)
		} else {
			b.advanceState(s, assign.None, faultIndex)
		}
		resumed := b.callers[s.caller]
		if s.clock.isWaiting() && s.hasWaited {
			// The suspended state stands for a reply after the timeout.
			if start := s.clock[0].anchor - s.clock[0].uncertainty; f.call.Timeout > 0 && start < resumed.clock.estimateTime()+f.call.Timeout {
				b.waitWithin(&s.registers, start, min(s.clock[0].anchor+s.clock[0].uncertainty, resumed.clock.estimateTime()+f.call.Timeout+resumed.clock[0].uncertainty))
			}
		}
		if b.mayAbandon(f.call) && !s.clock.isWaiting() {
			states = b.appendAbandoningStates(states, *s, f.call, s.clock.estimateTime(), mark)
			s = &states[index]
		}
		if timeout != nil && f.call.Timeout > 0 && (b.mayFail || s.clock.canReach(resumed.clock.estimateTime()+f.call.Timeout)) {
			lateProbability := float64(s.clock.computeSurvivalSince(&resumed.clock, f.conditions.At(s.clock[0].anchor), f.call.Timeout))
			if logspace.Log(lateProbability) > -timeoutMargin {
				late, expired := *s, resumed
				expired.expireCall(f.call, timeout)
				late.caller = b.saveCaller(mark, &expired)
				late.hasHiddenFailure = true
				late.addScore(logspace.Log(lateProbability))
				s.addScore(logspace.Log(1.001 - lateProbability))
				states = append(states, late)
				s = &states[index]
			}
		}
		resumed.clock = s.clock
		resumed.clock.addDelay(b.Window.Library.Transit)
		if resumed.applyOutcome(outcome, outcome.Failure, resumed.clock.estimateTime()) {
			passFields(&s.registers, instruction.GetBindings(outcome.Type), &resumed, outcome.Bindings)
		}
		s.caller = b.saveCaller(mark, &resumed)
	}
	return states
}
