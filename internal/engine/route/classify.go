package route

import (
	"net/netip"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// ClassifyPacket implements flow.Classifier.
func (r *Router) ClassifyPacket(host deployment.HostIndex, tuple packet.Flow, payload []byte) flow.Classification {
	transport := wire.Transport(tuple.Protocol)
	protocolIndex := r.Description.FindProtocolByPorts(transport, tuple.Source.Port(), tuple.Destination.Port())
	if protocolIndex < 0 {
		return flow.Classification{}
	}
	located := r.RouteFlow(host, tuple, protocolIndex, payload)
	if located.Kind != ToPeer {
		return flow.Classification{HasUnknownPeer: located.Kind == ToUnknownPeer}
	}
	class := flow.Classification{
		IsRelated: true, Direction: located.Direction, IsMulticast: located.IsMulticast, Peer: located.Peer, Protocol: int32(protocolIndex),
	}
	if transport != wire.TCP {
		class.Numberer = r.Codecs[protocolIndex].(flow.DatagramCodec)
	}
	if redundant, isRedundant := r.Codecs[protocolIndex].(dissect.RedundantCodec); isRedundant {
		source, destination, valid := redundant.IdentifyEndpoints(payload)
		if transport = wire.RedundantUDP; !valid {
			return flow.Classification{Flow: wire.Flow{Transport: transport}}
		}
		tuple.Source = r.getRedundantEndpoint(tuple.Source, source)
		tuple.Destination = r.getRedundantEndpoint(tuple.Destination, destination)
		class.Direction = r.RouteFlow(host, tuple, protocolIndex, payload).Direction
	}
	class.Flow = wire.Flow{Source: wire.NewEndpoint(tuple.Source), Destination: wire.NewEndpoint(tuple.Destination), Transport: transport}
	if class.Direction == flow.Inbound {
		class.Flow = class.Flow.Reverse()
	}
	return class
}

// getRedundantEndpoint returns the endpoint of a wire.RedundantUDP flow, given that of one of its channels.
func (r *Router) getRedundantEndpoint(channel netip.AddrPort, id uint16) netip.AddrPort {
	if r.Site == nil {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), id)
	}
	hosts := r.Site.ListAddressHosts(channel.Addr())
	if len(hosts) == 0 {
		return netip.AddrPortFrom(channel.Addr(), id)
	}
	// The first address with the same hosts stands for all: for a host's own ones, or for the service addresses that move together.
	addresses := r.Site.Hosts[hosts[0]].Addresses
	index := slices.IndexFunc(addresses, func(address netip.Addr) bool {
		return slices.Equal(r.Site.ListAddressHosts(address), hosts)
	})
	return netip.AddrPortFrom(addresses[index].WithZone(""), id)
}
