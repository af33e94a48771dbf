package decode

import "kilntrace/internal/engine/flow"

// This file decodes the usual tile of a binary TCP stream without reassembly: its segments are new, in order and
// whole, and they start and end with a message. Any other tile is left to decodeStream.

// continuesStream reports whether no byte before lowest is outstanding, as far as the tile at offset shows.
func (h *history) continuesStream(direction flow.Direction, offset int, lowest uint32) bool {
	earlier, reverse := h.getSegments(offset, direction), h.getSegments(0, direction.Reverse())
	if len(earlier) == 0 || h.getConnection(offset).EndsAt(direction, lowest) {
		return true
	}
	if earlier[len(earlier)-1].GetEnd() != lowest {
		return false
	}
	if len(reverse) > 0 && reverse[len(reverse)-1].Acknowledges(lowest) {
		return true
	}
	_, isContiguous, hasPayload := h.getConnection(offset).FindLowestSequence(direction)
	return isContiguous || !hasPayload
}

// locateSegments adds the messages of direction, if its segments ascend and hold only whole messages of
// described types and known components. Otherwise it adds nothing, and returns false.
func (b *binaryCodec) locateSegments(c *connectionDecoder, direction flow.Direction) bool {
	c.addSource(b, direction)
	start := c.getPosition()
	segments := c.current.Segments[direction]
	offset := 0
	end := uint32(0)
	isFirst := true
	for i := 0; i < len(segments); {
		segment := &segments[i]
		if segment.Length == 0 {
			i++
			continue
		}
		isValid := segment.IsWhole() && (isFirst || offset > 0 || flow.Subtract(segment.Sequence, end) >= 0)
		isFirst = false
		end = segment.GetEnd()
		offset = b.locateMessages(c, segment, offset)
		if isValid && offset == int(segment.Length) {
			i, offset = i+1, 0
			continue
		}
		if isValid {
			i, offset, isValid = b.joinMessage(c, direction, i, offset)
		}
		if !isValid {
			c.truncateTo(start)
			return false
		}
	}
	return true
}

// maxJoinedSize is the size limit of a message for joinMessage, which copies it.
const maxJoinedSize = 1 << 16

// joinMessage adds the message that starts at offset in the segment at index and continues in the next ones. It
// returns where the message ends. It fails for recovered segments, whose arrival needs describePieces.
func (b *binaryCodec) joinMessage(c *connectionDecoder, direction flow.Direction, index, offset int) (endIndex, endOffset int, isValid bool) {
	segments := c.current.Segments[direction]
	first := &segments[index]
	sequence := first.Sequence + uint32(offset)
	c.joined = append(c.joined[:0], c.current.GetPayload(first)[offset:]...)
	firstSize := len(c.joined)
	for index++; index < len(segments) && len(c.joined) <= maxJoinedSize && !first.Recovered; index++ {
		segment := &segments[index]
		if segment.Length == 0 {
			continue
		}
		joinedSize := len(c.joined)
		if !segment.IsWhole() || segment.Recovered || segment.Sequence != sequence+uint32(joinedSize) {
			break
		}
		c.joined = append(c.joined, c.current.GetPayload(segment)...)
		size := b.readSize(c.joined)
		if len(c.joined) < b.HeaderSize || size > len(c.joined) {
			continue
		}
		if header := b.readHeader(c, c.joined); size <= firstSize || header.message == nil || !header.hasComponents {
			break
		}
		b.addMessage(c, direction, uint64(sequence), c.joined, size, arrival{first: first.Time, readable: segment.Time})
		return index, size - joinedSize, true
	}
	return 0, 0, false
}
