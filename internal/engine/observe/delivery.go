package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// belongsToHost reports whether a segment of the peer's tile, at localTime, is the host's. One of a group or a service
// address may be another host's.
func (p *peerTap) belongsToHost(absent absentSegment, tile timeline.Tile, localTime int64) bool {
	connection := absent.connection
	if connection.IsMulticast {
		receiver := p.decoder.FindReceiverHost(int(connection.Protocol), connection.GetPayload(absent.Segment))
		if absent.direction == flow.Outbound { // the tap of any other member is no evidence of the message
			return receiver == p.peer
		}
		return receiver == p.host
	}
	if !p.isServiceAddress(connection.Flow.Destination) {
		return true
	}
	if !p.holdsAddress(connection.Flow.Destination, localTime, directions[:]...) || p.isHeldElsewhere(absent, tile, 1) {
		return false
	}
	// Only the holder receives on the address. Otherwise the next holder's clock may be as far off as any.
	return p.holdsAddress(connection.Flow.Destination, localTime, flow.Inbound) || !p.isHeldElsewhere(absent, tile, maxSkewTiles+1)
}

// isHeldElsewhere reports whether the tap of another host that lists a service address holds a segment of the peer's
// tile, within radius of that. A host that has given up the address may still send on it.
func (p *peerTap) isHeldElsewhere(absent absentSegment, tile, radius timeline.Tile) bool {
	var requests []ExchangeRequest
	for _, other := range p.model.Deployment.ListAddressHosts(absent.connection.Flow.Destination.Addr()) {
		for next := tile - radius; next <= tile+radius && other != p.host && other != p.peer && p.isCaptured(other); next++ {
			requests = append(requests, ExchangeRequest{Host: other, Peer: p.peer, Tile: next})
		}
	}
	if p.otherHolders == nil {
		p.otherHolders = map[ExchangeRequest]*flow.Packets{}
	}
	unread := slices.DeleteFunc(slices.Clone(requests), func(request ExchangeRequest) bool { return p.otherHolders[request] != nil })
	for i, exchange := range p.readExchanges(unread) {
		p.otherHolders[unread[i]] = exchange
	}
	key := getSegmentKey(absent.connection, absent.Segment)
	return p.err == nil && slices.ContainsFunc(requests, func(request ExchangeRequest) bool {
		other := p.otherHolders[request].FindConnection(absent.connection.Flow.Reverse())
		return slices.ContainsFunc(other.Segments[absent.direction], func(segment flow.Segment) bool {
			return getSegmentKey(other, &segment) == key
		})
	})
}

// isDelivered reports whether a segment that the peer sent in tile, and that would have reached the
// host at localTime, can have done so. TCP needs an acknowledgement, at either tap, before the next transmission, or an
// RST in return. See isResetDuringTapLoss for a sender that waits for neither.
func (p *peerTap) isDelivered(sent absentSegment, tile timeline.Tile, localTime int64) bool {
	if sent.connection.Flow.Transport != wire.TCP {
		return !isRejected(sent.connection, sent.Time)
	}
	if sent.Length == 0 {
		return p.isControlDelivered(sent, localTime) && !p.followsLostPayload(sent, tile, localTime)
	}
	if isAcknowledged, isDecided := findOutcome(sent.Segment, sent.connection); isDecided {
		return isAcknowledged
	}
	isAnswered := false
	connections := p.readLocalConnections(sent.connection.Flow.Reverse(), timeline.TileAt(localTime))
	if hasResetFor(connections[:], sent.Segment, localTime) || p.hasResetAtSender(sent, tile, localTime) {
		return true
	}
	for _, local := range connections {
		for i := range local.Segments[flow.Outbound] {
			answer := &local.Segments[flow.Outbound][i]
			if !answer.Acknowledges(sent.GetEnd()) {
				continue
			}
			if answer.Time-localTime < tile.Range().End-sent.Time {
				return true
			}
			isAnswered = isAnswered || answer.Time-localTime < (tile+1).Range().End-sent.Time
		}
	}
	isAcknowledged, isDecided := findOutcome(sent.Segment, p.readExchange(tile+1).FindConnection(sent.connection.Flow))
	return isAcknowledged || !isDecided && (isAnswered ||
		p.isResetDuringTapLoss(sent, tile) && !p.usesConnectionAfter(sent.connection.Flow.Reverse(), localTime))
}

// isResetDuringTapLoss reports whether the peer ended the connection with an RST after sent, so that no acknowledgement is due, and
// the host's tap missed a payload that the host sent on that connection near sent. A host that lacks sent would answer the RST.
func (p *peerTap) isResetDuringTapLoss(sent absentSegment, tile timeline.Tile) bool {
	next := p.readExchange(tile + 1).FindConnection(sent.connection.Flow)
	transmitted := slices.Concat(sent.connection.Segments[flow.Outbound], next.Segments[flow.Outbound])
	if !slices.ContainsFunc(transmitted, func(s flow.Segment) bool { return s.Flags&packet.RST != 0 && s.Time >= sent.Time }) {
		return false
	}
	if received := slices.Concat(sent.connection.Segments[flow.Inbound], next.Segments[flow.Inbound]); countSegmentsBefore(received, sent.Time) < len(received) {
		return false
	}
	span := newRangeAround(sent.Time, burstRadius)
	for other := timeline.TileAt(span.Start); other <= timeline.TileAt(span.End-1); other++ {
		if slices.ContainsFunc(p.compareTile(other).absent, func(absent absentSegment) bool {
			return absent.direction == flow.Outbound && absent.Length > 0 && absent.connection.Flow == sent.connection.Flow && span.Contains(absent.Time)
		}) {
			return true
		}
	}
	return false
}

// usesConnectionAfter reports whether the host sends on flow within MaxActivation after start, as a caller does at its timeout,
// before it opens another connection on that flow.
func (r *repair) usesConnectionAfter(tuple wire.Flow, start int64) bool {
	scan := connectionScan{reader: r.reader, flow: tuple}
	for tile := timeline.TileAt(start); tile <= timeline.TileAt(start+r.model.Parameters.MaxActivation); tile++ {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		sent := r.readPackets(tile).FindConnection(tuple).Segments[flow.Outbound]
		if index := countSegmentsBefore(sent, start); index < len(sent) {
			return !isOpening(sent[index])
		}
		if r.awaitTile(tile, r.tile.Range()) || r.isUncovered(tile) {
			break
		}
	}
	return false
}

// hasResetFor reports whether connections hold the RST with which a host without the socket answers sent, which would have
// reached it at localTime (RFC 9293, section 3.5.2). Each captured payload or FIN with that acknowledgement accounts for one RST.
func hasResetFor(connections []*flow.Connection, sent *flow.Segment, localTime int64) bool {
	return countSpareResets(connections, flow.Inbound, sent, newRangeAround(localTime, burstRadius)) > 0
}

// hasResetAtSender is hasResetFor for the sender's tap, in whose tile sent itself accounts for one RST. The host must have closed
// the connection, since a firewall may otherwise have answered in its name.
func (p *peerTap) hasResetAtSender(sent absentSegment, tile timeline.Tile, localTime int64) bool {
	if countSpareResets([]*flow.Connection{sent.connection}, flow.Outbound, sent.Segment, tile.Range()) < 0 {
		return false
	}
	scan, first := connectionScan{reader: p.reader, flow: sent.connection.Flow.Reverse()}, timeline.TileAt(localTime-p.model.Parameters.MaxActivation)
	for own, found := scan.findPreviousTile(first, timeline.TileAt(localTime)); found; own, found = scan.findPreviousTile(first, own-1) {
		segments := p.readPackets(own).FindConnection(scan.flow).Segments[flow.Outbound]
		if slices.ContainsFunc(segments, func(s flow.Segment) bool { return s.Flags&packet.RST == 0 }) {
			return slices.ContainsFunc(segments, func(s flow.Segment) bool { return s.Flags&packet.FIN != 0 && s.GetEnd()+1 == sent.Acknowledgement })
		}
	}
	return false
}

// countSpareResets returns the number of RSTs in span that can answer sent, less the payloads and FINs of direction that they can answer.
func countSpareResets(connections []*flow.Connection, direction flow.Direction, sent *flow.Segment, span timeline.Range) (spareCount int) {
	for _, connection := range connections {
		for _, answer := range flow.SelectSegments(connection.Segments[direction.Reverse()], span) {
			spareCount += convertBool(answer.Flags&(packet.RST|packet.ACK) == packet.RST && answer.Sequence == sent.Acknowledgement)
		}
		for _, other := range flow.SelectSegments(connection.Segments[direction], span) {
			spareCount -= convertBool((other.Length > 0 || other.Flags&packet.FIN != 0) && other.Acknowledgement == sent.Acknowledgement)
		}
	}
	return spareCount
}

// isRejected reports whether an ICMP error follows the datagram that connection sent at sendTime.
func isRejected(connection *flow.Connection, sendTime int64) bool {
	return slices.ContainsFunc(connection.Rejections, func(rejection flow.Rejection) bool {
		return rejection.Direction == flow.Outbound && rejection.Time >= sendTime && rejection.Time < sendTime+burstRadius
	})
}

// isControlDelivered is isDelivered for a SYN, FIN or RST without a payload. Nothing acknowledges an RST, but a host
// that has not received it continues to send.
func (p *peerTap) isControlDelivered(sent absentSegment, localTime int64) bool {
	if sent.Flags&packet.RST != 0 {
		local := p.readLocalConnections(sent.connection.Flow.Reverse(), timeline.TileAt(localTime))
		return !hasSentSince(local[:], localTime+burstRadius) && !p.isRetransmitting(sent.connection.Flow.Reverse(), localTime)
	}
	end := sent.GetEnd()
	if sent.Flags&packet.FIN != 0 {
		end++
	}
	answers := flow.SelectSegments(sent.connection.Segments[flow.Inbound], timeline.Range{
		Start: sent.Time,
		End:   sent.Time + maxAcknowledgementDelay,
	})
	return slices.ContainsFunc(answers, func(answer flow.Segment) bool { return answer.Acknowledges(end) })
}

// hasSentSince reports whether connections hold an outbound segment from start on.
func hasSentSince(connections []*flow.Connection, start int64) bool {
	return slices.ContainsFunc(connections, func(c *flow.Connection) bool {
		return countSegmentsBefore(c.Segments[flow.Outbound], start) < len(c.Segments[flow.Outbound])
	})
}

// followsLostPayload reports whether sent is an RST after payload that has not reached the host. The host would not accept it.
func (p *peerTap) followsLostPayload(sent absentSegment, tile timeline.Tile, localTime int64) bool {
	segments := sent.connection.Segments[flow.Outbound]
	index := slices.IndexFunc(segments, func(s flow.Segment) bool { return s.Length > 0 && s.GetEnd() == sent.Sequence })
	if sent.Flags&packet.RST == 0 || index < 0 {
		return false
	}
	local := p.readLocalConnections(sent.connection.Flow.Reverse(), timeline.TileAt(localTime))
	if slices.ContainsFunc(local[:], func(c *flow.Connection) bool {
		return slices.ContainsFunc(c.Segments[flow.Inbound], func(s flow.Segment) bool { return s.GetEnd() == sent.Sequence })
	}) {
		return false
	}
	payload := sent
	payload.Segment = &segments[index]
	return !p.isDelivered(payload, tile, localTime-(sent.Time-payload.Time))
}

// isRetransmitting reports whether the host's latest payload on flow, just before localTime, repeats the one before it. The
// network is then losing what the peer sends, and the next retransmission may come only after seconds.
func (r *reader) isRetransmitting(tuple wire.Flow, localTime int64) bool {
	scan, last := connectionScan{reader: r, flow: tuple}, timeline.TileAt(localTime+burstRadius)
	var latest *flow.Segment
	for tile := last; tile >= last-1 || latest != nil && tile >= last-maxBackoffTiles; tile-- {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		sent := r.readPackets(tile).FindConnection(tuple).Segments[flow.Outbound]
		for index := countSegmentsBefore(sent, localTime+burstRadius) - 1; index >= 0; index-- {
			switch segment := &sent[index]; {
			case latest == nil && segment.Length > 0:
				latest = segment
			case latest == nil || latest.Time-segment.Time > burstRadius: // a nearer one may be a mirror's copy
				return latest != nil && latest.Sequence-segment.Sequence < segment.Length
			}
		}
		if r.isUncovered(tile) {
			break
		}
	}
	return false
}

// findOutcome reports whether the sender's connection shows that sent was acknowledged or retransmitted,
// and whether the acknowledgement came first.
func findOutcome(sent *flow.Segment, connection *flow.Connection) (isAcknowledged, isDecided bool) {
	received, transmitted := connection.Segments[flow.Inbound], connection.Segments[flow.Outbound]
	acknowledgement := slices.IndexFunc(received, func(s flow.Segment) bool { return s.Acknowledges(sent.GetEnd()) })
	retransmission := slices.IndexFunc(transmitted, func(s flow.Segment) bool {
		return s.Time > sent.Time && sent.Sequence-s.Sequence < s.Length
	})
	isAcknowledged = acknowledgement >= 0 && (retransmission < 0 || received[acknowledgement].Time < transmitted[retransmission].Time)
	return isAcknowledged, isAcknowledged || retransmission >= 0
}
