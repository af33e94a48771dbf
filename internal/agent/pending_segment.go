package agent

import (
	"fmt"
	"sort"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// pendingSegment is a sealed segment that has no host, epoch or sequence number yet, and is not yet encoded.
type pendingSegment struct {
	segment.Header
	packets []capture.Packet // sorted by time
}

// splitSegment is splitToSize with the largest segments.
func splitSegment(whole pendingSegment) ([]pendingSegment, error) {
	return splitToSize(whole, segment.MaxDecodedSize)
}

// splitToSize divides whole into adjacent segments within preferredSize, which only the packets of one timestamp may
// exceed, up to segment.MaxDecodedSize. The first one keeps the drop count and the clock step. Any may lack the dropped
// packets, so the others count 1.
func splitToSize(whole pendingSegment, preferredSize int) ([]pendingSegment, error) {
	var parts []pendingSegment
	for {
		count, err := countPartPackets(whole.packets, preferredSize)
		if err != nil {
			return nil, err
		} else if count == len(whole.packets) {
			return append(parts, whole), nil
		}
		splitTime := whole.packets[count].Time
		part := pendingSegment{whole.Header, whole.packets[:count]}
		part.Range.End = splitTime
		parts = append(parts, part)
		whole.Range.Start = splitTime
		whole.DropCount = min(whole.DropCount, 1)
		whole.ClockStep = 0
		whole.packets = whole.packets[count:]
	}
}

// countPartPackets returns how many of packets the next segment takes. A segment holds every packet of its range, so packets
// with equal times stay together.
func countPartPackets(packets []capture.Packet, preferredSize int) (int, error) {
	count := countFittingPackets(packets, preferredSize)
	if count == len(packets) {
		return count, nil
	}
	splitTime := packets[count].Time
	if earlierCount := sort.Search(count, func(index int) bool { return packets[index].Time == splitTime }); earlierCount > 0 {
		return earlierCount, nil
	}
	count = sort.Search(len(packets), func(index int) bool { return packets[index].Time > splitTime })
	if measurePackets(packets[:count]) > segment.MaxDecodedSize {
		return 0, fmt.Errorf("the packets with timestamp %s exceed the limit of %d bytes for one timestamp",
			formatTime(splitTime), segment.MaxDecodedSize)
	}
	return count, nil
}

func countFittingPackets(packets []capture.Packet, maxSize int) int {
	size := 0
	for index := range packets {
		size += segment.MeasurePacket(&packets[index])
		if size > maxSize {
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
