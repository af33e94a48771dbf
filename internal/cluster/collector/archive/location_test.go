package archive_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// mountingBucket replaces its objects by those in mounted, once, after it has read a block of segments.
type mountingBucket struct {
	*memoryBucket
	mounted atomic.Pointer[map[string][]byte]
}

func (b *mountingBucket) ReadObject(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	data, err := b.memoryBucket.ReadObject(ctx, key, offset, size)
	if strings.HasPrefix(key, "segments/") && offset > 0 {
		if mounted := b.mounted.Swap(nil); mounted != nil {
			b.replaceObjects(*mounted)
		}
	}
	return data, err
}

func TestMountDuringTheVerificationOfAnEvictionLosesNothing(t *testing.T) {
	runWithEvicted(t, func(first *fixture) {
		first.Stop(0, 1, 2)
		bucket, hidden := &mountingBucket{memoryBucket: newMemoryBucket()}, makeEpoch("other", 2, 0, 4)
		second := startFixture(first.t, bucket.memoryBucket, func(config *collector.Config) {
			config.Archive, config.ArchiveRetention = bucket, collector.DefaultArchiveRetention
		})
		second.uploadTiles(hidden, 0, 4)
		second.waitForObjects()
		bucket.mounted.Store(&first.bucket.objects)
		second.waitForEviction("other")
		if bucket.mounted.Load() != nil {
			first.t.Fatal("no eviction has read a block")
		}
		second.restartAll() // empties the caches
		second.checkComplete(hidden, 0, 4)
		second.checkComplete(imported, 0, 16)
	})
}

func TestEmptyArchiveThatReplacesALostOneGetsWhatTheCollectorsHave(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		configure := func(config *collector.Config) { config.ArchiveRetention = collector.DefaultArchiveRetention }
		f := startFixture(t, newMemoryBucket(), configure)
		f.uploadTiles(imported, 0, 16)
		f.addHold("host", imported.Range()) // held time is not evicted, so nothing verifies it
		f.waitForObjects()
		markerKey, _, _ := strings.Cut(f.bucket.findLatestBackup(), ".")
		for range 2 {
			f.bucket.replaceObjects(map[string][]byte{})
			time.Sleep(time.Second)
			testutil.NoError(t, f.bucket.PutObject(t.Context(), markerKey, []byte{}))
			time.Sleep(retention)
		}
		f.Stop(0, 1, 2)
		startFixture(t, f.bucket, configure).checkComplete(imported, 0, 16)
	})
}

// unmountingBucket has no objects from the first write of a backup on at which isArmed.
type unmountingBucket struct {
	*memoryBucket
	isArmed atomic.Bool
}

func (b *unmountingBucket) PutObject(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "catalogs/") && b.isArmed.Swap(false) {
		b.replaceObjects(map[string][]byte{})
	}
	return b.memoryBucket.PutObject(ctx, key, data)
}

func TestUnmountDuringABackupDoesNotMakeTheMountPointAnArchive(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		bucket := &unmountingBucket{memoryBucket: newMemoryBucket()}
		f := startFixture(t, bucket.memoryBucket, func(config *collector.Config) { config.Archive = bucket })
		time.Sleep(2 * time.Second)
		bucket.isArmed.Store(true)
		f.uploadTiles(makeEpoch("other", 2, 0, 1), 0, 1)
		collectortest.WaitUntil(t, "the leader writes a backup", func() bool { return !bucket.isArmed.Load() })
		time.Sleep(time.Second)
		f.uploadTiles(imported, 0, 16)
		time.Sleep(3 * retention)
		if objectCount, copyCount := len(bucket.getObjects("")), f.countLocalSegments("host"); objectCount > 0 || copyCount != 3*16 {
			t.Errorf("the mount point has %d objects and the collectors %d copies, expected 0 and 48", objectCount, copyCount)
		}
	})
}
