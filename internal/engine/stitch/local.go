package stitch

import (
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// findCause returns the index of the step that the step at index propagates, or infer.NoStep. A failure that its run
// does not explain is assumed to result from the last reply before it, if the protocol does not describe that reply.
func findCause(run *infer.Run, index int) int {
	step := &run.Steps[index]
	if !step.Failure || step.Cause != infer.NoStep || step.SharedCause != nil {
		return step.Cause
	}
	for index--; index > 0; index-- {
		earlier := &run.Steps[index]
		if event := earlier.Event; event == nil || event.Outbound || earlier.Kind != wire.KindReply || earlier.ReceiveTime > step.SendTime {
			continue
		} else if event.Type == wire.UnknownType && !earlier.Failure && event.Origin != wire.Lost {
			return index
		}
		break
	}
	return infer.NoStep
}

// FindLocalOrigin returns the index of the step of run at which the chain of causes from the failure at index ends.
// If the host received that step, the chain continues in the run of its sender, as it does in a trace.
func FindLocalOrigin(run *infer.Run, index int) int {
	for range run.Steps {
		cause := findCause(run, index)
		if cause == infer.NoStep {
			break
		}
		index = cause
	}
	return index
}
