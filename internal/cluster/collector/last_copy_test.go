package collector_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
)

// The copy is from a collector that still takes uploads, although no other can connect to it, or from one that does not name itself.
func TestBacklogFromAnUnreachableSenderIsServed(t *testing.T) {
	f := startBacklogFixture(t, 1)
	unreachableID := f.Nodes[0].Self().ID
	f.uploadBacklog(2)
	f.stopUntilUnreachable(0)
	refusedID := f.Nodes[2].Self().ID // its write has no second target, so the agent repeats it elsewhere
	for index, senderIDs := range [][]string{{unreachableID}, {""}, {refusedID, unreachableID}} {
		tile := 4 + index
		parsed, err := replica.ParseSegment(makeSegments(t, f.epoch, tile, tile+1)[0], time.Now().Unix())
		requireSuccess(t, err)
		for _, senderID := range senderIDs {
			results, err := f.Nodes[2].GetReplica().StoreUploads([]replica.Upload{{
				Report: api.AgentReport{Backlog: true, PendingStart: getTileStart(tile)}, Segments: []replica.Segment{parsed},
			}}, senderID)
			requireSuccess(t, err)
			requireSuccess(t, results[0].Err)
		}
		f.checkWindow(makeRange(tile, tile+1), makePackets(f.epoch, tile, tile+1))
	}
}

func TestBacklogThatIsAcknowledgedAfterARefusalIsServedFromItsLastCopy(t *testing.T) {
	f := startBacklogFixture(t, 1)
	postBacklog := func() error {
		upload := api.Upload{Epoch: f.epoch, Report: api.AgentReport{Backlog: true, PendingStart: getTileStart(4)}}
		_, err := f.Client(2).PostSegments(t.Context(), api.SegmentsPath, upload, api.EncodeFrames(makeSegments(t, f.epoch, 0, 4)))
		return err
	}
	release, err := f.Nodes[0].GetReplica().Budget.Reserve(replica.MaxBudgetBytes/2, replica.MaxBudgetBytes)
	requireSuccess(t, err)
	if postBacklog() == nil {
		t.Fatal("the upload beside a full and an overloaded collector was acknowledged")
	}
	release()
	requireSuccess(t, postBacklog())
	f.Stop(0)
	f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
}

// The running collectors have the same segments and reports as if the write of the first to its own disk had failed.
func TestLatestSegmentIsServedBesideAFullAndAStoppedCollector(t *testing.T) {
	f := startBacklogFixture(t, 1)
	_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: f.epoch},
		api.EncodeFrames(makeSegments(t, f.epoch, 101, 102)))
	requireSuccess(t, err)
	f.Stop(0)
	window, err := f.Nodes[2].ReadWindow(t.Context(), "host", makeRange(101, 102))
	requireSuccess(t, err)
	testutil.AllowFailure(t, "withheld-backlog", func(t testing.TB) { // an earlier poll of the watermarks confirms it
		if len(window.Missing) > 0 {
			t.Errorf("the window lacks %v", window.Missing)
		}
	})
}
