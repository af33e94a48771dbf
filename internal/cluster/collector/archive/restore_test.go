package archive_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

func (f *fixture) checkHoldCount(expected int) {
	f.t.Helper()
	if holds, err := f.Client(0).ListHolds(f.t.Context()); err != nil || len(holds) != expected {
		f.t.Errorf("holds %v (%v), expected %d", holds, err, expected)
	}
}

func (b *memoryBucket) findLatestBackup() string {
	return slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(b.getObjects("catalogs/"))), func(key string) bool { return !strings.HasSuffix(key, ".v1") }))
}

func TestDelayedRestoreServesTimeThatHasExpiredMeanwhile(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
		first.uploadTiles(live, 0, 8)
		first.waitForEviction("host")
		first.Stop(0, 1, 2)
		second := startFixture(t, first.bucket, func(config *collector.Config) { config.Archive = nil })
		second.uploadTiles(live, 100, 104)
		time.Sleep(3 * retention)
		second.checkAbsent("host", makeRange(0, 8), timeline.Expired)
		second.configure = nil
		second.restartAll()
		time.Sleep(time.Second)
		second.checkComplete(live, 0, 8)
	})
}

func TestUnarchivedTimeIsUnavailableUntilAnImportFillsIt(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		earlier := makeEpoch("host", 2, -8, 0)
		first.bucket.setFaults(bucketFaults{checkKey: func(key string) error { return map[bool]error{true: errOutage}[strings.HasPrefix(key, "segments/")] }})
		first.uploadTiles(earlier, -8, 0)
		time.Sleep(time.Second)
		first.Stop(0, 1, 2)
		first.bucket.setFaults(bucketFaults{})
		second := startFixture(first.t, first.bucket, nil)
		second.checkAbsent("host", earlier.Range(), timeline.Unavailable)
		if extent := second.Nodes[0].GetExtents(first.t.Context())["host"]; extent != makeRange(-8, 16) {
			first.t.Errorf("extent %v, expected %v", extent, makeRange(-8, 16))
		}
		time.Sleep(time.Second)
		second.Stop(0, 1, 2)

		third, filling := startFixture(first.t, first.bucket, nil), makeEpoch("host", 3, -8, -4)
		third.uploadTiles(filling, -8, -4)
		third.checkWindow("host", earlier.Range(), makePackets(filling, -8, -4), timeline.Unavailable, makeRange(-4, 0))
	})
}

func TestRecoveredCatalogTakesOverItsOwnBackup(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		f.Stop(0)
		f.uploadTiles(imported, 0, 16)
		_, err := f.Client(1).AddHold(t.Context(), api.Hold{Start: time.Unix(0, baseTime), End: time.Unix(1, baseTime)})
		testutil.NoError(t, err)
		time.Sleep(2 * retention)
		f.recoverOnFirst()
		f.checkComplete(imported, 0, 16)
		f.checkHoldCount(1)
	})
}

// emptyBackups replaces the backups with one that lists no object.
func (f *fixture) emptyBackups() { f.replaceBackups(catalog.Backup{}) }

func (f *fixture) replaceBackups(backup catalog.Backup) {
	prefix, _, _ := strings.Cut(f.bucket.findLatestBackup(), ".")
	f.bucket.damageObjects("catalogs/", damages["absent"])
	encoded, err := json.Marshal(backup)
	testutil.NoError(f.t, err)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	testutil.NoError(f.t, err)
	data := encoder.EncodeAll(encoded, nil)
	testutil.NoError(f.t, f.bucket.PutObject(f.t.Context(), fmt.Sprintf("%s.1-%d-%016x.v1", prefix, len(data), xxh3.Hash(data)), data))
}

// An earlier release wrote such a backup after a recovery, and deleted the ones that listed the objects.
func TestObjectsThatAnEarlierBackupOmitsAreRestored(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		first.emptyBackups()
		startFixture(first.t, first.bucket, nil).checkComplete(imported, 0, 16)
	})
}

func TestUnreadableBackupIsTakenOverOnceItReturns(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.addHold("host", makeRange(2, 4))
		time.Sleep(time.Second)
		first.Stop(0, 1, 2)
		latest := first.bucket.findLatestBackup()
		first.bucket.setFaults(bucketFaults{checkKey: func(key string) error { return map[bool]error{true: errOutage}[key == latest] }})
		second := startFixture(first.t, first.bucket, nil)
		second.checkComplete(imported, 0, 16)
		second.checkHoldCount(0)
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(2 * time.Second)
		second.checkHoldCount(1)
	})
}

func TestBackupsInADirectoryThatIsMountedLateAreRestored(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		second := startFixture(first.t, newMemoryBucket(), nil)
		second.checkAbsent("host", imported.Range(), timeline.NotCaptured)
		for _, prefix := range []string{"segments/", "catalogs/"} {
			for key, data := range first.bucket.getObjects(prefix) {
				testutil.NoError(first.t, second.bucket.PutObject(first.t.Context(), key, data))
			}
		}
		time.Sleep(2 * time.Second)
		second.checkComplete(imported, 0, 16)
	})
}

func TestOnlyTheReleaseOfAHoldByASuccessorLasts(t *testing.T) {
	for isSuccessor, expectedCount := range map[bool]int{true: 0, false: 1} {
		t.Run(fmt.Sprint("successor=", isSuccessor), func(t *testing.T) {
			runWithEvicted(t, func(first *fixture) {
				hold := first.addHold("host", makeRange(2, 4))
				time.Sleep(time.Second)
				if isSuccessor {
					first.Stop(0, 1, 2)
				}
				second := startFixture(first.t, first.bucket, nil)
				testutil.NoError(first.t, second.Client(0).ReleaseHold(first.t.Context(), hold.ID))
				time.Sleep(2 * time.Second)
				startFixture(first.t, first.bucket, nil).checkHoldCount(expectedCount)
			})
		})
	}
}

func TestAgentThatConnectsBeforeTheRestoreDisplacesNoImport(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := startFixture(t, newMemoryBucket(), nil)
		live, filling := makeLiveEpoch("host", 1), makeEpoch("host", 2, 12, 20)
		first.uploadTiles(live, 0, 12)
		first.uploadSegment(live, segment.Header{Range: filling.Range(), Uncovered: true}, nil)
		first.uploadTiles(live, 20, 24)
		first.uploadTiles(filling, 12, 20)
		first.waitForEviction("host")
		first.Stop(0, 1, 2)
		first.bucket.failRequests(errOutage)
		second := startFixture(t, first.bucket, func(config *collector.Config) { config.Retention = archiveRetention / 2 })
		second.uploadTiles(live, 24, 28)
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(3 * time.Second)
		second.checkWindow("host", makeRange(0, 28), slices.Concat(makePackets(live, 0, 12), makePackets(filling, 12, 20), makePackets(live, 20, 28)), "")
	})
}

func TestReturningAgentLeavesItsUnarchivedTimeToAnImport(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
		first.uploadTiles(live, 0, 8)
		first.waitForEviction("host")
		first.uploadTiles(live, 8, 16)
		first.Stop(0, 1, 2)
		second, filling := startFixture(t, first.bucket, nil), makeEpoch("host", 2, 8, 16)
		second.uploadTiles(live, 16, 20)
		second.checkAbsent("host", filling.Range(), timeline.Unavailable)
		second.uploadTiles(filling, 8, 16)
		second.checkWindow("host", makeRange(0, 20), slices.Concat(makePackets(live, 0, 8), makePackets(filling, 8, 16), makePackets(live, 16, 20)), "")
	})
}

func TestAgentWaitsForABriefRestoreOfARecentBackup(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		useDefaults := func(config *collector.Config) {
			config.Retention, config.ArchiveRetention = 72*time.Hour, collector.DefaultArchiveRetention
		}
		first, live := startFixture(t, newMemoryBucket(), useDefaults), makeLiveEpoch("host", 1)
		first.uploadTiles(live, 0, 16)
		time.Sleep(10 * time.Second)
		first.Stop(0, 1, 2)
		second, filling := startFixture(t, first.bucket, func(config *collector.Config) { config.Archive = nil }), makeEpoch("host", 2, 0, 16)
		second.Stop(0, 1, 2)
		second.configure = useDefaults
		first.bucket.setFaults(bucketFaults{latency: time.Second})
		second.Restart(0, 1, 2)
		second.uploadTiles(live, 16, 20)
		waitForLoss := func(isExpected bool) {
			collectortest.WaitUntil(t, fmt.Sprint("the status has a loss: ", isExpected), func() bool {
				status, err := second.Client(0).GetStatus(t.Context(), time.Time{}, time.Time{})
				return err == nil && (status.Hosts[0].Loss != api.Loss{}) == isExpected
			})
		}
		waitForLoss(true)
		second.uploadTiles(filling, 0, 16)
		second.checkComplete(filling, 0, 16)
		waitForLoss(false)
	})
}

func TestArchiveContinuesAfterTheLossOfACentre(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := &fixture{t: t, bucket: newMemoryBucket()}
		f.Cluster = collectortest.Start(t, 5, collectortest.Options{Configure: func(index int, config *collector.Config) {
			if config.IsTiebreaker = index == 4; !config.IsTiebreaker {
				config.Zone, config.Retention, config.Archive, config.ArchiveRetention = fmt.Sprint("centre-", index/2), retention, f.bucket, archiveRetention
			}
		}})
		var err error
		f.uploader, err = api.NewUploader(f.Addresses[:4], nil)
		testutil.NoError(t, err)
		f.uploader.SetNetwork(f.User)
		t.Cleanup(f.uploader.Close)
		time.Sleep(5 * time.Second) // until both centres vote
		f.uploadTiles(imported, 0, 8)
		f.Stop(0, 1)
		f.uploadTiles(imported, 8, 16)
		collectortest.WaitUntil(t, "the other centre has evicted the time", func() bool {
			return slices.Equal(f.Nodes[2].ListEvicted("host", imported.Range()), []timeline.Range{imported.Range()})
		})
		f.Stop(2, 3, 4)
		startFixture(t, f.bucket, nil).checkComplete(imported, 0, 16)
	})
}

// A mount hides what the new cluster has written to the mount point, and an unmount shows that again.
func TestBackupsThatALateMountRevealsAreRestored(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		second := startFixture(first.t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		mountPoint := second.bucket.replaceObjects(first.bucket.objects)
		time.Sleep(2 * time.Second)
		second.checkComplete(imported, 0, 16)
		second.bucket.replaceObjects(mountPoint)
		second.uploadTiles(makeEpoch("other", 2, 0, 16), 0, 16)
		time.Sleep(2 * retention)
		if count := len(second.bucket.getObjects("segments/")); count > 0 {
			first.t.Errorf("the mount point has %d objects of segments, expected none", count)
		}
	})
}

func TestObjectsThatALateMountHidesAreWrittenAgainBeforeTheirEviction(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		configure := func(config *collector.Config) {
			config.Retention, config.ArchiveRetention = time.Minute, collector.DefaultArchiveRetention
		}
		second, hidden := startFixture(first.t, newMemoryBucket(), configure), makeEpoch("other", 2, 0, 16)
		second.uploadTiles(hidden, 0, 16)
		second.waitForObjects()
		time.Sleep(15 * time.Second)
		second.bucket.replaceObjects(first.bucket.objects)
		time.Sleep(10 * time.Second)
		if count := second.countLocalSegments("other"); count != 3*16 {
			first.t.Fatalf("the collectors have %d copies, expected all 48", count)
		}
		second.Stop(0, 1, 2)
		third := startFixture(first.t, second.bucket, configure)
		time.Sleep(3 * time.Second)
		third.checkComplete(hidden, 0, 16)
	})
}

func TestArchiveAtAnotherURLIsTakenOverOnlyWithAMarker(t *testing.T) {
	runWithEvicted(t, func(otherSite *fixture) {
		t := otherSite.t
		otherSite.Stop(0, 1, 2)
		mistyped := &memoryBucket{objects: otherSite.bucket.getObjects(""), location: "mistyped"}
		f := startFixture(t, newMemoryBucket(), nil)
		time.Sleep(time.Second)
		f.configure = func(config *collector.Config) { config.Archive = mistyped }
		f.restartAll()
		time.Sleep(5 * time.Second)
		var markerKey string
		for key := range f.bucket.getObjects("catalogs/") {
			markerKey, _, _ = strings.Cut(key, ".")
		}
		if count := len(mistyped.getObjects(markerKey)); count > 0 {
			t.Fatalf("the other site's archive has %d objects with the prefix %q, expected none", count, markerKey)
		}
		testutil.NoError(t, mistyped.PutObject(t.Context(), markerKey, []byte{}))
		time.Sleep(5 * time.Second)
		f.checkComplete(imported, 0, 16)
	})
}

func TestHoldThatOnlyAPastTestClusterStillHasIsNotRestored(t *testing.T) {
	runWithEvicted(t, func(production *fixture) {
		t, hold := production.t, production.addHold("host", makeRange(2, 4))
		time.Sleep(time.Second)
		testCluster := startFixture(t, production.bucket, nil)
		testCluster.addHold("host", makeRange(6, 8))
		time.Sleep(2 * time.Second)
		testCluster.Stop(0, 1, 2)
		testutil.NoError(t, production.Client(0).ReleaseHold(t.Context(), hold.ID))
		time.Sleep(2 * time.Second)
		production.Stop(0, 1, 2)
		startFixture(t, production.bucket, nil).checkHoldCount(1)
	})
}

func TestChangeIsBackedUpSoonAfterAFailedBackup(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first := startFixture(t, newMemoryBucket(), func(config *collector.Config) {
			config.Retention, config.ArchiveRetention = 72*time.Hour, collector.DefaultArchiveRetention
		})
		first.uploadTiles(imported, 0, 4)
		time.Sleep(time.Second)
		first.bucket.setFaults(bucketFaults{isFull: true})
		first.addHold("host", makeRange(0, 1))
		time.Sleep(6 * time.Second)
		first.bucket.setFaults(bucketFaults{})
		first.addHold("host", makeRange(2, 3))
		time.Sleep(6 * time.Second)
		first.Stop(0, 1, 2)
		startFixture(t, first.bucket, nil).checkHoldCount(2)
	})
}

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
		filling := makeEpoch("host", 2, 8, 16)
		second.checkAbsent("host", filling.Range(), timeline.Unavailable)
		second.uploadTiles(filling, 8, 16)
		second.checkWindow("host", makeRange(0, 20), slices.Concat(makePackets(live, 0, 8), makePackets(filling, 8, 16), makePackets(live, 16, 20)), "")
	})
}
