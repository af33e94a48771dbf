package decode

import (
	"net/netip"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Some applications reply on a connection of their own. The calls that one close ends share the search for such replies.

// poolKey identifies the connections whose calls can be answered on the same other connections.
type poolKey struct {
	peer     deployment.HostIndex
	protocol int32
	callFlow wire.Flow // with the source port 0, unless that is one of the protocol
}

// replyIndex holds the replies to a pool, from the tile first to the end of the one after the current tile.
type replyIndex struct {
	first    timeline.Tile
	byCallID map[uint64][]wire.Message
}

// isAnsweredElsewhere reports whether call, of the current connection, has a reply on another one by the end of the next tile.
func (c *connectionDecoder) isAnsweredElsewhere(call *dissect.OpenCall) bool {
	callFlow := c.session.Flows[call.Direction]
	isReply := func(reply wire.Message) bool {
		return reply.CallID == call.CallID && reply.From == call.To && reply.To == call.From && reply.Time >= call.Time &&
			!c.IsSibling(callFlow, reply.ID.Flow) && (reply.ID.Flow != callFlow.Reverse() || reply.Time >= c.session.Span.End)
	}
	return slices.ContainsFunc(c.indexPoolReplies(call).byCallID[call.CallID], isReply) ||
		slices.ContainsFunc(c.listReplies(c.tile+1, []flow.Connection{*c.readTile(1).FindConnection(c.current.Flow)}), isReply)
}

// indexPoolReplies returns the index for the pool of call, which reaches back to it.
func (c *connectionDecoder) indexPoolReplies(call *dissect.OpenCall) *replyIndex {
	key := poolKey{c.current.Peer, c.current.Protocol, c.session.Flows[call.Direction]}
	if source := &key.callFlow.Source; !c.getProtocol().PortRanges.Contains(source.Port()) {
		*source = wire.NewEndpoint(netip.AddrPortFrom(source.Addr(), 0))
	}
	index := c.replyIndexes[key]
	if index == nil {
		if c.replyIndexes == nil {
			c.replyIndexes = map[poolKey]*replyIndex{}
		}
		index = &replyIndex{first: c.tile + 2, byCallID: map[uint64][]wire.Message{}}
		c.replyIndexes[key] = index
	}
	for index.first > timeline.TileAt(call.Time) {
		index.first--
		var others []flow.Connection
		for other := range c.readTile(int(index.first - c.tile)).IterateConnections(key.peer) {
			if other.Protocol == key.protocol && !c.IsSibling(key.callFlow, other.GetFlow(call.Direction.Reverse())) {
				others = append(others, *other)
			}
		}
		for _, reply := range c.listReplies(index.first, others) {
			index.byCallID[reply.CallID] = append(index.byCallID[reply.CallID], reply)
		}
	}
	return index
}

// listReplies returns the messages of connections, which are of tile, that can be replies. They have no fields.
func (c *connectionDecoder) listReplies(tile timeline.Tile, connections []flow.Connection) (replies []wire.Message) {
	if !slices.ContainsFunc(connections, func(connection flow.Connection) bool { return connection.HasPayload() }) {
		return nil
	}
	for _, event := range c.DecodeAlone(c.session.Host, tile, flow.NewPackets(connections)) {
		if event.Fields = nil; event.Kind == wire.KindReply || event.Type == wire.UnknownType {
			replies = append(replies, event.Message)
		}
	}
	return replies
}
