package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The addresses of a connection do not always say which connection of which tap is its other end. Several hosts
// list a service address, and a translated address differs between the two taps. The packets decide: the other end
// is the connection that holds the same segments.

// resolution says what the peers' taps show about a connection of the host's tap.
type resolution struct {
	connection      int       // index into the Connections of the tile
	flow            wire.Flow // its outbound direction, as both hosts name it
	isTranslated    bool      // the host's tap names it otherwise
	isMisattributed bool      // it is another host's; see endSearch.isMisattributed
	peer            deployment.HostIndex
	// If a service address moved within the tile, the messages from handoverTime on belong to nextPeer.
	nextPeer     deployment.HostIndex
	handoverTime int64
}

// resolvedPackets holds the packets of the host's tap, with the Peer and Flow that the peers' taps show.
type resolvedPackets struct {
	packets     *flow.Packets // nil without resolutions, as in repairedPackets
	resolutions []resolution  // only those that change something
}

func (p *resolvedPackets) Size() int {
	if len(p.resolutions) == 0 {
		return 0
	}
	return p.packets.Size()
}

// readPackets returns the packets of the host's own tap, with resolved peers.
func (r *reader) readPackets(tile timeline.Tile) *flow.Packets {
	if r.hasSecondaryAddresses {
		if resolved := r.readResolved(tile); resolved.packets != nil && r.err == nil {
			return resolved.packets
		}
	}
	return r.readCapturedPackets(tile)
}

func (r *reader) readResolved(tile timeline.Tile) *resolvedPackets {
	return readStage(r, resolutionStage, tile, func(r *reader, tile timeline.Tile) *resolvedPackets {
		captured := r.readCapturedPackets(tile)
		search := &endSearch{reader: r, tile: tile, client: r.host, exchanges: map[ExchangeRequest]*flow.Packets{}}
		var unresolved []int
		var resolutions []resolution
		var candidates []deployment.HostIndex
		for i := range captured.Connections {
			if connection := &captured.Connections[i]; search.isMisattributed(connection) {
				resolutions = append(resolutions, resolution{connection: i, flow: connection.Flow, isMisattributed: true, peer: connection.Peer})
			} else if tuple, isCopy := r.findUntranslatedFlow(connection, tile); isCopy {
				resolutions = append(resolutions, resolution{connection: i, flow: tuple, isTranslated: true, peer: connection.Peer})
			} else if r.needsResolution(connection) {
				unresolved = append(unresolved, i)
				candidates = append(candidates, r.listCandidatePeers(connection.Flow)...)
			}
		}
		search.fetchTiles(candidates, 0)
		for _, index := range unresolved {
			connection := &captured.Connections[index]
			resolved := search.resolveConnection(connection)
			resolved.connection, resolved.isTranslated = index, resolved.flow != connection.Flow
			if resolved.isTranslated || resolved.peer != connection.Peer || resolved.handoverTime != 0 {
				resolutions = append(resolutions, resolved)
			}
		}
		if len(resolutions) == 0 {
			return &resolvedPackets{}
		}
		return &resolvedPackets{applyResolutions(captured, resolutions), resolutions}
	})
}

// listResolutions returns the resolutions of tile that change something.
func (r *reader) listResolutions(tile timeline.Tile) []resolution {
	if !r.hasSecondaryAddresses {
		return nil
	}
	return r.readResolved(tile).resolutions
}

// hasHandover reports whether the service address at the far end of tuple moves within tile.
func (r *reader) hasHandover(tile timeline.Tile, tuple wire.Flow) bool {
	return slices.ContainsFunc(r.listResolutions(tile), func(resolved resolution) bool { return resolved.handoverTime != 0 && resolved.flow == tuple })
}

// applyResolutions returns captured, or a copy with the Flow and Peer of resolutions. A tap on both sides of a translation holds
// a connection twice, and the translated one then loses its packets. So does a misattributed one.
func applyResolutions(captured *flow.Packets, resolutions []resolution) *flow.Packets {
	if len(resolutions) == 0 {
		return captured
	}
	connections := slices.Clone(captured.Connections)
	for _, resolved := range resolutions {
		if duplicate := &connections[resolved.connection]; resolved.isMisattributed || resolved.isTranslated && hasConnection(captured, resolved.flow) {
			*duplicate = flow.Connection{Flow: duplicate.Flow, Peer: resolved.peer, Protocol: duplicate.Protocol, SequenceUnit: duplicate.SequenceUnit}
			continue
		}
		connections[resolved.connection].Flow = resolved.flow
		connections[resolved.connection].Peer = resolved.peer
	}
	return copyPackets(captured, connections)
}

// copyPackets returns a copy of packets that has connections instead of its own.
func copyPackets(packets *flow.Packets, connections []flow.Connection) *flow.Packets {
	result := flow.NewPackets(connections)
	result.Drops = packets.Drops
	result.Missing = packets.Missing
	result.Counters = packets.Counters
	result.Causes = packets.Causes
	result.Fragments = packets.Fragments
	return result
}

// applyHandovers gives the events after the move of a service address their peer.
func applyHandovers(events []wire.Event, resolutions []resolution) {
	for _, resolved := range resolutions {
		for i := 0; i < len(events) && resolved.handoverTime != 0; i++ {
			if event := &events[i]; event.Time >= resolved.handoverTime && getOutboundFlow(event.ID.Flow, event.Outbound) == resolved.flow {
				event.Peer = resolved.nextPeer
			}
		}
	}
}

// getOutboundFlow returns the outbound direction of the connection of flow, which has the given direction.
func getOutboundFlow(flow wire.Flow, isOutbound bool) wire.Flow {
	if isOutbound {
		return flow
	}
	return flow.Reverse()
}

// hasSecondaryAddresses reports whether a host lists several addresses, or an address has several hosts.
func hasSecondaryAddresses(site *deployment.Deployment) bool {
	return slices.ContainsFunc(site.Hosts, func(host deployment.Host) bool {
		return len(host.Addresses) > 1 || len(host.Addresses) == 1 && len(site.ListAddressHosts(host.Addresses[0])) > 1
	})
}

func (r *reader) isServiceAddress(endpoint wire.Endpoint) bool {
	return r.hasSecondaryAddresses && len(r.model.Deployment.ListAddressHosts(endpoint.Addr())) > 1
}

// rankFlow returns 0 if both addresses of an outbound flow are the first of their hosts, and more for later ones.
// Of two taps that name a connection differently, the one with the higher rank adopts the other's flow. With equal ranks,
// the later host does.
func (r *reader) rankFlow(flow wire.Flow, peer deployment.HostIndex) int {
	site := r.model.Deployment
	return site.FindAddressIndex(r.host, flow.Source.Addr()) + site.FindAddressIndex(peer, flow.Destination.Addr())
}

func (r *reader) needsResolution(connection *flow.Connection) bool {
	return !connection.IsMulticast &&
		(r.isServiceAddress(connection.Flow.Destination) ||
			r.isCaptured(connection.Peer) && r.rankFlow(connection.Flow, connection.Peer) > 0)
}

// listCandidatePeers returns the other hosts that list the destination of an outbound flow.
func (r *reader) listCandidatePeers(flow wire.Flow) []deployment.HostIndex {
	hosts := slices.Clone(r.model.Deployment.ListAddressHosts(flow.Destination.Addr()))
	return slices.DeleteFunc(hosts, func(host deployment.HostIndex) bool { return host == r.host })
}

// mayServeConnection reports whether peer lists the remote address of connection, although it is not its provisional Peer.
func (o *Observer) mayServeConnection(peer deployment.HostIndex, connection *flow.Connection) bool {
	return connection.Peer != peer && slices.Contains(o.model.Deployment.ListAddressHosts(connection.Flow.Destination.Addr()), peer)
}
