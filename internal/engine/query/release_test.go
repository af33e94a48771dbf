package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestPassesReleaseTheResultsBehindThemAndRepeatNone(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "storm", HostCount: 6, HostRate: 1000, Duration: 20 * time.Second, Seed: 1, QueryCount: 1, ProfileMessages: 10_000})
	span := getSpan(t, w)
	span.End = span.Start + int64(20*time.Second)
	deriveDeltas := func(priority schedule.Priority) cache.Statistics {
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		engine := w.NewEngine(t, w.Captures, query.Options{Resources: resources, Records: &memoryRecords{records: map[recordKey][]byte{}}})
		session := engine.NewSession(query.SessionOptions{})
		session.SetPriority(priority)
		for tile := timeline.TileAt(span.Start); tile.Range().End < span.End; tile++ {
			for index, host := range w.Model.Deployment.Hosts {
				if host.IsCaptured() {
					testutil.NoError(t, session.DeriveTile(t.Context(), query.TileKey{Host: deployment.HostIndex(index), Tile: tile, Column: query.Deltas}))
				}
			}
		}
		return resources.CacheStatistics()
	}
	whole := deriveDeltas(schedule.LargeQuery)
	for priority, maxPercent := range map[schedule.Priority]int64{schedule.Delta: 90, schedule.Backlog: 50} {
		actual := deriveDeltas(priority)
		if t.Logf("%s: %+v of %+v", priority, actual, whole); actual.Size*100 > whole.Size*maxPercent || actual.MissCount*100 > whole.MissCount*103 {
			t.Errorf("priority %s keeps %d of %d bytes, and computes %d results instead of %d", priority, actual.Size, whole.Size,
				actual.MissCount, whole.MissCount)
		}
	}
}

func TestSummariesOutliveOtherStages(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
	session := w.NewEngine(t, w.Captures, query.Options{Resources: resources}).NewSession(query.SessionOptions{})
	host, _ := w.Model.Deployment.FindHost(w.Captures.Hosts()[0])
	countMissesAfter := func(duration time.Duration) uint64 {
		for range int64(duration) / timeline.TileLength {
			resources.ReleaseOldTiles(16)
		}
		before := resources.CacheStatistics().MissCount
		_, err := session.ReadFlowSummary(t.Context(), host, timeline.TileAt(getSpan(t, w).Start)+4)
		testutil.NoError(t, err)
		return resources.CacheStatistics().MissCount - before
	}
	if first, soon, late := countMissesAfter(0), countMissesAfter(2*time.Minute), countMissesAfter(time.Minute); first == 0 || soon > 0 || late != first {
		t.Errorf("a summary takes %d computations at first, %d after two minutes and %d after three; expected none after two only", first, soon, late)
	}
}
