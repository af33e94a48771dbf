package archive_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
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

// The first segment of the second import is archived whole, although the first import owned half of it.
func TestScanRevivesNoPartOfASegmentThatItsEpochNeverOwned(t *testing.T) {
	for name, removedIDs := range map[string][]uint64{"first": {1}, "both": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				first, overlapping := startFixture(t, newMemoryBucket(), nil), makeEpoch("host", 2, 15, 17)
				first.bucket.setFaults(bucketFaults{isFull: true}) // until one object can have both imports
				first.uploadTiles(imported, 0, 16)
				first.uploadSegment(overlapping, segment.Header{Range: overlapping.Range()}, makePackets(overlapping, 15, 17))
				first.bucket.setFaults(bucketFaults{})
				first.waitForEviction("host")
				for _, id := range removedIDs {
					_, err := first.Client(0).RemoveEpoch(first.t.Context(), "host", api.FormatEpoch(id))
					testutil.NoError(first.t, err)
				}
				time.Sleep(time.Second)
				first.Stop(0, 1, 2)
				prefix, _, _ := strings.Cut(first.bucket.findLatestBackup(), ".")
				first.bucket.objects[fmt.Sprintf("%s.%d-1-%016x.v1", prefix, time.Now().UnixNano(), 0)] = []byte{0} // a corrupt one causes the scan
				startFixture(first.t, first.bucket, nil).checkAbsent("host", makeRange(15, 16), timeline.NotCaptured)
			})
		})
	}
}
