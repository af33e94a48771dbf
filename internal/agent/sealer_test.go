package agent

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/capture"
	"kilntrace/internal/capture/capturetest"
	"kilntrace/internal/segment"
	"kilntrace/internal/timeline"
)

const (
	startTime   = capturetest.StartTime
	millisecond = int64(time.Millisecond)
)

var requireNoError = capturetest.RequireNoError

func selectPackets(packets []capture.Packet, span timeline.Range) []capture.Packet {
	selected := slices.DeleteFunc(slices.Clone(packets), func(frame capture.Packet) bool { return !span.Contains(frame.Time) })
	capture.SortPackets(selected)
	return selected
}

// simulateTap feeds a sealer with reordered packets, pauses, long ring overflows and clock steps.
// It returns the drafts, every packet that was on the wire, and the sum of the steps.
func simulateTap(random *rand.Rand) (drafts []draft, sent []capture.Packet, totalStep int64) {
	clock := clockReading{wall: startTime}
	s := newSealer(startTime, clock)
	advance := func(duration int64) { clock.wall, clock.monotonic = clock.wall+duration, clock.monotonic+duration }
	for range 400 {
		advance(50 * millisecond)
		batch := capture.Batch{Watermark: clock.wall}
		addPacket := func(time int64) capture.Packet {
			sent = append(sent, capture.Packet{Time: time, Data: []byte{byte(len(sent))}})
			return capture.Packet{Time: time, Data: bytes.Clone(sent[len(sent)-1].Data)}
		}
		for range random.IntN(4) {
			batch.Packets = append(batch.Packets, addPacket(clock.wall-1-random.Int64N(40*millisecond)))
		}
		switch random.IntN(100) {
		case 0:
			advance(int64(time.Hour))
		case 1:
			addPacket(clock.wall + 500*millisecond)
			batch.Drop = capture.Drop{Range: timeline.Range{Start: clock.wall, End: clock.wall + 900*millisecond}, Count: 1}
			advance(900 * millisecond)
		case 2, 3:
			step := []int64{-900, -30, 30, 900, 1e8}[random.IntN(5)] * millisecond
			clock.wall, totalStep = clock.wall+step, totalStep+step
			batch.Packets, batch.Watermark = append(batch.Packets, addPacket(clock.wall-1)), clock.wall
		}
		s.addBatch(batch, clock)
		for _, frame := range batch.Packets {
			clear(frame.Data) // the ring is reused
		}
	}
	advance(int64(time.Minute))
	s.addBatch(capture.Batch{Watermark: clock.wall}, clock)
	return s.takeDrafts(), sent, totalStep
}

func TestCoveredDraftsHoldEveryPacketOfTheirRange(t *testing.T) {
	for seed := range uint64(30) {
		drafts, sent, expectedStep := simulateTap(rand.New(rand.NewPCG(seed, 0)))
		end, keptCount, dropCount, totalStep := startTime, 0, 0, int64(0)
		for _, sealed := range drafts {
			crossesTile := sealed.Range.End > timeline.TileAt(sealed.Range.Start).Range().End
			if sealed.Range.Start != end || sealed.Range.IsEmpty() || len(sealed.packets) > 0 && (crossesTile || sealed.Uncovered) {
				t.Fatalf("seed %d: draft %+v with %d packets follows the end %d", seed, sealed.Header, len(sealed.packets), end)
			}
			// A long backward step repeats sealed times, and its packets count as dropped.
			if expected := selectPackets(sent, sealed.Range); !sealed.Uncovered && !isRepeatedTime(drafts, sealed.Range) {
				capturetest.RequireEqualFrames(t, sealed.packets, expected)
			}
			end, keptCount, dropCount, totalStep = sealed.Range.End, keptCount+len(sealed.packets), dropCount+int(sealed.DropCount), totalStep+sealed.ClockStep
		}
		if keptCount+dropCount != len(sent) || keptCount < len(sent)/2 || totalStep != expectedStep || len(drafts) > 400 {
			t.Errorf("seed %d: %d drafts keep %d and drop %d of %d packets, with steps of %d for %d", seed, len(drafts), keptCount, dropCount, len(sent), totalStep, expectedStep)
		}
	}
}

func isRepeatedTime(drafts []draft, span timeline.Range) bool {
	return slices.ContainsFunc(drafts, func(other draft) bool {
		return other.ClockStep < -maxCoveredInterruption && span.Overlaps(timeline.Range{Start: other.Range.Start + 3*other.ClockStep, End: other.Range.Start})
	})
}

func TestShortOverflowIsCountedInItsOwnTile(t *testing.T) {
	clock, tile := clockReading{wall: startTime}, (timeline.TileAt(startTime) + 5).Range()
	s := newSealer(startTime, clock)
	s.addBatch(capture.Batch{Watermark: startTime + 60e9, Drop: capture.Drop{Range: timeline.Range{Start: tile.Start, End: tile.Start + millisecond}, Count: 9}}, clock)
	if drafts := s.takeDrafts(); len(drafts) != 3 || drafts[1].Header != (segment.Header{Range: tile, DropCount: 9}) {
		t.Errorf("drafts are %+v, expected 9 drops in %v between two idle ranges", drafts, tile)
	}
}

func TestEveryTileThatMayLackAPacketHasADropCount(t *testing.T) {
	clock, boundary := clockReading{wall: startTime}, (timeline.TileAt(startTime) + 5).Range().Start
	drop := capture.Drop{Range: timeline.Range{Start: boundary - millisecond, End: boundary + millisecond}, Count: 9}
	for _, batch := range []capture.Batch{{Drop: drop}, {IsolatedDrop: drop}} {
		s := newSealer(startTime, clock)
		batch.Watermark = startTime + 60e9
		s.addBatch(batch, clock)
		var counts []uint64
		for _, sealed := range s.takeDrafts() {
			counts = append(counts, sealed.DropCount)
		}
		if expected := []uint64{0, 9, 1, 0}; !slices.Equal(counts, expected) {
			t.Errorf("batch %+v gives drop counts %v, expected %v", batch, counts, expected)
		}
	}
}

func TestSealerBoundsUnsealedBytes(t *testing.T) {
	clock, data := clockReading{wall: startTime}, make([]byte, 1<<20)
	s := newSealer(startTime, clock)
	for index := range int64(40) {
		time := startTime + index*millisecond
		if s.addBatch(capture.Batch{Packets: []capture.Packet{{Time: time, Data: data}}, Watermark: time}, clock); s.size > maxUnsealedSize {
			t.Fatalf("%d bytes are unsealed", s.size)
		}
	}
}

func TestSplitDraftKeepsEqualTimesTogether(t *testing.T) {
	whole, data := draft{Header: segment.Header{Host: "a", Range: timeline.Range{End: 100}}}, make([]byte, segment.MaxDecodedSize/8)
	for index := range int64(30) {
		whole.packets = append(whole.packets, capture.Packet{Time: index / 3, Data: data})
	}
	parts, err := splitDraft(whole)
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
	if _, err := splitDraft(whole); err == nil {
		t.Error("packets of one timestamp above MaxDecodedSize gave no error")
	}
}
