package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// The time of a TCP message is that of its first transmission at the sender, and that of the first one that arrives at
// the receiver. After a network outage the two are further apart than any skew. The sender's tap holds every transmission.

const (
	// maxBackoffTiles and maxRetransmissionTiles bound the time between two transmissions, and that of all of them.
	maxBackoffTiles        = timeline.Tile(flow.MaxBackoff / timeline.TileLength)
	maxRetransmissionTiles = timeline.Tile(flow.MaxOutage / timeline.TileLength)
)

// VisitTransmissions calls visit with the times at which the tap of host can hold the message id, if that was
// retransmitted or delayed, until it returns true. The other end of the message has the time instant at the other host. outbound is
// its direction at host. missing is the unreadable coverage that may hold further transmissions. acknowledgedSize is, for an inbound
// message, the number of bytes from its start whose acknowledgement its sender has received, by the end of the tile of the first one.
func (o *Observer) VisitTransmissions(store Store, host deployment.HostIndex, id wire.ID, outbound bool, instant int64,
	visit func(time int64) (isFound bool)) (acknowledgedSize int, missing []timeline.Missing, err error) {
	r := o.newReader(store, host)
	isRaSTA := id.Flow.Transport == wire.RedundantUDP
	if id.Ordinal&wire.ConnectionErrorOrdinal != 0 {
		r.visitResets(id, outbound, instant, visit)
	} else if id.Flow.Transport == wire.UDP {
		if outbound && r.isOvertaken(id, instant) {
			r.visitEarlierCopies(id, flow.Outbound, instant, visit)
		}
	} else if outbound && isRaSTA {
		r.visitOriginalPDUs(id, instant, visit)
	} else if outbound {
		r.visitEarlierTransmissions(id, instant, visit)
	} else if isRaSTA || !r.visitEarlierCopies(id, flow.Inbound, instant, visit) {
		for _, sender := range r.listCandidatePeers(id.Flow.Reverse()) {
			if o.isCaptured(sender) && isRaSTA {
				r.visitRetransmittedPDU(sender, id, instant, visit)
			} else if o.isCaptured(sender) {
				acknowledgedSize = max(acknowledgedSize, r.visitLaterTransmissions(sender, id, instant, visit))
			}
		}
	}
	return acknowledgedSize, omitUndecided(selectUnreadable(r.missing)), r.err
}

// FindReceivedSYN returns when the tap of host captured the SYN of the connection attempt id near instant, or 0. If the host has
// answered it, and the network has lost that answer, the attempt has failed only at the caller's tap.
func (o *Observer) FindReceivedSYN(store Store, host deployment.HostIndex, id wire.ID, instant int64) (captureTime int64, err error) {
	r := o.newReader(store, host)
	near := newRangeAround(instant, wire.MaxCopyDistance)
	id.Sequence++ // that of the first byte
	for tile := timeline.TileAt(near.Start); tile <= timeline.TileAt(near.End-1) && r.err == nil; tile++ {
		received := r.readPackets(tile).FindConnection(id.Flow.Reverse()).Segments[flow.Inbound]
		if index := slices.IndexFunc(received, func(segment flow.Segment) bool { return opensFor(segment, id) }); index >= 0 {
			return received[index].Time, nil
		}
	}
	return 0, r.err
}

// hasReceivedSYN reports whether the host's tap holds, near instant, the SYN after which id is the first message.
func (r *reader) hasReceivedSYN(id wire.ID, instant int64) bool {
	id.Sequence--
	captureTime, err := r.FindReceivedSYN(r.store, r.host, id, instant)
	r.err = cmp.Or(r.err, err)
	return captureTime != 0
}

// visitResets visits the FINs and RSTs of the flow of id in the host's own tap. If the network loses the first, the callee
// repeats its FIN, or resets each retransmission of the caller. It goes backward from instant at the callee, and forward at
// the caller, as long as that retransmits.
func (r *reader) visitResets(id wire.ID, outbound bool, instant int64, visit func(int64) bool) {
	scan := connectionScan{reader: r, flow: getOutboundFlow(id.Flow, outbound)}
	first, limit := timeline.TileAt(instant), timeline.Tile(timeline.CountTiles(r.model.Parameters.MaxActivation))
	isFound := func(segment flow.Segment) bool { return isClosing(segment) && visit(segment.Time) }
	for tile := first; outbound && tile >= first-limit && r.err == nil; tile-- {
		if scan.mayHoldConnection(tile) {
			sent := r.readPackets(tile).FindConnection(scan.flow).Segments[flow.Outbound]
			if slices.ContainsFunc(sent, isFound) || slices.ContainsFunc(sent, isOpening) || r.isUncovered(tile) {
				return
			}
		}
	}
	deadline := instant + flow.MaxFirstTimeout
	for tile := first; !outbound && tile <= min(timeline.TileAt(deadline), first+limit) && r.err == nil; tile++ {
		connection := r.readPackets(tile).FindConnection(scan.flow)
		if received := connection.Segments[flow.Inbound]; slices.ContainsFunc(received, isFound) ||
			slices.ContainsFunc(received, isClosing) || r.isUncovered(tile) {
			return
		}
		for _, segment := range connection.Segments[flow.Outbound] {
			deadline = max(deadline, segment.Time+flow.MaxFirstTimeout+2*(segment.Time-instant))
		}
	}
}

// listTransmissions returns the times of the outbound segments of connection that hold the first byte of id, and of the
// SYNs for which that byte has waited.
func listTransmissions(connection *flow.Connection, id wire.ID) (times []int64) {
	for _, segment := range connection.Segments[flow.Outbound] {
		if uint32(id.Sequence)-segment.Sequence < segment.Length || opensFor(segment, id) {
			times = append(times, segment.Time)
		}
	}
	return times
}

// opensFor reports whether segment is a SYN after which id is the first message.
func opensFor(segment flow.Segment, id wire.ID) bool {
	return segment.Flags&(packet.SYN|packet.ACK) == packet.SYN && segment.Sequence == uint32(id.Sequence)
}

// visitEarlierTransmissions goes backward through the host's own transmissions of id, from one near instant.
func (r *reader) visitEarlierTransmissions(id wire.ID, instant int64, visit func(int64) bool) {
	scan, near := connectionScan{reader: r, flow: id.Flow}, newRangeAround(instant, wire.MaxCopyDistance)
	last := timeline.TileAt(near.End - 1)
	isRepeated := false
	for tile, first := last, timeline.TileAt(near.Start); tile >= max(first, last-maxRetransmissionTiles) && r.err == nil; tile-- {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		connection := r.readPackets(tile).FindConnection(id.Flow)
		if connection.CountSegments() > 0 && tile.Range().Overlaps(near) { // the tap may have missed the transmission that arrived
			connection = r.readRepairedPackets(tile).FindConnection(id.Flow)
		}
		sent, times := connection.Segments[flow.Outbound], listTransmissions(connection, id)
		isRepeated = isRepeated || slices.ContainsFunc(times, near.Contains)
		if !isRepeated {
			continue
		}
		if len(times) > 0 && times[0] < near.Start && visit(times[0]) || r.isUncovered(tile) {
			return
		}
		if index := slices.IndexFunc(sent, isOpening); index >= 0 && !opensFor(sent[index], id) {
			return
		} else if index >= 0 {
			if missed := r.FindMissedSYN(connection, &sent[index]); missed != nil && visit(missed.FindLoneRecoveredSYN().Time) {
				return
			}
			first = timeline.TileAt(sent[index].Time - r.decoder.GetMaxSYNInterval())
		} else if hasPayload(sent) { // while the message is outstanding, the sender may repeat only earlier bytes
			first = tile - maxBackoffTiles
		}
	}
	if isRepeated {
		return
	}
	// The tap may have missed the transmission that arrived together with its answer, which leaves nothing to repair.
	// A clock skew would leave an acknowledgement after the last captured one.
	isAcknowledgedIn := func(tile timeline.Tile) bool {
		return slices.ContainsFunc(r.readPackets(tile).FindConnection(id.Flow).Segments[flow.Inbound], func(segment flow.Segment) bool {
			return segment.Acknowledges(uint32(id.Sequence) + 1)
		})
	}
	if tile, found := scan.findPreviousTile(last-maxBackoffTiles, timeline.TileAt(near.Start)); found && !isAcknowledgedIn(tile) && !isAcknowledgedIn(tile+1) {
		if times := listTransmissions(r.readPackets(tile).FindConnection(id.Flow), id); len(times) > 0 && times[0] < near.Start && !visit(times[0]) {
			r.visitEarlierTransmissions(id, times[0], visit)
		}
	}
}

// visitLaterTransmissions goes forward through the tap of sender, from its transmission of id at instant until that is
// acknowledged, or no longer repeated.
func (r *reader) visitLaterTransmissions(
	sender deployment.HostIndex, id wire.ID, instant int64, visit func(int64) bool,
) (acknowledgedSize int) {
	isFinal := func(segment flow.Segment) bool {
		return segment.Time >= instant && (segment.Flags&packet.RST != 0 || segment.Acknowledges(uint32(id.Sequence)+1))
	}
	first, latest, deadline := timeline.TileAt(instant), instant, instant+flow.MaxFirstTimeout
	// The tap may have missed the last transmission, which then lies between the latest captured one and end.
	visitMissed := func(end int64) bool {
		for time := end; time > max(latest, instant+wire.MaxSkew); time -= wire.MaxSkew {
			if visit(time) {
				return true
			}
		}
		return false
	}
	for tile := first; tile <= min(timeline.TileAt(deadline), first+maxRetransmissionTiles); tile++ {
		exchanges := r.readExchanges([]ExchangeRequest{{Host: sender, Peer: r.host, Tile: tile}})
		if r.err != nil {
			return 0
		}
		connection := exchanges[0].FindConnection(id.Flow)
		times, received := listTransmissions(connection, id), connection.Segments[flow.Inbound]
		if tile == first && len(times) == 0 && !r.hasReceivedSYN(id, instant) ||
			slices.ContainsFunc(times, func(time int64) bool { return time > instant && visit(time) }) {
			return 0
		}
		if index := slices.IndexFunc(received, isFinal); index >= 0 {
			if visitMissed(received[index].Time) {
				return 0
			}
			return measureAcknowledged(received[index:], uint32(id.Sequence))
		}
		if absent := selectUnreadable(exchanges[0].Missing); len(absent) > 0 {
			r.missing = append(r.missing, absent...)
			return 0
		}
		for _, segment := range flow.SelectSegments(connection.Segments[flow.Outbound], timeline.Range{Start: instant + 1, End: tile.Range().End}) {
			if segment.Flags&(packet.RST|packet.SYN) != 0 && !opensFor(segment, id) {
				return 0
			}
			if segment.HasContent() { // a loss probe repeats the last segment, which can be a FIN
				latest, deadline = segment.Time, segment.Time+min(flow.MaxBackoff, flow.MaxFirstTimeout+3*(segment.Time-instant))
			}
		}
	}
	if latest > instant {
		visitMissed(deadline)
	}
	return 0
}

// measureAcknowledged returns the number of bytes from start that received acknowledges before its first RST or later SYN.
func measureAcknowledged(received []flow.Segment, start uint32) (size int) {
	for index, segment := range received {
		if segment.Flags&packet.RST != 0 || index > 0 && segment.Flags&packet.SYN != 0 {
			break
		}
		if segment.Acknowledges(start) {
			size = max(size, flow.Subtract(segment.Acknowledgement, start))
		}
	}
	return size
}

// isOvertaken reports whether the receiver of the host's datagram id captured a later one within wire.MaxSkew before instant. No skew explains that.
func (r *reader) isOvertaken(id wire.ID, instant int64) bool {
	var requests []ExchangeRequest
	for _, peer := range r.listCandidatePeers(id.Flow) {
		for tile := timeline.TileAt(instant - wire.MaxSkew); tile <= timeline.TileAt(instant) && r.isCaptured(peer); tile++ {
			requests = append(requests, ExchangeRequest{Host: peer, Peer: r.host, Tile: tile})
		}
	}
	return slices.ContainsFunc(r.readExchanges(requests), func(exchange *flow.Packets) bool {
		r.missing = append(r.missing, exchange.Missing...)
		connection := exchange.FindConnection(id.Flow.Reverse())
		return slices.ContainsFunc(connection.Segments[flow.Inbound], func(other flow.Segment) bool {
			return other.Time < instant && flow.Subtract(other.Sequence, uint32(id.Sequence)*connection.SequenceUnit) > 0
		})
	})
}

// visitEarlierCopies goes backward through the segments of direction in the host's tap that hold the start of id, and reports whether visit
// has accepted one. It finds a datagram that the network delayed until instant, unless its number wraps soon, and the first arrival of a
// TCP segment that the tap holds again near instant.
func (r *reader) visitEarlierCopies(id wire.ID, direction flow.Direction, instant int64, visit func(int64) bool) (isFound bool) {
	near, tuple := newRangeAround(instant, wire.MaxCopyDistance), getOutboundFlow(id.Flow, direction == flow.Outbound)
	tap := &hostTap{reader: r, center: timeline.TileAt(instant)}
	visitTiles := func(first, last int64, visit func(int64) bool) bool {
		for _, connection := range flow.IterateHistory(tap, tuple, timeline.TileAt(last), timeline.TileAt(min(first, last))) {
			segments, sequence := connection.Segments[direction], uint32(id.Sequence)*connection.SequenceUnit
			isUnique := id.Flow.Transport == wire.TCP || connection.GetDuplicateWindow() > flow.DuplicateWindow
			if isUnique && slices.ContainsFunc(segments, func(s flow.Segment) bool { return sequence-s.Sequence < s.Length && visit(s.Time) }) {
				return true
			}
			if len(segments) > 0 && flow.Subtract(segments[0].Sequence, sequence) < 0 {
				break
			}
		}
		return false
	}
	return (id.Flow.Transport != wire.TCP || visitTiles(near.Start, near.End-1, near.Contains)) &&
		visitTiles(instant-r.model.Parameters.MaxActivation, near.Start, visit)
}

// A RaSTA message has the time of its first transmission at the sender, and the sequence number of its last one.

// findPDU returns the first outbound datagram of connection with the sequence number of id, or nil.
func findPDU(connection *flow.Connection, id wire.ID) *flow.Segment {
	sent := connection.Segments[flow.Outbound]
	if index := slices.IndexFunc(sent, func(pdu flow.Segment) bool { return pdu.Sequence == uint32(id.Sequence) }); index >= 0 {
		return &sent[index]
	}
	return nil
}

// visitOriginalPDUs goes backward through the host's PDUs that the one with id, near instant, can repeat.
func (r *reader) visitOriginalPDUs(id wire.ID, instant int64, visit func(int64) bool) {
	near := newRangeAround(instant, wire.MaxCopyDistance)
	var repeat []byte
	first := timeline.TileAt(near.Start)
	for tile := timeline.TileAt(near.End - 1); tile >= first && r.err == nil; tile-- {
		connection := r.readPackets(tile).FindConnection(id.Flow)
		if pdu := findPDU(connection, id); pdu != nil && rasta.IsRetransmission(connection.GetPayload(pdu)) {
			repeat, first = connection.GetPayload(pdu), timeline.TileAt(pdu.Time-r.model.Parameters.MaxActivation)
		}
		if repeat == nil {
			continue
		}
		for _, pdu := range connection.Segments[flow.Outbound] {
			if pdu.Time < near.Start && len(connection.GetPayload(&pdu)) == len(repeat) && visit(pdu.Time) {
				return
			}
		}
		if r.isUncovered(tile) {
			return
		}
	}
}

// visitRetransmittedPDU goes forward through the tap of sender, from instant to the PDU with the sequence number of id.
func (r *reader) visitRetransmittedPDU(sender deployment.HostIndex, id wire.ID, instant int64, visit func(int64) bool) {
	hasPassed := func(pdu flow.Segment) bool { return flow.Subtract(pdu.Sequence, uint32(id.Sequence)) >= 0 }
	for tile := timeline.TileAt(instant); tile <= timeline.TileAt(instant+r.model.Parameters.MaxActivation); tile++ {
		exchanges := r.readExchanges([]ExchangeRequest{{Host: sender, Peer: r.host, Tile: tile}})
		if r.err != nil {
			return
		}
		connection := exchanges[0].FindConnection(id.Flow)
		if pdu := findPDU(connection, id); pdu != nil && pdu.Time > instant {
			visit(pdu.Time)
		}
		sent := connection.Segments[flow.Outbound]
		if slices.ContainsFunc(sent, hasPassed) || tile == timeline.TileAt(instant) && len(sent) == 0 {
			return
		}
		if absent := selectUnreadable(exchanges[0].Missing); len(absent) > 0 {
			r.missing = append(r.missing, absent...)
			return
		}
	}
}
