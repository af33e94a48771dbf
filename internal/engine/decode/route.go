package decode

import (
	"net/netip"

	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// route says where a packet belongs.
type route struct {
	connection int32 // index into Packets.Connections, or one of the constants below
	direction  Direction
	// coversFlow is set if the route applies to every packet of the flow. On a redundant channel it does
	// not, since the payload selects the connection.
	coversFlow bool
}

// getStream numbers the directions of the connections.
func (r route) getStream() int { return int(r.connection)*int(directionCount) + int(r.direction) }

const (
	unrelatedFlow   = -1
	unknownPeerFlow = -2
)

// findRoute classifies a packet, and adds its connection if that is new.
func (w *windowParser) findRoute(flow packet.Flow, payload []byte) route {
	protocolIndex := w.description.FindProtocolByPorts(wire.Transport(flow.Protocol), flow.Source.Port(), flow.Destination.Port())
	if protocolIndex < 0 {
		return route{connection: unrelatedFlow, coversFlow: true}
	}
	located := w.routeFlow(w.host, flow, protocolIndex, payload)
	if located.kind == unknownPeerRoute {
		return route{connection: unknownPeerFlow, coversFlow: true}
	}
	if located.kind != peerRoute {
		return route{connection: unrelatedFlow, coversFlow: true}
	}
	direction := located.direction
	transport := wire.Transport(flow.Protocol)
	if redundant, isRedundant := w.codecs[protocolIndex].(redundantCodec); isRedundant {
		source, destination, valid := redundant.identifyEndpoints(payload)
		if !valid {
			return route{connection: unrelatedFlow}
		}
		flow.Source = w.getRedundantEndpoint(flow.Source, source)
		flow.Destination = w.getRedundantEndpoint(flow.Destination, destination)
		transport = wire.RedundantUDP
		direction = w.routeFlow(w.host, flow, protocolIndex, payload).direction
	}
	outbound := wire.Flow{Source: wire.NewEndpoint(flow.Source), Destination: wire.NewEndpoint(flow.Destination), Transport: transport}
	if direction == Inbound {
		outbound = outbound.Reverse()
	}
	index := w.index.findIndex(w.connections, outbound)
	if index < 0 {
		index = w.addConnection(Connection{
			Flow:        outbound,
			Peer:        located.peer,
			Protocol:    int32(protocolIndex),
			IsMulticast: located.isMulticast,
		})
	}
	return route{index, direction, transport != wire.RedundantUDP}
}

// addConnection sets the SequenceUnit of connection, adds it and returns its index.
func (w *windowParser) addConnection(connection Connection) int32 {
	var builder connectionBuilder
	if connection.Flow.Transport == wire.TCP {
		connection.SequenceUnit = 1
	} else {
		builder.numberer = w.codecs[connection.Protocol].(datagramCodec)
		connection.SequenceUnit = 1 << (32 - builder.numberer.getSequenceBits())
	}
	index := int32(len(w.connections))
	w.connections = append(w.connections, connection)
	w.builders = append(w.builders, builder)
	w.cursors = append(w.cursors, streamCursor{}, streamCursor{})
	if 2*len(w.connections) > len(w.index) {
		w.index = w.index.rebuildIndex(w.connections, len(w.connections))
	}
	*w.index.findSlot(w.connections, connection.Flow) = index + 1
	return index
}

// getRedundantEndpoint returns the endpoint of a wire.RedundantUDP flow, given that of one of its channels.
func (w *windowParser) getRedundantEndpoint(channel netip.AddrPort, id uint16) netip.AddrPort {
	if w.site == nil {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), id)
	}
	hosts := w.site.ListAddressHosts(channel.Addr())
	if len(hosts) != 1 { // a service address
		return netip.AddrPortFrom(channel.Addr(), id)
	}
	return netip.AddrPortFrom(w.site.Hosts[hosts[0]].Addresses[0].WithZone(""), id)
}
