package tests

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/model"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

var createsGolden = flag.Bool("create-golden", false, "write the golden bundles of a solver revision that has none")

// goldenWorkloads are small, since their bundles are committed.
var goldenWorkloads = map[string]scenario.Options{
	"locks":            {Scenario: "locks"},
	"storm":            {Scenario: "storm"},
	"controller-death": {Scenario: "controller-death"},
	"real-program":     {Scenario: "real-program"},
	"failover":         {Scenario: "failover"},
	"random-storm":     {Scenario: "storm", Application: "random"},
}

// TestAnswersChangeOnlyWithTheSolverRevision recomputes bundles that were exported under model.SolverRevision. A bundle holds
// its model and packets, so a change of the simulator or of model building does not affect it.
func TestAnswersChangeOnlyWithTheSolverRevision(t *testing.T) {
	directory := filepath.Join("testdata", fmt.Sprint("solver-revision-", model.SolverRevision))
	for name, options := range goldenWorkloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(directory, name+".zip")
			if _, err := os.Stat(path); err != nil && *createsGolden {
				writeGoldenBundle(t, path, options)
			} else if err != nil {
				t.Fatalf("%v; for a new revision, run go test ./tests -create-golden", err)
			}
			result, err := export.VerifyFile(t.Context(), path, "")
			if err != nil {
				t.Fatalf("%v; a change of any answer needs a new model.SolverRevision", err)
			}
			if traces := export.MergeAnswers(result.Answers).Traces; result.SolverRevision != model.SolverRevision || len(traces) == 0 {
				t.Fatalf("%s holds %d traces of revision %d", path, len(traces), result.SolverRevision)
			}
		})
	}
}

// Beside goldenWorkloads, the bundles of revision 3 hold inputs that later releases decode differently.
func TestBundlesOfEarlierReleasesAreIntact(t *testing.T) {
	for revision, expectedCount := range map[int]int{3: 15, 4: 6, 5: 6} {
		paths, err := filepath.Glob(filepath.Join("testdata", fmt.Sprint("solver-revision-", revision), "*.zip"))
		if err != nil || len(paths) != expectedCount {
			t.Fatalf("found the bundles %v, with the error %v; expected %d", paths, err, expectedCount)
		}
		for _, path := range paths {
			if result, err := export.VerifyFile(t.Context(), path, ""); err != nil || result.SolverRevision != revision {
				t.Errorf("%s: error %v, expected an intact bundle of revision %d", path, err, revision)
			}
		}
	}
}

func writeGoldenBundle(t *testing.T, path string, options scenario.Options) {
	options.HostCount = 6
	options.HostRate = 200
	options.Seed = 1
	options.QueryCount = 4
	options.ProfileMessages = 10_000
	w := workloadtest.Simulate(t, options)
	subject := &export.Subject{Model: w.Model, Source: w.Captures, Queries: w.ReadQueries(t, workload.QueriesFile)}
	engine := w.NewEngine(t, w.Captures, query.Options{})
	for _, current := range subject.Queries {
		subject.Answers = append(subject.Answers, workloadtest.Explain(t, engine, current))
	}
	testutil.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	_, err := export.Formats[0].WriteFile(t.Context(), path, subject, false)
	testutil.NoError(t, err)
}
