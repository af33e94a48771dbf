package learn

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
)

// countSoleFailures fills model.Outcome.SoleCount and ToleratedCount. The context of a decision after a parallel step does not say which of
// its calls failed, so only these counts tell an optional call from a mandatory one.
func countSoleFailures(paths []align.Path) {
	soleCounts, toleratedCounts := map[*model.Outcome]int{}, map[*model.Outcome]int{}
	for _, path := range paths {
		if outcome := findSoleFailure(path); outcome != nil {
			soleCounts[outcome]++
			if !slices.ContainsFunc(path.Trigger.Children, func(message *profile.Message) bool { return message.Failure }) {
				toleratedCounts[outcome]++
			}
		}
	}
	for outcome, count := range soleCounts {
		if len(toleratedCounts) > 0 {
			outcome.SoleCount, outcome.ToleratedCount = count, toleratedCounts[outcome]
		}
	}
}

// findSoleFailure returns the outcome of the only failed call of path, if that is in a parallel step and is not repeated. Otherwise it returns nil.
func findSoleFailure(path align.Path) (sole *model.Outcome) {
	var failed *profile.Message
	var failureTime int64
	for _, execution := range path.Executions {
		for _, call := range execution.Messages {
			if execution.Step.Operation != model.Call {
				continue
			}
			outcome := execution.FindOutcome(call)
			hasFailed := outcome.IsFailure(call)
			if failed != nil && (hasFailed || call.Type == failed.Type && call.SendTime >= failureTime) ||
				hasFailed && !execution.InParallel {
				return nil
			}
			if hasFailed {
				failed, failureTime, sole = call, outcome.Time, execution.Step.FindOutcome(outcome.Name)
			}
		}
	}
	return sole
}
