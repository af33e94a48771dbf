package archive_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/cluster/collector/collectortest"
)

func (b *memoryBucket) failKeys(isFailing func(key string) bool) {
	b.setFaults(bucketFaults{checkKey: func(key string) error { return map[bool]error{true: errOutage}[isFailing(key)] }})
}

func decodeBackup(t *testing.T, data []byte) (backup catalog.Backup) {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // the option is valid
	defer decoder.Close()
	encoded, err := decoder.DecodeAll(data, nil)
	if err = cmp.Or(err, json.Unmarshal(encoded, &backup)); err != nil {
		t.Errorf("decode a backup: %v", err)
	}
	return backup
}

// recoverOnFirst destroys the other collectors, and recovers the catalog on collector 0, which must be stopped.
func (f *fixture) recoverOnFirst() {
	f.Stop(1, 2)
	for _, directory := range f.Directories[1:] {
		testutil.NoError(f.t, os.RemoveAll(directory))
	}
	f.configure = func(config *collector.Config) { config.RecoverCatalog, config.Join = true, nil }
	f.Restart(0)
	f.configure = nil
	f.Restart(1, 2)
	f.WaitUntilReady()
}

// replaceImport removes imported, and returns the evicted epoch that takes its time.
func (f *fixture) replaceImport() api.Epoch {
	_, err := f.Client(0).RemoveEpoch(f.t.Context(), "host", api.FormatEpoch(imported.ID))
	testutil.NoError(f.t, err)
	replacement := makeEpoch("host", 2, 0, 16)
	f.uploadTiles(replacement, 0, 16)
	f.waitForEviction("host")
	return replacement
}

func TestLateBackupReplacesTheCaptureOfAnEarlierOne(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		earlier := first.bucket.getObjects("catalogs/")
		replacement := first.replaceImport()
		first.Stop(0, 1, 2)
		maps.Copy(first.bucket.objects, earlier)
		first.bucket.failKeys(func(key string) bool { return strings.HasPrefix(key, "catalogs/") && earlier[key] == nil })
		second := startFixture(first.t, first.bucket, nil)
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(2 * time.Second)
		second.checkComplete(replacement, 0, 16)
	})
}

func TestRetiredClusterDoesNotOverrideItsSuccessor(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		second := startFixture(first.t, first.bucket, nil)
		time.Sleep(2 * time.Second)
		first.Stop(0, 1, 2)
		replacement := second.replaceImport()
		second.Stop(0, 1, 2)
		startFixture(first.t, first.bucket, nil).checkComplete(replacement, 0, 16)
	})
}

func TestRecoveryKeepsAnUnreadableBackupUntilItReturns(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, newMemoryBucket(), nil)
		f.uploadTiles(imported, 0, 16)
		time.Sleep(time.Second)
		f.Stop(0)
		_, err := f.Client(1).AddHold(t.Context(), api.Hold{Start: time.Unix(0, baseTime), End: time.Unix(1, baseTime)})
		testutil.NoError(t, err)
		time.Sleep(retention)
		latest := f.bucket.findLatestBackup()
		f.bucket.setFaults(bucketFaults{alterData: func(data []byte, isWrite bool) []byte { // it can still be deleted
			if !isWrite && bytes.Equal(data, f.bucket.objects[latest]) {
				data[0]++
			}
			return data
		}})
		f.recoverOnFirst()
		for index := range 4 { // more backups than are kept
			f.addHold("host", makeRange(index, index+1))
			time.Sleep(time.Second)
		}
		f.checkHoldCount(4)
		f.bucket.setFaults(bucketFaults{})
		time.Sleep(2 * time.Second)
		f.checkHoldCount(5)
	})
}

func TestScanOfOwnObjectsEvictsNoLiveTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, live := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1)
		f.bucket.failKeys(func(key string) bool { return strings.HasPrefix(key, "segments/") }) // no object is verified, nor committed
		f.uploadTiles(live, 0, 8)
		f.waitForObjects()
		f.Stop(0, 1, 2)
		f.bucket.damageObjects("catalogs/", damages["truncated"])
		f.bucket.setFaults(bucketFaults{})
		f.configure = func(config *collector.Config) {
			config.RecoverCatalog, config.Join, config.Retention = true, nil, archiveRetention/2
		}
		f.Restart(0)
		time.Sleep(5 * time.Second)
		if evicted := f.Nodes[0].ListEvicted("host", timeline.Range{End: api.OpenEnd}); len(evicted) > 0 {
			t.Errorf("%v is evicted before its retention has ended", evicted)
		}
	})
}

func TestScanReturnsToAnObjectThatWasUnreadable(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		first.emptyBackups()
		first.bucket.failKeys(func(key string) bool { return strings.HasPrefix(key, "segments/") })
		second := startFixture(first.t, first.bucket, nil)
		second.checkAbsent("host", imported.Range(), timeline.NotCaptured)
		first.bucket.setFaults(bucketFaults{})
		time.Sleep(2 * time.Second)
		second.checkComplete(imported, 0, 16)
	})
}

// observedBucket delays each listing, and passes each backup to checkBackup.
type observedBucket struct {
	archive.Bucket
	checkBackup func(data []byte)
}

const listingDelay = time.Second

func (b observedBucket) ListNames(ctx context.Context, directory string) ([]string, error) {
	wait.Sleep(ctx, listingDelay)
	return b.Bucket.ListNames(ctx, directory)
}

func (b observedBucket) PutObject(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "catalogs/") {
		b.checkBackup(data)
	}
	return b.Bucket.PutObject(ctx, key, data)
}

// A leader that is paused before its listing must not name an earlier state later than the backups of the next leader.
func TestBackupHasEveryChangeThatPrecedesItsListing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		var holdCount, checkCount atomic.Int64
		checkBackup := func(data []byte) {
			// The last hold may have been acknowledged since the listing.
			if backup := decodeBackup(t, data); int64(len(backup.Holds)) < holdCount.Load()-1 {
				t.Errorf("a backup has %d of %d holds", len(backup.Holds), holdCount.Load())
			}
			checkCount.Add(1)
		}
		bucket := newMemoryBucket()
		f := startFixture(t, bucket, func(config *collector.Config) { config.Archive = observedBucket{bucket, checkBackup} })
		time.Sleep(10 * listingDelay)
		f.uploadTiles(imported, 0, 16)
		for index := 0; checkCount.Load() < 4; index++ {
			f.addHold("host", makeRange(index, index+1))
			holdCount.Add(1)
			time.Sleep(listingDelay / 4)
		}
	})
}
