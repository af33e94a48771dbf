package decode

import "kilntrace/internal/packets/packet"

// streamSummary describes the segments of one incarnation in one tile.
type streamSummary struct {
	spaces     [2]sequenceSpace // by Direction
	flags      packet.Flags     // those of any segment
	hasPayload bool
	// isInOrder is set, by Direction, if each segment starts where the one before it ends. False proves nothing.
	isInOrder [2]bool
}

// plainSummary is the summary of a plain TCP connection: one that has no SYN, FIN or RST, one VLAN in each
// direction and sequence numbers near each other. That is the usual case, and it has one incarnation.
// ParseWindow computes it while the segments are in the processor's cache, so that no later step scans them for it.
type plainSummary struct {
	streamSummary
	isPlain bool
	// segmentCount is the number of segments that it describes. With any other number, it is absent or outdated.
	segmentCount int32
}

// getSummary returns the summary of c, which is computed if c lacks it.
func (c *Connection) getSummary() plainSummary {
	count := int32(len(c.Segments[Inbound]) + len(c.Segments[Outbound]))
	if c.summary.segmentCount == count {
		return c.summary
	}
	summary := plainSummary{segmentCount: count}
	summary.isPlain = summary.addDirection(Inbound, c.Segments[Inbound]) && summary.addDirection(Outbound, c.Segments[Outbound])
	for _, space := range summary.spaces {
		summary.isPlain = summary.isPlain && space.isKnown && space.end-space.start <= maxStreamHole
	}
	return summary
}

// addDirection is incarnation.addSegment for all of segments. It reports whether they are plain.
func (s *streamSummary) addDirection(direction Direction, segments []Segment) (isPlain bool) {
	if len(segments) == 0 {
		return true
	}
	first := &segments[0]
	var lowest, highest, lowestAcknowledged, highestAcknowledged, next, jumps int32
	var lengths, networks uint32
	anyFlags, allFlags := first.Flags, first.Flags
	for i := range segments {
		segment := &segments[i]
		start, acknowledged := int32(segment.Sequence-first.Sequence), int32(segment.Acknowledgement-first.Acknowledgement)
		jumps |= start - next
		next = start + int32(segment.Length)
		lowest, highest = min(lowest, start), max(highest, start, next)
		lowestAcknowledged, highestAcknowledged = min(lowestAcknowledged, acknowledged), max(highestAcknowledged, acknowledged)
		anyFlags, allFlags = anyFlags|segment.Flags, allFlags&segment.Flags
		lengths, networks = lengths|segment.Length, networks|(segment.sizeAndNetwork^first.sizeAndNetwork)
	}
	own := &s.spaces[direction]
	own.extendRange(first.Sequence+uint32(lowest), first.Sequence+uint32(highest))
	own.network, own.hasNetwork = first.getNetwork(), !first.Recovered
	s.spaces[direction.Reverse()].extendRange(first.Acknowledgement+uint32(lowestAcknowledged), first.Acknowledgement+uint32(highestAcknowledged))
	s.flags, s.hasPayload = s.flags|anyFlags, s.hasPayload || lengths != 0
	s.isInOrder[direction] = jumps == 0
	isNear := int(highest)-int(lowest) <= maxStreamHole && int(highestAcknowledged)-int(lowestAcknowledged) <= maxStreamHole
	return isNear && anyFlags&(packet.SYN|packet.FIN|packet.RST) == 0 && allFlags&packet.ACK != 0 && packet.Network(networks) == 0
}

// isInOrder reports whether the stored summary of c shows that the segments of direction follow each other, and
// that no later byte is acknowledged. False proves nothing.
func (c *Connection) isInOrder(direction Direction) bool {
	segments := c.Segments[direction]
	isCurrent := int(c.summary.segmentCount) == len(segments)+len(c.Segments[direction.Reverse()])
	return isCurrent && c.summary.isPlain && c.summary.isInOrder[direction] && c.summary.spaces[direction].end == segments[len(segments)-1].GetEnd()
}

// findLowestSequence is the function with that name, for the segments of direction.
func (c *Connection) findLowestSequence(direction Direction) (lowest uint32, isContiguous, found bool) {
	segments := c.Segments[direction]
	if c.isInOrder(direction) {
		return segments[0].Sequence, true, segments[0].Sequence != segments[len(segments)-1].GetEnd()
	}
	return findLowestSequence(segments)
}

// endsAt reports whether the segments of direction are in order and end at sequence. False proves nothing.
func (c *Connection) endsAt(direction Direction, sequence uint32) bool {
	return c.isInOrder(direction) && c.summary.spaces[direction].end == sequence
}
