package observe

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/decode"
	"kilntrace/internal/deployment"
	"kilntrace/internal/timeline"
)

// discardMisplaced removes the recovered segments that only seem missed, because a step of one of the two
// clocks has put the host's copies beyond the compared tiles. The times of the other segments from that peer
// are then unreliable, so it removes those too.
func (r *repair) discardMisplaced() {
	first, last := r.findCopyRange()
	if first == last {
		return
	}
	type peerFlow struct {
		connection *decode.Connection
		direction  decode.Direction
	}
	segmentsByFlow := map[peerFlow][]*recoveredSegment{}
	for i := range r.recovered {
		flow := peerFlow{r.recovered[i].source.connection, r.recovered[i].source.direction}
		segmentsByFlow[flow] = append(segmentsByFlow[flow], &r.recovered[i])
	}
	isMisplaced := map[deployment.HostIndex]bool{}
	for tile := first; tile <= last; tile++ {
		own := r.readPackets(tile)
		for flow, segments := range segmentsByFlow {
			bounds := measureSequences(flow.connection.Segments[flow.direction.Reverse()])
			r.localIndex.build(bounds, flow.direction, own.FindConnection(flow.connection.Flow.Reverse()))
			for _, segment := range segments {
				if _, count := r.localIndex.findCopies(flow.connection, segment.source.Segment); count > 0 && segment.Length > 0 {
					isMisplaced[segment.peer] = true
				}
			}
		}
	}
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool { return isMisplaced[segment.peer] })
}

// findCopyRange returns the tiles in which the host's tap may hold copies of the recovered segments,
// or twice r.tile. An own segment that precedes or follows one in both time and sequence rules
// out a copy on that side. Reading later tiles delays the result by maxSkew, so that also takes a sign of a step:
// a segment out of order, or a silent tap.
func (r *repair) findCopyRange() (first, last timeline.Tile) {
	first, last = r.tile, r.tile
	radius := timeline.Tile(timeline.CountTiles(maxSkew) + 1)
	for i := range r.recovered {
		segment := &r.recovered[i]
		if segment.Length == 0 {
			continue
		}
		before, after := r.findAdjacentSegments(segment)
		if before != nil && decode.Subtract(before.Sequence, segment.Sequence) > 0 || after != nil && decode.Subtract(after.Sequence, segment.Sequence) < 0 {
			return r.tile - radius, r.tile + radius
		}
		if before == nil {
			first = r.tile - radius
		}
		if after == nil && last == r.tile && r.isSilent(segment.Time) {
			last = r.tile + radius
		}
	}
	return first, last
}

// findAdjacentSegments returns the host's own segments on the flow of recovered that certainly precede and follow
// it most closely. Either is nil if r.tile and the adjacent tiles hold none.
func (r *repair) findAdjacentSegments(recovered *recoveredSegment) (before, after *decode.Segment) {
	for _, connection := range r.readLocalConnections(recovered.source.connection.Flow.Reverse(), r.tile) {
		earlier, later := findEnclosingSegments(connection.Segments[recovered.source.direction], surround(recovered.Time, burstRadius))
		before, after = cmp.Or(earlier, before), cmp.Or(after, later)
	}
	return before, after
}

// isSilent reports whether time lies in a range of at least one tile length in which the host's own tap has no segment.
func (r *repair) isSilent(time int64) bool {
	silence := r.tile.Range().Widen(timeline.TileLength)
	for tile := r.tile - 1; tile <= r.tile+1; tile++ {
		for _, connection := range r.readPackets(tile).Connections {
			for _, segments := range connection.Segments {
				before, after := findEnclosingSegments(segments, timeline.Range{Start: time, End: time})
				if before != nil {
					silence.Start = max(silence.Start, before.Time)
				}
				if after != nil {
					silence.End = min(silence.End, after.Time)
				}
			}
		}
	}
	return silence.End-silence.Start >= timeline.TileLength
}

// findEnclosingSegments returns the last of segments before span and the first after it. Either may be nil.
func findEnclosingSegments(segments []decode.Segment, span timeline.Range) (before, after *decode.Segment) {
	if index := sort.Search(len(segments), func(i int) bool { return segments[i].Time >= span.Start }); index > 0 {
		before = &segments[index-1]
	}
	if index := sort.Search(len(segments), func(i int) bool { return segments[i].Time >= span.End }); index < len(segments) {
		after = &segments[index]
	}
	return before, after
}
