package flow

import (
	"unsafe"

	"kilntrace/internal/packets/packet"
)

const (
	// turnHeadSize is the number of bytes that Condense keeps from the start of each turn.
	turnHeadSize = 16 << 10
	// maxMergedLength bounds the sequence numbers that one segment of a condensed connection stands for.
	maxMergedLength = MaxStreamHole / 4
)

// Size returns the approximate memory use of the segments and the own payloads of c in bytes.
func (c *Connection) Size() int {
	return c.CountSegments()*int(unsafe.Sizeof(Segment{})) + c.payloadSize
}

// Detach returns a copy of c that does not keep the storage of its tile alive.
func (c *Connection) Detach() *Connection {
	detached := c.Clone()
	detached.UpdateSummary()
	return &detached
}

// Condense is Detach for a TCP connection without the bodies of its messages. A turn is the bytes that a side sends under one
// acknowledgement number. All but the first turnHeadSize of them and the last segment are cut, as by a snapshot length.
// Successive cut segments are merged, and so are successive acknowledgements,
// except for the last one before a pause of more than maxGap.
func (c *Connection) Condense(maxGap int64) *Connection {
	condensed := *c
	for direction, segments := range c.Segments {
		condensed.Segments[direction] = condenseSegments(segments, maxGap)
	}
	condensed.payloadSize = 0
	return condensed.Detach()
}

func condenseSegments(segments []Segment, maxGap int64) (kept []Segment) {
	var turn *Segment // the first one with a payload
	isMerging := false
	lastPayloadIndex := len(segments) - 1 // that payload may show whether a chunked body has ended
	for lastPayloadIndex > 0 && segments[lastPayloadIndex].Length == 0 {
		lastPayloadIndex--
	}
	for i := range segments {
		segment := segments[i]
		if segment.Length > 0 && (turn == nil || turn.Acknowledgement != segment.Acknowledgement) {
			turn = &segments[i]
		}
		isBody := segment.Length > 0 && i != lastPayloadIndex && !segment.Recovered && Subtract(segment.Sequence, turn.Sequence) >= turnHeadSize
		if isBody {
			segment.setPayload(0, 0, segment.GetNetwork())
		}
		isInterior := (isBody || segment.Length == 0) && i+1 < len(segments) && segment.isContinuedBy(&segments[i+1], maxGap)
		if last := len(kept) - 1; isInterior && isMerging && segment.GetEnd()-kept[last].Sequence <= maxMergedLength &&
			segment.Acknowledgement-kept[last].Acknowledgement <= maxMergedLength {
			kept[last].Length += segment.Length
			continue
		}
		if isMerging = isInterior; isInterior {
			segment.Flags &^= packet.PSH
		}
		kept = append(kept, segment)
	}
	return kept
}

// isContinuedBy reports whether next, the following segment of the direction of s, is more of the same turn or the next
// acknowledgement, within maxGap.
func (s *Segment) isContinuedBy(next *Segment, maxGap int64) bool {
	isSameKind := s.Length == 0 && next.Length == 0 && s.Acknowledgement != next.Acknowledgement ||
		s.Length > 0 && next.Length > 0 && s.Acknowledgement == next.Acknowledgement
	return isSameKind && next.Sequence == s.GetEnd() && next.Time-s.Time <= maxGap && s.SharesNetwork(next) &&
		(s.Flags|next.Flags)&^packet.PSH == packet.ACK && !s.Recovered && !next.Recovered
}
