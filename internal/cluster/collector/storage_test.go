package collector_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/segment"
)

// overdueAge is beyond the default retention and its margin.
const overdueAge = collector.DefaultRetention + time.Hour

// breakDisk replaces the segment directory of a collector by a file, so that every open and create fails.
func (f *fixture) breakDisk(index int) (restore func()) {
	path := filepath.Join(f.Directories[index], "segments")
	collectortest.WaitUntil(f.t, "the directory is replaced", func() bool { // the collector may create it in between
		_ = os.Rename(path, path+".intact")
		return os.WriteFile(path, nil, 0o600) == nil || os.RemoveAll(path) != nil
	})
	restore = sync.OnceFunc(func() {
		collectortest.WaitUntil(f.t, "the directory is restored", func() bool {
			return os.RemoveAll(path) == nil && os.Rename(path+".intact", path) == nil
		})
	})
	f.t.Cleanup(restore)
	return restore
}

func (f *fixture) waitForSegments(span timeline.Range, expectedCount int, indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		collectortest.WaitUntil(f.t, fmt.Sprintf("collector %d has %d segments", index, expectedCount), func() bool {
			return len(f.readLocalSegments(index, span)) == expectedCount
		})
	}
}

// registerEpoch makes the catalog know a live epoch through a segment at tile 1000.
func (f *fixture) registerEpoch(epoch api.Epoch) {
	f.t.Helper()
	f.uploadTiles(epoch, 1000, 1001)
	f.waitForCopies(1000, 1001, 3)
	for _, node := range f.Nodes {
		requireSuccess(f.t, node.SyncCatalog(f.t.Context()))
	}
}

// expirePartitions seals the partitions of a collector, and runs its retention at a time when they are overdue.
func (f *fixture) expirePartitions(index int) {
	f.t.Helper()
	node := f.Nodes[index]
	requireSuccess(f.t, node.GetReplica().Seal())
	requireSuccess(f.t, node.DeleteExpired(f.t.Context(), time.Now()))
	requireSuccess(f.t, node.DeleteExpired(f.t.Context(), time.Now().Add(overdueAge)))
}

func (f *fixture) checkHoldLacks(startTile, endTile int, expected ...timeline.Missing) {
	f.t.Helper()
	created, err := f.Client(0).AddHold(f.t.Context(), api.Hold{
		Start: time.Unix(0, getTileStart(startTile)), End: time.Unix(0, getTileStart(endTile)),
	})
	for i := range created.Missing {
		created.Missing[i].Detail = ""
	}
	if err != nil || !slices.Equal(created.Missing, trace.ConvertMissing(expected)) {
		f.t.Errorf("the hold lacks %v (%v), expected %v", created.Missing, err, expected)
	}
}

func TestCopiesOnAFailedDiskAreReplaced(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, 160), 0, 80)
		for tile := 80; tile < 160; tile += 8 {
			f.uploadTiles(makeImportEpoch(1, 0, 160), tile, tile+8)
		}
		f.waitForCopies(0, 160, 3)
		f.breakDisk(3)
		f.waitForSegments(makeRange(0, 160), 160, 0, 1, 2)
		collectortest.WaitUntil(t, "the failed collector says so", func() bool {
			return f.Client(3).CheckReady(t.Context()) != nil && strings.Contains(f.readMetrics(3), "kilntrace_disk_error 1") &&
				slices.ContainsFunc(f.getStatus(0).Collectors, func(status api.CollectorStatus) bool {
					return status.State == api.CollectorDiskError && strings.Contains(status.DiskError, "not a directory")
				})
		})
	})
}

func TestFailedDiskOfThreeIsReportedUntilItReturns(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		restore := f.breakDisk(2)
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		collectortest.WaitUntil(t, "the missing copies are reported", func() bool { return f.Nodes[0].CountUnderReplicated() > 0 })
		restore()
		f.waitForSegments(makeRange(0, 8), 8, 2)
		collectortest.WaitUntil(t, "the report has ended", func() bool { return f.Nodes[0].CountUnderReplicated() == 0 })
	})
}

func TestRepairGoesOnWithoutACollectorThatFailsItsRequests(t *testing.T) {
	for _, path := range []string{repair.FindPath, replica.CopiesPath} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				startedCount := 0
				f := startFixture(t, 4, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
					if startedCount++; startedCount == 4 { // a pattern with a host takes precedence
						host, _, _ := strings.Cut(node.Self().Address, ":")
						node.Handle("POST "+host+path, credentials.Collector, http.NotFoundHandler())
					}
					return nil
				}})
				requireSuccess(t, f.Nodes[0].StoreCopies(makeSegments(t, makeLiveEpoch(1, 0), 0, 160), time.Now()))
				f.waitForSegments(makeRange(0, 160), 160, 1, 2)
			})
		})
	}
}

func TestDeletedSegmentDirectoryIsRepaired(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		f.waitForCopies(0, 8, 3)
		collectortest.WaitUntil(t, "the directory is deleted", func() bool {
			return os.RemoveAll(filepath.Join(f.Directories[1], "segments")) == nil
		})
		collectortest.WaitUntil(t, "the records are lost and stored again", func() bool {
			usage := f.Nodes[1].GetReplica().GetUsage()
			return usage.CorruptCount >= 8 && usage.SegmentCount >= 8
		})
	})
}

func TestServedSegmentsAreRepairedPastTheirRetention(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		requireSuccess(t, f.Nodes[0].StoreCopies(makeSegments(t, epoch, 0, 8), time.Now().Add(-overdueAge)))
		f.waitForCopies(0, 8, 3)
	})
}

func TestCompactedPartitionKeepsItsMissingCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.Stop(2)
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		f.addHold(0, 0, 4)
		node := f.Nodes[0]
		collectortest.WaitUntil(t, "the missing copies are reported", func() bool { return node.CountUnderReplicated() > 0 })
		f.expirePartitions(0)
		f.waitForSegments(makeRange(0, 8), 4, 0)
		for range 40 { // several repair intervals
			if time.Sleep(25 * time.Millisecond); node.CountUnderReplicated() == 0 {
				t.Fatal("the held segments have two copies, and no partition counts as under-replicated")
			}
		}
	})
}

func TestHoldListsTimeWithOneCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		f.breakDisk(1)
		f.breakDisk(2)
		requireSuccess(t, f.Nodes[0].StoreCopies(makeSegments(t, epoch, 0, 8), time.Now()))
		f.checkHoldLacks(0, 8, makeMissing(0, 8, timeline.Unavailable))
	})
}

func TestHoldListsTimeThatOnlyAnEarlierAgentCouldDeliver(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
		f.uploadTiles(makeLiveEpoch(2, 8), 8, 12)
		created, err := f.Client(0).AddHold(t.Context(), api.Hold{
			Start: time.Unix(0, getTileStart(0)), End: time.Unix(0, getTileStart(12)),
		})
		requireSuccess(t, err)
		if len(created.Missing) == 0 { // the first agent counts as running for 5 s
			time.Sleep(5 * time.Second)
			f.uploadTiles(makeLiveEpoch(2, 8), 12, 13)
		}
		f.checkHoldLacks(0, 12, makeMissing(4, 8, timeline.NotFlushed))
	})
}

func TestHoldListsLostTimeWhileABacklogUploads(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.registerEpoch(epoch)
		// The backlog is tiles 100 to 500. No collector holds the acknowledged time before and after it.
		_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 101), api.AgentReport{
			Backlog: true, PendingSegments: 399, PendingStart: getTileStart(101), Delivered: []timeline.Range{makeRange(500, 1001)},
		})
		requireSuccess(t, err)
		f.checkHoldLacks(90, 510, makeMissing(90, 100, timeline.Unavailable), makeMissing(101, 500, timeline.NotFlushed),
			makeMissing(500, 510, timeline.Unavailable))
	})
}

func TestOldCopyDoesNotExpireALaterReceipt(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 12)
		f.waitForCopies(0, 12, 3)
		resend := func(startTile, endTile int) {
			for _, node := range f.Nodes[1:] {
				requireSuccess(t, node.StoreCopies(makeSegments(t, epoch, startTile, endTile), time.Now().Add(overdueAge)))
			}
		}
		resend(0, 4)
		f.expirePartitions(0)
		f.checkWindow(makeRange(0, 12), makePackets(epoch, 0, 4), makeMissing(4, 12, timeline.Expired))

		resend(4, 8) // as if between the survey and the expiry
		requireSuccess(t, f.Nodes[0].DeleteExpired(t.Context(), time.Now().Add(overdueAge)))
		f.checkWindow(makeRange(0, 12), makePackets(epoch, 0, 8), makeMissing(8, 12, timeline.Expired))
	})
}

func TestHolderRenewsALaterReceiptWithoutTheProposer(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 8)
		f.waitForCopies(0, 8, 3)
		f.expirePartitions(0)
		now := time.Now().Add(overdueAge)
		for _, node := range f.Nodes[1:] { // as if between the survey and the expiry
			requireSuccess(t, node.StoreCopies(makeSegments(t, epoch, 0, 4), now))
		}
		f.Stop(0, 1, 2)
		f.Restart(0, 1, 2)
		f.checkWindow(makeRange(0, 8), nil, makeMissing(0, 8, timeline.Expired))
		f.Nodes[1].GetReplica().ListExpired(now, time.Time{}) // sets the age of the sealed partition
		for range 2 {
			requireSuccess(t, f.Nodes[1].RenewReceived(t.Context(), now))
		}
		f.checkWindow(makeRange(0, 8), makePackets(epoch, 0, 4), makeMissing(4, 8, timeline.Expired))
	})
}

func TestLateDowntimeRenewsNoExpiredTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(2, 4, 8), 4, 8)
		f.waitForCopies(4, 8, 3)
		f.expirePartitions(0)
		f.uploadSegments(makeLiveEpoch(1, 4), encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(4, 10), Uncovered: true}, nil))
		f.checkWindow(makeRange(4, 8), nil, makeMissing(4, 8, timeline.Expired))
	})
}

func TestTimeThatWasDeletedWithoutAnExpiryExpires(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 4, 8) // the first tiles are deleted, and the later hole is lost
		f.registerEpoch(epoch)
		collectortest.WaitUntil(t, "the leader has recorded an expiry", func() bool {
			for _, node := range f.Nodes {
				requireSuccess(t, node.ExpireDeleted(t.Context(), time.Now()))
			}
			return len(f.Nodes[0].GetCluster().GetState().Hosts["host"].Expired) > 0
		})
		expired := f.Nodes[0].GetCluster().GetState().Hosts["host"].Expired
		if !slices.Equal(expired, []timeline.Range{makeRange(0, 4)}) {
			t.Errorf("expired %v, expected only %v", expired, makeRange(0, 4))
		}
	})
}

func TestRepairSpreadsCopiesOverZones(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{Configure: func(index int, config *collector.Config) {
			config.Zone = []string{"a", "a", "a", "b"}[index]
		}})
		f.Stop(3)
		f.uploadTiles(makeImportEpoch(1, 0, 40), 0, 40)
		f.waitForCopies(0, 40, 3)
		f.Restart(3)
		f.waitForSegments(makeRange(0, 40), 40, 3)
	})
}

func TestIdleTimeGrowsOnACollectorThatStoresNothing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.registerEpoch(makeLiveEpoch(1, 0))
		pattern := regexp.MustCompile(`kilntrace_agent_idle_seconds\{host="host"\} \S+`)
		first := pattern.FindString(f.readMetrics(0))
		time.Sleep(10 * time.Millisecond)
		if second := pattern.FindString(f.readMetrics(0)); first == second {
			t.Errorf("two scrapes returned %q, expected a growing value", first)
		}
	})
}

// deleteOtherCopies leaves only the copies on the first of three collectors, and no target for repair.
func (f *fixture) deleteOtherCopies() {
	f.t.Helper()
	f.setFullDisks(0, 1, 2)
	for _, node := range f.Nodes[1:] {
		requireSuccess(f.t, node.GetReplica().Seal())
		requireSuccess(f.t, node.GetReplica().Delete(store.PartitionID(0)))
	}
}

func TestHoldCountsCopiesOfStoredTimeBeyondTheStatusWindow(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		const laterTile = int(48 * time.Hour / time.Duration(timeline.TileLength))
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		f.uploadTiles(makeImportEpoch(2, laterTile, laterTile+8), laterTile, laterTile+8)
		f.waitForCopies(0, 8, 3)
		f.waitForCopies(laterTile, laterTile+8, 3)
		uncaptured := makeMissing(8, laterTile, timeline.NotCaptured)
		f.checkHoldLacks(0, laterTile+8, uncaptured)
		f.deleteOtherCopies()
		f.checkHoldLacks(0, laterTile+8, makeMissing(0, 8, timeline.Unavailable), uncaptured,
			makeMissing(laterTile, laterTile+8, timeline.Unavailable))
	})
}

func TestHoldBeyondTheStatusWindowStillCountsCopies(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		f.waitForCopies(0, 8, 3)
		f.deleteOtherCopies()
		const endTile = int(48 * time.Hour / time.Duration(timeline.TileLength))
		f.checkHoldLacks(0, endTile, makeMissing(0, 8, timeline.Unavailable), makeMissing(8, endTile, timeline.NotCaptured))
	})
}

func TestDrainingCollectorThatStartsAloneChecksItsPartitions(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		for _, node := range f.Nodes {
			node.GetReplica().RequireFreeBytes(1 << 60) // so that the drain cannot end
		}
		const index = 3
		for _, node := range f.Nodes {
			collectortest.WaitUntil(t, "the heartbeats report the full disks", func() bool {
				return f.Nodes[index].GetCluster().GetPeer(node.Self().ID).RefusesWrites()
			})
		}
		requireSuccess(t, f.Nodes[index].StoreCopies(makeSegments(t, makeLiveEpoch(1, 0), 0, 8), time.Now()))
		_, err := f.Nodes[index].GetCluster().ProposeCommand(t.Context(), catalog.Command{Drain: f.Nodes[index].Self().ID})
		requireSuccess(t, err)
		requireSuccess(t, f.Nodes[index].GetCluster().PersistState())
		f.Stop(index)
		f.Stop(0, 1, 2, 3)
		f.Restart(index)
		collectortest.WaitUntil(t, "the missing copies are reported", func() bool { return f.Nodes[index].CountUnderReplicated() > 0 })
	})
}

// repeatUpload sends segments like a running agent, until the test ends.
func (f *fixture) repeatUpload(epoch api.Epoch, segments [][]byte, report api.AgentReport) {
	var agent sync.WaitGroup
	f.t.Cleanup(agent.Wait)
	agent.Go(func() {
		for wait.Sleep(f.t.Context(), 50*time.Millisecond) {
			_, _ = f.uploader.Upload(f.t.Context(), epoch, segments, report) // it is repeated
		}
	})
}

// An agent sends no live segment of an epoch that it has ended, so the watermark lies below its backlog.
func TestHoldListsTheBacklogAboveTheWatermark(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		f.repeatUpload(epoch, makeSegments(t, epoch, 3, 4), api.AgentReport{Backlog: true, PendingSegments: 96, PendingStart: getTileStart(4)})
		f.checkHoldLacks(0, 8, makeMissing(4, 8, timeline.NotFlushed))
	})
}
