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

// A call can fail without a packet for a reason that no flow shows: the address of its receiver does not resolve, a local firewall drops
// or rejects it, or its client has given up on that receiver. All calls to that receiver are then absent. Only a run whose captured
// reply is a failure has these paths.

// writeToSilentPeers appends to result, which must come from addSuccessor, the successors of states whose call fails without a packet.
func (b *Builder) writeToSilentPeers(at *sendInstruction, states, result []state) []state {
	if b.failureType < 0 || at.instruction.Operation != program.Call || at.instruction.FanoutAll {
		return result
	}
	trigger, target := &b.Window.Events[b.trigger], &b.Window.streams[at.targets.Stream]
	promptScore := b.neighbors.scoreDowntime(float64(at.reachShare*min(at.instruction.Share, 1))/float64(len(at.targets.Peers))) + silentRejectionScore
	isLate := at.instruction.IsOverdue(b.deadline - b.reorder - trigger.Time)
	if !isLate && !promptScore.IsPossible() {
		return result
	}
	later := target.candidates[findFirstCandidate(target.candidates, trigger.Time):]
	for _, to := range at.targets.Remote {
		if !at.targets.IsRemote(to) || slices.ContainsFunc(later, func(entry candidate) bool { return entry.to == to }) ||
			b.Window.hasOtherCall(to, trigger.Time) {
			continue
		}
		// writeToBlockedFlows has the timeouts on a blocked route. That route makes a failure of the resolution likely.
		route := blockedRoute{to: to, start: trigger.Time - maxReorder, end: b.Window.Horizon, score: silentRouteScore}
		isBlocked := slices.ContainsFunc(target.blockedRoutes, func(other blockedRoute) bool {
			return other.to == to && other.start <= b.deadline && other.end >= b.deadline && !other.isBackoff
		})
		if isBlocked {
			route.score = unresolvedRouteScore
		}
		// A wait of unknown length fits any late failure, so it needs a blocked flow, or else several such failures.
		mayWait := isBlocked || isLate && b.hasLateFailures(at.instruction)
		abortScore := route.score + lateAbortScore
		// A stall was fitted to those failures. A silent route explains them as well if the stated timeout of its call fits.
		if mayWait && !isBlocked && len(b.Window.Host.Variant.Stalls) > 0 && at.instruction.Timeout > 0 && !at.instruction.IsTimeoutRevealed {
			route.score = stallRivalScore
		}
		for index := range states {
			s := &states[index]
			if s.isRetrying || s.hasWaited || !s.bounded {
				continue
			}
			b.work++
			isOverdue := at.instruction.IsOverdue(b.findWaitLimit(&s.registers) - s.clock.estimateTime())
			if isOverdue && !isBlocked && (at.instruction.Timeout > 0 || mayWait && (at.instruction.IsMined || b.Beam.AssumesWaits)) {
				result = b.writeToRoute(at, *s, &route, result)
			}
			// A timeout that the model lacks already stands for an abort at any time.
			if isOverdue && mayWait && at.instruction.Timeout > 0 && !at.instruction.IsTimeoutRevealed && (isBlocked || b.Beam.AssumesWaits) {
				result = b.abortUnsentCall(at, *s, to, abortScore, true, result)
			} else if !isOverdue && promptScore.IsPossible() {
				result = b.abortUnsentCall(at, *s, to, promptScore, false, result)
			}
		}
	}
	return result
}

// hasOtherCall reports whether CallTiles has a call to receiver after start.
func (w *Window) hasOtherCall(receiver deployment.ComponentIndex, start delay.Ticks) bool {
	for _, events := range w.CallTiles {
		for index := len(events) - 1; index >= 0 && w.ToTicks(events[index].Time) > start; index-- {
			if event := &events[index]; event.Outbound && event.Kind == wire.KindCall && event.To == receiver {
				return true
			}
		}
	}
	return false
}

// hasLateFailures reports whether the window has minLateFailureCount failures like the run's reply, each late enough for a timeout of call.
func (b *Builder) hasLateFailures(call *program.Instruction) bool {
	own, count := &b.Window.Events[b.reply], 0
	for index := 0; index < len(b.Window.Events) && count < minLateFailureCount; index++ {
		if reply := &b.Window.Events[index]; reply.IsFailure && reply.IsOutbound && reply.Type == own.Type && reply.From == own.From &&
			reply.Source.Call != nil && call.IsOverdue(delay.FromNanoseconds(reply.Source.Time-reply.Source.Call.Time)) {
			count++
		}
	}
	return count == minLateFailureCount
}

// abortUnsentCall appends the successors in which the call of s to a receiver is aborted without a packet: at once, or with isLate at any
// time before its timeout and the run's reply.
func (b *Builder) abortUnsentCall(at *sendInstruction, s state, to deployment.ComponentIndex, score logspace.Score, isLate bool, result []state) []state {
	label := b.beginWrite(at, &s, to)
	label.Outcome = program.Aborted
	if start, end := s.clock.estimateTime(), b.findWaitLimit(&s.registers); isLate {
		b.waitWithin(&s.registers, start, start+min(end-start, at.instruction.LongestWait))
		s.hasWaited, s.hasAssumedTimeout = true, true // this wait stands for all unsent attempts
	}
	for index := range at.instruction.Aborts {
		failed, outcome := s, &at.instruction.Aborts[index]
		failed.addScore(score + outcome.Score)
		if failed.applyOutcome(outcome, true, failed.clock.estimateTime()) {
			failed.assignUnknownFields(outcome.Bindings)
		}
		result = b.addSuccessor(result, &failed, assign.None, &label)
	}
	return result
}
