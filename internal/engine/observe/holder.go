package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/wire"
)

// belongsToHost reports whether absent is the host's. One of a group or a service
// address may be another host's.
func (p *peerTap) belongsToHost(absent *link.Segment) bool {
	connection, localTime := absent.Source, absent.Time
	if connection.IsMulticast {
		receiver := p.decoder.FindReceiverHost(int(connection.Protocol), absent.Payload)
		if absent.Direction == flow.Outbound { // the tap of any other member is no evidence of the message
			return receiver == p.peer
		}
		return receiver == p.host
	}
	if !p.isServiceAddress(connection.Flow.Destination) {
		return true
	}
	if !p.holdsAddress(connection.Flow.Destination, localTime, directions[:]...) || p.isHeldElsewhere(absent, 1) {
		return false
	}
	// Only the holder receives on the address. Otherwise the next holder's clock may be as far off as any.
	return p.holdsAddress(connection.Flow.Destination, localTime, flow.Inbound) || !p.isHeldElsewhere(absent, maxSkewTiles+1)
}

// isHeldElsewhere reports whether the tap of another host that lists a service address holds a segment of the peer's
// tile, within radius of that. A host that has given up the address may still send on it.
func (p *peerTap) isHeldElsewhere(absent *link.Segment, radius timeline.Tile) bool {
	tile := absent.GetPeerTile()
	var requests []ExchangeRequest
	for _, other := range p.model.Deployment.ListAddressHosts(absent.Source.Flow.Destination.Addr()) {
		for next := tile - radius; next <= tile+radius && other != p.host && other != p.peer && p.isCaptured(other); next++ {
			requests = append(requests, ExchangeRequest{Host: other, Peer: p.peer, Tile: next})
		}
	}
	if p.otherHolders == nil {
		p.otherHolders = map[ExchangeRequest]*flow.Packets{}
	}
	unread := slices.DeleteFunc(slices.Clone(requests), func(request ExchangeRequest) bool { return p.otherHolders[request] != nil })
	for i, exchange := range p.readExchanges(unread) {
		p.otherHolders[unread[i]] = exchange
	}
	return p.err == nil && slices.ContainsFunc(requests, func(request ExchangeRequest) bool {
		return absent.IsHeldBy(p.otherHolders[request].FindConnection(absent.Source.Flow.Reverse()))
	})
}

// holdsAddress reports whether the host's tap shows it using the address of endpoint, in the given directions, both
// before and after time.
func (r *reader) holdsAddress(endpoint wire.Endpoint, time int64, directions ...flow.Direction) bool {
	var used timeline.Range
	for tile := timeline.TileAt(time) - 1; tile <= timeline.TileAt(time)+1; tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			for _, direction := range directions {
				if connections[i].Flow.Source.Addr() == endpoint.Addr() {
					used = used.Hull(measureSegments(connections[i].Segments[direction]))
				}
			}
		}
	}
	return used.Contains(time)
}
