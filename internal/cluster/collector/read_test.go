package collector_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

func TestPendingRangesStartAtTheWatermarks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		live := makeLiveEpoch(1, 0)
		f.uploadTiles(live, 0, 12)
		f.uploadTiles(api.Epoch{Host: "finished", ID: 2, Start: getTileStart(0), End: getTileStart(4)}, 0, 4)
		expected := timeline.Missing{
			Host: "host", Range: timeline.Range{Start: getTileStart(12), End: api.OpenEnd}, Reason: timeline.NotFlushed,
		}
		requireSuccess(t, f.Nodes[0].SyncCatalog(t.Context()))
		requireSuccess(t, f.Nodes[1].SyncCatalog(t.Context()))
		for _, stoppedIndex := range []int{4, 3} { // with two collectors down, nothing is known to be pending
			pending, err := f.Nodes[0].ListPending(t.Context(), 0)
			if err != nil || len(pending) != 1 || pending[0].Missing != expected || pending[0].Silence > time.Hour {
				t.Fatalf("pending ranges %v and error %v, expected %v", pending, err, expected)
			}
			relayed, err := f.Nodes[1].ListRecentPending(t.Context(), 0)
			if err != nil || len(relayed) != 1 || relayed[0].Missing != expected || relayed[0].Silence > time.Hour {
				t.Fatalf("relayed pending ranges %v and error %v, expected %v", relayed, err, expected)
			}
			f.Stop(stoppedIndex)
		}
		if pending, err := f.Nodes[0].ListPending(t.Context(), 0); err != nil || len(pending) != 1 || pending[0].Reason != timeline.Unavailable {
			t.Errorf("with two collectors down: pending ranges %v and error %v", pending, err)
		}
		collectortest.WaitUntil(t, "no range is relayed as not flushed", func() bool {
			relayed, err := f.Nodes[1].ListRecentPending(t.Context(), 0)
			return err == nil && len(relayed) == 1 && relayed[0].Reason == timeline.Unavailable
		})
	})
}

func TestTimeThatAClockPassedTwiceIsMissingButKeepsItsFrames(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 16)
		final := segment.Header{
			Host: "host", Epoch: 1, Range: makeRange(16, 17), Final: true, ClockStep: -9 * timeline.TileLength,
		}
		f.uploadSegments(epoch, encodeSegment(t, final, nil))
		window, err := f.Client(2).ReadWindow(t.Context(), "host", makeRange(4, 12))
		requireSuccess(t, err)
		missing := window.Missing
		if len(missing) != 1 || missing[0].End != getTileStart(12) || missing[0].Reason != timeline.NotUnderstood ||
			!strings.Contains(missing[0].Detail, "twice") || len(capturetest.ReadFrames(t, window.Frames)) != 8 {
			t.Errorf("missing %v, expected the repeated time beside its 8 frames", missing)
		}
	})
}

func TestOwnerIsAgreedAndHoldsEveryNewSegment(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const hostCount = 15
		f := startFixture(t, 5, collectortest.Options{})
		uploadAll := func(startTile, endTile int) {
			var uploads sync.WaitGroup
			for index := range hostCount {
				uploads.Go(func() {
					f.uploadTiles(api.Epoch{Host: fmt.Sprint("host-", index), ID: 1, Start: baseTime, End: api.OpenEnd},
						startTile, endTile)
				})
			}
			uploads.Wait()
		}
		uploadAll(0, 4)
		collectortest.WaitUntil(t, "every host has an owner", func() bool {
			return len(f.Nodes[0].GetCluster().GetState().Owners) == hostCount
		})
		f.WaitUntilReady()
		owners := f.Nodes[0].GetCluster().GetState().Owners
		uploadAll(8, 72)
		for host, assignment := range owners {
			if f.Nodes[0].GetCluster().GetState().Owners[host] != assignment || assignment.IsHeavy {
				continue // the first interval measured only a part of the uploads
			}
			index := slices.IndexFunc(f.Nodes, func(node *collector.Node) bool { return node.Self().ID == assignment.CollectorID })
			collectortest.WaitUntil(t, "the owner holds every segment", func() bool {
				segments, err := f.Client(index).ReadSegments(t.Context(), host, makeRange(8, 72))
				return err == nil && len(segments) == 64
			})
		}
		owner := f.Nodes[0].GetOwner("host-0")
		f.Stop(slices.Index(f.Addresses, owner.Address))
		f.WaitUntilReady()
		successors := map[api.Member]bool{}
		for _, node := range f.Nodes {
			if node != nil {
				successors[node.GetOwner("host-0")] = true
			}
		}
		if len(successors) != 1 || successors[owner] {
			t.Errorf("after the death of %v the owners are %v", owner, successors)
		}
	})
}
