package decode

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// extent is a half-open range of positions in a stream.
type extent struct{ start, end int }

// piece is the part of a segment that no earlier segment holds.
type piece struct {
	extent
	segment    *flow.Segment
	connection *flow.Connection // that holds segment
	offset     int              // of its first byte in stream.data
	// runEnd is the position at which the contiguous captured bytes that include its first one end.
	runEnd int
	// readable is when it and every earlier piece had arrived.
	readable int64
}

// stream is a reassembled part of one direction of a TCP connection. A position is the distance of a
// sequence number from base.
type stream struct {
	base   uint32
	pieces []piece // sorted and disjoint
	data   []byte
	cursor int // the result of the last findPiece
}

func (s *stream) reset(base uint32) {
	*s = stream{base: base, pieces: s.pieces[:0], data: s.data[:0]}
}

func (s *stream) getSequence(position int) uint32 { return s.base + uint32(position) }

// addSegments adds the bytes that s lacks. Segments must be added in time order, and before copyPieces.
func (s *stream) addSegments(connection *flow.Connection, segments []flow.Segment) {
	for i := range segments {
		segment := &segments[i]
		if segment.Length == 0 || segment.Flags&packet.RST != 0 {
			continue
		}
		start := flow.Subtract(segment.Sequence, s.base)
		added := extent{start, start + int(segment.Length)}
		if len(s.pieces) > 0 && s.pieces[len(s.pieces)-1].end > start {
			s.insertPiece(piece{extent: added, segment: segment, connection: connection})
			continue
		}
		s.pieces = append(s.pieces, piece{})
		p := &s.pieces[len(s.pieces)-1]
		p.extent = added
		p.segment = segment
		p.connection = connection
	}
}

// insertPiece inserts the parts of added that lie between the existing pieces.
func (s *stream) insertPiece(added piece) {
	for index := s.findPiece(added.start); added.start < added.end; index++ {
		if index == len(s.pieces) || added.start < s.pieces[index].start {
			part := added
			if index < len(s.pieces) {
				part.end = min(part.end, s.pieces[index].start)
			}
			s.pieces = slices.Insert(s.pieces, index, part)
		}
		added.start = s.pieces[index].end
	}
}

// copyPieces copies the captured bytes of the pieces into s.data.
func (s *stream) copyPieces() {
	s.data = s.data[:0]
	var readable int64
	for i := range s.pieces {
		p := &s.pieces[i]
		skipped := flow.Subtract(s.getSequence(p.start), p.segment.Sequence)
		payload := p.connection.GetPayload(p.segment)
		captured := payload[min(skipped, len(payload)):min(skipped+p.end-p.start, len(payload))]
		if i == 0 || p.start-s.pieces[i-1].end > flow.MaxStreamHole {
			readable = p.segment.Time
		}
		readable = max(readable, p.segment.Time)
		p.offset = len(s.data)
		p.runEnd = p.start + len(captured)
		p.readable = readable
		s.data = append(s.data, captured...)
	}
	for i := len(s.pieces) - 2; i >= 0; i-- {
		if s.pieces[i].runEnd == s.pieces[i+1].start {
			s.pieces[i].runEnd = s.pieces[i+1].runEnd
		}
	}
}

// findPiece returns the index of the first piece that ends after position, or len(s.pieces).
func (s *stream) findPiece(position int) int {
	for index := s.cursor; index < min(s.cursor+2, len(s.pieces)); index++ {
		if s.pieces[index].start <= position && position < s.pieces[index].end {
			s.cursor = index
			return index
		}
	}
	s.cursor = sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].end > position })
	return s.cursor
}

// getBytes returns the contiguous captured bytes from position on.
func (s *stream) getBytes(position int) []byte {
	if index := s.findPiece(position); index < len(s.pieces) {
		if p := &s.pieces[index]; p.start <= position && position < p.runEnd {
			return s.getRun(p, position)
		}
	}
	return nil
}

// getRun is getBytes for a position among the captured bytes of p.
func (s *stream) getRun(p *piece, position int) []byte {
	return s.data[p.offset+position-p.start : p.offset+p.runEnd-p.start]
}

// getSegment returns the segment of the first piece that ends after position, which must exist.
func (s *stream) getSegment(position int) *flow.Segment {
	return s.pieces[s.findPiece(position)].segment
}

// followsOtherDirection reports whether the sender has received new bytes between the piece at index and the one before
// it, or a hole lies between them.
func (s *stream) followsOtherDirection(index int) bool {
	previous, own := &s.pieces[index-1], &s.pieces[index]
	return previous.end != own.start || previous.segment.Acknowledgement != own.segment.Acknowledgement
}

// startsSegment reports whether position, which must be in a piece, is the first byte of its segment.
func (s *stream) startsSegment(position int) bool {
	return s.pieces[s.findPiece(position)].segment.Sequence == s.getSequence(position)
}

// findFinalPiece returns the index of the last piece that arrived in span, or -1.
func (s *stream) findFinalPiece(span timeline.Range) int {
	index := len(s.pieces) - 1
	for index >= 0 && !span.Contains(s.pieces[index].segment.Time) {
		index--
	}
	return index
}

// hasGapBefore reports whether the pieces up to the one at index are not contiguous.
func (s *stream) hasGapBefore(index int) bool {
	for index > 0 && s.pieces[index-1].end == s.pieces[index].start {
		index--
	}
	return index > 0
}

// findCaptured returns the first position from position on that holds a captured byte.
func (s *stream) findCaptured(position int) (captured int, found bool) {
	for index := s.findPiece(position); index < len(s.pieces); index++ {
		captured = max(position, s.pieces[index].start)
		if captured < s.pieces[index].runEnd {
			return captured, true
		}
	}
	return 0, false
}

// describeExtent returns the arrival of message, whose first byte must be in s. The origin is Lost
// unless one tap alone has a segment for each of its bytes.
func (s *stream) describeExtent(message extent) arrival {
	return s.describePieces(s.findPiece(message.start), message)
}

// describePieces is describeExtent, given the index of the piece in which message starts.
func (s *stream) describePieces(index int, message extent) arrival {
	when := describeSegment(s.pieces[index].connection, s.pieces[index].segment)
	position, missedByPeer, hasOwnSegment := message.start, false, false
	for ; position < message.end && index < len(s.pieces) && s.pieces[index].start <= position; index++ {
		p := &s.pieces[index]
		position = p.end
		when.readable = p.readable
		missedByPeer = missedByPeer || p.segment.MissedByPeer
		hasOwnSegment = hasOwnSegment || !p.segment.Recovered
		if p.segment.Recovered {
			part := describeSegment(p.connection, p.segment)
			when.origin, when.uncertainty = wire.Recovered, max(when.uncertainty, part.uncertainty)
			when.peerTime = cmp.Or(when.peerTime, part.peerTime)
		}
	}
	if position < message.end || missedByPeer && when.origin == wire.Recovered {
		when.origin = wire.Lost
	}
	when.isPartlyCaptured = hasOwnSegment && when.origin == wire.Recovered
	return when
}

// assembleStream reassembles one direction from the tiles at the offsets first to last.
func (c *connectionDecoder) assembleStream(direction flow.Direction, base uint32, first, last int) *stream {
	s := &c.streams[direction]
	s.reset(base)
	for offset := first; offset <= last; offset++ {
		connection := c.getConnection(offset)
		s.addSegments(connection, connection.Segments[direction])
	}
	s.copyPieces()
	return s
}

// countUndecoded counts the captured bytes of the current tile that lie outside the framed messages.
func (c *connectionDecoder) countUndecoded(direction flow.Direction) {
	position := math.MinInt32
	for _, message := range c.extents[direction] {
		if message.start > position {
			c.countSkipped(&c.streams[direction], extent{position, message.start})
		}
		position = message.end
	}
	c.countSkipped(&c.streams[direction], extent{position, math.MaxInt})
}

func (c *connectionDecoder) countSkipped(s *stream, skipped extent) {
	for index := s.findPiece(skipped.start); index < len(s.pieces) && s.pieces[index].start < skipped.end; index++ {
		if p := &s.pieces[index]; c.span.Contains(p.segment.Time) {
			c.tap.UndecodedByteCount += max(0, min(p.end, p.runEnd, skipped.end)-max(p.start, skipped.start))
		}
	}
}
