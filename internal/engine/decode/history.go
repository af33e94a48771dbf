package decode

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// maxLookback is the least of Decoder.getMaxMessageDuration.
	maxLookback = int64(16 * time.Second)
	// maxAbortDelay is the least of Decoder.getMaxCallAge.
	maxAbortDelay = int64(5 * time.Second)
)

// getMaxMessageDuration returns how long a sender may be blocked within a binary message or an HTTP header.
func (d *Decoder) getMaxMessageDuration() int64 { return max(d.MaxReplyDelay, maxLookback) }

// getMaxCallAge returns how long before a close or an HTTP response the calls that it ends are searched.
func (d *Decoder) getMaxCallAge() int64 { return max(d.MaxReplyDelay, maxAbortDelay) }

const nearTileRadius = 8

// history gives access to one connection in the tiles around the one being decoded. For TCP it follows one
// incarnation, and on redundant channels it omits the copies that a slower channel delivers.
type history struct {
	current *flow.Connection
	tile    timeline.Tile
	read    flow.PacketReader
	sparseReader
	evidence PeerEvidence // or nil
	// nearTiles caches the results of read, by offset plus nearTileRadius.
	nearTiles [2*nearTileRadius + 1]*flow.Packets
	isAlone   bool // read gives no packets for other tiles
	// isHoleSearch is set by FindHoles, whose result must not await the retransmission of a corrupt segment.
	isHoleSearch bool

	// earlier and later hold the tiles that have been read, by their distance from the current one minus 1.
	earlier, later []*flow.Connection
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
		h.earlier = append(h.earlier, h.followConnection(-len(h.earlier)-1))
	}
	for len(h.later) < offset {
		h.later = append(h.later, h.followConnection(len(h.later)+1))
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

// followConnection returns the packets of the tile at offset, which adjoins the tiles that have been read.
func (h *history) followConnection(offset int) *flow.Connection {
	if h.current.Flow.Transport != wire.TCP {
		return h.removeLateCopies(h.readConnection(offset), offset)
	}
	candidates, found := h.incarnations[offset]
	if !found {
		candidates = h.listIncarnations(h.removeLateCopies(h.readConnection(offset), offset))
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

// hasReadOtherSegments reports whether getConnection has returned a segment of another tile.
func (h *history) hasReadOtherSegments() bool {
	hasSegments := func(c *flow.Connection) bool { return c.CountSegments() > 0 }
	return slices.ContainsFunc(h.earlier, hasSegments) || slices.ContainsFunc(h.later, hasSegments)
}

func (h *history) getSpan(offset int) timeline.Range { return (h.tile + timeline.Tile(offset)).Range() }

// locatedSegment is a segment with the tile offset and the connection that hold it.
type locatedSegment struct {
	*flow.Segment
	connection *flow.Connection
	offset     int
}

func (s locatedSegment) getArrival() arrival { return describeSegment(s.connection, s.Segment) }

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

// findClose returns the first FIN or RST of direction at the offsets first to last that its receiver accepts.
func (h *history) findClose(direction flow.Direction, first, last int) (closing locatedSegment, found bool) {
	for offset := first; offset <= last; offset++ {
		closing, found = h.findSegment(direction, offset, offset, func(s *flow.Segment) bool {
			return s.IsClosing() && !h.isStaleReset(direction, offset, s)
		})
		if found {
			break
		}
	}
	return closing, found
}

// isStaleReset reports whether segment, which is of direction in the tile at offset, is an RST whose sequence number its
// receiver had already acknowledged, and so ignores (RFC 9293, section 3.5.3). It reads no further earlier tile.
func (h *history) isStaleReset(direction flow.Direction, offset int, segment *flow.Segment) bool {
	if segment.Flags&packet.RST == 0 {
		return false
	}
	// An RST may repeat the number of a FIN. Refusing a SYN, it has the number 0.
	const finLength = 1
	for ; offset >= -len(h.earlier) && segment.Sequence != 0; offset-- {
		for _, reverse := range slices.Backward(h.getSegments(offset, direction.Reverse())) {
			if reverse.Time < segment.Time && reverse.Flags&packet.ACK != 0 {
				return reverse.Acknowledges(segment.Sequence + finLength + 1)
			}
		}
	}
	return false
}

// findFirstClose returns the first FIN or RST of direction at the offsets first to last, unless it answers
// one of the other direction. Of two FINs that cross, each is the first.
func (h *history) findFirstClose(direction flow.Direction, first, last int) (closing locatedSegment, found bool) {
	closing, found = h.findClose(direction, first, last)
	if !found || h.acknowledgesFIN(direction, closing, first) {
		return closing, false
	}
	other, isOtherClosed := h.findClose(direction.Reverse(), first, closing.offset)
	if isOtherClosed && (other.Flags|closing.Flags)&packet.RST != 0 {
		return closing, closing.Time < other.Time
	}
	return closing, !isOtherClosed || !closing.Acknowledges(other.GetControlEnd())
}

// findAcceptedClose returns closing, a segment of direction, or the RST that the host has accepted instead. If the network
// has lost the bytes before an RST, the host repeats its acknowledgement (RFC 5961, section 3.2), and gets a second RST with
// that number.
func (h *history) findAcceptedClose(direction flow.Direction, closing locatedSegment) locatedSegment {
	if closing.Flags&packet.RST == 0 || direction != flow.Inbound {
		return closing
	}
	challenge, found := h.findSegment(flow.Outbound, closing.offset, closing.offset+1, func(s *flow.Segment) bool { return s.Time >= closing.Time })
	if !found || challenge.Flags != packet.ACK || challenge.Acknowledges(closing.Sequence) {
		return closing
	}
	second, found := h.findSegment(flow.Inbound, challenge.offset, closing.offset+1, func(s *flow.Segment) bool {
		return s.Time >= challenge.Time && s.Flags&packet.RST != 0 && s.Sequence == challenge.Acknowledgement
	})
	if !found {
		return closing
	}
	return second
}

// acknowledgesFIN reports whether segment, which is of direction, acknowledges one sequence number more than the payloads
// of the other direction from the tile at offset first on. That shows a FIN even if the tap has missed it.
func (h *history) acknowledgesFIN(direction flow.Direction, segment locatedSegment, first int) bool {
	if segment.Flags&packet.ACK == 0 {
		return false
	}
	finSequence := segment.Acknowledgement - 1
	_, isReached := h.findSegment(direction.Reverse(), first, segment.offset, func(s *flow.Segment) bool {
		return s.Length > 0 && s.GetEnd() == finSequence
	})
	_, isPassed := h.findSegment(direction.Reverse(), first, segment.offset, func(s *flow.Segment) bool {
		return (s.Length > 0 || s.Flags&packet.FIN != 0) && flow.Subtract(s.GetEnd(), finSequence) > 0
	})
	return isReached && !isPassed
}

// isClosedFirst reports whether the current tile holds a FIN or RST of direction, whose sender closed first.
func (h *history) isClosedFirst(direction flow.Direction) bool {
	if h.flags&(packet.FIN|packet.RST) == 0 {
		return false
	}
	if _, found := h.findSegment(direction, 0, 0, (*flow.Segment).IsClosing); !found {
		return false
	}
	_, found := h.findFirstClose(direction, -1, 0)
	return found
}

// findBase returns a sequence number of direction near the current tile, which must hold a segment.
func (h *history) findBase(direction flow.Direction) uint32 {
	if segments := h.getSegments(0, direction); len(segments) > 0 {
		return segments[0].Sequence
	}
	return h.getSegments(0, direction.Reverse())[0].Acknowledgement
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
