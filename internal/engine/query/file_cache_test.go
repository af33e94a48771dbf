package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestSkewedQueryOfFilesRepeatsNoTileThatFitsTheCache(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	start, hosts := trace.Time(getSpan(t, w).Start+3e9), w.Captures.Hosts()
	runQuery := func(cacheSize int64) cache.Statistics {
		resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
		resources.Scheduler = schedule.New(1)
		source := workloadtest.ShiftClocks(w.Captures, hosts[:len(hosts)/2], int64(2500*time.Millisecond))
		workloadtest.Explain(t, w.NewEngine(t, source, query.Options{Resources: resources}), trace.Query{Start: start, End: start + 5e7})
		return resources.CacheStatistics()
	}
	expected := runQuery(query.DefaultCacheSize)
	if actual := runQuery(expected.Size * 11 / 10); actual.MissCount > expected.MissCount*101/100 {
		t.Errorf("%d results were computed with a cache of 1.1 times their size, and %d with a larger one", actual.MissCount, expected.MissCount)
	}
	if limit := expected.Size / 2; runQuery(limit).Size > limit*11/10 {
		t.Errorf("the cache exceeds its limit of %d bytes", limit)
	}
}
