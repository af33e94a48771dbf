package observe

import (
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// audit is the comparison of one tile of the host's tap with those of the neighbours that seem silent.
type audit struct {
	isCovered      bool
	unmatchedPeers []deployment.HostIndex
}

func (a *audit) Size() int { return 4 * len(a.unmatchedPeers) }

func (r *reader) readAudit(tile timeline.Tile) *audit {
	return readStage(r, auditStage, tile, func(r *reader, tile timeline.Tile) *audit {
		defer func() { r.missing = selectUnreadable(r.missing) }()
		if r.isUncovered(tile) {
			return &audit{}
		}
		var requests []ExchangeRequest
		for _, neighbour := range r.listSilentPeers(tile) {
			requests = append(requests, ExchangeRequest{Host: neighbour, Peer: r.host, Tile: tile})
		}
		var unmatched []deployment.HostIndex
		for i, exchange := range r.readExchanges(requests) {
			r.missing = append(r.missing, exchange.Missing...)
			if slices.ContainsFunc(exchange.Connections, func(connection flow.Connection) bool {
				return r.lacksKindOf(requests[i].Host, &connection, tile)
			}) {
				unmatched = append(unmatched, requests[i].Host)
			}
		}
		return &audit{true, unmatched}
	})
}

// listSilentPeers returns, sorted, the other hosts of the expected links whose receiver gets no call or event in tile.
func (r *reader) listSilentPeers(tile timeline.Tile) (peers []deployment.HostIndex) {
	receivers := r.decoder.ListReceivers(r.host, tile, r.readPackets(tile))
	for _, link := range r.getExpectedLinks()[r.host] {
		if _, hasReceived := slices.BinarySearch(receivers, link.Receiver); !hasReceived {
			peers = append(peers, link.Peer)
		}
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	return peers[:min(len(peers), maxNeighbourCount)]
}

// expectedLink says that a host usually exchanges calls or events to Receiver with the captured host Peer.
type expectedLink struct {
	Receiver deployment.ComponentIndex
	Peer     deployment.HostIndex
}

// findExpectedLinks returns the links of each host, at most maxLinkCount. It leaves out the classes to which the profile
// hardly ever sends.
func findExpectedLinks(m *model.Model) [][]expectedLink {
	const minShareDivisor, maxLinkCount = 1000, 4 * maxNeighbourCount
	counts, totalCount := map[[2]string]int{}, 0 // by the classes of sender and receiver
	for i := range m.Rules {
		for step := range model.WalkSteps(m.Rules[i].Steps) {
			if step.To != "" {
				counts[[2]string{m.Rules[i].Class, step.To}] += step.Count
				totalCount += step.Count
			}
		}
	}
	maps.DeleteFunc(counts, func(_ [2]string, count int) bool { return count*minShareDivisor < totalCount })
	site := m.Deployment
	links := make([][]expectedLink, len(site.Hosts))
	addLink := func(host, peer deployment.HostIndex, receiver deployment.ComponentIndex) {
		if site.Hosts[peer].IsCaptured() && len(links[host]) < maxLinkCount {
			links[host] = append(links[host], expectedLink{receiver, peer})
		}
	}
	for _, classes := range slices.SortedFunc(maps.Keys(counts), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		for _, sender := range site.ListClassComponents(classes[0]) {
			_, receivers := splitReceivers(site, sender, classes[1])
			for _, receiver := range receivers {
				addLink(site.GetComponentHost(sender), site.GetComponentHost(receiver), receiver)
				addLink(site.GetComponentHost(receiver), site.GetComponentHost(sender), receiver)
			}
		}
	}
	return links
}

// lacksKindOf reports whether the host's tap lacks, near tile, the kind of a direction of the peer's connection that has a payload.
func (r *reader) lacksKindOf(peer deployment.HostIndex, connection *flow.Connection, tile timeline.Tile) bool {
	if connection.IsMulticast || r.isServiceAddress(connection.Flow.Destination) {
		return false
	}
	own := r.readPackets(tile).FindConnection(connection.Flow.Reverse())
	for _, direction := range directions {
		hasPayload := func(segment flow.Segment) bool { return segment.Length > 0 }
		if len(own.Segments[direction]) == 0 && slices.ContainsFunc(connection.Segments[direction.Reverse()], hasPayload) &&
			!r.hasTrafficKindNear(r.getTrafficKind(peer, connection, direction), tile) {
			return true
		}
	}
	return false
}
