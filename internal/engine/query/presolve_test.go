package query_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

func newPresolvingEngine(t testing.TB, w *workloadtest.Workload, source capture.Source) (*query.Engine, *query.Resources) {
	resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
	var err error
	if resources.Runs, err = runcache.Create(filepath.Join(t.TempDir(), "runs"), 1<<30); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { resources.Runs.Close() })
	return w.NewEngine(t, source, query.Options{Resources: resources}), resources
}

// getSpan returns a range that holds the whole capture of a workload of the default duration.
func getSpan(t testing.TB, w *workloadtest.Workload) timeline.Range {
	start := int64(w.ReadQueries(t, workload.WindowQueriesFile)[0].Start)
	start -= start % int64(time.Minute)
	return timeline.Range{Start: start, End: start + int64(6*time.Second)}
}

func presolveSpan(t testing.TB, w *workloadtest.Workload, engine *query.Engine, span timeline.Range) {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		peers := engine.NewSession(query.SessionOptions{})
		for _, name := range w.Captures.Hosts() {
			host, _ := w.Model.Deployment.FindHost(name)
			tasks.Go(func() error {
				presolver := engine.NewPresolver(host, tile, 0)
				if err := errors.Join(presolver.ReadInputs(t.Context(), peers), presolver.ResolveEvents(t.Context(), peers)); err != nil || !presolver.HasEvents() {
					return err
				}
				return presolver.StoreRuns(time.Time{})
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		t.Fatal(err)
	}
}

// compareRuns expects both engines to give the same run for each message of host in span.
func compareRuns(t *testing.T, actual, expected *query.Engine, coverageGeneration uint64, host deployment.HostIndex, span timeline.Range) {
	actualSession := actual.NewSession(query.SessionOptions{Snapshot: query.NewSnapshot(coverageGeneration)})
	expectedSession := expected.NewSession(query.SessionOptions{})
	for _, probe := range listProbes(t, expected, host, span) {
		actualMatch, actualErr := actualSession.FindRun(t.Context(), probe)
		expectedMatch, expectedErr := expectedSession.FindRun(t.Context(), probe)
		if err := errors.Join(actualErr, expectedErr); err != nil ||
			!bytes.Equal(codec.Encode(&actualMatch, (*codec.Coder).CodeMatch), codec.Encode(&expectedMatch, (*codec.Coder).CodeMatch)) {
			t.Fatalf("probe %+v: error %v, match %+v %+v, expected %+v %+v", probe, err, actualMatch, actualMatch.Run, expectedMatch, expectedMatch.Run)
		}
	}
}

func TestPresolvingChangesNoAnswer(t *testing.T) {
	for _, options := range []scenario.Options{
		{Scenario: "loss"}, {Scenario: "controller-death"}, {Scenario: "clock-steps"}, {Scenario: "stale-model"}, {Scenario: "loss", Application: "random"},
	} {
		t.Run(options.Scenario+options.Application, func(t *testing.T) {
			t.Parallel()
			options.HostCount, options.HostRate, options.Seed, options.QueryCount, options.ProfileMessages = 8, 500, 5, 20, 10_000
			w := workloadtest.Simulate(t, options)
			presolved, resources := newPresolvingEngine(t, w, w.Captures)
			onDemand, span := w.NewEngine(t, w.Captures, query.Options{}), getSpan(t, w)
			presolveSpan(t, w, presolved, span)
			for _, name := range w.Captures.Hosts() {
				host, _ := w.Model.Deployment.FindHost(name)
				compareRuns(t, presolved, onDemand, 0, host, span)
			}
			if hitCount, missCount := resources.CachedRunCount.Load(), resources.ComputedRunCount.Load(); hitCount < missCount {
				t.Errorf("the run cache answered %d lookups and missed %d", hitCount, missCount)
			}
			queries := w.ReadQueries(t, workload.WindowQueriesFile)
			for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
				queries = append(queries, trace.Query{Start: trace.Time(tile.Range().Start), End: trace.Time(tile.Range().End), Failures: true})
			}
			for _, request := range queries {
				actual, expected := workloadtest.Explain(t, presolved, request).AppendJSON(nil), workloadtest.Explain(t, onDemand, request).AppendJSON(nil)
				if !bytes.Equal(actual, expected) {
					t.Fatalf("query %+v: answer %.500s\nexpected %.500s", request, actual, expected)
				}
			}
		})
	}
}

// growingSource reports everything after flushedEnd as not flushed.
type growingSource struct {
	capture.Source
	flushedEnd atomic.Int64
}

func (s *growingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.End > s.flushedEnd.Load() {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

// A tile that is stored at any stage of the flush must agree with the whole capture.
func TestPresolverStoresOnlyFinalRuns(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 500, Seed: 6, ProfileMessages: 10_000})
	source := &growingSource{Source: w.Captures}
	presolved, resources := newPresolvingEngine(t, w, source)
	onDemand, span := w.NewEngine(t, w.Captures, query.Options{}), getSpan(t, w)
	tile := timeline.TileAt(span.Start + int64(2*time.Second))
	for _, name := range w.Captures.Hosts() {
		host, _ := w.Model.Deployment.FindHost(name)
		for last := tile; last.Range().End < span.End; last += 2 {
			resources.ReplaceCache(query.DefaultCacheSize)
			source.flushedEnd.Store(last.Range().End)
			presolver := presolved.NewPresolver(host, tile, 0)
			err := presolver.ResolveEvents(t.Context(), presolved.NewSession(query.SessionOptions{}))
			if (err != nil || last == tile) && !errors.Is(err, query.ErrNotReady) {
				t.Fatalf("%s with %d later tiles: error %v, expected ErrNotReady", name, last-tile, err)
			}
			if !presolver.HasEvents() {
				continue
			}
			if err := presolver.StoreRuns(time.Time{}); err != nil {
				t.Fatal(err)
			}
			source.flushedEnd.Store(span.End + int64(time.Hour))
			compareRuns(t, presolved, onDemand, 0, host, tile.Range())
		}
	}
	if resources.CachedRunCount.Load() == 0 {
		t.Error("the run cache answered no lookup")
	}
}

// importedSource reports everything after importedEnd as not captured.
type importedSource struct {
	capture.Source
	importedEnd atomic.Int64
}

func (s *importedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if span.Start >= s.importedEnd.Load() {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

func TestImportInvalidatesRunsThatLackedCoverage(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 500, Seed: 3, ProfileMessages: 10_000})
	onDemand, span := w.NewEngine(t, w.Captures, query.Options{}), getSpan(t, w)
	source := &importedSource{Source: w.Captures}
	source.importedEnd.Store(span.Start + int64(3*time.Second))
	presolved, _ := newPresolvingEngine(t, w, source)
	presolveSpan(t, w, presolved, span)

	source.importedEnd.Store(math.MaxInt64)
	invalidatedCount := 0
	for _, name := range w.Captures.Hosts() {
		host, _ := w.Model.Deployment.FindHost(name)
		compareRuns(t, presolved, onDemand, 1, host, span)
		for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
			if presolved.IsPresolved(host, tile, 0) && !presolved.IsPresolved(host, tile, 1) {
				invalidatedCount++
			}
		}
	}
	if invalidatedCount == 0 {
		t.Error("the import invalidated no tile")
	}
}

// BenchmarkPresolve times the whole path from capture files to the run cache. Run it with -cpu 1.
func BenchmarkPresolve(b *testing.B) {
	w := openBenchmarkWorkload(b)
	for b.Loop() {
		engine, resources := newPresolvingEngine(b, w, w.Captures)
		presolveSpan(b, w, engine, getSpan(b, w))
		statistics := resources.Runs.Statistics()
		b.ReportMetric(float64(statistics.TileCount), "tiles/op")
		b.ReportMetric(float64(statistics.Size)/float64(statistics.TileCount), "B/tile")
	}
}
