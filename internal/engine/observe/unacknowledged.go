package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// markUnacknowledgedReplies sets DeliveryUnknown on the TCP replies of tap whose caller has no tap, and has not acknowledged them
// although they were retransmitted or reset. Only an acknowledgement shows that such a caller got a reply.
func (r *reader) markUnacknowledgedReplies(tile timeline.Tile, tap *decode.Tap) {
	connections := r.readPackets(tile).Connections
	for i := range connections {
		connection := &connections[i]
		if connection.Flow.Transport != wire.TCP || connection.Peer < 0 || r.isCaptured(connection.Peer) {
			continue
		}
		unacknowledged := r.findUnacknowledged(connection, tile)
		for j := 0; j < len(tap.Events) && unacknowledged.IsKnown; j++ {
			reply := &tap.Events[j]
			if reply.ID.Flow == connection.Flow && reply.Kind == wire.KindReply && reply.ConnectionError == wire.NoConnectionError && !reply.IsDiscarded &&
				uint32(reply.ID.Sequence)+reply.Size-1-unacknowledged.Start < unacknowledged.End-unacknowledged.Start {
				reply.DeliveryUnknown, tap.ContextFlows = true, addFlow(tap.ContextFlows, connection.Flow)
			}
		}
	}
}

// findUnacknowledged returns the bytes that the host has sent on connection in tile, and that the next two tiles do not acknowledge. The
// result is unknown without a sign that they did not arrive, since the tap can have missed an acknowledgement.
func (r *reader) findUnacknowledged(connection *flow.Connection, tile timeline.Tile) (bytes flow.SequenceSpace) {
	for _, sent := range connection.Segments[flow.Outbound] {
		switch {
		case sent.Length == 0:
		case !bytes.IsKnown:
			bytes = flow.SequenceSpace{Start: sent.Sequence, End: sent.GetEnd(), IsKnown: true}
		case flow.Subtract(sent.GetEnd(), bytes.End) > 0:
			bytes.End = sent.GetEnd()
		}
	}
	var firstTime int64 // of a transmission of the first of bytes
	hasSign := false
	for next := tile; next <= tile+2 && bytes.IsKnown; next++ {
		part := r.readPackets(next).FindConnection(connection.Flow)
		for _, received := range part.Segments[flow.Inbound] {
			if received.Acknowledges(bytes.Start + 1) {
				bytes.Start, firstTime, hasSign = received.Acknowledgement, 0, false
			}
		}
		if bytes.IsKnown = flow.Subtract(bytes.End, bytes.Start) > 0; !bytes.IsKnown {
			break
		}
		for _, sent := range part.Segments[flow.Outbound] {
			if bytes.Start-sent.Sequence < sent.Length {
				hasSign = hasSign || firstTime != 0 && sent.Time-firstTime > burstRadius // a nearer one may be a mirror's copy
				firstTime = sent.Time
			}
		}
		hasSign = hasSign || slices.ContainsFunc(part.Segments[flow.Inbound], func(received flow.Segment) bool {
			return received.Flags&(packet.RST|packet.ACK) == packet.RST && received.Sequence != 0
		})
	}
	bytes.IsKnown = bytes.IsKnown && hasSign
	return bytes
}
