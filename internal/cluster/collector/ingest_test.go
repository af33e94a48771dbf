package collector_test

import (
	"bytes"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

func TestEveryCollectorReadsResentSegmentsOnce(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		for range 2 {
			outcomes := f.uploadTiles(epoch, 0, 80)
			if !slices.Equal(outcomes, slices.Repeat([]api.Outcome{api.Stored}, 80)) {
				t.Fatalf("outcomes = %v", outcomes)
			}
		}
		f.checkWindow(makeRange(-4, 84), makePackets(epoch, 0, 80), makeMissing(-4, 0, timeline.NotCaptured),
			makeMissing(80, 84, timeline.NotFlushed))
		f.checkWindow(timeline.Range{Start: getTileStart(3) + 2000, End: getTileStart(5) + 500}, makePackets(epoch, 4, 5))
		f.waitForCopies(0, 80, 3)
	})
}

func TestUncoveredAndFinalSegmentsReadAsNotCaptured(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		const resumeTile = 1_000_000
		f.uploadTiles(epoch, 0, 2)
		f.uploadSegments(epoch,
			encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(2, resumeTile), Uncovered: true}, nil),
			encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(resumeTile, resumeTile+100),
				Final: true}, nil))
		f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 2), makeHole(2, 4))
		f.checkWindow(makeRange(resumeTile-4, resumeTile+104), nil,
			makeHole(resumeTile-4, resumeTile),
			makeMissing(resumeTile+100, resumeTile+104, timeline.NotCaptured))
	})
}

func TestFinalSegmentOfARestoredSpoolReleasesNoStoredTime(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 16)
		f.uploadSegments(epoch,
			encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(2, 4), Uncovered: true, Final: true}, nil))
		f.checkWindow(makeRange(0, 16), makePackets(epoch, 0, 16))
	})
}

func TestEpochEndsWhileCollectorsAreDownAndRegainsWhatTheyHold(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch, next := makeLiveEpoch(1, 0), makeLiveEpoch(2, 2000)
		restoreFuncs := []func(){f.breakDisk(0), f.breakDisk(1), f.breakDisk(2)}
		f.uploadTiles(epoch, 0, 16)
		f.Stop(3, 4)
		for _, restore := range restoreFuncs {
			restore()
		}
		f.uploadSegments(epoch,
			encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(2, 4), Uncovered: true, Final: true}, nil))
		f.uploadTiles(next, 2000, 2004)
		f.Restart(3, 4)
		f.checkWindow(makeRange(2000, 2004), makePackets(next, 2000, 2004))
		collectortest.WaitUntil(t, "the later segments are served", func() bool {
			window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 16))
			return err == nil && len(window.Missing) == 0
		})
		f.checkWindow(makeRange(0, 20), makePackets(epoch, 0, 16), makeHole(16, 20))
	})
}

func TestOneCopyIsNeverAcknowledged(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 1)
		f.WaitUntilReady()
		f.Stop(1, 2)
		for range 2 { // the second attempt finds the segment on the remaining disk
			outcomes, err := f.tryUpload(epoch, makeSegments(t, epoch, 1, 2))
			if err == nil || api.IsPermanent(err) || outcomes[0] != api.Pending {
				t.Fatalf("upload to one collector returned %v, %v", outcomes, err)
			}
		}
		if err := f.Nodes[0].SyncCatalog(t.Context()); err == nil {
			t.Error("one of three collectors claimed that its catalog is current")
		}
		window, err := f.Nodes[0].ReadWindow(t.Context(), "host", makeRange(2, 3))
		expected := makeMissing(2, 3, timeline.Unavailable)
		expected.Detail = "two or more collectors did not respond; see kilntrace status"
		if err != nil || !slices.Equal(window.Missing, []timeline.Missing{expected}) {
			t.Errorf("with two collectors down, missing = %v, %v", window.Missing, err)
		}

		// Two restarted voters form no majority while the third is down, but a registered agent continues.
		f.Stop(0)
		f.Restart(0, 1)
		f.uploadTiles(epoch, 1, 4)
		f.Restart(2)
		f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 4))
	})
}

func TestSecondAgentTakesOverOnlyAboveTheWatermark(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		first := makeLiveEpoch(1, 0)
		second := makeLiveEpoch(2, 4)
		f.uploadTiles(first, 0, 8)
		if _, err := f.tryUpload(second, makeSegments(t, second, 4, 6)); api.GetStatusCode(err) != http.StatusConflict {
			t.Fatalf("upload beside a running agent returned %v, expected status 409", err)
		}
		expected := []api.Outcome{api.NotOwned, api.NotOwned, api.Stored, api.Stored}
		if outcomes := f.uploadTiles(second, 6, 10); !slices.Equal(outcomes, expected) {
			t.Fatalf("second agent: outcomes = %v", outcomes)
		}
		if outcomes := f.uploadTiles(first, 8, 12); !slices.Equal(outcomes, expected) {
			t.Fatalf("returning first agent: outcomes = %v", outcomes)
		}
		f.checkWindow(makeRange(0, 12),
			slices.Concat(makePackets(first, 0, 8), makePackets(second, 8, 10), makePackets(first, 10, 12)))
	})
}

// A paused agent seals its idle time as one segment, in which the second agent can have started.
func TestSegmentAcrossATakeoverIsPartlyOwned(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		first := makeLiveEpoch(1, 0)
		second := makeLiveEpoch(2, 5)
		f.uploadTiles(first, 0, 4)
		startup := encodeSegment(t, segment.Header{Host: "host", Epoch: 2, Range: makeRange(5, 6), Uncovered: true}, nil)
		f.uploadSegments(second, append(makeSegments(t, second, 6, 10), startup)...)
		idle := encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Sequence: 4, Range: makeRange(4, 8)}, nil)
		if outcomes := f.uploadSegments(first, idle); outcomes[0] != api.PartlyOwned {
			t.Errorf("outcomes = %v, expected %q", outcomes, api.PartlyOwned)
		}
		f.checkWindow(makeRange(4, 8), makePackets(second, 6, 8)) // the idle segment covers the startup
	})
}

func TestOverlappingImportsKeepWhatWasStoredFirst(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		finished := makeImportEpoch(1, 10, 20)
		interrupted := makeImportEpoch(2, 30, 40)
		enclosing := makeImportEpoch(3, 0, 50)
		f.uploadTiles(finished, 10, 20)
		f.uploadTiles(interrupted, 30, 33)
		f.checkWindow(makeRange(19, 22), makePackets(finished, 19, 20), makeHole(20, 22))
		generation := f.Nodes[0].CoverageGeneration()
		f.uploadTiles(enclosing, 0, 50)
		f.uploadTiles(finished, 10, 20)
		f.checkWindow(makeRange(0, 50), slices.Concat(makePackets(enclosing, 0, 10), makePackets(finished, 10, 20),
			makePackets(enclosing, 20, 30), makePackets(interrupted, 30, 33), makePackets(enclosing, 33, 50)))
		if f.Nodes[0].CoverageGeneration() == generation {
			t.Error("an import filled a range that was not captured, and the coverage generation did not change")
		}
	})
}

func TestOtherContentForAStoredRangeIsAConflict(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 1)
		f.waitForCopies(0, 1, 3)
		other := encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(0, 1)}, nil)
		outcomes := f.uploadSegments(epoch, other, makeSegments(t, epoch, 1, 2)[0])
		if !slices.Equal(outcomes, []api.Outcome{api.Conflict, api.Stored}) {
			t.Fatalf("outcomes = %v", outcomes)
		}
		f.checkWindow(makeRange(0, 2), makePackets(epoch, 0, 2))
	})
}

func TestCopiesGoToDifferentZonesAndAvoidAFullDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{Configure: func(index int, config *collector.Config) {
			config.Zone = []string{"a", "a", "a", "b", "c"}[index]
			if index == 0 {
				config.MaxStoredBytes = 1
			}
		}})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 160)
		f.waitForCopies(0, 160, 3)
		collectortest.WaitUntil(t, "zones b and c hold every segment", func() bool {
			return len(f.readLocalSegments(3, makeRange(0, 160))) == 160 &&
				len(f.readLocalSegments(4, makeRange(0, 160))) == 160
		})
		for _, status := range f.getStatus(1).Collectors {
			isFull := status.Address == f.Addresses[0]
			if isFull != (status.State == api.CollectorFull) || isFull && status.SegmentCount > 0 {
				t.Errorf("unexpected status %+v", status)
			}
		}
	})
}

func TestBadUploadsAreRefusedAndRegisterNothing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		valid := makeSegments(t, epoch, 0, 1)[0]
		corrupt := slices.Clone(valid)
		corrupt[len(corrupt)/2] ^= 1
		for _, test := range []struct {
			epoch           api.Epoch
			body            []byte
			expectedMessage string
		}{
			{epoch, api.EncodeFrames([][]byte{corrupt}), "segment 0"},
			{epoch, api.EncodeFrames([][]byte{valid, truncateBody(t, valid)}), "segment 1"},
			{epoch, api.EncodeFrames([][]byte{valid})[:20], "truncated"},
			{epoch, make([]byte, 4*api.MaxUploadSegments+4), "limit of 1024 frames"},
			{makeLiveEpoch(2, 0), api.EncodeFrames([][]byte{valid}), "but the upload is of"},
			{makeLiveEpoch(1, 1), api.EncodeFrames([][]byte{valid}), "outside its epoch"},
			{api.Epoch{Host: "host", Start: -1, End: 5}, nil, "invalid epoch"},
		} {
			_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: test.epoch}, test.body)
			if !api.IsPermanent(err) || !strings.Contains(err.Error(), test.expectedMessage) {
				t.Errorf("error %v, expected a permanent one with %q", err, test.expectedMessage)
			}
		}
		if hosts := f.getStatus(0).Hosts; len(hosts) > 0 {
			t.Errorf("refused uploads registered %+v", hosts)
		}
		_, err := f.Client(0).ReadWindow(t.Context(), "host",
			timeline.Range{Start: 1, End: api.OpenEnd})
		if !api.IsPermanent(err) {
			t.Errorf("a read of all time returned %v", err)
		}
	})
}

func TestStatusReportsCoverageAndBacklog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 8)
		f.uploadSegments(epoch, encodeSegment(t,
			segment.Header{Host: "host", Epoch: 1, Range: makeRange(8, 16), Uncovered: true}, nil))
		f.waitForCopies(0, 9, 3)
		report := api.AgentReport{PendingSegments: 84, PendingBytes: 5000, PendingStart: getTileStart(16), DropCount: 7}
		_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 104), report)
		requireSuccess(t, err)
		f.waitForCopies(100, 104, 3)
		f.Stop(2)
		status := f.getStatus(0)
		host := status.Hosts[0]
		if host.DropCount != 7 || host.PendingBytes != 5000 || host.LastPacket.UnixNano() != getTileStart(104) {
			t.Errorf("host status = %+v", host)
		}
		type part struct {
			end    int64
			state  string
			copies int
		}
		var parts []part
		for _, coverage := range host.Coverage {
			parts = append(parts, part{coverage.End.UnixNano(), coverage.State, coverage.Copies})
		}
		expected := []part{{getTileStart(8), "covered", 2}, {getTileStart(16), "not_captured", 0},
			{getTileStart(100), "not_flushed", 0}, {getTileStart(104), "covered", 2}}
		if !slices.Equal(parts, expected) {
			t.Errorf("coverage = %v, expected %v", parts, expected)
		}
		for _, collector := range status.Collectors {
			if (collector.Address == f.Addresses[2]) != (collector.State == api.CollectorDown) || !collector.Voter {
				t.Errorf("collector status = %+v", collector)
			}
		}
	})
}

func TestUnresponsiveCollectorBlocksNeitherWritesNorReads(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 40)
		f.Stop(0)
		listener, err := net.Listen("tcp", f.Addresses[0]) // like a paused process, it never accepts
		requireSuccess(t, err)
		defer listener.Close()
		f.uploadTiles(epoch, 40, 120)
		f.checkWindow(makeRange(0, 121), makePackets(epoch, 0, 120), makeMissing(120, 121, timeline.NotFlushed))
		f.waitForCopies(0, 120, 3)
	})
}

// truncateBody cuts the compressed packets of a segment, and gives the result a matching hash.
func truncateBody(t *testing.T, valid []byte) []byte {
	header, err := segment.ParseHeader(valid)
	requireSuccess(t, err)
	prefix, content, _ := bytes.Cut(valid[:len(valid)-1], header.Hash[:])
	hash := xxh3.Hash128(content).Bytes()
	truncated := slices.Concat(prefix, hash[:], content)
	_, err = segment.ParseHeader(truncated)
	requireSuccess(t, err)
	return truncated
}

func TestDowntimeFromAnOldSpoolHidesNoStoredPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 80)
		f.uploadSegments(epoch, encodeSegment(t,
			segment.Header{Host: "host", Epoch: 1, Range: makeRange(2, 90), Uncovered: true}, nil))
		f.checkWindow(makeRange(0, 90), makePackets(epoch, 0, 80), makeHole(80, 90))
	})
}

func TestReadsAtTheLiveEdgeSeeEachAcknowledgedSegment(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		start := int((time.Now().Add(time.Hour).UnixNano() - baseTime) / timeline.TileLength)
		for end := start + 1; end < start+4; end++ {
			f.uploadTiles(epoch, end-1, end)
			f.checkWindow(makeRange(end-1, end), makePackets(epoch, end-1, end))
			f.checkWindow(makeRange(end, end+1), nil, makeMissing(end, end+1, timeline.NotFlushed))
		}
	})
}
