package agent

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

func TestOverflowOfOneRingKeepsEarlierPacketsOfAnother(t *testing.T) {
	traffic := capturetest.GenerateTraffic(t, 1000, 200)
	overflow := timeline.Range{Start: startTime + 2000*millisecond, End: startTime + 3000*millisecond}
	s := newSealer(startTime)
	s.addBatch(capture.Batch{Watermark: startTime, Drop: capture.Drop{Range: overflow, Count: 5}}, 0)
	s.addBatch(capture.Batch{Packets: traffic, Watermark: startTime + 10_000*millisecond}, 0)
	var uncovered []timeline.Range
	for _, sealed := range s.takePendingSegments() {
		if sealed.Uncovered {
			uncovered = append(uncovered, sealed.Range)
		} else {
			capturetest.RequireEqualFrames(t, sealed.packets, selectPackets(traffic, sealed.Range))
		}
	}
	if len(uncovered) != 1 || uncovered[0] != overflow {
		t.Errorf("uncovered ranges are %v, expected %v", uncovered, overflow)
	}
}

func TestEveryPartOfASplitSegmentHasADropCount(t *testing.T) {
	whole := pendingSegment{Header: segment.Header{Range: timeline.Range{End: 100}, DropCount: 9}}
	for index := range int64(20) {
		whole.packets = append(whole.packets, capture.Packet{Time: index, Data: make([]byte, segment.MaxDecodedSize/8)})
	}
	parts, err := splitSegment(whole)
	requireNoError(t, err)
	if len(parts) != 3 || parts[0].DropCount != 9 || parts[1].DropCount != 1 || parts[2].DropCount != 1 {
		t.Errorf("got %d parts, of which the last has the drop count %d, expected the counts 9, 1 and 1", len(parts), parts[len(parts)-1].DropCount)
	}
}

func TestSealerBoundsItsMemoryWhileAQuietRingHoldsTheWatermark(t *testing.T) {
	const packetCount = 100
	data := make([]byte, 1<<20)
	s := newSealer(startTime)
	for index := range int64(packetCount) {
		s.addBatch(capture.Batch{Packets: []capture.Packet{{Time: startTime + index*millisecond, Data: data}}, Watermark: startTime}, 0)
	}
	if s.size > 3*maxUnsealedSize {
		t.Errorf("%d MiB are unsealed", s.size>>20)
	}
	s.addBatch(capture.Batch{Watermark: startTime + 1000*millisecond}, 0)
	total := 0
	for _, sealed := range s.takePendingSegments() {
		total += len(sealed.packets) + int(sealed.DropCount)
	}
	if total != packetCount {
		t.Errorf("%d packets are stored or counted as dropped, expected %d", total, packetCount)
	}
}
