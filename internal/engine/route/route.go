package route

import (
	"net/netip"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// Kind says how the two addresses of a flow relate to the capturing host.
type Kind uint8

// The kinds of route.
const (
	ToPeer        Kind = iota // between the host and another host of the deployment
	ToUnknownPeer             // between the host and an address that no host lists
	Local                     // within the host
	Foreign                   // between two addresses that the host does not list
	Ambiguous                 // between two service addresses that the host may both hold
)

// Route places a flow relative to the capturing host. Its other fields are valid if Kind is ToPeer.
type Route struct {
	Kind      Kind
	Direction flow.Direction
	// Peer is provisional if several hosts list the remote address, or if that is a group address.
	Peer        deployment.HostIndex
	IsMulticast bool
}

// RouteFlow classifies flow, which has the protocol at protocolIndex, or -1. payload is that of its first packet.
func (r *Router) RouteFlow(host deployment.HostIndex, tuple packet.Flow, protocolIndex int, payload []byte) Route {
	source, destination := tuple.Source.Addr(), tuple.Destination.Addr()
	if r.Site == nil {
		if tuple.Source.Compare(tuple.Destination) < 0 {
			return Route{Direction: flow.Outbound, Peer: deployment.UnknownHost}
		}
		return Route{Direction: flow.Inbound, Peer: deployment.UnknownHost}
	}
	senders, receivers := r.addresses.listHosts(source), r.addresses.listHosts(destination)
	isSender, isReceiver := slices.Contains(senders, host), slices.Contains(receivers, host)
	switch {
	case source == destination || isSender && isReceiver && len(senders) == 1 && len(receivers) == 1:
		return Route{Kind: Local}
	case len(receivers) == 0 && protocolIndex >= 0 && r.isGroupFlow(tuple, protocolIndex):
		return r.routeGroupFlow(host, senders, protocolIndex, payload)
	case isSender && isReceiver && len(senders) > 1 && len(receivers) > 1:
		return Route{Kind: Ambiguous}
	case isSender && (!isReceiver || len(senders) == 1):
		return newPeerRoute(host, flow.Outbound, receivers)
	case isReceiver:
		return newPeerRoute(host, flow.Inbound, senders)
	case source.IsLoopback() || destination.IsLoopback():
		return Route{Kind: Local}
	}
	return Route{Kind: Foreign}
}

// newPeerRoute returns the route to the first of candidates that is not host.
func newPeerRoute(host deployment.HostIndex, direction flow.Direction, candidates []deployment.HostIndex) Route {
	for _, candidate := range candidates {
		if candidate != host {
			return Route{Direction: direction, Peer: candidate}
		}
	}
	return Route{Kind: ToUnknownPeer, Direction: direction}
}

// isGroupFlow reports whether flow goes to a multicast or broadcast address, with headers that name the receiver.
func (r *Router) isGroupFlow(flow packet.Flow, protocolIndex int) bool {
	address := flow.Destination.Addr()
	_, namesReceiver := r.Codecs[protocolIndex].(dissect.GroupCodec)
	return flow.Protocol == packet.UDP && namesReceiver &&
		(address.IsMulticast() || flow.IsLinkBroadcast || isBroadcast(address))
}

func isBroadcast(address netip.Addr) bool { return address.Is4() && address.As4()[3] == 0xff }

func (r *Router) routeGroupFlow(host deployment.HostIndex, senders []deployment.HostIndex, protocolIndex int, payload []byte) Route {
	route := newPeerRoute(host, flow.Inbound, senders)
	if slices.Contains(senders, host) {
		// Any other host will do if the first datagram is for none, since the codec sets the peer of each message.
		next := (host + 1) % deployment.HostIndex(len(r.Site.Hosts))
		route = newPeerRoute(host, flow.Outbound, []deployment.HostIndex{next})
		if receiver := r.FindReceiverHost(protocolIndex, payload); receiver != deployment.UnknownHost && receiver != host {
			route.Peer = receiver
		}
	}
	route.IsMulticast = true
	return route
}

// FindReceiverHost returns the primary host of the component to which the first message of payload is addressed, or
// deployment.UnknownHost. The protocol at protocolIndex must have a dissect.GroupCodec.
func (r *Router) FindReceiverHost(protocolIndex int, payload []byte) deployment.HostIndex {
	return r.Site.GetComponentHost(r.FindReceiver(protocolIndex, payload))
}

// FindReceiver is FindReceiverHost for the component itself.
func (r *Router) FindReceiver(protocolIndex int, payload []byte) deployment.ComponentIndex {
	return r.Codecs[protocolIndex].(dissect.GroupCodec).FindReceiver(payload)
}
