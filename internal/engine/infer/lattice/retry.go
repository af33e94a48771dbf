package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
)

// Client libraries, proxies and handlers repeat a call that has failed, at once or after a backoff, and to any of its receivers. A
// profile without that failure shows no such step, so every call has it.

const (
	// maxAttempts bounds the attempts of one call to another host. A fanout or a hidden call has two.
	maxAttempts = 8
	// retryIteration is the least Label.Iteration of a repeated call.
	retryIteration = 192
)

// IsRetry reports whether iteration, a Label.Iteration, is that of a retry which its rule lacks.
func IsRetry(iteration uint8) bool { return iteration >= retryIteration }

// sendWithRetries is sendAttempt, repeated for the states in which the call has failed.
func (b *Builder) sendWithRetries(f *frame, instruction *program.Instruction, states []state) []state {
	// The first iteration of an assumed retry has all further attempts already.
	if instruction.Operation != program.Call || f.isInAssumedRetry ||
		!b.Beam.AssumesWaits && !b.Window.faults.hasConnectionFailure && !instruction.IsMined && !instruction.IsTimeoutRevealed {
		return b.sendAttempt(f, instruction, states)
	}
	iteration, hadFailed := f.iteration, false
	for index := range states {
		hadFailed = hadFailed || states[index].failed
	}
	var result []state
	for attempt := 0; len(states) > 0; attempt++ {
		ended := b.sendAttempt(f, instruction, states)
		states = nil
		if attempt+1 < b.countAttempts(f, instruction) {
			states = b.listRetryingStates(f, instruction, ended, hadFailed)
		}
		result = b.concatenateStates(result, ended)
		f.iteration = retryIteration | (iteration*maxAttempts + uint8(attempt))
	}
	f.iteration = iteration
	return result
}

// retriesAmongAttempts reports whether a narrow search repeats the call of at after a wait, on a stream with many connection attempts.
// A pool makes one for each call, and none has a field. Each then fits equally well, so a wide beam would only multiply them.
func (b *Builder) retriesAmongAttempts(at *sendInstruction, states []state) bool {
	return (IsRetry(at.iteration) || at.isInAssumedRetry) && !b.Beam.Exhaustive && b.Window.streams[at.targets.Stream].attemptCount > b.Beam.OuterWidth &&
		slices.ContainsFunc(states, func(s state) bool { return s.clock.isWaiting() })
}

// countAttempts returns how often the search lets an activation send call.
func (b *Builder) countAttempts(f *frame, call *program.Instruction) int {
	switch targets := &f.program.Targets[call.Index]; {
	case len(targets.Hidden) == 0 && (!call.FanoutAll || len(targets.Remote) == 1):
		return maxAttempts
	case (b.Beam.AssumesWaits || call.IsMined && b.mayStall()) && (targets.Stream >= 0 || program.ListStreams(targets.Hidden) != 0):
		return 2
	}
	return 1
}

// listRetryingStates returns the states that are about to repeat call, given those in which an attempt has ended. hadFailed: some
// had failed before the first attempt. Outside an exhaustive search, only a failed connection is retried, and at once.
func (b *Builder) listRetryingStates(f *frame, call *program.Instruction, ended []state, hadFailed bool) []state {
	retrying, score := b.allocateStates(), retryScore
	if len(f.program.Targets[call.Index].Hidden) > 0 {
		score += retryScore // a retry by the callee gives the same packets
	}
	for index := range ended {
		s := ended[index]
		if s.status != running || s.hasHiddenFailure || !s.failed || hadFailed && !b.Window.Library.IsFailureOutcome(s.previous) ||
			!b.Beam.AssumesWaits && s.previous != program.Aborted && (s.previous != program.Timeout || !call.IsMined && !call.IsTimeoutRevealed) {
			continue
		}
		s.failed, s.matchedCase, s.isRetrying, s.retriedEnd = hadFailed, 0, true, s.sentEnd
		if slot := call.Destination.Slot; slot != program.NoSlot {
			s.slots[slot] = 0
		}
		s.addScore(score)
		retrying = append(retrying, s)
		if start, end := s.clock.estimateTime(), b.findWaitLimit(&s.registers); b.Beam.AssumesWaits && end > start && !s.clock.isWaiting() {
			b.waitWithin(&s.registers, start, end)
			s.addScore(-logspace.Bit)
			retrying = append(retrying, s)
		}
	}
	if len(retrying) == 0 {
		b.releaseStates(retrying)
		return nil
	}
	waitAll(retrying, call.Delay)
	return b.mergeStates(retrying)
}
