package collector_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/credentials"
)

// Collector 0 is down for collector 2. The heartbeats of the sender, collector 1, say that it still reaches collector 0, which
// may therefore have acknowledged the second copy.
func TestBacklogIsServedIfItsSenderReachesAPeerThatIsDownHere(t *testing.T) {
	attachedCount := 0
	f := startFixture(t, 3, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		if attachedCount++; attachedCount == 2 { // a pattern with a host precedes the collector's own
			node.Handle("GET "+strings.Split(node.Self().Address, ":")[0]+membership.HeartbeatPath, credentials.Collector,
				api.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) error {
					heartbeat := node.GetCluster().DescribeSelf()
					heartbeat.Unreachable = nil
					return json.NewEncoder(w).Encode(heartbeat)
				}))
		}
		return nil
	}})
	epoch := makeLiveEpoch(1, 0)
	f.uploadTiles(epoch, 100, 101)
	f.waitForCopies(100, 101, 3)
	f.setFullDisks(1) // so that no collector takes a further copy
	f.Stop(0)
	f.WaitUntilReady()
	parsed, err := replica.ParseSegment(makeSegments(t, epoch, 0, 1)[0], time.Now().Unix())
	requireSuccess(t, err)
	results, err := f.Nodes[2].GetReplica().StoreUploads([]replica.Upload{{
		Report: api.AgentReport{Backlog: true, PendingSegments: 99, PendingStart: getTileStart(1)}, Segments: []replica.Segment{parsed},
	}}, f.Nodes[1].Self().ID)
	requireSuccess(t, err)
	requireSuccess(t, results[0].Err)
	if count, err := f.Nodes[2].CountServable(t.Context(), makeRange(0, 1)); err != nil || count != 1 {
		t.Errorf("%d servable segments and error %v, expected 1", count, err)
	}
}
