// Package kilnsim tests the demo and the benchmarks as a user runs them, with both executables side by side.
package kilnsim

import (
	"context"
	"log"
	"os"
	"regexp"
	"testing"

	"kilntrace/internal/sim/testbed"
)

var kilnsim testbed.Program

func TestMain(m *testing.M) {
	workspace, err := testbed.OpenWorkspace(context.Background(), "", "")
	if err == nil {
		defer workspace.Close()
		kilnsim, err = testbed.BuildProgram(context.Background(), "kilnsim", workspace.Directory)
	}
	if err != nil {
		log.Panic(err)
	}
	m.Run()
}

// runKilnsim returns the standard output and error. It fails unless kilnsim succeeds and leaves nothing behind.
func runKilnsim(t *testing.T, args ...string) string {
	t.Helper()
	command := kilnsim.NewCommand(args...)
	temporaryDirectory := t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	if err == nil {
		err = checkCleanup(temporaryDirectory)
	}
	if err != nil {
		t.Fatalf("kilnsim %v: %v\n%s", args, err, output)
	}
	return string(output)
}

func requirePatterns(t *testing.T, output string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Fatalf("expected %q in\n%s", pattern, output)
		}
	}
}
