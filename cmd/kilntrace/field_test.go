package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/packets/capture/capturetest"
)

// fieldExpectation is the content of the expected.json of a field input.
type fieldExpectation struct {
	BuildFlags         []string          `json:"build_flags"`
	ExplainFlags       []string          `json:"explain_flags"`
	Traces             []string          `json:"traces"`
	Causes             []string          `json:"causes"` // by trace; empty if it has no cause
	RulesContain       []string          `json:"rules_contain"`
	RulesLack          []string          `json:"rules_lack"`
	PartialSuffices    bool              `json:"partial_suffices"`
	LossReportSuffices bool              `json:"loss_report_suffices"`
	ErrorSuffices      bool              `json:"error_suffices"`
	Environment        map[string]string `json:"environment"`
	WarningSuffices    bool              `json:"warning_suffices"`
}

// runFieldCommand returns the standard output and error of a command that must exit with one of statuses.
func runFieldCommand(t testing.TB, arguments []string, statuses ...int) (output, errorOutput string) {
	var stdout, stderr strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	if status := cli.Execute(root); !slices.Contains(statuses, status) {
		t.Fatalf("%q exits with status %d: %s", arguments, status, &stderr)
	}
	return stdout.String(), stderr.String()
}

func TestFieldInputsGiveTheirExpectedResults(t *testing.T) {
	var paths []string
	for _, set := range []string{"field*", "everyday"} {
		matches, err := filepath.Glob(filepath.Join(capturetest.FindShared(t, "cases"), set, "*", "expected.json"))
		testutil.NoError(t, err)
		paths = append(paths, matches...)
	}
	if len(paths) < 72 {
		t.Fatalf("found %d inputs, expected at least 72", len(paths))
	}
	for _, path := range paths {
		directory := filepath.Dir(path)
		t.Run(filepath.Base(directory), func(t *testing.T) {
			text, err := os.ReadFile(path)
			testutil.NoError(t, err)
			var expected fieldExpectation
			testutil.NoError(t, json.Unmarshal(text, &expected))
			if !hasEnvironment(expected.Environment) {
				rerunWithEnvironment(t, expected.Environment)
			} else {
				checkFieldInput(t, directory, &expected)
			}
		})
	}
}

func hasEnvironment(variables map[string]string) bool {
	for name, value := range variables {
		if os.Getenv(name) != value {
			return false
		}
	}
	return true
}

// rerunWithEnvironment runs t in a new process, since a process reads its time zone only once.
func rerunWithEnvironment(t *testing.T, variables map[string]string) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = os.Environ()
	for name, value := range variables {
		command.Env = append(command.Env, name+"="+value)
	}
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Fatalf("error %v with the environment %v:\n%s", err, variables, output)
	}
}

func checkFieldInput(t testing.TB, directory string, expected *fieldExpectation) {
	directory, err := filepath.Abs(directory)
	testutil.NoError(t, err)
	t.Chdir(directory) // the flags name files in it
	profiles, err := filepath.Glob(filepath.Join(directory, "profile.*"))
	testutil.NoError(t, err)
	modelPath := filepath.Join(t.TempDir(), "site.model")
	_, warnings := runFieldCommand(t, slices.Concat([]string{
		"model", "build", "--protocol", filepath.Join(directory, "protocol.yaml"),
		"--deployment", filepath.Join(directory, "deployment.yaml"), "--output", modelPath, "--profile",
	}, profiles, expected.BuildFlags), 0)
	if expected.Traces != nil {
		checkFieldAnswer(t, modelPath, filepath.Join(directory, "captures"), expected)
	} else if !expected.WarningSuffices || !strings.Contains(warnings, "warning:") {
		checkFieldRules(t, modelPath, expected)
	}
}

func checkFieldRules(t testing.TB, modelPath string, expected *fieldExpectation) {
	rules, _ := runFieldCommand(t, []string{"model", "show", modelPath}, 0)
	for _, text := range slices.Concat(expected.RulesContain, expected.RulesLack) {
		if isExpected := slices.Contains(expected.RulesContain, text); strings.Contains(rules, text) != isExpected {
			t.Errorf("the presence of %q is not %t in\n%s", text, isExpected, rules)
		}
	}
}

func checkFieldAnswer(t testing.TB, modelPath, captureDirectory string, expected *fieldExpectation) {
	const inputStatus, partialStatus = 2, 3
	arguments := slices.Concat([]string{
		"explain", "--model", modelPath, "--captures", captureDirectory, "--format", "json",
	}, expected.ExplainFlags)
	statuses := []int{0, partialStatus}
	if expected.ErrorSuffices {
		statuses = append(statuses, inputStatus)
	}
	output, errorOutput := runFieldCommand(t, arguments, statuses...)
	if expected.ErrorSuffices && output == "" && errorOutput != "" {
		return
	}
	var answer trace.Answer
	testutil.NoError(t, json.Unmarshal([]byte(output), &answer))
	reportsLoss := slices.ContainsFunc(answer.Traces, func(explained trace.Trace) bool {
		return len(explained.Gaps)+len(explained.PossibleLoss) > 0
	})
	if expected.PartialSuffices && answer.Status == trace.Partial || expected.LossReportSuffices && reportsLoss {
		return
	}
	var actual, causes []string
	for _, explained := range answer.Traces {
		actual = append(actual, formatObservedSteps(explained))
		causes = append(causes, formatCause(explained))
	}
	if answer.Status != trace.Complete || !slices.Equal(actual, expected.Traces) {
		t.Errorf("answer is %s (missing %v) with the traces\n%q, expected\n%q", answer.Status, answer.Missing, actual, expected.Traces)
	}
	if expected.Causes != nil && !slices.Equal(causes, expected.Causes) {
		t.Errorf("the causes are %q, expected %q", causes, expected.Causes)
	}
}

// formatCause returns the form of expected.json, or the id of a cause that is a gap.
func formatCause(explained trace.Trace) string {
	if explained.Cause == nil {
		return ""
	}
	for _, step := range explained.Steps {
		if step.ID == explained.Cause.Step {
			return formatObservedSteps(trace.Trace{Steps: []trace.Step{step}}) + " from " + step.From
		}
	}
	return explained.Cause.Step
}

// formatObservedSteps returns the form of expected.json, with any outcome or gap added.
func formatObservedSteps(explained trace.Trace) string {
	var words []string
	for _, step := range explained.Steps {
		var values []string
		for _, name := range slices.Sorted(maps.Keys(step.Fields)) {
			values = append(values, fmt.Sprint(step.Fields[name]))
		}
		if step.Label == trace.Observed && len(values) > 0 {
			words = append(words, step.Type+"("+strings.Join(values, ", ")+")")
		} else if step.Label == trace.Observed {
			words = append(words, step.Type)
		}
		if step.Outcome != "" && step.Label == trace.Observed {
			words[len(words)-1] += "!" + step.Outcome
		} else if step.Outcome != "" {
			words = append(words, step.Outcome)
		}
	}
	for _, gap := range explained.Gaps {
		words = append(words, gap.Reason)
	}
	return strings.Join(words, " ")
}
