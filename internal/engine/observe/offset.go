package observe

import (
	"iter"
	"slices"
	"sort"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
)

// If two taps have no packet in common in one tile, their clocks may still differ by up to wire.MaxSkew. The offset then
// comes from the host's latest earlier traffic with that peer.

const (
	// maxOffsetAge is how far back that traffic is searched.
	maxOffsetAge     = timeline.Tile(int64(32*time.Second) / timeline.TileLength)
	routineOffsetAge = maxOffsetAge / 4
	// maxSearchedFrameCount ends that search sooner on a busy host, since a query on files has to parse those frames.
	maxSearchedFrameCount = 32_000
	// maxOffsetAttempts is the number of tiles with such traffic that are compared with the peer's tap.
	maxOffsetAttempts = 3
)

// tileConnection is a connection of the host's tap in tile.
type tileConnection struct {
	tile timeline.Tile
	flow.ConnectionSummary
}

// slotTraffic indexes the summaries of the host's tap from the start of a slot up to one of its tiles.
type slotTraffic struct {
	connections []tileConnection   // by peer, and then the latest first
	missing     []timeline.Missing // unreadable; it counts only as far back as a search goes
	frameCount  int
	isSilent    bool // all of its tiles are wholly covered, and have no frame
	isUncovered bool // one of its tiles is, and ends the search
}

func (t *slotTraffic) Size() int { return cap(t.connections) * int(unsafe.Sizeof(tileConnection{})) }

func getSlotStart(tile timeline.Tile) timeline.Tile {
	return timeline.TileAt(timeline.SlotAt(max(tile.Range().Start, 0)).Range().Start)
}

func (r *reader) readSlotTraffic(last timeline.Tile) *slotTraffic {
	return readStage(r, slotTrafficStage, last, func(r *reader, last timeline.Tile) *slotTraffic {
		traffic, summaries := &slotTraffic{isSilent: true}, make([]flow.Summary, 0, slotTileCount)
		for tile := last; tile >= getSlotStart(last) && !traffic.isUncovered; tile-- {
			summary := r.readFlowSummary(tile)
			traffic.frameCount += summary.CountFrames()
			traffic.isSilent = traffic.isSilent && summary.IsCovered() && traffic.frameCount == 0
			traffic.isUncovered = !summary.IsCovered() && r.isUncovered(tile)
			summaries = append(summaries, summary)
		}
		traffic.connections = sortByPeer(summaries, last)
		traffic.missing, r.missing = selectUnreadable(r.missing), nil
		return traffic
	})
}

// sortByPeer returns slotTraffic.connections for summaries, which are those of the tiles from last backward.
func sortByPeer(summaries []flow.Summary, last timeline.Tile) []tileConnection {
	const peerShift, tileShift = 40, 32
	count := 0
	for _, summary := range summaries {
		count += summary.CountConnections()
	}
	keys := make([]int64, 0, count)
	for distance, summary := range summaries {
		for index := range summary.CountConnections() {
			keys = append(keys, int64(summary.GetConnection(index).Peer)<<peerShift|int64(distance)<<tileShift|int64(index))
		}
	}
	slices.Sort(keys)
	connections := make([]tileConnection, count)
	for i, key := range keys {
		distance := uint8(key >> tileShift)
		connections[i] = tileConnection{last - timeline.Tile(distance), summaries[distance].GetConnection(int(uint32(key)))}
	}
	return connections
}

// iterateTraffic yields the connections of the host's tap with peer, from the tile last back to maxOffsetAge before it.
func (r *repair) iterateTraffic(peer deployment.HostIndex, last timeline.Tile) iter.Seq2[timeline.Tile, flow.ConnectionSummary] {
	return func(yield func(timeline.Tile, flow.ConnectionSummary) bool) {
		for connection := range r.own.ReadPackets(last).IterateConnections(peer) {
			if !yield(last, connection.Summarize()) {
				return
			}
		}
		for end, frameCount := last-1, 0; end >= max(last-maxOffsetAge, 0) && frameCount < maxSearchedFrameCount; end = getSlotStart(end) - 1 {
			traffic := r.readSlotTraffic(end)
			index := sort.Search(len(traffic.connections), func(i int) bool { return traffic.connections[i].Peer >= peer })
			for ; index < len(traffic.connections) && traffic.connections[index].Peer == peer; index++ {
				if next := traffic.connections[index]; !yield(next.tile, next.ConnectionSummary) {
					r.missing = appendClipped(r.missing, traffic.missing, next.tile.Range().Hull(end.Range()))
					return
				}
			}
			r.missing = append(r.missing, traffic.missing...)
			if frameCount += traffic.frameCount; traffic.isUncovered {
				return
			}
		}
	}
}

// EstimateClock implements link.Context. It first assumes that the clocks agree, since a wider search waits for later tiles.
func (p *peerTap) EstimateClock(last timeline.Tile) *link.Clock {
	clock, found := p.clocks[last]
	if !found {
		if clock = p.findLatestClock(last, false, maxOffsetAttempts); clock == nil {
			clock = p.findLatestClock(last, true, maxOffsetAttempts)
		}
		if p.clocks[last] = clock; clock.GetTileShift() != 0 {
			p.prefetchAroundSkew()
		}
	}
	return clock
}

// FindEarlierClock implements link.Context. A clock that needs a wide search dates no segment of the join.
func (p *peerTap) FindEarlierClock(last timeline.Tile) *link.Clock {
	return p.findLatestClock(last, false, int(maxOffsetAge))
}

// findLatestClock merges the results of measureClock for the latest maxAttempts tiles that can have one, until the latency is known.
func (p *peerTap) findLatestClock(last timeline.Tile, isWide bool, maxAttempts int) (clock *link.Clock) {
	attemptCount, attempted, hasOnlyProbes := 0, last+1, false
	for tile, connection := range p.iterateTraffic(p.peer, last) {
		if tile == attempted || connection.State&(flow.StateReceiving|flow.StateDatagram) == 0 {
			continue
		}
		if tile != p.tile && !hasOnlyProbes { // probes usually follow others, and need no tile of the peer
			p.announceReads(tile-1, tile+1)
		}
		var measured *link.Clock
		measured, hasOnlyProbes = p.measureClock(tile, isWide)
		attemptCount, attempted = attemptCount+convertBool(!hasOnlyProbes), tile
		if clock = link.MergeClocks(clock, measured); clock.HasLatency() || attemptCount == maxAttempts {
			break
		}
	}
	return clock
}

// tileClock is the result of tileClockStage.
type tileClock struct {
	*link.Clock
	hasOnlyProbes bool
	missing       []timeline.Missing // of the peer
}

// measureClock is link.Pair.MeasureClock. The repairs of an idle time share the result for the tile before that.
func (p *peerTap) measureClock(tile timeline.Tile, isWide bool) (clock *link.Clock, hasOnlyProbes bool) {
	if tile == p.tile && link.HasOnlyProbes(p.own.ReadPackets(tile), p.peer) {
		return nil, true
	} else if tile == p.tile {
		return p.compareForClock(isWide), false
	}
	peer := p.peer
	key := Key{Tile: tile, Host: p.host, Stage: tileClockStage, Part: int32(peer)<<1 | int32(convertBool(isWide))}
	result := readPart(p.reader, key, func(r *reader, tile timeline.Tile) *tileClock {
		tap := newRepair(r, tile).getPeerTap(peer)
		result := &tileClock{hasOnlyProbes: link.HasOnlyProbes(tap.own.ReadPackets(tile), peer)}
		if !result.hasOnlyProbes {
			tap.fetchExchanges([]peerTile{{tap, tile - 1}, {tap, tile}, {tap, tile + 1}})
			result.Clock = tap.compareForClock(isWide)
		}
		result.missing, r.missing = tap.listUnreadable(), selectUnreadable(r.missing)
		return result
	})
	p.clockMissing = append(p.clockMissing, result.missing...)
	return result.Clock, result.hasOnlyProbes
}

// compareForClock is link.Pair.MeasureClock for the tile of the repair. A late agent causes wide searches too. They are no sign
// of skew, and a prefetch for each would overload the collectors.
func (p *peerTap) compareForClock(isWide bool) *link.Clock {
	if isWide && hasCoverage(p.ReadPackets(p.tile)) && len(p.listUnreadable()) == 0 {
		p.prefetchAroundSkew()
		if expected := p.readExpectedClock(); expected != nil {
			window := expected.ConvertRange(p.tile.Range())
			p.readTiles(timeline.TileAt(window.Start), timeline.TileAt(window.End-1)) // if they are pending, no work precedes the error
			if clock := p.pair.MeasureClockNear(p.tile, expected); clock != nil {
				return clock
			}
		}
	}
	return p.pair.MeasureClock(p.tile, isWide)
}

func getExpectedClockTile(tile timeline.Tile) timeline.Tile {
	return getSlotStart(tile - prefetchRadius)
}

// readExpectedClock returns the result of a wide search in earlier traffic, or nil. That awaits no tile, and the tiles of one slot share
// it. It only says where to search first, so the coverage that it lacks does not count.
func (p *peerTap) readExpectedClock() *link.Clock {
	peer := p.peer
	key := Key{Tile: getExpectedClockTile(p.tile), Host: p.host, Stage: expectedClockStage, Part: int32(peer)}
	return readPart(p.reader, key, func(r *reader, last timeline.Tile) *tileClock {
		tap, result := newRepair(r, last).getPeerTap(peer), &tileClock{}
		for tile, connection := range tap.iterateTraffic(peer, last) {
			if connection.State&(flow.StateReceiving|flow.StateDatagram) != 0 {
				tap.readTiles(tile-prefetchRadius, tile+prefetchRadius)
				result.Clock = tap.pair.MeasureClock(tile, true)
				break
			}
		}
		r.missing = nil
		return result
	}).Clock
}
