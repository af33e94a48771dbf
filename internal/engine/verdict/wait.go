package verdict

import (
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/wire"
)

// MeasureWait returns for how long run has waited at most for the reply to its call at index: until its next message that depends on
// that reply, or else until its own reply, or for maxActivation if it has sent none. It returns 0 if the run does not show that, or has
// continued without the reply.
func MeasureWait(run *infer.Run, index int, maxActivation int64) int64 {
	call, reply := run.Steps[index].Event, findReply(run, index)
	if run.Steps[index].TimedOut || reply == nil {
		return 0
	} else if reply.Origin != wire.Lost {
		return max(reply.Time-call.Time, 1)
	}
	for _, step := range run.Steps {
		if step.Event != nil && step.Event.Outbound && step.Rule != infer.UnmodeledRule && followsEvent(run, &step, reply) {
			return max(step.Event.Time+step.Event.Uncertainty-call.Time, 1)
		}
	}
	if !hasCallTrigger(run) {
		return 0
	}
	switch own := findReply(run, 0); {
	case own == nil:
		return maxActivation
	case own.Origin != wire.Lost && own.Time > reply.Time-reply.Uncertainty:
		return max(own.Time-call.Time, 1)
	}
	return 0
}

func hasCallTrigger(run *infer.Run) bool {
	trigger := run.Steps[0].Event
	return trigger != nil && !trigger.Outbound && trigger.Kind == wire.KindCall
}

// MeasureNestedWait is MeasureWait for the run of a callee whose caller has no tap. That run still waits if one of its own calls has no
// reply, or gets it long after the loss that is assumed to hold the reply to the call at index.
func MeasureNestedWait(run *infer.Run, index int, maxActivation int64) (wait int64) {
	call, assumed := run.Steps[index].Event, findReply(run, index)
	for position, step := range run.Steps {
		if assumed == nil || step.Event == nil || !step.Event.Outbound || step.Kind != wire.KindCall || step.Event.Origin == wire.Lost {
			continue
		}
		if reply := findReply(run, position); reply == nil {
			return maxActivation
		} else if reply.Time > assumed.Time+assumed.Uncertainty+ledger.PromptDelay {
			wait = max(wait, reply.Time+ledger.SettleDelay-call.Time)
		}
	}
	return wait
}

// findReply returns the reply that run has for its call at index, or nil.
func findReply(run *infer.Run, index int) *wire.Event {
	for position := index + 1; position < len(run.Steps); position++ {
		if step := &run.Steps[position]; step.Parent == index && step.Kind == wire.KindReply && step.Event != nil {
			return step.Event
		}
	}
	return nil
}
