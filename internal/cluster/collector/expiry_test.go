package collector_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/segment"
)

func configureRetention(_ int, config *collector.Config) { config.Retention = 2 * time.Second }

func (f *fixture) waitForSegmentCount(span timeline.Range, expected int) {
	f.t.Helper()
	for index := range f.Nodes {
		collectortest.WaitUntil(f.t, "segments have expired", func() bool {
			return len(f.readLocalSegments(index, span)) <= expected
		})
	}
}

func TestRetentionDeletesAllButHeldRecords(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{Configure: configureRetention})
		epoch := makeImportEpoch(1, 0, 40)
		hold := f.addHold(0, 10, 12)
		all := makeRange(0, 40)
		f.uploadTiles(epoch, 0, 40)
		f.putRecords(0, 0, 40)
		heldVersion := f.Nodes[0].GetCoverageVersion(makeRange(10, 12))
		allVersion := f.Nodes[0].GetCoverageVersion(all)
		f.waitForSegmentCount(all, 2)
		f.waitForRecordCount(0, 40, 2*3)
		f.checkWindow(all, makePackets(epoch, 10, 12), makeMissing(0, 10, timeline.Expired),
			makeMissing(12, 40, timeline.Expired))
		if f.Nodes[0].GetCoverageVersion(makeRange(10, 12)) != heldVersion ||
			f.Nodes[0].GetCoverageVersion(all) == allVersion {
			t.Error("the coverage version must change exactly where time has expired")
		}
		requireSuccess(t, f.Client(1).ReleaseHold(t.Context(), hold.ID))
		f.waitForSegmentCount(all, 0)
		f.waitForRecordCount(0, 40, 0)
		f.wipeDisks(2)
		f.Restart(2)
		f.checkWindow(all, nil, makeMissing(0, 40, timeline.Expired))
		coverage := f.getStatus(2).Hosts[0].Coverage
		if len(coverage) != 1 || coverage[0].State != string(timeline.Expired) {
			t.Errorf("coverage %+v, expected one expired range", coverage)
		}
	})
}

func TestHoldInEveryPartitionDoesNotStopIngestOnFullDisks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
			configureRetention(index, config)
			config.MaxStoredBytes = 8000
		}})
		held := makeLiveEpoch(1, 0)
		other := api.Epoch{Host: "other", ID: 2, Start: getTileStart(0), End: api.OpenEnd}
		f.uploadTiles(held, 0, 1)
		_, err := f.Client(0).AddHold(t.Context(), api.Hold{
			Hosts: []string{"host"}, Start: time.Unix(0, baseTime), End: time.Unix(0, getTileStart(1000)),
		})
		requireSuccess(t, err)
		const roundCount, tilesPerRound = 10, 8 // twice the capacity
		for round := range roundCount {
			f.uploadTiles(held, round, round+1)
			f.uploadTiles(other, round*tilesPerRound, (round+1)*tilesPerRound)
		}
		f.checkWindow(makeRange(0, roundCount), makePackets(held, 0, roundCount))
		if metrics := f.readMetrics(0); strings.Contains(metrics, "kilntrace_expired_partitions_total 0") {
			t.Error("the uploads fitted without any expiry")
		}
	})
}

func TestExpiredTimeCanBeImportedAgain(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{Configure: configureRetention})
		first, second := makeImportEpoch(1, 0, 16), makeImportEpoch(2, 8, 24)
		f.uploadTiles(first, 0, 16)
		f.waitForSegmentCount(makeRange(0, 24), 0)
		created, err := f.Client(1).AddHold(t.Context(), api.Hold{
			Start: time.Unix(0, getTileStart(0)), End: time.Unix(0, getTileStart(24)),
		})
		expected := trace.ConvertMissing([]timeline.Missing{makeMissing(0, 16, timeline.Expired),
			makeMissing(16, 24, timeline.NotCaptured)})
		if err != nil || !slices.Equal(created.Missing, expected) {
			t.Errorf("the hold lacks %v (%v), expected %v", created.Missing, err, expected)
		}
		f.uploadTiles(second, 8, 24)
		f.checkWindow(makeRange(0, 24), makePackets(second, 8, 24), makeMissing(0, 8, timeline.Expired))
		f.uploadTiles(first, 0, 16)
		f.checkWindow(makeRange(0, 24), slices.Concat(makePackets(first, 0, 8), makePackets(second, 8, 24)))
	})
}

func TestHoldListsDowntimeButNotTheFutureOfALiveAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		f.uploadSegments(epoch, encodeSegment(t,
			segment.Header{Host: "host", Epoch: 1, Range: makeRange(4, 8), Uncovered: true}, nil))
		f.repeatUpload(epoch, makeSegments(t, epoch, 8, 9), api.AgentReport{})
		created, err := f.Client(1).AddHold(t.Context(), api.Hold{
			Start: time.Unix(0, getTileStart(0)), End: time.Unix(0, getTileStart(100)),
		})
		expected := trace.ConvertMissing([]timeline.Missing{makeMissing(4, 8, timeline.NotCaptured)})
		if err != nil || !slices.Equal(created.Missing, expected) {
			t.Errorf("the hold lacks %v (%v), expected %v", created.Missing, err, expected)
		}
	})
}

func TestWrongImportCanBeReplaced(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		wrong := makeImportEpoch(0xa, 0, 16)
		right := makeImportEpoch(0xb, 4, 20)
		f.uploadTiles(wrong, 0, 16)
		if outcomes := f.uploadTiles(right, 4, 20); outcomes[0] != api.NotOwned {
			t.Fatalf("outcomes %v, expected a rejection", outcomes)
		}
		epochs, err := f.Client(1).ListEpochs(t.Context(), "host")
		if err != nil || len(epochs) != 2 || epochs[0].End.UnixNano() != wrong.End {
			t.Fatalf("epochs %v and error %v", epochs, err)
		}
		hold := f.addHold(0, 1, 2)
		version := f.Nodes[2].GetCoverageVersion(makeRange(4, 8), "host")
		_, err = f.Client(2).RemoveEpoch(t.Context(), "host", epochs[0].Epoch)
		if !input.IsError(err) || !strings.Contains(err.Error(), hold.ID) {
			t.Errorf("the removal of a held epoch returned %v", err)
		}
		requireSuccess(t, f.Client(0).ReleaseHold(t.Context(), hold.ID))
		removed, err := f.Client(2).RemoveEpoch(t.Context(), "host", epochs[0].Epoch)
		if err != nil || !slices.Equal(removed, epochs[:1]) {
			t.Fatalf("removed %v with error %v, expected %v", removed, err, epochs[:1])
		}
		f.uploadTiles(right, 4, 20)
		f.checkWindow(makeRange(0, 20), makePackets(right, 4, 20), makeMissing(0, 4, timeline.NotCaptured))
		if f.Nodes[2].GetCoverageVersion(makeRange(4, 8), "host") == version {
			t.Error("the replacement left the coverage version unchanged")
		}
	})
}

func TestUploadBetweenTheInventoryAndADelayedExpiryIsRenewed(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		renewReceived := func() {
			for _, node := range f.Nodes {
				requireSuccess(t, node.GetReplica().Seal())
				requireSuccess(t, node.DeleteExpired(t.Context(), time.Now()))
				requireSuccess(t, node.RenewReceived(t.Context(), time.Now()))
			}
		}
		expiry := f.Nodes[0].PlanExpiryOfDeleted(t.Context(), time.Now().Add(-overdueAge))
		f.uploadTiles(epoch, 0, 4)
		f.waitForCopies(0, 4, 3)
		for range 2 { // the check of each sealed partition precedes the expiry
			renewReceived()
		}
		_, err := f.Nodes[0].GetCluster().ProposeCommand(t.Context(), expiry)
		requireSuccess(t, err)
		renewReceived()
		f.checkWindow(makeRange(0, 8), makePackets(epoch, 0, 4), makeMissing(4, 8, timeline.Expired))
	})
}

func TestDeletedTimeExpiresAfterASegmentThatCrossesTheEdgeOfAHold(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		f.uploadTiles(epoch, 4, 8)
		f.uploadTiles(epoch, 12, 13)
		_, err := f.Client(0).AddHold(t.Context(), api.Hold{Start: time.Unix(0, getTileStart(4)+1), End: time.Unix(0, getTileStart(8)-1)})
		requireSuccess(t, err)
		for _, node := range f.Nodes {
			requireSuccess(t, node.ExpireDeleted(t.Context(), time.Now()))
		}
		f.checkWindow(makeRange(0, 13), slices.Concat(makePackets(epoch, 4, 8), makePackets(epoch, 12, 13)),
			makeMissing(0, 4, timeline.Expired), makeMissing(8, 12, timeline.Expired))
		f.checkHoldLacks(13, 16, makeMissing(13, 16, timeline.Unavailable))
	})
}

func TestCollectorTakesNoUploadThatHasWaitedThroughALongPause(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		var pause wait.RWMutex // blocks the heartbeats of collector 2, by which it detects a pause
		f := startFixture(t, 3, collectortest.Options{
			Configure: func(index int, config *collector.Config) { config.Zone = strconv.Itoa(index) },
			Attach: func(_ context.Context, node *collector.Node) error {
				if describeStorage := node.GetCluster().DescribeStorage; node.Self().Zone == "2" {
					node.GetCluster().DescribeStorage = func() api.CollectorStatus {
						pause.RLock()
						defer pause.RUnlock()
						return describeStorage()
					}
				}
				return nil
			},
		})
		epoch := makeLiveEpoch(1, 0)
		uploadTile := func(index, tile int) error {
			_, err := f.Client(index).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch},
				api.EncodeFrames(makeSegments(t, epoch, tile, tile+1)))
			return err
		}
		pause.Lock()
		resume := sync.OnceFunc(pause.Unlock)
		defer resume()
		collectortest.WaitUntil(t, "uploads are refused", func() bool {
			err := uploadTile(2, 0)
			return err != nil && strings.Contains(err.Error(), "pause")
		})
		collectortest.WaitUntil(t, "the others take an upload", func() bool { return uploadTile(0, 1) == nil })
		if count := len(f.readLocalSegments(2, makeRange(1, 2))); count > 0 {
			t.Errorf("the paused collector has stored %d copies", count)
		}
		resume()
		collectortest.WaitUntil(t, "uploads are taken again", func() bool { return uploadTile(2, 2) == nil })
	})
}
