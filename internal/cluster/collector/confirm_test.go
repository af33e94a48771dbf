package collector_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture/capturetest"
)

func TestTakeoverChangesNoRangeThatWasRead(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		var areOthersFull atomic.Bool
		f := startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
			if index > 0 && areOthersFull.Load() {
				config.MaxStoredBytes = 1
			}
		}})
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 0)
		f.uploadTiles(first, 0, 4)
		f.waitForCopies(0, 4, 3)
		areOthersFull.Store(true)
		f.Stop(1, 2)
		f.Restart(1, 2)
		f.WaitUntilReady()
		for _, node := range f.Nodes { // or the only copy could be one that a restarted disk has forgotten
			collectortest.WaitUntil(t, "the watermarks are copied", node.HasCopiedWatermarks)
		}
		if _, err := f.tryUpload(first, makeSegments(t, first, 4, 6)); err == nil {
			t.Fatal("an upload was acknowledged with two of three disks full")
		}
		f.waitForCopies(4, 6, 1)
		f.checkWindow(makeRange(0, 6), makePackets(first, 0, 4), makeMissing(4, 6, timeline.Unavailable))

		f.Stop(0)
		areOthersFull.Store(false)
		for range 2 {
			f.Add()
			f.WaitUntilReady()
		}
		f.uploadTiles(second, 0, 6)
		f.Restart(0)
		f.checkWindow(makeRange(0, 6), slices.Concat(makePackets(first, 0, 4), makePackets(second, 4, 6)))
	})
}

func TestReadOfAnOnlyCopyProtectsItFromTakeover(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		first := makeLiveEpoch(1, 0)
		second := makeLiveEpoch(2, 0)
		f.uploadTiles(first, 0, 4)
		f.WaitUntilReady()
		requireSuccess(t, f.Nodes[0].StoreOnlyCopy(makeSegments(t, first, 4, 5)[0]))
		window, err := f.Nodes[0].ReadWindow(t.Context(), "host", makeRange(4, 5))
		if err != nil || len(capturetest.ReadFrames(t, window.Frames)) != 1 {
			t.Fatalf("read of the only copy returned %+v, %v", window, err)
		}
		f.Stop(0)
		f.uploadTiles(second, 0, 6)
		f.checkWindow(makeRange(0, 6), slices.Concat(makePackets(first, 0, 5), makePackets(second, 5, 6)))
	})
}
