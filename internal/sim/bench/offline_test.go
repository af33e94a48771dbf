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
	"kilntrace/internal/sim/testbed"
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
	margin := time.Unix(0, end).Sub(config.ReplayStart.Add(manifest.Period))
	if expected := time.Duration(built.Parameters.MaxActivation); margin < expected {
		t.Errorf("the captures end %v after the iteration, but an answer can depend on the next %v", margin, expected)
	}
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
	for _, name := range []string{workload.CaptureDirectory, workload.QueriesFile, differingFile} {
		if paths, _ := filepath.Glob(filepath.Join(config.Directory, "*", name)); len(paths) == 0 {
			t.Errorf("the output directory lacks %s, so the difference cannot be reproduced", name)
		}
	}
}

func TestWholeCapturesSpanTheReplayAndEveryAnswerIsCompared(t *testing.T) {
	config := simulateLoop(t)
	const answer = "{}\n"
	testutil.NoError(t, os.WriteFile(filepath.Join(config.Directory, "answers.jsonl"), []byte(answer), 0o600))
	// In place of kilntrace, the script prints the queries file, whose lines differ from answer.
	script := filepath.Join(t.TempDir(), "explain")
	testutil.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\ncat \"$7\"\n"), 0o700))
	due := config.ReplayStart.Add(2 * time.Minute)
	samples := slices.Repeat([]*load.Sample{{Status: trace.Complete, Size: len(answer), Due: due, Query: trace.Query{Failures: true}}}, comparisonBatchSize/2)
	report := &load.Report{Kinds: slices.Repeat([]load.KindReport{{Samples: samples}}, 3)}
	testutil.NoError(t, compareWithWholeCaptures(t.Context(), testbed.Program(script), "site.model", config, report))
	if report.ViolationCount != 3*len(samples) {
		t.Fatalf("ViolationCount is %d, expected %d", report.ViolationCount, 3*len(samples))
	}
	paths, _ := filepath.Glob(filepath.Join(config.Directory, "*", workload.CaptureDirectory))
	captures, err := capture.OpenDirectory(paths[0])
	testutil.NoError(t, err)
	defer captures.Close()
	extents, err := captures.ReadExtents(t.Context(), captures.Hosts())
	testutil.NoError(t, err)
	for host, extent := range extents {
		if extent.Start > config.ReplayStart.Add(time.Second).UnixNano() || extent.End < due.UnixNano() {
			t.Errorf("the capture of %v covers %v, expected all time from %v to %v", host, extent, config.ReplayStart, due)
		}
	}
}
