package collector_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/store"
)

// countSegments returns the number of distinct segments from tile 0 on that are on the given collectors.
func (f *fixture) countSegments(indexes ...int) int {
	keys := map[store.Key]bool{}
	for _, index := range indexes {
		requireSuccess(f.t, f.Nodes[index].GetReplica().Scan(makeRange(0, 1<<20), func(entries []store.Entry) error {
			for _, entry := range entries {
				keys[entry.Key] = true
			}
			return nil
		}))
	}
	return len(keys)
}

func (f *fixture) decommissionCollector(ctx context.Context, index int, isForced bool) error {
	_, err := f.Client(0).Decommission(ctx, api.DecommissionRequest{Collector: f.Addresses[index], Force: isForced}, func(api.CollectorStatus) {})
	return err
}

// fillCentres stores tiles on 3 + 3 collectors until the disks of 3 to 5 are usedPercent full, and returns their number. Each has
// a copy in each centre, and every second one a further copy in the centre of 3 to 5.
func (f *fixture) fillCentres(diskSize, usedPercent int64) (tileCount int) {
	epoch := makeLiveEpoch(1, -1)
	f.uploadTiles(epoch, -1, 0)
	for round := 0; f.Nodes[5].GetReplica().GetUsage().StoredBytes < diskSize*usedPercent/100; round++ {
		f.storeTiles(epoch, tileCount, tileCount+50, round%3, 3+round%3, round%2*3+(round+1)%3)
		tileCount += 50
	}
	time.Sleep(10 * time.Second)
	return tileCount
}

func TestRepairRestoresEachCentresCopyBeforeThirdCopies(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const diskSize = 2 << 20
		f := startFixture(t, 7, configureCentres(3, func(_ int, config *collector.Config) { config.MaxStoredBytes = diskSize }))
		tileCount := f.fillCentres(diskSize, 80)
		f.Stop(5)
		time.Sleep(30 * time.Second)
		if count := f.countSegments(3, 4); count != tileCount {
			t.Errorf("the centre that lost a collector has %d of %d segments", count, tileCount)
		}
	})
}

func TestCentreWithoutACopyIsReportedUntilItHasSpace(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 7, configureCentres(3, nil)), makeLiveEpoch(1, -1)
		f.setFullDisksOf(3, 4, 5)
		f.uploadTiles(epoch, 0, 40)
		time.Sleep(10 * time.Second)
		if f.Nodes[0].CountUnderReplicated() == 0 {
			t.Error("no partition is under-replicated, although one centre has no copy")
		}
		f.Nodes[3].GetReplica().RequireFreeBytes(0)
		time.Sleep(10 * time.Second)
		if count, partitionCount := f.countSegments(3), f.Nodes[0].CountUnderReplicated(); count != 40 || partitionCount > 0 {
			t.Errorf("the collector with space has %d of 40 segments, and %d partitions are under-replicated", count, partitionCount)
		}
	})
}

// setFullDisksOf is setFullDisks for a cluster with a tiebreaker.
func (f *fixture) setFullDisksOf(indexes ...int) {
	for _, index := range indexes {
		f.Nodes[index].GetReplica().RequireFreeBytes(1 << 60)
	}
	time.Sleep(2 * time.Second)
}

func TestDrainKeepsTheOnlyCopyOfItsCentre(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 7, configureCentres(3, nil)), makeLiveEpoch(1, -1)
		f.uploadTiles(epoch, -1, 0)
		f.storeTiles(epoch, 0, 40, 0, 1, 5)
		f.setFullDisksOf(3, 4)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if err := f.decommissionCollector(ctx, 5, true); err == nil {
			t.Fatal("the drain has ended, although no other collector of its centre has the segments")
		}
		f.Nodes[3].GetReplica().RequireFreeBytes(0)
		time.Sleep(10 * time.Second)
		if count, members := f.countSegments(3), f.Nodes[0].GetCluster().GetState().Roster.Members; count != 40 || len(members) != 5 {
			t.Errorf("the collector with space has %d of 40 segments, and the roster is %v; expected 5 members", count, members)
		}
	})
}

func TestDecommissionIsRefusedIfItsCentreLacksSpace(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const diskSize = 1 << 20
		f := startFixture(t, 5, configureCentres(2, func(index int, config *collector.Config) {
			if index == 2 || index == 3 {
				config.MaxStoredBytes = diskSize
			} else if index > tiebreakerIndex {
				config.Zone = "0"
			}
		}))
		f.Add()
		f.WaitUntilReady()
		epoch := makeLiveEpoch(1, -1)
		f.uploadTiles(epoch, -1, 0)
		for tile := 0; f.Nodes[3].GetReplica().GetUsage().StoredBytes < diskSize*7/10; tile += 100 {
			f.storeTiles(epoch, tile, tile+100, 0, 1, 2+tile/100%2)
		}
		time.Sleep(5 * time.Second)
		if err := f.decommissionCollector(t.Context(), 3, false); api.GetStatusCode(err) != 400 {
			t.Errorf("the decommission has the error %v, expected a refusal", err)
		}
	})
}

func TestSurplusCopiesAreDeletedAfterADecommission(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 5, configureZones(0)), makeLiveEpoch(1, 0)
		requireSuccess(t, f.decommissionCollector(t.Context(), 4, false))
		f.Stop(4)
		f.Nodes = f.Nodes[:4:4]
		defer func() { f.Nodes = append(f.Nodes, nil) }()
		f.registerEpoch(epoch)
		f.storeTiles(epoch, 100, 300, 0, 1, 2, 3)
		f.Stop(3)
		f.Restart(3)
		f.waitForSurplusDeletion()
		f.checkCopyCounts(100, 300, map[int]int{3: 200})
	})
}

func TestRepairedCopiesExpireWithTheirOriginals(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const retention, batchInterval, batchCount = 2 * time.Minute, 10 * time.Second, 12
		f := startFixture(t, 3, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.Retention = retention }})
		epoch := makeLiveEpoch(1, 0)
		var uploadTimes []time.Time
		for batch := range batchCount {
			f.uploadTiles(epoch, batch*8, batch*8+8)
			uploadTimes = append(uploadTimes, time.Now())
			time.Sleep(batchInterval)
		}
		for index := range f.Nodes { // no original remains
			f.Stop(index)
			requireSuccess(t, os.RemoveAll(f.Directories[index]))
			f.Restart(index)
			f.WaitUntilReady()
			time.Sleep(2 * time.Second)
		}
		for range 20 {
			for batch, uploadedAt := range uploadTimes {
				holderCount := len(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *collector.Node) bool {
					return !node.HoldsSegments(epoch.Host, makeRange(batch*8, batch*8+8))
				}))
				// The margin is a quarter of the retention, and an original stays for up to two margins.
				if age := time.Since(uploadedAt); age < retention && holderCount < 3 || age > retention*3/2+batchInterval && holderCount > 0 {
					t.Fatalf("%s after its upload, batch %d has %d holders", age, batch, holderCount)
				}
			}
			time.Sleep(batchInterval)
		}
	})
}

// An earlier release may have left this layout: the second centre is full of copies that it has twice, and lacks other segments.
func TestFullCentreDeletesItsDuplicatesForSegmentsThatItLacks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const diskSize = 2 << 20
		f := startFixture(t, 7, configureCentres(3, func(index int, config *collector.Config) {
			if config.Retention = 10 * time.Minute; index >= 3 {
				config.MaxStoredBytes = diskSize
			}
		}))
		epoch, tileCount := makeLiveEpoch(1, -1), 0
		f.uploadTiles(epoch, -1, 0)
		f.Stop(5)
		for ; f.Nodes[3].GetReplica().GetUsage().FreeBytes > diskSize/50; tileCount += 100 {
			f.storeTiles(epoch, tileCount, tileCount+100, 0, 3, 4)
			if tileCount%2000 == 0 {
				requireSuccess(t, errors.Join(f.Nodes[3].GetReplica().Seal(), f.Nodes[4].GetReplica().Seal()))
			}
		}
		f.storeTiles(epoch, tileCount, tileCount*3/2, 0, 1, 2)
		time.Sleep(5 * time.Minute)
		if count := f.countSegments(3, 4); count != tileCount*3/2 {
			t.Errorf("the full centre has %d of %d segments", count, tileCount*3/2)
		}
		if count := f.Nodes[0].CountUnderReplicated(); count > 0 {
			t.Errorf("%d partitions are under-replicated, although the other centre has space for third copies", count)
		}
	})
}

// With the default retention, partitions are sealed every ten minutes, and retention runs once a minute.
func TestFullCentreFreesItsActivePartitionWithinSeconds(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const diskSize = 2 << 20
		f := startFixture(t, 7, configureCentres(3, func(index int, config *collector.Config) {
			if config.Retention = 24 * time.Hour; index >= 3 {
				config.MaxStoredBytes = diskSize
			}
		}))
		epoch, tileCount := makeLiveEpoch(1, -1), 0
		f.uploadTiles(epoch, -1, 0)
		f.Stop(5)
		for ; f.Nodes[3].GetReplica().GetUsage().FreeBytes > diskSize/50; tileCount += 100 {
			f.storeTiles(epoch, tileCount, tileCount+100, 0, 3, 4)
		}
		f.storeTiles(epoch, tileCount, tileCount*7/4, 0, 1, 2)
		time.Sleep(30 * time.Second)
		if count := f.countSegments(3, 4); count != tileCount*7/4 {
			t.Errorf("the full centre has %d of %d segments", count, tileCount*7/4)
		}
	})
}
