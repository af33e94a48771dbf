package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

func TestTinyCacheMultipliesNoWork(t *testing.T) {
	t.Parallel()
	site := newJourneySite(t, 10, 100*time.Millisecond)
	countReads := func(cacheSize int64) int64 {
		var c *Coordinator
		var readCount atomic.Int64
		cluster := collectortest.Start(t, 1, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) (err error) {
			c, err = Attach(stubbedNode{Node: node, readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
				readCount.Add(1)
				return site.ReadWindow(ctx, host, span)
			}}, Options{CacheSize: cacheSize})
			return err
		}})
		publishModel(t, cluster.Client(0), site.Model)
		engine, err := c.FindEngine("", journeytest.StartTime)
		testutil.NoError(t, err)
		_, err = engine.Explain(t.Context(), newJourneyQuery(0, time.Millisecond))
		testutil.NoError(t, err)
		return readCount.Load()
	}
	if actual, expected := countReads(32<<10), countReads(1<<30); actual > 2*expected {
		t.Errorf("a query reads %d tiles with a cache of 32 KiB, and %d with one of 1 GiB", actual, expected)
	}
}
