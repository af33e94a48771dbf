package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// The stages see a hole only if its connection has a packet in the same or the preceding tile. Once the search for a call
// on TCP, or for a reply, has failed, the sequence numbers before and after each longer idle time are compared too. The port
// filters locate those times, so a busy TCP connection costs no packets.

// connectionScan follows the connection of a call or a reply, for the payload of the opposite direction.
type connectionScan struct {
	*reader
	flow      wire.Flow // outbound
	direction flow.Direction
}

func (r *reader) newConnectionScan(event *wire.Event) connectionScan {
	scan := connectionScan{reader: r, flow: getOutboundFlow(event.ID.Flow, event.Outbound), direction: flow.Outbound}
	if event.Outbound {
		scan.direction = flow.Inbound
	}
	return scan
}

// mayHoldConnection reports whether tile lacks coverage, or has a connection with the same hash of its ports.
func (s connectionScan) mayHoldConnection(tile timeline.Tile) bool {
	if s.flow.Transport == wire.TCP {
		return !s.excludesPorts(tile, flow.HashPorts(s.flow))
	}
	return !s.readCachedSummary(tile).ExcludesDatagrams(flow.HashPorts(s.flow))
}

// measureActivity returns the range of the packets that show the sequence numbers of s.direction. On TCP, acknowledgements do.
func (s connectionScan) measureActivity(packets *flow.Packets) timeline.Range {
	connection := packets.FindConnection(s.flow)
	if s.flow.Transport == wire.TCP {
		return measureConnection(connection)
	}
	return measureSegments(connection.Segments[s.direction])
}

func (s connectionScan) isActive(packets *flow.Packets) bool {
	return !s.measureActivity(packets).IsEmpty()
}

// findPreviousTile returns the latest tile from first to last in which the host's tap holds the connection. It finds none
// before absent coverage.
func (s connectionScan) findPreviousTile(first, last timeline.Tile) (tile timeline.Tile, found bool) {
	for tile = last; tile >= first && s.err == nil; tile-- {
		if !s.mayHoldConnection(tile) {
			continue
		}
		if own := s.readPackets(tile); s.isActive(own) || len(own.Missing) > 0 {
			return tile, s.isActive(own)
		}
	}
	return tile, false
}

// listHolesBefore returns the holes of the repaired packets in the idle time that tile ends. It returns none
// if that time starts before first.
func (s connectionScan) listHolesBefore(first, tile timeline.Tile) (holes []decode.Hole) {
	if !s.isActive(s.readPackets(tile)) {
		return nil
	}
	previous, found := s.findPreviousTile(first, tile-1)
	if !found || previous == tile-1 || len(s.compareTiles(previous, tile, s.readPackets)) == 0 {
		return nil
	}
	for next := previous + 1; next <= tile; next++ {
		if !s.isActive(s.readRepairedPackets(next)) {
			continue
		}
		if next > previous+1 {
			holes = append(holes, slices.DeleteFunc(s.compareTiles(previous, next, s.readRepairedPackets), s.isNetworkLoss)...)
		}
		previous = next
	}
	return holes
}

// isNetworkLoss reports whether the host answers the packet that reveals an inbound TCP hole with an RST, without having acknowledged
// those bytes, and the repair has not taken them from their sender's tap.
func (s connectionScan) isNetworkLoss(hole decode.Hole) bool {
	if s.flow.Transport != wire.TCP || hole.Outbound || !s.isCaptured(hole.Peer) {
		return false
	}
	resetCount := 0
	for _, sent := range s.readRepairedPackets(timeline.TileAt(hole.Span.End - 1)).FindConnection(s.flow).Segments[flow.Outbound] {
		if sent.Acknowledges(hole.Start + 1) {
			return false
		}
		resetCount += convertBool(sent.Flags&packet.RST != 0)
	}
	return resetCount == 1 && !s.isMissedBySender(hole) // a further RST can answer the bytes of the hole
}

func listSpans(holes []decode.Hole) (spans []timeline.Range) {
	for _, hole := range holes {
		spans = append(spans, hole.Span)
	}
	return spans
}

// compareTiles returns the holes that later reveals after earlier, without packets in between.
func (s connectionScan) compareTiles(earlier, later timeline.Tile, read flow.PacketReader) (holes []decode.Hole) {
	if len(read(earlier).Missing)+len(read(later).Missing) > 0 {
		return nil
	}
	readAdjacent := func(tile timeline.Tile) *flow.Packets {
		if tile == later-1 {
			tile = earlier
		}
		return read(tile)
	}
	first := read(later).FindConnection(s.flow).FindFirstSegment()
	for _, hole := range decode.FindFlowHoles(later, readAdjacent, []wire.Flow{s.flow}) {
		isFIN := s.flow.Transport == wire.TCP && hole.GetLength() <= 1
		isRestart := s.flow.Transport != wire.TCP && isFirstDatagram(hole.End, hole.Unit)
		if hole.Outbound != (s.direction == flow.Outbound) || hole.Span.Start >= later.Range().Start || isFIN || isRestart {
			continue
		}
		hole.Span.Start = max(hole.Span.Start, s.measureActivity(read(earlier)).End)
		if first.Length == 0 && first.Flags == packet.ACK && first.Acknowledgement == hole.End {
			hole.Span.Start = max(hole.Span.Start, first.Time-maxAcknowledgementDelay)
		}
		holes = append(holes, hole)
	}
	return holes
}

// isFirstDatagram reports whether sequence is one with which a restarted sender begins. unit is Connection.SequenceUnit.
func isFirstDatagram(sequence, unit uint32) bool { return sequence/unit <= 1 }

// idleLookback is the longest idle time of a flow whose loss is reported with the packet that ends it.
const idleLookback = routineOffsetAge

// listIdleLosses returns the idle times that tile ends and in which every tap missed messages. Only a quiet host reads that
// much of its past anyway.
func (r *reader) listIdleLosses(tile timeline.Tile) (spans []timeline.Range) {
	if !newRepair(r, tile).isQuiet() {
		return nil
	}
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	for _, connection := range r.readPackets(tile).Connections {
		if connection.Flow.Transport == wire.RedundantUDP || hasFlags(&connection, packet.SYN) {
			continue
		}
		for _, direction := range directions {
			scan := connectionScan{reader: search, flow: connection.Flow, direction: direction}
			spans = append(spans, listSpans(scan.listHolesBefore(tile-idleLookback, tile))...)
		}
	}
	r.missing, r.err = append(r.missing, selectUnreadable(search.missing)...), search.err
	return spans
}

// listTapHolesBefore is listHolesBefore without the datagrams that the tap of a captured sender may hold.
func (s connectionScan) listTapHolesBefore(first, tile timeline.Tile) []decode.Hole {
	return slices.DeleteFunc(s.listHolesBefore(first, tile), func(hole decode.Hole) bool {
		return s.flow.Transport != wire.TCP && !hole.Outbound && s.isCaptured(hole.Peer) && !s.isMissedBySender(hole)
	})
}

// removeLostExchanges removes those of holes, which lie on the flow of the reply to call, that are exactly the replies to later
// calls which were lost too. HTTP answers in order, so it has no such hole.
func (s connectionScan) removeLostExchanges(holes []decode.Hole, call *wire.Event) []decode.Hole {
	if len(holes) == 0 || s.findProtocol(s.flow).Codec == protocol.HTTP1 {
		return holes
	}
	return slices.DeleteFunc(holes, func(hole decode.Hole) bool {
		count := s.countHoleMessages(hole)
		return count > 0 && count <= s.countLaterLostCalls(hole, call)
	})
}

// countHoleMessages returns the number of messages in hole, or 0 if its length is no multiple of their size.
func (r *reader) countHoleMessages(hole decode.Hole) int {
	if hole.Flow.Transport != wire.TCP {
		return hole.GetLength()
	}
	size := r.summarizeFlows([]decode.Hole{hole}, timeline.TileAt(hole.Span.End-1))[0].meanSize
	if size == 0 || hole.GetLength()%size != 0 {
		return 0
	}
	return hole.GetLength() / size
}

// countLaterLostCalls returns the number of calls after call that its flow lost in the idle times that overlap replies, less the
// captured replies that lack their call. The next call must have its reply by then, since theirs may still follow otherwise. Close
// to call, where its own reply is expected, the ids must also show that no event was lost instead.
func (s connectionScan) countLaterLostCalls(replies decode.Hole, call *wire.Event) (count int) {
	s.direction = s.direction.Reverse()
	isDistant := replies.Span.Start > call.Time+pairingHorizon
	first, last := timeline.TileAt(max(replies.Span.Start, call.Time)), timeline.TileAt(replies.Span.End-1)
	for tile := first; tile <= last; tile++ {
		for _, hole := range s.listTapHolesBefore(timeline.TileAt(call.Time), tile) {
			if hole.Span.Overlaps(replies.Span) && (isDistant || s.hasOnlyCallsSince(call, tile)) &&
				s.answersCallSince(replies.Flow, last, tile.Range().Start) {
				count += s.countHoleMessages(hole)
			}
		}
	}
	for tile := first; tile <= last && count > 0; tile++ {
		paired := s.readPairing(tile)
		for i, link := range paired.links {
			count -= convertBool(link.call == nil && paired.decoded.orphans[i].ID.Flow == replies.Flow)
		}
	}
	return count
}

// answersCallSince reports whether tile has a reply on flow whose call is in tile, or not before start.
func (r *reader) answersCallSince(flow wire.Flow, tile timeline.Tile, start int64) bool {
	paired := r.readPairing(tile)
	for i := 0; r.err == nil && i < len(paired.decoded.Events); i++ {
		if event := &paired.decoded.Events[i]; event.Kind == wire.KindReply && event.ID.Flow == flow {
			index, isOrphan := slices.BinarySearch(paired.decoded.orphanIndexes, int32(i))
			if !isOrphan || paired.links[index].call != nil && paired.links[index].call.Time >= start {
				return true
			}
		}
	}
	return false
}

// hasOnlyCallsSince reports whether tile has a later call on the flow of call whose id has advanced as far as its sequence number.
func (r *reader) hasOnlyCallsSince(call *wire.Event, tile timeline.Tile) bool {
	return slices.ContainsFunc(r.readMessages(tile).Events, func(later wire.Event) bool {
		return later.Kind == wire.KindCall && later.ID.Flow == call.ID.Flow && later.CallID-call.CallID == later.ID.Sequence-call.ID.Sequence
	})
}

// findIdleDatagramHole returns the part of span that lies in the last idle time with a hole of the caller's UDP flow, or an empty
// range. The datagram of that flow that follows reply is searched up to the tile last, and isDecided says that it was found.
func (r *reader) findIdleDatagramHole(reply *wire.Event, span timeline.Range, last timeline.Tile) (hole timeline.Range, isDecided bool) {
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	scan, first := search.newConnectionScan(reply), timeline.TileAt(span.Start-1)
	for tile := first; tile <= last && !isDecided && search.err == nil; tile++ {
		for _, part := range clipRanges(listSpans(scan.listTapHolesBefore(first, tile)), span) {
			hole = part
		}
		isDecided = scan.measureActivity(search.readPackets(tile)).End > reply.Time
	}
	r.missing, r.err = append(r.missing, selectUnreadable(search.missing)...), search.err
	return hole, isDecided
}

// isMissedBySender reports whether the tap of the peer is covered around an inbound hole, and lacks a part of that too.
func (r *reader) isMissedBySender(hole decode.Hole) bool {
	var requests []ExchangeRequest
	for tile := timeline.TileAt(hole.Span.Start - wire.MaxCopyDistance); tile <= timeline.TileAt(hole.Span.End+wire.MaxCopyDistance); tile++ {
		requests = append(requests, ExchangeRequest{Host: hole.Peer, Peer: r.host, Tile: tile})
	}
	parts, isCovered := []decode.Hole{hole}, true
	for _, exchange := range r.readExchanges(requests) {
		parts = decode.SubtractSegments(parts, exchange.FindConnection(hole.Flow).Segments[flow.Outbound])
		r.missing, isCovered = append(r.missing, exchange.Missing...), isCovered && len(exchange.Missing) == 0
	}
	return isCovered && len(parts) > 0
}

// findLastIdleHole returns the part of span that lies in a hole of the caller's flow, in one of the two idle times
// before reply: the callee may have acknowledged the lost call long before. Without one, it returns an empty range.
func (r *reader) findLastIdleHole(reply *wire.Event, span timeline.Range) timeline.Range {
	scan := r.newConnectionScan(reply)
	first, tile := timeline.TileAt(span.Start), timeline.TileAt(reply.Time)
	holes := scan.listHolesBefore(first, tile)
	if previous, found := scan.findPreviousTile(first, tile-1); found && len(holes) == 0 &&
		!slices.ContainsFunc(r.readPackets(previous).FindConnection(scan.flow).Segments[:], hasPayload) {
		holes = scan.listHolesBefore(first, previous)
	}
	if spans := clipRanges(listSpans(holes), span); len(spans) > 0 {
		return spans[len(spans)-1]
	}
	return timeline.Range{}
}
