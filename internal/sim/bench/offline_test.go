package bench

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

// simulateLoop writes a looped workload, and returns the configuration of a run on it.
func simulateLoop(t *testing.T) load.HistoryConfig {
	plan, err := scenario.Build(scenario.Options{Loop: true, HostCount: 6, HostRate: 100, Seed: 3, QueryCount: 1, ProfileMessages: 5000})
	testutil.NoError(t, err)
	config := load.HistoryConfig{
		Config: load.Config{Directory: t.TempDir(), Progress: io.Discard}, Workload: t.TempDir(), ReplayStart: time.Unix(1_800_000_000, 0),
	}
	_, err = workload.Write(t.Context(), plan, config.Workload)
	testutil.NoError(t, err)
	return config
}

func TestComparedCapturesCoverTheLongestActivation(t *testing.T) {
	config := simulateLoop(t)
	manifest, err := loop.LoadManifest(filepath.Join(config.Workload, workload.LoopDirectory))
	testutil.NoError(t, err)
	directory := filepath.Join(config.Directory, workload.CaptureDirectory)
	testutil.NoError(t, writeIteration(directory, config, 0))
	captures, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	defer captures.Close()
	extents, err := captures.ReadExtents(t.Context(), manifest.Hosts)
	testutil.NoError(t, err)
	built, _, err := learn.BuildFromFiles(learn.Files{
		Protocol:   filepath.Join(config.Workload, workload.ProtocolFile),
		Deployment: filepath.Join(config.Workload, workload.DeploymentFile),
		Profiles:   []string{filepath.Join(config.Workload, workload.ProfileFile)},
	}, model.Parameters{})
	testutil.NoError(t, err)
	var end int64
	for _, extent := range extents {
		end = max(end, extent.End)
	}
	testutil.ExpectFailure(t, "11.5", func(t testing.TB) {
		margin := time.Unix(0, end).Sub(config.ReplayStart.Add(manifest.Period))
		if expected := time.Duration(built.Parameters.MaxActivation); margin < expected {
			t.Errorf("the captures end %v after the iteration, but an answer can depend on the next %v", margin, expected)
		}
	})
}

func TestDifferingAnswerKeepsItsCaptures(t *testing.T) {
	config := simulateLoop(t)
	const answer = "{}\n"
	testutil.NoError(t, os.WriteFile(filepath.Join(config.Directory, "answers.jsonl"), []byte(answer), 0o600))
	report := &load.Report{Kinds: slices.Repeat([]load.KindReport{{Samples: []*load.Sample{{Status: trace.Complete, Size: len(answer)}}}}, 3)}
	// In place of kilntrace, echo prints one line that differs from answer.
	testutil.NoError(t, CompareOffline(t.Context(), "echo", "site.model", config, report))
	if report.ViolationCount != 1 {
		t.Fatalf("ViolationCount is %d, expected 1", report.ViolationCount)
	}
	testutil.ExpectFailure(t, "11.5", func(t testing.TB) {
		for _, name := range []string{workload.CaptureDirectory, workload.QueriesFile} {
			if paths, _ := filepath.Glob(filepath.Join(config.Directory, "*", name)); len(paths) == 0 {
				t.Errorf("the output directory lacks %s, so the difference cannot be reproduced", name)
			}
		}
	})
}
