package archive_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/collectortest"
)

// A Preference under protocol 5 left the objects of the rejected capture, and a backup that does not list them.
func TestScanServesNoRejectedCapture(t *testing.T) {
	clone, disputed := makeLiveEpoch("host", 1<<40), makeRange(4, 16)
	preferred := clone
	preferred.ID = api.ForkEpoch(clone.ID)
	ranges := []timeline.Range{disputed}
	disputes := []catalog.Dispute{{Owner: preferred.ID, Rival: clone.ID, Ranges: ranges, IsResolved: true}}
	for reason, host := range map[timeline.Reason]catalog.Host{
		timeline.Unavailable: {Disputes: disputes},
		timeline.Expired:     {Disputes: disputes, Spans: []catalog.Span{{Range: disputed, Epoch: preferred.ID}}, Expired: ranges},
	} {
		t.Run(fmt.Sprint(reason), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				first := startFixture(t, newMemoryBucket(), nil)
				first.uploadTiles(clone, 0, 16)
				first.waitForEviction("host")
				first.Stop(0, 1, 2)
				first.replaceBackups(catalog.Backup{Hosts: map[string]catalog.Host{"host": host}})
				second := startFixture(t, first.bucket, nil)
				second.checkComplete(clone, 0, 4)
				second.checkAbsent("host", disputed, reason)
			})
		})
	}
}

func TestScanRecordsADisputeBetweenTheObjectsOfTwoForks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first, clone := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1<<40)
		rival := clone
		rival.ID = api.ForkEpoch(clone.ID)
		first.uploadTiles(clone, 0, 16)
		first.uploadTiles(rival, 4, 16)
		first.waitForEviction("host")
		first.Stop(0, 1, 2)
		first.emptyBackups()
		second := startFixture(t, first.bucket, nil)
		time.Sleep(time.Second)
		for _, preferred := range []api.Epoch{rival, clone} {
			_, err := second.Client(0).PreferEpoch(t.Context(), api.PreferenceRequest{Host: "host", Epoch: api.FormatEpoch(preferred.ID), Force: true})
			testutil.NoError(t, err)
			second.checkComplete(preferred, 4, 16)
		}
	})
}
