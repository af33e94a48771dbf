package lattice

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

func waitAll(states []state, duration *delay.Delay) {
	for index := range states {
		states[index].clock.addDelay(duration)
	}
}

// beginMessage adds the delay before a message. No decision can depend on the previous message any more,
// so more states can merge.
func (b *Builder) beginMessage(f *frame, instruction *program.Instruction, states []state) []state {
	differ := false
	for index := range states {
		differ = differ || states[index].previous != states[0].previous
	}
	if differ {
		for index := range states {
			states[index].previous = program.NoMessage
		}
		states = b.mergeStates(states)
	}
	if instruction.Failure && instruction.Operation == program.Reply {
		for index := range states {
			if s := &states[index]; !s.failed {
				s.addScore(b.Window.ScoreFault(instruction))
			}
		}
	}
	states = b.resumeAfterPause(f, instruction, states)
	if instruction.StartGap == nil {
		waitAll(states, instruction.Delay)
		return states
	}
	for index := range states {
		b.startBranch(&states[index], instruction)
	}
	return states
}

// startBranch adds the delay before the first message of a parallel branch. Branches share what precedes their fork,
// and often their start delay too. The previous branch's message then predicts this one better than the fork does.
func (b *Builder) startBranch(s *state, instruction *program.Instruction) {
	independentSpread := instruction.Delay.Spread + s.clock[0].chain.Typical/2 + s.clock[0].uncertainty
	if s.lead != 0 && instruction.StartGap.Spread < independentSpread {
		s.clock = clock{{b.Trie.AfterOutbound.Append(instruction.StartGap), b.Window.Events[s.lead-1].Time, 0}}
	} else {
		s.clock.addDelay(instruction.Delay)
	}
	s.lead = 0
}

// executeMessage executes a call with its cases, or a send. A step without receivers does nothing.
func (b *Builder) executeMessage(f *frame, instruction *program.Instruction, states []state) []state {
	targets := &f.program.Targets[instruction.Index]
	peerCount := len(targets.Remote) + len(targets.Hidden)
	if peerCount == 0 {
		return states
	}
	var skipped, joined []state
	if targets.IsOptional {
		for index := range states {
			states[index].addScore(-logspace.Bit)
		}
		skipped = b.copyStates(states, 0)
	}
	if len(targets.Hidden) > 0 && f.lastingFaultScore.IsPossible() {
		skipped = b.concatenateStates(skipped, b.exitBeforeHiddenCall(f, instruction, states))
	}
	if instruction.Sharing != nil {
		joined = b.joinCall(f, instruction, states)
	} else if b.mayFail && instruction.Operation == program.Call && !instruction.FanoutAll {
		joined = b.joinFailedCall(f, instruction, states)
	}
	states = b.sendWithRetries(f, instruction, b.beginMessage(f, instruction, states))
	states = b.concatenateStates(joined, states)
	switch {
	case instruction.Operation != program.Call || !b.mayFail:
	case b.findUnprofiledType(f) >= 0:
		skipped = b.concatenateStates(skipped, b.exitUnprofiled(f, states))
	default:
		for index := range states {
			states[index].hasUnprofiledFailure = false // it has no effect, and would keep states from merging
		}
	}
	if len(instruction.Branches) > 0 {
		states = b.executeCases(f, instruction, states)
	}
	return b.concatenateStates(skipped, states)
}

// sendAttempt sends the message of instruction once, after its delay.
func (b *Builder) sendAttempt(f *frame, instruction *program.Instruction, states []state) []state {
	targets := &f.program.Targets[instruction.Index]
	switch peerCount := len(targets.Remote) + len(targets.Hidden); {
	case instruction.FanoutAll && peerCount > 1:
		return b.sendToAll(f, instruction, states)
	case len(targets.Hidden) == 0:
		return b.sendOnWire(f, instruction, deployment.UnknownComponent, states)
	case peerCount == 1:
		return b.sendHidden(f, instruction, targets.Hidden[0], states)
	}
	return b.sendToOne(f, instruction, states)
}

func (b *Builder) sendToOne(f *frame, instruction *program.Instruction, states []state) []state {
	targets := &f.program.Targets[instruction.Index]
	share := -logspace.Log(float64(len(targets.Remote) + len(targets.Hidden)))
	var result []state
	if len(targets.Remote) > 0 {
		result = b.sendOnWire(f, instruction, deployment.UnknownComponent, b.copyStates(states, share+logspace.Log(float64(len(targets.Remote)))))
	}
	for _, receiver := range targets.Hidden {
		result = b.concatenateStates(result, b.sendHidden(f, instruction, receiver, b.copyStates(states, share)))
	}
	b.releaseStates(states)
	return b.mergeStates(result)
}

// sendToAll expands a fanout. Its first wire message fixes the time of the others.
func (b *Builder) sendToAll(f *frame, instruction *program.Instruction, states []state) []state {
	targets := &f.program.Targets[instruction.Index]
	remote := b.Window.listFanoutPeers(targets)
	peerCount := len(remote) + len(targets.Hidden)
	b.beginFork(states)
	var sentBurst []state
	for index, peer := range remote {
		if len(states) == 0 {
			break
		}
		if index > 0 {
			waitAll(states, instruction.Spread)
		}
		states, sentBurst = b.extractStates(b.sendOnWire(f, instruction, peer, states), sentBurst,
			func(s *state) bool { return s.sentBurst })
		states = b.endBranch(states, index == peerCount-1, true)
	}
	if sentBurst != nil {
		states = b.concatenateStates(b.endBranch(sentBurst, len(targets.Hidden) == 0, true), states)
	}
	for index, receiver := range targets.Hidden {
		waitAll(states, instruction.Spread)
		states = b.endBranch(b.sendHidden(f, instruction, receiver, states), index == len(targets.Hidden)-1, true)
	}
	return b.endEarlyFanout(states)
}

func (b *Builder) executeCases(f *frame, instruction *program.Instruction, states []state) []state {
	if len(states) == 1 && states[0].matchedCase == 0 {
		return states
	}
	var result []state
	for branch, block := range instruction.Branches {
		var matched []state
		states, matched = b.extractStates(states, nil, func(s *state) bool {
			if s.matchedCase != int32(branch+1) {
				return false
			}
			s.matchedCase = 0
			return s.status == running
		})
		if matched != nil {
			result = b.concatenateStates(result, b.executeBlock(f, block, matched))
		}
	}
	return b.concatenateStates(result, states)
}

// applyOutcome records how a call ended at time. It reports whether the reply's fields assign their slots:
// within a fork, those of the earliest failure stay.
func (r *registers) applyOutcome(outcome *program.Outcome, isFailure bool, time delay.Ticks) bool {
	r.previous, r.failed = outcome.Type, r.failed || isFailure
	r.hasUnprofiledFailure = r.hasUnprofiledFailure || outcome.IsUnprofiled
	if outcome.Case >= 0 && (r.matchedCase == 0 || int32(outcome.Case+1) < r.matchedCase) {
		r.matchedCase = int32(outcome.Case + 1)
	}
	if r.forkFailure != program.NoMessage && (!isFailure || r.forkFailureTime <= time) {
		return !isFailure
	}
	if isFailure && r.fork != 0 {
		r.forkFailure, r.forkFailureTime = outcome.Type, time
	}
	return true
}

// expireCall ends a call by its timeout. The clock must hold the time of the send.
func (r *registers) expireCall(call *program.Instruction, outcome *program.Outcome) {
	for index := range r.clock {
		if r.clock[index].chain != nil {
			r.clock[index].anchor = min(r.clock[index].anchor+call.Timeout, delay.MaxTicks)
			r.clock[index].uncertainty += timerUncertainty + call.Timeout/128
		}
	}
	if r.applyOutcome(outcome, true, r.clock.estimateTime()) {
		r.assignUnknownFields(outcome.Bindings)
	}
}
