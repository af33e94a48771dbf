package collector_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

// tilesPerSlot tiles have the same holders.
const tilesPerSlot = 8

// makeLargeSegments returns segments that compress to about size bytes each.
func makeLargeSegments(t testing.TB, epoch api.Epoch, startTile, endTile, size int) (segments [][]byte) {
	for tile := startTile; tile < endTile; tile++ {
		packets := makePackets(epoch, tile, tile+1)
		packets[0].Data, packets[0].Length = make([]byte, size), uint32(size)
		_, _ = rand.NewChaCha8([32]byte{byte(tile), byte(tile >> 8)}).Read(packets[0].Data) // it never fails
		header := segment.Header{Host: epoch.Host, Epoch: epoch.ID, Sequence: uint64(tile), Range: makeRange(tile, tile+1)}
		segments = append(segments, encodeSegment(t, header, packets))
	}
	return segments
}

const diskUnit = 1 << 20

// startWithDisks starts the first count collectors, whose disks have the given sizes in diskUnit.
func startWithDisks(t *testing.T, count, zoneCount int, sizes ...int64) *fixture {
	return startFixture(t, count, collectortest.Options{Configure: func(index int, config *collector.Config) {
		configureZones(zoneCount).Configure(index, config)
		config.MaxStoredBytes = sizes[index] * diskUnit
	}})
}

func (f *fixture) sumStoredBytes() (total int64) {
	for _, node := range f.Nodes {
		if node != nil {
			total += node.GetReplica().GetUsage().StoredBytes
		}
	}
	return total
}

// fillDisks uploads one slot after another until the collectors store targetBytes, and returns the next tile.
func (f *fixture) fillDisks(epoch api.Epoch, tile int, targetBytes int64) int {
	for ; f.sumStoredBytes() < targetBytes; tile += tilesPerSlot {
		f.uploadSegments(epoch, makeLargeSegments(f.t, epoch, tile, tile+tilesPerSlot, 1000)...)
		time.Sleep(20 * time.Millisecond)
	}
	return tile
}

func TestUnevenDisksHoldThreeCopiesInNineTenthsOfTheirCapacity(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startWithDisks(t, 6, 0, 4, 4, 1, 1, 1, 1)
		time.Sleep(time.Second)
		endTile := f.fillDisks(makeLiveEpoch(1, 0), 0, 12*diskUnit*9/10)
		time.Sleep(5 * time.Second)
		f.checkCopyCounts(0, endTile, map[int]int{3: endTile})
	})
}

func (f *fixture) countLeastCopies(endTile int) int {
	copyCounts := make([]int, endTile)
	for _, node := range f.Nodes {
		entries, err := node.GetReplica().Lookup(store.HashHost("host"), makeRange(0, endTile))
		requireSuccess(f.t, err)
		for _, entry := range entries {
			copyCounts[(entry.Start-baseTime)/timeline.TileLength]++
		}
	}
	return slices.Min(copyCounts)
}

func TestNewCollectorRelievesFullDisks(t *testing.T) {
	for _, zoneCount := range []int{0, 2} {
		t.Run(fmt.Sprint(zoneCount, " zones"), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f, epoch := startWithDisks(t, 4, zoneCount, 1, 1, 1, 1, 2), makeLiveEpoch(1, 0)
				endTile := f.fillDisks(epoch, 0, 4*diskUnit*95/100)
				for _, node := range f.Nodes {
					requireSuccess(t, node.GetReplica().Seal())
				}
				f.Add()
				f.Impair(f.Machines, f.Machines, memnet.Condition{Delay: 20 * time.Millisecond})
				for range 120 { // the holders of a segment move it at once
					if time.Sleep(time.Second / 2); f.countLeastCopies(endTile) < 3 {
						t.Fatal("a segment has fewer than 3 copies")
					}
				}
				for index, node := range f.Nodes {
					if status := node.GetReplica().DescribeStorage(); !status.HasSpareSpace() {
						t.Errorf("collector %d stores %d bytes and has %d free", index, status.StoredBytes, status.FreeBytes)
					}
				}
				f.checkCopyCounts(0, endTile, map[int]int{3: endTile})
				for index := 0; zoneCount > 0 && index < len(f.Nodes); index += zoneCount {
					f.Stop(index)
				}
				f.waitForCopies(0, endTile, 1)
			})
		})
	}
}

func (f *fixture) readCounter(index int, name string) int64 {
	count, err := strconv.ParseInt(regexp.MustCompile(`\nkilntrace_` + name + ` (\d+)`).FindStringSubmatch(f.readMetrics(index))[1], 10, 64)
	requireSuccess(f.t, err)
	return count
}

// A replacement has none of the remaining copies, so it is a target for 12 segments where each other collector is for 10.
func TestRepairSendsEachCopyOnceAndToAllCollectors(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const collectorCount, slotCount = 12, 2400
		f, epoch := startFixture(t, collectorCount, collectortest.Options{}), makeLiveEpoch(1, 0)
		var segments [][]byte
		for slot := range slotCount {
			segments = append(segments, makeLargeSegments(t, epoch, slot*tilesPerSlot, slot*tilesPerSlot+1, 10_000)...)
		}
		f.uploadSegments(epoch, segments...)
		time.Sleep(5 * time.Second)
		for _, machine := range f.Machines {
			machine.LimitInput(600_000)
		}
		lostCount := f.Nodes[1].GetReplica().GetUsage().SegmentCount
		f.Stop(1)
		requireSuccess(t, os.RemoveAll(f.Directories[1]))
		f.Restart(1)
		time.Sleep(8 * time.Second)
		var storedCount, sentCount int64
		for index, node := range f.Nodes {
			storedCount, sentCount = storedCount+node.GetReplica().GetUsage().SegmentCount, sentCount+f.readCounter(index, "repaired_segments_total")
		}
		receivedCount := f.Nodes[1].GetReplica().GetUsage().SegmentCount
		if storedCount < 3*slotCount || sentCount > lostCount*11/10 || receivedCount > 2*lostCount/collectorCount {
			t.Errorf("%d of %d copies exist; for %d lost ones %d were sent, %d of them to the replacement", storedCount, 3*slotCount, lostCount, sentCount, receivedCount)
		}
	})
}
