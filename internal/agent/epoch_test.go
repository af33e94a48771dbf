package agent

import (
	"context"
	"encoding/binary"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// scriptedTap returns one numbered packet per tile of a virtual clock, which steps by steps[number].
type scriptedTap struct {
	fakeTap
	reading     clockReading
	steps       map[int]int64
	packetCount int
	limit       int
	stop        func()
}

func (s *scriptedTap) ReadBatch() (capture.Batch, error) {
	s.reading.wall += timeline.TileLength + s.steps[s.packetCount]
	s.reading.monotonic += timeline.TileLength
	batch := capture.Batch{Watermark: s.reading.wall}
	if s.packetCount == s.limit {
		s.stop()
		return batch, nil
	}
	data := binary.LittleEndian.AppendUint32(nil, uint32(s.packetCount))
	batch.Packets = []capture.Packet{{Time: s.reading.wall, Data: data, Length: 4, LinkType: packet.LinkEthernet}}
	s.packetCount++
	return batch, nil
}

// The virtual clock never agrees with the collectors', so the agent follows each step.
func TestClusterAndArchiveHoldEveryPacketAfterFollowedJumps(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	requireNoError(t, err)
	defer uploader.Close()
	directory, err := spool.LockDirectory(t.TempDir())
	requireNoError(t, err)
	defer directory.Close()
	archive := directory.OpenArchive(1 << 20)
	tap := &scriptedTap{reading: clockReading{wall: startTime}, steps: map[int]int64{20: day, 40: -day, 100: -5 * second}}
	for _, limit := range []int{60, 150} { // the restart resends the newest spool file
		tap.limit = limit
		segments, err := spool.Open(directory, spool.Options{Host: "a", MaxSize: 8 << 20})
		requireNoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		tap.stop = stop
		requireNoError(t, Capture(ctx, CaptureConfig{
			Config: Config{Host: "a", Uploader: uploader}, Tap: tap, Spool: segments, Archive: archive,
			FlushTimeout: time.Minute, readClock: func() clockReading { return tap.reading },
		}))
		requireNoError(t, segments.Close())
	}
	paths, err := filepath.Glob(filepath.Join(archive.Path, "*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the archive holds %v (error %v), expected one epoch", paths, err)
	}
	recording, err := capture.OpenRecording(paths[0])
	requireNoError(t, err)
	defer recording.Close()
	readNumbers := func(source capture.Source, start int64) (numbers []uint32) {
		frames, err := capture.ReadFrames(t.Context(), source, "a", timeline.Range{Start: start, End: start + 600*second})
		requireNoError(t, err)
		for _, frame := range frames {
			numbers = append(numbers, binary.LittleEndian.Uint32(frame.Data))
		}
		return numbers
	}
	node := cluster.Nodes[0]
	requireNoError(t, node.SyncCatalog(t.Context()))
	archived := readNumbers(recording, startTime)
	numbers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(readNumbers(node, startTime),
		readNumbers(node, startTime+day), archived))))
	if len(numbers) != tap.limit || archived[0] < 100 || len(archived) > 22 {
		t.Errorf("kept the packets %v, of which %v in the archive; expected all %d, and only the repeated 5 s there",
			numbers, archived, tap.limit)
	}
	window, err := node.ReadWindow(t.Context(), "a", timeline.Range{Start: startTime - 60*second, End: startTime + 600*second})
	requireNoError(t, err)
	repeated := slices.DeleteFunc(window.Missing, func(missing timeline.Missing) bool { return missing.Reason != timeline.NotUnderstood })
	if len(repeated) == 0 || repeated[0].End-repeated[0].Start < 5*second {
		t.Errorf("repeated ranges are %v, expected the first to last 5 s", repeated)
	}
}
