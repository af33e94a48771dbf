package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A call can time out before it reaches the wire, as while its connection waits for the retransmission of a SYN. A lattice has
// that path only if its receiver is silent or blocked. Otherwise the run shows a wait of at least the timeout, which its stated origin does not explain.

// mayBeHiddenTimeout reports whether origin, a step of e.replayer, is a stated timeout of an unsent call that a hidden call can have had
// instead: one to an instance on this host that may hang, or one around it that expires at about that time. The profile says little about either.
func (e *estimate) mayBeHiddenTimeout(origin int) bool {
	r := &e.replayer
	step, call := &r.steps[origin], r.details[origin].instruction
	if !step.IsUnsent || !step.TimedOut || call.Timeout == 0 || call.IsTimeoutRevealed {
		return false
	}
	for outer := step.Parent; outer > 0 && r.steps[outer].Kind == wire.KindCall; outer = r.steps[outer].Parent {
		wait := call.Timeout + delay.FromNanoseconds(step.SendTime-r.steps[outer].SendTime)
		if slices.ContainsFunc(r.details[r.steps[outer].Parent].receiver.Messages, func(other *program.Instruction) bool {
			return other.Type == r.steps[outer].Type && other != r.details[outer].instruction && other.Timeout > 0 && isNear(other.Timeout, wait, wait/8)
		}) {
			return true
		}
	}
	return !call.FanoutAll && slices.ContainsFunc(r.details[step.Parent].receiver.Targets[call.Index].Hidden, func(local *program.Program) bool {
		return !e.hasRepliedSince(local.ComponentPosition, e.window.ToTicks(step.SendTime))
	})
}

// boundByRemoteInstances lowers the confidence of each hidden message among moves that could have gone to another host instead, and
// of the steps of its receiver, if an overdue run has passed a stalled component before it. Only the absence of a packet at the usual
// time shows such a message, and that component can have sent it at any time.
func (e *estimate) boundByRemoteInstances(moves []move) {
	root := &e.roots[e.run]
	if len(e.window.Host.Variant.Stalls) == 0 || !e.window.IsOverdue(&e.window.Events[root.Event], root.Programs[0]) {
		return
	}
	mayHaveStalled := false
	for index := range moves {
		next := &moves[index]
		if mayHaveStalled = mayHaveStalled || next.program != nil && next.program.StallScore.IsPossible(); !mayHaveStalled || !next.hasRemoteAlternative() {
			continue
		}
		e.boundSilentReceiver(moves, index, hiddenTwinConfidence)
	}
}

// boundByUndecidedFanouts lowers the confidence of each hidden message of a fanout among moves, which are those of a cut lattice, if its rule
// can also send to a single peer. The beam drops that less probable path first.
func (e *estimate) boundByUndecidedFanouts(moves []move) {
	for index := range moves {
		next := &moves[index]
		if next.action != lattice.Transmit || next.event != nil || !next.instruction.FanoutAll || !next.instruction.IsMined || next.isUnsent() ||
			!slices.ContainsFunc(next.program.Messages, func(other *program.Instruction) bool { return other.Type == next.instruction.Type && !other.FanoutAll }) {
			continue
		}
		capturedCount := 0
		for _, other := range moves {
			if other.instruction == next.instruction && other.event != nil {
				capturedCount++
			}
		}
		if capturedCount < 2 {
			e.boundSilentReceiver(moves, index, truncatedCompetitorConfidence)
		}
	}
}

// boundSilentReceiver limits the confidence of the hidden message at index of moves, and of the steps of its receiver, unless that sends on the wire.
func (e *estimate) boundSilentReceiver(moves []move, index int, maxConfidence float32) {
	end := index + 1
	for end < len(moves) && moves[end].depth > moves[index].depth {
		end++
	}
	if slices.ContainsFunc(moves[index:end], func(inner move) bool { return inner.event != nil }) {
		return
	}
	for position := index; position < end; position++ {
		moves[position].confidence = min(moves[position].confidence, maxConfidence)
	}
	e.path = min(e.path, maxConfidence)
}

// hasRemoteAlternative reports whether m is a hidden call or event whose step can also choose a receiver on another host.
func (m *move) hasRemoteAlternative() bool {
	return m.action == lattice.Transmit && m.event == nil && m.instruction.Operation != program.Reply && !m.instruction.FanoutAll &&
		!m.isUnsent() && m.program.Targets[m.instruction.Index].Stream >= 0
}

// hasRepliedSince reports whether the component at position has answered in time a call on the wire, or one of a run without a failure,
// that started after start.
func (p *problem) hasRepliedSince(position int, start delay.Ticks) bool {
	for index := len(p.window.Events) - 1; index >= 0 && p.window.Events[index].Time >= start; index-- {
		if call := &p.window.Events[index]; call.Handler >= 0 && call.Partner != assign.None {
			if handler := p.window.Host.Programs[call.Handler]; handler.ComponentPosition == position && !p.window.IsOverdue(call, handler) {
				return true
			}
		}
	}
	for run, root := range p.roots {
		path := p.assignment.Lattices[run].Path
		if p.window.Events[root.Event].Time >= start && slices.ContainsFunc(path, func(edge int32) bool {
			return isHiddenReply(p.labels[run][edge]) && p.labels[run][edge].Program.ComponentPosition == position
		}) && p.hashFailures(run, path) == 0 {
			return true
		}
	}
	return false
}

// boundByLackedCalls limits the confidence of run, and of each of its causes for which the timeout of such a call is a rival. If
// isTruncated, the search has left calls unexplained, so any of them may be the one that timed out instead of a hidden call.
func (r *replayer) boundByLackedCalls(run *Run, isTruncated bool) {
	for index := range r.steps {
		if !r.steps[index].HasFailed() || r.details[index].instruction == nil {
			continue
		}
		origin := r.findOrigin(index)
		if step := &r.steps[origin]; isTruncated && step.TimedOut && step.Event == nil && !step.IsUnsent || r.mayLackTimedOutCall(origin) {
			run.Confidence = min(run.Confidence, lackedCallConfidence)
			run.Steps[index].CauseConfidence = min(run.Steps[index].CauseConfidence, lackedCallConfidence)
		}
	}
}

// mayLackTimedOutCall reports whether a handler above origin has a call to another host whose timeout fits in a wait
// that origin leaves unexplained.
func (r *replayer) mayLackTimedOutCall(origin int) bool {
	wait := r.measureUnexplainedWait(origin)
	if wait < minStall || r.steps[origin].SharedCause != nil {
		return false
	}
	for activation := r.steps[origin].Parent; activation != NoStep; activation = r.steps[activation].Parent {
		handler := r.details[activation].receiver
		if handler != nil && slices.ContainsFunc(handler.Messages, func(call *program.Instruction) bool {
			timeout := call.Timeout.Nanoseconds()
			return timeout > 0 && timeout <= wait && handler.Targets[call.Index].Stream >= 0
		}) {
			return true
		}
	}
	return false
}

// measureUnexplainedWait returns the longest wait before an attempt of origin if that is a captured call which timed out,
// or the wait before the first captured failure that it causes if it is hidden. It is 0 if the model explains it.
func (r *replayer) measureUnexplainedWait(origin int) int64 {
	step := &r.steps[origin]
	if step.Event != nil {
		var longest int64
		for index := 1; index <= origin && step.TimedOut; index++ {
			if r.details[index].instruction == r.details[origin].instruction && r.steps[index].Event != nil {
				longest = max(longest, r.measureSilence(index))
			}
		}
		return longest
	}
	for index := origin + 1; index < len(r.steps); index++ {
		if effect := &r.steps[index]; effect.Event == nil || !effect.Failure || r.findOrigin(index) != origin {
			continue
		}
		outcome := r.details[origin].instruction.FindOutcome(program.Aborted)
		if step.Aborted && (outcome == nil || outcome.Delay == nil) || r.steps[index].Stall > 0 {
			return r.measureSilence(index)
		}
		break
	}
	return 0
}

// measureSilence returns the time from the previous wire message of the run to the one at index. It returns 0 if that is
// within silenceFactor times the usual delays between them, or if the run waits for a timeout or a shared call.
func (r *replayer) measureSilence(index int) int64 {
	step, latest := &r.steps[index], r.steps[0].ReceiveTime
	for _, earlier := range r.steps[:index] {
		if earlier.Event != nil && earlier.ReceiveTime <= step.SendTime {
			latest = max(latest, earlier.ReceiveTime)
		}
	}
	var usualDelay int64
	for position := 1; position <= index; position++ {
		earlier, instruction := &r.steps[position], r.details[position].instruction
		if instruction != nil && earlier.SendTime > latest {
			usualDelay += instruction.Delay.Median.Nanoseconds()
		}
		if position < index && earlier.TimedOut {
			return 0
		}
	}
	if silence := step.SendTime - step.Event.Uncertainty - latest; len(r.joins) == 0 && silence > silenceFactor*usualDelay {
		return silence
	}
	return 0
}
