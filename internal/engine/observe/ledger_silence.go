package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// IsSilent implements ledger.Source.
func (s *ledgerSource) IsSilent(call *wire.Event, span timeline.Range, isOpen bool) (bool, error) {
	// No burst takes the replies to the datagrams of several tiles, so a callee that lets those pass does not reply.
	const maxIgnoredTileCount = 2
	r := s.acquireReader(s.store, s.host)
	defer r.returnToPool()
	scan, ignoredTileCount := r.newConnectionScan(call), 0
	first, hasRoles := timeline.TileAt(span.Start), r.findProtocol(call.ID.Flow).Codec == protocol.HTTP1
	if hasRoles { // any later payload of the callee starts the reply, which then has stalled
		first = timeline.TileAt(call.Time)
	}
	startsReply := func(segment flow.Segment) bool {
		return hasRoles && segment.Length > 0 && segment.Time > call.Time && isOpen
	}
	for tile := first; tile.Range().Start < span.End && r.err == nil; tile++ {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		packets := r.readPackets(tile)
		connection := packets.FindConnection(scan.flow)
		ignoredTileCount += convertBool(measureConnection(connection).End > span.Start)
		if scan.measureActivity(packets).End > span.Start || ignoredTileCount > maxIgnoredTileCount ||
			slices.ContainsFunc(connection.Segments[scan.direction], startsReply) {
			return false, r.err
		}
	}
	return true, r.err
}
