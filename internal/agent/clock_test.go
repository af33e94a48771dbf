package agent

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

const (
	second = int64(time.Second)
	day    = int64(24 * time.Hour)
)

// tapSimulation feeds a sealer. Each packet holds its true time, which is startTime plus monotonic time.
type tapSimulation struct {
	reading       clockReading
	clusterOffset int64 // of the collectors' clock from the true time
	clock         *captureClock
	sealer        *sealer
	ring          []capture.Batch
	sent          []capture.Packet // with the host's timestamps
}

func newTapSimulation(hostOffset int64) *tapSimulation {
	reading := clockReading{wall: startTime + hostOffset}
	return &tapSimulation{reading: reading, clock: startCaptureClock(reading, 0), sealer: newSealer(reading.wall)}
}

func (s *tapSimulation) advanceTime(duration int64) {
	s.reading.wall, s.reading.monotonic = s.reading.wall+duration, s.reading.monotonic+duration
}

func (s *tapSimulation) sendPacket(age int64) capture.Packet {
	frame := capture.Packet{
		Time: s.reading.wall - age,
		Data: binary.LittleEndian.AppendUint64(nil, uint64(startTime+s.reading.monotonic-age)),
	}
	s.sent = append(s.sent, frame)
	frame.Data = bytes.Clone(frame.Data)
	return frame
}

func getTrueTime(frame capture.Packet) int64 { return int64(binary.LittleEndian.Uint64(frame.Data)) }

// fillBlock adds 100 ms of packets to the ring, and steps the host's clock in their middle.
func (s *tapSimulation) fillBlock(step int64) {
	var batch capture.Batch
	for index := range 10 {
		s.advanceTime(10 * millisecond)
		if index == 5 {
			s.reading.wall += step
		}
		batch.Packets = append(batch.Packets, s.sendPacket(0))
	}
	batch.Watermark = s.reading.wall
	s.ring = append(s.ring, batch)
}

func (s *tapSimulation) drainRing() {
	clusterTime := startTime + s.reading.monotonic + s.clusterOffset
	for _, batch := range s.ring {
		batch.Watermark = min(batch.Watermark, s.reading.wall)
		s.sealer.addTapBatch(s.clock, batch, s.reading, timeline.Range{Start: clusterTime, End: clusterTime + millisecond})
		for _, frame := range batch.Packets {
			clear(frame.Data) // the ring is reused
		}
	}
	s.ring = nil
}

func (s *tapSimulation) runFor(duration int64) {
	for range duration / (100 * millisecond) {
		s.fillBlock(0)
		s.drainRing()
	}
}

func (s *tapSimulation) collectPendingSegments() []pendingSegment {
	s.advanceTime(60 * second)
	s.ring = append(s.ring, capture.Batch{Watermark: s.reading.wall})
	s.drainRing()
	return s.sealer.takePendingSegments()
}

func TestCoveredSegmentsHoldEveryPacketOfTheirRange(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTapSimulation(0)
		expectedStep := int64(0)
		for range 400 {
			s.advanceTime(50 * millisecond)
			batch := capture.Batch{Watermark: s.reading.wall}
			for range random.IntN(4) {
				batch.Packets = append(batch.Packets, s.sendPacket(1+random.Int64N(40*millisecond)))
			}
			switch random.IntN(100) {
			case 0:
				s.advanceTime(int64(time.Hour))
			case 1:
				s.sendPacket(-500 * millisecond)
				batch.Drop = capture.Drop{Range: timeline.Range{Start: s.reading.wall, End: s.reading.wall + 900*millisecond}, Count: 1}
				s.advanceTime(900 * millisecond)
			case 2, 3:
				step := []int64{-30, 30}[random.IntN(2)] * millisecond
				s.reading.wall, expectedStep = s.reading.wall+step, expectedStep+step
				batch.Packets = append(batch.Packets, s.sendPacket(1))
				batch.Watermark = s.reading.wall
			}
			s.ring = append(s.ring, batch)
			s.drainRing()
		}
		pendingSegments := s.collectPendingSegments()
		end := startTime
		keptCount := 0
		dropCount := 0
		totalStep := int64(0)
		for _, sealed := range pendingSegments {
			crossesTile := sealed.Range.End > timeline.TileAt(sealed.Range.Start).Range().End
			if sealed.Range.Start != end || sealed.Range.IsEmpty() || len(sealed.packets) > 0 && (crossesTile || sealed.Uncovered) {
				t.Fatalf("seed %d: segment %+v with %d packets follows the end %d", seed, sealed.Header, len(sealed.packets), end)
			}
			if !sealed.Uncovered {
				capturetest.RequireEqualFrames(t, sealed.packets, selectPackets(s.sent, sealed.Range))
			}
			end = sealed.Range.End
			keptCount += len(sealed.packets)
			dropCount += int(sealed.DropCount)
			totalStep += sealed.ClockStep
		}
		if keptCount+dropCount != len(s.sent) || keptCount < len(s.sent)*9/10 || totalStep != expectedStep || len(pendingSegments) > 400 {
			t.Errorf("seed %d: %d segments keep %d and drop %d of %d packets, with steps of %d for %d",
				seed, len(pendingSegments), keptCount, dropCount, len(s.sent), totalStep, expectedStep)
		}
	}
}

func TestLargeClockStepsLoseNoPacket(t *testing.T) {
	for _, test := range []struct {
		name          string
		hostOffset    int64
		steps         []int64
		isSiteWide    bool    // the collectors' clock steps too
		expectedJumps []int64 // between segments
	}{
		{name: "wrong jump ahead", steps: []int64{day, -day}},
		{name: "wrong jump back", steps: []int64{-day, day + 3*millisecond}},
		{name: "short step back", steps: []int64{-900 * millisecond}},
		{name: "late clock corrected", hostOffset: -day, steps: []int64{day}, expectedJumps: []int64{day}},
		{name: "slightly early clock corrected", hostOffset: 1900 * millisecond, steps: []int64{-1900 * millisecond}},
		{name: "early clock corrected", hostOffset: 20 * second, steps: []int64{-20 * second}, expectedJumps: []int64{-20 * second}},
		{name: "site-wide jump", steps: []int64{day, -day}, isSiteWide: true, expectedJumps: []int64{day, -day}},
	} {
		for _, pausedBlockCount := range []int{0, 30} {
			s := newTapSimulation(test.hostOffset)
			s.runFor(30 * second)
			for _, step := range test.steps {
				for _, step := range slices.Insert(make([]int64, pausedBlockCount), pausedBlockCount/2, step) {
					s.fillBlock(step)
				}
				if test.isSiteWide {
					s.clusterOffset += step
				}
				s.runFor(30 * second)
			}
			var jumps []int64
			var kept []capture.Packet
			end := startTime + test.hostOffset
			for _, sealed := range s.collectPendingSegments() {
				if sealed.Range.Start != end {
					jumps = append(jumps, sealed.Range.Start-end)
				}
				capturetest.RequireEqualFrames(t, sealed.packets, selectPackets(sealed.packets, sealed.Range))
				end = sealed.Range.End
				kept = append(kept, sealed.packets...)
			}
			if !slices.EqualFunc(kept, s.sent, func(a, b capture.Packet) bool { return bytes.Equal(a.Data, b.Data) }) ||
				!slices.Equal(jumps, test.expectedJumps) {
				t.Fatalf("%s, %d paused blocks: kept %d of %d packets or reordered them, with the jumps %v",
					test.name, pausedBlockCount, len(kept), len(s.sent), jumps)
			}
			if last := len(kept) - 1; kept[last].Time != s.sent[last].Time {
				t.Errorf("%s: the last packet is %d ns from the host's clock", test.name, kept[last].Time-s.sent[last].Time)
			}
			if len(test.steps) == 2 && !test.isSiteWide && slices.ContainsFunc(kept, func(frame capture.Packet) bool {
				return time.Duration(frame.Time-getTrueTime(frame)).Abs() > 3*time.Millisecond
			}) {
				t.Errorf("%s: a packet has the wrong clock's time", test.name)
			}
		}
	}
}

func TestRestartShortlyBeforeTheSpoolEndContinuesAfterIt(t *testing.T) {
	reading := clockReading{wall: startTime}
	if start := startCaptureClock(reading, startTime+second).getTime(); start <= startTime+second {
		t.Errorf("capture starts %d ns before the end of the spool", startTime+second-start)
	}
}

func TestTimestampsAheadOfTheHostClockAreKept(t *testing.T) {
	s := newTapSimulation(0)
	s.ring = append(s.ring, capture.Batch{Packets: []capture.Packet{s.sendPacket(-400 * millisecond)}, Watermark: s.reading.wall})
	s.drainRing()
	capturetest.RequireEqualFrames(t, s.sealer.packets, s.sent)
}
