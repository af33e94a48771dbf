package collector_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/credentials"
)

// Collector 0 takes uploads and sends their copies, although it is down for the others. Collector 1 is full.
func TestBacklogFromAnUnreachableSenderIsServed(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		reachable, cutLink := context.WithCancel(t.Context())
		defer cutLink()
		attachedCount := 0
		f := startFixture(t, 3, collectortest.Options{
			Configure: func(index int, config *collector.Config) {
				if index == 1 {
					config.MaxStoredBytes = 1
				}
			},
			Attach: func(_ context.Context, node *collector.Node) error {
				if attachedCount++; attachedCount == 1 { // a pattern with a host precedes the collector's own
					node.Handle("GET "+strings.Split(node.Self().Address, ":")[0]+membership.HeartbeatPath, credentials.Collector,
						api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
							if reachable.Err() != nil {
								panic(http.ErrAbortHandler)
							}
							return node.GetCluster().ServeHeartbeat(w, r.WithContext(reachable))
						}))
				}
				return nil
			},
		})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 100, 101)
		requireSuccess(t, f.Nodes[0].SyncCatalog(t.Context()))
		cutLink()
		collectortest.WaitUntil(t, "the sender is down for the holder", func() bool { return f.Nodes[2].GetCluster().IsDown(f.Nodes[0].Self()) })
		upload := api.Upload{Epoch: epoch, Report: api.AgentReport{Backlog: true, PendingStart: getTileStart(1)}}
		_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, upload, api.EncodeFrames(makeSegments(t, epoch, 0, 1)))
		requireSuccess(t, err)
		if count, err := f.Nodes[2].CountServable(t.Context(), makeRange(0, 1)); err != nil || count != 1 {
			t.Errorf("%d servable segments and error %v, expected 1", count, err)
		}
	})
}
