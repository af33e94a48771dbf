// Package cases runs the script of each open bug on the unchanged programs. A script exits with 1 if its bug shows, with 0 if the promise
// holds, and with 2 if its set-up failed. It is beside this file, or else in ../shared/cases, whose libraries all of them use.
package cases

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/testbed"
)

const (
	projectRoot     = "../.."
	sharedDirectory = "../shared/cases" // from projectRoot
	scriptTimeout   = 8 * time.Minute
	raceTimeout     = 150 * time.Second
)

// openCase is a script that shows an open bug.
type openCase struct {
	bug  string // the name among the known issues
	name string // the directory of the script
	// isRace marks a script that runs processes in real time. On a busy machine its bug may not occur, or its trigger may come too late.
	isRace bool
}

func TestScriptsOfOpenBugs(t *testing.T) {
	if _, err := os.Stat(filepath.Join(projectRoot, sharedDirectory)); err != nil {
		t.Skip("../shared is absent")
	} else if os.Geteuid() != 0 {
		t.Skip("the scripts need root, for their network namespaces")
	}
	environment := append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	for _, name := range []string{"kilntrace", "kilnsim"} {
		program, err := testbed.BuildProgram(t.Context(), name, t.TempDir())
		testutil.NoError(t, err)
		environment = append(environment, strings.ToUpper(name)+"="+string(program))
	}
	for _, open := range openCases {
		t.Run(open.name, func(t *testing.T) {
			t.Parallel()
			timeout := scriptTimeout
			if open.isRace {
				timeout = raceTimeout
			}
			status, output := runScript(t, open.name, environment, timeout)
			if status > 1 && !open.isRace {
				t.Fatalf("the set-up failed:\n%s", output)
			} else if status > 1 {
				t.Logf("the set-up of a race failed, so the script shows nothing:\n%s", output)
				return
			}
			check := func(t testing.TB) {
				if status != 0 {
					t.Error(output[max(0, len(output)-500):])
				}
			}
			if open.isRace {
				testutil.AllowFailure(t, open.bug, check)
			} else {
				testutil.ExpectFailure(t, open.bug, check)
			}
		})
	}
}

// runScript runs a case in its own network and process namespaces, so that it reaches no other program, and leaves none behind.
func runScript(t *testing.T, name string, environment []string, timeout time.Duration) (status int, output string) {
	script := filepath.Join(sharedDirectory, name, "reproduce")
	if _, err := os.Stat(name); err == nil {
		script = filepath.Join("tests/cases", name, "reproduce.py")
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up && python3 "$0"`, script)
	command.Dir, command.Env = projectRoot, environment
	data, err := command.CombinedOutput()
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch output = string(data); {
	case err == nil:
		return 0, output
	case hasExited && exit.ExitCode() == 1 && !strings.Contains(output, "Traceback (most recent call last)"):
		return 1, output
	}
	return 2, output + err.Error()
}

func TestReadmeListsEachOpenBug(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(projectRoot, "README.md"))
	testutil.NoError(t, err)
	for _, open := range openCases {
		if !strings.Contains(string(readme), "| "+open.bug+" |") {
			t.Errorf("the known issues of README.md lack %s, the bug of %s", open.bug, open.name)
		}
	}
}
