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
// although they were retransmitted or reset, or it has since acknowledged only earlier bytes. Only an acknowledgement shows that such a caller got a reply.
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
	var latest *flow.Segment // received
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		part := r.readPackets(tile).FindConnection(sent.ID.Flow)
		received := flow.SelectSegments(part.Segments[flow.Inbound], span)
		if slices.ContainsFunc(received, func(segment flow.Segment) bool { return segment.Acknowledges(end) }) {
			return false
		}
		hasSign = hasSign || slices.ContainsFunc(received, isReset) || slices.ContainsFunc(flow.SelectSegments(part.Segments[flow.Outbound], span), isRepetition) ||
			hasRejectedReset(part, span)
		if count := len(received); count > 0 {
			latest = &received[count-1]
		}
	}
	return hasSign || latest != nil && latest.Time > sent.Time+minRetransmissionDelay && !latest.Acknowledges(uint32(sent.ID.Sequence)+1)
}

// hasRejectedReset reports whether the peer of part answers an RST of the host in span by acknowledging less than that. It then lacks
// earlier bytes (RFC 5961, section 3.2), which the host no longer retransmits.
func hasRejectedReset(part *flow.Connection, span timeline.Range) bool {
	sent := flow.SelectSegments(part.Segments[flow.Outbound], span)
	index := slices.IndexFunc(sent, func(segment flow.Segment) bool { return segment.Flags&packet.RST != 0 })
	if index < 0 {
		return false
	}
	span.Start = sent[index].Time
	return slices.ContainsFunc(flow.SelectSegments(part.Segments[flow.Inbound], span), func(answer flow.Segment) bool {
		return answer.Flags == packet.ACK && answer.Length == 0 && !answer.Acknowledges(sent[index].Sequence)
	})
}

// removeRetransmittedHoles removes the outbound TCP holes of tap whose bytes the network has lost too, and which the host's tap holds in a
// later retransmission. That yields their messages. The decoder does not look that far ahead.
func (r *reader) removeRetransmittedHoles(tile timeline.Tile, tap *decode.Tap) {
	var flows []wire.Flow
	holesByFlow := map[wire.Flow][]decode.Hole{}
	for _, hole := range tap.Holes {
		if hole.Outbound && hole.Flow.Transport == wire.TCP {
			if holesByFlow[hole.Flow] == nil {
				flows = append(flows, hole.Flow)
			}
			holesByFlow[hole.Flow] = append(holesByFlow[hole.Flow], hole)
		}
	}
	isFilled := map[decode.Hole]bool{}
	for _, outbound := range flows {
		for _, hole := range r.selectRetransmitted(holesByFlow[outbound], tile) {
			isFilled[hole], tap.ContextFlows = true, addFlow(tap.ContextFlows, outbound)
		}
	}
	tap.Holes = slices.DeleteFunc(tap.Holes, func(hole decode.Hole) bool { return isFilled[hole] })
}

// selectRetransmitted returns those of holes whose bytes the host sends again before the peer acknowledges them. holes are of one flow, in
// ascending order, and tile has revealed them. The search ends with the connection or the coverage, and unless a later segment is
// outstanding whose retransmission is due.
func (r *reader) selectRetransmitted(holes []decode.Hole, tile timeline.Tile) (filled []decode.Hole) {
	position, last := holes[0].Start, tile+1 // the bytes of holes[0] before position have been retransmitted
	for next := tile; next <= min(last, tile+r.decoder.CountPauseTiles()); next++ {
		if next > tile+1 && (r.awaitTile(next, tile.Range()) || r.isUncovered(next)) {
			break
		}
		for direction, segment := range r.readPackets(next).FindConnection(holes[0].Flow).IterateSegments() {
			if segment.Flags&packet.RST != 0 {
				return filled
			}
			for direction == flow.Inbound && segment.Acknowledges(position+1) || direction == flow.Outbound && position-segment.Sequence < segment.Length {
				if direction == flow.Outbound {
					if position = segment.GetEnd(); flow.Subtract(position, holes[0].End) < 0 {
						break
					}
					filled = append(filled, holes[0])
				}
				if holes = holes[1:]; len(holes) == 0 {
					return filled
				}
				position = holes[0].Start
			}
			if revealTime := holes[0].Span.End - 1; direction == flow.Outbound && segment.Time >= revealTime && segment.HasContent() {
				last = max(last, timeline.TileAt(segment.Time+max(flow.MaxFirstTimeout, 2*(segment.Time-revealTime))))
			}
		}
	}
	return filled
}
