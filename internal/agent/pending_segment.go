package agent

import (
	"fmt"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// pendingSegment is a sealed segment that has no host, epoch or sequence number yet, and is not yet encoded.
type pendingSegment struct {
	segment.Header
	packets []capture.Packet // sorted by time
}

// splitSegment divides whole into adjacent segments within segment.MaxDecodedSize. The first one keeps the
// drop count and the clock step.
func splitSegment(whole pendingSegment) ([]pendingSegment, error) {
	var parts []pendingSegment
	for {
		count := countFittingPackets(whole.packets)
		if count == len(whole.packets) {
			return append(parts, whole), nil
		}
		// A segment holds every packet of its range, so packets with equal times stay together.
		splitTime := whole.packets[count].Time
		for count > 0 && whole.packets[count-1].Time == splitTime {
			count--
		}
		if count == 0 {
			return nil, fmt.Errorf("the packets with timestamp %s exceed the limit of %d bytes for one timestamp",
				formatTime(splitTime), segment.MaxDecodedSize)
		}
		part := pendingSegment{whole.Header, whole.packets[:count]}
		part.Range.End = splitTime
		parts = append(parts, part)
		whole.Range.Start = splitTime
		whole.DropCount = 0
		whole.ClockStep = 0
		whole.packets = whole.packets[count:]
	}
}

func countFittingPackets(packets []capture.Packet) int {
	size := 0
	for index := range packets {
		size += segment.MeasurePacket(&packets[index])
		if size > segment.MaxDecodedSize {
			return index
		}
	}
	return len(packets)
}

func measurePackets(packets []capture.Packet) (size int) {
	for index := range packets {
		size += segment.MeasurePacket(&packets[index])
	}
	return size
}
