package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A mirror port has the packets between one of its hosts and a service address, wherever that is held. It gives them to its own
// candidate too, unless it knows that host's Ethernet address, which a dead host never shows. The tap of any other holder has them
// only if that host has exchanged them, and so it decides.

// findRemoteHolder returns the host outside the tap of s.client that holds the other end of connection, which is as s.client has it.
func (s *endSearch) findRemoteHolder(connection *flow.Connection) (holder deployment.HostIndex, found bool) {
	site := s.model.Deployment
	rivals := slices.DeleteFunc(slices.Clone(site.ListAddressHosts(connection.Flow.Destination.Addr())), func(host deployment.HostIndex) bool {
		return site.ShareTap(host, s.client) || !s.isCaptured(host)
	})
	// A switch can flood a frame to any tap, so what a rival has sent is the better evidence. It holds a TCP connection as a whole.
	evidence := *connection
	hasAnswers := len(evidence.Segments[flow.Inbound]) > 0
	if hasAnswers {
		evidence.Segments[flow.Outbound] = nil
	}
	isWhole, start := hasAnswers && connection.Flow.Transport == wire.TCP, measureConnection(&evidence).Start
	for _, radius := range [...]timeline.Tile{0, 1, maxSkewTiles + 1} {
		s.fetchTiles(rivals, radius)
		if ends, _ := s.findEnds(&evidence, rivals, radius); len(ends) > 0 && (isWhole || ends[0].first == start) {
			return ends[0].peer, true
		}
		if radius == 1 && !s.isAddressUsed(connection.Flow.Destination, rivals) {
			break
		}
	}
	return deployment.UnknownHost, false
}

// isAddressUsed reports whether one of hosts has a connection with s.client on the address of endpoint, in or next to s.tile.
func (s *endSearch) isAddressUsed(endpoint wire.Endpoint, hosts []deployment.HostIndex) bool {
	for _, host := range hosts {
		for tile := s.tile - 1; tile <= s.tile+1; tile++ {
			if usesAddress(s.exchanges[ExchangeRequest{Host: host, Peer: s.client, Tile: tile}], endpoint) {
				return true
			}
		}
	}
	return false
}

// isMisattributed reports whether the host's mirror port has given it connection, although another host holds its service address.
func (s *endSearch) isMisattributed(connection *flow.Connection) bool {
	if connection.IsMulticast || !s.isServiceAddress(connection.Flow.Source) || !s.model.Deployment.ShareTap(s.host, connection.Peer) {
		return false
	}
	search := *s
	search.client = connection.Peer
	_, found := search.findRemoteHolder(connection.Reverse())
	return found
}
