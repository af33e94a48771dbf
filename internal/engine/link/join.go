package link

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// ListPeerTiles returns the first and the last tile of the peer that JoinTile always reads.
func (p *Pair) ListPeerTiles(tile timeline.Tile) (first, last timeline.Tile) {
	window := p.estimateClock(tile).ConvertRange(tile.Range())
	return timeline.TileAt(window.Start), timeline.TileAt(window.End - 1)
}

// EstimateOffset returns by how much the host's clock is ahead of the peer's in tile.
func (p *Pair) EstimateOffset(tile timeline.Tile) int64 { return p.estimateClock(tile).GetOffset() }

// JoinTile returns the segments that passed the host's tap within BurstRadius of tile, and that only the peer's tap holds.
func (p *Pair) JoinTile(tile timeline.Tile) (missed []Segment) {
	estimate := p.estimateClock(tile)
	p.estimate = estimate
	window := estimate.ConvertRange(tile.Range())
	for peerTile, last := p.ListPeerTiles(tile); peerTile <= last; peerTile++ {
		if !p.holdsWindow(tile, p.Peer.ReadPackets(peerTile), window, estimate) && !p.matchesShifted(peerTile, estimate) {
			missed = append(missed, p.listMissed(peerTile, tile.Range().Widen(BurstRadius))...)
		}
	}
	return missed
}

// holdsWindow reports whether the host's tap holds, in or next to tile, each of the peer's packets in window at the time that
// estimate gives it. That is the usual case, and needs no comparison. False proves nothing.
func (p *Pair) holdsWindow(tile timeline.Tile, packets *flow.Packets, window timeline.Range, estimate *Clock) bool {
	for i := range packets.Connections {
		source := &packets.Connections[i]
		var own [3]*flow.Connection
		for _, direction := range directions {
			segments := flow.SelectSegments(source.Segments[direction.Reverse()], window)
			if len(segments) == 0 {
				continue
			}
			if own[0] == nil {
				tuple := FindOwnFlow(source, p.Host.ReadPackets, tile)
				for j := range own {
					own[j], _ = p.Host.ReadConnection(tile+timeline.Tile(j-1), tuple)
				}
			}
			if !holdsInOrder(own[:], direction, source, segments, estimate.getOffsets(direction)) {
				return false
			}
		}
	}
	return true
}

// holdsInOrder reports whether those of expected that have content, which are segments of source, are a subsequence of
// direction of own, each with a time difference within offsets.
func holdsInOrder(own []*flow.Connection, direction flow.Direction, source *flow.Connection, expected []flow.Segment, offsets timeline.Range) bool {
	connection, rest := own[0], own[0].Segments[direction]
	for i := range expected {
		segment := &expected[i]
		for isHeld := !segment.HasContent(); !isHeld; rest = rest[1:] {
			for len(rest) == 0 || rest[len(rest)-1].Time-segment.Time < offsets.Start {
				if own = own[1:]; len(own) == 0 {
					return false
				}
				connection, rest = own[0], own[0].Segments[direction]
			}
			offset := rest[0].Time - segment.Time
			if offset >= offsets.End {
				return false
			}
			isHeld = offset >= offsets.Start && rest[0].Length == segment.Length && isSameTransmission(source, segment, connection, &rest[0])
		}
	}
	return true
}

// matchesShifted reports whether estimate shifts the peer's tile, and each of its segments has a copy in the host's tiles at that
// shift. listMissed would find nothing, but would depend on the host's coverage at the peer's time.
func (p *Pair) matchesShifted(tile timeline.Tile, estimate *Clock) bool {
	shift := estimate.GetTileShift()
	return shift != 0 && len(p.compareAround(tile, tile+shift).unmatched) == 0
}

// listMissed returns the segments of the peer's tile that the host's tap has missed in span.
func (p *Pair) listMissed(tile timeline.Tile, span timeline.Range) []Segment {
	if len(p.compareTile(tile).unmatched) == 0 {
		return nil
	}
	clock := p.findClock(tile)
	if clock == nil { // later packets delay the result, so only a missed segment is worth them
		if len(p.selectMissed(tile, span.Widen(unmeasuredMargin), nil)) == 0 {
			return nil
		}
		for later := tile + 2; later <= tile+SearchRadius && clock == nil; later++ {
			clock = p.compareTile(later).clock
		}
		if measureDistance(clock.GetOffset(), 0) > unmeasuredMargin { // the anchors may have waited for the end of an interruption
			if earlier := p.Context.FindEarlierClock(tile); earlier.allowsAnchors(clock) {
				clock = earlier
			}
		}
		if measureDistance(clock.GetOffset(), 0) > unmeasuredMargin { // the tile to which the segment belongs does not read this one
			if len(p.selectMissed(tile, span.Widen(wire.MaxCopyDistance), clock)) > 0 { // otherwise the copies lie in absent coverage
				p.Context.NameSkew()
			}
			return nil
		}
	}
	return p.selectMissed(tile, span, clock)
}

// selectMissed is listMissed for the times that clock, which may be nil, gives.
func (p *Pair) selectMissed(tile timeline.Tile, span timeline.Range, clock *Clock) (missed []Segment) {
	compared, hasStep := p.compareTile(tile), false
	for _, segment := range compared.listUnmatched() {
		if p.dateSegment(&segment, clock); !span.Contains(segment.Time) {
			continue
		}
		search := p.newCopySearch(&segment)
		if search.isHeld() || !p.Context.IsRecoverable(&segment) || !p.hasPassedHost(&segment) {
			continue
		}
		if !search.isPreceded && !search.isFollowed && IsRenumbered(readNearby(p.Host, segment.Flow, segment.getHostTile()),
			readNearby(p.Peer, segment.Source.Flow, tile), segment.Direction) {
			p.Context.NameRenumbering()
			continue
		}
		if search.searchFurther(); search.isHeld() {
			hasStep = hasStep || search.showsStep
			continue
		}
		if search.mayArriveUncovered() {
			continue
		}
		isInDoubt := compared.clock == nil && (compared.exceedsBurst() || !clock.isRecent(segment.PeerTime))
		if len(missed) == 0 && isInDoubt && !p.Context.VerifyClocks(compared.listUnmatched()[0].PeerTime) {
			return nil
		}
		missed = append(missed, segment)
	}
	if hasStep { // clock does not hold for the whole tile
		missed = slices.DeleteFunc(missed, func(segment Segment) bool { return !clock.getSpan().Contains(segment.PeerTime) })
	}
	return missed
}

// coversPayload reports whether parts together hold every byte of the TCP segment.
func coversPayload(parts []flow.Segment, segment *flow.Segment) bool {
	for next, hasAdvanced := segment.Sequence, true; flow.Subtract(next, segment.GetEnd()) < 0; {
		if !hasAdvanced {
			return false
		}
		hasAdvanced = false
		for i := range parts {
			if next-parts[i].Sequence < parts[i].Length {
				next, hasAdvanced = parts[i].GetEnd(), true
			}
		}
	}
	return true
}
