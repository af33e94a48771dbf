package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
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
	isSearched := b.Beam.AssumesWaits || (instruction.IsMined || call.IsConnectionAttempt()) && (b.Beam.Exhaustive || b.hasFailureReply())
	if call.Partner != assign.None && b.Window.Events[call.Partner].Origin == wire.Recovered && !b.hasFailureReply() {
		return false // only an estimated time suggests it
	}
	if wait := b.deadline - b.reorder - call.Time; instruction.Timeout == 0 || wait < instruction.Timeout {
		return isSearched && (call.IsConnectionAttempt() || wait > instruction.CalleeDuration) ||
			(isSearched || instruction.Timeout > 0) && wait > 0 && b.estimateSpentDeadline(instruction, call.Time) > 0 ||
			(b.Beam.AssumesWaits || call.Partner == assign.None) && wait > 0 && b.estimateUnstatedDeadline(instruction) > 0
	}
	return false
}

// estimateSpentDeadline returns the probability that the run's failure reply is due to a deadline of the whole request. Its calls share that,
// so the one that is open then expires after any wait, however short.
func (b *Builder) estimateSpentDeadline(call *program.Instruction, sendTime delay.Ticks) float64 {
	if !b.hasFailureReply() || b.trigger == assign.None || b.Window.Events[b.trigger].Handler < 0 {
		return 0
	}
	trigger := &b.Window.Events[b.trigger]
	return b.Window.Host.Programs[trigger.Handler].EstimateDeadline(call, sendTime-trigger.Time, b.Window.Events[b.reply].Time-trigger.Time)
}

// estimateUnstatedDeadline is estimateSpentDeadline for a deadline that is shorter than the stated timeout of call. It is tried only for a run
// without a plausible path, whose other explanation is a reply that no tap shows.
func (b *Builder) estimateUnstatedDeadline(call *program.Instruction) float64 {
	if !b.Beam.Exhaustive || !b.hasFailureReply() || b.trigger == assign.None || b.Window.Events[b.trigger].Handler < 0 {
		return 0
	}
	trigger := &b.Window.Events[b.trigger]
	return b.Window.Host.Programs[trigger.Handler].EstimateUnstatedDeadline(call, b.Window.Events[b.reply].Time-trigger.Time)
}

// assumeTimeout ends call by a timeout that the model lacks, at any time before its reply and that of the run.
func (b *Builder) assumeTimeout(s *state, instruction *program.Instruction, call *Event) {
	b.expireWithin(s, instruction, &instruction.AssumedTimeouts[0], call.Time, b.findLatestExpiry(s, call))
}

// MayBeUnanswered reports whether call has no reply in w, or one that may be undelivered.
func (w *Window) MayBeUnanswered(call *Event) bool {
	return call.Partner == assign.None || w.MayLackReply(call)
}

func (b *Builder) findLatestExpiry(s *state, call *Event) delay.Ticks {
	if b.Window.MayBeUnanswered(call) {
		return b.findWaitLimit(&s.registers)
	}
	reply := &b.Window.Events[call.Partner]
	return min(b.findWaitLimit(&s.registers), reply.Time+reply.Uncertainty)
}

// expireWithin ends a call that was sent at start with outcome, one of its AssumedTimeouts, by the time end.
func (b *Builder) expireWithin(s *state, call *program.Instruction, outcome *program.Outcome, start, end delay.Ticks) {
	b.waitWithin(&s.registers, start, end)
	if !s.hasAssumedTimeout { // concurrent calls and retries usually have one timeout
		probability := call.EstimateExpiry(end - start)
		if s.bounded && end == b.findWaitLimit(&s.registers) {
			probability = max(probability, b.estimateSpentDeadline(call, start), b.estimateUnstatedDeadline(call))
		}
		s.addScore(logspace.Log(probability))
		if s.bounded && !b.hasFailureReply() {
			s.addScore(toleratedTimeoutScore)
		}
	}
	s.addScore(outcome.Score)
	if s.applyOutcome(outcome, true, s.clock[0].anchor) {
		s.assignUnknownFields(outcome.Bindings)
	}
	s.hasAssumedTimeout, s.hasWaited = true, true
}

// mayExpire reports whether the search lets a thread stop waiting for a call of instruction within wait, although the run's reply does not show that.
func (b *Builder) mayExpire(instruction *program.Instruction, wait delay.Ticks) bool {
	return (b.Beam.AssumesWaits || b.showsFailure && instruction.IsMined) && instruction.IsOverdue(wait)
}

// mayHaveExpired is mayExpire for a call on the wire.
func (b *Builder) mayHaveExpired(s *state, instruction *program.Instruction, call *Event) bool {
	return (instruction.Timeout == 0 || call.IsConnectionAttempt()) && (b.Window.MayBeUnanswered(call) || b.Window.Events[call.Partner].Origin == wire.Captured) &&
		b.mayExpire(instruction, b.findLatestExpiry(s, call)-call.Time) && !b.isAwaitedByReply(call)
}

// isAwaitedByReply reports whether the run's reply directly follows that of call, which a timeout would leave to chance.
func (b *Builder) isAwaitedByReply(call *Event) bool {
	if b.reply == assign.None || call.Partner == assign.None || call.IsConnectionAttempt() {
		return false
	}
	distance := b.Window.Events[b.reply].Time - b.Window.Events[call.Partner].Time
	return distance > 0 && distance < maxReorder
}

// scoreNoTimeout returns the log probability that call has no timeout of at most wait that the model lacks.
func scoreNoTimeout(call *program.Instruction, wait delay.Ticks) logspace.Score {
	return logspace.Log(1 - call.EstimateExpiry(wait))
}

// preemptedFailureScore is added to a timeout that the model lacks if the callee then fails. A caller usually waits for longer than its callee does.
const preemptedFailureScore = -3 * logspace.Bit

// addAssumedTimeouts appends the states in which the call of label has ended by a timeout that the model lacks.
func (b *Builder) addAssumedTimeouts(s *state, label Label, result []state) []state {
	call := &b.Window.Events[label.FindCall()]
	label.Outcome = program.Timeout
	for index := range label.Instruction.AssumedTimeouts {
		expired := *s
		if end := b.findLatestExpiry(s, call); end < b.findWaitLimit(&s.registers) { // the call has a reply
			if b.Window.Events[call.Partner].IsFailure {
				expired.addScore(preemptedFailureScore)
			}
			if s.hasAssumedTimeout { // that of another call says nothing about one with a timely reply
				expired.addScore(logspace.Log(label.Instruction.EstimateExpiry(end - call.Time)))
			}
		}
		b.expireWithin(&expired, label.Instruction, &label.Instruction.AssumedTimeouts[index], call.Time, b.findLatestExpiry(s, call))
		result = b.addSuccessor(result, &expired, label.Event, &label)
	}
	return result
}

// addAssumedBurstTimeouts is addAssumedTimeouts for the burst of label. Each overdue call yields the state in which it is the first too late.
// s becomes the state without a timeout.
func (b *Builder) addAssumedBurstTimeouts(s *state, label *Label, result []state) []state {
	hasUnanswered, longestWait := false, delay.Ticks(0)
	for member := label.Event; member != assign.None; member = b.Window.Events[member].Next {
		call := &b.Window.Events[member]
		end := b.findLatestExpiry(s, call)
		isOutlasting := end == b.findWaitLimit(&s.registers)
		if !b.mayHaveExpired(s, label.Instruction, call) || isOutlasting && (hasUnanswered || s.bounded) {
			continue // consumeBurst ends a call that outlasts the run's reply
		}
		hasUnanswered, longestWait = hasUnanswered || isOutlasting, max(longestWait, end-call.Time)
		expired, expiredLabel := *s, *label
		expiredLabel.Latest, expiredLabel.Outcome = end-1, program.Timeout
		earlier := label.Instruction.EstimateExpiry(b.findPreviousReply(label.Event, end)-call.Time) / label.Instruction.EstimateExpiry(end-call.Time)
		expired.addScore(logspace.Log(max(1-earlier, minWriteShare)))
		result = b.addBurstSuccessor(result, &expired, &expiredLabel, false)
	}
	if longestWait > 0 {
		s.addScore(scoreNoTimeout(label.Instruction, longestWait))
	}
	return result
}

// findPreviousReply returns the time of the latest reply before end to a call of the burst of leader, or else that of leader.
func (b *Builder) findPreviousReply(leader int32, end delay.Ticks) delay.Ticks {
	previous := b.Window.Events[leader].Time
	for member := leader; member != assign.None; member = b.Window.Events[member].Next {
		if call := &b.Window.Events[member]; !b.Window.MayBeUnanswered(call) && b.Window.Events[call.Partner].Time < end {
			previous = max(previous, b.Window.Events[call.Partner].Time)
		}
	}
	return previous
}

// mayAbandon reports whether a timeout that the model lacks can end call, a hidden one. Only a failure on the wire can show that.
func (b *Builder) mayAbandon(call *program.Instruction) bool {
	return call.Operation == program.Call && call.Timeout == 0 && b.showsFailure && b.mayStall() && (call.IsMined || b.Beam.AssumesWaits)
}

// appendAbandoningStates appends to states those in which caller has stopped waiting for its hidden call before the time end.
// callee is the state of the activation that serves it.
func (b *Builder) appendAbandoningStates(states []state, callee state, call *program.Instruction, end delay.Ticks, mark int) []state {
	caller := b.callers[callee.caller]
	start, end := caller.clock.estimateTime(), min(end, b.findWaitLimit(&caller))
	if !b.mayAbandon(call) || !call.IsOverdue(end-start) && callee.awaited == 0 {
		return states
	}
	for index := range call.AssumedTimeouts {
		expired := callee
		expired.registers = caller
		b.expireWithin(&expired, call, &call.AssumedTimeouts[index], start, end)
		if expired.addScore(hiddenTimeoutScore); !call.IsMined {
			expired.addScore(unstatedTimeoutScore)
		}
		resumed := b.saveCaller(mark, &expired.registers)
		expired.registers, expired.hasHiddenFailure = callee.registers, true
		expired.caller, expired.replied = resumed, true
		states = appendState(states, &expired)
	}
	return states
}

// addDeferredStates appends to states those that wait in a queue before they send at. Only an equal key can join such a message.
func (b *Builder) addDeferredStates(at *sendInstruction, states []state) []state {
	if !b.Beam.AssumesWaits || !b.Beam.Exhaustive {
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
