package decode

import (
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// chainLength is the number of headers after a candidate header that must be valid too.
	chainLength = 2
	// maxLookahead is how long after its tile the last byte of a message may arrive, unless
	// its sender is blocked.
	maxLookahead = int64(time.Second)
)

// decodeStream adds the messages of one direction of a TCP connection.
func (b *binaryCodec) decodeStream(c *connectionDecoder, direction flow.Direction) {
	lowest, isContiguous, found := c.current.FindLowestSequence(direction)
	if !found {
		return
	}
	first, isRepeated := c.findFirstTransmission(direction, lowest)
	start, isAtBoundary := b.findFramingStart(c, direction, first, isRepeated)
	// A later tile may fill a hole.
	if (isContiguous || c.isAlone) && !isRepeated && isAtBoundary && c.continuesStream(direction, first, lowest) &&
		b.locateSegments(c, direction) {
		return
	}
	c.isSelfContained = false
	s := &c.streams[direction]
	first = min(first, start)
	for last := 0; last <= timeline.CountTiles(maxLookahead) || b.isSenderBlocked(c, direction, last); last++ {
		if last > 1 && len(c.getSegments(last, direction)) == 0 {
			continue
		}
		c.assembleStream(direction, lowest, first, last)
		if last == 0 && s.hasGapBefore(s.findFinalPiece(c.span)) {
			continue // needsLaterTile would be true whatever the framing
		}
		b.frameStream(c, direction, s)
		if !b.needsLaterTile(c, direction, last) {
			break
		}
		if last == 1 && !c.isAlone {
			_, isClosed := c.findClose(direction, 0, last)
			c.tap.LacksMessageEnd = c.tap.LacksMessageEnd || !isClosed
		}
	}
	index := 0 // of the piece in which message starts
	for _, message := range c.extents[direction] {
		for s.pieces[index].end <= message.start {
			index++
		}
		if p := &s.pieces[index]; c.span.Contains(p.segment.Time) && !b.isCutReply(c, direction, s, message) {
			data, sent := s.getRun(p, message.start), message
			if c.isCut(direction, s, message) {
				sent.end = message.start + len(data)
			}
			b.addMessage(c, direction, uint64(s.getSequence(message.start)), data, message.end-message.start, s.describePieces(index, sent))
		}
	}
	c.countUndecoded(direction)
}

// isSenderBlocked reports whether the rest of an incomplete message can still start in the tile at offset:
// the stream that reaches to the tile before ends inside it, and nothing later is acknowledged.
func (b *binaryCodec) isSenderBlocked(c *connectionDecoder, direction flow.Direction, offset int) bool {
	s := &c.streams[direction]
	if offset > timeline.CountTiles(c.getMaxMessageDuration()) || s.hasGapBefore(len(s.pieces)-1) || len(c.readTile(offset-1).Missing) > 0 {
		return false
	}
	end := s.getSequence(s.pieces[len(s.pieces)-1].end)
	_, isClosed := c.findSegment(direction, 0, offset-1, (*flow.Segment).IsClosing)
	_, isPassed := c.findSegment(direction.Reverse(), 0, offset-1, func(s *flow.Segment) bool {
		return s.Flags&packet.RST != 0 || s.Acknowledges(end+1) // a FIN may be a half-close
	})
	framedEnd := s.pieces[0].start
	if extents := c.extents[direction]; len(extents) > 0 {
		framedEnd = extents[len(extents)-1].end
	}
	// A message or its header lacks its end. Other acknowledged bytes outside every message are not of the protocol.
	// A lone byte may be a keep-alive probe.
	isPartial := s.pieces[len(s.pieces)-1].end-framedEnd < b.HeaderSize && len(s.data) > 1
	return !isClosed && !isPassed && (isPartial || !c.isAcknowledged(direction, end))
}

// isCutReply reports whether message, which is framed in s, is a reply for which isCut holds.
func (b *binaryCodec) isCutReply(c *connectionDecoder, direction flow.Direction, s *stream, message extent) bool {
	if !c.isCut(direction, s, message) {
		return false
	}
	header := b.readHeader(c, s.getBytes(message.start))
	return header.message != nil && header.message.kind == wire.KindReply
}

// isCut reports whether the end of message, which is framed in s, was never sent: one side has closed the connection
// within it, or its sender has hung there.
func (c *connectionDecoder) isCut(direction flow.Direction, s *stream, message extent) bool {
	if message.end <= s.pieces[len(s.pieces)-1].end || c.isAlone {
		return false
	}
	if closing, isClosed := c.findClose(direction, 0, len(c.later)); isClosed {
		return flow.Subtract(closing.GetEnd(), s.base) < message.end
	}
	_, isClosed := c.findClose(direction.Reverse(), 0, len(c.later))
	end := s.getSequence(s.pieces[len(s.pieces)-1].end)
	if isClosed {
		return c.staysAt(direction, end, len(c.later))
	}
	return len(c.later) >= timeline.CountTiles(c.getMaxMessageDuration()) && c.hangsAt(direction, end, len(c.later))
}

// needsLaterTile reports whether the stream, which reaches to the tile at offset last, lacks bytes that a
// message of the current tile waits for. Beyond the next tile, only unacknowledged bytes can follow.
func (b *binaryCodec) needsLaterTile(c *connectionDecoder, direction flow.Direction, last int) bool {
	s, extents := &c.streams[direction], c.extents[direction]
	final := s.findFinalPiece(c.span)
	if final < 0 {
		return false
	}
	needed := s.pieces[final].end + b.HeaderSize
	for i := len(extents) - 1; i >= 0 && extents[i].end >= s.pieces[final].end; i-- {
		needed = s.pieces[final].end
		if extents[i].start < needed {
			needed = extents[i].end
		}
	}
	for i := 0; i < len(s.pieces) && s.pieces[i].end < needed; i++ {
		end := s.pieces[i].end
		if (i+1 == len(s.pieces) || s.pieces[i+1].start > end) && (last == 0 || !c.isAcknowledged(direction, s.getSequence(end)+1)) {
			return true
		}
	}
	return false
}

// frameStream stores the extents of the messages whose headers s holds.
func (b *binaryCodec) frameStream(c *connectionDecoder, direction flow.Direction, s *stream) {
	extents := c.extents[direction][:0]
	for position, found := s.findCaptured(math.MinInt32); found; position, found = s.findCaptured(position) {
		for data := s.getBytes(position); len(data) > 0; {
			size := b.readSize(data)
			followsMessage := len(extents) > 0 && extents[len(extents)-1].end == position
			if size > 0 && (followsMessage && b.isPlausible(c, data) ||
				b.isSynchronized(c, direction, data, s.startsSegment(position)) && !b.overlapsKnownHeader(c, direction, data)) {
				extents = append(extents, extent{position, position + size})
			} else {
				size = 1
			}
			position, data = position+size, data[min(size, len(data)):]
		}
	}
	c.extents[direction] = extents
}

// isPlausible reports whether a header at which the previous message ends is credible.
func (b *binaryCodec) isPlausible(c *connectionDecoder, data []byte) bool {
	if b.Magic != nil {
		return true
	}
	header := b.readHeader(c, data)
	return header.hasComponents || header.message != nil
}

// isSynchronized reports whether a message starts at data, of which nothing earlier is framed. Its type and
// components must be known; at the start of a segment with a magic, either suffices. One of the components
// must be on its host, unless the message is whole and starts a segment. Its length must lead to further
// valid headers, as far as data reaches.
func (b *binaryCodec) isSynchronized(c *connectionDecoder, direction flow.Direction, data []byte, startsSegment bool) bool {
	header := b.readHeader(c, data)
	isDescribed := header.message != nil
	isWhole := startsSegment && b.readSize(data) <= len(data)
	isKnown := header.hasComponents && isDescribed && (isWhole || c.isOnItsHost(direction, header))
	if !isKnown && !(startsSegment && b.Magic != nil && (header.hasComponents || isDescribed)) {
		return false
	}
	for range chainLength {
		data = data[min(b.readSize(data), len(data)):]
		if len(data) < b.HeaderSize {
			break
		}
		if b.readSize(data) == 0 || !b.isPlausible(c, data) {
			return false
		}
	}
	return true
}

// overlapsKnownHeader reports whether data starts with messages of unknown components, one of which would
// cover a header with a known type and known components. They are then opaque bytes that hold the magic.
func (b *binaryCodec) overlapsKnownHeader(c *connectionDecoder, direction flow.Direction, data []byte) bool {
	for size := b.readSize(data); size > 0 && !b.readHeader(c, data).hasComponents; size = b.readSize(data) {
		size = min(size, len(data))
		for offset := 1; offset < size; offset++ {
			if b.readSize(data[offset:]) > 0 && b.isSynchronized(c, direction, data[offset:], false) {
				return true
			}
		}
		data = data[size:]
	}
	return false
}

// staysAt reports whether the tiles up to offset last are covered, and show that direction has sent no byte from end on.
func (h *history) staysAt(direction flow.Direction, end uint32, last int) bool {
	for offset := 0; offset <= last; offset++ {
		if slices.ContainsFunc(h.getSegments(offset, direction), func(s flow.Segment) bool { return flow.Subtract(s.GetEnd(), end) > 0 }) ||
			slices.ContainsFunc(h.getSegments(offset, direction.Reverse()), func(s flow.Segment) bool { return s.Acknowledges(end + 1) }) ||
			len(h.readTile(offset).Missing) > 0 {
			return false
		}
	}
	return true
}

// hangsAt is staysAt for an open connection. The bytes before end must be acknowledged or retransmitted. Otherwise the tap has
// missed their acknowledgement, and so perhaps the bytes after them.
func (h *history) hangsAt(direction flow.Direction, end uint32, last int) bool {
	_, isAcknowledged := h.findSegment(direction.Reverse(), 0, last, func(s *flow.Segment) bool { return s.Acknowledges(end) })
	final, hasFinal := h.findSegment(direction, 0, last, func(s *flow.Segment) bool { return s.GetEnd() == end })
	_, isRetransmitted := h.findSegment(direction, final.offset+1, last, func(s *flow.Segment) bool { return hasFinal && s.Length > 0 })
	return (isAcknowledged || isRetransmitted) && h.staysAt(direction, end, last)
}
