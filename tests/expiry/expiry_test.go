// Package expiry follows an import through a hold, its expiry and a second import, on collectors with warm caches.
package expiry

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/testbed"
)

const retention = 2 * time.Second

var windowArgs = []string{"--start", "2027-01-08T00:00:02Z", "--end", "2027-01-08T00:00:03Z"}

// result is the checked part of the JSON of explain and of search.
type result struct {
	Traces, Findings []json.RawMessage
	Missing          []trace.Missing
}

type fixture struct {
	*testbed.Cluster
	t                           *testing.T
	captureDirectory, modelPath string
}

func startFixture(t *testing.T) *fixture {
	ctx := t.Context()
	directory := t.TempDir()
	kilntrace, err := testbed.BuildProgram(ctx, "kilntrace", directory)
	testutil.NoError(t, err)
	kilnsim, err := testbed.BuildProgram(ctx, "kilnsim", directory)
	testutil.NoError(t, err)
	workload := filepath.Join(directory, "workload")
	f := &fixture{
		t: t, captureDirectory: filepath.Join(workload, "captures"), modelPath: filepath.Join(directory, "model"),
	}
	_, err = kilnsim.Run(ctx, "simulate", "--seed", "1", "--hosts", "6", "--duration", "5s", "--output", workload)
	testutil.NoError(t, err)
	testutil.NoError(t, kilntrace.BuildModel(ctx, workload, f.modelPath))
	f.Cluster, err = testbed.StartCluster(ctx, testbed.Config{
		Kilntrace: kilntrace, Directory: directory, CollectorArgs: []string{"--retention", retention.String()},
		Environment: []string{"GOMAXPROCS=2", "XDG_CACHE_HOME=" + directory},
	})
	testutil.NoError(t, err)
	t.Cleanup(f.Close)
	t.Setenv("XDG_CACHE_HOME", directory)
	testutil.NoError(t, f.PublishModel(ctx, f.modelPath))
	return f
}

// runOnWindow returns the output of a command about the window. Exit status 3 is no error.
func (f *fixture) runOnWindow(args ...string) []byte {
	output, err := f.Kilntrace.Run(f.t.Context(), slices.Concat(args, windowArgs)...)
	testutil.NoError(f.t, testbed.IgnoreIncomplete(err))
	return output
}

// runQuery repeats a search whose index is still being built.
func (f *fixture) runQuery(command string, sourceArgs ...string) (decoded result) {
	testutil.NoError(f.t, testbed.WaitUntil(f.t.Context(), func(context.Context) error {
		decoded = result{}
		output := f.runOnWindow(append([]string{command, "--format", "json"}, sourceArgs...)...)
		testutil.NoError(f.t, json.Unmarshal(output, &decoded))
		if slices.ContainsFunc(decoded.Missing, func(missing trace.Missing) bool { return missing.Reason == "not_indexed" }) {
			return fmt.Errorf("%s lacks %v", command, decoded.Missing)
		}
		return nil
	}))
	return decoded
}

// importUnderHold returns the id of the hold.
func (f *fixture) importUnderHold() string {
	id, _, _ := strings.Cut(string(f.runOnWindow("hold", "--server", f.JoinAddresses())), "\n")
	testutil.NoError(f.t, f.ImportCaptures(f.t.Context(), f.captureDirectory))
	return id
}

func (f *fixture) checkEqualToFiles(stage string) {
	isEqual := func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }
	for _, command := range []string{"explain", "search"} {
		expected := f.runQuery(command, "--model", f.modelPath, "--captures", f.captureDirectory)
		if len(expected.Traces)+len(expected.Findings) == 0 {
			f.t.Fatalf("%s finds nothing in the files", command)
		}
		for _, collector := range f.Collectors {
			actual := f.runQuery(command, "--server", collector.Address)
			if !slices.EqualFunc(actual.Traces, expected.Traces, isEqual) ||
				!slices.EqualFunc(actual.Findings, expected.Findings, isEqual) ||
				!slices.Equal(actual.Missing, expected.Missing) {
				f.t.Fatalf("%s: %s on %s differs from the files; it lacks %v", stage, command, collector.Address,
					actual.Missing)
			}
		}
	}
}

// checkExpired returns an error unless the result of command is empty and names expired time.
func (f *fixture) checkExpired(command, address string) error {
	actual := f.runQuery(command, "--server", address)
	if count := len(actual.Traces) + len(actual.Findings); count > 0 {
		return fmt.Errorf("%s on %s has %d results, expected none", command, address, count)
	}
	if len(actual.Missing) == 0 || slices.ContainsFunc(actual.Missing, func(missing trace.Missing) bool {
		return missing.Reason != string(timeline.Expired)
	}) {
		return fmt.Errorf("%s on %s lacks %v, expected only expired ranges", command, address, actual.Missing)
	}
	return nil
}

func TestExpiredImportLeavesEveryCacheAndCanBeRepeated(t *testing.T) {
	f := startFixture(t)
	holdID := f.importUnderHold()
	f.checkEqualToFiles("after the import")
	time.Sleep(2 * retention)
	f.checkEqualToFiles("under the hold")

	_, err := f.Kilntrace.Run(t.Context(), "hold", "release", holdID, "--server", f.JoinAddresses())
	testutil.NoError(t, err)
	testutil.NoError(t, testbed.WaitUntil(t.Context(), func(context.Context) error {
		return f.checkExpired("explain", f.Collectors[0].Address)
	}))
	for _, collector := range f.Collectors { // without a wait, since all read one catalog
		testutil.NoError(t, f.checkExpired("explain", collector.Address))
		testutil.NoError(t, f.checkExpired("search", collector.Address))
	}

	f.importUnderHold()
	f.checkEqualToFiles("after the second import")
}
