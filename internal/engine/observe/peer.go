package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// assumedSkew bounds the clock difference to a peer with which the host has no packet in common.
	assumedSkew = int64(10 * time.Millisecond)
	// anchorLookback is how far back such a packet is searched.
	anchorLookback = int64(2 * time.Second)
	// offsetMargin covers the jitter of the offsets that the packets in common give.
	offsetMargin = int64(500 * time.Microsecond)
	// minShiftEvidence is the number of unmatched packets from which a skew above one tile is suspected.
	minShiftEvidence = 8
)

// peerTap is what one repair has read of the tap of one peer. Its tiles are on the peer's clock.
type peerTap struct {
	*repair
	peer deployment.HostIndex
	// shift is the number of tiles by which the host's clock is ahead of the peer's, rounded toward zero.
	shift       timeline.Tile
	exchanges   map[timeline.Tile]*flow.Packets
	comparisons map[timeline.Tile]*comparison
	// otherHolders holds the traffic of the peer with the other hosts that list a service address of the host.
	otherHolders map[ExchangeRequest]*flow.Packets
	matched      *offsetRange     // set if the host's tap holds all of the repaired tile
	suspected    []timeline.Range // the ranges for which it was consulted
	searched     []timeline.Tile  // whose absent segments have been recovered
	isUntested   bool             // nothing shows that the clock of the peer is near the host's
	isPrefetched bool             // see prefetchAroundSkew
}

// peerTile names a tile of a peer.
type peerTile struct {
	tap  *peerTap
	tile timeline.Tile
}

// fetchExchanges reads, in one batch, those of tiles that have not been read.
func (r *repair) fetchExchanges(tiles []peerTile) {
	var requests []ExchangeRequest
	var shared []deployment.HostIndex // the peers whose exchanges the adjacent repairs read too
	if r.isQuiet() {
		shared = r.listConsultedNeighbours()
	}
	for _, next := range tiles {
		if next.tap.exchanges[next.tile] != nil {
			continue
		}
		next.tap.exchanges[next.tile] = noPackets
		index, isNeighbour := slices.BinarySearch(shared, next.tap.peer)
		if !isNeighbour || next.tile < r.tile-1 || next.tile > r.tile+1 {
			requests = append(requests, ExchangeRequest{Host: next.tap.peer, Peer: r.host, Tile: next.tile})
		} else if exchanges := r.readNeighbourExchanges(next.tile); r.err == nil {
			next.tap.exchanges[next.tile] = exchanges[index]
		}
	}
	for i, exchange := range r.readExchanges(requests) {
		r.peers[requests[i].Host].exchanges[requests[i].Tile] = exchange
	}
}

func (p *peerTap) readExchange(tile timeline.Tile) *flow.Packets {
	if p.exchanges[tile] == nil {
		p.fetchExchanges([]peerTile{{p, tile}})
	}
	return p.exchanges[tile]
}

// recordMissing records the unreadable coverage of the peer on which the repair depends. findUnfilled records
// the other ranges that leave a hole.
func (p *peerTap) recordMissing() {
	hasPackets := false
	var missing []timeline.Missing
	for _, exchange := range p.exchanges { // the result is normalized
		hasPackets = hasPackets || len(exchange.Connections) > 0
		missing = append(missing, selectUnreadable(exchange.Missing)...)
	}
	if hasPackets || len(p.suspected) == 0 {
		p.missing = append(p.missing, missing...)
		return
	}
	for _, span := range p.suspected {
		p.unrecovered = appendClipped(p.unrecovered, missing, span.Widen(assumedSkew))
	}
}

// matchTile returns the result of matchExchange for tile. It keeps that of p.tile, which is needed several times.
func (p *peerTap) matchTile(tile timeline.Tile) (offsets offsetRange, isMatched bool) {
	if tile == p.tile && p.matched != nil {
		return *p.matched, true
	}
	if p.comparisons[tile] != nil {
		return offsets, false
	}
	offsets, isMatched = p.matchExchange(p.readExchange(tile), tile+p.shift)
	if tile == p.tile && isMatched {
		p.matched = new(offsets)
	}
	return offsets, isMatched
}

func (p *peerTap) compareTile(tile timeline.Tile) *comparison {
	if p.comparisons[tile] == nil {
		if p.comparisons == nil {
			p.comparisons = map[timeline.Tile]*comparison{}
		}
		p.comparisons[tile] = p.compareTaps(p.readExchange(tile), tile+p.shift)
	}
	return p.comparisons[tile]
}

// findShift sets p.shift if the host's tap holds the peer's packets of tile more than one tile away.
func (p *peerTap) findShift(tile timeline.Tile) bool {
	const step = 3 // compareTaps reads this many tiles
	if len(p.compareTile(tile).absent) >= minShiftEvidence {
		p.prefetchAroundSkew()
	}
	for distance := step; distance <= timeline.CountTiles(wire.MaxSkew)+1; distance += step {
		for _, center := range []timeline.Tile{tile - timeline.Tile(distance), tile + timeline.Tile(distance)} {
			if !p.sharesSequences(p.readExchange(tile), center) {
				continue
			}
			if compared := p.compareTaps(p.readExchange(tile), center); compared.hasAnchors() {
				p.updateShift(compared.getClock())
				return true
			}
		}
	}
	return false
}

// updateShift sets p.shift from clock, which must have anchors, and reports whether that changed it.
func (p *peerTap) updateShift(clock *clockMap) bool {
	shift := timeline.Tile(clock.anchors[0].offset / timeline.TileLength)
	if shift == p.shift {
		return false
	}
	p.shift = shift
	clear(p.comparisons)
	return true
}

// listTiles returns the peer's tiles that cover spans, which are on the host's clock. isDetected says that the
// connections with the peer show the loss.
func (p *peerTap) listTiles(spans []timeline.Range, isDetected bool) []peerTile {
	p.suspected = append(p.suspected, spans...)
	if len(p.readExchange(p.tile).Connections) == 0 {
		return p.coverByEarlierOffset(spans, isDetected)
	}
	if offsets, isMatched := p.matchTile(p.tile); isMatched {
		return p.coverSpans(spans, offsets.min-offsetMargin, offsets.max+offsetMargin)
	}
	if same := p.compareTile(p.tile); !same.hasAnchors() && len(same.absent) >= minShiftEvidence {
		p.findShift(p.tile)
	}
	same := p.compareTile(p.tile)
	if !same.hasAnchors() {
		return p.coverByEarlierOffset(spans, isDetected)
	}
	return p.coverSpans(spans, same.offsets.min-offsetMargin, same.offsets.max+offsetMargin)
}

// coverSpans returns the peer's tiles that cover spans, if the host's clock is ahead by minOffset to maxOffset.
func (p *peerTap) coverSpans(spans []timeline.Range, minOffset, maxOffset int64) (tiles []peerTile) {
	for _, span := range spans {
		span = timeline.Range{Start: span.Start - maxOffset, End: span.End - minOffset}
		for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
			tiles = append(tiles, peerTile{p, tile})
		}
	}
	return tiles
}

// findClock returns the clock map of the nearest tile that has anchors, or nil. It depends only on tile,
// so every repair gives a packet of the peer the same time, and exactly one repair includes it.
func (p *peerTap) findClock(tile timeline.Tile) *clockMap {
	candidates := []timeline.Tile{tile, tile - 1, tile + 1}
	for distance := 2; distance <= timeline.CountTiles(anchorLookback); distance++ {
		candidates = append(candidates, tile-timeline.Tile(distance))
	}
	for _, candidate := range candidates {
		if candidate != tile && !p.hasLocalTraffic(candidate+p.shift) {
			continue
		}
		if compared := p.compareTile(candidate); compared.hasAnchors() {
			return compared.getClock()
		}
		if candidate != tile { // the peer's tap lacks all that the host's holds
			p.prefetchAroundSkew()
		}
	}
	return nil
}

func (p *peerTap) hasLocalTraffic(tile timeline.Tile) bool {
	return slices.ContainsFunc(p.readPackets(tile).Connections, func(c flow.Connection) bool { return c.Peer == p.peer })
}

// recoverTile adds the segments of the peer's tile that the host's tap missed to the repair.
func (p *peerTap) recoverTile(tile timeline.Tile) {
	if slices.Contains(p.searched, tile) {
		return
	}
	p.searched = append(p.searched, tile)
	if _, isMatched := p.matchTile(tile); isMatched || len(p.readExchange(tile).Connections) == 0 ||
		len(p.compareTile(tile).absent)+len(p.compareTile(tile).repeated) == 0 {
		return
	}
	clock := p.findClock(tile)
	if clock == nil && (len(p.compareTile(tile).absent) == 0 || p.findShift(tile)) {
		return
	}
	// Under a skew of one to two tiles, the unshifted comparison finds only some of the host's copies.
	if clock != nil && p.updateShift(clock) {
		clock = p.findClock(tile)
	}
	nearClock := clock
	if clock == nil {
		clock = p.findLatestClock(tile-maxOffsetAge, tile)
	}
	earlierCount := len(p.recovered)
	compared := p.compareTile(tile)
	for index, absent := range slices.Concat(compared.absent, compared.listMissedOriginals(nearClock)) {
		isRepeated := index >= len(compared.absent)
		segment := flow.RecoveredSegment{Segment: *absent.Segment, Payload: absent.connection.GetPayload(absent.Segment)}
		uncertainty := assumedSkew
		if clock != nil {
			segment.Time, uncertainty = p.estimateTime(absent, tile, clock)
		}
		segment.PeerTime, segment.Uncertainty = absent.Time, min(uncertainty, timeline.TileLength)
		if p.span.Contains(segment.Time) && p.isCovered(segment.Time) && !p.hasAlteredCopy(absent, tile, &segment) &&
			p.belongsToHost(absent, tile, segment.Time) && (absent.direction == flow.Outbound ||
			isRepeated && p.isPromptlyAcknowledged(absent, tile, segment.Time) || p.isDelivered(absent, tile, segment.Time)) {
			p.recovered = append(p.recovered, recoveredSegment{segment, absent, p.peer, tile, tile + p.shift, isRepeated})
		}
	}
	if len(p.recovered) == earlierCount {
		return
	}
	if clock != nil && measureDistance(clock.anchors[0].offset, 0) > maxAgreedDistance {
		// The messages would be on the right clock, but could not be joined to the peer's.
		p.missing = append(p.missing, timeline.Missing{Host: p.model.Deployment.Hosts[p.host].Name, Range: p.tile.Range(), Reason: timeline.ClockSkew})
		p.recovered = p.recovered[:earlierCount]
	} else if p.isSkewed(tile, nearClock) {
		p.recovered = p.recovered[:earlierCount]
	}
}

// isSkewed reports whether the host's tap lacks the peer's packets of tile because the clocks differ by more
// than wire.MaxSkew. clock is the result of findClock.
func (p *peerTap) isSkewed(tile timeline.Tile, clock *clockMap) bool {
	compared := p.compareTile(tile)
	if p.err != nil || compared.hasAnchors() || clock != nil && len(compared.absent) < minShiftEvidence {
		return false
	}
	verdict, missing := p.testSkew(p.peer, compared.absent[0].Time)
	p.missing = append(p.missing, missing...)
	if verdict >= skewUnproved { // otherwise the absent packets could be the sign of a wrong tap
		p.awaitCoverage(selectUnreadable(missing), p.tile.Range())
	}
	p.isUntested = p.isUntested || verdict == skewUntested
	return verdict >= skewUnproved && verdict != skewUntested
}
