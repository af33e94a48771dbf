package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// peerTap is what one repair has read of the tap of one peer. Its tiles are on the peer's clock. It implements link.Tap and
// link.Context.
type peerTap struct {
	*repair
	peer      deployment.HostIndex
	pair      link.Pair
	offset    int64 // of the host's clock, once joinTile has run
	exchanges map[timeline.Tile]*flow.Packets
	clocks    map[timeline.Tile]*link.Clock // the results of EstimateClock
	// clockMissing is the unreadable coverage on which the clocks of other tiles depend.
	clockMissing []timeline.Missing
	// otherHolders holds the traffic of the peer with the other hosts that list a service address of the host.
	otherHolders map[ExchangeRequest]*flow.Packets
	isUntested   bool                         // nothing shows that the clock of the peer is near the host's
	isPrefetched bool                         // see prefetchAroundSkew
	pause        func([]ExchangeRequest) bool // see joinTaps; may be nil
	missed       []link.Segment               // the result of joinTile
}

func (r *repair) getPeerTap(peer deployment.HostIndex) *peerTap {
	if r.peers[peer] == nil {
		tap := &peerTap{repair: r, peer: peer, exchanges: map[timeline.Tile]*flow.Packets{}, clocks: map[timeline.Tile]*link.Clock{}}
		tap.pair = link.Pair{Host: &r.own, Peer: tap, Context: tap, PeerIndex: peer}
		tap.pair.Horizon = timeline.Tile(timeline.CountTiles(r.model.Parameters.MaxActivation))
		r.peers[peer] = tap
	}
	return r.peers[peer]
}

// peerTile names a tile of a peer.
type peerTile struct {
	tap  *peerTap
	tile timeline.Tile
}

// fetchExchanges reads, in one batch, those of tiles that have not been read.
func (r *repair) fetchExchanges(tiles []peerTile) {
	var requests []ExchangeRequest
	for _, next := range tiles {
		if next.tap.exchanges[next.tile] == nil {
			next.tap.exchanges[next.tile] = noPackets
			requests = append(requests, ExchangeRequest{Host: next.tap.peer, Peer: r.host, Tile: next.tile})
		}
	}
	for i, exchange := range r.readExchanges(requests) {
		r.peers[requests[i].Host].exchanges[requests[i].Tile] = exchange
	}
}

// readTiles reads the peer's tiles from first to last in one batch.
func (p *peerTap) readTiles(first, last timeline.Tile) {
	p.announceReads(first, last)
	var tiles []peerTile
	for tile := first; tile <= last; tile++ {
		tiles = append(tiles, peerTile{p, tile})
	}
	p.fetchExchanges(tiles)
}

// ReadPackets implements link.Tap.
func (p *peerTap) ReadPackets(tile timeline.Tile) *flow.Packets {
	if exchange := p.exchanges[tile]; exchange != nil {
		return exchange
	}
	p.announceReads(tile, tile)
	p.fetchExchanges([]peerTile{{p, tile}})
	return p.exchanges[tile]
}

// ReadConnection implements link.Tap.
func (p *peerTap) ReadConnection(tile timeline.Tile, tuple wire.Flow) (*flow.Connection, bool) {
	packets := p.ReadPackets(tile)
	return packets.FindConnection(tuple), p.err == nil && hasCoverage(packets)
}

// joinTile finds the segments that only the peer's tap holds.
func (p *peerTap) joinTile() {
	if p.err == nil {
		p.offset, p.missed = p.pair.EstimateOffset(p.tile), p.pair.JoinTile(p.tile)
	}
}

// recoverSegments adds the result of joinTile to the repair.
func (p *peerTap) recoverSegments() {
	for _, segment := range p.missed {
		if measureDistance(segment.Time, segment.PeerTime) <= maxAgreedDistance {
			p.recovered = append(p.recovered, recoveredSegment{segment, p.peer})
		} else { // the message would be on the right clock, but could not be joined to the peer's
			p.nameSkew("")
		}
	}
}

// NameSkew implements link.Context.
func (p *peerTap) NameSkew() { p.nameSkew(UndatedDetail) }

// UndatedDetail is the Detail of a timeline.ClockSkew that may be below wire.MaxSkew.
const UndatedDetail = "its tap has missed a peer's messages before the first packet that both taps hold, and their clocks differ by over 190 ms"

func (p *peerTap) nameSkew(detail string) {
	p.recoveryMissing = append(p.recoveryMissing, timeline.Missing{
		Host: p.model.Deployment.Hosts[p.host].Name, Range: p.tile.Range(), Reason: timeline.ClockSkew, Detail: detail,
	})
}

// VerifyClocks implements link.Context.
func (p *peerTap) VerifyClocks(instant int64) bool {
	p.prefetchAroundSkew()
	verdict, missing := p.testSkew(p.peer, instant)
	if verdict >= skewUnproved { // otherwise the absent packets could be the sign of a wrong tap
		p.missing = append(p.missing, missing...)
		p.awaitCoverage(selectUnreadable(missing), p.tile.Range())
	} else {
		p.clockMissing = append(p.clockMissing, missing...)
	}
	p.isUntested = p.isUntested || verdict == skewUntested
	return verdict < skewUnproved || verdict == skewUntested
}

// IsRecoverable implements link.Context.
func (p *peerTap) IsRecoverable(segment *link.Segment) bool {
	return p.isCovered(segment.Time) && !p.hasAlteredCopy(segment) && p.belongsToHost(segment)
}

// ShowsLoss implements link.Context. A long hole says little about the time of its loss.
func (p *peerTap) ShowsLoss(instant int64) bool {
	tile, burst := timeline.TileAt(instant), newRangeAround(instant, burstRadius)
	isNear := func(hole decode.Hole) bool {
		return hole.Span.Overlaps(burst) && hole.Span.End-hole.Span.Start <= minLossSeparation
	}
	return slices.ContainsFunc(p.readPackets(tile).Drops, burst.Overlaps) || slices.ContainsFunc(p.listNearHoles(tile), isNear)
}

// IsReply implements link.Context.
func (p *peerTap) IsReply(protocolIndex int32, call, reply []byte) bool {
	described := &p.model.Protocol.Protocols[protocolIndex]
	callKey, callKind := p.decoder.ReadExchangeKey(described, call)
	replyKey, replyKind := p.decoder.ReadExchangeKey(described, reply)
	return callKind == wire.KindCall && replyKind == wire.KindReply && callKey == replyKey
}

// FindConfirmation implements link.Context.
func (p *peerTap) FindConfirmation(connection *flow.Connection, sequence uint32) (int64, bool) {
	return rasta.FindConfirmation(connection, sequence)
}

// MayHaveOpenCall implements link.Context.
func (p *peerTap) MayHaveOpenCall(tuple wire.Flow, last timeline.Tile) bool {
	return p.decoder.MayHaveOpenCall(p.host, tuple, func(yield func(timeline.Tile, *flow.Packets) bool) {
		for tile := range flow.IterateHistory(&p.own, tuple, last, last-p.pair.Horizon) {
			if !yield(tile, p.readPackets(tile)) {
				return
			}
		}
	})
}

// HasError implements link.Context.
func (p *peerTap) HasError() bool { return p.err != nil }

// AwaitTile implements link.Context.
func (p *peerTap) AwaitTile(tile timeline.Tile) { p.awaitTile(tile, p.tile.Range()) }
