package collector_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/store"
)

func TestReadsOfARecentImportShareASearchForSecondCopies(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const tileCount = 120
		var requestCount atomic.Int64
		attachedCount := 0
		f := startFixture(t, 2, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
			if attachedCount++; attachedCount == 1 { // a pattern with a host precedes the collector's own
				node.Handle("POST "+strings.Split(node.Self().Address, ":")[0]+repair.FindPath, credentials.Collector,
					api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
						requestCount.Add(1)
						return node.ServeFind(w, r)
					}))
			}
			return nil
		}})
		epoch := makeImportEpoch(1, 0, tileCount)
		f.repeatUpload(epoch, makeSegments(t, epoch, 0, 1), api.AgentReport{Backlog: true})
		key := store.EpochKey{Host: store.HashHost(epoch.Host), Epoch: epoch.ID}
		collectortest.WaitUntil(t, "the backlog is known", func() bool { return f.Nodes[1].GetReplica().HasBacklog(key) })
		f.storeTiles(epoch, 1, tileCount-1, 0)
		f.storeTiles(epoch, 1, tileCount, 1)
		requestCount.Store(0)
		for tile := range tileCount {
			if count, err := f.Nodes[1].CountServable(t.Context(), makeRange(tile, tile+1)); count != 1 || err != nil {
				t.Fatalf("tile %d has %d servable segments and error %v, expected 1", tile, count, err)
			}
		}
		if count := f.Nodes[0].GetReplica().GetUsage().SegmentCount; count < tileCount {
			t.Errorf("the peer has %d segments, expected %d: the last tile was served from its only copy", count, tileCount)
		}
		if count := requestCount.Load(); count > tileCount/4 { // repair sends a few too
			t.Errorf("%d requests for the copies of %d tiles, expected at most %d", count, tileCount, tileCount/4)
		}
	})
}
