package observe

import (
	"cmp"
	"slices"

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
	interruption, err := o.findProvenRange(store, host, block)
	if err != nil {
		return false, nil, err
	}
	own, missing, err := o.measureConnectivity(store, host, interruption)
	if err != nil || !own.MayBeDisconnected() {
		return false, missing, err
	}
	peer, peerMissing, err := o.measurePeerConnectivity(store, host, block.Peer, interruption)
	return own.IsWorseThan(&peer), append(missing, peerMissing...), err
}

// findProvenRange is blocked.GetProvenRange. If the peer has made no progress, the end of block dates no retransmission, since its sender
// may have given up long before. The range then ends at the connection's last packet in it, or at the start of a later block with that peer.
func (o *Observer) findProvenRange(store Store, host deployment.HostIndex, block *wire.Block) (timeline.Range, error) {
	span := blocked.GetProvenRange(block)
	if span.IsEmpty() || !block.IsOpen() && !block.IsAborted {
		return span, nil
	}
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	proven, first, last := timeline.Range{Start: span.Start, End: span.Start}, timeline.TileAt(span.Start), timeline.TileAt(span.End-1)
	for tile := first; tile <= last && r.err == nil; tile++ {
		blocks, _, _ := r.readBlocks(tile)
		for _, other := range blocks {
			if other.Peer == block.Peer && other.IsOfPath() && span.Contains(other.Start) {
				proven.End = max(proven.End, other.Start)
			}
		}
	}
	if tile, found := (connectionScan{reader: r, flow: block.Flow}).findPreviousTile(first, last); found {
		proven.End = max(proven.End, tile.Range().Start)
	}
	return proven, r.err
}

// measurePeerConnectivity is measureConnectivity of peer, for an interruption on the clock of host.
func (o *Observer) measurePeerConnectivity(store Store, host, peer deployment.HostIndex, interruption timeline.Range) (
	connectivity blocked.Connectivity, missing []timeline.Missing, err error,
) {
	if !o.isCaptured(peer) {
		return connectivity, nil, nil
	}
	offset, err := o.BoundOffset(store, host, peer, interruption.Start)
	if err != nil {
		return connectivity, nil, err
	}
	connectivity, missing, err = o.measureConnectivity(store, peer, offset.ConvertRange(interruption))
	return connectivity, append(missing, offset.Missing...), err
}

// measureConnectivity returns what the tap of host shows of its peers around the start of interruption and, if it is quiet then, in all of it.
func (o *Observer) measureConnectivity(store Store, host deployment.HostIndex, interruption timeline.Range) (
	connectivity blocked.Connectivity, missing []timeline.Missing, err error,
) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	instant := interruption.Start
	span := blocked.GetConnectivityRange(instant)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		blocks, absent, _ := r.readBlocks(tile)
		connectivity.AddBlocks(blocks)
		missing = append(missing, selectUnreadableWithHoles(absent)...)
		if tile.Range().Overlaps(blocked.GetReceptionRange(instant)) {
			connectivity.AddPackets(r.readArrivedPackets(tile), instant)
		}
	}
	for tile := timeline.TileAt(instant); connectivity.IsQuiet() && tile.Range().Overlaps(interruption) && r.err == nil; tile++ {
		packets := r.readArrivedPackets(tile)
		connectivity.AddLaterPackets(packets, interruption)
		missing = append(missing, selectUnreadableWithHoles(packets.Missing)...)
	}
	return connectivity, missing, r.err
}

// readArrivedPackets returns the Connections and the Missing of tile without the inbound segments that may not have reached the host.
// A mirror port also holds those that the switch has received for a disconnected host, or has sent to a dead one.
func (r *reader) readArrivedPackets(tile timeline.Tile) *flow.Packets {
	packets := r.readPackets(tile)
	if r.model.Deployment.FindTap(r.host) == nil {
		return packets
	}
	arrived := &flow.Packets{Connections: slices.Clone(packets.Connections), Missing: packets.Missing}
	for index := range arrived.Connections {
		if connection := &arrived.Connections[index]; connection.Flow.Transport == wire.TCP {
			connection.Segments[flow.Inbound] = blocked.SelectExchanged(connection)
		} else if r.model.Deployment.ShareTap(r.host, connection.Peer) {
			connection.Segments[flow.Inbound] = r.selectEgressCopies(connection, tile)
		}
	}
	return arrived
}

// selectEgressCopies returns the inbound segments of connection, whose peer shares the host's tap, that the tap has captured a second
// time. A single copy has the same time for both hosts.
func (r *reader) selectEgressCopies(connection *flow.Connection, tile timeline.Tile) []flow.Segment {
	peer := r.newReader(r.store, connection.Peer)
	sent := peer.readPackets(tile).FindConnection(connection.Flow.Reverse()).Segments[flow.Outbound]
	r.err = cmp.Or(r.err, peer.err)
	return slices.DeleteFunc(slices.Clone(connection.Segments[flow.Inbound]), func(received flow.Segment) bool {
		return len(flow.SelectSegments(sent, timeline.Range{Start: received.Time, End: received.Time + 1})) > 0
	})
}
