package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// FindCall returns the wire message that the edge sends or joins, or assign.None.
func (l *Label) FindCall() int32 {
	if l.Action == Join {
		return l.Shared
	}
	return l.Event
}

// awaitReply appends the states in which a wire call has ended, or is still open at the horizon.
func (b *Builder) awaitReply(at *sendInstruction, s *state, label *Label, result []state) []state {
	call := &b.Window.Events[label.FindCall()]
	result = b.addUnawaitedCall(at.instruction, s, label, result)
	reply := &noReply
	if call.Partner != assign.None {
		reply = &b.Window.Events[call.Partner]
		if reply.Origin == wire.Lost {
			open := *s
			open.addScore(stillOpenScore)
			result = b.endCall(at, &open, &noReply, new(*label), result)
		}
	}
	return b.endCall(at, s, reply, label, result)
}

// endCall is awaitReply for a given reply, whose Source is nil if there is none.
func (b *Builder) endCall(at *sendInstruction, s *state, reply *Event, label *Label, result []state) []state {
	call := &b.Window.Events[label.FindCall()]
	instruction := at.instruction
	isDiscarded := reply.Source != nil && reply.Source.IsDiscarded && instruction.Timeout == 0
	// The time of a recovered reply is an estimate, so it may have arrived before the deadline.
	isOutlasted := s.bounded && (isDiscarded || reply.Source != nil && reply.Time-2*reply.Uncertainty > b.deadline)
	if s.bounded && (isDiscarded || reply.Time > b.deadline && b.canAssumeTimeout(instruction, call)) || b.mayHaveExpired(s, instruction, call) {
		expired := *s
		if !isDiscarded && reply.IsSuccess && b.hasSuccessfulCompetitor(label.Event, reply) {
			expired.addScore(contestedTimeoutScore)
		}
		result = b.addAssumedTimeouts(&expired, *label, result)
		s.addScore(scoreNoTimeout(instruction, b.findLatestExpiry(s, call)-call.Time))
	} else {
		isOutlasted = false
	}
	if timeout := instruction.FindOutcome(program.Timeout); timeout != nil && instruction.Timeout > 0 {
		timeoutScore, replyScore := b.scoreTimeout(at, call, reply)
		if timeoutScore.IsPossible() {
			expired := *s
			expired.addScore(timeoutScore)
			expired.expireCall(instruction, timeout)
			label.Outcome = program.Timeout
			result = b.addSuccessor(result, &expired, label.Event, label)
		}
		if !replyScore.IsPossible() {
			return result
		}
		s.addScore(replyScore)
	}
	if isOutlasted {
		return result
	}
	if reply.Source == nil && !s.bounded && label.Outcome != program.Timeout {
		s.status = suspended
		return b.addSuccessor(result, s, label.Event, label)
	}
	if reply.Source == nil {
		if !s.bounded || !b.Beam.Exhaustive || call.IsConnectionAttempt() {
			return result
		}
		// The run continued, so the reply arrived and no tap shows it.
		reply = &Event{&undetectedReply, Message{
			Time: (call.Time + b.deadline) / 2, Uncertainty: max(b.deadline-call.Time, 0) / 2, Type: wire.UnknownType, Origin: wire.Lost,
		}}
		s.addScore(undetectedLossScore / 2)
	}
	if s.clock = (clock{{b.Trie.AfterInbound, reply.Time, reply.Uncertainty}}); b.Window.endsBlock(reply) {
		s.clock = b.getClockAfterAbort(reply.Time)
	}
	return b.consumeReply(instruction, s, reply, label, result)
}

// hasSuccessfulCompetitor reports whether a request that equals the run's trigger shortly precedes the event call, and succeeds
// after reply. That request can have awaited the call.
func (b *Builder) hasSuccessfulCompetitor(call int32, reply *Event) bool {
	if b.reply == assign.None || b.Window.Events[b.reply].Partner == assign.None {
		return false
	}
	events := b.Window.Events
	trigger, earlier := &events[events[b.reply].Partner], SelectIndexes(b.Window.Triggers, 0, call)
	return slices.ContainsFunc(earlier[max(len(earlier)-maxCompetitorCount, 0):], func(index int32) bool {
		other := &events[index]
		return other != trigger && other.Partner != assign.None && events[other.Partner].IsSuccess && events[other.Partner].Time >= reply.Time &&
			other.Type == trigger.Type && other.To == trigger.To && slices.Equal(other.Source.Fields, trigger.Source.Fields)
	})
}

var noReply = Event{Message: Message{Time: delay.MaxTicks}}

var undetectedReply = wire.Event{Message: wire.Message{Type: wire.UnknownType}, Origin: wire.Lost}

// consumeReply appends the state after a reply; if its type is not known, one for each type.
func (b *Builder) consumeReply(call *program.Instruction, s *state, reply *Event, label *Label, result []state) []state {
	if outcome := call.FindOutcome(reply.Type); outcome != nil {
		b.consumeKnownReply(s, outcome, &b.Window.Events[label.FindCall()], reply)
		label.Outcome = outcome.Type
		return b.addSuccessor(result, s, label.Event, label)
	}
	outcomes := call.Outcomes
	isAborted := reply.IsConnectionFailure()
	if isAborted {
		outcomes = call.Aborts
	}
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Type >= 0 || isAborted {
			guessed := *s
			if reply.Origin == wire.Lost || isAborted {
				guessed.addScore(outcome.Score)
			} else if b.isWildcard(reply) && !outcome.Failure {
				guessed.addScore(scoreWildcardAsSuccess(call))
			} else {
				guessed.addScore(max(outcome.Score, unknownReplyScore)) // the profile says little about a type that it lacks
			}
			label.Outcome = outcome.Type
			if reply.Origin == wire.Lost && !reply.IsFailure && outcome.ValueFailureShare > 0 && b.mayFail {
				failed, failedLabel := guessed, *label
				failedLabel.FailsByValue = true
				failed.addScore(logspace.Log(outcome.ValueFailureShare))
				guessed.addScore(logspace.Log(1 - outcome.ValueFailureShare))
				if failed.applyOutcome(outcome, true, reply.Time) {
					failed.assignUnknownFields(outcome.Bindings)
				}
				result = b.addSuccessor(result, &failed, label.Event, &failedLabel)
			}
			guessed.hasUnprofiledFailure = guessed.hasUnprofiledFailure || reply.IsFailure && !isAborted
			if guessed.applyOutcome(outcome, outcome.Failure || reply.IsFailure, reply.Time) {
				guessed.assignUnknownFields(outcome.Bindings)
			}
			result = b.addSuccessor(result, &guessed, label.Event, label)
		}
	}
	return result
}

func (b *Builder) consumeKnownReply(s *state, outcome *program.Outcome, call, reply *Event) {
	s.addScore(b.scoreEcho(&s.registers, outcome.Bindings, call, reply))
	if s.applyOutcome(outcome, reply.IsFailure, reply.Time) {
		s.assignFields(outcome.Bindings, b.Window.getTokens(&reply.Message))
	}
}
