// Package causes runs the command on the inputs that shared/cases generates for each known class of wrong causes.
package causes

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/testbed"
)

const casesDirectory = "../../../shared/cases"

// expectation holds regular expressions: the number of matches that each must have in an output.
type expectation map[string]int

func (e expectation) checkOutput(t *testing.T, output string) {
	t.Helper()
	for pattern, expected := range e {
		if actual := len(regexp.MustCompile("(?m)"+pattern).FindAllString(output, -1)); actual != expected {
			t.Errorf("%q matches %d times, expected %d, in:\n%.3000s", pattern, actual, expected, output)
		}
	}
}

// runCommand returns the output of a command in directory. A partial answer is no error.
func runCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if exit, isExit := errors.AsType[*exec.ExitError](err); err != nil && (!isExit || exit.ExitCode() != 3) {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func TestKnownClassesOfWrongCauses(t *testing.T) {
	cases, err := filepath.Abs(casesDirectory)
	testutil.NoError(t, err)
	if _, err := os.Stat(cases); err != nil {
		t.Skip("../shared is absent")
	}
	program, err := testbed.BuildProgram(context.Background(), "kilntrace", t.TempDir())
	testutil.NoError(t, err)
	kilntrace := string(program)

	for name, expected := range map[string]expectation{
		"cause-confidence": {
			`^Cause: Refused .*\n +observed, confidence 0\.[56]\d\d, UNCERTAIN`: 1,
			`^ +0\.[34]\d\d  Conflict from Locks`:                               1,
		},
		"false-timeout":     {`^Cause: `: 40, `^Cause: Conflict from Locks`: 40},
		"queue-wait":        {`├ Front → Store  Read`: 2, `\[unmodeled\]`: 0},
		"work-after-reply":  {`1000 activations\]\n +1\. reply Done .*\n +2\. send Audit.*\n\n`: 1},
		"single-flight":     {`^Cause: `: 2, `^Cause: ReadFailed from Store`: 2, `^Why: +this request waited for a call of Set`: 1},
		"moved-component":   {`^Cause: Conflict from Locks on b to Front on a\n +observed`: 1, `○ inferred`: 0},
		"invented-timeout":  {`on timeout at `: 1, `on timeout at 100ms`: 1},
		"recovered-timeout": {`^Cause: `: 1, `^Cause: MoveFailed .*\n +observed, confidence (0\.99|1\.0)`: 1, `TIMEOUT \(recovered\)`: 1},
		"failover":          {`^Cause: ReadFailed from Store on c to Front on a`: 1, `Store ran on c; its primary host is b`: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected.checkOutput(t,
				runCommand(t, t.TempDir(), "python3", filepath.Join(cases, "causes/reproduce.py"), kilntrace, ".", name))
		})
	}

	explainFailures := func(t *testing.T, site, profile, start, end string) string {
		model := filepath.Join(t.TempDir(), "site.model")
		runCommand(t, site, kilntrace, "model", "build", "--protocol", "protocol.yaml", "--deployment",
			"deployment.yaml", "--profile", profile, "--output", model)
		return runCommand(t, site, kilntrace, "explain", "--model", model, "--captures", "captures", "--start", start,
			"--end", end, "--type", "ServerError")
	}
	t.Run("dead-backend", func(t *testing.T) {
		t.Parallel()
		output := explainFailures(t, filepath.Join(cases, "inputs/dead-backend"), "traces.json.gz",
			"2027-01-08T10:07:39Z", "2027-01-08T10:07:42Z")
		expectation{
			`^Cause: `: 5,
			`^Cause: GetTrain from gateway on app-1 to timetable on app-2 was not sent: the connection was refused`: 5,
		}.checkOutput(t, output)
	})
	t.Run("dead-backend with drafted descriptions", func(t *testing.T) {
		t.Parallel()
		inputs, site := filepath.Join(cases, "inputs/dead-backend"), t.TempDir()
		testutil.NoError(t, os.Symlink(filepath.Join(inputs, "captures"), filepath.Join(site, "captures")))
		profile := filepath.Join(inputs, "traces.json.gz")
		runCommand(t, site, kilntrace, "model", "draft", "--captures", "captures", "--profile", profile, "--output", ".")
		runCommand(t, site, kilntrace, "model", "build", "--protocol", "protocol.yaml", "--deployment", "deployment.yaml", "--profile", profile, "--output", "model")
		output := runCommand(t, site, kilntrace, "explain", "--model", "model", "--captures", "captures",
			"--start", "2027-01-08T10:07:39Z", "--end", "2027-01-08T10:07:42Z", "--type", "BadGateway")
		expectation{`^Cause: `: 5, `^Cause: Get\w+ from gateway on app-1 to timetable on app-2 was not sent: the connection was refused`: 5}.checkOutput(t, output)
	})
	for mode, cause := range map[string]string{
		"refused":   `GetTrain .* the connection was refused`,
		"blackhole": `GetTrain .* the connection attempt was never answered`,
		"reset":     `GetTrain .* was ended without a reply`,
		"teapot":    `unknown from timetable .*\n.*UNCERTAIN`,
	} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			site := t.TempDir()
			runCommand(t, site, "python3", filepath.Join(cases, "inputs/httpsite.py"), ".", "--mode", mode, "--churn", "--seconds", "12")
			output := explainFailures(t, site, "traces.json", "2027-01-08T00:00:04Z", "2027-01-08T00:00:09Z")
			expectation{`^Cause: `: 1, `^Cause: ` + cause: 1}.checkOutput(t, output)
		})
	}
}
