package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// IsSilent implements ledger.Source.
func (s *ledgerSource) IsSilent(call *wire.Event, span timeline.Range) (bool, error) {
	// No burst takes the replies to the datagrams of several tiles, so a callee that lets those pass does not reply.
	const maxIgnoredTileCount = 2
	r := s.acquireReader(s.store, s.host)
	defer r.returnToPool()
	scan, ignoredTileCount := r.newConnectionScan(call), 0
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End && r.err == nil; tile++ {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		packets := r.readPackets(tile)
		ignoredTileCount += convertBool(measureConnection(packets.FindConnection(scan.flow)).End > span.Start)
		if scan.measureActivity(packets).End > span.Start || ignoredTileCount > maxIgnoredTileCount {
			return false, r.err
		}
	}
	return true, r.err
}
