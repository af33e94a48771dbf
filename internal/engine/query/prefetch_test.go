package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// Each round trip waits for the scheduler of a busy collector, so their number decides whether a query times out.
func TestSkewDoesNotMultiplyRoundTrips(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 300, Seed: 1, ProfileMessages: 5000})
	start := trace.Time(getSpan(t, w).Start + 3e9)
	countRounds := func(skew time.Duration) int64 {
		source := skewedSource{w.Captures, w.Captures.Hosts()[1:2], int64(skew)}
		peers := &countingPeers{remote: w.NewEngine(t, source, query.Options{}).NewSession(query.SessionOptions{})}
		explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{Peers: peers},
			[]trace.Query{{Start: start, End: start + 1e7}})
		return peers.roundCount.Load()
	}
	limit := 3 * countRounds(0) / 2
	for _, skew := range []time.Duration{1900 * time.Millisecond, -1900 * time.Millisecond, 2500 * time.Millisecond} {
		if roundCount := countRounds(skew); roundCount > limit {
			t.Errorf("a skew of %v takes %d round trips, expected at most %d", skew, roundCount, limit)
		}
	}
}
