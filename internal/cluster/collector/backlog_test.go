package collector_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/packets/segment"
)

func TestBacklogOfAFullSpoolIsDecidedWhileAnotherEpochUploads(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		active, waiting := makeImportEpoch(1, 8, 100), makeLiveEpoch(2, 0)
		var outcomes []api.Outcome
		collectortest.WaitUntil(t, "the backlog has outcomes", func() bool {
			f.uploadTiles(active, 8, 16)
			outcomes, _ = f.uploader.Upload(t.Context(), waiting, makeSegments(t, waiting, 7, 9), api.AgentReport{Backlog: true, NeedsSpace: true})
			return !slices.Contains(outcomes, api.Pending)
		})
		if !slices.Equal(outcomes, []api.Outcome{api.Stored, api.NotOwned}) {
			t.Errorf("the segments before and in the import have the outcomes %v", outcomes)
		}
		f.checkWindow(makeRange(7, 16), slices.Concat(makePackets(waiting, 7, 8), makePackets(active, 8, 16)))
	})
}

func TestDelayedUploadDoesNotHideTheBacklog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		collectortest.WaitUntil(t, "the upload is acknowledged", func() bool {
			_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 200, 201),
				api.AgentReport{PendingSegments: 200, PendingStart: epoch.Start})
			return err == nil
		})
		for tile := 0; tile < 64; tile += 8 { // the slots have different holders
			f.uploadTiles(epoch, tile, tile+1)
			f.checkWindow(makeRange(80, 90), nil, makeMissing(80, 90, timeline.NotFlushed))
		}
	})
}

func TestImportFillsTheDowntimeOfALiveEpoch(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live, inner, outer := makeLiveEpoch(1, 0), makeImportEpoch(2, 10, 20), makeImportEpoch(3, 2, 42)
		f.uploadTiles(live, 0, 6)
		// As after a restored spool, the downtime overlaps captured time.
		downtime := encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Sequence: 6, Range: makeRange(4, 40), Uncovered: true}, nil)
		f.uploadSegments(live, downtime)
		f.uploadTiles(live, 40, 44)
		if outcomes := slices.Compact(f.uploadTiles(inner, 10, 20)); !slices.Equal(outcomes, []api.Outcome{api.Stored}) {
			t.Fatalf("an import within the downtime has the outcomes %v", outcomes)
		}
		f.uploadTiles(outer, 2, 42)
		f.uploadSegments(live, downtime)
		f.uploadTiles(live, 44, 46)
		f.checkWindow(makeRange(0, 46), slices.Concat(makePackets(live, 0, 6), makePackets(outer, 6, 10), makePackets(inner, 10, 20),
			makePackets(outer, 20, 40), makePackets(live, 40, 46)))
	})
}

// startWithDowntime returns a cluster in which a live epoch has stored the tiles [0, 44), of which [4, 40) are uncovered.
func startWithDowntime(t *testing.T) *fixture {
	f := startFixture(t, 3, collectortest.Options{})
	live := makeLiveEpoch(1, 0)
	f.uploadTiles(live, 0, 4)
	f.uploadSegments(live, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Sequence: 4, Range: makeRange(4, 40), Uncovered: true}, nil))
	f.uploadTiles(live, 40, 44)
	return f
}

func TestTakeoverLeavesAnInterruptedImportOfDowntime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startWithDowntime(t)
		standby, imported := makeLiveEpoch(2, 0), makeImportEpoch(3, 10, 20)
		f.uploadTiles(imported, 10, 12)
		f.uploadTiles(standby, 44, 46) // it has archived its earlier segments
		if outcomes := slices.Compact(f.uploadTiles(imported, 12, 20)); !slices.Equal(outcomes, []api.Outcome{api.Stored}) {
			t.Fatalf("the rest of the import has the outcomes %v", outcomes)
		}
		f.checkWindow(makeRange(10, 20), makePackets(imported, 10, 20))
		f.checkWindow(makeRange(44, 46), makePackets(standby, 44, 46))
	})
}

func TestSecondLiveEpochFillsTheDowntimeOfTheFirst(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, first, second := startWithDowntime(t), makeLiveEpoch(1, 0), makeLiveEpoch(2, 2)
		// The second agent has archived its other segments.
		if outcomes := slices.Compact(f.uploadTiles(second, 10, 20)); !slices.Equal(outcomes, []api.Outcome{api.Stored}) {
			t.Fatalf("the segments within the downtime have the outcomes %v", outcomes)
		}
		outcomes := f.uploadSegments(second, slices.Concat(makeSegments(t, second, 37, 38), makeSegments(t, second, 39, 41))...)
		if !slices.Equal(outcomes, []api.Outcome{api.Stored, api.Stored, api.NotOwned}) {
			t.Fatalf("the segments around the end of the downtime have the outcomes %v", outcomes)
		}
		f.uploadTiles(second, 44, 46)
		f.checkWindow(makeRange(0, 46), slices.Concat(makePackets(first, 0, 4), makePackets(second, 10, 20), makePackets(second, 37, 38),
			makePackets(second, 39, 40), makePackets(first, 40, 44), makePackets(second, 44, 46)),
			makeHole(4, 10), makeHole(20, 37), makeHole(38, 39))
	})
}

func TestImportWaitsForDowntimeInTheBacklogOfARunningAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live, imported := makeLiveEpoch(1, 0), makeImportEpoch(2, 10, 12)
		f.uploadTiles(live, 0, 4)
		outcomes, err := f.importBesideAgent(live, api.AgentReport{PendingSegments: 1, PendingStart: getTileStart(4)},
			func() (api.Epoch, [][]byte) { return imported, makeSegments(t, imported, 10, 12) })
		if api.GetStatusCode(err) != http.StatusConflict {
			t.Fatalf("the import has the outcomes %v and the error %v, expected status 409", outcomes, err)
		}
		f.uploadSegments(live, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Sequence: 4, Range: makeRange(4, 100), Uncovered: true}, nil))
		f.uploadTiles(imported, 10, 12)
		f.checkWindow(makeRange(10, 12), makePackets(imported, 10, 12))
	})
}

func TestImportOfFutureTimeDoesNotWaitForARunningAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live, futureTile := makeLiveEpoch(1, 0), int((time.Now().Add(time.Hour).UnixNano()-baseTime)/timeline.TileLength)
		outcomes, err := f.importBesideAgent(live, api.AgentReport{}, func() (api.Epoch, [][]byte) {
			futureTile++ // an attempt during which the agent counted as stopped has taken its tile
			imported := makeImportEpoch(2, futureTile, futureTile+1)
			return imported, makeSegments(t, imported, futureTile, futureTile+1)
		})
		if err != nil || outcomes[0] != api.NotOwned {
			t.Errorf("the import has the outcomes %v and the error %v, expected %q", outcomes, err, api.NotOwned)
		}
	})
}

func TestImportThatEndsInTheFutureStoresTheTimeBeforeARunningAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		imported := makeImportEpoch(2, 0, int((time.Now().Add(time.Hour).UnixNano()-baseTime)/timeline.TileLength))
		outcomes, err := f.importBesideAgent(makeLiveEpoch(1, 100), api.AgentReport{}, func() (api.Epoch, [][]byte) {
			return imported, makeSegments(t, imported, 99, 101)
		})
		if err != nil || outcomes[0] != api.Stored || outcomes[1] != api.NotOwned {
			t.Fatalf("the import has the outcomes %v and the error %v, expected %q and %q", outcomes, err, api.Stored, api.NotOwned)
		}
		f.checkWindow(makeRange(99, 100), makePackets(imported, 99, 100))
	})
}

// importBesideAgent returns the result of an upload that is decided while live, which uploads tile 100, counts as running.
func (f *fixture) importBesideAgent(live api.Epoch, report api.AgentReport,
	makeUpload func() (api.Epoch, [][]byte)) (outcomes []api.Outcome, err error) {
	collectortest.WaitUntil(f.t, "the import has a result while the agent is active", func() bool {
		start := time.Now()
		if _, err = f.uploader.Upload(f.t.Context(), live, makeSegments(f.t, live, 100, 101), report); err != nil {
			return false
		}
		outcomes, err = f.tryUpload(makeUpload())
		return time.Since(start) < replica.ActivityTimeout && (err == nil || api.GetStatusCode(err) == http.StatusConflict)
	})
	return outcomes, err
}

func TestImportThatEndsInTheFutureFillsRecentDowntime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live := makeLiveEpoch(1, 90)
		f.uploadTiles(live, 90, 96)
		f.uploadSegments(live, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(96, 100), Uncovered: true}, nil))
		imported := makeImportEpoch(2, 0, int((time.Now().Add(time.Hour).UnixNano()-baseTime)/timeline.TileLength))
		outcomes, err := f.importBesideAgent(live, api.AgentReport{}, func() (api.Epoch, [][]byte) {
			return imported, makeSegments(t, imported, 97, 98)
		})
		requireSuccess(t, err)
		if outcomes[0] != api.Stored {
			t.Fatalf("the outcome is %q, expected %q", outcomes[0], api.Stored)
		}
		f.uploadTiles(live, 101, 102)
		f.checkWindow(makeRange(97, 98), makePackets(imported, 97, 98))
		f.checkWindow(makeRange(100, 102), makePackets(live, 100, 102))
	})
}

func TestImportFillsTheBacklogOfAStoppedAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live := makeLiveEpoch(1, 0)
		_, err := f.uploader.Upload(t.Context(), live, makeSegments(t, live, 100, 101), api.AgentReport{PendingSegments: 100, PendingStart: live.Start})
		requireSuccess(t, err)
		time.Sleep(replica.ActivityTimeout)
		outcomes := f.uploadTiles(makeImportEpoch(2, 10, 11), 10, 11)
		testutil.ExpectFailure(t, "backlog-import", func(t testing.TB) {
			if outcomes[0] != api.Stored {
				t.Errorf("the outcome is %q, expected %q", outcomes[0], api.Stored)
			}
		})
	})
}

// Until it returns, the cluster has the same requests from this agent as from one whose backlog is downtime.
func TestImportDoesNotDisplaceTheBacklogOfADisconnectedAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		live := makeLiveEpoch(1, 0)
		f.uploadWithReport(live, makeSegments(t, live, 100, 101), api.AgentReport{PendingSegments: 100, PendingStart: live.Start})
		time.Sleep(replica.ActivityTimeout)
		f.uploadTiles(makeImportEpoch(2, 10, 11), 10, 11)
		if outcomes := f.uploadTiles(live, 10, 11); outcomes[0] != api.Stored {
			t.Errorf("the spooled segment has the outcome %q, expected %q", outcomes[0], api.Stored)
		}
		f.checkWindow(makeRange(10, 11), makePackets(live, 10, 11))
	})
}
