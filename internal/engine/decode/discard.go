package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// discardedRange is the bytes of a flow that arrived after their receiver had closed its socket.
type discardedRange struct {
	flow       wire.Flow
	start, end uint32
}

// addDiscardedRanges records the payload of the current incarnation that its receiver has answered only with an RST.
func (c *connectionDecoder) addDiscardedRanges() {
	for direction := Inbound; direction < directionCount && c.current.Flow.Transport == wire.TCP; direction++ {
		segments := c.getSegments(0, direction)
		if c.flags&(packet.FIN|packet.RST) == 0 && len(c.getSegments(0, direction.Reverse())) > 0 {
			continue
		}
		index := len(segments) - 1
		for index >= 0 && segments[index].Length == 0 {
			index--
		}
		if index < 0 {
			continue
		}
		if start, found := c.findUnreadStart(direction, segments[index].GetEnd()); found {
			c.discardedRanges = append(c.discardedRanges, discardedRange{c.flows[direction], start, segments[index].GetEnd()})
			c.addContextFlow()
		}
	}
}

// findUnreadStart returns the highest acknowledgement of the receiver of direction, if that precedes end, and the receiver
// has closed and reset the connection. A FIN alone may be a half-close, after which it still reads. An RST without an
// acknowledgement proves nothing alone, since the tap may lack the packets before it.
func (c *connectionDecoder) findUnreadStart(direction Direction, end uint32) (start uint32, found bool) {
	reverse := direction.Reverse()
	hasAcknowledgement := func(s Segment) bool { return s.Flags&packet.ACK != 0 }
	if slices.ContainsFunc(c.getSegments(0, reverse), func(s Segment) bool { return s.Acknowledges(end) }) {
		return 0, false
	}
	first := 0
	c.isSearching = true
	for !slices.ContainsFunc(c.getSegments(first, reverse), hasAcknowledgement) &&
		first > -timeline.CountTiles(c.getMaxCallAge()) && !c.isOpenedAt(first) && !c.lacksWholeTile(first) {
		first--
	}
	c.isSearching = false
	closing, isClosed := c.findClose(reverse, first, 0)
	if !isClosed || !hasAcknowledgement(*closing.Segment) {
		return 0, false
	}
	start, isReset := closing.Acknowledgement, false
	for offset := first; offset <= 0 || offset == 1 && !isReset; offset++ {
		for _, segment := range c.getSegments(offset, reverse) {
			isReset = isReset || segment.Flags&packet.RST != 0
			if segment.Acknowledges(start) {
				start = segment.Acknowledgement
			}
		}
	}
	return start, isReset && Subtract(start, end) < 0
}

// markDiscardedReplies sets IsDiscarded on the replies among events that start in one of c.discardedRanges.
func (c *connectionDecoder) markDiscardedReplies(events []wire.Event) {
	for _, discarded := range c.discardedRanges {
		for i := range events {
			if event := &events[i]; event.Kind == wire.KindReply && event.ID.Flow == discarded.flow &&
				event.ConnectionError == wire.NoConnectionError && uint32(event.ID.Sequence)-discarded.start < discarded.end-discarded.start {
				event.IsDiscarded = true
			}
		}
	}
}
