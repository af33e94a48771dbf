package archive_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

func TestImportFillsLostTimeOfAnAgentThatPrecededTheRestore(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
		first.uploadTiles(live, 0, 8)
		first.waitForEviction("host")
		first.uploadTiles(live, 8, 16)
		first.Stop(0, 1, 2)
		first.bucket.failRequests(errOutage)
		second := startFixture(t, first.bucket, func(config *collector.Config) { config.Retention = archiveRetention / 2 })
		second.uploadTiles(live, 16, 20)
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(3 * time.Second)
		second.checkComplete(live, 0, 8)
		filling := makeEpoch("host", 2, 8, 9)
		data, err := segment.Encode(segment.Header{Host: "host", Epoch: filling.ID, Range: filling.Range()}, makePackets(filling, 8, 9))
		testutil.NoError(t, err)
		outcomes, uploadErr := second.uploader.Upload(t.Context(), filling, [][]byte{data}, api.AgentReport{})
		window, err := second.Client(0).ReadWindow(t.Context(), "host", filling.Range())
		testutil.NoError(t, err)
		testutil.ExpectFailure(t, "restore-outage", func(t testing.TB) {
			if len(capturetest.ReadFrames(t, window.Frames)) != 1 {
				t.Errorf("after an import with the outcomes %v (%v), the window lacks %v", outcomes, uploadErr, window.Missing)
			}
		})
	})
}

// The test cluster runs on after its original is lost.
func TestReleaseOfAHoldInATestClusterIsNotRestored(t *testing.T) {
	runWithEvicted(t, func(original *fixture) {
		t := original.t
		hold := original.addHold("host", makeRange(2, 4))
		time.Sleep(time.Second)
		testCluster := startFixture(t, original.bucket, nil)
		time.Sleep(2 * time.Second)
		original.Stop(0, 1, 2)
		testutil.NoError(t, testCluster.Client(0).ReleaseHold(t.Context(), hold.ID))
		time.Sleep(2 * time.Second)
		holds, err := startFixture(t, original.bucket, nil).Client(0).ListHolds(t.Context())
		testutil.NoError(t, err)
		testutil.ExpectFailure(t, "restore-order", func(t testing.TB) {
			if len(holds) != 1 {
				t.Errorf("the holds are %v, expected that of the original", holds)
			}
		})
	})
}

// A backup can happen to fall between the acknowledgement and the loss.
func TestHoldThatWasAcknowledgedJustBeforeTheLossIsRestored(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		t := first.t
		first.addHold("host", makeRange(2, 4))
		first.bucket.failRequests(errOutage) // the collectors stop in order, and must write nothing more
		first.Stop(0, 1, 2)
		first.bucket.setFaults(bucketFaults{})
		holds, err := startFixture(t, first.bucket, nil).Client(0).ListHolds(t.Context())
		testutil.NoError(t, err)
		testutil.AllowFailure(t, "backup-lag", func(t testing.TB) {
			if len(holds) != 1 {
				t.Errorf("the holds are %v, expected 1", holds)
			}
		})
	})
}

func TestSuccessorDeletesTheExpiredObjectsOfALostCluster(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		startFixture(first.t, first.bucket, nil).checkComplete(imported, 0, 16)
		time.Sleep(2 * archiveRetention)
		testutil.ExpectFailure(first.t, "archive", func(t testing.TB) {
			if count := len(first.bucket.getObjects("segments/")); count > 0 {
				t.Errorf("%d objects remain after twice the archive's retention, expected none", count)
			}
		})
	})
}
