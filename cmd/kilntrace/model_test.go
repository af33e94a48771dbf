package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/frontend/cli"
)

func TestModelCommandsOnTheSampleWorkload(t *testing.T) {
	const sample = "../../../shared/workloads/sample/"
	if _, err := os.Stat(sample); err != nil {
		t.Skipf("shared workload is absent: %v", err)
	}
	modelPath := filepath.Join(t.TempDir(), "site.model")
	build := []string{
		"build", "--protocol", sample + "protocol.yaml", "--deployment", sample + "deployment.yaml",
		"--structure", sample + "structure.yaml", "--profile", sample + "profile.jsonl", "--output", modelPath,
	}
	check := []string{"check", "--model", modelPath, "--captures", sample + "captures"}
	// In order: the failed builds must leave the first model intact.
	for _, test := range []struct {
		base, extra    []string
		expectedStatus int
		expectedText   string
	}{
		{build, nil, 0, "11 rules (1 mined)"},
		{build, []string{"--max-activation", "2h"}, 2, "--max-activation 2h"},
		{build, []string{"absent.jsonl"}, 2, "absent.jsonl"},
		{build, []string{"--profile", modelPath}, 2, "would replace the input"},
		{nil, []string{"show", modelPath, "--unexercised"}, 0, "DoorUnit/OpenDoor/1: the branch to reply DoorStuck"},
		{nil, []string{"show", sample + "protocol.yaml"}, 2, "not a file from 'kilntrace model build'"},
		{check, []string{"--host", "psd-006", "--format", "json"}, 0, `"rule":"Motor/RunMotor/1"`},
		{check, []string{"--host", "absent"}, 2, `--host "absent"`},
		{check, []string{"--start", "2027-01-09T00:00:00Z", "--end", "2027-01-09T00:01:00Z"}, 2,
			"2027-01-09T00:00:00.000000000Z to 2027-01-09T00:01:00"},
	} {
		var output strings.Builder
		root := newRootCommand()
		arguments := slices.Concat([]string{"model"}, test.base, test.extra)
		root.SetArgs(arguments)
		root.SetOut(&output)
		root.SetErr(&output)
		if status := cli.Execute(root); status != test.expectedStatus || !strings.Contains(output.String(), test.expectedText) {
			t.Errorf("%q: got status %d and %q, expected %d and %q", arguments, status, &output, test.expectedStatus, test.expectedText)
		}
	}
}
