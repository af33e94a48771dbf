package link

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// comparison relates one tile of the peer's tap to the host's tap.
type comparison struct {
	anchors []anchor
	// unmatched holds the segments with content that are no anchors. Under skew that is all of them, and most comparisons are discarded.
	unmatched []unmatchedSegment
	sorted    []Segment // see listUnmatched
	clock     *Clock    // of anchors, or nil
}

// unmatchedSegment is a segment of the peer's tap, and the fields that it shares with the others of its flow.
type unmatchedSegment struct {
	*flow.Segment
	template *Segment
}

// listUnmatched returns c.unmatched in time order. Their Time is still the peer's.
func (c *comparison) listUnmatched() []Segment {
	if len(c.sorted) < len(c.unmatched) {
		slices.SortStableFunc(c.unmatched, func(a, b unmatchedSegment) int { return cmp.Compare(a.Time, b.Time) })
		c.sorted = make([]Segment, len(c.unmatched))
		for i, next := range c.unmatched {
			c.sorted[i] = *next.template
			c.sorted[i].RecoveredSegment = flow.RecoveredSegment{Segment: *next.Segment, Payload: next.template.Source.GetPayload(next.Segment), PeerTime: next.Time}
		}
	}
	return c.sorted
}

// clockSampleCount is the number of segments of each flow and tile from which MeasureClock takes anchors.
const clockSampleCount = 4

// MeasureClock returns the clock that the host's packets of tile give, or nil if the peer's tap lacks them in that and the adjacent
// tiles. With isWide, it searches the other tiles within SearchRadius instead, the later ones last, since it may have to wait for them.
func (p *Pair) MeasureClock(tile timeline.Tile, isWide bool) *Clock {
	if !isWide {
		return p.measureAround(tile, tile)
	}
	if _, isCovered := p.Peer.ReadConnection(tile, wire.Flow{}); isCovered {
		for shift := range iterateShifts {
			if clock := p.measureAround(tile, tile+shift); clock != nil {
				return clock
			}
		}
	}
	return nil
}

// MeasureClockNear is the wide search of MeasureClock in only those tiles in which expected puts the host's packets.
func (p *Pair) MeasureClockNear(tile timeline.Tile, expected *Clock) *Clock {
	window := timeline.Range{Start: tile.Range().Start - expected.GetOffset(), End: tile.Range().End - expected.GetOffset()}.Widen(unmeasuredMargin)
	for shift := range iterateShifts {
		if (tile + shift).Range().Widen(timeline.TileLength).Overlaps(window) {
			if clock := p.measureAround(tile, tile+shift); clock != nil {
				return clock
			}
		}
	}
	return nil
}

// iterateShifts yields the centers of the groups of three tiles that cover SearchRadius, other than 0.
func iterateShifts(yield func(timeline.Tile) bool) {
	for _, step := range [...]timeline.Tile{-3, 3} {
		for shift := step; max(shift, -shift) <= SearchRadius; shift += step {
			if !yield(shift) {
				return
			}
		}
	}
}

// measureAround takes about clockSampleCount anchors from each flow of the host's tile, and the peer's tiles around center.
func (p *Pair) measureAround(tile, center timeline.Tile) *Clock {
	var anchors []anchor
	hasDatagrams := false
	for captured := range p.Host.ReadPackets(tile).IterateConnections(p.PeerIndex) {
		own, _ := p.Host.ReadConnection(tile, captured.Flow)
		atPeer := readNearby(p.Peer, FindOwnFlow(own, p.Peer.ReadPackets, center), center)
		ownTile := []*flow.Connection{own}
		for _, direction := range directions {
			segments, peerIndexes := own.Segments[direction], indexNearby(atPeer, direction.Reverse())
			ownIndexes := [...]transmissionIndex{newTransmissionIndex(own, direction)}
			for i := len(segments) - 1; i >= 0; i-- {
				if match := findSoleCopy(peerIndexes[:], own, &segments[i]); match != nil && findSoleCopy(ownIndexes[:], own, &segments[i]) != nil &&
					!mayBePeriodic(ownTile, &segments[i], atPeer, match, direction) {
					anchors = append(anchors, newAnchor(match, &segments[i], direction))
					hasDatagrams = hasDatagrams || own.Flow.Transport != wire.TCP
					i -= len(segments) / clockSampleCount
				}
			}
		}
	}
	if !slices.ContainsFunc(anchors, func(a anchor) bool { return !a.mayBeRepeated || a.direction == flow.Inbound }) {
		return nil
	}
	if clock := newClock(anchors); center == tile || hasDatagrams || clock.HasLatency() && clock.latency >= 0 {
		return clock
	}
	return nil // the two taps can hold different transmissions
}

// indexNearby returns the indexes of a result of readNearby.
func indexNearby(connections []*flow.Connection, direction flow.Direction) (indexes [3]transmissionIndex) {
	for i := range indexes {
		indexes[i] = newTransmissionIndex(connections[i], direction)
	}
	return indexes
}

// compareTile returns the comparison of the peer's tile with the three tiles of the host that hold its packets.
func (p *Pair) compareTile(tile timeline.Tile) *comparison {
	// Under skew, the host's tiles at the peer's time hold none of its packets, and may not have arrived yet. If they precede the packets, their own join
	// may lack the estimate. It must date the segments alike, and finds the shift only from anchorRadius anchors.
	if shift := p.estimate.GetTileShift(); shift != 0 {
		if shifted := p.compareAround(tile, tile+shift); shifted.allowsClock(p.estimate) && (shift < 0 || len(shifted.anchors) >= anchorRadius) {
			return shifted
		}
	}
	compared := p.compareAround(tile, tile)
	if !compared.showsAgreedClocks() && len(p.Peer.ReadPackets(tile).Connections) > 0 {
		compared = p.compareAround(tile, tile+p.Context.EstimateClock(tile).GetTileShift())
	}
	// A clock may have stepped, or the first traffic of the two hosts may lie in a later tile of the host.
	if compared.clock == nil && (compared.exceedsBurst() || len(compared.unmatched) > 0 && p.Context.EstimateClock(tile) == nil) {
		for _, shift := range slices.AppendSeq([]timeline.Tile{0}, iterateShifts) {
			// A repeated handshake gives fewer than anchorRadius anchors.
			if shifted := p.compareAround(tile, tile+shift); shifted.clock != nil && (compared.exceedsBurst() || len(shifted.anchors) >= anchorRadius) {
				return shifted
			}
		}
	}
	return compared
}

func (c *comparison) showsAgreedClocks() bool {
	return c.clock.HasLatency() && c.clock.GetTileShift() == 0
}

// allowsClock reports whether the anchors of c have the offset of estimate, or else a loss burst explains why it has none.
func (c *comparison) allowsClock(estimate *Clock) bool {
	if c.clock == nil {
		return estimate.HasLatency() && !c.exceedsBurst()
	}
	return measureDistance(c.clock.GetOffset(), estimate.GetOffset()) <= estimate.GetUncertainty()
}

// estimateClock is Context.EstimateClock, unless the packets of tile suffice.
func (p *Pair) estimateClock(tile timeline.Tile) *Clock {
	if compared := p.compareAround(tile, tile); compared.showsAgreedClocks() {
		return compared.clock
	}
	return p.Context.EstimateClock(tile)
}

// exceedsBurst reports whether c has more unmatched segments than a loss burst usually takes from one pair of hosts.
func (c *comparison) exceedsBurst() bool {
	const minSegmentCount = 8
	return len(c.unmatched) >= minSegmentCount
}

// compareAround compares the peer's tile with center and the adjacent tiles of the host.
func (p *Pair) compareAround(tile, center timeline.Tile) *comparison {
	key := [2]timeline.Tile{tile, center}
	if known := p.comparisons[key]; known != nil {
		return known
	}
	if p.comparisons == nil {
		p.comparisons = map[[2]timeline.Tile]*comparison{}
	}
	result := &comparison{}
	p.comparisons[key] = result
	connections := p.Peer.ReadPackets(tile).Connections
	anchorCount := 0
	for i := range connections {
		anchorCount += min(connections[i].CountSegments(), 4*minJitterSamples)
	}
	result.anchors = make([]anchor, 0, anchorCount)
	for i := range connections {
		source := &connections[i]
		tuple := FindOwnFlow(source, p.Host.ReadPackets, center)
		own, atPeer := readNearby(p.Host, tuple, center), readNearby(p.Peer, source.Flow, tile)
		if p.Context.HasError() { // every segment would seem missed, and be searched
			*result = comparison{}
			return result
		}
		for _, direction := range directions {
			result.addFlow(Segment{Source: source, Flow: tuple, Direction: direction}, own, atPeer)
		}
	}
	if len(result.anchors) > 0 {
		result.clock = newClock(result.anchors)
	}
	return result
}

// addFlow adds the segments that share Source and Direction with template. One is an anchor if each tap holds it once, and it is no probe.
// Of a busy flow, a sample of those with the usual offset suffices.
func (c *comparison) addFlow(template Segment, own, atPeer []*flow.Connection) {
	source, direction := template.Source, template.Direction
	if len(source.Segments[direction.Reverse()]) == 0 {
		return
	}
	ownIndexes, peerIndexes := indexNearby(own, direction), indexNearby(atPeer, direction.Reverse())
	var usual timeline.Range // around the offset of the previous anchor
	var shared *Segment
	var nextSample, sampleInterval int64
	if len(source.Segments[direction.Reverse()]) > 2*minJitterSamples {
		sampleInterval = timeline.TileLength / (2 * minJitterSamples)
	}
	for i := range source.Segments[direction.Reverse()] {
		segment := &source.Segments[direction.Reverse()][i]
		isSampled := segment.Time >= nextSample
		if !isSampled && !segment.HasContent() {
			continue
		}
		match := findSoleCopy(ownIndexes[:], source, segment)
		if match != nil && findSoleCopy(peerIndexes[:], source, segment) != nil &&
			(usual.Contains(match.Time-segment.Time) || !isAcknowledgedEarlier(own, direction, match)) {
			if (isSampled || !usual.Contains(match.Time-segment.Time)) && !mayBePeriodic(own, match, atPeer, segment, direction) {
				c.anchors, usual = append(c.anchors, newAnchor(segment, match, direction)), newRangeAround(match.Time-segment.Time, minClockStep)
				nextSample = segment.Time + sampleInterval
			}
		} else if segment.HasContent() {
			if shared == nil {
				shared = new(template)
			}
			c.unmatched = append(c.unmatched, unmatchedSegment{segment, shared})
		}
	}
}

// findClock returns the clock that dates the segments of the peer's tile, or nil. It adds the anchors of other tiles until both
// directions have one.
func (p *Pair) findClock(tile timeline.Tile) (clock *Clock) {
	for _, next := range [...]timeline.Tile{tile, tile - 1, tile + 1} {
		if clock = MergeClocks(clock, p.compareTile(next).clock); clock.HasLatency() {
			return clock
		}
	}
	return MergeClocks(clock, p.Context.EstimateClock(tile+min(p.estimate.GetTileShift(), 0)))
}
