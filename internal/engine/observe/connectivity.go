package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/blocked"
	"kilntrace/internal/engine/flow"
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

// A host that receives nothing for minDisconnection, while it sends minUnansweredCount packets, may be disconnected.
const (
	minDisconnection   = int64(500 * time.Millisecond)
	minUnansweredCount = 3
)

// FindDisconnection returns the interval in which host has lost its connectivity, if it sent call in one. call is a datagram that its
// receiver's tap lacks. No retransmission shows such a fault, but host hears no peer, and the receiver does. missing is as in isLocalFault.
func (o *Observer) FindDisconnection(store Store, host deployment.HostIndex, call *wire.Event) (block *wire.Block, missing []timeline.Missing, err error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	var sendTimes []int64
	silence := newRangeAround(call.Time, o.model.Parameters.MaxActivation)
	limit := silence.End
	readTile := func(tile timeline.Tile) (isCovered bool) {
		packets := r.readPackets(tile)
		for index := range packets.Connections {
			segments := &packets.Connections[index].Segments
			for _, sent := range segments[flow.Outbound] {
				sendTimes = append(sendTimes, sent.Time)
			}
			for _, received := range segments[flow.Inbound] {
				if received.Time < call.Time {
					silence.Start = max(silence.Start, received.Time)
				} else {
					silence.End = min(silence.End, received.Time)
				}
			}
		}
		return !r.isUncovered(tile)
	}
	for tile := timeline.TileAt(call.Time); tile >= timeline.TileAt(silence.Start) && readTile(tile); {
		tile--
	}
	for tile := timeline.TileAt(call.Time) + 1; tile <= timeline.TileAt(silence.End) && readTile(tile); {
		tile++
	}
	sendTimes = slices.DeleteFunc(sendTimes, func(sendTime int64) bool { return !silence.Contains(sendTime) })
	missing = selectUnreadable(r.missing)
	if r.err != nil || len(sendTimes) < minUnansweredCount || slices.Max(sendTimes)-slices.Min(sendTimes) < minDisconnection {
		return nil, missing, r.err
	}
	peer, peerMissing, err := o.measureConnectivity(store, call.Peer, call.Time)
	if missing = append(missing, peerMissing...); err != nil || peer.MayBeDisconnected() {
		return nil, missing, err
	}
	if silence.End == limit {
		silence.End = wire.OpenEnd
	}
	return &wire.Block{Flow: call.ID.Flow, Start: slices.Min(sendTimes), End: silence.End, Peer: call.Peer, IsLocal: true}, missing, nil
}
