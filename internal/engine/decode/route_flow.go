package decode

import (
	"net/netip"
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/packet"
)

// routeKind says how the two addresses of a flow relate to the capturing host.
type routeKind uint8

const (
	peerRoute        routeKind = iota // between the host and another host of the deployment
	unknownPeerRoute                  // between the host and an address that no host lists
	localRoute                        // within the host
	foreignRoute                      // between two addresses that the host does not list
	ambiguousRoute                    // between two service addresses that the host may both hold
)

// flowRoute places a flow relative to the capturing host. Its other fields are valid if kind is peerRoute.
type flowRoute struct {
	kind      routeKind
	direction flow.Direction
	// peer is provisional if several hosts list the remote address, or if that is a group address.
	peer        deployment.HostIndex
	isMulticast bool
}

// routeFlow classifies flow, which has the protocol at protocolIndex, or -1. payload is that of its first packet.
func (d *Decoder) routeFlow(host deployment.HostIndex, tuple packet.Flow, protocolIndex int, payload []byte) flowRoute {
	source, destination := tuple.Source.Addr(), tuple.Destination.Addr()
	if d.site == nil {
		if tuple.Source.Compare(tuple.Destination) < 0 {
			return flowRoute{direction: flow.Outbound, peer: deployment.UnknownHost}
		}
		return flowRoute{direction: flow.Inbound, peer: deployment.UnknownHost}
	}
	senders, receivers := d.addresses.listHosts(source), d.addresses.listHosts(destination)
	isSender, isReceiver := slices.Contains(senders, host), slices.Contains(receivers, host)
	switch {
	case source == destination || isSender && isReceiver && len(senders) == 1 && len(receivers) == 1:
		return flowRoute{kind: localRoute}
	case len(receivers) == 0 && protocolIndex >= 0 && d.isGroupFlow(tuple, protocolIndex):
		return d.routeGroupFlow(host, senders, protocolIndex, payload)
	case isSender && isReceiver && len(senders) > 1 && len(receivers) > 1:
		return flowRoute{kind: ambiguousRoute}
	case isSender && (!isReceiver || len(senders) == 1):
		return newPeerRoute(host, flow.Outbound, receivers)
	case isReceiver:
		return newPeerRoute(host, flow.Inbound, senders)
	case source.IsLoopback() || destination.IsLoopback():
		return flowRoute{kind: localRoute}
	}
	return flowRoute{kind: foreignRoute}
}

// newPeerRoute returns the route to the first of candidates that is not host.
func newPeerRoute(host deployment.HostIndex, direction flow.Direction, candidates []deployment.HostIndex) flowRoute {
	for _, candidate := range candidates {
		if candidate != host {
			return flowRoute{direction: direction, peer: candidate}
		}
	}
	return flowRoute{kind: unknownPeerRoute, direction: direction}
}

// isGroupFlow reports whether flow goes to a multicast or broadcast address, with headers that name the receiver.
func (d *Decoder) isGroupFlow(flow packet.Flow, protocolIndex int) bool {
	address := flow.Destination.Addr()
	return flow.Protocol == packet.UDP && d.description.Protocols[protocolIndex].Codec == protocol.Binary &&
		(address.IsMulticast() || flow.IsLinkBroadcast || isBroadcast(address))
}

func isBroadcast(address netip.Addr) bool { return address.Is4() && address.As4()[3] == 0xff }

func (d *Decoder) routeGroupFlow(host deployment.HostIndex, senders []deployment.HostIndex, protocolIndex int, payload []byte) flowRoute {
	route := newPeerRoute(host, flow.Inbound, senders)
	if slices.Contains(senders, host) {
		// Any other host will do if the first datagram is for none, since routeMessage sets the peer of each message.
		next := (host + 1) % deployment.HostIndex(len(d.site.Hosts))
		route = newPeerRoute(host, flow.Outbound, []deployment.HostIndex{next})
		if receiver := d.FindReceiverHost(protocolIndex, payload); receiver != deployment.UnknownHost && receiver != host {
			route.peer = receiver
		}
	}
	route.isMulticast = true
	return route
}

// FindReceiverHost returns the primary host of the component to which the first message of payload is addressed, or
// deployment.UnknownHost. The protocol at protocolIndex must have the binary codec.
func (d *Decoder) FindReceiverHost(protocolIndex int, payload []byte) deployment.HostIndex {
	return d.site.GetComponentHost(d.FindReceiver(protocolIndex, payload))
}

// FindReceiver is FindReceiverHost for the component itself.
func (d *Decoder) FindReceiver(protocolIndex int, payload []byte) deployment.ComponentIndex {
	described := &d.description.Protocols[protocolIndex]
	return d.inspectHeader(described, payload, described.ByteOrder == protocol.LittleEndian).to
}

// routeGroupMessage returns the other host of a message to receiver on a multicast connection with peer, and whether
// the message is between host and another.
func (d *Decoder) routeGroupMessage(
	host, peer deployment.HostIndex, direction flow.Direction, receiver deployment.ComponentIndex,
) (deployment.HostIndex, bool) {
	receiverHost := d.site.GetComponentHost(receiver)
	if direction == flow.Outbound {
		return receiverHost, receiverHost != host
	}
	return peer, receiverHost == host
}
