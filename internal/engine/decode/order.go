package decode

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
	sorted    []eventKey
	positions []uint32
	ranks     []uint32
}

// maxInsertionSortLength is the size of a bucket up to which an insertion sort is the fastest.
const maxInsertionSortLength = 24

// sortKeys returns a sorted copy of keys, which is valid until the next call. It distributes them over at
// least as many time ranges as there are keys, so that each moves only a few positions afterwards.
func (s *eventSorter) sortKeys(keys []eventKey) []eventKey {
	offsetBits := bits.Len64(uint64(timeline.TileLength))
	bucketBits := min(bits.Len(uint(len(keys))), offsetBits)
	shift := uint(32+offsetBits-bucketBits) % 64
	s.positions = append(s.positions[:0], make([]uint32, 1<<bucketBits)...)
	s.sorted = slices.Grow(s.sorted[:0], len(keys))[:len(keys)]
	positions, sorted := s.positions, s.sorted
	for _, key := range keys {
		positions[key>>shift]++
	}
	var next, maxCount uint32
	for bucket, count := range positions {
		positions[bucket] = next
		next, maxCount = next+count, max(maxCount, count)
	}
	for _, key := range keys {
		position := &positions[key>>shift]
		sorted[*position] = key
		*position++
	}
	for start, bucket := uint32(0), 0; maxCount > maxInsertionSortLength && bucket < len(positions); bucket++ {
		if positions[bucket]-start > maxInsertionSortLength {
			slices.Sort(sorted[start:positions[bucket]])
		}
		start = positions[bucket]
	}
	for i, key := range sorted {
		for ; i > 0 && sorted[i-1] > key; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = key
	}
	return sorted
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
