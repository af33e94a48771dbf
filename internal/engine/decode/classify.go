package decode

import (
	"net/netip"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// ParseWindow groups the packets that host captured by connection. The result does not alias window. After an error it is empty.
func (d *Decoder) ParseWindow(host deployment.HostIndex, window capture.Window) (*flow.Packets, error) {
	return flow.ParseWindow(d, host, window)
}

// VisitWindow is ParseWindow for packets that are valid only during the call of visit.
func (d *Decoder) VisitWindow(host deployment.HostIndex, window capture.Window, visit func(*flow.Packets)) error {
	return flow.VisitWindow(d, host, window, visit)
}

// ClassifyPacket implements flow.Classifier.
func (d *Decoder) ClassifyPacket(host deployment.HostIndex, tuple packet.Flow, payload []byte) flow.Classification {
	transport := wire.Transport(tuple.Protocol)
	protocolIndex := d.description.FindProtocolByPorts(transport, tuple.Source.Port(), tuple.Destination.Port())
	if protocolIndex < 0 {
		return flow.Classification{}
	}
	located := d.routeFlow(host, tuple, protocolIndex, payload)
	if located.kind != peerRoute {
		return flow.Classification{HasUnknownPeer: located.kind == unknownPeerRoute}
	}
	class := flow.Classification{
		IsRelated: true, Direction: located.direction, IsMulticast: located.isMulticast, Peer: located.peer, Protocol: int32(protocolIndex),
	}
	if transport != wire.TCP {
		class.Numberer = d.codecs[protocolIndex].(flow.DatagramCodec)
	}
	if redundant, isRedundant := d.codecs[protocolIndex].(redundantCodec); isRedundant {
		source, destination, valid := redundant.identifyEndpoints(payload)
		if transport = wire.RedundantUDP; !valid {
			return flow.Classification{Flow: wire.Flow{Transport: transport}}
		}
		tuple.Source = d.getRedundantEndpoint(tuple.Source, source)
		tuple.Destination = d.getRedundantEndpoint(tuple.Destination, destination)
		class.Direction = d.routeFlow(host, tuple, protocolIndex, payload).direction
	}
	class.Flow = wire.Flow{Source: wire.NewEndpoint(tuple.Source), Destination: wire.NewEndpoint(tuple.Destination), Transport: transport}
	if class.Direction == flow.Inbound {
		class.Flow = class.Flow.Reverse()
	}
	return class
}

// getRedundantEndpoint returns the endpoint of a wire.RedundantUDP flow, given that of one of its channels.
func (d *Decoder) getRedundantEndpoint(channel netip.AddrPort, id uint16) netip.AddrPort {
	if d.site == nil {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), id)
	}
	hosts := d.site.ListAddressHosts(channel.Addr())
	if len(hosts) != 1 { // a service address
		return netip.AddrPortFrom(channel.Addr(), id)
	}
	return netip.AddrPortFrom(d.site.Hosts[hosts[0]].Addresses[0].WithZone(""), id)
}
