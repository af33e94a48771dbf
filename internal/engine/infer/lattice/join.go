package lattice

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

// An activation can share the call of another one: it joins a call that is open (single flight), or waits for the
// next (a batch). It then consumes no event, and continues after that call's reply.

// joinCall returns the successors of the states that share a call, and charges the states for sending it themselves.
func (b *Builder) joinCall(f *frame, instruction *program.Instruction, states []state) []state {
	at := &sendInstruction{
		frame:       f,
		instruction: instruction,
		targets:     &f.program.Targets[instruction.Index],
		to:          deployment.UnknownComponent,
	}
	result := b.allocateStates()
	for index := range states {
		s := &states[index]
		if s.awaited == 0 && at.targets.Stream >= 0 {
			result = b.joinWireCall(at, s, result)
		}
		if s.awaited == 0 && len(at.targets.Hidden) > 0 {
			result = b.joinHiddenCall(at, s, result)
		}
		s.addScore(instruction.Sharing.SendScore)
	}
	return b.mergeStates(result)
}

// joinFailedCall is joinCall for a call that the model does not know to be shared. A profile at low load rarely shows
// single flight, so a run that fails may have joined an open call with the same key that failed.
func (b *Builder) joinFailedCall(f *frame, instruction *program.Instruction, states []state) (result []state) {
	at := &sendInstruction{
		frame:       f,
		instruction: instruction,
		targets:     &f.program.Targets[instruction.Index],
		to:          deployment.UnknownComponent,
	}
	var candidates []candidate
	if at.targets.Stream >= 0 {
		candidates = b.Window.streams[at.targets.Stream].candidates
	}
	// No packet shows a hidden call, so only an application that shares other calls is taken to share it.
	mayJoinHidden := len(at.targets.Hidden) > 0 && b.Window.Library.HasSharing && b.hasFailureReply()
	for index := range states {
		s := &states[index]
		if s.awaited != 0 || s.failed || !s.bounded || s.fork != 0 {
			continue
		}
		if mayJoinHidden && b.hasSimultaneousFailure(&s.registers, instruction) {
			result = b.joinHiddenCall(at, s, result)
		}
		earliest := s.clock.findEarliest(0)
		// The activation that sends the call can have received its last message at the same time as this one.
		first := findFirstCandidate(candidates, s.clock.estimateTime()+instruction.Delay.Median+instruction.Delay.Spread+reorderLimit)
		for _, entry := range candidates[max(first-maxUnknownJoinScan, 0):first] {
			call := &b.Window.Events[entry.event]
			if call.Partner == assign.None || call.Next != assign.None {
				continue
			}
			reply := &b.Window.Events[call.Partner]
			if reply.IsSuccess || reply.Time < earliest || reply.Time > b.deadline || !reply.IsFailure {
				continue
			}
			// The key can be in undescribed bytes, but only an application that shares other calls makes that probable.
			if keyScore := b.scoreFields(&s.registers, instruction.Bindings, call); keyScore < 0 || keyScore == 0 && !b.Window.Library.HasSharing {
				continue
			}
			if result == nil {
				result = b.allocateStates()
			}
			joined := *s
			label := at.newLabel(Join, instruction, entry.to)
			label.Shared = entry.event
			joined.addScore(unknownJoinScore)
			result = b.awaitReply(at, &joined, &label, result)
		}
	}
	return result
}

// hasSimultaneousFailure reports whether the sender of the run's failure reply answers an earlier request with an equal one at
// about the same time, and that request can have led to an equal call. A pause also releases unrelated failures together.
func (b *Builder) hasSimultaneousFailure(r *registers, call *program.Instruction) bool {
	own, radius := &b.Window.Events[b.reply], simultaneousReplyRadius.Nanoseconds()
	first, end := b.Window.FindRange(timeline.Range{Start: own.Source.Time - radius, End: own.Source.Time + radius})
	return slices.ContainsFunc(b.Window.Events[first:end], func(other Event) bool {
		return other.IsOutbound && other.Partner != assign.None && other.Partner < b.trigger && other.IsEqualFailure(own) &&
			b.mayHaveEqualKey(r, call, &b.Window.Events[other.Partner])
	})
}

// mayHaveEqualKey reports whether request carries one of the values that call takes from the run's trigger, if there are any.
func (b *Builder) mayHaveEqualKey(r *registers, call *program.Instruction, request *Event) bool {
	ownFields, fields := b.Window.getTokens(&b.Window.Events[b.trigger].Message), b.Window.getTokens(&request.Message)
	hasKey := false
	for index := range call.Bindings {
		if key, _ := r.predictField(&call.Bindings[index]); key > 0 && slices.Contains(ownFields, key) {
			if slices.Contains(fields, key) {
				return true
			}
			hasKey = true
		}
	}
	return !hasKey
}

// IsEqualFailure reports whether e and other are failures of one sender and type, with fields that are all equal.
func (e *Event) IsEqualFailure(other *Event) bool {
	return e.IsFailure && e.From == other.From && e.Type == other.Type && len(e.Source.Fields) > 0 && slices.Equal(e.Source.Fields, other.Source.Fields)
}

func (b *Builder) joinWireCall(at *sendInstruction, s *state, result []state) []state {
	candidates, sharing := b.Window.streams[at.targets.Stream].candidates, at.instruction.Sharing
	earliest := s.clock.findEarliest(0)
	typical := s.clock.estimateTime()
	first := findFirstCandidate(candidates, typical)
	count := 0
	tryCall := func(entry candidate, score logspace.Score) {
		call := &b.Window.Events[entry.event]
		if call.Next != assign.None || s.bounded && !b.endsBeforeDeadline(call, at.instruction) {
			return
		}
		if sharing.IsKeyed {
			// Equal fields are a condition here, and no evidence: the call exists whether or not this run joins it.
			score += min(b.scoreFields(&s.registers, at.instruction.Bindings, call), 0)
		}
		if score < -b.Beam.Margin {
			return
		}
		joined := *s
		label := at.newLabel(Join, at.instruction, entry.to)
		label.Shared = entry.event
		joined.addScore(score)
		result = b.awaitReply(at, &joined, &label, result)
		count++
	}
	for index := first - 1; index >= max(first-maxScan, 0) && count < maxJoinCandidates; index-- {
		if reply := b.Window.Events[candidates[index].event].Partner; reply == assign.None || b.Window.Events[reply].Time >= earliest {
			tryCall(candidates[index], sharing.OpenScore)
		}
	}
	count = 0
	for index := first; index < min(first+maxScan, len(candidates)) && count < maxJoinCandidates; index++ {
		if candidates[index].time > typical+sharing.MaxWait {
			break
		}
		// A call that was sent just after the estimate of the state's time may have been open already.
		score := sharing.EarlyScore
		if candidates[index].time <= typical+(typical-earliest)+reorderLimit {
			score = max(score, sharing.OpenScore-logspace.Bit)
		}
		tryCall(candidates[index], score-logspace.Score(2*count)*logspace.Bit)
	}
	return result
}

// joinHiddenCall joins a call that no capture shows. That either ends at any time within the callee's usual duration,
// or has just begun, and then takes as long as an own call would.
func (b *Builder) joinHiddenCall(at *sendInstruction, s *state, result []state) []state {
	call, callee := at.instruction, at.targets.Hidden[0]
	radius, score := call.CalleeDuration, unknownJoinScore
	if sharing := call.Sharing; sharing != nil {
		if sharing.EarlyScore > sharing.OpenScore {
			radius += sharing.MaxWait / 4
		}
		// Sharing.OpenScore may assume a call with the same key, which is not known to exist here.
		score = logspace.Log(max(1-sharing.SendScore.Exp(), minHiddenJoinProbability)) - logspace.Bit
	}
	for _, reply := range callee.Messages {
		outcome := call.FindOutcome(reply.Type)
		if outcome == nil || call.Sharing == nil && !outcome.Failure ||
			slices.ContainsFunc(callee.Messages[:reply.Index], func(other *program.Instruction) bool { return other.Type == reply.Type }) {
			continue
		}
		within := clock{{b.Trie.AfterInbound, min(s.clock.estimateTime()+radius, delay.MaxTicks), s.clock[0].uncertainty + radius}}
		whole := s.clock
		whole.addDelay(call.Delay)
		whole.addDelay(reply.Delay)
		for _, end := range [...]clock{within, whole} {
			joined := *s
			label := at.newLabel(Join, call, callee.Component)
			joined.clock, label.Outcome = end, outcome.Type
			joined.addScore(score + outcome.Score)
			if joined.applyOutcome(outcome, outcome.Failure, end.estimateTime()) {
				passFields(new(registers), reply.Bindings, &joined.registers, outcome.Bindings)
			}
			joined.hasHiddenFailure = joined.hasHiddenFailure || outcome.Failure
			if result == nil {
				result = b.allocateStates()
			}
			result = b.addSuccessor(result, &joined, assign.None, &label)
		}
	}
	return result
}
