package collector_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/packets/segment"
)

func TestTakeoverWaitsForTheLastHolderOfAnAcknowledgedSegment(t *testing.T) {
	for name, loseCopy := range map[string]func(f *fixture, restore func()){
		"empty disk": func(f *fixture, _ func()) {
			f.wipeDisks(4)
			f.Restart(4)
		},
		"old disk": func(f *fixture, restore func()) {
			restore()
			f.Restart(4)
		},
		"forced removal": func(f *fixture, _ func()) {
			_, err := f.Client(0).Decommission(f.t.Context(), api.DecommissionRequest{Collector: f.Addresses[4], Force: true},
				func(api.CollectorStatus) {})
			requireSuccess(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, 5, collectortest.Options{Configure: configureTwoHolders})
				first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 0)
				f.Stop(4)
				restore := f.backUpDisk(4)
				f.Restart(4)
				f.WaitUntilReady()
				f.uploadTiles(first, 0, 4)
				f.Stop(3, 4)
				f.findLeader()
				loseCopy(f, restore)
				f.WaitUntilReady()
				collectortest.WaitUntil(t, "the takeover is refused because of the silent collector", func() bool {
					_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: second},
						api.EncodeFrames(makeSegments(t, second, 0, 4)))
					if epochs, _ := f.Client(0).ListEpochs(t.Context(), "host"); len(epochs) > 0 && epochs[0].Epoch != api.FormatEpoch(1) {
						t.Fatalf("the second epoch has taken acknowledged time: %v", epochs)
					}
					return err != nil && strings.Contains(err.Error(), f.Addresses[3]+" may hold the only copy")
				})
			})
		})
	}
}

func TestTakeoverToleratesOneCollectorThatStopsAfterAReplacement(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 0)
		f.uploadTiles(first, 0, 4)
		f.wipeDisks(3)
		f.Restart(3)
		f.WaitUntilReady()
		f.checkHoldCount(0) // every catalog is current
		collectortest.WaitUntil(t, "the watermarks are copied", f.Nodes[0].HasCopiedWatermarks)
		f.Stop(2)
		f.uploadTiles(second, 2, 8)
		f.checkWindow(makeRange(0, 8), slices.Concat(makePackets(first, 0, 4), makePackets(second, 4, 8)))
	})
}

func TestSecondClusterGetsNoUpload(t *testing.T) {
	isMistaken := false
	f := startFixture(t, 3, collectortest.Options{Configure: func(index int, config *collector.Config) {
		config.Bootstrap = config.Bootstrap || isMistaken && index == 0
		if index == 3 {
			config.Join = config.Join[:1]
		}
	}})
	spool := fileutil.Directory(t.TempDir())
	f.uploader.PersistBinding(spool)
	epoch := makeLiveEpoch(1, 0)
	f.uploadTiles(epoch, 0, 8)
	f.wipeDisks(0)
	isMistaken = true
	f.Restart(0)
	f.Add() // the second cluster can now acknowledge
	collectortest.WaitUntil(t, "the added collector is ready", func() bool { return f.Client(3).CheckReady(t.Context()) == nil })
	f.uploadTiles(epoch, 8, 80)
	restarted, err := api.NewUploader(f.Addresses[:1], nil)
	requireSuccess(t, err)
	defer restarted.Close()
	restarted.PersistBinding(spool)
	f.uploader = restarted
	f.uploadTiles(epoch, 80, 160)
	if count := len(f.readLocalSegments(0, makeRange(0, 160))); count > 0 {
		t.Errorf("the second cluster has stored %d segments", count)
	}
}

func TestNewCollectorJoinsTheClusterOfMostAddresses(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		other := collectortest.Start(t, 1, collectortest.Options{})
		f := startFixture(t, 2, collectortest.Options{Configure: func(index int, config *collector.Config) {
			if index == 2 {
				config.Join = slices.Concat(other.Addresses, config.Join)
			}
		}})
		f.Add()
		collectortest.WaitUntil(t, "the collector is ready", func() bool { return f.Client(2).CheckReady(t.Context()) == nil })
		if actual, expected := f.getStatus(2).ClusterID, f.getStatus(0).ClusterID; actual != expected {
			t.Errorf("the collector has joined cluster %s, expected %s", actual, expected)
		}
	})
}

func TestAgentFollowsAClusterThatWasCreatedAnew(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isNew := false
		f := startFixture(t, 2, collectortest.Options{Configure: func(index int, config *collector.Config) {
			config.Bootstrap = config.Bootstrap || isNew && index == 0
		}})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		f.wipeDisks(0, 1)
		isNew = true
		f.Restart(0, 1)
		f.uploadTiles(epoch, 4, 8)
		f.checkWindow(makeRange(4, 8), makePackets(epoch, 4, 8))
	})
}

func TestOnlyOneProcessContinuesAnEpoch(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		upload := func(processID uint64, resumedTile int, segments ...[]byte) ([]api.Outcome, error) {
			return f.uploader.Upload(t.Context(), epoch, segments,
				api.AgentReport{Process: api.Process{ID: processID, Start: getTileStart(resumedTile)}})
		}
		f.uploadTiles(epoch, 0, 8)
		if _, err := upload(2, 4); api.GetStatusCode(err) != http.StatusGone {
			t.Errorf("a spool that ends below the watermark was resumed with the error %v", err)
		}
		collectortest.WaitUntil(t, "the process is registered", func() bool {
			_, err := upload(3, 8)
			requireSuccess(t, err)
			return !slices.ContainsFunc(f.Nodes, func(node *collector.Node) bool {
				return node.GetCluster().GetState().Hosts["host"].Writer.Process.ID != 3
			})
		})
		if _, err := upload(4, 8); api.GetStatusCode(err) != http.StatusGone {
			t.Errorf("a second copy of the spool was resumed with the error %v", err)
		}
		outcomes, err := upload(1, 0, makeSegments(t, epoch, 7, 9)...)
		if err != nil || !slices.Equal(outcomes, []api.Outcome{api.Stored, api.Superseded}) {
			t.Errorf("the first process has the outcomes %v and the error %v", outcomes, err)
		}
		f.waitForCopies(0, 8, 3)
		idle := encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(2, 6)}, nil)
		if outcomes := f.uploadSegments(epoch, idle); outcomes[0] != api.Conflict {
			t.Errorf("a second capture of stored time has the outcome %q", outcomes[0])
		}
		f.checkWindow(makeRange(0, 9), makePackets(epoch, 0, 8), makeMissing(8, 9, timeline.NotFlushed))
	})
}

func TestRecoveredSegmentsOfACopiedSpoolReachNoNewCollector(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		const tileCount = 160
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, tileCount)
		f.waitForCopies(0, tileCount, 3)
		f.Add()
		f.WaitUntilReady()
		for tile := 0; tile < tileCount; tile += 8 {
			idle := encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Sequence: uint64(tile), Range: makeRange(tile, tile+1)}, nil)
			collectortest.WaitUntil(t, "the upload has an outcome", func() bool {
				_, err := f.Client(3).PostSegments(t.Context(), api.SegmentsPath,
					api.Upload{Epoch: epoch, Report: api.AgentReport{Backlog: true}}, api.EncodeFrames([][]byte{idle}))
				return err == nil
			})
		}
		f.checkWindow(makeRange(0, tileCount), makePackets(epoch, 0, tileCount))
	})
}

func TestUndeliveredPartOfAnUploadIsNotFlushed(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 100, 101)
		segments := makeSegments(t, epoch, 0, 16) // two requests, of which the second is refused
		segments[15] = truncateBody(t, segments[15])
		collectortest.WaitUntil(t, "the first request is stored", func() bool {
			outcomes, _ := f.uploader.Upload(t.Context(), epoch, segments, api.AgentReport{Backlog: true})
			return outcomes[0] == api.Stored
		})
		time.Sleep(2100 * time.Millisecond) // until the agent counts as silent
		f.checkWindow(makeRange(8, 16), nil, makeMissing(8, 16, timeline.NotFlushed))
	})
}

func TestCollectorThatHasLeftAcknowledgesNothing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 1)
		f.checkHoldCount(0) // every catalog is current
		spare := slices.IndexFunc(f.Nodes, func(node *collector.Node) bool { return !f.Nodes[0].GetCluster().IsVoter(node.Self().ID) })
		f.Stop(spare)
		_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[spare], Force: true},
			func(api.CollectorStatus) {})
		requireSuccess(t, err)
		f.Stop(slices.DeleteFunc([]int{1, 2, 3}, func(index int) bool { return index == spare })...)
		collectortest.WaitUntil(t, "there is no leader", func() bool { return !f.Nodes[0].GetCluster().IsLeader() })
		f.Restart(spare)
		collectortest.WaitUntil(t, "it has a heartbeat", func() bool {
			return f.Nodes[spare].GetCluster().GetPeer(f.Nodes[0].Self().ID).Joined
		})
		if _, err := f.Client(spare).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch},
			api.EncodeFrames(makeSegments(t, epoch, 1, 2))); err == nil {
			t.Error("a segment was acknowledged with one copy in the roster")
		}
	})
}

func TestAcknowledgedTimeOnASilentCollectorIsUnavailable(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{Configure: configureTwoHolders})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
		f.Stop(3)
		f.wipeDisks(4)
		f.Restart(4)
		f.WaitUntilReady()
		time.Sleep(replica.ActivityTimeout) // the next upload of a running agent would raise the watermark
		window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 4))
		if err != nil || len(window.Missing) != 1 {
			t.Fatalf("missing %v and error %v", window.Missing, err)
		}
		if reason := window.Missing[0].Reason; reason != timeline.Unavailable {
			t.Errorf("acknowledged time has the reason %q", reason)
		}
		if pending, err := f.Nodes[0].ListPending(t.Context(), 0); err != nil || len(pending) > 0 {
			t.Errorf("pending ranges %v and error %v, expected neither", pending, err)
		}
		f.Restart(3)
		f.checkWindow(makeRange(4, 8), nil, makeMissing(4, 8, timeline.NotFlushed))
	})
}

func TestBacklogIsNotFlushedAfterAllCollectorsRestart(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadWithReport(epoch, makeSegments(t, epoch, 100, 101), api.AgentReport{PendingSegments: 100, PendingStart: epoch.Start})
		f.Stop(0, 1)
		f.Restart(0, 1)
		f.WaitUntilReady()
		window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 4))
		if err != nil || len(window.Missing) != 1 {
			t.Fatalf("missing %v and error %v", window.Missing, err)
		}
		if reason := window.Missing[0].Reason; reason != timeline.NotFlushed {
			t.Errorf("spooled time has the reason %q", reason)
		}
		for _, node := range f.Nodes {
			requireSuccess(t, node.ExpireDeleted(t.Context(), time.Now()))
		}
		f.checkWindow(makeRange(0, 4), nil, makeMissing(0, 4, timeline.NotFlushed))
	})
}

// configureTwoHolders leaves space for segments only on the last two of five collectors.
func configureTwoHolders(index int, config *collector.Config) {
	if index < 3 {
		config.MaxStoredBytes = 1
	}
}

func TestUnsentTimeIsNotFlushedIfOneCollectorHasCopiedTheWatermarks(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		f.wipeDisks(4)
		f.Restart(4)
		f.WaitUntilReady()
		for _, node := range f.Nodes {
			requireSuccess(t, node.SyncCatalog(t.Context()))
			collectortest.WaitUntil(t, "the watermarks are copied", node.HasCopiedWatermarks)
		}
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 4)
		f.Stop(3, 4)
		f.Restart(4)
		f.WaitUntilReady()
		time.Sleep(replica.ActivityTimeout)
		expected := makeMissing(4, 8, timeline.NotFlushed)
		expected.Detail = oldDiskDetail
		for _, index := range []int{0, 4} {
			window, err := f.Client(index).ReadWindow(t.Context(), "host", makeRange(4, 8))
			if err != nil || !slices.Equal(window.Missing, []timeline.Missing{expected}) {
				t.Errorf("collector %d: missing %v and error %v, expected not_flushed", index, window.Missing, err)
			}
		}
	})
}

// The other collectors have copied the watermarks since the departure, so their bounds lie below the acknowledged time.
func TestOldDiskAfterADepartureLosesNoAcknowledgedTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{Configure: configureTwoHolders})
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 0)
		f.wipeDisks(4)
		f.Restart(4)
		f.WaitUntilReady()
		f.Stop(4)
		restore := f.backUpDisk(4)
		f.Restart(4)
		f.WaitUntilReady()
		for _, node := range f.Nodes {
			requireSuccess(t, node.SyncCatalog(t.Context()))
			collectortest.WaitUntil(t, "the watermarks are copied", node.HasCopiedWatermarks)
		}
		f.uploadTiles(first, 0, 4)
		collectortest.WaitUntil(t, "a full collector has refused the third copy", func() bool {
			key := replica.ListEpochKeys("host", []catalog.Span{{Epoch: first.ID}})[0]
			return slices.ContainsFunc(f.Nodes[:3], func(node *collector.Node) bool { return node.GetReplica().GetSentEnd(key) == getTileStart(4) })
		})
		f.Stop(3, 4)
		restore()
		f.Restart(4)
		f.WaitUntilReady()
		collectortest.WaitUntil(t, "the takeover is refused because of the silent collector", func() bool {
			_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: second},
				api.EncodeFrames(makeSegments(t, second, 0, 4)))
			return err != nil && strings.Contains(err.Error(), f.Addresses[3]+" may hold the only copy")
		})
		for _, index := range []int{0, 1, 2, 4} {
			requireSuccess(t, f.Nodes[index].ExpireDeleted(t.Context(), time.Now()))
		}
		window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 4))
		if err != nil || len(window.Missing) != 1 || window.Missing[0].Range != makeRange(0, 4) {
			t.Fatalf("missing %v and error %v", window.Missing, err)
		}
		f.Restart(3)
		f.checkWindow(makeRange(0, 4), makePackets(first, 0, 4))
		if reason := window.Missing[0].Reason; reason != timeline.Unavailable {
			t.Errorf("acknowledged time had the reason %q", reason)
		}
	})
}
