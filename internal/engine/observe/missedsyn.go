package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/packets/packet"
)

// If a caller's tap misses the first SYN of an attempt, its own copy of the connection starts with the retransmission. The
// recovered SYN must be kept, and the tile of the retransmission must see it, or there would be two attempts.

// maxFirstSYNIntervalTiles is how many tiles after a SYN its first retransmission lies, with a timeout of 1 s (RFC 6298).
const maxFirstSYNIntervalTiles = 5

// repeatsSYN reports whether the host's tap holds a retransmission of syn within maxFirstSYNIntervalTiles.
func (r *repair) repeatsSYN(syn *recoveredSegment) bool {
	isCopy := func(segment decode.Segment) bool { return isOpening(segment) && segment.Sequence == syn.Sequence }
	flow, first := syn.source.connection.Flow.Reverse(), timeline.TileAt(syn.Time)
	for tile := first; tile <= first+maxFirstSYNIntervalTiles; tile++ {
		if own := r.readPackets(tile).FindConnection(flow); own.FindFirstSegment() != nil {
			return slices.ContainsFunc(own.Segments[decode.Outbound], isCopy)
		}
		if r.awaitTile(tile, r.tile.Range()) || r.isUncovered(tile) {
			break
		}
	}
	return false
}

// hasUnacceptedSYN reports whether the host has sent a SYN in tile for which its tap has no SYN-ACK up to the end of the next tile.
func (r *reader) hasUnacceptedSYN(tile timeline.Tile) bool {
	connections := r.readPackets(tile).Connections
	for i := range connections {
		connection := &connections[i]
		if sent := connection.Segments[decode.Outbound]; len(sent) > 0 && sent[0].Flags&(packet.SYN|packet.ACK) == packet.SYN &&
			!slices.ContainsFunc(connection.Segments[decode.Inbound], isOpening) &&
			!slices.ContainsFunc(r.readPackets(tile + 1).FindConnection(connection.Flow).Segments[decode.Inbound], isOpening) {
			return true
		}
	}
	return false
}
