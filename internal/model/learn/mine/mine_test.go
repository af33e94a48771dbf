package mine_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/learntest"
	"kilntrace/internal/model/learn/mine"
)

// TestMining mines each case without steps, and repairs the others.
func TestMining(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) []string {
		environment := align.NewEnvironment(c.Messages)
		timeouts := mine.InferTimeouts(c.Triggers, c.Rule.Steps)
		timeouts.MarkInheritedDeadlines(c.Triggers)
		if c.Rule.Mined {
			c.Rule.Steps = mine.DiscoverSteps(environment, c.Triggers, timeouts)
		} else {
			mine.Repair(environment, c.Rule, c.Triggers, environment.Align(c.Rule, c.Triggers).Unparsed, timeouts)
		}
		lines := []string{learntest.FormatSteps(c.Rule.Steps)}
		if unparsed := environment.Align(c.Rule, c.Triggers).Unparsed; len(unparsed) > 0 {
			lines = append(lines, fmt.Sprint(len(unparsed), " unparsed"))
		}
		return lines
	})
}

func TestTimeoutResolution(t *testing.T) {
	learntest.RunCases(t, "testdata/timeouts.txt", func(c *learntest.Case) (lines []string) {
		for _, timeout := range mine.InferTimeouts(c.Triggers, nil) {
			lines = append(lines, time.Duration(timeout).String())
		}
		return lines
	})
}
