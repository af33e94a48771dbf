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
func (r *reader) markUnacknowledgedReplies(tap *decode.Tap) {
	for i := range tap.Events {
		reply := &tap.Events[i]
		if reply.Outbound && reply.Kind == wire.KindReply && !r.isCaptured(reply.Peer) && reply.ID.Flow.Transport == wire.TCP &&
			reply.ConnectionError == wire.NoConnectionError && !reply.IsDiscarded && r.lacksAcknowledgement(reply) {
			reply.DeliveryUnknown, tap.ContextFlows = true, addFlow(tap.ContextFlows, reply.ID.Flow)
		}
	}
}

// lacksAcknowledgement reports whether the end of sent is not acknowledged within two tile lengths, which hold a first retransmission.
// That needs a sign that it did not arrive, since the tap can have missed an acknowledgement.
func (r *reader) lacksAcknowledgement(sent *wire.Event) (hasSign bool) {
	span, end := timeline.Range{Start: sent.Time, End: sent.Time + 2*timeline.TileLength}, uint32(sent.ID.Sequence)+sent.Size
	isReset := func(received flow.Segment) bool { return received.Flags&(packet.RST|packet.ACK) == packet.RST }
	isRepetition := func(other flow.Segment) bool { // a nearer one may be a mirror's copy
		return other.Time > sent.Time+burstRadius && other.Length > 0 && flow.Subtract(other.Sequence, uint32(sent.ID.Sequence)) <= 0
	}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		part := r.readPackets(tile).FindConnection(sent.ID.Flow)
		received := flow.SelectSegments(part.Segments[flow.Inbound], span)
		if slices.ContainsFunc(received, func(segment flow.Segment) bool { return segment.Acknowledges(end) }) {
			return false
		}
		hasSign = hasSign || slices.ContainsFunc(received, isReset) || slices.ContainsFunc(flow.SelectSegments(part.Segments[flow.Outbound], span), isRepetition)
	}
	return hasSign
}
