package collector_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// checkCopyCounts checks how many of the tiles have each number of copies on the running collectors.
func (f *fixture) checkCopyCounts(startTile, endTile int, expected map[int]int) {
	f.t.Helper()
	copyCounts, actual := map[string]int{}, map[int]int{}
	for index, node := range f.Nodes {
		if node != nil {
			for _, data := range f.readLocalSegments(index, makeRange(startTile, endTile)) {
				copyCounts[string(data)]++
			}
		}
	}
	for _, count := range copyCounts {
		actual[count]++
	}
	if !maps.Equal(actual, expected) {
		f.t.Errorf("the tiles [%d, %d) by number of copies are %v, expected %v", startTile, endTile, actual, expected)
	}
}

// waitForSurplusDeletion seals the partitions, and waits for several steps of retention.
func (f *fixture) waitForSurplusDeletion() {
	time.Sleep(10 * time.Second)
	for _, node := range f.Nodes {
		requireSuccess(f.t, node.GetReplica().Seal())
	}
	time.Sleep(time.Minute)
}

// configureZones puts collector i in zone i modulo zoneCount, with a step of retention of 15 s.
func configureZones(zoneCount int) collectortest.Options {
	return collectortest.Options{Configure: func(index int, config *collector.Config) {
		if config.Retention = 10 * time.Minute; zoneCount > 0 {
			config.Zone = fmt.Sprint(index % zoneCount)
		}
	}}
}

func TestRepairWaitsForAZoneAndItsReturnLeavesThreeCopies(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 6, configureZones(3)), makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 200)
		f.waitForCopies(0, 200, 3)
		f.Stop(2, 5)
		f.WaitUntilReady()
		f.uploadTiles(epoch, 200, 400)
		time.Sleep(20 * time.Second)
		f.checkCopyCounts(0, 200, map[int]int{2: 200})
		f.checkCopyCounts(200, 400, map[int]int{3: 200})
		f.Restart(2, 5)
		f.waitForSurplusDeletion()
		f.checkCopyCounts(0, 400, map[int]int{3: 400})
		f.Stop(2, 5)
		f.checkCopyCounts(0, 400, map[int]int{2: 400})
		f.checkWindow(makeRange(0, 400), makePackets(epoch, 0, 400))

		for _, index := range []int{2, 5} { // the zone is lost
			_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[index], Force: true}, func(api.CollectorStatus) {})
			requireSuccess(t, err)
		}
		f.waitForCopies(0, 400, 3)
	})
}

func TestSurplusCopiesOfASplitAreDeleted(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 6, configureZones(0)), makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 400)
		f.Partition(f.Machines[:3], f.Machines[3:])
		time.Sleep(10 * time.Second)
		f.Heal()
		f.waitForSurplusDeletion()
		f.checkCopyCounts(0, 400, map[int]int{3: 400})
		f.checkWindow(makeRange(0, 400), makePackets(epoch, 0, 400))
	})
}

// Each collector would otherwise rank after three of the others for some of the slots.
func TestYoungerCopyIsNoSurplus(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 4, configureZones(0)), makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		for index, age := range []time.Duration{0, 5 * time.Minute, 5 * time.Minute, 5 * time.Minute} {
			requireSuccess(t, f.Nodes[index].StoreCopies(makeSegments(t, epoch, 100, 300), time.Now().Add(-age)))
		}
		f.waitForSurplusDeletion()
		if count := len(f.readLocalSegments(0, makeRange(100, 300))); count != 200 {
			t.Errorf("the collector with the latest receipt has %d segments, expected 200", count)
		}
	})
}

func TestRepairLeavesSpaceForIngest(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const diskSize = 2 << 20
		f := startFixture(t, 4, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.MaxStoredBytes = diskSize }})
		epoch, endTile := makeLiveEpoch(1, 0), 0
		for ; f.Nodes[0].GetReplica().GetUsage().StoredBytes < diskSize*8/10; endTile += 400 {
			f.uploadTiles(epoch, endTile, endTile+400)
			requireSuccess(t, f.Nodes[endTile/400%4].GetReplica().Seal())
		}
		f.Stop(3)
		time.Sleep(20 * time.Second)
		for index, node := range f.Nodes[:3] {
			if usage := node.GetReplica().GetUsage(); usage.FreeBytes < diskSize/20 || usage.FreeBytes > diskSize/10 {
				t.Errorf("repair has left %d of %d bytes on collector %d, expected a tenth less one batch", usage.FreeBytes, diskSize, index)
			}
		}
		if _, err := f.tryUpload(epoch, makeSegments(t, epoch, endTile, endTile+8)); err != nil || f.Nodes[0].CountUnderReplicated() == 0 {
			t.Errorf("an upload has the error %v, and %d partitions lack copies, expected some", err, f.Nodes[0].CountUnderReplicated())
		}
	})
}

// Only zone 0 has two collectors. One of them is the leader, and loses a voter of another zone.
func TestCutBetweenTwoOfThreeZonesGivesNoZoneTheMajority(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, configureZones(3))
		f.Add() // after the votes are spread, so that collector 0 stays the leader
		f.WaitUntilReady()
		f.Partition(slices.Concat(f.Machines[:1], f.Machines[3:4]), f.Machines[1:2])
		time.Sleep(time.Minute)
		if zones := f.listVoterZones(2); !slices.Equal(zones, []string{"0", "1", "2"}) {
			t.Errorf("the voters are in the zones %v, expected one in each", zones)
		}
		f.Stop(1) // a zone that nobody reaches is still replaced
		collectortest.WaitUntil(t, "the spare has a vote", func() bool { return slices.Equal(f.listVoterZones(2), []string{"0", "0", "2"}) })
	})
}
