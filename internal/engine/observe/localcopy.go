package observe

import (
	"net/netip"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/wire"
)

// findUntranslatedFlow returns the flow under which the host's tap holds connection again, with an address that the host lists
// earlier. A tap on both sides of a container's address translation does. The tap of a captured peer names the flow instead.
func (r *reader) findUntranslatedFlow(connection *flow.Connection, tile timeline.Tile) (tuple wire.Flow, found bool) {
	site, source := r.model.Deployment, connection.Flow.Source
	if connection.IsMulticast || r.isCaptured(connection.Peer) {
		return tuple, false
	}
	for _, address := range site.Hosts[r.host].Addresses[:max(0, site.FindAddressIndex(r.host, source.Addr()))] {
		tuple = connection.Flow
		tuple.Source = wire.NewEndpoint(netip.AddrPortFrom(address.Unmap().WithZone(""), source.Port()))
		span := measureConnection(connection) // a tile's edge can separate the two copies of all its packets
		for other := min(tile, timeline.TileAt(span.End-burstRadius)); other <= max(tile, timeline.TileAt(span.Start+burstRadius)); other++ {
			twin := r.readCapturedPackets(other).FindConnection(tuple)
			if twin.CountSegments() > 0 && !link.MeasureCommonSegments(connection, twin.Reverse()).IsEmpty() {
				return tuple, true
			}
		}
	}
	return tuple, false
}
