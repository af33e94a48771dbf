package decode

import (
	"math"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// The opaque bytes of a message may hold valid headers, so a header alone does not show a message boundary. The sizes of
// the segments do: those within a long message are full, and do not end where a message ends. This file finds the tile
// from which framing must start.

// A segment is not full if it has fewer than maxTinySegmentSize bytes, or fewer than minFullSegmentSize and than another.
const (
	maxTinySegmentSize = 128
	minFullSegmentSize = 512
)

// writeTileCount consecutive tiles with payload in which every write ends with a message count as an anchor.
const writeTileCount = 4

// tileFraming is what the segments of one direction in one tile show about message boundaries.
type tileFraming struct {
	size int // of the payloads
	// hasAnchor says that one message fills its segments exactly, or that messages end with a segment that is not full.
	hasAnchor bool
	// hasWholeWrites says that messages end with a segment that may end a write, and that only longer segments end
	// within a message.
	hasWholeWrites bool
	// hasOwnHeader says that some header may be of this connection. The messages that another one embeds are often
	// between other components.
	hasOwnHeader     bool
	startsWithHeader bool
	endsAtBoundary   bool
}

// findFramingStart returns the offset of the nearest tile with an anchor, or else of the earliest one that can hold the
// header of a message which reaches into the current tile. isAtBoundary says that no message does. first and isRepeated
// are the results of findFirstTransmission.
func (b *binaryCodec) findFramingStart(c *connectionDecoder, direction flow.Direction, first int, isRepeated bool) (start int, isAtBoundary bool) {
	if c.isAlone || c.isOpenedAt(0) {
		return -1, true
	}
	if !isRepeated {
		first = -1
	}
	c.isSearching = true
	defer func() { c.isSearching = false }()
	start, isAtBoundary = -1, true
	size, wholeWriteCount := 0, 0
	isAligned := true // no message crosses from one of the surveyed tiles into the next
	for offset := first; offset >= first+1-timeline.CountTiles(c.getMaxMessageDuration()); offset-- {
		if connection := c.getConnection(offset); len(connection.Segments[direction]) > 0 {
			if framing := b.surveyTile(c, connection, direction); framing.size > 0 {
				start, size = offset, size+framing.size
				if wholeWriteCount++; !framing.hasWholeWrites {
					wholeWriteCount = 0
				}
				isAnchored := framing.hasOwnHeader && (framing.hasAnchor || wholeWriteCount >= writeTileCount)
				isAtBoundary = isAligned && framing.endsAtBoundary && (isAnchored || framing.startsWithHeader)
				isAligned = isAtBoundary && framing.startsWithHeader
				if isAnchored || size >= b.getMaxSize() {
					break
				}
			}
		}
		if c.isOpenedAt(offset) || c.lacksWholeTile(offset) {
			break
		}
	}
	return start, isAtBoundary
}

// getMaxSize returns the size of the longest message that the length field can state.
func (b *binaryCodec) getMaxSize() int {
	return min(MaxMessageSize, 1<<(8*min(b.Header.Length.Size, 4))) + max(0, b.Header.Length.Adjust)
}

// surveyTile follows the lengths of the messages of direction, from a segment that starts with a header. It copies nothing,
// so a header in two segments makes it start again at a later one.
func (b *binaryCodec) surveyTile(c *connectionDecoder, connection *flow.Connection, direction flow.Direction) (framing tileFraming) {
	segments := connection.Segments[direction]
	var next, longest uint32 // the sequence number after the previous segment, and the greatest length so far
	remaining := 0           // of the open message
	isFramed, isAligned, hasFailed := false, false, false
	// The least lengths of the segments that end with a message and may end a write, and of those that end within one.
	minWriteEnd, minUnaligned := uint32(math.MaxUint32), uint32(math.MaxUint32)
	for i := range segments {
		segment := &segments[i]
		if segment.Length == 0 || framing.size > 0 && flow.Subtract(segment.GetEnd(), next) <= 0 {
			continue
		}
		payload := connection.GetPayload(segment)
		if skipped := flow.Subtract(segment.Sequence, next); framing.size > 0 && skipped != 0 {
			isFramed, remaining = isFramed && 0 < skipped && skipped <= remaining, remaining-skipped
		}
		if !isFramed {
			remaining = 0
		}
		isFirst := framing.size == 0
		framing.size, next, longest = framing.size+int(segment.Length), segment.GetEnd(), max(longest, segment.Length)
		position := remaining
		for position < len(payload) {
			size := b.readSize(payload[position:])
			if size == 0 || !isFramed && position == 0 && !b.isPlausible(c, payload) {
				break
			}
			if !framing.hasOwnHeader {
				header := b.readHeader(c, payload[position:])
				framing.hasOwnHeader = !header.hasComponents || c.isOnItsHost(direction, header)
			}
			isAligned, position = position == 0, position+size
		}
		wasFramed := isFramed || position > remaining
		framing.startsWithHeader = framing.startsWithHeader || isFirst && wasFramed
		isFramed, remaining = position >= int(segment.Length), position-int(segment.Length)
		hasFailed = hasFailed || wasFramed && !isFramed
		isShort := segment.Length < maxTinySegmentSize || segment.Length < min(longest, minFullSegmentSize)
		framing.hasAnchor = framing.hasAnchor || isFramed && remaining == 0 && (isAligned || isShort)
		if !isFramed || remaining != 0 {
			minUnaligned = min(minUnaligned, segment.Length)
		} else if segment.Flags&packet.PSH != 0 || segment.Length < max(longest, minFullSegmentSize) {
			minWriteEnd = min(minWriteEnd, segment.Length)
		}
	}
	framing.hasWholeWrites = minWriteEnd < minUnaligned && !hasFailed
	framing.endsAtBoundary = isFramed && remaining == 0 && !hasFailed
	return framing
}
