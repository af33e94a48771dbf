package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// An activation that has taken in a failure which its rule lacks can reply with a type that its rule lacks: at once, or in place of one
// of its failure replies. One whose rule is mined can also originate such a failure, and so can any where a callee may be down. Only a
// run whose captured reply is a failure has these paths, and that reply gives them their type.

// findUnprofiledType returns the type with which the activation of f can send a reply that its rule lacks, or wire.UnknownType.
func (b *Builder) findUnprofiledType(f *frame) wire.TypeIndex {
	replyType := b.failureType
	if replyType < 0 || f.program.UnprofiledReply == nil {
		return wire.UnknownType
	}
	if f.call != nil {
		replyType = b.Window.Library.FindUnprofiledType(f.program.Handler, replyType)
	}
	return replyType
}

// scoreUnprofiledReply returns the log probability that the activation of f, in the state s, replies with replyType where its rule does not.
func (b *Builder) scoreUnprofiledReply(f *frame, s *state, replyType wire.TypeIndex) (score logspace.Score) {
	isPassedOn := s.failed && s.hasUnprofiledFailure
	if s.status != running || s.replied || !isPassedOn && (!f.program.Mined || b.isFailureProfiled) {
		return logspace.Impossible
	}
	if f.call != nil {
		score = hiddenTypeScore
	}
	isKnown := f.program.FindReply(replyType) != nil
	switch {
	case isPassedOn && s.previous == replyType && !isKnown && !f.program.IsStated:
		return 0
	case isPassedOn:
		return score + scorePassedFailure(f.program, isKnown)
	case isKnown:
		return logspace.Impossible
	case s.failed && !s.hasHiddenFailure:
		return score + passedFailureScore
	case s.failed:
		return logspace.Impossible // no packet shows that failure, and its rule has another reply to it
	case s.previous != program.NoMessage:
		return max(score+unprofiledOriginScore, f.lastingFaultScore+lateLastingFaultScore)
	}
	return max(score+unprofiledOriginScore, f.lastingFaultScore+lastingFaultScore)
}

// scorePassedFailure returns the log probability that handler passes on a failure which its rule lacks. isKnown says that the rule has
// the type of that reply elsewhere.
func scorePassedFailure(handler *program.Program, isKnown bool) logspace.Score {
	switch {
	case isKnown && handler.IsStated:
		return logspace.Impossible // the structure says when it sends that
	case isKnown || handler.IsStated:
		return unstatedReplyScore
	}
	return passedFailureScore
}

// replyUnprofiled returns the successors of states that send replyType with instruction. It does not consume states.
func (b *Builder) replyUnprofiled(f *frame, instruction *program.Instruction, replyType wire.TypeIndex, states []state) (sent []state) {
	for index := range states {
		s := &states[index]
		// A reply in place of another passes a failure on. One of its own ends the activation, so it needs the end of a fork.
		if instruction.HasUnknownType() && s.fork != 0 || !instruction.HasUnknownType() && !s.failed {
			continue
		}
		if score := b.scoreUnprofiledReply(f, s, replyType); score.IsPossible() {
			if sent == nil {
				sent = b.allocateStates()
			}
			sent = appendState(sent, s)
			sent[len(sent)-1].matchedCase = 0
			sent[len(sent)-1].addScore(score)
		}
	}
	if sent == nil {
		return nil
	}
	return b.sendReply(f, instruction, replyType, sent)
}

// exitUnprofiled returns the successors of states that send the program.Handler.UnprofiledReply of f and return. It does not consume states.
func (b *Builder) exitUnprofiled(f *frame, states []state) (exited []state) {
	if replyType := b.findUnprofiledType(f); replyType >= 0 {
		exited = b.replyUnprofiled(f, f.program.UnprofiledReply, replyType, states)
	}
	for index := range exited {
		exited[index].status = returned
	}
	return exited
}

// exitBeforeHiddenCall is exitUnprofiled for a lasting fault that strikes when the activation would send call. That gives the same packets,
// at the same times, as a downtime of the callee.
func (b *Builder) exitBeforeHiddenCall(f *frame, call *program.Instruction, states []state) (exited []state) {
	replyType := b.findUnprofiledType(f)
	if replyType < 0 || call.HiddenAbort == nil || call.HiddenAbort.Score.IsPossible() {
		return nil
	}
	score, isKnown := f.lastingFaultScore+preemptingFaultScore, f.program.FindReply(replyType) != nil
	if f.program.Mined {
		score = f.lastingFaultScore + minedPreemptingFaultScore
	} else if !isKnown || call.HiddenAbort.Case < 0 {
		score += scorePassedFailure(f.program, isKnown) // as for the abort, so that neither displaces a failure that the rule has
	}
	if !score.IsPossible() {
		return nil
	}
	exited = slices.DeleteFunc(b.copyStates(states, score), func(s state) bool {
		return s.status != running || s.replied || s.failed || s.fork != 0
	})
	for _, wait := range [...]*delay.Delay{call.Delay, b.Window.Library.Transit, b.Window.Library.Transit} {
		waitAll(exited, wait)
	}
	exited = b.sendReply(f, f.program.UnprofiledReply, replyType, exited)
	for index := range exited {
		exited[index].status, exited[index].matchedCase = returned, 0
	}
	return exited
}

// executeHandler executes the activation of f from its start.
func (b *Builder) executeHandler(f *frame, states []state) []state {
	exited := b.exitUnprofiled(f, states)
	return b.concatenateStates(exited, b.executeBlock(f, f.program.Body, states))
}

// replyWithUnknownOutcome is replyHidden for a replyType that the caller's rule lacks. The caller handles it like an abort.
func (b *Builder) replyWithUnknownOutcome(f *frame, instruction *program.Instruction, replyType wire.TypeIndex, states []state) (result []state) {
	for _, outcome := range f.call.Aborts {
		outcome.Type, outcome.IsUnprofiled = replyType, true
		result = b.concatenateStates(result, b.replyHidden(f, instruction, &outcome, b.copyStates(states, outcome.Score)))
	}
	b.releaseStates(states)
	return result
}
