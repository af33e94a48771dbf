package resource

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// presumedThreshold is the number of recent failures that a conflict of a presumed breaker needs.
const presumedThreshold = 2

// listGuards returns a presumed breaker for each call among steps, which belong to rule, that a choice just before it
// can skip with a failure reply. A test environment rarely opens a breaker, so its profile cannot show one.
func listGuards(source *model.Model, rule *model.Rule, steps []model.Step) (breakers []model.Resource) {
	for index := range steps {
		guard := &steps[index]
		precedesCall := guard.Operation == model.Choice && index+1 < len(steps) && steps[index+1].Operation == model.Call
		for position, branch := range guard.Branches {
			breakers = append(breakers, listGuards(source, rule, branch)...)
			if !precedesCall || len(branch) != 2 || !isFailureReply(source, &branch[0]) || branch[1].Operation != model.Return {
				continue
			}
			if propagatesFailures(guard, position) {
				continue
			}
			breakers = append(breakers, model.Resource{
				Name:      rule.Class + "/" + branch[0].Message,
				Kind:      model.Breaker,
				Class:     rule.Class,
				Mined:     true,
				Presumed:  true,
				Threshold: presumedThreshold,
				Conflicts: []model.ResourceUse{{
					Message: rule.Trigger,
					Outcome: branch[0].Message,
				}},
				Failures: listMissingReplies(steps[index+1].Message),
			})
		}
	}
	return breakers
}

// propagatesFailures reports whether the profile took the branch at position of choice after a failure.
func propagatesFailures(choice *model.Step, position int) bool {
	return slices.ContainsFunc(choice.Decisions, func(decision model.Decision) bool {
		return decision.Failed && decision.Counts[position] > 0
	})
}

func isFailureReply(source *model.Model, step *model.Step) bool {
	return step.Operation == model.Reply &&
		slices.ContainsFunc(source.Types, func(described wire.Type) bool { return described.Name == step.Message && described.Failure })
}

// permitsBreaker sets the statistics of breaker, and reports whether the profile has no conflict that contradicts it.
func (h history) permitsBreaker(breaker *model.Resource) bool {
	replay := h.replayBreaker(breaker)
	return breaker.ConflictCount == 0 ||
		breaker.ExplainedCount*100 >= breaker.ConflictCount*minExplainedPercent && replay.weighEvidence(breaker.Age) > 0
}
