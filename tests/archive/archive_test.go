// Package archive follows an import into a directory and into SeaweedFS, through outages and under seeded faults.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/testbed"
)

const (
	retention     = 4 * time.Second
	testHostCount = 6
)

var (
	captureStart = time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC)
	windowArgs   = []string{"--start", "2027-01-08T00:00:02Z", "--end", "2027-01-08T00:00:03Z"}
)

type fixture struct {
	*testbed.Cluster
	t *testing.T
}

func startFixture(t *testing.T, kilntrace testbed.Program, store objectStore) fixture {
	directory := t.TempDir()
	cluster, err := testbed.StartCluster(t.Context(), testbed.Config{
		Kilntrace: kilntrace, Directory: directory, CollectorArgs: []string{"--retention", retention.String(), "--archive", store.url},
		Environment: append(store.environment, "GOMAXPROCS=2", "XDG_CACHE_HOME="+directory),
	})
	testutil.NoError(t, err)
	t.Cleanup(cluster.Close)
	return fixture{cluster, t}
}

// runOnWindow returns the output of a command about the window. Exit status 3 is no error.
func (f fixture) runOnWindow(args ...string) []byte {
	output, err := f.Kilntrace.Run(f.t.Context(), slices.Concat(args, windowArgs, []string{"--server", f.JoinAddresses()})...)
	testutil.NoError(f.t, testbed.IgnoreIncomplete(err))
	return output
}

// collectOutputs returns the output of each command that reads captures, once it is complete.
func (f fixture) collectOutputs() map[string][]byte {
	outputs := map[string][]byte{}
	for _, command := range []string{"explain", "search", "incidents"} {
		testutil.NoError(f.t, testbed.WaitUntil(f.t.Context(), func(context.Context) error {
			outputs[command] = f.runOnWindow(command, "--format", "json")
			if answer := f.decodeAnswer(outputs[command]); answer.Status != trace.Complete {
				return fmt.Errorf("%s is %s, and lacks %v", command, answer.Status, answer.Missing)
			}
			return nil
		}))
	}
	path := filepath.Join(f.t.TempDir(), "bundle")
	f.runOnWindow("export", "--failures", "--output", path)
	var err error
	outputs["export"], err = os.ReadFile(path)
	testutil.NoError(f.t, err)
	return outputs
}

type answer struct {
	Status  trace.Status
	Missing []trace.Missing
	Traces  []json.RawMessage
}

func (f fixture) decodeAnswer(output []byte) (decoded answer) {
	testutil.NoError(f.t, json.Unmarshal(output, &decoded))
	return decoded
}

func (f fixture) checkOutputs(stage string, expected map[string][]byte) {
	for command, actual := range f.collectOutputs() {
		if !bytes.Equal(actual, expected[command]) {
			f.t.Errorf("%s: %s has %d bytes, which differ from the %d before the eviction", stage, command, len(actual), len(expected[command]))
		}
	}
}

// restartWithoutCaches also deletes the derived records and the search index.
func (f fixture) restartWithoutCaches() {
	for _, collector := range f.Collectors {
		collector.Kill()
		testutil.NoError(f.t, os.RemoveAll(filepath.Join(collector.DataDirectory, "derived")))
	}
	testutil.NoError(f.t, f.RestartCold(f.t.Context()))
}

// waitForEviction waits until no collector has a segment.
func (f fixture) waitForEviction() {
	testutil.NoError(f.t, testbed.WaitUntil(f.t.Context(), func(ctx context.Context) error {
		status, err := f.Collectors[0].Client.GetStatus(ctx, captureStart, captureStart.Add(time.Second))
		for _, collector := range status.Collectors {
			if collector.SegmentCount > 0 {
				return fmt.Errorf("%s has %d segments", collector.Address, collector.SegmentCount)
			}
		}
		return err
	}))
}

// workload is a small simulated site, and the program under test.
type workload struct {
	kilntrace                   testbed.Program
	captureDirectory, modelPath string
}

func createWorkload(t *testing.T) workload {
	ctx, directory := t.Context(), t.TempDir()
	t.Setenv("XDG_CACHE_HOME", directory)
	kilntrace, err := testbed.BuildProgram(ctx, "kilntrace", directory)
	testutil.NoError(t, err)
	kilnsim, err := testbed.BuildProgram(ctx, "kilnsim", directory)
	testutil.NoError(t, err)
	output := filepath.Join(directory, "workload")
	_, err = kilnsim.Run(ctx, "simulate", "--seed", "1", "--hosts", fmt.Sprint(testHostCount), "--host-rate", "800", "--duration", "5s", "--output", output)
	testutil.NoError(t, err)
	site := workload{kilntrace, filepath.Join(output, "captures"), filepath.Join(directory, "model")}
	testutil.NoError(t, kilntrace.BuildModel(ctx, output, site.modelPath))
	return site
}

// TestArchive shares one workload and one server, since each takes long to create.
func TestArchive(t *testing.T) {
	site := createWorkload(t)
	for name, createStore := range map[string]func(testing.TB) objectStore{"directory": createDirectory, "seaweedfs": startSeaweed} {
		t.Run(name, func(t *testing.T) {
			store := createStore(t)
			t.Run("bucket", func(t *testing.T) { checkBucket(t, store) })
			t.Run("outputs", func(t *testing.T) { checkSameOutputs(t, site, store) })
			if name == "seaweedfs" {
				t.Run("faults", func(t *testing.T) { runSchedules(t, site, store) })
			}
		})
	}
}

// checkSameOutputs checks that archived time gives the same bytes: after its eviction, after an outage and on a new cluster.
func checkSameOutputs(t *testing.T, site workload, store objectStore) {
	ctx := t.Context()
	f := startFixture(t, site.kilntrace, store)
	testutil.NoError(t, f.PublishModel(ctx, site.modelPath))
	holdID, _, _ := strings.Cut(string(f.runOnWindow("hold")), "\n")
	testutil.NoError(t, f.ImportCaptures(ctx, site.captureDirectory))
	testutil.NoError(t, f.Collectors[1].Restart())
	expected := f.collectOutputs()
	testutil.NoError(t, f.Collectors[0].Client.ReleaseHold(ctx, holdID))
	f.waitForEviction()
	f.checkOutputs("after the eviction", expected)

	store.startOutage()
	f.restartWithoutCaches()
	for _, command := range []string{"explain", "search"} {
		actual := f.decodeAnswer(f.runOnWindow(command, "--format", "json"))
		if actual.Status != trace.Partial || !slices.ContainsFunc(actual.Missing, func(missing trace.Missing) bool {
			return missing.Reason == string(timeline.Unavailable)
		}) {
			t.Errorf("during an outage, %s is %s and lacks %v, expected unavailable time", command, actual.Status, actual.Missing)
		}
	}
	store.endOutage()
	f.checkOutputs("after an outage", expected)

	f.Close()
	startFixture(t, site.kilntrace, store).checkOutputs("on a new cluster", expected)
}

// checkBucket checks the contract of archive.Bucket.
func checkBucket(t *testing.T, store objectStore) {
	ctx := t.Context()
	for _, variable := range store.environment {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	bucket, err := archive.OpenBucket(store.url)
	testutil.NoError(t, err)
	checkNames := func(expected ...string) {
		if names, err := bucket.ListNames(ctx, "a/b"); err != nil || !slices.Equal(names, expected) {
			t.Errorf("names %q (%v), expected %q", names, err, expected)
		}
	}
	checkNames()
	testutil.NoError(t, bucket.PutObject(ctx, "a/b/object", []byte("0123456789")))
	testutil.NoError(t, bucket.PutObject(ctx, "a/bc/other", []byte("0")))
	checkNames("object")
	if data, err := bucket.ReadObject(ctx, "a/b/object", 3, 4); err != nil || string(data) != "3456" {
		t.Errorf("read %q (%v), expected 3456", data, err)
	}
	checkDamaged := func(offset int64) {
		if _, err := bucket.ReadObject(ctx, "a/b/object", offset, 4); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("a read at offset %d has the error %v, expected ErrDamaged", offset, err)
		}
	}
	checkDamaged(8)
	checkDamaged(20)
	for range 2 {
		testutil.NoError(t, bucket.DeleteObject(ctx, "a/b/object"))
	}
	checkDamaged(0)
	checkNames()
}
