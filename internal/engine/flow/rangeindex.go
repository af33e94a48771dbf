package flow

import (
	"math"
	"sort"

	"kilntrace/internal/packets/packet"
)

// SegmentIndexes narrows lists of segments to those that can have certain numbers, so that a search for each missed segment does not
// scan its whole tile. It indexes a list on its first use, and the list must not change after that. The zero value is ready for use.
type SegmentIndexes struct{ byList map[indexKey]*rangeIndex }

type indexKey struct {
	first               *Segment
	count               int
	isByAcknowledgement bool
}

// rangeIndex holds monotonic bounds of the numbers of a list, relative to base.
type rangeIndex struct {
	base            uint32
	highest, lowest []int32 // up to each segment, and from it on
}

const (
	// maxScannedCount is the length of a list that costs less to scan than to index.
	maxScannedCount = 32
	// maxIndexedDistance is how far from rangeIndex.base two numbers can lie without a wrap between them.
	maxIndexedDistance = 1<<30 - 1
)

// FindSequences returns the bounds of a part of segments. Those before it end before the sequence number start, and those after it
// start beyond start+length.
func (s *SegmentIndexes) FindSequences(segments []Segment, start uint32, length int) (first, end int) {
	return s.findRange(segments, false, start, length)
}

// SelectSequences returns the part that FindSequences bounds.
func (s *SegmentIndexes) SelectSequences(segments []Segment, start uint32, length int) []Segment {
	first, end := s.FindSequences(segments, start, length)
	return segments[first:end]
}

// SelectAcknowledgements returns a part of segments with all whose acknowledgement number lies from start to start+length.
func (s *SegmentIndexes) SelectAcknowledgements(segments []Segment, start uint32, length int) []Segment {
	first, end := s.findRange(segments, true, start, length)
	return segments[first:end]
}

func (s *SegmentIndexes) findRange(segments []Segment, isByAcknowledgement bool, start uint32, length int) (first, end int) {
	if len(segments) <= maxScannedCount {
		return 0, len(segments)
	}
	key := indexKey{&segments[0], len(segments), isByAcknowledgement}
	index, found := s.byList[key]
	if !found {
		if s.byList == nil {
			s.byList = map[indexKey]*rangeIndex{}
		}
		index = newRangeIndex(segments, isByAcknowledgement)
		s.byList[key] = index
	}
	if index == nil {
		return 0, len(segments)
	}
	low := Subtract(start, index.base)
	if max(-low, low+length) > maxIndexedDistance {
		return 0, len(segments)
	}
	first = sort.Search(len(segments), func(i int) bool { return int(index.highest[i]) >= low })
	end = sort.Search(len(segments), func(i int) bool { return int(index.lowest[i]) > low+length })
	return first, max(first, end)
}

// newRangeIndex returns nil if the numbers of segments can wrap.
func newRangeIndex(segments []Segment, isByAcknowledgement bool) *rangeIndex {
	middle := &segments[len(segments)/2]
	index := &rangeIndex{base: middle.Sequence, highest: make([]int32, len(segments)), lowest: make([]int32, len(segments))}
	if isByAcknowledgement {
		index.base = middle.Acknowledgement
	}
	highest := math.MinInt32
	for i := range segments {
		segment, low := &segments[i], math.MaxInt32
		if !isByAcknowledgement || segment.Flags&packet.ACK != 0 {
			number, length := segment.Sequence, int(segment.Length)
			if isByAcknowledgement {
				number, length = segment.Acknowledgement, 0
			}
			if low = Subtract(number, index.base); max(-low, low+length) > maxIndexedDistance {
				return nil
			}
			highest = max(highest, low+length)
		}
		index.highest[i], index.lowest[i] = int32(highest), int32(low)
	}
	for i := len(segments) - 2; i >= 0; i-- {
		index.lowest[i] = min(index.lowest[i], index.lowest[i+1])
	}
	return index
}
