package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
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
	exchanges   map[timeline.Tile]*decode.Packets
	comparisons map[timeline.Tile]*comparison
	// otherHolders holds the traffic of the peer with the other hosts that list a service address of the host.
	otherHolders map[ExchangeRequest]*decode.Packets
	matched      *offsetRange     // set if the host's tap holds all of the repaired tile
	suspected    []timeline.Range // the ranges for which it was consulted
	searched     []timeline.Tile  // whose absent segments have been recovered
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

func (p *peerTap) readExchange(tile timeline.Tile) *decode.Packets {
	if p.exchanges[tile] == nil {
		p.fetchExchanges([]peerTile{{p, tile}})
	}
	return p.exchanges[tile]
}

// recordMissing records the transient absent coverage of the peer on which the repair depends. findUnfilled records
// the final ranges that leave a hole.
func (p *peerTap) recordMissing() {
	hasPackets := false
	var missing []timeline.Missing
	for _, exchange := range p.exchanges { // the result is normalized
		hasPackets = hasPackets || len(exchange.Connections) > 0
		missing = append(missing, selectTransient(exchange.Missing)...)
	}
	if hasPackets || len(p.suspected) == 0 {
		p.missing = append(p.missing, missing...)
		return
	}
	for _, span := range p.suspected {
		p.unrecovered = appendClipped(p.unrecovered, missing, span.Widen(assumedSkew))
	}
}

// appendClipped appends the parts of missing that lie in span to list.
func appendClipped(list, missing []timeline.Missing, span timeline.Range) []timeline.Missing {
	for _, entry := range missing {
		if entry.Range = entry.Intersect(span); !entry.IsEmpty() {
			list = append(list, entry)
		}
	}
	return list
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
		p.matched = &offsets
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
	for distance := step; distance <= timeline.CountTiles(wire.MaxSkew)+1; distance += step {
		for _, center := range []timeline.Tile{tile - timeline.Tile(distance), tile + timeline.Tile(distance)} {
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

// listTiles returns the peer's tiles that cover spans, which are on the host's clock.
func (p *peerTap) listTiles(spans []timeline.Range) []peerTile {
	p.suspected = append(p.suspected, spans...)
	if len(p.readExchange(p.tile).Connections) == 0 {
		return p.coverSpans(spans, -assumedSkew, assumedSkew)
	}
	if offsets, isMatched := p.matchTile(p.tile); isMatched {
		return p.coverSpans(spans, offsets.min-offsetMargin, offsets.max+offsetMargin)
	}
	if same := p.compareTile(p.tile); !same.hasAnchors() && len(same.absent) >= minShiftEvidence {
		p.findShift(p.tile)
	}
	same := p.compareTile(p.tile)
	if !same.hasAnchors() {
		return p.coverSpans(spans, -assumedSkew, assumedSkew)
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
		if candidate == tile || p.hasLocalTraffic(candidate+p.shift) {
			if compared := p.compareTile(candidate); compared.hasAnchors() {
				return compared.getClock()
			}
		}
	}
	return nil
}

func (p *peerTap) hasLocalTraffic(tile timeline.Tile) bool {
	return slices.ContainsFunc(p.readPackets(tile).Connections, func(c decode.Connection) bool { return c.Peer == p.peer })
}

// recoverTile adds the segments of the peer's tile that the host's tap missed to the repair.
func (p *peerTap) recoverTile(tile timeline.Tile) {
	if slices.Contains(p.searched, tile) {
		return
	}
	p.searched = append(p.searched, tile)
	if _, isMatched := p.matchTile(tile); isMatched || len(p.readExchange(tile).Connections) == 0 || len(p.compareTile(tile).absent) == 0 {
		return
	}
	clock := p.findClock(tile)
	if clock == nil && p.findShift(tile) {
		return
	}
	// Under a skew of one to two tiles, the unshifted comparison finds only some of the host's copies.
	if clock != nil && p.updateShift(clock) {
		clock = p.findClock(tile)
	}
	earlierCount := len(p.recovered)
	for _, absent := range p.compareTile(tile).absent {
		segment := decode.RecoveredSegment{Segment: *absent.Segment, Payload: absent.connection.GetPayload(absent.Segment)}
		uncertainty := assumedSkew
		if clock != nil {
			segment.Time, uncertainty = clock.convertTime(absent.Time, absent.direction)
		}
		segment.PeerTime, segment.Uncertainty = absent.Time, min(uncertainty, timeline.TileLength)
		if p.span.Contains(segment.Time) && p.isCovered(segment.Time) && p.belongsToHost(absent, tile, segment.Time) && (absent.direction == decode.Outbound || p.isDelivered(absent, tile, segment.Time, clock != nil)) {
			p.recovered = append(p.recovered, recoveredSegment{segment, absent, p.peer, tile, tile + p.shift})
		}
	}
	if len(p.recovered) == earlierCount {
		return
	}
	if clock != nil && measureDistance(clock.anchors[0].offset, 0) > maxAgreedDistance {
		// The messages would be on the right clock, but could not be joined to the peer's.
		p.missing = append(p.missing, timeline.Missing{Host: p.model.Deployment.Hosts[p.host].Name, Range: p.tile.Range(), Reason: timeline.ClockSkew})
		p.recovered = p.recovered[:earlierCount]
	} else if p.isSkewed(tile, clock) {
		p.recovered = p.recovered[:earlierCount]
	}
}

// belongsToHost reports whether a segment of the peer's tile, at localTime, is the host's. One of a group or a service
// address may be another host's.
func (p *peerTap) belongsToHost(absent absentSegment, tile timeline.Tile, localTime int64) bool {
	connection := absent.connection
	if connection.IsMulticast && absent.direction == decode.Inbound {
		return p.decoder.FindReceiverHost(int(connection.Protocol), connection.GetPayload(absent.Segment)) == p.host
	}
	if !p.isServiceAddress(connection.Flow.Destination) {
		return true
	}
	return p.heldAddress(connection.Flow.Destination, localTime) && !p.isHeldElsewhere(absent, tile)
}

// isHeldElsewhere reports whether the tap of another host that lists a service address holds a segment of the peer's
// tile. A host that has given up the address may still send on it, so its own traffic does not prove the opposite.
func (p *peerTap) isHeldElsewhere(absent absentSegment, tile timeline.Tile) bool {
	var requests []ExchangeRequest
	for _, other := range p.model.Deployment.ListAddressHosts(absent.connection.Flow.Destination.Addr()) {
		for next := tile - 1; next <= tile+1 && other != p.host && other != p.peer && p.isCaptured(other); next++ {
			requests = append(requests, ExchangeRequest{Host: other, Peer: p.peer, Tile: next})
		}
	}
	if p.otherHolders == nil {
		p.otherHolders = map[ExchangeRequest]*decode.Packets{}
	}
	unread := slices.DeleteFunc(slices.Clone(requests), func(request ExchangeRequest) bool { return p.otherHolders[request] != nil })
	for i, exchange := range p.readExchanges(unread) {
		p.otherHolders[unread[i]] = exchange
	}
	key := getSegmentKey(absent.connection, absent.Segment)
	return p.err == nil && slices.ContainsFunc(requests, func(request ExchangeRequest) bool {
		other := p.otherHolders[request].FindConnection(absent.connection.Flow.Reverse())
		return slices.ContainsFunc(other.Segments[absent.direction], func(segment decode.Segment) bool { return getSegmentKey(other, &segment) == key })
	})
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
	return verdict >= skewUnproved
}

// isDelivered reports whether a segment that the peer sent in tile, and that would have reached the
// host at localTime, can have done so. Without a clock, localTime is a guess, so TCP needs an acknowledgement.
func (p *peerTap) isDelivered(sent absentSegment, tile timeline.Tile, localTime int64, hasClock bool) bool {
	if sent.connection.Flow.Transport != wire.TCP {
		return !slices.ContainsFunc(sent.connection.Rejections, func(rejection decode.Rejection) bool {
			return rejection.Direction == decode.Outbound && rejection.Time >= sent.Time && rejection.Time < sent.Time+burstRadius
		})
	}
	if sent.Length == 0 {
		return p.isControlDelivered(sent, localTime)
	}
	if isAcknowledged, isDecided := findOutcome(sent.Segment, sent.connection); isDecided {
		return isAcknowledged
	}
	isRefused := false
	for _, local := range p.readLocalConnections(sent.connection.Flow.Reverse(), timeline.TileAt(localTime)) {
		for i := range local.Segments[decode.Outbound] {
			answer := &local.Segments[decode.Outbound][i]
			if answer.Acknowledges(sent.GetEnd()) && answer.Time-localTime < tile.Range().End-sent.Time {
				return true
			}
			isRefused = isRefused || answer.Flags&packet.RST != 0
		}
	}
	isAcknowledged, isDecided := findOutcome(sent.Segment, p.readExchange(tile+1).FindConnection(sent.connection.Flow))
	return isAcknowledged || !isDecided && !isRefused && hasClock
}

// isControlDelivered is isDelivered for a SYN, FIN or RST without a payload. Nothing acknowledges an RST, but a host
// that has not received it goes on sending.
func (p *peerTap) isControlDelivered(sent absentSegment, localTime int64) bool {
	if sent.Flags&packet.RST != 0 {
		local := p.readLocalConnections(sent.connection.Flow.Reverse(), timeline.TileAt(localTime))
		return !slices.ContainsFunc(local[:], func(c *decode.Connection) bool {
			return countSegmentsBefore(c.Segments[decode.Outbound], localTime+burstRadius) < len(c.Segments[decode.Outbound])
		})
	}
	end := sent.GetEnd()
	if sent.Flags&packet.FIN != 0 {
		end++
	}
	answers := decode.SelectSegments(sent.connection.Segments[decode.Inbound], timeline.Range{Start: sent.Time, End: sent.Time + maxAcknowledgementDelay})
	return slices.ContainsFunc(answers, func(answer decode.Segment) bool { return answer.Acknowledges(end) })
}

// findOutcome reports whether the sender's connection shows that sent was acknowledged or retransmitted,
// and whether the acknowledgement came first.
func findOutcome(sent *decode.Segment, connection *decode.Connection) (isAcknowledged, isDecided bool) {
	received, transmitted := connection.Segments[decode.Inbound], connection.Segments[decode.Outbound]
	acknowledgement := slices.IndexFunc(received, func(s decode.Segment) bool { return s.Acknowledges(sent.GetEnd()) })
	retransmission := slices.IndexFunc(transmitted, func(s decode.Segment) bool { return s.Time > sent.Time && sent.Sequence-s.Sequence < s.Length })
	isAcknowledged = acknowledgement >= 0 && (retransmission < 0 || received[acknowledgement].Time < transmitted[retransmission].Time)
	return isAcknowledged, isAcknowledged || retransmission >= 0
}
