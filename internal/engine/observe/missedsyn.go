package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// If a caller's tap misses the first SYN of an attempt, its own copy of the connection starts with the retransmission. The
// recovered SYN must be kept, and the tile of the retransmission must see it, or there would be two attempts.

// The first retransmission of a SYN lies this many tiles after it.
const (
	minFirstSYNIntervalTiles = 3
	maxFirstSYNIntervalTiles = 5
)

// FindMissedSYN returns the part of connection whose only segment is the recovered SYN that retransmission repeats, or nil.
func (r *reader) FindMissedSYN(connection *flow.Connection, retransmission *flow.Segment) (missed *flow.Connection) {
	if !r.isCaptured(connection.Peer) {
		return nil
	}
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	last := timeline.TileAt(retransmission.Time)
	for tile := last - minFirstSYNIntervalTiles; tile >= last-maxFirstSYNIntervalTiles && missed == nil; tile-- {
		earlier := search.readRepairedPackets(tile).FindConnection(connection.Flow)
		if syn := earlier.FindLoneRecoveredSYN(); syn != nil && syn.Sequence == retransmission.Sequence {
			missed = earlier
		}
	}
	r.missing, r.err = append(r.missing, selectUnreadable(search.missing)...), search.err
	return missed
}

// hasUnacceptedSYN reports whether the host has sent a SYN in tile for which its tap has no SYN-ACK up to the end of the next tile.
func (r *reader) hasUnacceptedSYN(tile timeline.Tile) bool {
	connections := r.readPackets(tile).Connections
	for i := range connections {
		connection := &connections[i]
		if sent := connection.Segments[flow.Outbound]; len(sent) > 0 && sent[0].Flags&(packet.SYN|packet.ACK) == packet.SYN &&
			!slices.ContainsFunc(connection.Segments[flow.Inbound], isOpening) &&
			!slices.ContainsFunc(r.readPackets(tile + 1).FindConnection(connection.Flow).Segments[flow.Inbound], isOpening) {
			return true
		}
	}
	return false
}
