package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// streamMessage is a call or a reply of a TCP stream.
type streamMessage struct {
	wire.Message           // with Time, Kind, From, To, CallID and ID.Sequence
	acknowledgement uint32 // of its first segment
}

// addAborts adds a connection failure for each call that is open when its callee closes the connection.
// It replaces c.streams and c.extents.
func (b *binaryCodec) addAborts(c *connectionDecoder) {
	for direction := range flow.DirectionCount {
		if c.isClosedFirst(direction.Reverse()) {
			b.abortCalls(c, direction)
		}
	}
}

// abortCalls is addAborts for the calls of one direction.
func (b *binaryCodec) abortCalls(c *connectionDecoder, direction flow.Direction) {
	first := 0
	for first > -timeline.CountTiles(c.getMaxCallAge()) && !c.isOpenedAt(first) && !c.lacksWholeTile(first) {
		first--
	}
	closing, found := c.findFirstClose(direction.Reverse(), first, 0)
	if !found {
		return
	}
	calls := b.listMessages(c, direction, wire.KindCall, c.assembleStream(direction, c.findBase(direction), first, 0))
	if len(calls) == 0 {
		return
	}
	replyStream := c.assembleStream(direction.Reverse(), closing.Sequence, first, 0)
	replies := b.listMessages(c, direction.Reverse(), wire.KindReply, replyStream)
	if extents := c.extents[direction.Reverse()]; len(replies) > 0 &&
		b.isCutReply(c, direction.Reverse(), replyStream, extents[len(extents)-1]) {
		replies = replies[:len(replies)-1]
	}
	calls = slices.DeleteFunc(removeAnswered(calls, replies), func(call streamMessage) bool {
		// The reply may be among the bytes that the tap lacks.
		start := flow.Subtract(call.acknowledgement, replyStream.base)
		end := replyStream.getSequence(start + len(replyStream.getBytes(start)))
		if closing.Follows(end) || c.findAcceptedClose(direction.Reverse(), closing).Follows(end) {
			return false
		}
		acknowledgement, found := c.findSegment(direction, first, -1, func(s *flow.Segment) bool { return s.Acknowledges(end + 1) })
		if tile := c.tile + timeline.Tile(acknowledgement.offset); found && !slices.Contains(c.tap.AcknowledgedMisses, tile) {
			c.tap.AcknowledgedMisses = append(c.tap.AcknowledgedMisses, tile)
		}
		return true
	})
	if len(calls) > 0 && len(replies) == 0 {
		calls = removeAnswered(calls, b.listOtherReplies(c, direction.Reverse(), timeline.TileAt(calls[0].Time)))
	}
	for _, call := range calls {
		c.addConnectionFailure(call.Message, call.Time, direction, wire.ConnectionAborted, closing.getArrival())
	}
}

// listMessages returns the messages of s that have kind.
func (b *binaryCodec) listMessages(c *connectionDecoder, direction flow.Direction, kind wire.Kind, s *stream) (messages []streamMessage) {
	b.frameStream(c, direction, s)
	for _, framed := range c.extents[direction] {
		data := s.getBytes(framed.start)
		header := b.readHeader(c, data)
		// A message of a type that is not described may be a reply.
		if !header.hasComponents || header.message == nil && kind == wire.KindCall || header.message != nil && header.message.kind != kind {
			continue
		}
		segment := s.pieces[s.findPiece(framed.start)].segment
		message := wire.Message{Time: segment.Time, Kind: kind, From: header.from, To: header.to, CallID: b.callIDField.readValue(data)}
		message.ID.Sequence = uint64(s.getSequence(framed.start))
		messages = append(messages, streamMessage{message, segment.Acknowledgement})
	}
	return messages
}

// listOtherReplies returns the replies on all connections with the current peer, from firstTile to the
// next tile. Some applications reply on a connection of their own. The replies on a sibling belong to its own calls.
func (b *binaryCodec) listOtherReplies(c *connectionDecoder, direction flow.Direction, firstTile timeline.Tile) (replies []streamMessage) {
	s := &c.streams[direction]
	for tile := firstTile; tile <= c.tile+1; tile++ {
		connections := c.readTile(int(tile - c.tile)).Connections
		for i := range connections {
			other := &connections[i]
			segments := other.Segments[direction]
			if other.Peer != c.current.Peer || other.Protocol != c.current.Protocol || len(segments) == 0 ||
				other.Flow == c.current.Flow && tile <= c.tile ||
				c.IsSibling(c.flows[direction.Reverse()], other.GetFlow(direction)) {
				continue
			}
			s.reset(segments[0].Sequence)
			s.addSegments(other, segments)
			s.copyPieces()
			replies = append(replies, b.listMessages(c, direction, wire.KindReply, s)...)
		}
	}
	return replies
}

// removeAnswered returns the calls whose id none of the later replies repeats.
func removeAnswered(calls, replies []streamMessage) []streamMessage {
	type replyKey struct {
		callID         uint64
		caller, callee deployment.ComponentIndex
	}
	latestTimes := map[replyKey]int64{}
	for _, reply := range replies {
		key := replyKey{reply.CallID, reply.To, reply.From}
		latestTimes[key] = max(latestTimes[key], reply.Time)
	}
	return slices.DeleteFunc(calls, func(call streamMessage) bool {
		return latestTimes[replyKey{call.CallID, call.From, call.To}] >= call.Time
	})
}
