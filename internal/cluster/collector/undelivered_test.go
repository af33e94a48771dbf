package collector_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestHoldListsTheBacklogThatARunningAgentDoesNotDeliver(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	epoch := makeLiveEpoch(1, 0)
	f.uploadTiles(epoch, 0, 4)
	_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 101),
		api.AgentReport{PendingSegments: 96, PendingStart: getTileStart(4)})
	requireSuccess(t, err)
	f.checkHoldLacks(0, 101, makeMissing(4, 100, timeline.NotFlushed))
}

// startExpiredTakeover returns a cluster whose first epoch owns tiles 0 to 8, and has uploaded 0 to 4. All uploads have expired.
func startExpiredTakeover(t *testing.T) *fixture {
	f := startFixture(t, 3, collectortest.Options{})
	f.waitForUpgrade()
	f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
	f.uploadTiles(makeLiveEpoch(2, 8), 8, 12)
	collectortest.WaitUntil(t, "the uploads have expired", func() bool {
		for index := range f.Nodes {
			f.expirePartitions(index)
		}
		host := f.Nodes[0].GetCluster().GetState().Hosts["host"]
		return len(host.ListReadable(makeRange(0, 4)))+len(host.ListReadable(makeRange(8, 12))) == 0
	})
	for _, node := range f.Nodes {
		requireSuccess(t, node.SyncCatalog(t.Context()))
		requireSuccess(t, node.ExpireDeleted(t.Context(), time.Now()))
	}
	requireSuccess(t, f.Nodes[0].SyncCatalog(t.Context()))
	return f
}

func TestTimeOfALostSpoolExpires(t *testing.T) {
	readable := startExpiredTakeover(t).Nodes[0].GetCluster().GetState().Hosts["host"].ListReadable(makeRange(4, 8))
	testutil.ExpectFailure(t, "expired-spool", func(t testing.TB) {
		if len(readable) > 0 {
			t.Errorf("%v has not expired", readable)
		}
	})
}

func TestReturningAgentDeliversItsBacklogBesideARunningSuccessor(t *testing.T) {
	f, first := startExpiredTakeover(t), makeLiveEpoch(1, 0)
	uploadBacklog := func(startTile, successorTile int) error {
		f.uploadTiles(makeLiveEpoch(2, 8), successorTile, successorTile+1)
		_, err := f.uploader.Upload(t.Context(), first, makeSegments(t, first, startTile, startTile+4), api.AgentReport{Backlog: true})
		return err
	}
	requireSuccess(t, uploadBacklog(4, 12))
	f.checkWindow(makeRange(4, 8), makePackets(first, 4, 8))
	f.checkWindow(makeRange(16, 20), nil, makeMissing(16, 20, timeline.NotFlushed))
	err := uploadBacklog(0, 13)
	testutil.AllowFailure(t, "expired-spool", func(t testing.TB) { // the successor counts as running only for 2 s
		if err != nil {
			t.Errorf("the resend of expired segments returned %v", err)
		}
	})
}

func TestBacklogWithOneCopyIsNotServed(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	epoch := makeLiveEpoch(1, 0)
	_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 101),
		api.AgentReport{PendingSegments: 100, PendingStart: getTileStart(0)})
	requireSuccess(t, err)
	f.waitForCopies(100, 101, 3)
	f.checkWindow(makeRange(100, 101), makePackets(epoch, 100, 101)) // every collector confirms the watermark
	f.breakDisk(0)
	f.breakDisk(1)
	requireSuccess(t, f.Nodes[2].StoreCopies(makeSegments(t, epoch, 0, 4), time.Now()))
	window, err := f.Nodes[2].ReadWindow(t.Context(), "host", makeRange(0, 4))
	requireSuccess(t, err)
	testutil.ExpectFailure(t, "served-backlog", func(t testing.TB) {
		if len(window.Missing) == 0 {
			t.Error("the window is complete, although only one collector can store its segments")
		}
	})
}
