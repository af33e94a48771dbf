package agent

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

// uploaderFunc is an Uploader that gives every segment of a call one outcome.
type uploaderFunc func(segments [][]byte, report api.AgentReport) (api.Outcome, error)

func (f uploaderFunc) Upload(_ context.Context, _ api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	outcome, err := f(segments, report)
	return slices.Repeat([]api.Outcome{outcome}, len(segments)), err
}

func (uploaderFunc) GetClusterTime() timeline.Range { return timeline.Range{} }

// runWithArchive runs an agent for duration, and returns what its archive holds.
func (f *liveFixture) runWithArchive(uploader Uploader, duration time.Duration) *capture.Recording {
	directory, err := spool.LockDirectory(f.directory)
	requireNoError(f.t, err)
	defer directory.Close()
	segments, err := spool.Open(directory, spool.Options{Host: "a", MaxSize: f.spoolSize})
	requireNoError(f.t, err)
	defer segments.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	archive := directory.OpenArchive(1 << 30)
	requireNoError(f.t, Capture(ctx, CaptureConfig{
		Config: Config{Host: "a", Uploader: uploader}, Tap: &fakeTap{packets: slices.Clone(f.traffic)}, Spool: segments, Archive: archive,
	}))
	recording, err := capture.OpenRecording(archive.Path)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { recording.Close() })
	return recording
}

func TestRejectedSegmentsSurviveATransientArchiveError(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		span := timeline.Range{Start: f.traffic[0].Time, End: f.traffic[1000].Time}
		obstacle := filepath.Join(f.directory, "rejected")
		requireNoError(t, os.WriteFile(obstacle, nil, 0o600))
		time.AfterFunc(3*time.Second, func() { os.Remove(obstacle) })
		recording := f.runWithArchive(uploaderFunc(func([][]byte, api.AgentReport) (api.Outcome, error) { return api.NotOwned, nil }), 20*time.Second)
		frames, err := capture.ReadFrames(t.Context(), recording, "a", span)
		requireNoError(t, err)
		capturetest.RequireEqualFrames(t, frames, selectPackets(f.traffic, span))
	})
}

func TestStandbyKeepsItsNewestSegmentsForTheTakeover(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		f.spoolSize = 256 << 10
		death := time.Now().Add(30 * time.Second)
		var hasTimeOfDeath atomic.Bool
		f.runWithArchive(uploaderFunc(func(segments [][]byte, report api.AgentReport) (api.Outcome, error) {
			if time.Since(death) < 2*time.Second {
				if last, _ := segment.ParseHeader(segments[len(segments)-1]); report.NeedsSpace && last.Range.End <= death.UnixNano() {
					return api.NotOwned, nil
				}
				return api.Pending, api.Errorf(http.StatusConflict, "another agent is uploading")
			}
			for _, encoded := range segments {
				if header, _ := segment.ParseHeader(encoded); header.Range.Contains(death.UnixNano()) && !header.Uncovered {
					hasTimeOfDeath.Store(true)
				}
			}
			return api.Stored, nil
		}), 40*time.Second)
		if !hasTimeOfDeath.Load() {
			t.Error("the time of the first agent's death is not covered")
		}
	})
}

func TestFullSpoolKeepsItsBacklogWhileAnotherEpochUploads(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		f.spoolSize = 256 << 10
		importEnd := time.Now().Add(30 * time.Second)
		var hasFirstPacket atomic.Bool
		f.runWithArchive(uploaderFunc(func(segments [][]byte, _ api.AgentReport) (api.Outcome, error) {
			if time.Now().Before(importEnd) {
				return api.Pending, api.Errorf(http.StatusConflict, "another agent is uploading")
			}
			for _, encoded := range segments {
				if header, _ := segment.ParseHeader(encoded); header.Range.Contains(f.traffic[0].Time) && !header.Uncovered {
					hasFirstPacket.Store(true)
					return api.Stored, nil
				}
			}
			return api.NotOwned, nil
		}), 40*time.Second)
		if !hasFirstPacket.Load() {
			t.Error("the oldest segment was not sent again after the import")
		}
	})
}

func TestImportDoesNotCoverTheFuture(t *testing.T) {
	frames, now := capturetest.GenerateTraffic(t, 100, 100), time.Now()
	for index := range frames {
		frames[index].Time += now.Add(-time.Minute).UnixNano() - startTime
	}
	frames[99].Time += int64(10 * time.Hour)
	recording, err := capture.OpenRecording(capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcap"), capturetest.EncodePcap(t, frames)))
	requireNoError(t, err)
	defer recording.Close()
	var packetCount atomic.Uint32
	requireNoError(t, Import(t.Context(), recording, ImportConfig{Config: Config{Host: "a", Uploader: uploaderFunc(func(segments [][]byte, report api.AgentReport) (api.Outcome, error) {
		for _, encoded := range segments {
			header, _ := segment.ParseHeader(encoded)
			if packetCount.Add(header.PacketCount); !header.Uncovered && header.Range.Contains(now.Add(time.Hour).UnixNano()) {
				t.Errorf("the range %v is covered, but has yet to pass", header.Range)
			}
		}
		return api.Stored, nil
	})}}))
	if packetCount.Load() != 100 {
		t.Errorf("%d packets were uploaded, expected 100", packetCount.Load())
	}
}
