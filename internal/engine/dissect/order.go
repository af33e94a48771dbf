package dissect

import (
	"math/bits"
	"slices"

	"kilntrace/internal/base/timeline"
)

// eventKey holds the offset of an event's time from the start of its tile in the high half, and the event's
// number in the low half. So keys sort by time, and equal times keep their order.
type eventKey uint64

func newEventKey(offset int64, number int) eventKey { return eventKey(offset)<<32 | eventKey(number) }

func (k eventKey) getNumber() int { return int(uint32(k)) }

func (k eventKey) getOffset() int64 { return int64(k >> 32) }

// eventSorter sorts the keys of a tile. Successive calls reuse its buffers.
type eventSorter struct {
	buffers          [2][]eventKey
	positions, ranks []uint32
}

// rankKeys returns the position of each of keys in their order. The result is valid until the next call.
func (s *eventSorter) rankKeys(keys []eventKey) []uint32 {
	s.ranks = slices.Grow(s.ranks[:0], len(keys))[:len(keys)]
	ranks := s.ranks
	for rank, key := range s.sortKeys(keys) {
		ranks[key.getNumber()] = uint32(rank)
	}
	return ranks
}

// sortKeys returns a sorted copy of keys, which is valid until the next call. A radix sort by two digits of the time
// leaves so few keys out of order that the branches of an insertion sort are predictable.
func (s *eventSorter) sortKeys(keys []eventKey) []eventKey {
	offsetBits := bits.Len64(uint64(timeline.TileLength))
	digitBits := uint(min(bits.Len(uint(len(keys)/2)), offsetBits/2))
	highShift := (32 + uint(offsetBits) - digitBits) % 64
	lowShift, mask := (highShift-digitBits)%64, eventKey(1)<<digitBits-1
	s.positions = append(s.positions[:0], make([]uint32, 2<<digitBits)...)
	lowPositions, highPositions := s.positions[:mask+1], s.positions[mask+1:][:mask+1]
	for _, key := range keys {
		lowPositions[key>>lowShift&mask]++
		highPositions[key>>highShift&mask]++
	}
	for i := range s.buffers {
		s.buffers[i] = slices.Grow(s.buffers[i][:0], len(keys))[:len(keys)]
	}
	distributeKeys(s.buffers[0], keys, lowPositions, lowShift)
	distributeKeys(s.buffers[1], s.buffers[0], highPositions, highShift)
	finishSort(s.buffers[1])
	return s.buffers[1]
}

// distributeKeys copies keys to sorted, stably by their digit at shift. counts holds the number of keys with each digit.
func distributeKeys(sorted, keys []eventKey, counts []uint32, shift uint) {
	var next uint32
	for digit, count := range counts {
		counts[digit] = next
		next += count
	}
	for _, key := range keys {
		position := &counts[int(key>>(shift%64))&(len(counts)-1)]
		sorted[*position] = key
		*position++
	}
}

// finishSort sorts keys, in linear time if they are nearly sorted.
func finishSort(keys []eventKey) {
	const maxMovesPerKey = 8
	remainingMoveCount := maxMovesPerKey * len(keys)
	for i := 1; i < len(keys) && remainingMoveCount >= 0; i++ {
		key, target := keys[i], i
		for ; target > 0 && keys[target-1] > key; target-- {
			keys[target] = keys[target-1]
		}
		keys[target], remainingMoveCount = key, remainingMoveCount-(i-target)
	}
	if remainingMoveCount < 0 {
		slices.Sort(keys)
	}
}
