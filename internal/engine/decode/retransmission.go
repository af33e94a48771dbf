package decode

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// contextLookback is how long the search continues among other segments that are not acknowledged.
const contextLookback = int64(time.Second)

// findFirstTransmission returns the offset of the earliest tile that holds a TCP segment with bytes from
// sequence on, or of the nearest tile before it that holds the segments from which framing starts.
// It is at most -1. isRepeated is set in the first case.
func (c *connectionDecoder) findFirstTransmission(direction flow.Direction, sequence uint32) (first int, isRepeated bool) {
	if c.isAlone || c.continuesPreviousTile(direction, sequence) {
		return -1, false
	}
	c.isSearching = true
	first, earliestCopy := c.searchTransmissions(direction, sequence)
	if offset, found := c.findAcknowledgedMiss(direction, sequence); found {
		c.tap.AcknowledgedMisses = append(c.tap.AcknowledgedMisses, c.tile+timeline.Tile(offset))
	}
	isRepeated = earliestCopy < 0
	if !isRepeated && first < -timeline.CountTiles(maxLookback) {
		first = -1
	}
	c.finishSearch(first, isRepeated)
	return first, isRepeated
}

// findAcknowledgedMiss finds the first byte from sequence on that the earlier tiles lack. If the current tile holds it, it
// returns the offset of the earliest tile that had acknowledged it. It reads no further earlier tile.
func (h *history) findAcknowledgedMiss(direction flow.Direction, sequence uint32) (offset int, found bool) {
	holdsByte := func(s flow.Segment) bool { return sequence-s.Sequence < s.Length }
	for _, connection := range slices.Backward(h.earlier) {
		for _, segment := range connection.Segments[direction] {
			if holdsByte(segment) {
				sequence = segment.GetEnd()
			}
		}
	}
	if !slices.ContainsFunc(h.current.Segments[direction], holdsByte) {
		return 0, false
	}
	acknowledgement, found := h.findSegment(direction.Reverse(), -len(h.earlier), -1, func(s *flow.Segment) bool { return s.Acknowledges(sequence + 1) })
	return acknowledgement.offset, found
}

// searchTransmissions is findFirstTransmission. earliestCopy is the offset of the earliest tile with bytes from sequence
// on, or 0. Nothing in a segment marks it as a retransmission, so the search reaches the previous activity of the flow.
func (h *history) searchTransmissions(direction flow.Direction, sequence uint32) (first, earliestCopy int) {
	first = -1
	// An acknowledgement of the sender shows that it has sent those bytes, but not when. hasCopy is set once a payload does.
	hasContext, hasCopy := false, false
	// A sender repeats the bytes after sequence, or sends new ones, before that one if the network loses it again. The tile before those
	// may then hold only a retransmission of earlier bytes, so it proves nothing alone.
	isSkipped := false
	earliestActivity := 0
	isAcknowledged, isTested := false, false
	// In the usual case, the first tile with a segment ends the search.
	for offset := -1; offset >= -timeline.CountTiles(flow.MaxOutage); offset-- {
		segments := h.getSegments(offset, direction)
		if len(segments) > 0 {
			earliestActivity = offset
		}
		switch {
		case len(segments) > 0 && !h.getConnection(offset).EndsAt(direction, sequence) && hasBytesFrom(segments, sequence):
			first, earliestCopy = offset, offset
			hasContext = flow.Subtract(segments[0].GetEnd(), sequence) <= 0
			hasCopy = slices.ContainsFunc(segments, func(s flow.Segment) bool { return s.Length > 0 && flow.Subtract(s.GetEnd(), sequence) > 0 })
			isSkipped = direction == flow.Outbound && !slices.ContainsFunc(segments, func(s flow.Segment) bool { return sequence-s.Sequence < s.Length })
			hasCopy = hasCopy && !isSkipped
		case len(segments) > 0:
			if !hasContext {
				first, hasContext = offset, true
			}
			if h.precedesFirstTransmission(offset, direction, sequence) {
				if !isSkipped {
					return first, earliestCopy
				}
				isSkipped = false
			}
		}
		if h.isOpenedAt(0) || h.isOpenedAt(offset) {
			break
		}
		if earliestCopy-offset < timeline.CountTiles(contextLookback) {
			continue
		}
		if !isTested {
			isAcknowledged = h.isAcknowledged(direction, sequence+1)
			isTested = true
		}
		// When an outage ends, the sender also repeats the segments that it last sent before the outage.
		silence := -offset
		if isAcknowledged {
			silence = earliestActivity - offset
		}
		if silence >= timeline.CountTiles(flow.MaxBackoff) || hasContext && (hasCopy || earliestCopy == 0 && !isAcknowledged) ||
			h.lacksWholeTile(offset) && (isAcknowledged || !h.isReset(direction)) {
			break
		}
	}
	return first, earliestCopy
}

// isReset reports whether direction is inbound, and the host sends an RST in the current or the next tile. A host does so for
// the retransmission of a segment that it captured before a reboot, so the search for the first copy passes uncaptured time.
func (h *history) isReset(direction flow.Direction) bool {
	_, found := h.findSegment(flow.Outbound, 0, 1, func(s *flow.Segment) bool { return s.Flags&packet.RST != 0 })
	return found && direction == flow.Inbound
}

// hasBytesFrom reports whether one of segments ends after sequence.
func hasBytesFrom(segments []flow.Segment, sequence uint32) bool {
	for i := range segments {
		if distance := flow.Subtract(segments[i].GetEnd(), sequence); distance > 0 && distance <= flow.MaxStreamHole {
			return true
		}
	}
	return false
}

// precedesFirstTransmission reports whether the segments of the tile at offset, which all end at or before
// sequence, show that the byte at sequence had not been sent. They may be retransmissions themselves
// if they are not acknowledged, if later bytes are, if they or their acknowledgement are one burst with the current tile,
// or if no tile continues them.
func (h *history) precedesFirstTransmission(offset int, direction flow.Direction, sequence uint32) bool {
	earliest := &h.getSegments(offset, direction)[0]
	reverse := h.getSegments(offset, direction.Reverse())
	var acknowledgement *flow.Segment
	mayAcknowledgeLater := !h.getConnection(offset).EndsAt(direction, sequence)
	for i := 0; i < len(reverse) && (mayAcknowledgeLater || acknowledgement == nil); i++ {
		if reverse[i].Acknowledges(sequence + 1) {
			return false
		}
		if acknowledgement == nil && reverse[i].Acknowledges(earliest.GetEnd()) {
			acknowledgement = &reverse[i]
		}
	}
	if acknowledgement == nil {
		later, _ := h.findSegment(direction.Reverse(), offset+1, offset+1, func(s *flow.Segment) bool { return s.Acknowledges(earliest.GetEnd()) })
		acknowledgement = later.Segment
	}
	if acknowledgement == nil || earliest.Time >= h.tile.Range().Start-flow.RetransmissionBurst {
		return false
	}
	return direction == flow.Inbound || !h.isReactionTo(acknowledgement, sequence) && h.isContinued(offset, sequence)
}

// isReactionTo reports whether the host sends the byte at sequence, in the current tile, in the burst that acknowledgement releases.
// After a timeout, it repeats each further segment so, one round trip after the first.
func (h *history) isReactionTo(acknowledgement *flow.Segment, sequence uint32) bool {
	burst := timeline.Range{Start: acknowledgement.Time, End: acknowledgement.Time + flow.RetransmissionBurst}
	return slices.ContainsFunc(flow.SelectSegments(h.current.Segments[flow.Outbound], burst), func(s flow.Segment) bool {
		return sequence-s.Sequence < s.Length
	})
}

// isContinued reports whether the outbound segments of the tile at offset reach sequence, or a later tile holds their next byte. After a
// timeout, a sender repeats only its first outstanding segment, and then continues at the acknowledgement.
func (h *history) isContinued(offset int, sequence uint32) bool {
	end := slices.MaxFunc(h.getSegments(offset, flow.Outbound), func(a, b flow.Segment) int { return flow.Subtract(a.GetEnd(), b.GetEnd()) })
	if flow.Subtract(end.GetEnd(), sequence) >= 0 {
		return true
	}
	_, found := h.findSegment(flow.Outbound, offset+1, 0, func(s *flow.Segment) bool { return end.GetEnd()-s.Sequence < s.Length })
	return found
}

// continuesPreviousTile reports whether the summary of the previous tile shows that the bytes from sequence on are new,
// and that none before them is outstanding. False proves nothing.
func (h *history) continuesPreviousTile(direction flow.Direction, sequence uint32) bool {
	previous := h.getConnection(-1)
	return previous.EndsAt(direction, sequence) && previous.Summary.IsSettled[direction]
}
