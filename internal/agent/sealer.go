package agent

import (
	"math"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

const (
	// sealDelay is how far sealing lags the tap's watermark. It covers the time between a packet's
	// timestamp and its arrival in the ring, and a backward clock step of up to maxCoveredInterruption.
	sealDelay = int64(125 * time.Millisecond)
	// maxCoveredInterruption is the longest ring overflow or clock step that a covered segment reports.
	// A longer overflow becomes an uncovered segment, and captureClock removes a longer step.
	maxCoveredInterruption = capture.MaxCoveredInterruption
	// maxUnsealedSize is the size of the waiting packets at which the older half is sealed without sealDelay.
	maxUnsealedSize = 16 << 20
	// maxWaitingExcess is the further size at which packets are dropped, since another ring holds the watermark back.
	maxWaitingExcess = 16 << 20
)

// sealer is the state machine that cuts a tap's batches into adjacent segments. It performs no I/O.
type sealer struct {
	maxSize         int              // see maxUnsealedSize
	startTime       int64            // what the tap queued before it is outside the coverage, not dropped
	sealedEnd       int64            // the end of the last segment; only jumpTo decreases it
	watermark       int64            // the greatest of the tap's watermarks
	packets         []capture.Packet // unsealed; each Time >= sealedEnd
	size            int              // measurePackets(packets)
	drops           []capture.Drop   // each counts in the first segment that ends after its Start, and as 1 in the others that it overlaps
	overflows       []timeline.Range // merged; each becomes an uncovered segment once every ring has been read past it
	clockStep       int64            // goes to the next segment
	lateCount       uint64           // packets that arrived for sealed time; goes to the next segment
	pendingSegments []pendingSegment
}

func newSealer(start int64) *sealer {
	return &sealer{maxSize: maxUnsealedSize, startTime: start, sealedEnd: start}
}

// addTapBatch takes a batch with the tap's timestamps, and the clocks as read after the tap returned it.
func (s *sealer) addTapBatch(clock *captureClock, batch capture.Batch, reading clockReading, clusterTime timeline.Range) {
	step := clock.convertBatch(&batch, reading)
	s.addBatch(batch, step)
	if before, after, hasJumped := clock.followHostClock(clusterTime); hasJumped {
		s.jumpTo(before, after)
	}
}

// addBatch takes a batch in capture time, and the step of the host's clock since the previous one.
func (s *sealer) addBatch(batch capture.Batch, clockStep int64) {
	s.clockStep += clockStep
	if s.size < s.maxSize+maxWaitingExcess {
		s.copyPackets(batch.Packets)
	} else {
		s.dropPackets(batch.Packets)
	}
	if batch.Drop.Count > 0 {
		s.drops = append(s.drops, batch.Drop)
	}
	if batch.IsolatedDrop.Count > 0 {
		s.drops = append(s.drops, batch.IsolatedDrop)
	}
	if drop := batch.Drop; drop.Count > 0 && drop.End-drop.Start > maxCoveredInterruption {
		s.overflows = timeline.MergeRanges(append(s.overflows, drop.Range))
	}
	s.watermark = max(s.watermark, batch.Watermark)
	s.sealUntil(timeline.TileAt(s.watermark - sealDelay).Range().Start)
	if s.size > s.maxSize {
		s.sealUntil(min(s.findMedianTime(), s.watermark-int64(time.Millisecond)))
	}
}

// findMedianTime returns the time before which half of the unsealed bytes lie.
func (s *sealer) findMedianTime() int64 {
	capture.SortPackets(s.packets)
	return s.packets[countFittingPackets(s.packets, s.size/2)].Time + 1
}

// dropPackets counts packets as dropped in the range that they span.
func (s *sealer) dropPackets(packets []capture.Packet) {
	drop := capture.Drop{Count: uint64(len(packets))}
	for index := range packets {
		drop.Range = drop.Hull(timeline.Range{Start: packets[index].Time, End: packets[index].Time + 1})
	}
	if drop.Count > 0 {
		s.drops = append(s.drops, drop)
	}
}

// jumpTo seals the time before end, which all packets precede, and continues at start.
func (s *sealer) jumpTo(end, start int64) {
	s.overflows = timeline.SubtractRanges(s.overflows, []timeline.Range{{Start: end, End: math.MaxInt64}})
	s.sealUntil(end)
	for _, drop := range s.drops {
		s.lateCount += drop.Count
	}
	s.startTime = 0
	s.sealedEnd = start
	s.watermark = start
	s.drops = nil
}

// sealRemainder seals the part of the current tile that is known to be whole.
func (s *sealer) sealRemainder() { s.sealUntil(s.watermark - sealDelay) }

// takePendingSegments returns the segments sealed since the last call. They may exceed segment.MaxDecodedSize.
func (s *sealer) takePendingSegments() []pendingSegment {
	pendingSegments := s.pendingSegments
	s.pendingSegments = nil
	return pendingSegments
}

func (s *sealer) copyPackets(packets []capture.Packet) {
	dataSize := 0
	for index := range packets {
		dataSize += len(packets[index].Data)
	}
	buffer := make([]byte, 0, dataSize)
	for _, frame := range packets {
		if frame.Time < s.sealedEnd {
			if frame.Time >= s.startTime || s.sealedEnd > s.startTime {
				s.lateCount++
			}
			continue
		}
		buffer = append(buffer, frame.Data...)
		frame.Data = buffer[len(buffer)-len(frame.Data):]
		s.packets = append(s.packets, frame)
		s.size += segment.MeasurePacket(&frame)
	}
}

// sealUntil seals the time before end. An overflow that ends later waits, unless other rings fill the memory meanwhile.
func (s *sealer) sealUntil(end int64) {
	for len(s.overflows) > 0 && s.overflows[0].Start < end {
		overflow := s.overflows[0]
		s.coverUntil(overflow.Start)
		if overflow.End > end {
			if s.size > s.maxSize {
				s.skipUntil(end)
			}
			return
		}
		s.skipUntil(overflow.End)
		s.overflows = s.overflows[1:]
	}
	s.coverUntil(end)
}

// coverUntil seals the time before end as covered. A segment with packets or drops stays within one tile.
func (s *sealer) coverUntil(end int64) {
	if end > s.sealedEnd {
		capture.SortPackets(s.packets)
	}
	for s.sealedEnd < end {
		nextEvent := end
		if len(s.packets) > 0 {
			nextEvent = min(nextEvent, s.packets[0].Time)
		}
		for _, drop := range s.drops {
			nextEvent = min(nextEvent, drop.Start)
		}
		idleEnd := timeline.TileAt(nextEvent).Range().Start
		s.pendingSegments = append(s.pendingSegments, s.cutSegment(min(end, max(idleEnd, timeline.TileAt(s.sealedEnd).Range().End))))
	}
}

// skipUntil seals the time before end as uncovered, and counts its packets as dropped.
func (s *sealer) skipUntil(end int64) {
	if end > s.sealedEnd {
		capture.SortPackets(s.packets)
		skipped := s.cutSegment(end)
		skipped.Uncovered = true
		skipped.DropCount += uint64(len(skipped.packets))
		skipped.packets = nil
		s.pendingSegments = append(s.pendingSegments, skipped)
	}
}

// cutSegment removes and returns everything before end. s.packets must be sorted.
func (s *sealer) cutSegment(end int64) pendingSegment {
	count := sort.Search(len(s.packets), func(index int) bool { return s.packets[index].Time >= end })
	sealed := pendingSegment{
		Header:  segment.Header{Range: timeline.Range{Start: s.sealedEnd, End: end}, DropCount: s.lateCount, ClockStep: s.clockStep},
		packets: s.packets[:count:count],
	}
	for index := range s.drops {
		if drop := &s.drops[index]; drop.Start < end {
			sealed.DropCount, drop.Count = sealed.DropCount+drop.Count, 1
		}
	}
	s.drops = slices.DeleteFunc(s.drops, func(drop capture.Drop) bool { return drop.Start < end && drop.End <= end })
	// The two parts must not share an array, which would keep the data of both alive. The next tile probably has as many packets,
	// and one allocation then holds them.
	if rest := s.packets[count:]; count > 0 {
		s.packets = append(make([]capture.Packet, 0, len(rest)+count+count/4), rest...)
		clear(rest)
	} else {
		sealed.packets = nil
	}
	s.size -= measurePackets(sealed.packets)
	s.sealedEnd = end
	s.lateCount = 0
	s.clockStep = 0
	return sealed
}
