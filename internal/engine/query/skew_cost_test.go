package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/workload/workloadtest"
)

// Half of the hosts are 2.5 s ahead. The cache holds every result, so each miss is one computed result.
func TestWorkOfAQueryOfFilesUnderWideSkew(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	start, hosts := trace.Time(getSpan(t, w).Start+3e9), w.Captures.Hosts()
	countResults := func(skew time.Duration) float64 {
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		resources.Scheduler = schedule.New(1)
		source := workloadtest.ShiftClocks(w.Captures, hosts[:len(hosts)/2], int64(skew))
		workloadtest.Explain(t, w.NewEngine(t, source, query.Options{Resources: resources}), trace.Query{Start: start, End: start + 5e7})
		return float64(resources.CacheStatistics().MissCount)
	}
	ratio := countResults(2500*millisecond) / countResults(0)
	checkRatio := func(t testing.TB, limit float64) {
		if ratio > limit {
			t.Errorf("the query computes %.2f times the results of one without skew, expected at most %v times", ratio, limit)
		}
	}
	checkRatio(t, 5)
	testutil.ExpectFailure(t, "superlinear-queries", func(t testing.TB) { checkRatio(t, 2) })
}
