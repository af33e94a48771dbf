package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A handler can fail at the first failure of a fanout, and leave its other calls open. Only a run whose captured reply is a failure has these paths.

// mayLeaveCallsOpen reports whether call is a fanout that the run need not await. A structure states that it does, so only the last
// search of a run without a plausible path doubts that.
func (b *Builder) mayLeaveCallsOpen(call *program.Instruction) bool {
	return call.FanoutAll && (call.IsMined || b.Beam.AssumesWaits) && b.hasFailureReply()
}

// exitPolicy says which states decide at a choice with program.Instruction.IsAssumedExit. The others pass it at no cost.
type exitPolicy uint8

const (
	scoreExits       exitPolicy = iota // all, since the profile shows another exit from the fork
	exitAfterFailure                   // those for which hasJustReceivedFailure holds
	skipExits                          // none, since the fork is awaited
)

// hasJustReceivedFailure reports whether the latest call of s failed other than by a timeout, at a packet that the run's reply directly follows.
func (b *Builder) hasJustReceivedFailure(s *state) bool {
	return s.previous != program.Timeout && b.Window.Library.IsFailureOutcome(s.previous) && s.clock[0].anchor > b.Window.Events[b.reply].Time-maxReorder
}

// followsReceivedFailure reports whether the run's reply is a failure that directly follows a received one. Without that sign, an exit
// that the profile lacks would fit any failure after a wait.
func (b *Builder) followsReceivedFailure() bool {
	return b.hasFailureReply() && b.Window.followsReceivedFailure(b.reply)
}

// followsReceivedFailure reports whether the event sent directly follows a received failure reply.
func (w *Window) followsReceivedFailure(sent int32) bool {
	events := w.Events
	for index := sent - 1; index >= 0 && events[index].Time > events[sent].Time-maxReorder; index-- {
		if event := &events[index]; !event.IsOutbound && event.Kind == wire.KindReply && (event.IsFailure || event.IsConnectionFailure()) {
			return true
		}
	}
	return false
}

// outlastsReply reports whether call is open when the run replies.
func (b *Builder) outlastsReply(call *Event) bool {
	return call.Partner == assign.None || b.Window.Events[call.Partner].Time > b.Window.Events[b.reply].Time
}

// findEarlyFailure returns the first failure reply to the burst of label that the run's own failure reply directly follows while another call of the
// burst is open, as with Promise.all. Otherwise it returns nil.
func (b *Builder) findEarlyFailure(s *state, label *Label) (failure *Event) {
	if !s.bounded || !b.mayLeaveCallsOpen(label.Instruction) {
		return nil
	}
	isOutlasted, replyTime := false, b.Window.Events[b.reply].Time
	for member := label.Event; member != assign.None; member = b.Window.Events[member].Next {
		call := &b.Window.Events[member]
		if b.outlastsReply(call) {
			isOutlasted = true
		} else if reply := &b.Window.Events[call.Partner]; reply.IsFailure && reply.Time > replyTime-maxReorder && (failure == nil || reply.Time < failure.Time) {
			failure = reply
		}
	}
	if !isOutlasted {
		return nil
	}
	return failure
}

// addUnawaitedCall appends the state in which the run does not await the call of label, if that is of a fanout and outlasts its failure reply.
func (b *Builder) addUnawaitedCall(call *program.Instruction, s *state, label *Label, result []state) []state {
	if !b.mayLeaveCallsOpen(call) || s.fork == 0 || !s.bounded || !b.outlastsReply(&b.Window.Events[label.FindCall()]) {
		return result
	}
	unawaited := *s
	if !s.hasUnawaitedCall {
		unawaited.addScore(earlyExitScore)
	}
	unawaited.hasUnawaitedCall = true
	return b.addSuccessor(result, &unawaited, label.Event, new(*label))
}

// endEarlyFanout drops the states that have left a call of their fanout open although none of its calls has failed.
func (b *Builder) endEarlyFanout(states []state) []state {
	if !b.hasFailureReply() {
		return states
	}
	return keepStates(states, func(s *state) bool {
		// The calls of a fanout time out together.
		isKept := !s.hasUnawaitedCall || s.previous != program.Timeout && b.Window.Library.IsFailureOutcome(s.previous)
		s.hasUnawaitedCall = false
		return isKept
	})
}
