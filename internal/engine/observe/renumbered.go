package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const renumberingCause = "its capture shows a peer's connection with other TCP sequence numbers, " +
	"so a firewall changes them on the way; disable its sequence number randomization, or capture on one side of it"

// isRenumbered is link.IsRenumbered for either direction of the host's connection with the outbound flow tuple, under any skew
// within the limit. tile is on the clock of peer.
func (r *reader) isRenumbered(peer deployment.HostIndex, tuple wire.Flow, tile timeline.Tile) bool {
	if tuple.Transport != wire.TCP {
		return false
	}
	var ends [2][]*flow.Connection
	for i, exchange := range r.readExchanges(appendPairRequests(nil, r.host, peer, tile-link.SearchRadius, tile+link.SearchRadius)) {
		ends[i%2] = append(ends[i%2], exchange.FindConnection(getOutboundFlow(tuple, i%2 == 0)))
	}
	return link.IsRenumbered(ends[0], ends[1], flow.Inbound) || link.IsRenumbered(ends[0], ends[1], flow.Outbound)
}

// NameRenumbering implements link.Context.
func (p *peerTap) NameRenumbering() {
	p.recoveryMissing = append(p.recoveryMissing, p.convertCauses(p.host, p.tile, renumberingCause)...)
}
