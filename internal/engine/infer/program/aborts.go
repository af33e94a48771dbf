package program

import (
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
)

// setHiddenAborts sets Instruction.HiddenAbort. An application that aborts some calls in its profile can abort any, and a hidden abort
// leaves the same packets as a hidden failure reply.
func (l *Library) setHiddenAborts() {
	abortCount, callCount := 0, 1
	for _, rule := range l.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			for _, outcome := range step.Outcomes {
				if callCount += outcome.Count; outcome.Reply == model.AbortedOutcome {
					abortCount += outcome.Count
				}
			}
		}
	}
	for _, handler := range l.ruleHandlers {
		for _, call := range handler.Messages {
			call.HiddenAbort = call.FindOutcome(Aborted)
			if call.HiddenAbort == nil && call.Operation == Call {
				assumed := call.Aborts[0]
				if assumed.Score = logspace.Impossible; abortCount > 0 {
					assumed.Score = logspace.Log(float64(abortCount) / float64(callCount))
				}
				call.HiddenAbort = &assumed
			}
		}
	}
}
