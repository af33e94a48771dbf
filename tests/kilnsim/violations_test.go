package kilnsim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// limitProcessors saves the processor time that the Go runtime spends on many idle processors. Answers do not depend on it.
func limitProcessors(t *testing.T, command *exec.Cmd) *exec.Cmd {
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=4"), t.Output()
	return command
}

// Each workload has one known kind of violation. Another kind, or more than maxCount, fails the test.
func TestViolationsInAFailover(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		issue, application, seed, kind string
		maxCount                       int
	}{
		{"unsent-reply", "signalling", "120003", score.LossNotReported, 3},
	} {
		t.Run(test.issue, func(t *testing.T) {
			command := kilnsim.NewCommand("accuracy", "--format", "json", "--scenarios", "failover",
				"--applications", test.application, "--seeds", test.seed, "--hosts", "18", "--queries", "100")
			// A violation makes the command fail after it has printed the report.
			output, runErr := limitProcessors(t, command).Output()
			var rows []struct {
				Accuracy struct{ Violations map[string]score.Violations }
			}
			if err := json.Unmarshal(output, &rows); err != nil || len(rows) == 0 {
				t.Fatalf("kilnsim accuracy returned %v and no report (%v):\n%s", runErr, err, output)
			}
			violations := rows[0].Accuracy.Violations
			for kind, found := range violations {
				if kind != test.kind || found.Count > test.maxCount {
					t.Errorf("%d violations of kind %s, expected at most %d of kind %s: %q",
						found.Count, kind, test.maxCount, test.kind, found.Examples)
				}
			}
			testutil.ExpectFailure(t, test.issue, func(t testing.TB) {
				if found := violations[test.kind]; found.Count > 0 {
					t.Errorf("%d violations of kind %s, expected none: %q", found.Count, test.kind, found.Examples)
				}
			})
		})
	}
}

// The tap of ctl-012 misses a datagram of the standby in the tile in which it has also sent replies to the primary.
func TestRecoveredDatagramOfAStandbyDoublesNoEarlierOne(t *testing.T) {
	t.Parallel()
	command := kilnsim.NewCommand("accuracy", "--scenarios", "failover", "--applications", "random", "--seeds", "120002", "--hosts", "18", "--queries", "100")
	if output, err := limitProcessors(t, command).Output(); err != nil {
		t.Errorf("kilnsim accuracy returned %v, expected no violation:\n%s", err, output)
	}
}

// The tap of ctl-013 misses a failure reply at 2.4435 s, and captures its spurious retransmission at 2.4492 s.
// Scoring all queries of this workload takes over a minute of processor time, so the test selects only that reply.
func TestHostFilterSelectsACapturedDuplicate(t *testing.T) {
	t.Parallel()
	directory, modelPath := filepath.Join(t.TempDir(), "workload"), filepath.Join(t.TempDir(), "site.model")
	runKilnsim(t, "simulate", "--scenario", "storm", "--application", "random", "--seed", "120008", "--hosts", "30",
		"--queries", "1", "--profile-messages", "20000", "--output", directory)
	kilntrace := testbed.Program(filepath.Join(filepath.Dir(string(kilnsim)), "kilntrace"))
	testutil.NoError(t, kilntrace.BuildModel(t.Context(), directory, modelPath))
	// One process answers both queries, so that they share their solves.
	const query = `{"start":"2027-01-08T00:00:02.443Z","end":"2027-01-08T00:00:02.450Z","component":"unit-c-04","type":"Request3Failed","host":%q}` + "\n"
	queriesPath := filepath.Join(directory, workload.QueriesFile)
	testutil.NoError(t, os.WriteFile(queriesPath, fmt.Appendf(nil, query+query, "ctl-026", "ctl-013"), 0o600))
	command := kilntrace.NewCommand("explain", "--model", modelPath, "--captures", filepath.Join(directory, workload.CaptureDirectory),
		"--queries", queriesPath, "--cause-only", "--format", "json")
	output, err := limitProcessors(t, command).Output()
	testutil.NoError(t, err)
	senderAnswer, receiverAnswer, _ := bytes.Cut(output, []byte("\n"))
	replyWire := []byte(`"destination":"10.20.0.13:44737","sequence":2882426530`)
	if !bytes.Contains(senderAnswer, replyWire) {
		t.Fatal("--host ctl-026 does not select the reply that this host sent")
	}
	testutil.ExpectFailure(t, "captured-duplicate", func(t testing.TB) {
		if !bytes.Contains(receiverAnswer, replyWire) {
			t.Error("--host ctl-013 does not select the reply whose retransmission its tap captured")
		}
	})
}
