package dataflow_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/dataflow"
	"kilntrace/internal/model/learn/learntest"
)

// TestBindings prints one line for each binding with a variable, a key or stated values.
func TestBindings(t *testing.T) {
	learntest.RunCases(t, "testdata/cases.txt", func(c *learntest.Case) (lines []string) {
		for step := range model.WalkSteps(c.Rule.Steps) {
			if step.Operation == model.Call {
				step.Outcomes = []model.Outcome{{Reply: "Error"}, {Reply: "Ok"}}
			}
		}
		rules := []model.Rule{*c.Rule}
		paths := align.NewEnvironment(c.Messages).Align(&rules[0], c.Triggers).Paths
		dataflow.Learn(rules, [][]align.Path{paths}, c.Types, c.Messages, nil)
		addLines := func(message string, bindings []model.Binding) {
			for _, binding := range bindings {
				if text := formatBinding(binding); text != "" {
					lines = append(lines, message+"."+binding.Field+text)
				}
			}
		}
		addLines("Start", rules[0].TriggerFields)
		for step := range model.WalkSteps(rules[0].Steps) {
			addLines(step.Message, step.Fields)
			for _, outcome := range step.Outcomes {
				addLines(outcome.Reply, outcome.Fields)
			}
		}
		return append(lines, "end")
	})
}

func formatBinding(binding model.Binding) (text string) {
	if binding.Variable != 0 {
		text += fmt.Sprintf(" variable %d", binding.Variable)
	}
	if binding.Trials > 0 {
		text += fmt.Sprintf(" in %d of %d", binding.Matches, binding.Trials)
	}
	if binding.Fresh {
		text += " fresh"
	}
	if binding.Key != 0 {
		text += fmt.Sprintf(" key %d to %v", binding.Key, slices.Sorted(maps.Values(binding.Lookup)))
	}
	if len(binding.Stated) > 0 {
		text += fmt.Sprint(" stated ", binding.Stated)
	}
	return text
}
