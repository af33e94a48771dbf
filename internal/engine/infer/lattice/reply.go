package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// isWildcard reports whether reply is a failure of any type.
func (b *Builder) isWildcard(reply *Event) bool {
	return reply.IsFailure && reply.Type >= 0 && b.Window.Library.Model.Types[reply.Type].IsWildcard
}

// scoreWildcardAsSuccess returns the log probability that call handles a wildcard reply like a success. That is as likely as for any
// unexpected type, but the reply most probably is one of the failures that call has.
func scoreWildcardAsSuccess(call *program.Instruction) logspace.Score {
	const unexpectedTypeScore = -7 * logspace.Bit
	if slices.ContainsFunc(call.Outcomes, func(outcome program.Outcome) bool { return outcome.Failure && outcome.Type >= 0 }) {
		return unknownReplyScore + unexpectedTypeScore
	}
	return unknownReplyScore
}

// replyOnWire sends the reply to the run's trigger. Pairing has identified it, so it only constrains the run.
func (b *Builder) replyOnWire(f *frame, instruction *program.Instruction, replyType wire.TypeIndex, states []state) []state {
	if b.reply == assign.None {
		for index := range states {
			b.suspendThread(f, instruction, &states[index], 1e-4)
		}
		return states
	}
	reply := &b.Window.Events[b.reply]
	if reply.Type != replyType && reply.Origin != wire.Lost && !(instruction.Failure && b.isWildcard(reply)) {
		return states[:0]
	}
	label, bindings := f.newReplyLabel(instruction, replyType, reply.To), instruction.GetBindings(replyType)
	label.Event = b.reply
	b.matches, b.ranking = b.matches[:0], b.ranking[:0]
	result, unreplied := b.allocateStates(), b.allocateStates()
	for index := range states {
		s := &states[index]
		isInTime := reply.Time+2*reply.Uncertainty >= s.clock.findEarliest(b.reorder)
		if isInTime {
			found := match{state: int32(index), timing: b.scoreReplyTime(f, s, reply)}
			found.score = replyBonus + found.timing + b.scoreFields(&s.registers, bindings, reply)
			b.ranking = append(b.ranking, ranked{score: s.score + found.score, index: int32(len(b.matches))})
			b.matches = append(b.matches, found)
		}
		// A later loss holds the reply, or a later branch of the fork has failed first.
		if !isInTime && reply.Origin == wire.Lost || s.fork != 0 && s.failed && instruction.Failure && instruction.HasConcurrentReply {
			unreplied = append(unreplied, *s)
		}
	}
	excess := b.findExcess(states)
	for _, entry := range b.applyBeam(2 * b.Beam.Width) {
		found := &b.matches[entry.index]
		s := &states[found.state]
		if reply.Source.MaxQueueDelay == 0 {
			label.Timing = s.clock.measureTiming(reply)
		}
		label.TimingScore = found.timing
		label.IsFault = instruction.Failure && !s.failed
		label.HasUnusualCode = replyType == instruction.Type && b.hasUnusualCode(s, instruction, reply)
		s.addScore(found.score)
		s.addBias(-excess)
		s.assignFields(bindings, b.Window.getTokens(&reply.Message))
		s.clock = clock{{b.Trie.AfterOutbound, reply.Time, reply.Uncertainty}}
		if s.fork == 0 && f.program.Targets[instruction.Index].Future == 0 {
			s.used, s.usedHash = usedSet{}, 0
		}
		s.replied = true
		s.bounded = false
		s.previous = replyType
		result = b.addSuccessor(result, s, assign.None, &label)
	}
	b.releaseStates(states)
	return b.concatenateStates(unreplied, result)
}
