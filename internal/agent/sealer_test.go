package agent

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

const (
	startTime   = capturetest.StartTime
	millisecond = int64(time.Millisecond)
)

var requireNoError = testutil.NoError

func selectPackets(packets []capture.Packet, span timeline.Range) []capture.Packet {
	selected := slices.DeleteFunc(slices.Clone(packets), func(frame capture.Packet) bool { return !span.Contains(frame.Time) })
	capture.SortPackets(selected)
	return selected
}

func TestShortOverflowIsCountedInItsOwnTile(t *testing.T) {
	tile := (timeline.TileAt(startTime) + 5).Range()
	s := newSealer(startTime)
	s.addBatch(capture.Batch{
		Watermark: startTime + 60e9,
		Drop:      capture.Drop{Range: timeline.Range{Start: tile.Start, End: tile.Start + millisecond}, Count: 9},
	}, 0)
	pendingSegments := s.takePendingSegments()
	if len(pendingSegments) != 3 || pendingSegments[1].Header != (segment.Header{Range: tile, DropCount: 9}) {
		t.Errorf("segments are %+v, expected 9 drops in %v between two idle ranges", pendingSegments, tile)
	}
}

func TestEveryTileThatMayLackAPacketHasADropCount(t *testing.T) {
	boundary := (timeline.TileAt(startTime) + 5).Range().Start
	drop := capture.Drop{Range: timeline.Range{Start: boundary - millisecond, End: boundary + millisecond}, Count: 9}
	for _, batch := range []capture.Batch{{Drop: drop}, {IsolatedDrop: drop}} {
		s := newSealer(startTime)
		batch.Watermark = startTime + 60e9
		s.addBatch(batch, 0)
		var counts []uint64
		for _, sealed := range s.takePendingSegments() {
			counts = append(counts, sealed.DropCount)
		}
		if expected := []uint64{0, 9, 1, 0}; !slices.Equal(counts, expected) {
			t.Errorf("batch %+v gives drop counts %v, expected %v", batch, counts, expected)
		}
	}
}

func TestSealerBoundsUnsealedBytes(t *testing.T) {
	data := make([]byte, 1<<20)
	s := newSealer(startTime)
	for index := range int64(40) {
		time := startTime + index*millisecond
		s.addBatch(capture.Batch{Packets: []capture.Packet{{Time: time, Data: data}}, Watermark: time}, 0)
		if s.size > maxUnsealedSize {
			t.Fatalf("%d bytes are unsealed", s.size)
		}
	}
}

func TestSplitSegmentKeepsEqualTimesTogether(t *testing.T) {
	whole := pendingSegment{Header: segment.Header{Host: "a", Range: timeline.Range{End: 100}}}
	data := make([]byte, segment.MaxDecodedSize/8)
	for index := range int64(30) {
		whole.packets = append(whole.packets, capture.Packet{Time: index / 3, Data: data})
	}
	parts, err := splitSegment(whole)
	requireNoError(t, err)
	for _, part := range parts {
		capturetest.RequireEqualFrames(t, part.packets, selectPackets(whole.packets, part.Range))
		_, err := segment.Encode(part.Header, part.packets)
		requireNoError(t, err)
	}
	if len(parts) != 5 || parts[4].Range.End != 100 {
		t.Errorf("got %d parts, expected 5 that end at 100", len(parts))
	}
	whole.packets = slices.Repeat(whole.packets[:1], 8)
	if _, err := splitSegment(whole); err == nil {
		t.Error("packets of one timestamp above MaxDecodedSize gave no error")
	}
}
