package query_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// A derivation that waits for another collector gives up its core, and keeps the tiles that it has parsed outside the cache.
func TestDerivationsInProgressAreLimitedByMemory(t *testing.T) {
	t.Parallel()
	w := simulateWorkload(t, "full")
	first, hostCount := timeline.TileAt(getSpan(t, w).Start+1e9), len(w.Captures.Hosts())
	synctest.Test(t, func(t *testing.T) {
		const cacheSize, maxCount = 64 << 10, 16
		resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
		resources.Scheduler = schedule.New(1)
		var waitingCount atomic.Int64
		session := w.NewEngine(t, w.Captures, query.Options{Resources: resources}).NewSession(query.SessionOptions{
			Remote: taskRunner{runTasks: func(ctx context.Context, _ []query.Task) [][]byte {
				defer schedule.Block(ctx)()
				waitingCount.Add(1)
				<-ctx.Done()
				return nil
			}}})
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for index := range 8 * hostCount {
			readers.Go(func() { // the only error is that of ctx
				_, _ = session.ReadObservation(ctx, deployment.HostIndex(index%hostCount), first+timeline.Tile(2*(index/hostCount)))
			})
			synctest.Wait()
		}
		count := waitingCount.Load()
		cancel()
		readers.Wait()
		testutil.ExpectFailure(t, "memory", func(t testing.TB) {
			if count > maxCount {
				t.Errorf("%d derivations are in progress on one core with a cache of %d bytes, expected at most %d", count, cacheSize, maxCount)
			}
		})
	})
}
