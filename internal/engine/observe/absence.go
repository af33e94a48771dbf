package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// ExplainAbsence returns the coverage that keeps the absence of a message of flow from the tap of host, at about
// instant, from proving loss. outbound is its direction at host.
func (o *Observer) ExplainAbsence(
	store Store, host deployment.HostIndex, flow wire.Flow, outbound bool, instant int64,
) (missing []timeline.Missing, err error) {
	r := o.newReader(store, host)
	tile := timeline.TileAt(instant)
	flow = getOutboundFlow(flow, outbound)
	for _, peer := range r.listCandidatePeers(flow) {
		if !o.isCaptured(peer) {
			continue
		}
		if r.isTranslated(peer, flow, tile) {
			missing = append(missing, o.convertCauses(host, tile, translationCause)...)
			continue
		}
		missing = append(missing, o.convertCauses(host, tile, r.diagnoseUnicast(peer, flow.Reverse(), instant))...)
		verdict, absent := r.testSkew(peer, instant)
		missing = append(missing, absent...)
		if verdict >= skewUnproved && r.isRenumbered(peer, flow, tile) {
			missing = append(missing, o.convertCauses(host, tile, renumberingCause)...)
			continue
		}
		skewed := timeline.Missing{Host: o.model.Deployment.Hosts[host].Name, Range: tile.Range(), Reason: timeline.ClockSkew}
		if verdict == skewBeyondLimit {
			missing = append(missing, skewed)
		} else if cause := r.diagnoseAbsentFlow(peer, flow, outbound, tile); cause != "" {
			missing = append(missing, o.convertCauses(host, tile, cause)...)
		} else if verdict == skewUntested && !timeline.HasTransient(absent) && !r.isRejectedAt(peer, flow.Reverse(), instant) {
			skewed.Detail = untestedDetail
			missing = append(missing, skewed)
		}
	}
	return omitUndecided(append(missing, selectUnreadable(r.missing)...)), r.err
}

// isRejectedAt reports whether the tap of sender holds an ICMP error for its datagram of flow at instant. That explains
// the absence at the receiver with any skew.
func (r *reader) isRejectedAt(sender deployment.HostIndex, flow wire.Flow, instant int64) bool {
	for tile := timeline.TileAt(instant); tile <= timeline.TileAt(instant+burstRadius) && flow.Transport != wire.TCP; tile++ {
		for _, exchange := range r.readExchanges([]ExchangeRequest{{Host: sender, Peer: r.host, Tile: tile}}) {
			if link.IsRejected(exchange.FindConnection(flow), instant) {
				return true
			}
		}
	}
	return false
}

const untestedDetail = "its tap lacks a peer's message, and has no packet in common with that peer by which to compare their clocks"

const translationCause = "its capture shows a peer's connection with other ports or addresses, " +
	"so they are translated on the way; capture on the same side of the translation"

// isTranslated reports whether the host's tap holds, under another flow, the connection that the tap of peer holds
// in tile as the reverse of flow.
func (r *reader) isTranslated(peer deployment.HostIndex, flow wire.Flow, tile timeline.Tile) bool {
	for _, exchange := range r.readExchanges([]ExchangeRequest{{Host: peer, Peer: r.host, Tile: tile}}) {
		if atPeer := exchange.FindConnection(flow.Reverse()); atPeer.Flow == flow.Reverse() {
			return link.FindOwnFlow(atPeer, r.readPackets, tile) != flow
		}
	}
	return false
}

// diagnoseAbsentFlow returns the cause if the host's tap lacks, around tile, the whole kind of one direction of the
// connection whose outbound flow is given, or else "".
func (r *reader) diagnoseAbsentFlow(peer deployment.HostIndex, tuple wire.Flow, isOutbound bool, tile timeline.Tile) string {
	direction := flow.Inbound
	if isOutbound {
		direction = flow.Outbound
	}
	if r.model.Protocol.FindProtocol(tuple) < 0 && tuple.Transport != wire.RedundantUDP {
		return ""
	}
	kind := r.getTrafficKind(peer, tuple, direction)
	search := newRepair(r, tile)
	defer func() { r.missing = append(r.missing, search.getPeerTap(peer).listUnreadable()...) }()
	if r.hasTrafficKindNear(kind, tile) || !search.isAlwaysAbsent(kind, search.isRepeatedlyMissed) {
		return ""
	}
	return search.describeAbsentKind(kind)
}
