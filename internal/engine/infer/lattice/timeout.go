package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// The tap shows when a reply arrived, and not when the process read it or ran its timer. On a loaded host a call can
// therefore time out shortly before its reply, and a process often reads a late reply before the timer fires.

// findTimeoutSlack returns by how much a timeout can fire earlier or later than the captured call implies.
func findTimeoutSlack(call *program.Instruction) delay.Ticks {
	return 500*delay.Microsecond + call.Timeout/32
}

// boundEarlyReply returns by how much the reply to a call that timed out can precede the timeout.
func boundEarlyReply(call *program.Instruction) delay.Ticks {
	return findTimeoutSlack(call) + call.Timeout/earlyReplyDivisor
}

// estimateTimeoutProbability returns the probability that a call timed out, if its reply arrived lateness after the
// timeout, with the given uncertainty. Unless the run may have failed, only the slack counts before the timeout.
func (b *Builder) estimateTimeoutProbability(call *program.Instruction, lateness, uncertainty delay.Ticks) float64 {
	slack := findTimeoutSlack(call) + uncertainty
	switch excess := lateness - (call.LongestWait - call.Timeout); {
	case excess > slack+call.LongestWait/lateReplyDivisor:
		return 1
	case excess >= 0:
		width := timerUncertainty + call.LongestWait/lateWidthDivisor + uncertainty
		return 1 - float64(width)/float64(2*(width+excess))
	case lateness >= 0: // the deadline of this call is unknown
		return call.ExpiryProbability
	case -lateness > boundEarlyReply(call)+uncertainty, -lateness > slack && !b.mayFail:
		return 0
	}
	width := timerUncertainty + call.Timeout/earlyWidthDivisor + uncertainty
	return call.ExpiryProbability * float64(width) / float64(width-lateness)
}

// scoreTimeout returns the scores with which a call ended by its timeout, and by reply. That has no Source if it is absent.
func (b *Builder) scoreTimeout(at *sendInstruction, call, reply *Event) (timeoutScore, replyScore logspace.Score) {
	instruction := at.instruction
	expiry, uncertainty := call.Time+instruction.Timeout, call.Uncertainty+reply.Uncertainty
	slack := findTimeoutSlack(instruction) + uncertainty
	switch {
	case expiry-slack >= b.Window.Horizon:
		return logspace.Impossible, 0
	case reply.Source == nil && b.Beam.Exhaustive:
		return 0, 0
	case reply.Source == nil:
		return 0, logspace.Impossible
	case reply.MayBeUndelivered || reply.Origin == wire.Lost && reply.Time >= expiry-slack:
		if b.estimateTimeoutProbability(instruction, reply.Time-expiry, uncertainty) == 1 {
			return 0, logspace.Impossible
		}
		return 0, 0
	}
	probability := max(b.estimateTimeoutProbability(instruction, reply.Time-expiry, uncertainty),
		b.estimateMissInPause(at.frame, reply.Time, expiry))
	switch probability {
	case 0:
		return logspace.Impossible, 0
	case 1:
		return 0, logspace.Impossible
	}
	return logspace.Log(probability), logspace.Log(1 - probability)
}

// awaitBurst appends the states in which all calls of the burst of label have ended. Their timers fire together, so the
// replies after one cutoff are too late. Each interval between two replies that can hold it yields a state.
func (b *Builder) awaitBurst(f *frame, s *state, label *Label, result []state) []state {
	leader, call := &b.Window.Events[label.Event], label.Instruction
	label.Latest = delay.MaxTicks
	if call.Timeout == 0 {
		result = b.addAssumedBurstTimeouts(s, label, result)
	}
	if leader.HasUniformOutcome() || call.Timeout == 0 || call.FindOutcome(program.Timeout) == nil {
		return b.addBurstSuccessor(result, s, label, false)
	}
	expiry := leader.Time + call.Timeout
	replyTimes := make([]delay.Ticks, 0, 16)
	for member := label.Event; member != assign.None; member = b.Window.Events[member].Next {
		if reply := b.Window.Events[member].Partner; reply != assign.None {
			replyTimes = append(replyTimes, b.Window.Events[reply].Time)
		}
	}
	slices.Sort(replyTimes)
	mayDropReplies := b.mayDropReplies(label)
	earlierProbability := 0.0
	for _, time := range append(replyTimes, delay.MaxTicks) {
		probability := b.estimateTimeoutProbability(call, min(time, expiry+2*call.LongestWait+delay.Millisecond)-expiry, leader.Uncertainty)
		if b.mayFail && time <= expiry {
			probability = max(probability, b.estimateMissInPause(f, time, expiry)*pausedBurstShare)
		}
		if probability <= earlierProbability {
			continue
		}
		variant, variantLabel := *s, *label
		variant.addScore(logspace.Log(probability - earlierProbability))
		variantLabel.Latest, earlierProbability = time-1, probability
		if mayDropReplies {
			result = b.addBurstSuccessor(result, new(variant), new(variantLabel), true)
		}
		result = b.addBurstSuccessor(result, &variant, &variantLabel, false)
	}
	return result
}

func (b *Builder) addBurstSuccessor(result []state, s *state, label *Label, dropsReplies bool) []state {
	if !b.consumeBurst(s, label, dropsReplies) {
		return result
	}
	return b.addSuccessor(result, s, label.Event, label)
}
