package decode

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// maxLookback is the least of Decoder.getMaxPause.
const maxLookback = int64(16 * time.Second)

// getMaxPause returns dissect.Session.MaxPause.
func (d *Decoder) getMaxPause() int64 { return max(d.MaxReplyDelay, maxLookback) }

// CountPauseTiles returns dissect.Session.MaxPause in tiles.
func (d *Decoder) CountPauseTiles() timeline.Tile {
	return timeline.Tile(timeline.CountTiles(d.getMaxPause()))
}

const nearTileRadius = 8

// history gives access to one connection in the tiles around the one being decoded. For TCP it follows one
// incarnation, and on redundant channels it omits the copies that a slower channel delivers.
type history struct {
	current *flow.Connection
	tile    timeline.Tile
	read    flow.PacketReader
	sparseReader
	corruptionSearch corruptionSearch   // reused by removeCorruptSegments
	evidence         CorruptionEvidence // or nil
	// nearTiles caches the results of read, by offset plus nearTileRadius.
	nearTiles [2*nearTileRadius + 1]*flow.Packets
	isAlone   bool // read gives no packets for other tiles
	// isHoleSearch is set by FindHoles, whose result must not await the retransmission of a corrupt segment.
	isHoleSearch bool

	// earlier and later hold the tiles that have been read, by their distance from the current one minus 1.
	earlier, later []*flow.Connection
	// earlierSizes and laterSizes are parallel to those; see getSize.
	earlierSizes, laterSizes []historySize
	// earliest and latest are the outermost parts of the current incarnation in those tiles.
	earliest, latest *flow.Incarnation
	// earliestParts holds the value of earliest before each element of earlier was read.
	earliestParts []*flow.Incarnation
	// incarnations holds those of the current flow by tile offset, if its current tile has several.
	incarnations map[int][]flow.Incarnation
	// soleIncarnations is the storage of those that are the only one of their tile.
	soleIncarnations []flow.Incarnation
	flags            packet.Flags // of the segments of current
	hasRemovedCopies bool         // current lacks segments that repeat those of another tile
	prefetched       int          // see prefetch.go
}

// visitIncarnations calls visit with h set to each incarnation of connection. UDP has one.
func (h *history) visitIncarnations(connection *flow.Connection, visit func()) {
	h.current, h.incarnations = connection, nil
	h.soleIncarnations, h.flags = h.soleIncarnations[:0], 0
	h.forgetOtherTiles()
	h.current = h.removeLateCopies(connection, 0)
	h.hasRemovedCopies = h.current.CountSegments() < connection.CountSegments()
	if connection.Flow.Transport != wire.TCP {
		visit()
		return
	}
	incarnations := h.listIncarnations(h.current)
	if len(incarnations) > 1 {
		h.incarnations = map[int][]flow.Incarnation{}
	}
	for i := range incarnations {
		h.current, h.flags = incarnations[i].Connection, incarnations[i].Flags
		h.earliest, h.latest = &incarnations[i], &incarnations[i]
		h.forgetOtherTiles()
		visit()
	}
}

func (h *history) forgetOtherTiles() {
	h.earlier = h.earlier[:0]
	h.later = h.later[:0]
	h.earlierSizes, h.laterSizes = h.earlierSizes[:0], h.laterSizes[:0]
	h.earliestParts = h.earliestParts[:0]
	h.sparseCount = 0
}

// listIncarnations is Connection.ListIncarnations, without allocation in the usual case.
func (h *history) listIncarnations(connection *flow.Connection) []flow.Incarnation {
	if connection.CountSegments()+len(connection.Rejections) == 0 {
		return nil
	}
	index := len(h.soleIncarnations)
	h.soleIncarnations = append(h.soleIncarnations, flow.Incarnation{})
	return connection.ListIncarnations(h.soleIncarnations[index : index : index+1])
}

// getConnection returns the packets of the tile at offset from the current one.
func (h *history) getConnection(offset int) *flow.Connection {
	for len(h.earlier) < -offset {
		h.earliestParts = append(h.earliestParts, h.earliest)
		size := h.getSize(-len(h.earlier))
		part := h.followConnection(-len(h.earlier)-1, size)
		h.earlier, h.earlierSizes = append(h.earlier, part), append(h.earlierSizes, size.addPart(part))
	}
	for len(h.later) < offset {
		size := h.getSize(len(h.later))
		part := h.followConnection(len(h.later)+1, size)
		h.later, h.laterSizes = append(h.later, part), append(h.laterSizes, size.addPart(part))
	}
	switch {
	case offset < 0:
		return h.earlier[-offset-1]
	case offset > 0:
		return h.later[offset-1]
	}
	return h.current
}

// readTile returns the packets of the tile at offset.
func (h *history) readTile(offset int) *flow.Packets {
	if max(offset, -offset) > nearTileRadius {
		return h.read(h.tile + timeline.Tile(offset))
	}
	cached := &h.nearTiles[offset+nearTileRadius]
	if *cached == nil {
		*cached = h.read(h.tile + timeline.Tile(offset))
	}
	return *cached
}

// resetHistory prepares h for tile, and drops its references to packets.
func (h *history) resetHistory(tile timeline.Tile, read flow.PacketReader) {
	clear(h.soleIncarnations[:cap(h.soleIncarnations)])
	if cap(h.earlier) > timeline.CountTiles(maxLookback) { // too long to clear for every tile
		h.earlier, h.earliestParts = nil, nil
	}
	clear(h.earlier[:cap(h.earlier)])
	clear(h.earliestParts[:cap(h.earliestParts)])
	clear(h.later[:cap(h.later)])
	*h = history{
		tile:             tile,
		read:             read,
		earlier:          h.earlier,
		later:            h.later,
		earlierSizes:     h.earlierSizes,
		laterSizes:       h.laterSizes,
		earliestParts:    h.earliestParts,
		soleIncarnations: h.soleIncarnations,
	}
}

func (h *history) readConnection(offset int) *flow.Connection {
	if (h.isFilterExact || h.isSearching) && h.isExcluded(offset) {
		return &flow.EmptyConnection
	}
	return h.readTile(offset).FindConnection(h.current.Flow)
}

// followConnection returns the packets of the tile at offset, which adjoins the tiles that have been read. Those have size.
func (h *history) followConnection(offset int, size historySize) *flow.Connection {
	if h.current.Flow.Transport != wire.TCP {
		return size.limitPart(h.removeLateCopies(h.readConnection(offset), offset))
	}
	candidates, found := h.incarnations[offset]
	if !found {
		candidates = h.listIncarnations(size.limitPart(h.removeLateCopies(h.readConnection(offset), offset)))
	}
	if h.incarnations != nil {
		h.incarnations[offset] = candidates
	}
	outermost, index := &h.latest, 0
	if offset > 0 {
		index = h.latest.FindSuccessor(candidates)
	} else {
		outermost = &h.earliest
		index = flow.FindPredecessor(candidates, h.earliest.FirstDirection, &h.earliest.First)
	}
	if index < 0 {
		return &flow.EmptyConnection
	}
	*outermost = &candidates[index]
	return candidates[index].Connection
}

func (h *history) getSpan(offset int) timeline.Range { return (h.tile + timeline.Tile(offset)).Range() }

// locatedSegment is a segment with the tile offset and the connection that hold it.
type locatedSegment struct {
	*flow.Segment
	connection *flow.Connection
	offset     int
}

func (s locatedSegment) getArrival() dissect.Arrival {
	return dissect.DescribeSegment(s.connection, s.Segment)
}

// findSegment returns the first segment of direction at the offsets first to last that isMatch accepts.
func (h *history) findSegment(direction flow.Direction, first, last int, isMatch func(*flow.Segment) bool) (_ locatedSegment, found bool) {
	for offset := first; offset <= last; offset++ {
		connection := h.getConnection(offset)
		for i := range connection.Segments[direction] {
			if segment := &connection.Segments[direction][i]; isMatch(segment) {
				return locatedSegment{segment, connection, offset}, true
			}
		}
	}
	return locatedSegment{}, false
}

// isOpenedAt reports whether the tile at offset holds a SYN, so that no earlier one holds payload.
func (h *history) isOpenedAt(offset int) bool {
	for _, segments := range h.getConnection(offset).Segments {
		if len(segments) > 0 && segments[0].IsOpening() {
			return true
		}
	}
	return false
}

func (h *history) getSegments(offset int, direction flow.Direction) []flow.Segment {
	return h.getConnection(offset).Segments[direction]
}

// isAcknowledged reports whether the current or the next tile acknowledges direction's bytes before end.
func (h *history) isAcknowledged(direction flow.Direction, end uint32) bool {
	for offset := range 2 {
		if slices.ContainsFunc(h.getSegments(offset, direction.Reverse()), func(s flow.Segment) bool { return s.Acknowledges(end) }) {
			return true
		}
	}
	return false
}
