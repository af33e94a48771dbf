package query_test

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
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
		source := workloadtest.ShiftClocks(w.Captures, w.Captures.Hosts()[1:2], int64(skew))
		peers := &countingPeers{remote: w.NewEngine(t, source, query.Options{}).NewSession(query.SessionOptions{})}
		explainAll(t, w.NewEngine(t, source, query.Options{}), query.SessionOptions{Remote: taskRunner{runTasks: peers.runTasks}},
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

// A tap without coverage shares no packet with its peers, like a skewed one.
func TestLateAgentCausesNoPrefetch(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 300, Seed: 1, ProfileMessages: 5000})
	tile := timeline.TileAt(getSpan(t, w).Start + 3e9)
	session := w.NewEngine(t, w.Captures, query.Options{}).NewSession(query.SessionOptions{
		Pending: []query.PendingRange{{Host: 1, Range: timeline.Range{Start: 1, End: math.MaxInt64}}},
		Remote: taskRunner{runTasks: func(_ context.Context, tasks []query.Task) [][]byte {
			for _, task := range tasks {
				if task.Tile > tile+4 {
					t.Errorf("the observation of tile %d requested %+v", tile, task)
					break
				}
			}
			return nil
		}},
	})
	_, err := session.ReadObservation(t.Context(), 0, tile)
	testutil.NoError(t, err)
}

// slowPeers supplies no exchange, after a second, and counts the requested ones.
type slowPeers struct{ requestCount atomic.Int64 }

func (p *slowPeers) runTasks(_ context.Context, requests []query.Task) [][]byte {
	p.requestCount.Add(int64(len(requests)))
	time.Sleep(time.Duration(min(len(requests), 1)) * time.Second)
	return nil
}

func TestConcurrentPrefetchesRequestEachExchangeOnce(t *testing.T) {
	w := simulateWorkload(t, "full")
	engine := w.NewEngine(t, w.Captures, query.Options{})
	synctest.Test(t, func(t *testing.T) {
		var peers slowPeers
		var group sync.WaitGroup
		start := time.Now()
		for _, tile := range []timeline.Tile{1, 1, 2, 3} {
			group.Go(func() {
				store := engine.NewSession(query.SessionOptions{Remote: taskRunner{runTasks: peers.runTasks}}).NewStore(t.Context())
				store.(observe.Prefetcher).PrefetchExchanges([]observe.ExchangeRequest{{Peer: 1, Tile: tile}, {Peer: 1, Tile: tile + 1}})
				if elapsed := time.Since(start); elapsed != time.Second {
					t.Errorf("the prefetch of tile %d returned after %v, expected 1s", tile, elapsed)
				}
			})
		}
		group.Wait()
		if requestCount := peers.requestCount.Load(); requestCount != 4 {
			t.Errorf("%d exchanges were requested, expected 4", requestCount)
		}
	})
}

func TestSessionWithEarlierWatermarksKeepsCompleteResultsCached(t *testing.T) {
	w := simulateWorkload(t, "full")
	engine, tile := w.NewEngine(t, w.Captures, query.Options{}), timeline.TileAt(getSpan(t, w).Start+2e9)
	complete, err := engine.NewSession(query.SessionOptions{}).ReadObservation(t.Context(), 0, tile)
	testutil.NoError(t, err)
	pending := []query.PendingRange{{Range: timeline.Range{Start: tile.Range().End, End: math.MaxInt64}}}
	partial, err := engine.NewSession(query.SessionOptions{Pending: pending}).ReadObservation(t.Context(), 0, tile)
	testutil.NoError(t, err)
	later, err := engine.NewSession(query.SessionOptions{}).ReadObservation(t.Context(), 0, tile)
	testutil.NoError(t, err)
	if !timeline.HasTransient(partial.Missing) || later != complete {
		t.Errorf("the earlier session lacks %v; the complete observation stayed cached: %t", partial.Missing, later == complete)
	}
}
