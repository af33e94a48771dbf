package decode

import (
	"cmp"
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// This file derives what the close of a TCP connection does to its messages, for every codec.

// finLength is the number of sequence numbers that a FIN takes. An RST may follow one.
const finLength = 1

func hasAcknowledgement(segment flow.Segment) bool { return segment.Flags&packet.ACK != 0 }

// findReceiverClose returns the offset of the tile with the latest acknowledgement from the receiver of direction, if it has
// closed the connection in that tile. Otherwise it returns 0.
func (c *connectionDecoder) findReceiverClose(direction flow.Direction) (offset int) {
	if c.flags&(packet.FIN|packet.RST) == 0 && len(c.current.Segments[direction.Reverse()]) > 0 {
		return 0
	}
	c.isSearching = true
	for !slices.ContainsFunc(c.getSegments(offset, direction.Reverse()), hasAcknowledgement) &&
		offset > -timeline.CountTiles(c.getMaxPause()) && !c.isOpenedAt(offset) && !c.lacksWholeTile(offset) {
		offset--
	}
	c.isSearching = false
	if _, isClosed := c.findSegment(direction.Reverse(), offset, offset, (*flow.Segment).IsClosing); !isClosed {
		return 0
	}
	return offset
}

// getCloseDeadline returns until when an RST can still show that bytes were not read, or not delivered before a close, or 0.
func (c *connectionDecoder) getCloseDeadline() (deadline int64) {
	for _, closing := range c.session.ListClosings() {
		own, other := c.session.GetSender(closing.Direction), c.session.GetSender(closing.Direction.Reverse())
		if received := &c.session.Streams[closing.Direction.Reverse()]; own.Reset == nil && received.HasCurrent() && other.Acknowledged < received.GetEnd() {
			deadline = max(deadline, other.ProgressTime+timeline.TileLength)
		}
		if closing == own.Close && closing.IsReset && closing.Direction == flow.Inbound && c.session.Span.Contains(closing.First) &&
			dissect.MinPosition < own.Acknowledged && own.Acknowledged+finLength < closing.Position {
			deadline = max(deadline, c.session.Span.End)
		}
	}
	return deadline
}

// unreadRange is the bytes of a flow that arrived after their receiver had closed its socket.
type unreadRange struct {
	flow       wire.Flow
	start, end uint32
	hasBodies  bool // see dissect.Traits
}

// addUnreadRanges records the bytes of the current incarnation that their receiver has answered only with an RST. A FIN alone may be a
// half-close, after which it still reads. An RST without an acknowledgement proves nothing alone, since the tap may lack the
// packets before it.
func (c *connectionDecoder) addUnreadRanges() {
	for direction := range flow.DirectionCount {
		stream, sender, receiver := &c.session.Streams[direction], c.session.GetSender(direction), c.session.GetSender(direction.Reverse())
		if stream.HasCurrent() && receiver.Reset != nil && hasAcknowledgement(*receiver.Close.Segment) && sender.Acknowledged < stream.GetEnd() {
			c.unreadRanges = append(c.unreadRanges, unreadRange{
				c.session.Flows[direction], uint32(sender.Acknowledged), uint32(stream.GetEnd()), c.Codecs[c.current.Protocol].GetTraits().HasBodies,
			})
			c.addContextFlow()
		}
	}
}

// markDiscardedReplies sets IsDiscarded on the replies among events of which the receiver needs a byte in one of c.unreadRanges.
func (c *connectionDecoder) markDiscardedReplies(events []wire.Event) {
	for _, unread := range c.unreadRanges {
		isUnread := func(sequence uint32) bool { return sequence-unread.start < unread.end-unread.start }
		for i := range events {
			if event := &events[i]; event.Kind == wire.KindReply && event.ID.Flow == unread.flow && event.ConnectionError == wire.NoConnectionError {
				start := uint32(event.ID.Sequence)
				isEndUnread := isUnread(start + event.Size - 1)
				event.IsDiscarded = event.IsDiscarded || isUnread(start) || !unread.hasBodies && isEndUnread
				event.IsBodyUnfinished = event.IsBodyUnfinished || isEndUnread && !event.IsDiscarded // its caller may need only the header
			}
		}
	}
}

// addAborts adds a connection failure for each call that is open when its callee closes the connection, unless the reply may be
// among bytes that the tap lacks.
func (c *connectionDecoder) addAborts() {
	for _, call := range c.session.OpenCalls {
		replies := call.Direction.Reverse()
		closing, hole := c.session.FindFirstClose(replies), c.session.Streams[replies].FindHole(call.ReplyStart)
		if !c.session.Span.Contains(max(closing.First, call.Time+1)) || call.Time < c.session.Span.Start-c.getMaxPause() || c.lacksTileSince(call.Time) {
			continue
		}
		isLostByNetwork := replies == flow.Inbound && closing.IsReset && c.session.IsInboundStalled() && c.session.GetSender(replies).Acknowledged == hole
		if closing.AcceptedPosition > hole+finLength && !isLostByNetwork {
			c.addAcknowledgedMiss(c.session.FindAcknowledgementTime(replies, hole+1))
			continue
		}
		if !call.MayBeAnsweredElsewhere || !c.isAnsweredElsewhere(&call) {
			c.session.AddConnectionFailure(call.Message, call.Direction, wire.ConnectionAborted, closing.Arrival)
			c.addContextFlow()
		}
	}
}

// lacksTileSince reports whether the tap was not capturing in some tile between time and the current one. The search for a reply ends there.
func (h *history) lacksTileSince(time int64) bool {
	for offset := int(timeline.TileAt(time)-h.tile) + 1; offset < 0; offset++ {
		if h.lacksWholeTile(offset) {
			return true
		}
	}
	return false
}

// addAcknowledgedMiss adds the tile of time, unless that is 0 or not earlier than the current tile, to Tap.AcknowledgedMisses.
func (c *connectionDecoder) addAcknowledgedMiss(time int64) {
	if tile := timeline.TileAt(time); time != 0 && tile < c.tile && !slices.Contains(c.tap.AcknowledgedMisses, tile) {
		c.tap.AcknowledgedMisses = append(c.tap.AcknowledgedMisses, tile)
	}
}

// addSignals adds the closes and the ICMP errors of the current tile.
func (c *connectionDecoder) addSignals() {
	session := &c.session
	for _, closing := range session.ListClosings() {
		switch {
		case !session.Span.Contains(closing.First), c.isAbortiveClose(closing) && (session.IsIdle || c.isLastCallAnswered(closing.Direction)):
		case closing.IsReset && session.IsIdle, closing.IsRefusal:
			session.AddSignal(dissect.IdleReset, closing.Direction, closing.First)
		case closing.IsReset:
			session.AddSignal(dissect.Reset, closing.Direction, closing.First)
		case closing.Direction == flow.Inbound && session.IsInboundStalled(): // it has overtaken bytes that are still retransmitted
		case !session.IsIdle:
			session.AddSignal(dissect.Close, closing.Direction, closing.First)
		}
	}
	for _, rejection := range c.current.Rejections {
		if !session.IsIdle {
			session.AddSignal(dissect.Unreachable, rejection.Direction, rejection.Time).Sequence = rejection.Sequence
		}
	}
}

// isAbortiveClose reports whether closing is an RST with which a client closes its own socket, as a proxy does to avoid TIME-WAIT. An
// RST without an acknowledgement answers a segment instead.
func (c *connectionDecoder) isAbortiveClose(closing *dissect.Closing) bool {
	tuple, ports := c.session.Flows[closing.Direction], c.Description.Protocols[c.current.Protocol].PortRanges
	isFromClient := c.session.GetSender(closing.Direction).IsClient || !ports.Contains(tuple.Source.Port())
	return closing.IsReset && !closing.IsRefusal && hasAcknowledgement(*closing.Segment) && isFromClient
}

// isLastCallAnswered reports whether the codec pairs by order, and the last call in direction has its whole reply. That call can precede
// the window of the session.
func (c *connectionDecoder) isLastCallAnswered(direction flow.Direction) bool {
	if c.isAlone || !c.Codecs[c.current.Protocol].GetTraits().HasRoles {
		return false
	}
	hasCall := func(offset int) bool {
		return slices.ContainsFunc(c.getSegments(offset, direction), func(segment flow.Segment) bool { return segment.Length > 0 })
	}
	first := 0
	c.isSearching = true
	defer func() { c.isSearching = false }()
	for !hasCall(first) && first > -timeline.CountTiles(c.MaxReplyDelay) && !c.isOpenedAt(first) && !c.lacksWholeTile(first) {
		first--
	}
	return hasCall(first) && !c.MayHaveOpenCall(c.session.Host, c.current.Flow, func(yield func(timeline.Tile, *flow.Packets) bool) {
		for offset := 0; offset >= first && yield(c.tile+timeline.Tile(offset), c.readTile(offset)); offset-- {
		}
	})
}

// MayHaveOpenCall reports whether a call on the TCP connection with the outbound flow can lack its whole reply at the end of tiles,
// which yields packets of host from the latest tile backwards.
func (d *Decoder) MayHaveOpenCall(host deployment.HostIndex, outbound wire.Flow, tiles iter.Seq2[timeline.Tile, *flow.Packets]) bool {
	byTile, last := map[timeline.Tile]*flow.Packets{}, timeline.Tile(0)
	var size historySize
	for tile, packets := range tiles {
		part := size.limitPart(packets.FindConnection(outbound))
		if part.HasPayload() {
			last = max(last, tile)
		}
		byTile[tile] = &flow.Packets{Connections: []flow.Connection{*part}, Drops: packets.Drops, Missing: packets.Missing}
		if size = size.addPart(part); size.own >= maxCondensedSize {
			break
		}
	}
	c := d.newConnectionDecoder(host, last, func(tile timeline.Tile) *flow.Packets { return cmp.Or(byTile[tile], idleTile) })
	defer c.returnToPool()
	isOpen := false
	c.visitIncarnations(c.readTile(0).FindConnection(outbound), func() {
		c.session.SelectConnection(c.current)
		c.session.AssumesClose = true
		c.replayConnection()
		isOpen = len(c.session.OpenCalls) > 0 || c.session.HasUnfinishedReply || c.exceedsBudget
	})
	return isOpen
}

// idleTile stands for a tile without packets.
var idleTile = &flow.Packets{}
