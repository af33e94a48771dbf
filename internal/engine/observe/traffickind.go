package observe

import (
	"fmt"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// trafficKind is what a capture filter or the choice of an interface can distinguish.
type trafficKind struct {
	peer      deployment.HostIndex
	direction flow.Direction // relative to the host
	transport wire.Transport
	port      uint16 // the one that the protocol lists
}

func (r *reader) getTrafficKind(peer deployment.HostIndex, flow wire.Flow, direction flow.Direction) trafficKind {
	kind := trafficKind{peer: peer, direction: direction, transport: flow.Transport, port: min(flow.Source.Port(), flow.Destination.Port())}
	if flow.Transport == wire.RedundantUDP {
		kind.port = 0
	} else if !r.findProtocol(flow).PortRanges.Contains(kind.port) {
		kind.port = max(flow.Source.Port(), flow.Destination.Port())
	}
	return kind
}

// hasTrafficKind reports whether the host's tap holds a packet of kind in tile.
func (r *reader) hasTrafficKind(kind trafficKind, tile timeline.Tile) bool {
	connections := r.readPackets(tile).Connections
	for i := range connections {
		c := &connections[i]
		isWithPeer := c.Peer == kind.peer || c.IsMulticast && kind.direction == flow.Outbound
		if isWithPeer && len(c.Segments[kind.direction]) > 0 && r.getTrafficKind(kind.peer, c.Flow, kind.direction) == kind {
			return true
		}
	}
	return false
}

func (r *reader) hasTrafficKindNear(kind trafficKind, tile timeline.Tile) bool {
	return r.hasTrafficKind(kind, tile) || r.hasTrafficKind(kind, tile-1) || r.hasTrafficKind(kind, tile+1)
}

// describeAbsentKind names the widest set of packets around kind of which the host's tap holds none near the tile.
func (r *repair) describeAbsentKind(kind trafficKind) string {
	var hasAny, hasDirection, hasTransport, hasPeer bool
	for tile := r.tile - 1; tile <= r.tile+1; tile++ {
		for _, connection := range r.readPackets(tile).Connections {
			hasAny, hasPeer = true, hasPeer || connection.Peer == kind.peer
			hasDirection = hasDirection || len(connection.Segments[kind.direction]) > 0
			hasTransport = hasTransport || connection.Flow.Transport == kind.transport
		}
	}
	const prefix = "its capture lacks all "
	switch peer := r.model.Deployment.Hosts[kind.peer].Name; {
	case !hasAny:
		return prefix +
			"the application traffic that its peers' captures show; check the interface, " +
			"the capture filter and the clock, and that the capture is this host's"
	case !hasDirection:
		return prefix + [...]string{"the packets that it receives", "the packets that it sends"}[kind.direction] +
			"; capture both directions"
	case !hasTransport || kind.port == 0:
		return fmt.Sprintf(prefix+"the %s traffic that its peers' captures show; check the capture filter and the interface",
			kind.transport)
	case !hasPeer:
		return fmt.Sprintf(prefix+
			"the traffic with %s that the capture of that host shows; check the interface, "+
			"the capture filter and the addresses in deployment.yaml",
			peer)
	}
	return fmt.Sprintf(prefix+
		"packets of one or both directions on %s port %d that its peers' captures show; check the capture filter and the interface",
		kind.transport, kind.port)
}
