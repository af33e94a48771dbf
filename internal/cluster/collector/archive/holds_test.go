package archive_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func makeHold(span timeline.Range) api.Hold {
	return api.Hold{Hosts: []string{"host"}, Start: time.Unix(0, span.Start), End: time.Unix(0, span.End)}
}

// recoverWithSkippedHold recovers the catalog on a collector that has missed a hold of tiles 2 to 4, whose backup reads as corrupt until
// the faults of the bucket are reset.
func (f *fixture) recoverWithSkippedHold() {
	f.Stop(0)
	time.Sleep(retention)
	_, err := f.Client(1).AddHold(f.t.Context(), makeHold(makeRange(2, 4)))
	testutil.NoError(f.t, err)
	time.Sleep(time.Second)
	f.Stop(1, 2)
	var withHold [][]byte
	for key, data := range f.bucket.getObjects("catalogs/") {
		if strings.HasSuffix(key, ".v1") && len(decodeBackup(f.t, data).Holds) > 0 {
			withHold = append(withHold, data)
		}
	}
	f.bucket.setFaults(bucketFaults{alterData: func(data []byte, isWrite bool) []byte {
		for _, backup := range withHold {
			if !isWrite && bytes.Equal(data, backup) {
				data[0]++
			}
		}
		return data
	}})
	f.recoverOnFirst()
}

const shortArchiveRetention = 5 * retention

func (f *fixture) shortenArchiveRetention() {
	f.bucket.retention = shortArchiveRetention
	f.restartAll()
}

func TestNothingExpiresWhileASkippedBackupMayHoldIt(t *testing.T) {
	for _, name := range []string{"recovered", "successor"} {
		t.Run(name, func(t *testing.T) {
			runWithEvicted(t, func(f *fixture) {
				f.shortenArchiveRetention()
				f.recoverWithSkippedHold()
				if time.Sleep(2 * time.Second); name == "successor" {
					f.Stop(0, 1, 2)
					f = startFixture(f.t, f.bucket, nil)
				}
				time.Sleep(shortArchiveRetention)
				f.checkHoldCount(0)
				f.bucket.setFaults(bucketFaults{})
				time.Sleep(5 * time.Second)
				f.checkHoldCount(1)
				f.checkWindow("host", imported.Range(), makePackets(imported, 2, 4), timeline.Expired, makeRange(0, 2), makeRange(4, 16))
			})
		})
	}
}

func TestRecoveryKeepsAHoldThatWasCreatedAgain(t *testing.T) {
	runWithEvicted(t, func(f *fixture) {
		recreated, released := f.addHold("host", makeRange(2, 4)), f.addHold("host", makeRange(6, 8))
		testutil.NoError(f.t, f.Client(0).ReleaseHold(f.t.Context(), recreated.ID))
		time.Sleep(time.Second)
		f.Stop(0)
		_, err := f.Client(1).AddHold(f.t.Context(), makeHold(makeRange(2, 4)))
		testutil.NoError(f.t, err)
		time.Sleep(retention)
		f.recoverOnFirst()
		time.Sleep(2 * time.Second)
		f.checkHoldCount(2)

		// The converse: the survivor has a release that the backup lacks.
		f.bucket.failRequests(errOutage)
		testutil.NoError(f.t, f.Client(0).ReleaseHold(f.t.Context(), released.ID))
		time.Sleep(time.Second)
		f.Stop(0, 1, 2)
		f.bucket.setFaults(bucketFaults{})
		f.recoverOnFirst()
		time.Sleep(2 * time.Second)
		f.checkHoldCount(1)
	})
}

// In a migration, the source runs on without the hold, and deletes its objects.
func TestHoldOfInheritedTimeOutlastsTheObjectsOfItsSource(t *testing.T) {
	runWithEvicted(t, func(source *fixture) {
		t := source.t
		source.shortenArchiveRetention()
		second := startFixture(t, source.bucket, nil)
		time.Sleep(time.Second)
		second.addHold("host", makeRange(6, 10)) // of two periods
		time.Sleep(shortArchiveRetention)
		checkHeld := func(f *fixture) {
			f.checkWindow("host", imported.Range(), makePackets(imported, 6, 10), timeline.Expired, makeRange(0, 6), makeRange(10, 16))
		}
		source.checkAbsent("host", imported.Range(), timeline.Expired)
		checkHeld(second)
		second.Stop(0, 1, 2)
		source.Stop(0, 1, 2)
		third := startFixture(t, source.bucket, nil)
		time.Sleep(2 * time.Second)
		checkHeld(third)
	})
}

func TestCopyOfHeldTimeIsDeletedAfterItsRelease(t *testing.T) {
	runWithEvicted(t, func(source *fixture) {
		t, objectCount := source.t, len(source.bucket.getObjects("segments/"))
		hold := source.addHold("host", makeRange(2, 4))
		time.Sleep(time.Second)
		source.Stop(0, 1, 2)
		source.bucket.retention = shortArchiveRetention
		second := startFixture(t, source.bucket, nil)
		time.Sleep(retention)
		second.restartAll()
		time.Sleep(retention)
		if count := len(source.bucket.getObjects("segments/")); count != objectCount+1 {
			t.Fatalf("%d objects, expected %d of the source and one copy", count, objectCount)
		}
		testutil.NoError(t, second.Client(0).ReleaseHold(t.Context(), hold.ID))
		collectortest.WaitUntil(t, "the copy is deleted", func() bool { return len(source.bucket.getObjects("segments/")) == objectCount })
	})
}
