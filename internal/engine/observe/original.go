package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Nothing in a TCP segment marks it as a retransmission. If the host's tap has missed the first transmission and the network has lost
// its acknowledgement, only the peer's tap shows that the bytes are not new.

// resumedStream is one direction of a TCP connection whose bytes in a tile do not continue a segment of the tile before.
type resumedStream struct {
	connectionScan
	sent   flow.SequenceSpace
	offset int64 // of the host's clock from the peer's
}

// listMissedOriginals returns the earlier tiles in which only a peer's tap holds TCP bytes that tile repeats.
func (r *reader) listMissedOriginals(tile timeline.Tile) (tiles []timeline.Tile) {
	connections := r.readRepairedPackets(tile).Connections
	var requests []ExchangeRequest
	var streams []*resumedStream // parallel to requests
	for i := range connections {
		connection := &connections[i]
		if connection.Flow.Transport != wire.TCP || !r.isCaptured(connection.Peer) || connection.GetControlFlags()&packet.SYN != 0 {
			continue
		}
		for _, direction := range directions {
			lowest, _, found := connection.FindLowestSequence(direction)
			if !found {
				continue
			}
			scan := connectionScan{reader: r, flow: connection.Flow, direction: direction}
			first := scan.findTileBefore(lowest, tile)
			if first == tile-1 {
				continue
			}
			stream := &resumedStream{scan, connection.MeasureSequences(direction), r.readRepaired(tile).clockOffsets[connection.Peer]}
			last := timeline.TileAt((tile - 1).Range().Start - stream.offset)
			for next := timeline.TileAt(first.Range().Start - stream.offset); next <= last; next++ {
				requests, streams = append(requests, r.newRunRequest(connection.Peer, next)), append(streams, stream)
			}
		}
	}
	for i, exchange := range r.readExchanges(requests) {
		r.missing = append(r.missing, selectUnreadable(exchange.Missing)...)
		for j := range exchange.Runs {
			if run := &exchange.Runs[j]; streams[i].lacksOriginal(run) {
				tiles = append(tiles, timeline.TileAt(run.LastTime+streams[i].offset)+1)
			}
		}
	}
	return tiles
}

// findTileBefore returns the earliest tile before end that can hold a first transmission of sequence: the latest one in which the host's
// tap shows s.direction short of that byte, within flow.MaxFirstTimeout.
func (s connectionScan) findTileBefore(sequence uint32, end timeline.Tile) timeline.Tile {
	isEarlier := func(segment flow.Segment) bool { return flow.Subtract(segment.GetEnd(), sequence) <= 0 }
	tile := end - 1
	for first := timeline.TileAt(end.Range().Start - flow.MaxFirstTimeout); tile > first; tile-- {
		if tile < end-1 && !s.mayHoldConnection(tile) {
			continue
		}
		if packets := s.readPackets(tile); !hasCoverage(packets) || slices.ContainsFunc(packets.FindConnection(s.flow).Segments[s.direction], isEarlier) {
			break
		}
	}
	return tile
}

// lacksOriginal reports whether run, of the peer's tap, has bytes of s, and the host's tap does not hold all of it at about its time.
func (s *resumedStream) lacksOriginal(run *flow.Run) bool {
	if run.Flow != s.flow.Reverse() || run.Direction == s.direction ||
		flow.Subtract(run.End, s.sent.Start) <= 0 || flow.Subtract(run.Start, s.sent.End) > 0 {
		return false
	}
	span := timeline.Range{Start: run.FirstTime + s.offset, End: run.LastTime + s.offset}.Widen(timeline.TileLength / 2)
	parts := []decode.Hole{{Start: run.Start, End: run.End}}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		parts = decode.SubtractSegments(parts, flow.SelectSegments(s.readPackets(tile).FindConnection(s.flow).Segments[s.direction], span))
	}
	return len(parts) > 0
}
