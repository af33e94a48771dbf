package dissect

import (
	"math"
	"slices"
	"sort"

	"kilntrace/internal/engine/flow"
)

// A position counts the bytes of one direction of a TCP connection. Its low 32 bits are the sequence number.
const (
	MinPosition = math.MinInt / 2
	MaxPosition = math.MaxInt / 2
)

// Extent is a half-open range of positions.
type Extent struct{ Start, End int }

// Range is the part of a TCP segment that no earlier segment holds.
type Range struct {
	Extent
	Segment    *flow.Segment
	connection *flow.Connection // that holds Segment
	readable   int64            // when it and every earlier range had arrived
}

// GetBytes returns the captured bytes of r from position on, which must not precede r.Start.
func (r *Range) GetBytes(position int) []byte {
	payload, skipped := r.connection.GetPayload(r.Segment), int(uint32(position)-r.Segment.Sequence)
	return payload[min(skipped, len(payload)):min(skipped+r.End-position, len(payload))]
}

// IsDirect reports whether the host's own tap captured r, and no earlier byte arrived after it.
func (r *Range) IsDirect() bool { return !r.Segment.Recovered && r.readable == r.Segment.Time }

// Stream is one direction of a TCP connection, in the order of its bytes. What lies between two ranges is a hole.
type Stream struct {
	Ranges []Range // sorted and disjoint
	// Limit is the position up to which the input is final: no later packet fills a hole before it.
	Limit int
	// Current is the hull of the ranges that arrived in Session.Span. It is empty if there is none.
	Current Extent

	base        int      // any position near the ranges before the first anchor
	anchors     []anchor // by time
	isIrregular bool     // the ranges have or had a hole, or a segment repeats bytes
	cursor      int      // the result of the last FindRange
	joined      []byte
	lastJoin    Extent // of the bytes at the end of joined
}

// anchor is a position near the ranges from time on. Sequence numbers wrap in a long transfer, so one position does not suffice.
type anchor struct {
	time     int64
	position int
}

// maxAnchorDistance leaves half of the sequence numbers that can be told apart to the bytes of one tile.
const maxAnchorDistance = 1 << 30

func (s *Stream) reset(base uint32) {
	s.Ranges, s.joined, s.anchors = s.Ranges[:0], s.joined[:0], s.anchors[:0]
	s.base, s.Limit, s.cursor, s.isIrregular = int(base), MinPosition, 0, false
	s.Current, s.lastJoin = Extent{MaxPosition, MinPosition}, Extent{}
}

// GetPosition returns the position of sequence, a number that was in use at time.
func (s *Stream) GetPosition(sequence uint32, time int64) int {
	base := s.findBase(time)
	return base + flow.Subtract(sequence, uint32(base))
}

func (s *Stream) findBase(time int64) int {
	base := s.base
	for i := 0; i < len(s.anchors) && s.anchors[i].time <= time; i++ {
		base = s.anchors[i].position
	}
	return base
}

// followSequence adds an anchor if sequence, which is in use at time, lies far from the last one. time must not decrease.
func (s *Stream) followSequence(sequence uint32, time int64) {
	if distance := flow.Subtract(sequence, uint32(s.findBase(time))); max(distance, -distance) > maxAnchorDistance {
		s.anchors = append(s.anchors, anchor{time, s.GetPosition(sequence, time)})
	}
}

// HasCurrent reports whether new bytes arrived in Session.Span.
func (s *Stream) HasCurrent() bool { return s.Current.Start < s.Current.End }

// GetEnd returns the position after the last range, or MinPosition.
func (s *Stream) GetEnd() int {
	if len(s.Ranges) == 0 {
		return MinPosition
	}
	return s.Ranges[len(s.Ranges)-1].End
}

// addSegments adds the bytes that s lacks. Segments must be added in time order.
func (s *Stream) addSegments(connection *flow.Connection, segments []flow.Segment, isCurrent bool) {
	for i := range segments {
		segment := &segments[i]
		if segment.Length == 0 {
			continue
		}
		start, readable, count := s.GetPosition(segment.Sequence, segment.Time), segment.Time, len(s.Ranges)
		extent := Extent{start, start + int(segment.Length)}
		if count > 0 {
			if s.Ranges[count-1].End != start {
				s.insertRange(Range{Extent: extent, Segment: segment, connection: connection}, isCurrent)
				continue
			}
			readable = max(readable, s.Ranges[count-1].readable)
		}
		s.Ranges = slices.Grow(s.Ranges, 1)[:count+1]
		added := &s.Ranges[count]
		added.Extent, added.Segment, added.connection, added.readable = extent, segment, connection, readable
		if isCurrent {
			s.Current = Extent{min(s.Current.Start, start), extent.End}
		}
	}
}

// insertRange inserts the parts of added that lie outside the existing ranges.
func (s *Stream) insertRange(added Range, isCurrent bool) {
	s.isIrregular, added.readable = true, added.Segment.Time
	for index := s.FindRange(added.Start); added.Start < added.End; index++ {
		if index == len(s.Ranges) || added.Start < s.Ranges[index].Start {
			part := added
			if index < len(s.Ranges) {
				part.End = min(part.End, s.Ranges[index].Start)
			}
			s.Ranges = slices.Insert(s.Ranges, index, part)
			if isCurrent {
				s.Current = Extent{min(s.Current.Start, part.Start), max(s.Current.End, part.End)}
			}
			for next := index + 1; next < len(s.Ranges) && s.Ranges[next].Start-s.Ranges[next-1].End <= flow.MaxStreamHole; next++ {
				s.Ranges[next].readable = max(s.Ranges[next].readable, part.readable)
			}
		}
		added.Start = s.Ranges[index].End
	}
}

// FindRange returns the index of the first range that ends after position, or len(s.Ranges).
func (s *Stream) FindRange(position int) int {
	for index := s.cursor; index < min(s.cursor+2, len(s.Ranges)); index++ {
		if s.Ranges[index].Start <= position && position < s.Ranges[index].End {
			s.cursor = index
			return index
		}
	}
	s.cursor = sort.Search(len(s.Ranges), func(i int) bool { return s.Ranges[i].End > position })
	return s.cursor
}

// GetSegment returns the segment of the first range that ends after position, which must exist.
func (s *Stream) GetSegment(position int) *flow.Segment {
	return s.Ranges[s.FindRange(position)].Segment
}

// FindCaptured returns the first position from position on that holds a captured byte, or MaxPosition.
func (s *Stream) FindCaptured(position int) int {
	for index := s.FindRange(position); index < len(s.Ranges); index++ {
		if captured := max(position, s.Ranges[index].Start); len(s.Ranges[index].GetBytes(captured)) > 0 {
			return captured
		}
	}
	return MaxPosition
}

// FindHole returns the first position from position on that no range holds.
func (s *Stream) FindHole(position int) int {
	index := s.FindRange(position)
	if !s.isIrregular && index < len(s.Ranges) && s.Ranges[index].Start <= position {
		return s.GetEnd()
	}
	for ; index < len(s.Ranges) && s.Ranges[index].Start <= position; index++ {
		position = s.Ranges[index].End
	}
	return position
}

// Peek returns contiguous captured bytes from position on: at least size of them, unless a hole or the end of the stream comes
// first. It copies only bytes of several ranges. The result is valid until the session is reset.
func (s *Stream) Peek(position, size int) []byte {
	index := s.FindRange(position)
	if index == len(s.Ranges) || position < s.Ranges[index].Start {
		return nil
	}
	data := s.Ranges[index].GetBytes(position)
	if len(data) >= size || index+1 == len(s.Ranges) || s.Ranges[index+1].Start != position+len(data) {
		return data
	}
	if position < s.lastJoin.Start || position >= s.lastJoin.End {
		s.lastJoin = Extent{position, position}
	}
	for index = s.FindRange(s.lastJoin.End); s.lastJoin.End < position+size; index++ {
		if index == len(s.Ranges) || s.Ranges[index].Start > s.lastJoin.End {
			break
		}
		data = s.Ranges[index].GetBytes(s.lastJoin.End)
		data = data[:min(len(data), position+size-s.lastJoin.End)]
		s.joined = append(s.joined, data...)
		s.lastJoin.End += len(data)
	}
	return slices.Clip(s.joined[len(s.joined)-(s.lastJoin.End-position):])
}

// GetAcknowledged returns the position in reverse up to which the sender of position had received.
func (s *Stream) GetAcknowledged(position int, reverse *Stream) int {
	segment := s.GetSegment(position)
	return reverse.GetPosition(segment.Acknowledgement, segment.Time)
}

// StartsTurn reports whether the sender may have received new bytes between the range at index and the bytes before it.
func (s *Stream) StartsTurn(index int) bool {
	if index == 0 {
		return true
	}
	previous, own := &s.Ranges[index-1], &s.Ranges[index]
	return previous.End != own.Start || previous.Segment.Acknowledgement != own.Segment.Acknowledgement
}
