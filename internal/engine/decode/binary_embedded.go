package decode

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// A segment that holds whole embedded messages passes for an anchor, so later tiles do not read back to the header of the
// message around them. Only the tile with that header can notice it.

// diagnoseEmbeddedMessages adds a cause if a later tile decodes a part of a message of the current tile as a message.
func (b *binaryCodec) diagnoseEmbeddedMessages(c *connectionDecoder) {
	for direction := range flow.DirectionCount {
		if message, found := c.findLastMessage(direction); found && b.isDecodedLater(c, direction, message) {
			c.tap.Causes = normalizeCauses(append(c.tap.Causes, fmt.Sprintf("a message of protocol %q is sent slowly, in segments "+
				"that hold whole embedded messages, so these appear as messages too; disregard the steps within it", b.Name)))
		}
	}
}

// findLastMessage returns the last reassembled message of direction that starts in the current tile.
func (c *connectionDecoder) findLastMessage(direction flow.Direction) (message extent, found bool) {
	for _, message := range slices.Backward(c.extents[direction]) {
		if c.span.Contains(c.streams[direction].getSegment(message.start).Time) {
			return message, true
		}
	}
	return extent{}, false
}

// isDecodedLater reports whether one of the later tiles that have been read gives an event that starts within message.
func (b *binaryCodec) isDecodedLater(c *connectionDecoder, direction flow.Direction, message extent) bool {
	base := c.streams[direction].base
	isEmbedded := func(event wire.Event) bool {
		start := flow.Subtract(uint32(event.ID.Sequence), base)
		return event.ID.Flow == c.flows[direction] && message.start < start && start < message.end
	}
	mayFollowAnchor := false
	for offset := 1; offset <= len(c.later); offset++ {
		connection := c.getConnection(offset)
		if lowest, _, found := connection.FindLowestSequence(direction); !found || flow.Subtract(lowest, base) >= message.end {
			continue
		}
		if mayFollowAnchor && slices.ContainsFunc(c.decodeLaterTile(offset), isEmbedded) {
			return true
		}
		framing := b.surveyTile(c, connection, direction)
		mayFollowAnchor = mayFollowAnchor || framing.hasOwnHeader && (framing.hasAnchor || framing.hasWholeWrites)
	}
	return false
}
