package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
)

// audit is the comparison of one tile of the host's tap with those of all its neighbours.
type audit struct {
	isCovered      bool
	unmatchedPeers []deployment.HostIndex
}

func (a *audit) Size() int { return 4 * len(a.unmatchedPeers) }

// listUnmatchedPeers returns the neighbours whose taps hold a kind of traffic with the host that its own tap lacks. A
// busy host otherwise consults a peer only after a sign of loss, and a wrong capture filter leaves none. It tests one
// tile of each slot: the first that is covered. Absent coverage of a peer hides no fault of a sound tap, so it is ignored.
func (r *reader) listUnmatchedPeers(tile timeline.Tile) []deployment.HostIndex {
	first := timeline.TileAt(timeline.SlotAt(max(tile.Range().Start, 0)).Range().Start)
	for audited := first; audited <= tile; audited++ {
		if result := r.readAudit(audited); result.isCovered {
			return result.unmatchedPeers
		}
	}
	return nil
}

func (r *reader) readAudit(tile timeline.Tile) *audit {
	return readStage(r, auditStage, tile, func(r *reader, tile timeline.Tile) *audit {
		defer func() { r.missing = nil }()
		if r.isUncovered(tile) {
			return &audit{}
		}
		var requests []ExchangeRequest
		for _, neighbour := range r.listConsultedNeighbours() {
			requests = append(requests, ExchangeRequest{Host: neighbour, Peer: r.host, Tile: tile})
		}
		var unmatched []deployment.HostIndex
		for i, exchange := range r.readExchanges(requests) {
			if slices.ContainsFunc(exchange.Connections, func(connection decode.Connection) bool { return r.lacksKindOf(requests[i].Host, &connection, tile) }) {
				unmatched = append(unmatched, requests[i].Host)
			}
		}
		return &audit{true, unmatched}
	})
}

// lacksKindOf reports whether the host's tap lacks, near tile, the kind of a direction of the peer's connection that has a payload.
func (r *reader) lacksKindOf(peer deployment.HostIndex, connection *decode.Connection, tile timeline.Tile) bool {
	if connection.IsMulticast || r.isServiceAddress(connection.Flow.Destination) {
		return false
	}
	own := r.readPackets(tile).FindConnection(connection.Flow.Reverse())
	for _, direction := range directions {
		hasPayload := func(segment decode.Segment) bool { return segment.Length > 0 }
		if len(own.Segments[direction]) == 0 && slices.ContainsFunc(connection.Segments[direction.Reverse()], hasPayload) &&
			!r.hasTrafficKindNear(r.getTrafficKind(peer, connection, direction), tile) {
			return true
		}
	}
	return false
}
