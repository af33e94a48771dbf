package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture/capturetest"
)

func TestOutagesOnKernelTCPNameTheBlockedCall(t *testing.T) {
	const partialStatus = 3
	directory, modelPath := filepath.Join(capturetest.FindShared(t, "cases"), "outage"), filepath.Join(t.TempDir(), "site.model")
	runFieldCommand(t, []string{
		"model", "build", "--protocol", filepath.Join(directory, "protocol.yaml"), "--deployment", filepath.Join(directory, "deployment.yaml"),
		"--structure", filepath.Join(directory, "structure.yaml"), "--profile", filepath.Join(directory, "profile.jsonl.gz"), "--output", modelPath,
	}, 0)
	for _, test := range []struct {
		captures    string
		status      trace.Status
		traceCount  int
		causeCounts map[string]int
		why         string
	}{
		{"healthy", trace.Complete, 137, map[string]int{"observed Refused from locks": 7}, ""},
		{"process-paused", trace.Complete, 136, map[string]int{"observed Refused from locks": 4, "observed CheckLock from gateway, back stalled": 53},
			"locks on back received CheckLock"},
		{"host-dies", trace.Partial, 137, map[string]int{
			"observed Refused from locks":                          1,
			"observed CheckLock from gateway, back unacknowledged": 5,
			"not_sent CheckLock from gateway, back unacknowledged": 101,
		}, "back has acknowledged nothing since"},
		{"link-interrupted", trace.Complete, 137, map[string]int{
			"observed Refused from locks":                          4,
			"observed CheckLock from gateway, back unacknowledged": 56,
		}, "back acknowledged nothing from"},
	} {
		t.Run(test.captures, func(t *testing.T) {
			arguments := []string{
				"explain", "--model", modelPath, "--captures", filepath.Join(directory, test.captures),
				"--start", "2027-01-09T16:15:54Z", "--end", "2027-01-09T16:16:01Z",
			}
			if text, _ := runFieldCommand(t, arguments, 0, partialStatus); !strings.Contains(text, test.why) {
				t.Errorf("the text lacks %q", test.why)
			}
			output, _ := runFieldCommand(t, append(arguments, "--format", "json"), 0, partialStatus)
			answer, err := trace.ParseAnswer([]byte(output))
			testutil.NoError(t, err)
			causeCounts := map[string]int{}
			for index := range answer.Traces {
				current := &answer.Traces[index]
				for _, step := range current.Steps {
					if step.Kind == trace.KindCall && step.Fields["route"] != current.Steps[0].Fields["route"] {
						t.Errorf("trace of route %v holds a call of route %v", current.Steps[0].Fields["route"], step.Fields["route"])
					}
				}
				if current.Cause != nil && current.Cause.Confidence >= trace.Confident {
					causeCounts[describeOutageCause(current)]++
				}
			}
			if answer.Status != test.status || len(answer.Traces) != test.traceCount || !maps.Equal(causeCounts, test.causeCounts) {
				t.Errorf("the answer is %s with %d traces and the confident causes %v, expected %s, %d and %v",
					answer.Status, len(answer.Traces), causeCounts, test.status, test.traceCount, test.causeCounts)
			}
		})
	}
}

func describeOutageCause(current *trace.Trace) string {
	var message trace.Reference
	var blocked *trace.Blocked
	if origin := trace.NewTree(current).ByID[current.Cause.Step]; origin.Step != nil {
		message, blocked = trace.NewReference(origin.Step), origin.Step.Blocked
	} else {
		message, blocked = trace.NewGapReference(origin.Gap), origin.Gap.Blocked
	}
	description := fmt.Sprintf("%s %s from %s", message.Label, message.Type, message.From)
	if blocked != nil {
		description += fmt.Sprintf(", %s %s", blocked.Host, blocked.Reason)
	}
	return description
}
