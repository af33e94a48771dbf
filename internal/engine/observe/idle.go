package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// The decoder sees a hole only if its flow has a packet in the same or the preceding tile. This stage compares the sequence numbers
// before and after each longer idle time. Flow summaries locate those times, so the tiles in between cost no packets. No lost
// message is derived from such a hole, since it would lie in a tile that does not depend on this one.

// idleHolePart is the Key.Part of boundaryStage that holds the result of readIdleHoles.
const idleHolePart = 1

// readIdleHoles returns the holes that every tap has in the idle times that tile ends, and that are at most as long as an activation.
func (r *reader) readIdleHoles(tile timeline.Tile) []decode.Hole {
	return *readPart(r, Key{Tile: tile, Host: r.host, Stage: boundaryStage, Part: idleHolePart}, func(r *reader, tile timeline.Tile) *holeList {
		var holes holeList
		connections, previous := r.readPackets(tile).Connections, r.readPackets(tile-1)
		for i := range connections {
			connection := &connections[i]
			earlier := previous.FindConnection(connection.Flow)
			for _, direction := range directions {
				scan := connectionScan{reader: r, flow: connection.Flow, direction: direction}
				if scan.mayResume(connection) && !scan.showsSequence(earlier) {
					holes = append(holes, scan.listHolesBefore(tile)...)
				}
			}
		}
		r.missing, r.unrecovered, r.recoveryMissing = omitUndecided(selectUnreadable(r.missing)), nil, nil // the final ranges in distant tiles concern no caller
		return &holes
	})
}

// mayResume reports whether connection shows a sequence number of s.direction that need not be the first one. An 8-bit number wraps often.
func (s connectionScan) mayResume(connection *flow.Connection) bool {
	if s.flow.Transport == wire.TCP {
		return s.showsSequence(connection) && !hasFlags(connection, packet.SYN)
	}
	return s.showsSequence(connection) && (connection.GetDuplicateWindow() == flow.DuplicateWindow ||
		!isFirstDatagram(connection.Segments[s.direction][0].Sequence, connection.SequenceUnit))
}

// listHolesBefore returns the holes of the repaired packets in the idle time that tile ends.
func (s connectionScan) listHolesBefore(tile timeline.Tile) []decode.Hole {
	previous, found := s.findPreviousTile(tile-timeline.Tile(timeline.CountTiles(s.model.Parameters.MaxActivation)), tile-2)
	if !found {
		return nil
	}
	return s.listHolesBetween(previous, tile)
}

// listHolesBetween returns the holes of the repaired packets between two tiles. The host's tap has the flow in both, and in none between them.
func (s connectionScan) listHolesBetween(previous, tile timeline.Tile) (holes []decode.Hole) {
	readEnds := func(other timeline.Tile) *flow.Packets { // earlier tiles can only fill a hole, and are rarely cached
		if other < previous {
			return noPackets
		}
		return s.readPackets(other)
	}
	if len(s.readPackets(tile-1).Missing) > 0 || len(s.compareTiles(previous, tile, readEnds)) == 0 {
		return nil
	}
	for next := previous + 1; next <= tile; next++ {
		if !s.isActive(s.readRepairedPackets(next)) {
			continue
		}
		if next > previous+1 {
			holes = append(holes, slices.DeleteFunc(s.compareTiles(previous, next, s.readRepairedPackets), s.mayBeNetworkLoss)...)
		}
		previous = next
	}
	return holes
}

// mayBeNetworkLoss reports whether the host itself can lack an inbound hole. On TCP it must show that, by segments that do not
// acknowledge those bytes. An RST proves less, as does any hole of datagrams: the tap of the sender must then hold the bytes.
func (s connectionScan) mayBeNetworkLoss(hole decode.Hole) bool {
	if hole.Outbound || s.flow.Transport != wire.TCP {
		return !hole.Outbound && s.isCaptured(hole.Peer) && !s.isMissedBySender(hole)
	}
	tile := timeline.TileAt(hole.Span.End - 1)
	sent, resetCount := s.readRepairedPackets(tile).FindConnection(s.flow).Segments[flow.Outbound], 0
	acknowledgesHole := func(segment flow.Segment) bool { return segment.Acknowledges(hole.Start + 1) }
	if len(sent) == 0 || slices.ContainsFunc(sent, acknowledgesHole) {
		return false
	}
	for _, segment := range sent {
		resetCount += convertBool(segment.Flags&packet.RST != 0)
	}
	if resetCount > 0 { // a further RST can answer the bytes of the hole
		return resetCount == 1 && s.isCaptured(hole.Peer) && !s.isMissedBySender(hole)
	}
	return !slices.ContainsFunc(s.readPackets(tile + 1).FindConnection(s.flow).Segments[flow.Outbound], acknowledgesHole)
}

// compareTiles returns the holes that later reveals after earlier, without packets in between.
func (s connectionScan) compareTiles(earlier, later timeline.Tile, read flow.PacketReader) (holes []decode.Hole) {
	if len(read(earlier).Missing)+len(read(later).Missing) > 0 {
		return nil
	}
	readAdjacent := func(tile timeline.Tile) *flow.Packets {
		if tile < later {
			tile -= later - 1 - earlier
		}
		return read(tile)
	}
	first := read(later).FindConnection(s.flow).FindFirstSegment()
	for _, hole := range decode.FindFlowHoles(later, readAdjacent, []wire.Flow{s.flow}) {
		isFIN := s.flow.Transport == wire.TCP && hole.GetLength() <= 1
		isRestart := s.flow.Transport != wire.TCP && flow.IsRestart(hole.Start, hole.End, hole.Unit)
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

// isMissedBySender reports whether the tap of the peer lacks a part of an inbound hole too. On TCP it must also be covered around that, since
// an RST suggests a loss in the network.
func (r *reader) isMissedBySender(hole decode.Hole) bool {
	var requests []ExchangeRequest
	for tile := timeline.TileAt(hole.Span.Start - wire.MaxCopyDistance); tile <= timeline.TileAt(hole.Span.End+wire.MaxCopyDistance); tile++ {
		requests = append(requests, ExchangeRequest{Host: hole.Peer, Peer: r.host, Tile: tile})
	}
	parts, isCovered := []decode.Hole{hole}, true
	for _, exchange := range r.readExchanges(requests) {
		sent := exchange.FindConnection(hole.Flow).Segments[flow.Outbound]
		if slices.ContainsFunc(sent, func(segment flow.Segment) bool { return flow.Subtract(segment.Sequence, hole.Start) < 0 }) {
			isCovered = true // the earlier tiles precede the hole
		}
		parts = decode.SubtractSegments(parts, sent)
		r.missing, isCovered = append(r.missing, exchange.Missing...), isCovered && len(exchange.Missing) == 0
	}
	return (isCovered || hole.Flow.Transport != wire.TCP) && len(parts) > 0
}

// listIdleSpans returns the parts of span that lie in the idle holes of tile on the flow of s, merged.
func (s connectionScan) listIdleSpans(tile timeline.Tile, span timeline.Range) (spans []timeline.Range) {
	for _, hole := range s.readIdleHoles(tile) {
		if hole.Flow == getOutboundFlow(s.flow, s.direction == flow.Outbound) {
			spans = append(spans, hole.Span)
		}
	}
	return clipRanges(spans, span)
}

// outlineIdleHoles converts holes for ledger.Losses.IdleHoles.
func (r *reader) outlineIdleHoles(holes []decode.Hole) (outlined []ledger.Hole) {
	for _, hole := range holes {
		converted := r.convertHoles([]decode.Hole{hole})[0]
		if count := r.countHoleMessages(hole); count > 0 && r.decoder.GetTraits(hole.Flow).CallIDBits > 0 {
			callCount, areCalls := r.countLostCalls(hole)
			converted.MayBeExplained = count <= callCount
			converted.IsExplained = converted.MayBeExplained && areCalls
			if hole.Flow.Transport == wire.UDP && count > callCount {
				converted.Length -= max(callCount, 0)
			}
		}
		outlined = append(outlined, converted)
	}
	return outlined
}

// listLostInputs returns wire.Observation.LostInputs: the inbound idle holes, and the drops that an agent has located.
func (r *reader) listLostInputs(tile timeline.Tile) (inputs []wire.LostInput) {
	holes := slices.DeleteFunc(slices.Clone(r.readIdleHoles(tile)), func(hole decode.Hole) bool { return hole.Outbound })
	for i, traffic := range r.summarizeFlows(holes, tile) {
		if !traffic.hasOnlyReplies {
			inputs = append(inputs, wire.LostInput{Range: holes[i].Span, To: traffic.to})
		}
	}
	for _, drop := range selectLocated(r.readPackets(tile).Drops) {
		inputs = append(inputs, wire.LostInput{Range: drop, To: deployment.UnknownComponent})
	}
	return inputs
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

// countLostCalls returns the number of messages that the opposite flow lost in the idle times that overlap replies, less the
// captured replies that lack their call. The next call must have its reply by then, since theirs may still follow otherwise.
// areCalls says that the ids show that no event was lost instead.
func (r *reader) countLostCalls(replies decode.Hole) (count int, areCalls bool) {
	scan := connectionScan{reader: r, flow: getOutboundFlow(replies.Flow, replies.Outbound)}
	last, areCalls := timeline.TileAt(replies.Span.End-1), true
	for tile := timeline.TileAt(replies.Span.Start); tile <= last; tile++ {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		for _, hole := range r.readIdleHoles(tile) {
			if hole.Flow == replies.Flow.Reverse() && hole.Span.Overlaps(replies.Span) && r.answersCallSince(replies.Flow, last, tile.Range().Start) {
				count, areCalls = count+r.countHoleMessages(hole), areCalls && r.countSkippedIDs(hole) == r.countHoleMessages(hole)
			}
		}
		paired := r.readPairing(tile)
		for i, link := range paired.links {
			count -= convertBool(link.call == nil && paired.decoded.orphans[i].ID.Flow == replies.Flow && paired.decoded.orphans[i].Time >= replies.Span.Start)
		}
	}
	return count, areCalls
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

// countSkippedIDs returns the number of ids between those of the calls around hole, or -1 if the tiles of its ends lack one.
func (r *reader) countSkippedIDs(hole decode.Hole) int {
	var before, after *wire.Event
	for _, tile := range [...]timeline.Tile{timeline.TileAt(hole.Span.Start - 1), timeline.TileAt(hole.Span.End - 1)} {
		events := r.readMessages(tile).Events
		for i := range events {
			if call := &events[i]; call.Kind == wire.KindCall && call.ID.Flow == hole.Flow && call.Time < hole.Span.Start {
				before = call
			} else if call.Kind == wire.KindCall && call.ID.Flow == hole.Flow && after == nil {
				after = call
			}
		}
	}
	if before == nil || after == nil {
		return -1
	}
	return int(subtractIDs(after.CallID, before.CallID, r.getCallIDBits(hole.Flow))) - 1
}
