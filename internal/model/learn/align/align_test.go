package align_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/learntest"
)

// TestAlignment prints each message as STEP[ITEM]:OUTCOME, where STEP counts the message steps from 1.
func TestAlignment(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) []string {
		steps := slices.DeleteFunc(slices.Collect(model.WalkSteps(c.Rule.Steps)), func(step *model.Step) bool { return !step.IsMessage() })
		result := align.NewEnvironment(c.Messages).Align(c.Rule, c.Triggers)
		lines := slices.Repeat([]string{"unparsed"}, len(result.Unparsed))
		for _, path := range result.Paths {
			var words []string
			for _, execution := range path.Executions {
				for _, message := range execution.Messages {
					word := fmt.Sprint(1 + slices.Index(steps, execution.Step))
					if item, found := message.FindField("item"); found {
						word += fmt.Sprintf("[%d]", item)
					}
					if execution.Step.Operation == model.Call {
						word += ":" + execution.FindOutcome(message).Name
					}
					words = append(words, word)
				}
			}
			lines = append(lines, strings.Join(words, " "))
		}
		return learntest.CountLines(lines)
	})
}
