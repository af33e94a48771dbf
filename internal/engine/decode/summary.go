package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// streamSummary describes the segments of one incarnation in one tile.
type streamSummary struct {
	spaces     [2]sequenceSpace // by Direction
	flags      packet.Flags     // those of any segment
	hasPayload bool
}

// plainSummary is the summary of a plain connection: one that has no SYN, FIN or RST, one VLAN in each
// direction and sequence numbers near each other. That is the usual case, and it has one incarnation.
// ParseWindow computes it while the segments are in the processor's cache, so that no later step loads them for it.
type plainSummary struct {
	// segmentCount is the number of segments that it describes. With any other number, it is absent or outdated.
	segmentCount int32
	isPlain      bool
	// isInOrder is set, by Direction, if each segment starts where the one before it ends, and no later byte is
	// acknowledged. isSettled also requires that precedesFirstTransmission holds for a next tile that continues them.
	isInOrder, isSettled [2]bool
	firstDirection       Direction
	firstSequences       [2]uint32 // of the first segment, by Direction
	streamSummary
	first Segment // the earliest
}

func (c *Connection) countSegments() int { return len(c.Segments[Inbound]) + len(c.Segments[Outbound]) }

func (c *Connection) hasSummary() bool { return int(c.summary.segmentCount) == c.countSegments() }

// UpdateSummary must follow InsertRecovered, or else each use of c computes its summary again.
func (c *Connection) UpdateSummary() { c.summary.summarizeConnection(c) }

// getSummary returns the summary of c, which is computed if c lacks it.
func (c *Connection) getSummary() *plainSummary {
	if c.hasSummary() {
		return &c.summary
	}
	summary := &plainSummary{}
	summary.summarizeConnection(c)
	return summary
}

func (s *plainSummary) summarizeConnection(c *Connection) {
	*s = plainSummary{segmentCount: int32(c.countSegments())}
	isTCP := c.Flow.Transport == wire.TCP
	s.isPlain = s.addDirection(Inbound, c.Segments[Inbound], isTCP) && s.addDirection(Outbound, c.Segments[Outbound], isTCP)
	for _, space := range s.spaces {
		s.isPlain = s.isPlain && (!isTCP || space.isKnown && space.end-space.start <= maxStreamHole)
	}
	for direction, segments := range c.Segments {
		s.isInOrder[direction] = s.isInOrder[direction] && s.isPlain && s.spaces[direction].end == segments[len(segments)-1].GetEnd()
		if s.isInOrder[direction] && isTCP {
			first := &segments[0]
			isEarly := first.Time < timeline.TileAt(first.Time).Range().End-retransmissionBurst
			s.isSettled[direction] = isEarly &&
				slices.ContainsFunc(c.Segments[1-direction], func(reverse Segment) bool { return reverse.Acknowledges(first.GetEnd()) })
		}
	}
	for direction, segment := range c.iterateSegments() {
		s.first, s.firstDirection = *segment, direction
		break
	}
}

// GetControlFlags returns the SYN, FIN and RST flags of the segments of c.
func (c *Connection) GetControlFlags() (flags packet.Flags) {
	if c.summary.isPlain && c.hasSummary() {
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
	if c.summary.isPlain && c.summary.segmentCount > 0 && c.hasSummary() {
		return &c.summary.first
	}
	for _, segments := range c.Segments {
		if len(segments) > 0 && (first == nil || segments[0].Time < first.Time) {
			first = &segments[0]
		}
	}
	return first
}

// IsSeparable reports whether the recovered segments of connection leave its other messages as DecodeAlone gives them
// without those segments, provided that its flow is not in Tap.ContextFlows.
func (d *Decoder) IsSeparable(connection *Connection) bool {
	_, isBinary := d.codecs[connection.Protocol].(*binaryCodec)
	return isBinary && !connection.IsMulticast && connection.getSummary().isPlain
}

// addDirection is incarnation.addSegment for all of segments. It reports whether they are plain.
func (s *plainSummary) addDirection(direction Direction, segments []Segment, isTCP bool) (isPlain bool) {
	if len(segments) == 0 {
		return true
	}
	first := &segments[0]
	var lowest, highest, lowestAcknowledged, highestAcknowledged, next, jumps int32
	var lengths, networks uint32
	anyFlags, allFlags := first.Flags, first.Flags
	for i := range segments {
		segment := &segments[i]
		start := int32(segment.Sequence - first.Sequence)
		acknowledged := int32(segment.Acknowledgement - first.Acknowledgement)
		jumps |= start - next
		next = start + int32(segment.Length)
		lowest, highest = min(lowest, start), max(highest, start, next)
		lowestAcknowledged = min(lowestAcknowledged, acknowledged)
		highestAcknowledged = max(highestAcknowledged, acknowledged)
		anyFlags, allFlags = anyFlags|segment.Flags, allFlags&segment.Flags
		lengths, networks = lengths|segment.Length, networks|(segment.sizeAndNetwork^first.sizeAndNetwork)
	}
	own := &s.spaces[direction]
	own.extendRange(first.Sequence+uint32(lowest), first.Sequence+uint32(highest))
	own.network = first.getNetwork()
	own.hasNetwork = !first.Recovered
	s.flags, s.hasPayload = s.flags|anyFlags, s.hasPayload || lengths != 0
	s.isInOrder[direction], s.firstSequences[direction] = jumps == 0, first.Sequence
	if !isTCP {
		return packet.Network(networks) == 0
	}
	s.spaces[direction.Reverse()].extendRange(first.Acknowledgement+uint32(lowestAcknowledged),
		first.Acknowledgement+uint32(highestAcknowledged))
	isNear := int(highest)-int(lowest) <= maxStreamHole && int(highestAcknowledged)-int(lowestAcknowledged) <= maxStreamHole
	return isNear && anyFlags&(packet.SYN|packet.FIN|packet.RST) == 0 && allFlags&packet.ACK != 0 && packet.Network(networks) == 0
}

// isInOrder reports whether the stored summary of c shows that the segments of direction follow each other, and
// that no later byte is acknowledged. False proves nothing.
func (c *Connection) isInOrder(direction Direction) bool {
	return c.summary.isInOrder[direction] && c.hasSummary()
}

// findLowestSequence is the function with that name, for the segments of direction.
func (c *Connection) findLowestSequence(direction Direction) (lowest uint32, isContiguous, found bool) {
	if c.isInOrder(direction) {
		lowest = c.summary.firstSequences[direction]
		return lowest, true, lowest != c.summary.spaces[direction].end
	}
	return findLowestSequence(c.Segments[direction])
}

// endsAt reports whether the segments of direction are in order and end at sequence. False proves nothing.
func (c *Connection) endsAt(direction Direction, sequence uint32) bool {
	return c.isInOrder(direction) && c.summary.spaces[direction].end == sequence
}

// continuesPreviousTile reports whether the summary of the previous tile shows that the bytes from sequence on are new,
// and that none before them is outstanding. False proves nothing.
func (h *history) continuesPreviousTile(direction Direction, sequence uint32) bool {
	previous := h.getConnection(-1)
	return previous.endsAt(direction, sequence) && previous.summary.isSettled[direction]
}
