package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// In an outage a thread waits for longer than any profile showed: for a timeout that the model lacks, before a retry, or in a queue.
// Its clock is then uniform over the range that the packets leave.

// waitWithin lets the thread continue at any time from start to end.
func (b *Builder) waitWithin(r *registers, start, end delay.Ticks) {
	radius := max(end-start, 0) / 2
	r.clock = clock{{b.Trie.AfterOutbound, start + radius, radius}}
}

// isWaiting reports whether c is as uncertain as after waitWithin.
func (c *clock) isWaiting() bool { return c[0].uncertainty >= minPause/2 }

// findWaitLimit returns the time by which every visible wait of a thread has ended.
func (b *Builder) findWaitLimit(r *registers) delay.Ticks {
	if r.bounded {
		return b.deadline - b.reorder
	}
	return b.Window.Horizon
}

// hasFailureReply reports whether the window holds a failure as the reply of the run.
func (b *Builder) hasFailureReply() bool {
	return b.reply != assign.None && b.Window.Events[b.reply].IsFailure
}

// canAssumeTimeout reports whether a timeout that the model lacks can have ended call before the run's reply.
func (b *Builder) canAssumeTimeout(instruction *program.Instruction, call *Event) bool {
	// Too many runs can fail at once for each to get an exhaustive search.
	isSearched := b.Beam.Exhaustive || instruction.MayTimeOut && b.hasFailureReply()
	if call.Partner != assign.None && b.Window.Events[call.Partner].Origin == wire.Recovered && !b.hasFailureReply() {
		return false // only an estimated time suggests it
	}
	if wait := b.deadline - b.reorder - call.Time; instruction.Timeout == 0 || wait < instruction.Timeout {
		return isSearched && (call.IsConnectionAttempt() || wait > instruction.CalleeDuration)
	}
	return false
}

// assumeTimeout ends call by a timeout that the model lacks, at any time before its reply and that of the run.
func (b *Builder) assumeTimeout(s *state, instruction *program.Instruction, call *Event) {
	b.expireWithin(s, instruction, &instruction.AssumedTimeouts[0], call.Time, b.findLatestExpiry(s, call))
}

func (b *Builder) findLatestExpiry(s *state, call *Event) delay.Ticks {
	if call.Partner == assign.None {
		return b.findWaitLimit(&s.registers)
	}
	reply := &b.Window.Events[call.Partner]
	return min(b.findWaitLimit(&s.registers), reply.Time+reply.Uncertainty)
}

// expireWithin ends a call that was sent at start with outcome, one of its AssumedTimeouts, by the time end.
func (b *Builder) expireWithin(s *state, call *program.Instruction, outcome *program.Outcome, start, end delay.Ticks) {
	b.waitWithin(&s.registers, start, end)
	if !s.hasAssumedTimeout { // concurrent calls and retries usually have one timeout
		s.addScore(call.ScoreAssumedTimeout(end - start))
		if s.bounded && !b.hasFailureReply() {
			s.addScore(toleratedTimeoutScore)
		}
	}
	s.addScore(outcome.Score)
	s.applyOutcome(outcome, true, end)
	s.hasAssumedTimeout = true
}

// mayHaveExpired reports whether a state can have stopped waiting for call, although the run's reply does not show that.
func (b *Builder) mayHaveExpired(s *state, instruction *program.Instruction, call *Event) bool {
	return (b.Beam.Exhaustive || b.mayFail && !s.bounded) && (instruction.Timeout == 0 || call.IsConnectionAttempt()) &&
		(call.Partner == assign.None || b.Window.Events[call.Partner].Origin == wire.Captured) &&
		instruction.IsOverdue(b.findLatestExpiry(s, call)-call.Time)
}

// addAssumedTimeouts appends the states in which the call of label has ended by a timeout that the model lacks.
func (b *Builder) addAssumedTimeouts(s *state, label Label, result []state) []state {
	call := &b.Window.Events[label.FindCall()]
	label.Outcome = program.Timeout
	for index := range label.Instruction.AssumedTimeouts {
		expired := *s
		b.expireWithin(&expired, label.Instruction, &label.Instruction.AssumedTimeouts[index], call.Time, b.findLatestExpiry(s, call))
		result = b.addSuccessor(result, &expired, label.Event, &label)
	}
	return result
}

// addAbandoningStates appends to states, which are about to make a hidden call, those that will stop waiting for it after a timeout
// that the model lacks. Only a failure on the wire can show that.
func (b *Builder) addAbandoningStates(f *frame, call *program.Instruction, states []state) []state {
	if !b.mayFail || call.Operation != program.Call || call.Timeout > 0 || !f.program.Mined && call.FindOutcome(program.Aborted) != nil {
		return states
	}
	for index := range len(states) {
		s := &states[index]
		if s.awaited == 0 && (!s.bounded || b.hasFailureReply()) && call.IsOverdue(b.findWaitLimit(&s.registers)-s.clock.estimateTime()) {
			states = appendState(states, s)
			s = &states[len(states)-1]
			s.abandonsCall = true
			if s.addScore(hiddenStallScore); !f.program.Mined {
				s.addScore(unstatedTimeoutScore)
			}
		}
	}
	return states
}

// abandonCall ends the hidden call of a state with abandonsCall. Nothing waits for callee any more.
func (b *Builder) abandonCall(s *state, call *program.Instruction, callee *registers) {
	b.expireWithin(s, call, &call.AssumedTimeouts[0], s.clock.estimateTime(), b.findWaitLimit(&s.registers))
	s.abandonsCall, s.hasHiddenFailure = false, true
	callee.isAbandoned, callee.bounded = true, false
}

// suspendAbandoned returns copies of the states, just entered into callee, in which that stays silent beyond the horizon.
func (b *Builder) suspendAbandoned(callee *program.Program, states []state) (silent []state) {
	for index := range states {
		if states[index].isAbandoned && callee.Summary.Streams != 0 {
			if silent == nil {
				silent = b.allocateStates()
			}
			silent = appendState(silent, &states[index])
			silent[len(silent)-1].status = suspended
		}
	}
	return silent
}

// addDeferredStates appends to states those that wait in a queue before they send at. Only an equal key can join such a message.
func (b *Builder) addDeferredStates(at *sendInstruction, states []state) []state {
	if !b.Beam.Exhaustive {
		return states
	}
	for index := range len(states) {
		s := states[index]
		hasKey := slices.ContainsFunc(at.instruction.Bindings, func(binding program.Binding) bool {
			expected, _ := s.predictField(&binding)
			return expected > 0
		})
		if start, end := s.clock.estimateTime(), b.findWaitLimit(&s.registers); hasKey && s.awaited == 0 && end-start >= minPause && !s.clock.isWaiting() {
			b.waitWithin(&s.registers, start, end)
			s.addScore(queueScore)
			s.isDeferred = true
			states = append(states, s)
		}
	}
	return states
}

// isTaken reports whether another run has event. A step that the rule lacks explains only messages that no rule does.
func (b *Builder) isTaken(event int32) bool {
	return b.Beam.Exhaustive && b.Assigned != nil && b.Assigned[event].Owner != assign.None && b.Assigned[event].Owner != b.Run
}

// HasRareKey reports whether the sent event at index has a value in a copied field that at most maxAttempts messages of the window have.
func (w *Window) HasRareKey(index int32) bool {
	event := &w.Events[index]
	return event.Stream >= 0 && slices.ContainsFunc(w.Host.Senders[event.Stream][0].Bindings, func(binding program.Binding) bool {
		value := getField(w.getTokens(&event.Message), binding.Field)
		return binding.Slot != program.NoSlot && !binding.Fresh && value != 0 &&
			w.valueCounts[int(hashField(event.Type, binding.Field, value))&(len(w.valueCounts)-1)] <= maxAttempts
	})
}
