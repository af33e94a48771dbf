package flow

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// streamSummary describes the segments of one incarnation in one tile.
type streamSummary struct {
	Spaces     [2]SequenceSpace // by Direction
	Flags      packet.Flags     // those of any segment
	hasPayload bool
}

// plainSummary is the summary of a plain connection: one that has no SYN, FIN or RST, one VLAN in each
// direction and sequence numbers near each other. That is the usual case, and it has one incarnation.
// ParseWindow computes it while the segments are in the processor's cache, so that no later step loads them for it.
type plainSummary struct {
	// segmentCount is the number of segments that it describes. With any other number, it is absent or outdated.
	segmentCount int32
	IsPlain      bool
	// IsInOrder is set, by Direction, if each segment starts where the one before it ends, and no later byte is
	// acknowledged. IsSettled also requires that precedesFirstTransmission holds for a next tile that continues them.
	isInOrder, IsSettled [2]bool
	isMonotonic          [2]bool // see Connection.IsMonotonic
	firstDirection       Direction
	FirstSequences       [2]uint32 // of the first segment, by Direction
	streamSummary
	first Segment // the earliest
}

func (c *Connection) CountSegments() int { return len(c.Segments[Inbound]) + len(c.Segments[Outbound]) }

func (c *Connection) hasSummary() bool { return int(c.Summary.segmentCount) == c.CountSegments() }

// UpdateSummary must follow InsertRecovered, or else each use of c computes its summary again.
func (c *Connection) UpdateSummary() { c.Summary.summarizeConnection(c) }

// GetSummary returns the summary of c, which is computed if c lacks it.
func (c *Connection) GetSummary() *plainSummary {
	if c.hasSummary() {
		return &c.Summary
	}
	summary := &plainSummary{}
	summary.summarizeConnection(c)
	return summary
}

func (s *plainSummary) summarizeConnection(c *Connection) {
	*s = plainSummary{segmentCount: int32(c.CountSegments())}
	isTCP := c.Flow.Transport == wire.TCP
	s.IsPlain = s.addDirection(Inbound, c.Segments[Inbound], isTCP) && s.addDirection(Outbound, c.Segments[Outbound], isTCP)
	for _, space := range s.Spaces {
		s.IsPlain = s.IsPlain && (!isTCP || space.IsKnown && space.End-space.Start <= MaxStreamHole)
	}
	for direction, segments := range c.Segments {
		s.isInOrder[direction] = s.isInOrder[direction] && s.IsPlain && s.Spaces[direction].End == segments[len(segments)-1].GetEnd()
		if s.isInOrder[direction] && isTCP {
			first := &segments[0]
			deadline, reverse := timeline.TileAt(first.Time).Range().End-RetransmissionBurst, c.Segments[1-direction]
			index := slices.IndexFunc(reverse, func(answer Segment) bool { return answer.Acknowledges(first.GetEnd()) })
			s.IsSettled[direction] = index >= 0 && first.Time < deadline && (Direction(direction) == Inbound || reverse[index].Time < deadline)
		}
	}
	for direction, segment := range c.IterateSegments() {
		s.first, s.firstDirection = *segment, direction
		break
	}
}

// GetControlFlags returns the SYN, FIN and RST flags of the segments of c.
func (c *Connection) GetControlFlags() (flags packet.Flags) {
	if c.Summary.IsPlain && c.hasSummary() {
		return 0
	}
	for _, segments := range c.Segments {
		for i := range segments {
			flags |= segments[i].Flags
		}
	}
	return flags & (packet.SYN | packet.FIN | packet.RST)
}

// FindFirstSegment returns the earliest segment of either direction or a copy of it, or nil.
func (c *Connection) FindFirstSegment() (first *Segment) {
	if c.Summary.IsPlain && c.Summary.segmentCount > 0 && c.hasSummary() {
		return &c.Summary.first
	}
	for _, segments := range c.Segments {
		if len(segments) > 0 && (first == nil || segments[0].Time < first.Time) {
			first = &segments[0]
		}
	}
	return first
}

// addDirection is incarnation.addSegment for all of segments. It reports whether they are plain.
func (s *plainSummary) addDirection(direction Direction, segments []Segment, isTCP bool) (isPlain bool) {
	if len(segments) == 0 {
		return true
	}
	first := &segments[0]
	var lowest, highest, lowestAcknowledged, highestAcknowledged, next, jumps, previousStart, steps int32
	var lengths, networks uint32
	anyFlags, allFlags := first.Flags, first.Flags
	for i := range segments {
		segment := &segments[i]
		start := int32(segment.Sequence - first.Sequence)
		acknowledged := int32(segment.Acknowledgement - first.Acknowledgement)
		jumps |= start - next
		steps |= (start - previousStart) | (acknowledged - highestAcknowledged) // negative after a step back
		previousStart = start
		next = start + int32(segment.Length)
		lowest, highest = min(lowest, start), max(highest, start, next)
		lowestAcknowledged = min(lowestAcknowledged, acknowledged)
		highestAcknowledged = max(highestAcknowledged, acknowledged)
		anyFlags, allFlags = anyFlags|segment.Flags, allFlags&segment.Flags
		lengths, networks = lengths|segment.Length, networks|(segment.sizeAndNetwork^first.sizeAndNetwork)
	}
	own := &s.Spaces[direction]
	own.ExtendRange(first.Sequence+uint32(lowest), first.Sequence+uint32(highest))
	own.network = first.GetNetwork()
	own.hasNetwork = !first.Recovered
	s.Flags, s.hasPayload = s.Flags|anyFlags, s.hasPayload || lengths != 0
	s.isInOrder[direction], s.FirstSequences[direction] = jumps == 0, first.Sequence
	s.isMonotonic[direction] = steps >= 0
	if !isTCP {
		return packet.Network(networks) == 0
	}
	s.Spaces[direction.Reverse()].ExtendRange(first.Acknowledgement+uint32(lowestAcknowledged),
		first.Acknowledgement+uint32(highestAcknowledged))
	isNear := int(highest)-int(lowest) <= MaxStreamHole && int(highestAcknowledged)-int(lowestAcknowledged) <= MaxStreamHole
	return isNear && anyFlags&(packet.SYN|packet.FIN|packet.RST) == 0 && allFlags&packet.ACK != 0 && packet.Network(networks) == 0
}

// IsInOrder reports whether the stored summary of c shows that the segments of direction follow each other, and
// that no later byte is acknowledged. False proves nothing.
func (c *Connection) IsInOrder(direction Direction) bool {
	return c.Summary.isInOrder[direction] && c.hasSummary()
}

// IsMonotonic reports whether the stored summary of c shows that neither the sequence nor the acknowledgement numbers of direction
// ever decrease. False proves nothing.
func (c *Connection) IsMonotonic(direction Direction) bool {
	return c.Summary.isMonotonic[direction] && c.IsPlain()
}

// MayWrap reports whether the numbers of the datagrams of direction can span half of their range, and so repeat. It requires IsPlain.
func (c *Connection) MayWrap(direction Direction) bool {
	return c.Flow.Transport != wire.TCP && c.Summary.Spaces[direction].Start != c.Summary.FirstSequences[direction]
}

// FindLowestSequence is the function with that name, for the segments of direction.
func (c *Connection) FindLowestSequence(direction Direction) (lowest uint32, isContiguous, found bool) {
	if c.IsInOrder(direction) {
		lowest = c.Summary.FirstSequences[direction]
		return lowest, true, lowest != c.Summary.Spaces[direction].End
	}
	return FindLowestSequence(c.Segments[direction])
}

// EndsAt reports whether the segments of direction are in order and end at sequence. False proves nothing.
func (c *Connection) EndsAt(direction Direction, sequence uint32) bool {
	return c.IsInOrder(direction) && c.Summary.Spaces[direction].End == sequence
}

// FindLowestSequence returns the lowest sequence number of the payloads of segments, and whether they
// follow each other without a hole or overlap.
func FindLowestSequence(segments []Segment) (lowest uint32, isContiguous, found bool) {
	var next uint32
	for i := range segments {
		segment := &segments[i]
		if segment.Length == 0 {
			continue
		}
		isContiguous = !found || isContiguous && segment.Sequence == next
		if !found || Subtract(segment.Sequence, lowest) < 0 {
			lowest = segment.Sequence
		}
		next = segment.GetEnd()
		found = true
	}
	return lowest, isContiguous, found
}

// IsPlain reports whether the stored plainSummary of c shows that it is plain. False proves nothing.
func (c *Connection) IsPlain() bool { return c.Summary.IsPlain && c.hasSummary() }

// ListIncarnations returns the incarnations of the TCP connection c, in the order of their first segments. If c is plain, it
// allocates nothing beyond storage, which is empty.
func (c *Connection) ListIncarnations(storage []Incarnation) []Incarnation {
	if c.CountSegments()+len(c.Rejections) == 0 {
		return nil
	}
	summary := c.GetSummary()
	if !summary.IsPlain {
		return splitIncarnations(storage, c)
	}
	return append(storage, Incarnation{
		Connection: c, streamSummary: summary.streamSummary, First: summary.first, FirstDirection: summary.firstDirection,
	})
}
