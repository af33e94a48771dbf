package link

import (
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// IsRenumbered reports whether own and atPeer, tiles of the two ends of one TCP connection, hold an equal payload in direction but
// share no sequence space, as behind a firewall that randomizes initial sequence numbers. direction is relative to own.
func IsRenumbered(own, atPeer []*flow.Connection, direction flow.Direction) bool {
	for _, source := range atPeer {
		segments := source.Segments[direction.Reverse()]
		if source.Flow.Transport != wire.TCP || len(segments) == 0 {
			continue
		}
		if hasNearSequence(own, direction, &segments[0]) || hasNearSequence(own, direction, &segments[len(segments)-1]) {
			return false
		}
	}
	for _, source := range atPeer {
		sample := findSegment(direction.Reverse(), func(s *flow.Segment) bool { return len(source.GetPayload(s)) > 0 }, source)
		if sample == nil || source.Flow.Transport != wire.TCP {
			continue
		}
		if slices.ContainsFunc(own, func(connection *flow.Connection) bool {
			match := findSegment(direction, func(s *flow.Segment) bool {
				return len(connection.GetPayload(s)) > 0 && HaveEqualPrefix(connection.GetPayload(s), source.GetPayload(sample))
			}, connection)
			return match != nil && !hasNearSequence(atPeer, direction.Reverse(), match) && !hasNearSequence(own, direction, sample)
		}) {
			return true
		}
	}
	return false
}

// hasNearSequence reports whether direction of connections has a segment that can belong to the incarnation of segment.
func hasNearSequence(connections []*flow.Connection, direction flow.Direction, segment *flow.Segment) bool {
	isNear := func(other *flow.Segment) bool {
		return other.Sequence-segment.Sequence+flow.MaxStreamHole <= 2*flow.MaxStreamHole
	}
	return findSegment(direction, isNear, connections...) != nil
}
