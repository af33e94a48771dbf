package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// discardedRange is the bytes of a flow that arrived after their receiver had closed its socket.
type discardedRange struct {
	flow       wire.Flow
	start, end uint32
	isBinary   bool // the receiver needs the last byte of a reply, and not only its start
}

// addDiscardedRanges records the payload of the current incarnation that its receiver has answered only with an RST.
func (c *connectionDecoder) addDiscardedRanges() {
	for direction := flow.Inbound; direction < flow.DirectionCount && c.current.Flow.Transport == wire.TCP; direction++ {
		_, isBinary := c.codecs[c.current.Protocol].(*binaryCodec)
		if isBinary {
			if end, last := c.findLateMessageEnd(direction); last > 0 {
				c.addDiscardedRange(direction, end, last, isBinary)
			}
		}
		segments := c.getSegments(0, direction)
		if c.flags&(packet.FIN|packet.RST) == 0 && len(c.getSegments(0, direction.Reverse())) > 0 {
			continue
		}
		index := len(segments) - 1
		for index >= 0 && segments[index].Length == 0 {
			index--
		}
		if index >= 0 {
			c.addDiscardedRange(direction, segments[index].GetEnd(), 0, isBinary)
		}
	}
}

// addDiscardedRange is addDiscardedRanges for the bytes before end, the last of which arrives in the tile at offset last.
func (c *connectionDecoder) addDiscardedRange(direction flow.Direction, end uint32, last int, isBinary bool) {
	if start, found := c.findUnreadStart(direction, end, last); found {
		c.discardedRanges = append(c.discardedRanges, discardedRange{c.flows[direction], start, end, isBinary})
		c.addContextFlow()
	}
}

// findLateMessageEnd returns the sequence number after the last reassembled message that starts in the current tile, and the
// offset of the tile with its last byte. That is 0 if the stream lacks the byte.
func (c *connectionDecoder) findLateMessageEnd(direction flow.Direction) (end uint32, offset int) {
	s := &c.streams[direction]
	message, found := c.findLastMessage(direction)
	if !found || message.end > s.pieces[len(s.pieces)-1].end {
		return 0, 0
	}
	return s.getSequence(message.end), int(timeline.TileAt(s.getSegment(message.end-1).Time) - c.tile)
}

// findUnreadStart returns the highest acknowledgement of the receiver of direction, if that precedes end, and the receiver
// has closed and reset the connection. A FIN alone may be a half-close, after which it still reads. An RST without an
// acknowledgement proves nothing alone, since the tap may lack the packets before it. last is the offset of the tile with the
// byte before end.
func (c *connectionDecoder) findUnreadStart(direction flow.Direction, end uint32, last int) (start uint32, found bool) {
	reverse := direction.Reverse()
	hasAcknowledgement := func(s flow.Segment) bool { return s.Flags&packet.ACK != 0 }
	if slices.ContainsFunc(c.getSegments(last, reverse), func(s flow.Segment) bool { return s.Acknowledges(end) }) {
		return 0, false
	}
	first := last
	c.isSearching = true
	for !slices.ContainsFunc(c.getSegments(first, reverse), hasAcknowledgement) &&
		first > -timeline.CountTiles(c.getMaxCallAge()) && !c.isOpenedAt(first) && !c.lacksWholeTile(first) {
		first--
	}
	c.isSearching = false
	closing, isClosed := c.findClose(reverse, min(first, 0), last)
	if !isClosed || !hasAcknowledgement(*closing.Segment) {
		return 0, false
	}
	start, isReset := closing.Acknowledgement, false
	for offset := min(first, 0); offset <= last || offset == last+1 && !isReset; offset++ {
		for _, segment := range c.getSegments(offset, reverse) {
			isReset = isReset || segment.Flags&packet.RST != 0
			if segment.Acknowledges(start) {
				start = segment.Acknowledgement
			}
		}
	}
	return start, isReset && flow.Subtract(start, end) < 0
}

// markDiscardedReplies sets IsDiscarded on the replies among events that start, or if binary end, in one of c.discardedRanges.
func (c *connectionDecoder) markDiscardedReplies(events []wire.Event) {
	for _, discarded := range c.discardedRanges {
		for i := range events {
			event := &events[i]
			if event.Kind != wire.KindReply || event.ID.Flow != discarded.flow || event.ConnectionError != wire.NoConnectionError {
				continue
			}
			isUnread := func(sequence uint32) bool { return sequence-discarded.start < discarded.end-discarded.start }
			if start := uint32(event.ID.Sequence); isUnread(start) || discarded.isBinary && isUnread(start+event.Size-1) {
				event.IsDiscarded = true
			}
		}
	}
}
