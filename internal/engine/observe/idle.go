package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// The stages see a hole only if its connection has a packet in the same or the preceding tile. Once the search for a call
// or a reply on TCP has failed, the sequence numbers before and after each longer idle time are compared too. The port
// filters locate those times, so a busy connection costs no packets.

// connectionScan follows the connection of a call or a reply, for the payload of the opposite direction.
type connectionScan struct {
	*reader
	flow      wire.Flow // outbound
	direction decode.Direction
}

func (r *reader) newConnectionScan(event *wire.Event) connectionScan {
	scan := connectionScan{reader: r, flow: getOutboundFlow(event.ID.Flow, event.Outbound), direction: decode.Outbound}
	if event.Outbound {
		scan.direction = decode.Inbound
	}
	return scan
}

// mayHoldConnection reports whether tile lacks coverage, or has a connection with the same hash of its ports.
func (s connectionScan) mayHoldConnection(tile timeline.Tile) bool {
	return !s.excludesPorts(tile, packet.HashPorts(s.flow.Source.Port(), s.flow.Destination.Port()))
}

// findPreviousTile returns the latest tile from first to last in which the host's tap holds the connection. It finds none
// before absent coverage.
func (s connectionScan) findPreviousTile(first, last timeline.Tile) (tile timeline.Tile, found bool) {
	for tile = last; tile >= first && s.err == nil; tile-- {
		if !s.mayHoldConnection(tile) {
			continue
		}
		if own := s.readPackets(tile); hasConnection(own, s.flow) || len(own.Missing) > 0 {
			return tile, hasConnection(own, s.flow)
		}
	}
	return tile, false
}

// listHolesBefore returns the ranges in which every tap missed payload, in the idle time that tile ends. It returns none
// if that time starts before first.
func (s connectionScan) listHolesBefore(first, tile timeline.Tile) (spans []timeline.Range) {
	if !hasConnection(s.readPackets(tile), s.flow) {
		return nil
	}
	previous, found := s.findPreviousTile(first, tile-1)
	if !found || previous == tile-1 || len(s.compareTiles(previous, tile, s.readPackets)) == 0 {
		return nil
	}
	for next := previous + 1; next <= tile; next++ {
		if !hasConnection(s.readRepairedPackets(next), s.flow) {
			continue
		}
		if next > previous+1 {
			spans = append(spans, s.compareTiles(previous, next, s.readRepairedPackets)...)
		}
		previous = next
	}
	return spans
}

// compareTiles returns the ranges of the holes that later reveals after earlier, without packets in between.
func (s connectionScan) compareTiles(earlier, later timeline.Tile, read decode.PacketReader) (spans []timeline.Range) {
	if len(read(earlier).Missing)+len(read(later).Missing) > 0 {
		return nil
	}
	readAdjacent := func(tile timeline.Tile) *decode.Packets {
		if tile == later-1 {
			tile = earlier
		}
		return read(tile)
	}
	first := read(later).FindConnection(s.flow).FindFirstSegment()
	for _, hole := range decode.FindFlowHoles(later, readAdjacent, []wire.Flow{s.flow}) {
		// One sequence number alone is a FIN.
		if hole.Outbound != (s.direction == decode.Outbound) || hole.Span.Start >= later.Range().Start || hole.GetLength() <= 1 {
			continue
		}
		hole.Span.Start = max(hole.Span.Start, measureConnection(read(earlier).FindConnection(s.flow)).End)
		if first.Length == 0 && first.Flags == packet.ACK && first.Acknowledgement == hole.End {
			hole.Span.Start = max(hole.Span.Start, first.Time-maxAcknowledgementDelay)
		}
		spans = append(spans, hole.Span)
	}
	return spans
}

// connectionActivity is what the host's tap shows of the connection of a call, after that call.
type connectionActivity struct {
	holes      []timeline.Range // those of the first idle time in which the callee's flow has any
	lastTime   int64            // of the last packet
	hasPayload bool             // the callee sent payload in the tile of the call or of the last packet
}

// scanConnection returns the activity of the TCP connection of call in span, which starts at call.
func (r *reader) scanConnection(call *wire.Event, span timeline.Range) (activity connectionActivity) {
	scan := r.newConnectionScan(call)
	first, last := timeline.TileAt(span.Start), timeline.TileAt(span.End-1)
	wasIdle := false
	for tile := first + 1; tile <= last && len(activity.holes) == 0; tile++ {
		isIdle := !scan.mayHoldConnection(tile)
		if wasIdle && !isIdle {
			activity.holes = clipRanges(scan.listHolesBefore(first, tile), span)
			isIdle = !hasConnection(r.readPackets(tile), scan.flow)
		}
		wasIdle = isIdle
	}
	for last > first && (!scan.mayHoldConnection(last) || !hasConnection(r.readPackets(last), scan.flow)) {
		last--
	}
	for _, tile := range [...]timeline.Tile{first, last} {
		connection := r.readPackets(tile).FindConnection(scan.flow)
		activity.lastTime = max(activity.lastTime, measureConnection(connection).End-1)
		activity.hasPayload = activity.hasPayload || hasPayload(connection.Segments[scan.direction])
	}
	return activity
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
	if holes = clipRanges(holes, span); len(holes) > 0 {
		return holes[len(holes)-1]
	}
	return timeline.Range{}
}
