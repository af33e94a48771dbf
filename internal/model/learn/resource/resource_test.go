package resource_test

import (
	"fmt"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/learntest"
	"kilntrace/internal/model/learn/mine"
	"kilntrace/internal/model/learn/resource"
	"kilntrace/internal/model/wire"
)

func TestMinedResources(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) (lines []string) {
		environment := align.NewEnvironment(c.Messages)
		c.Rule.Steps = mine.DiscoverSteps(environment, c.Triggers, mine.InferTimeouts(c.Triggers, nil))
		for _, r := range resource.Learn(nil, &model.Model{}, [][]align.Path{environment.Align(c.Rule, c.Triggers).Paths}) {
			details := fmt.Sprintf("key %q owner %q releases %v", r.KeyField, r.OwnerField, r.Releases)
			if r.Kind == model.Breaker {
				details = fmt.Sprintf("threshold %d of %d outcomes", r.Threshold, len(r.Failures))
			}
			lines = append(lines, fmt.Sprintf("%s %s conflict %v explains %d of %d",
				r.Kind, details, r.Conflicts[0], r.ExplainedCount, r.ConflictCount))
		}
		return append(lines, "end")
	})
}

func TestGuardOfACallIsAPresumedBreakerUnlessTheProfileContradictsIt(t *testing.T) {
	learntest.RunCases(t, "testdata/guards.txt", func(c *learntest.Case) (lines []string) {
		c.Rule.Steps = []model.Step{
			{
				Operation: model.Choice,
				Branches:  [][]model.Step{{}, {{Operation: model.Reply, Message: "Refused"}, {Operation: model.Return}}},
			},
			{Operation: model.Call, Message: "Ask", To: "A"},
			{Operation: model.Reply, Message: "Done"},
		}
		source := &model.Model{Rules: []model.Rule{*c.Rule}, Types: []wire.Type{{Name: "Refused", Failure: true}}}
		for _, r := range resource.Learn(nil, source, [][]align.Path{align.NewEnvironment(c.Messages).Align(c.Rule, c.Triggers).Paths}) {
			lines = append(lines, fmt.Sprintf("%s presumed %t: %s guards %s",
				r.Kind, r.Presumed, r.Conflicts[0].Outcome, r.Failures[0].Message))
		}
		return append(lines, "end")
	})
}
