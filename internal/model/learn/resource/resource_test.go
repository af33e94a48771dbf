package resource_test

import (
	"fmt"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/learntest"
	"kilntrace/internal/model/learn/mine"
	"kilntrace/internal/model/learn/resource"
)

func TestMinedResources(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) (lines []string) {
		environment := align.NewEnvironment(c.Messages)
		c.Rule.Steps = mine.DiscoverSteps(environment, c.Triggers, mine.InferTimeouts(c.Triggers, nil))
		for _, r := range resource.Learn(nil, [][]align.Path{environment.Align(c.Rule, c.Triggers).Paths}) {
			details := fmt.Sprintf("key %q owner %q releases %v", r.KeyField, r.OwnerField, r.Releases)
			if r.Kind == model.Breaker {
				details = fmt.Sprintf("threshold %d of %d outcomes", r.Threshold, len(r.Failures))
			}
			lines = append(lines, fmt.Sprintf("%s %s conflict %v explains %d of %d", r.Kind, details, r.Conflicts[0], r.ExplainedCount, r.ConflictCount))
		}
		return append(lines, "end")
	})
}
