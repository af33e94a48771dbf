package archive_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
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

// Only the backup has the revocation, since the disks of the other collectors are lost.
func TestRecoveredClusterRefusesARevokedAgentDuringAnOutage(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		f.Stop(0)
		_, err := f.connectClient(1, "admin").RevokeCertificate(t.Context(), api.RevocationRequest{Serial: f.loadIdentity("agents/host").GetSerial()})
		testutil.NoError(t, err)
		time.Sleep(time.Second)
		f.Stop(1, 2)
		f.bucket.failRequests(errOutage)
		f.configure = func(config *collector.Config) {
			config.Identity, config.RecoverCatalog, config.Join = f.loadIdentity("collector"), true, nil
		}
		f.Restart(0)
		time.Sleep(time.Minute)
		_, err = f.connectClient(0, "agents/host").GetRoster(t.Context())
		testutil.ExpectFailure(t, "restore-outage", func(t testing.TB) {
			if err == nil {
				t.Error("the recovered cluster serves the revoked agent")
			}
		})
	})
}
