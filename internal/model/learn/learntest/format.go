package learntest

import (
	"fmt"
	"strings"

	"kilntrace/internal/model"
)

// FormatSteps abbreviates steps, without the choices and loops that the profile never used.
func FormatSteps(steps []model.Step) string {
	var words []string
	for _, step := range steps {
		isUsed := false
		for _, decision := range step.Decisions {
			isUsed = isUsed || decision.Counts[len(decision.Counts)-1] > 0
		}
		if len(step.Decisions) > 0 && !isUsed {
			words = append(words, FormatSteps(step.Branches[0]))
		} else {
			words = append(words, formatStep(step))
		}
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func formatStep(step model.Step) string {
	word := step.Message + step.To
	if !step.IsMessage() {
		word = string(step.Operation)
	}
	if step.FanoutAll {
		word += "*"
	}
	if limit := step.Timeout/1_000_000 + int64(step.MaxIterations); limit > 0 {
		word += fmt.Sprint(limit)
	}
	for _, branch := range step.Cases {
		word += "{" + branch.When + ": " + FormatSteps(branch.Steps) + "}"
	}
	for _, branch := range step.Branches {
		word += "[" + FormatSteps(branch) + "]"
	}
	return word
}
