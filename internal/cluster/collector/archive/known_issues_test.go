package archive_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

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
