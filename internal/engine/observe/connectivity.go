package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/blocked"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// isLocalFault reports whether host, and not the peer of block, has lost its connectivity. missing is the unreadable coverage that
// can change the result.
func (o *Observer) isLocalFault(store Store, host deployment.HostIndex, block *wire.Block) (isLocal bool, missing []timeline.Missing, err error) {
	if !block.IsOfPath() {
		return false, nil, nil
	}
	own, missing, err := o.measureConnectivity(store, host, block.Start)
	if err != nil || !own.MayBeDisconnected() {
		return false, missing, err
	}
	var peer blocked.Connectivity
	if o.isCaptured(block.Peer) {
		var peerMissing []timeline.Missing
		peer, peerMissing, err = o.measureConnectivity(store, block.Peer, block.Start)
		missing = append(missing, peerMissing...)
	}
	return own.IsWorseThan(&peer), missing, err
}

// measureConnectivity returns what the tap of host shows of its peers around instant.
func (o *Observer) measureConnectivity(store Store, host deployment.HostIndex, instant int64) (
	connectivity blocked.Connectivity, missing []timeline.Missing, err error,
) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	span := blocked.GetConnectivityRange(instant)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		blocks, absent, _ := r.readBlocks(tile)
		connectivity.AddBlocks(blocks)
		missing = append(missing, selectUnreadable(absent)...)
		if tile.Range().Overlaps(blocked.GetReceptionRange(instant)) {
			connectivity.AddPackets(r.readPackets(tile), instant)
		}
	}
	return connectivity, missing, r.err
}
