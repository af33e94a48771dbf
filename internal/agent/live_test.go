package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

var errUnreachable = errors.New("collector is unreachable")

type storedSegment struct {
	encoded []byte
	time    time.Time // of the first upload
}

// fakeUploader stores the segments of one epoch, and permanently refuses whatever contradicts them.
type fakeUploader struct {
	isDown   atomic.Bool
	mutex    sync.Mutex
	epoch    api.Epoch
	segments map[uint64]storedSegment // by sequence number
	report   api.AgentReport          // of the last upload that arrived
}

func (u *fakeUploader) Upload(_ context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	outcomes := make([]api.Outcome, len(segments))
	if u.isDown.Load() {
		return outcomes, errUnreachable
	}
	u.report = report
	if u.segments == nil {
		u.epoch, u.segments = epoch, map[uint64]storedSegment{}
	}
	for index, encoded := range segments {
		header, err := segment.ParseHeader(encoded)
		stored, found := u.segments[header.Sequence]
		if err != nil || epoch != u.epoch || found && !bytes.Equal(stored.encoded, encoded) {
			return outcomes, input.Errorf("segment %+v of epoch %+v contradicts an earlier upload", header, epoch)
		}
		outcomes[index] = api.Stored
		if !found {
			u.segments[header.Sequence] = storedSegment{encoded, time.Now()}
		}
	}
	return outcomes, nil
}

func (u *fakeUploader) GetClusterTime() timeline.Range { return timeline.Range{} }

// fakeTap delivers each packet when its time has passed.
type fakeTap struct {
	packets []capture.Packet
	filter  atomic.Pointer[capture.Filter]
}

func (f *fakeTap) ReadBatch() (batch capture.Batch, err error) {
	time.Sleep(50 * time.Millisecond)
	for batch.Watermark = time.Now().UnixNano(); len(f.packets) > 0 && f.packets[0].Time < batch.Watermark; f.packets = f.packets[1:] {
		batch.Packets = append(batch.Packets, f.packets[0])
	}
	return batch, nil
}

func (f *fakeTap) SetFilter(filter capture.Filter) error {
	f.filter.Store(&filter)
	return nil
}
func (f *fakeTap) Close() error { return nil }

// liveFixture runs agents on one spool directory, in the virtual time of synctest.
type liveFixture struct {
	t           *testing.T
	directory   string
	traffic     []capture.Packet
	uploader    *fakeUploader
	replacement Uploader // of uploader, unless nil
	spoolSize   int64
	uploadRate  int
}

// emptyPools discards the pooled zstd coders, whose channels must not enter or leave a synctest bubble.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

func runLiveTest(t *testing.T, body func(*testing.T, *liveFixture)) {
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		f := &liveFixture{
			t:         t,
			directory: t.TempDir(),
			traffic:   capturetest.GenerateTraffic(t, 12000, 200),
			uploader:  &fakeUploader{},
			spoolSize: 1 << 20,
		}
		for index := range f.traffic {
			f.traffic[index].Time += time.Now().UnixNano() - startTime
		}
		body(t, f)
	})
}

// runAgent runs an agent for as long as script runs.
func (f *liveFixture) runAgent(script func()) error {
	directory, err := spool.LockDirectory(f.directory)
	requireNoError(f.t, err)
	defer directory.Close()
	segments, err := spool.Open(directory, spool.Options{Host: "a", MaxSize: f.spoolSize})
	requireNoError(f.t, err)
	defer segments.Close()
	ctx, stop := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func() {
		result <- Capture(ctx, CaptureConfig{
			Config:       Config{Host: "a", Uploader: cmp.Or(f.replacement, Uploader(f.uploader)), UploadRate: f.uploadRate},
			Tap:          &fakeTap{packets: f.traffic},
			Spool:        segments,
			FlushTimeout: time.Second,
		})
	}()
	script()
	stop()
	return <-result
}

func (f *liveFixture) simulateOutage(duration time.Duration) {
	f.uploader.isDown.Store(true)
	time.Sleep(duration)
	f.uploader.isDown.Store(false)
}

// verifyUploads checks that the segments are adjacent up to end, and that each covered one holds all
// traffic of its range. It returns the uncovered ones.
func (f *liveFixture) verifyUploads(end time.Time) (uncovered []segment.Header) {
	f.t.Helper()
	position := f.uploader.epoch.Start
	for index, sequence := range slices.Sorted(maps.Keys(f.uploader.segments)) {
		header, packets, err := segment.Decode(f.uploader.segments[sequence].encoded)
		if err != nil || sequence != uint64(index) || header.Range.Start != position {
			f.t.Fatalf("segment %d is %+v with error %v, expected the start %d", index, header, err, position)
		}
		position = header.Range.End
		if header.Uncovered {
			uncovered = append(uncovered, header)
		} else {
			capturetest.RequireEqualFrames(f.t, packets, selectPackets(f.traffic, header.Range))
		}
	}
	if position < end.UnixNano() {
		f.t.Fatalf("coverage ends at %s, expected at least %s", formatTime(position), end)
	}
	return uncovered
}

func TestRestartResendsSpoolAndRecordsDowntime(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		start := time.Now()
		requireNoError(t, f.runAgent(func() {
			time.Sleep(2 * time.Second)
			f.uploader.isDown.Store(true)
			time.Sleep(3 * time.Second)
		}))
		f.simulateOutage(10 * time.Second)
		restart := time.Now()
		requireNoError(t, f.runAgent(func() { time.Sleep(time.Second) }))
		downtime := timeline.Range{Start: start.Add(5 * time.Second).UnixNano(), End: restart.UnixNano()}
		uncovered := f.verifyUploads(restart.Add(time.Second))
		if len(uncovered) != 1 || uncovered[0].Range.Intersect(downtime) != uncovered[0].Range {
			t.Errorf("uncovered segments are %+v, expected one within %v", uncovered, downtime)
		}
	})
}

func TestFullSpoolKeepsOldSegmentsAndRecordsTheRest(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		start := time.Now()
		f.spoolSize = 32 << 10
		requireNoError(t, f.runAgent(func() {
			f.simulateOutage(20 * time.Second)
			time.Sleep(3 * time.Second)
		}))
		uncovered := f.verifyUploads(start.Add(23 * time.Second))
		if len(uncovered) != 1 || uncovered[0].Sequence == 0 ||
			int(uncovered[0].DropCount) != len(selectPackets(f.traffic, uncovered[0].Range)) {
			t.Errorf("uncovered segments are %+v, expected one that counts its packets", uncovered)
		}
	})
}

func TestDropsOfAnOutageAreReportedOnceAfterARestart(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		f.spoolSize = 32 << 10
		f.uploader.isDown.Store(true)
		requireNoError(t, f.runAgent(func() { time.Sleep(20 * time.Second) }))
		f.uploader.isDown.Store(false)
		f.traffic, f.spoolSize = nil, 1<<20
		requireNoError(t, f.runAgent(func() { time.Sleep(3 * time.Second) }))
		firstCount := f.uploader.report.DropCount
		requireNoError(t, f.runAgent(func() { time.Sleep(3 * time.Second) }))
		if secondCount := f.uploader.report.DropCount; firstCount < 1000 || secondCount != 0 {
			t.Errorf("the next processes report %d and %d drops, expected over 1000 and 0", firstCount, secondCount)
		}
	})
}

func TestLiveSegmentsPrecedeBacklogWithinRateLimit(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		recovery := time.Now().Add(15 * time.Second)
		f.uploadRate = 25_000
		requireNoError(t, f.runAgent(func() {
			f.simulateOutage(15 * time.Second)
			time.Sleep(15 * time.Second)
		}))
		if uncovered := f.verifyUploads(recovery.Add(15 * time.Second)); len(uncovered) > 0 {
			t.Errorf("segments %+v are uncovered", uncovered)
		}
		earlySize := 0
		for _, stored := range f.uploader.segments {
			header, _ := segment.ParseHeader(stored.encoded)
			if end := time.Unix(0, header.Range.End); end.After(recovery) && stored.time.Sub(end) > 750*time.Millisecond {
				t.Errorf("live segment %d waited %s of virtual time", header.Sequence, stored.time.Sub(end))
			}
			if stored.time.Sub(recovery) < 2*time.Second {
				earlySize += len(stored.encoded)
			}
		}
		if limit := 3 * f.uploadRate; earlySize > limit {
			t.Errorf("%d bytes were uploaded in 2 s, above the limit of %d with the burst", earlySize, limit)
		}
	})
}

func TestLostSpoolStartsNewEpochAndPermanentRefusalStopsAgent(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		requireNoError(t, f.runAgent(func() { time.Sleep(time.Second) }))
		f.directory = t.TempDir()
		if err := f.runAgent(func() { time.Sleep(2 * time.Second) }); !api.IsPermanent(err) {
			t.Fatalf("error is %v, expected the uploader's refusal of a second epoch", err)
		}
		f.uploader = &fakeUploader{}
		restart := time.Now()
		requireNoError(t, f.runAgent(func() { time.Sleep(time.Second) }))
		f.verifyUploads(restart)
		if f.uploader.epoch.Start >= restart.UnixNano() {
			t.Error("the refused segments did not stay in the spool")
		}
	})
}

func TestUploadsAreExcludedBeforeTheyConnect(t *testing.T) {
	tap := &fakeTap{}
	var filterAtRequest atomic.Pointer[capture.Filter]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		filterAtRequest.Store(tap.filter.Load())
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	uploader, err := api.NewUploader([]string{address}, nil)
	requireNoError(t, err)
	defer uploader.Close()
	_, _ = uploader.Upload((&uploadExcluder{tap: tap, logger: slog.Default()}).traceConnections(t.Context()), api.Epoch{}, nil, api.AgentReport{})
	filter := filterAtRequest.Load()
	if filter == nil || !slices.Equal(filter.Excluded, []netip.AddrPort{netip.MustParseAddrPort(address)}) {
		t.Errorf("filter is %+v, expected it to exclude %s", filter, address)
	}
}
