package observe

import (
	"cmp"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The addresses of a connection do not always say which connection of which tap is its other end. Several hosts
// list a service address, and a translated address differs between the two taps. The packets decide: the other end
// is the connection that holds the same segments.

// resolution says what the peers' taps show about a connection of the host's tap.
type resolution struct {
	connection   int       // index into the Connections of the tile
	flow         wire.Flow // its outbound direction, as both hosts name it
	isTranslated bool      // the host's tap names it otherwise
	peer         deployment.HostIndex
	// If a service address moved within the tile, the messages from handoverTime on belong to nextPeer.
	nextPeer     deployment.HostIndex
	handoverTime int64
}

// resolvedPackets holds the packets of the host's tap, with the Peer and Flow that the peers' taps show.
type resolvedPackets struct {
	*decode.Packets
	resolutions []resolution // only those that change something
}

func (p *resolvedPackets) Size() int {
	if len(p.resolutions) == 0 {
		return 0
	}
	return len(p.Connections) * int(unsafe.Sizeof(decode.Connection{}))
}

// readPackets returns the packets of the host's own tap, with resolved peers.
func (r *reader) readPackets(tile timeline.Tile) *decode.Packets {
	if !r.hasSecondaryAddresses {
		return r.readCapturedPackets(tile)
	}
	if resolved := r.readResolved(tile); resolved.Packets != nil {
		return resolved.Packets
	}
	return noPackets
}

func (r *reader) readResolved(tile timeline.Tile) *resolvedPackets {
	return readStage(r, resolutionStage, tile, func(r *reader, tile timeline.Tile) *resolvedPackets {
		captured := r.readCapturedPackets(tile)
		search := &endSearch{reader: r, tile: tile, exchanges: map[ExchangeRequest]*decode.Packets{}}
		var unresolved []int
		var candidates []deployment.HostIndex
		for i := range captured.Connections {
			if connection := &captured.Connections[i]; r.needsResolution(connection) {
				unresolved, candidates = append(unresolved, i), append(candidates, r.listCandidatePeers(connection.Flow)...)
			}
		}
		search.fetchTiles(candidates, 0)
		var resolutions []resolution
		for _, index := range unresolved {
			connection := &captured.Connections[index]
			resolved := search.resolveConnection(connection)
			if hasConnection(captured, resolved.flow) { // flows must stay distinct
				resolved.flow = connection.Flow
			}
			resolved.connection, resolved.isTranslated = index, resolved.flow != connection.Flow
			if resolved.isTranslated || resolved.peer != connection.Peer || resolved.handoverTime != 0 {
				resolutions = append(resolutions, resolved)
			}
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

// applyResolutions returns captured, or a copy with the Flow and Peer of resolutions.
func applyResolutions(captured *decode.Packets, resolutions []resolution) *decode.Packets {
	if len(resolutions) == 0 {
		return captured
	}
	connections := slices.Clone(captured.Connections)
	for _, resolved := range resolutions {
		connections[resolved.connection].Flow, connections[resolved.connection].Peer = resolved.flow, resolved.peer
	}
	return copyPackets(captured, connections)
}

// copyPackets returns a copy of packets that has connections instead of its own.
func copyPackets(packets *decode.Packets, connections []decode.Connection) *decode.Packets {
	result := decode.NewPackets(connections)
	result.Drops, result.Missing, result.Counters, result.Causes = packets.Drops, packets.Missing, packets.Counters, packets.Causes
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
// Of two taps that name a connection differently, the one with the higher rank adopts the other's flow.
func (r *reader) rankFlow(flow wire.Flow, peer deployment.HostIndex) int {
	site := r.model.Deployment
	return site.FindAddressIndex(r.host, flow.Source.Addr()) + site.FindAddressIndex(peer, flow.Destination.Addr())
}

func (r *reader) needsResolution(connection *decode.Connection) bool {
	return !connection.IsMulticast &&
		(r.isServiceAddress(connection.Flow.Destination) || r.isCaptured(connection.Peer) && r.rankFlow(connection.Flow, connection.Peer) > 0)
}

// listCandidatePeers returns the other hosts that list the destination of an outbound flow.
func (r *reader) listCandidatePeers(flow wire.Flow) []deployment.HostIndex {
	hosts := slices.Clone(r.model.Deployment.ListAddressHosts(flow.Destination.Addr()))
	return slices.DeleteFunc(hosts, func(host deployment.HostIndex) bool { return host == r.host })
}

// selectServiceConnections returns the connections of captured whose provisional Peer is not peer, although peer lists
// their remote address.
func (r *reader) selectServiceConnections(captured *decode.Packets, peer deployment.HostIndex) (connections []decode.Connection) {
	for _, connection := range captured.Connections {
		if connection.Peer != peer && slices.Contains(r.model.Deployment.ListAddressHosts(connection.Flow.Destination.Addr()), peer) {
			connections = append(connections, connection)
		}
	}
	return connections
}

// endSearch searches the peers' taps for the other ends of the connections of one tile.
type endSearch struct {
	*reader
	tile      timeline.Tile
	exchanges map[ExchangeRequest]*decode.Packets
}

// fetchTiles reads the tiles of peers within radius of s.tile that it has not read, in one batch.
func (s *endSearch) fetchTiles(peers []deployment.HostIndex, radius timeline.Tile) {
	var requests []ExchangeRequest
	for _, peer := range peers {
		for tile := s.tile - radius; tile <= s.tile+radius && s.isCaptured(peer); tile++ {
			if request := (ExchangeRequest{Host: peer, Peer: s.host, Tile: tile}); s.exchanges[request] == nil {
				requests, s.exchanges[request] = append(requests, request), noPackets
			}
		}
	}
	for i, exchange := range s.readExchanges(requests) {
		s.exchanges[requests[i]] = exchange
	}
}

// otherEnd is what the tap of one candidate holds of a connection of the host.
type otherEnd struct {
	peer        deployment.HostIndex
	flow        wire.Flow // outbound at the host, as the candidate's tap names it
	first, last int64     // the host's times of the first and the last segment that it holds
}

// resolveConnection widens the search until the candidates hold the first and the last segment of connection. Only
// if they do not can the absent coverage of a candidate change the result.
func (s *endSearch) resolveConnection(connection *decode.Connection) resolution {
	resolved := resolution{flow: connection.Flow, peer: connection.Peer}
	candidates, span := s.listCandidatePeers(connection.Flow), measureConnection(connection)
	var ends []otherEnd
	var missing []timeline.Missing
	for _, radius := range [...]timeline.Tile{0, 1, maxSkewTiles + 1} {
		s.fetchTiles(candidates, radius)
		ends, missing = s.findEnds(connection, candidates, radius)
		if len(ends) > 0 && (len(candidates) == 1 || ends[0].first == span.Start && ends[0].last == span.End-1) {
			ends, missing = ends[:1], nil
			break
		}
		if len(ends) > 0 && radius > 0 {
			break
		}
	}
	s.missing = append(s.missing, missing...)
	if len(ends) == 0 {
		resolved.peer = s.choosePeer(connection.Flow, candidates)
		return resolved
	}
	resolved.peer = ends[0].peer
	if s.rankFlow(ends[0].flow, resolved.peer) < s.rankFlow(connection.Flow, resolved.peer) {
		resolved.flow = ends[0].flow
	}
	if latest := ends[len(ends)-1]; latest.last > ends[0].last {
		resolved.nextPeer, resolved.handoverTime = latest.peer, latest.first
	}
	return resolved
}

// findEnds returns what the candidates hold of connection within radius of s.tile, earliest first, and the transient
// absent coverage there.
func (s *endSearch) findEnds(connection *decode.Connection, candidates []deployment.HostIndex, radius timeline.Tile) (ends []otherEnd, missing []timeline.Missing) {
	for _, peer := range candidates {
		var held timeline.Range
		var flow wire.Flow
		for tile := s.tile - radius; tile <= s.tile+radius && s.isCaptured(peer); tile++ {
			exchange := s.exchanges[ExchangeRequest{Host: peer, Peer: s.host, Tile: tile}]
			missing = append(missing, selectTransient(exchange.Missing)...)
			if other := findOtherEnd(connection, exchange); other != nil {
				if common := measureCommonSegments(connection, other); !common.IsEmpty() {
					held, flow = held.Hull(common), other.Flow.Reverse()
				}
			}
		}
		if !held.IsEmpty() {
			ends = append(ends, otherEnd{peer, flow, held.Start, held.End - 1})
		}
	}
	slices.SortStableFunc(ends, func(a, b otherEnd) int { return cmp.Compare(a.first, b.first) })
	return ends, missing
}

// choosePeer returns the peer of an outbound flow that no tap of candidates holds: one whose tap cannot show it, or
// else one that has other traffic on the address.
func (s *endSearch) choosePeer(flow wire.Flow, candidates []deployment.HostIndex) deployment.HostIndex {
	holder := candidates[0]
	for _, peer := range slices.Backward(candidates) {
		if !s.isCaptured(peer) {
			return peer
		}
		if usesAddress(s.exchanges[ExchangeRequest{Host: peer, Peer: s.host, Tile: s.tile}], flow.Destination) {
			holder = peer
		}
	}
	for _, peer := range candidates {
		exchange := s.exchanges[ExchangeRequest{Host: peer, Peer: s.host, Tile: s.tile}]
		if len(exchange.Missing) > 0 {
			return peer
		}
	}
	return holder
}

// usesAddress reports whether the host of packets has a connection on the address of endpoint.
func usesAddress(packets *decode.Packets, endpoint wire.Endpoint) bool {
	return slices.ContainsFunc(packets.Connections, func(c decode.Connection) bool { return c.Flow.Source.Addr() == endpoint.Addr() })
}

// selectTransient returns the transient entries of missing.
func selectTransient(missing []timeline.Missing) (transient []timeline.Missing) {
	for _, entry := range missing {
		if entry.IsTransient() {
			transient = append(transient, entry)
		}
	}
	return transient
}
