package link

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// FindOtherEnd returns the connection of the other tap's packets that is the other end of connection, or nil. Under
// address translation its flow is not the reverse one, but it holds the same segments.
func FindOtherEnd(connection *flow.Connection, packets *flow.Packets) *flow.Connection {
	if other := packets.FindConnection(connection.Flow.Reverse()); other.Flow == connection.Flow.Reverse() {
		return other
	}
	for i := range packets.Connections {
		other := &packets.Connections[i]
		sharesPort := other.Flow.Source.Port() == connection.Flow.Destination.Port() ||
			other.Flow.Destination.Port() == connection.Flow.Source.Port()
		if other.Flow.Transport == connection.Flow.Transport && sharesPort && hasCommonContent(connection, other) {
			return other
		}
	}
	return nil
}

// segmentKey identifies a segment at both taps, whatever its addresses.
type segmentKey struct {
	sequence, acknowledgement uint32
	flags                     packet.Flags
	prefix                    [16]byte // of the payload; offload segments the rest differently
}

func getSegmentKey(connection *flow.Connection, segment *flow.Segment) segmentKey {
	key := segmentKey{sequence: segment.Sequence, acknowledgement: segment.Acknowledgement, flags: segment.Flags &^ packet.PSH}
	copy(key.prefix[:], connection.GetPayload(segment))
	return key
}

// hasCommonContent reports whether the other tap's connection holds one of the first segments of connection that have
// a payload or open the connection, with the same bytes.
func hasCommonContent(connection, other *flow.Connection) bool {
	const maxTestedCount = 8
	for _, direction := range directions {
		segments, candidates := connection.Segments[direction], other.Segments[direction.Reverse()]
		for i := range segments[:min(len(segments), maxTestedCount)] {
			segment := &segments[i]
			for j := 0; j < len(candidates) && (segment.Length > 0 || segment.Flags&packet.SYN != 0); j++ {
				if candidate := &candidates[j]; candidate.Sequence == segment.Sequence && getSegmentKey(other, candidate) == getSegmentKey(connection, segment) &&
					HaveEqualPrefix(connection.GetPayload(segment), other.GetPayload(candidate)) {
					return true
				}
			}
		}
	}
	return false
}

// MeasureCommonSegments returns the range of those segments of connection that its other end holds too. Of several
// transmissions, the other end is taken to hold the last.
func MeasureCommonSegments(connection, other *flow.Connection) (span timeline.Range) {
	for _, direction := range directions {
		copyCounts := make(map[segmentKey]int, len(other.Segments[direction.Reverse()]))
		for i := range other.Segments[direction.Reverse()] {
			copyCounts[getSegmentKey(other, &other.Segments[direction.Reverse()][i])]++
		}
		for i := range slices.Backward(connection.Segments[direction]) {
			segment := &connection.Segments[direction][i]
			if key := getSegmentKey(connection, segment); copyCounts[key] > 0 {
				copyCounts[key]--
				span = span.Hull(newRangeAround(segment.Time, 0))
			}
		}
	}
	return span
}

// FindOwnFlow returns the outbound flow under which read, the host's tap, holds the peer's connection in center or an adjacent
// tile. That is the reverse flow, unless addresses are translated.
func FindOwnFlow(atPeer *flow.Connection, read flow.PacketReader, center timeline.Tile) wire.Flow {
	reverse, tiles := atPeer.Flow.Reverse(), [...]timeline.Tile{center, center - 1, center + 1}
	if slices.ContainsFunc(tiles[:], func(tile timeline.Tile) bool { return read(tile).FindIndex(reverse) >= 0 }) {
		return reverse
	}
	for _, tile := range tiles {
		if own := FindOtherEnd(atPeer, read(tile)); own != nil {
			return own.Flow
		}
	}
	return reverse
}

// IsHeldBy reports whether connection, of a third tap, holds a copy of s.
func (s *Segment) IsHeldBy(connection *flow.Connection) bool {
	isCopy := func(other *flow.Segment) bool { return isSameTransmission(connection, other, s.Source, &s.Segment) }
	return findSegment(s.Direction, isCopy, connection) != nil
}
