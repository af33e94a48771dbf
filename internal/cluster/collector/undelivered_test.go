package collector_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/repair"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

func TestHoldListsTheBacklogThatARunningAgentDoesNotDeliver(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 101),
			api.AgentReport{PendingSegments: 96, PendingStart: getTileStart(4)})
		requireSuccess(t, err)
		f.checkHoldLacks(0, 101, makeMissing(4, 100, timeline.NotFlushed))
	})
}

func TestHoldListsTheTimeAfterTheLastUploadOfAnAgentThatHasJustStopped(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
		f.checkHoldLacks(0, 8, makeMissing(4, 8, timeline.NotFlushed))
	})
}

// expireTakeover lets a first epoch own tiles 0 to 8 and upload 0 to 4, and a second upload 8 to 12. It waits until span has expired.
func (f *fixture) expireTakeover(span timeline.Range) {
	f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
	f.uploadTiles(makeLiveEpoch(2, 8), 8, 12)
	collectortest.WaitUntil(f.t, "the time of both epochs has expired", func() bool {
		for index, node := range f.Nodes {
			f.expirePartitions(index)
			requireSuccess(f.t, node.ExpireDeleted(f.t.Context(), time.Now()))
		}
		return len(f.Nodes[0].GetCluster().GetState().Hosts["host"].ListReadable(span)) == 0
	})
	for _, node := range f.Nodes {
		requireSuccess(f.t, node.SyncCatalog(f.t.Context()))
	}
}

func startExpiredTakeover(t *testing.T) *fixture {
	f := startFixture(t, 3, collectortest.Options{})
	f.expireTakeover(makeRange(0, 12))
	return f
}

func TestTimeOfALostSpoolExpires(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		startExpiredTakeover(t).checkHoldLacks(0, 12, makeMissing(0, 12, timeline.Expired))
	})
}

func TestTimeOfALostSpoolExpiresAfterAPartlyHeldSegment(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		_, err := f.Client(0).AddHold(t.Context(), api.Hold{Start: time.Unix(0, baseTime), End: time.Unix(0, baseTime+timeline.TileLength/2)})
		requireSuccess(t, err)
		f.expireTakeover(makeRange(1, 12))
		f.checkHoldLacks(4, 8, makeMissing(4, 8, timeline.Expired))
	})
}

func TestReturningAgentDeliversItsBacklogBesideARunningSuccessor(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, first := startExpiredTakeover(t), makeLiveEpoch(1, 0)
		uploadBacklog := func(startTile, successorTile int) error {
			f.uploadTiles(makeLiveEpoch(2, 8), successorTile, successorTile+1)
			_, err := f.uploader.Upload(t.Context(), first, makeSegments(t, first, startTile, startTile+4), api.AgentReport{Backlog: true})
			return err
		}
		requireSuccess(t, uploadBacklog(4, 12))
		f.checkWindow(makeRange(4, 8), makePackets(first, 4, 8))
		f.checkWindow(makeRange(16, 20), nil, makeMissing(16, 20, timeline.NotFlushed))
		requireSuccess(t, uploadBacklog(0, 13))
		f.checkWindow(makeRange(0, 14), append(makePackets(first, 0, 8), makePackets(makeLiveEpoch(2, 8), 12, 14)...),
			makeMissing(8, 12, timeline.Expired))
	})
}

func TestDowntimeWithinALateBacklogStaysExpired(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, standby := startExpiredTakeover(t), makeLiveEpoch(3, 0)
		downtime := encodeSegment(t, segment.Header{Host: "host", Epoch: 3, Sequence: 1, Range: makeRange(1, 3), Uncovered: true}, nil)
		f.uploadSegments(standby, makeSegments(t, standby, 0, 1)[0], downtime, makeSegments(t, standby, 3, 4)[0])
		f.checkWindow(makeRange(0, 4), append(makePackets(standby, 0, 1), makePackets(standby, 3, 4)...), makeMissing(1, 3, timeline.Expired))
	})
}

// backlogFixture is a cluster of three whose live epoch has stored tile 100, and has the earlier tiles in its spool.
type backlogFixture struct {
	*fixture
	epoch  api.Epoch
	isFull [3]atomic.Bool // at the next start of each collector
}

func startBacklogFixture(t *testing.T, fullIndexes ...int) *backlogFixture {
	f := &backlogFixture{epoch: makeLiveEpoch(1, 0)}
	f.fixture = startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
		if f.isFull[index].Load() {
			config.MaxStoredBytes = 1
		}
	}})
	f.uploadTiles(f.epoch, 100, 101)
	f.waitForCopies(100, 101, 3)
	for _, index := range fullIndexes {
		f.restartCollector(index, true)
		collectortest.WaitUntil(t, "the disk counts as full", func() bool {
			return f.Nodes[2].GetCluster().GetPeer(f.Nodes[index].Self().ID).Status.State == api.CollectorFull
		})
	}
	// A check that has failed during a restart counts as under-replicated, and would end waitForRepairCheck.
	collectortest.WaitUntil(t, "repair is idle", func() bool { return f.Nodes[2].GetCluster().DescribeSelf().Status.RepairBacklog == 0 })
	return f
}

func (f *backlogFixture) restartCollector(index int, isFull bool) {
	f.isFull[index].Store(isFull)
	f.Stop(index)
	f.Restart(index)
	f.WaitUntilReady()
}

func (f *backlogFixture) stopUntilUnreachable(index int) {
	member := f.Nodes[index].Self()
	f.Stop(index)
	f.WaitUntilReady()
	collectortest.WaitUntil(f.t, "the holder reports it as down", func() bool { return f.Nodes[2].GetCluster().IsDown(member) })
}

// uploadBacklogOnce sends tiles 0 to 4 once.
func (f *backlogFixture) uploadBacklogOnce(expectsSuccess bool) {
	f.t.Helper()
	_, err := f.uploader.Upload(f.t.Context(), f.epoch, makeSegments(f.t, f.epoch, 0, 4),
		api.AgentReport{Backlog: true, PendingSegments: 96, PendingStart: getTileStart(4)})
	if (err == nil) != expectsSuccess {
		f.t.Fatalf("the upload returned %v, expected success: %t", err, expectsSuccess)
	}
}

// uploadBacklog is uploadBacklogOnce, and waits for copyCount copies.
func (f *backlogFixture) uploadBacklog(copyCount int) {
	f.t.Helper()
	f.uploadBacklogOnce(copyCount > 1)
	f.waitForCopies(0, 4, copyCount)
}

func (f *backlogFixture) waitForRepairCheck() {
	collectortest.WaitUntil(f.t, "repair has counted the copies", func() bool { return f.Nodes[2].CountUnderReplicated() > 0 })
}

func TestBacklogWithOneCopyIsNotServed(t *testing.T) {
	for name, injectFault := range map[string]func(*backlogFixture){
		"at once":                          func(f *backlogFixture) { f.uploadBacklog(1) },
		"holder restarts":                  func(f *backlogFixture) { f.uploadBacklog(1); f.restartCollector(2, false) },
		"peer stops before":                func(f *backlogFixture) { f.stopUntilUnreachable(0); f.uploadBacklog(1) },
		"peer stops after check":           func(f *backlogFixture) { f.uploadBacklog(1); f.waitForRepairCheck(); f.Stop(0) },
		"peer stops just before the write": func(f *backlogFixture) { f.Stop(0); f.WaitUntilReady(); f.uploadBacklog(1) },
		"peer stops just after the write":  func(f *backlogFixture) { f.uploadBacklog(1); f.Stop(0) },
		"holder restarts and peer stops":   func(f *backlogFixture) { f.uploadBacklog(1); f.restartCollector(2, false); f.Stop(0) },
		"holder crashes and peer stops": func(f *backlogFixture) {
			path := filepath.Join(f.Directories[2], "commits.json")
			record, err := os.ReadFile(path)
			requireSuccess(f.t, err)
			f.uploadBacklog(1)
			f.Stop(2)
			requireSuccess(f.t, os.WriteFile(path, record, 0o600)) // a crash omits the last saves
			f.restartCollector(2, false)
			f.Stop(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startBacklogFixture(t, 0, 1)
				injectFault(f)
				f.checkWindow(makeRange(0, 4), nil, makeMissing(0, 4, timeline.NotFlushed))
				f.checkWindow(makeRange(100, 101), makePackets(f.epoch, 100, 101))
				f.restartCollector(0, false)
				f.waitForCopies(0, 4, 2)
				f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
				f.Stop(2)
				f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
			})
		})
	}
}

func TestLastSegmentOfAFullDiskIsNotServedFromOneCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startBacklogFixture(t, 0, 1)
		uploadLiveTile := func(tile int, expectsSuccess bool) {
			_, err := f.uploader.Upload(t.Context(), f.epoch, makeSegments(t, f.epoch, tile, tile+1),
				api.AgentReport{PendingSegments: 100, PendingStart: f.epoch.Start})
			if (err == nil) != expectsSuccess {
				t.Fatalf("the upload of tile %d returned %v, expected success: %t", tile, err, expectsSuccess)
			}
		}
		uploadLiveTile(101, false)
		f.waitForCopies(101, 102, 1)
		f.Stop(2)
		for index := range 2 { // their watermarks pass tile 101
			f.restartCollector(index, false)
			requireSuccess(t, f.Nodes[index].StoreCopies(makeSegments(t, f.epoch, 102, 103), time.Now()))
			f.restartCollector(index, true)
		}
		f.isFull[2].Store(true)
		f.Restart(2)
		f.WaitUntilReady()
		uploadLiveTile(103, false)
		f.checkWindow(makeRange(101, 102), nil, makeMissing(101, 102, timeline.NotFlushed))
		f.checkWindow(makeRange(100, 101), makePackets(f.epoch, 100, 101))
	})
}

func TestReadCopiesABacklogSegmentWithOneCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startBacklogFixture(t)
		f.uploadBacklog(3)
		requireSuccess(t, f.Nodes[2].StoreCopies(makeSegments(t, f.epoch, 4, 8), time.Now()))
		f.checkWindow(makeRange(0, 8), makePackets(f.epoch, 0, 8))
		f.Stop(2)
		f.checkWindow(makeRange(0, 8), makePackets(f.epoch, 0, 8))
	})
}

func TestAcknowledgedBacklogIsServedFromItsLastCopy(t *testing.T) {
	for name, waitsForRepair := range map[string]bool{"at once": false, "after repair": true} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startBacklogFixture(t, 1)
				f.uploadBacklog(2)
				f.Stop(0)
				if waitsForRepair {
					f.waitForRepairCheck()
				}
				f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
			})
		})
	}
}

func TestBacklogWithOneCopyIsNotServedBesideDiskErrors(t *testing.T) {
	for name, brokenIndexes := range map[string][]int{"two disk errors": {0, 1}, "peer stops before": {1}} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startBacklogFixture(t)
				if len(brokenIndexes) == 1 {
					f.stopUntilUnreachable(0)
				}
				for _, index := range brokenIndexes {
					f.breakDisk(index)
					collectortest.WaitUntil(t, "the disk error is known", func() bool {
						return f.Nodes[2].GetCluster().GetPeer(f.Nodes[index].Self().ID).HasDiskError()
					})
				}
				f.uploadBacklogOnce(false)
				collectortest.WaitUntil(t, "the only copies are stored", func() bool { return f.Nodes[2].GetReplica().GetUsage().SegmentCount == 5 })
				window, err := f.Nodes[2].ReadWindow(t.Context(), "host", makeRange(0, 4))
				requireSuccess(t, err)
				if expected := makeMissing(0, 4, timeline.NotFlushed); !slices.Equal(window.Missing, []timeline.Missing{expected}) {
					t.Errorf("the window lacks %v, expected %v", window.Missing, expected)
				}
			})
		})
	}
}

func TestBacklogWithOneCopyIsNotServedIfAPeerIsSlow(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const findTimeout = time.Second // of each request for second copies
		var delaysRequest atomic.Bool
		attachedCount := 0
		f := startFixture(t, 3, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
			if attachedCount++; attachedCount == 1 { // a pattern with a host precedes the collector's own
				node.Handle("POST "+strings.Split(node.Self().Address, ":")[0]+repair.FindPath, credentials.Collector,
					api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
						if delaysRequest.Swap(false) {
							time.Sleep(2 * findTimeout)
						}
						return node.ServeFind(w, r)
					}))
			}
			return nil
		}})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 100, 101)
		f.repeatUpload(epoch, makeSegments(t, epoch, 100, 101), api.AgentReport{PendingSegments: 100, PendingStart: baseTime})
		key := store.EpochKey{Host: store.HashHost(epoch.Host), Epoch: epoch.ID}
		collectortest.WaitUntil(t, "the backlog is known", func() bool { return f.Nodes[2].GetReplica().HasBacklog(key) })
		f.setFullDisks(0, 1) // so that no collector takes a further copy
		f.storeTiles(epoch, 1, 2, 2)
		delaysRequest.Store(true)
		if count, err := f.Nodes[2].CountServable(t.Context(), makeRange(1, 2)); err != nil || count > 0 {
			t.Errorf("%d servable segments and error %v, expected none", count, err)
		}
	})
}
