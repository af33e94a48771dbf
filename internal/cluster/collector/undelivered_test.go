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

func TestTimeOfALostSpoolExpiresAndALateUploadRenewsIt(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	f.waitForUpgrade()
	first := makeLiveEpoch(1, 0)
	f.uploadTiles(first, 0, 4)
	f.uploadTiles(makeLiveEpoch(2, 8), 8, 12)
	collectortest.WaitUntil(t, "the time between the epochs has expired", func() bool {
		for index, node := range f.Nodes {
			f.expirePartitions(index)
			requireSuccess(t, node.ExpireDeleted(t.Context(), time.Now()))
		}
		return len(f.Nodes[0].GetCluster().GetState().Hosts["host"].ListReadable(makeRange(0, 12))) == 0
	})
	f.checkHoldLacks(0, 12, makeMissing(0, 12, timeline.Expired))
	f.uploadTiles(first, 4, 8)
	f.checkWindow(makeRange(4, 8), makePackets(first, 4, 8))
	f.checkWindow(makeRange(12, 16), nil, makeMissing(12, 16, timeline.NotFlushed))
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
