package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// endSearch searches the peers' taps for the other ends of the connections of one tile.
type endSearch struct {
	*reader
	tile      timeline.Tile
	client    deployment.HostIndex // whose connections are searched: the host, or another one of its mirror port
	exchanges map[ExchangeRequest]*flow.Packets
}

// fetchTiles reads the tiles of peers within radius of s.tile that it has not read, in one batch.
func (s *endSearch) fetchTiles(peers []deployment.HostIndex, radius timeline.Tile) {
	var requests []ExchangeRequest
	for _, peer := range peers {
		for tile := s.tile - radius; tile <= s.tile+radius && s.isCaptured(peer); tile++ {
			if request := (ExchangeRequest{Host: peer, Peer: s.client, Tile: tile}); s.exchanges[request] == nil {
				requests = append(requests, request)
				s.exchanges[request] = noPackets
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
func (s *endSearch) resolveConnection(connection *flow.Connection) resolution {
	resolved := resolution{flow: connection.Flow, peer: connection.Peer}
	candidates := s.listCandidatePeers(connection.Flow)
	span := measureConnection(connection)
	var ends []otherEnd
	var missing []timeline.Missing
	for _, radius := range [...]timeline.Tile{0, 1, maxSkewTiles + 1} {
		s.fetchTiles(candidates, radius)
		ends, missing = s.findEnds(connection, candidates, radius)
		if len(ends) > 0 && (len(candidates) == 1 || ends[0].first == span.Start && ends[0].last == span.End-1) {
			ends, missing = ends[:1], nil
			break
		}
		if len(ends) > 0 && radius == 1 && s.isEnclosed(connection, ends) {
			break
		}
	}
	s.missing = append(s.missing, missing...)
	if len(ends) == 0 {
		resolved.peer = s.choosePeer(connection.Flow, candidates)
		return resolved
	}
	if resolved.peer = ends[0].peer; len(candidates) > 1 && s.model.Deployment.ShareTap(s.host, resolved.peer) {
		if holder, found := s.findRemoteHolder(connection); found {
			resolved.peer = holder
			return resolved
		}
	}
	if cmp.Or(s.rankFlow(ends[0].flow, resolved.peer)-s.rankFlow(connection.Flow, resolved.peer), int(resolved.peer-s.host)) < 0 {
		resolved.flow = ends[0].flow
	}
	if latest := ends[len(ends)-1]; latest.last > ends[0].last {
		resolved.nextPeer, resolved.handoverTime = latest.peer, latest.first
	}
	return resolved
}

// isEnclosed reports whether ends hold the first and the last segment of connection, or else its segments in the
// adjacent tile. No other candidate, whose clock may be further off, can then have held the address.
func (s *endSearch) isEnclosed(connection *flow.Connection, ends []otherEnd) bool {
	continuesIn := func(tile timeline.Tile, end otherEnd) bool {
		held, _ := s.findEnds(s.readCapturedPackets(tile).FindConnection(connection.Flow), []deployment.HostIndex{end.peer}, 1)
		return len(held) > 0
	}
	span := measureConnection(connection)
	latest := slices.MaxFunc(ends, func(a, b otherEnd) int { return cmp.Compare(a.last, b.last) })
	return (ends[0].first == span.Start || continuesIn(s.tile-1, ends[0])) && (latest.last == span.End-1 || continuesIn(s.tile+1, latest))
}

// findEnds returns what the candidates hold of connection within radius of s.tile, earliest first, and the unreadable
// coverage there.
func (s *endSearch) findEnds(
	connection *flow.Connection, candidates []deployment.HostIndex, radius timeline.Tile,
) (ends []otherEnd, missing []timeline.Missing) {
	for _, peer := range candidates {
		var held timeline.Range
		var flow wire.Flow
		for tile := s.tile - radius; tile <= s.tile+radius && s.isCaptured(peer); tile++ {
			exchange := s.exchanges[ExchangeRequest{Host: peer, Peer: s.client, Tile: tile}]
			missing = append(missing, selectUnreadable(exchange.Missing)...)
			if other := link.FindOtherEnd(connection, exchange); other != nil {
				if common := link.MeasureCommonSegments(connection, other); !common.IsEmpty() {
					held = held.Hull(common)
					flow = other.Flow.Reverse()
				}
			}
		}
		if !held.IsEmpty() {
			ends = append(ends, otherEnd{peer: peer, flow: flow, first: held.Start, last: held.End - 1})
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
		if usesAddress(s.exchanges[ExchangeRequest{Host: peer, Peer: s.client, Tile: s.tile}], flow.Destination) {
			holder = peer
		}
	}
	for _, peer := range candidates {
		exchange := s.exchanges[ExchangeRequest{Host: peer, Peer: s.client, Tile: s.tile}]
		if len(exchange.Missing) > 0 {
			return peer
		}
	}
	return holder
}

// usesAddress reports whether the host of packets has a connection on the address of endpoint.
func usesAddress(packets *flow.Packets, endpoint wire.Endpoint) bool {
	return slices.ContainsFunc(packets.Connections, func(c flow.Connection) bool { return c.Flow.Source.Addr() == endpoint.Addr() })
}
