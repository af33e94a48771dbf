package observe

import (
	"iter"
	"slices"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// If two taps have no packet in common in one tile, their clocks may still differ by up to wire.MaxSkew. The offset then
// comes from the host's latest earlier traffic with that peer.

const (
	// maxOffsetAge is how far back that traffic is searched.
	maxOffsetAge = timeline.Tile(int64(32*time.Second) / timeline.TileLength)
	// routineOffsetAge is that distance for a quiet host without a sign of loss, which consults its neighbours in every tile.
	routineOffsetAge = timeline.Tile(int64(8*time.Second) / timeline.TileLength)
	// maxOffsetAttempts is the number of tiles with such traffic that are compared with the peer's tap.
	maxOffsetAttempts = 3
)

// peerTiles describes one slot of the host's tap.
type peerTiles struct {
	tiles       map[deployment.HostIndex][]timeline.Tile // by peer, those that have traffic with it, the latest first
	isUncovered bool                                     // one of its tiles is, and ends the search
}

func (p *peerTiles) Size() int { return 128 * len(p.tiles) }

func (r *reader) readPeerTiles(slot timeline.Slot) *peerTiles {
	return readStage(r, peerTileStage, timeline.TileAt(slot.Range().Start), func(r *reader, first timeline.Tile) *peerTiles {
		tiles, isUncovered := map[deployment.HostIndex][]timeline.Tile{}, false
		for tile := timeline.TileAt(slot.Range().End - 1); tile >= first && !isUncovered; tile-- {
			isUncovered = r.isUncovered(tile)
			for peer := range r.readPackets(tile).IteratePeers() {
				if !slices.Contains(tiles[peer], tile) {
					tiles[peer] = append(tiles[peer], tile)
				}
			}
		}
		r.missing = selectUnreadable(r.missing)
		return &peerTiles{tiles, isUncovered}
	})
}

// tileClock is the clock map that the host's packets of one tile give, or nil.
type tileClock struct{ *clockMap }

func (c *tileClock) Size() int {
	if c.clockMap == nil {
		return 0
	}
	return cap(c.anchors) * int(unsafe.Sizeof(anchor{}))
}

// tileRanges holds ranges of tiles, relative to the host's, in the order in which a peer's tap is searched. The later
// tiles come last, since the search may have to wait for them.
type tileRanges [][2]timeline.Tile

// clockSearches holds the search for clocks that agree, and then that for any skew.
var clockSearches = [...]tileRanges{{{0, 0}}, {{-1, -1}, {1, 1}, {-maxSkewTiles - 1, -2}, {2, maxSkewTiles + 1}}}

// readTileClock searches the tap of peer for the host's packets of tile, by clockSearches[index].
func (r *reader) readTileClock(peer deployment.HostIndex, tile timeline.Tile, index int) *clockMap {
	key := Key{Tile: tile, Host: r.host, Stage: tileClockStage, Part: int32(int(peer)*len(clockSearches) + index)}
	return readPart(r, key, func(r *reader, tile timeline.Tile) *tileClock {
		search, own := newRepair(r, tile), r.removeAllSlowCopies(r.readPackets(tile).SelectPeer(peer), tile)
		r.missing = selectUnreadable(r.missing)
		for _, bounds := range clockSearches[index] {
			var requests []ExchangeRequest
			for other := tile + bounds[0]; other <= tile+bounds[1]; other++ {
				requests = append(requests, ExchangeRequest{Host: peer, Peer: r.host, Tile: other})
			}
			var missing []timeline.Missing
			for _, exchange := range r.readExchanges(requests) {
				missing = append(missing, selectUnreadable(exchange.Missing)...)
				if index > 0 && !search.compareWithTile(exchange, removeSentSegments(own)).hasAnchors() {
					continue
				}
				if compared := search.compareWithTile(exchange, own); compared.hasAnchors() {
					r.missing = append(r.missing, missing...)
					return &tileClock{compared.getClock()}
				}
			}
			r.missing = append(r.missing, missing...)
		}
		return &tileClock{}
	}).clockMap
}

// removeSentSegments returns packets without their outbound TCP segments. The network may have dropped those, and the peer's
// copy of another transmission would then pass for a clock offset.
func removeSentSegments(packets *flow.Packets) *flow.Packets {
	connections := slices.Clone(packets.Connections)
	for i := range connections {
		if connections[i].Flow.Transport == wire.TCP {
			connections[i].Segments[flow.Outbound] = nil
		}
	}
	return flow.NewPackets(connections)
}

// iterateTrafficTiles yields the tiles from last back to first in which the host's tap has traffic with the peer.
func (p *peerTap) iterateTrafficTiles(first, last timeline.Tile) iter.Seq[timeline.Tile] {
	return func(yield func(timeline.Tile) bool) {
		slot := timeline.SlotAt(max(last.Range().Start, 0))
		for tile := last; tile >= first && tile.Range().Start >= slot.Range().Start; tile-- { // the rest of the slot may not be flushed
			if p.hasLocalTraffic(tile) && !yield(tile) || tile < last && p.isUncovered(tile) {
				return
			}
		}
		for slot--; slot >= 0 && slot.Range().End > first.Range().Start; slot-- {
			traffic := p.readPeerTiles(slot)
			for _, tile := range traffic.tiles[p.peer] {
				if !yield(tile) {
					return
				}
			}
			if traffic.isUncovered {
				return
			}
		}
	}
}

// findLatestClock returns the clock map from the host's latest traffic with the peer in the tiles from first to last, or nil.
func (p *peerTap) findLatestClock(first, last timeline.Tile) *clockMap {
	for index := range clockSearches {
		attemptCount := 0
		for tile := range p.iterateTrafficTiles(first, last) {
			if clock := p.readTileClock(p.peer, tile, index); clock != nil {
				return clock
			}
			if attemptCount++; attemptCount == maxOffsetAttempts {
				break
			}
		}
	}
	return nil
}

// coverByEarlierOffset is listTiles for a tile in which the taps have no packet in common. A busy host does not search
// its past for each of the peers that a burst may concern, but only for one whose connection shows the loss.
func (p *peerTap) coverByEarlierOffset(spans []timeline.Range, isDetected bool) []peerTile {
	first, last := p.tile-1, p.tile
	if isDetected {
		first = p.tile - maxOffsetAge
	} else if p.isQuiet() {
		first = p.tile - routineOffsetAge
	}
	clock := p.findLatestClock(first, last)
	if clock == nil {
		return p.coverSpans(spans, -assumedSkew, assumedSkew)
	}
	p.updateShift(clock)
	offset := clock.anchors[len(clock.anchors)-1].offset
	return p.coverSpans(spans, offset-assumedSkew, offset+assumedSkew)
}
