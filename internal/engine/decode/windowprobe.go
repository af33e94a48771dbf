package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// removeWindowProbes returns the TCP connection of the tile at offset without the single bytes that its receiver has refused with a
// zero window (RFC 9293, section 3.8.6.1). The message that such a byte starts is transmitted only once the window opens.
func (h *history) removeWindowProbes(connection *flow.Connection, offset int) *flow.Connection {
	result := connection
	for direction := range flow.DirectionCount {
		segments := connection.Segments[direction]
		if len(segments) == 0 || connection.IsInOrder(direction) && segments[len(segments)-1].Length != 1 { // a probe is repeated or ends its tile
			continue
		}
		isProbe := func(segment flow.Segment) bool {
			if segment.Length != 1 || segment.Flags&^packet.PSH != packet.ACK {
				return false
			}
			following := timeline.Range{Start: segment.Time, End: segment.Time + timeline.TileLength}
			answers := flow.SelectSegments(connection.Segments[direction.Reverse()], following)
			if len(answers) == 0 && (offset < 0 || offset == 0 && !h.isHoleSearch) {
				answers = flow.SelectSegments(h.readConnection(offset + 1).Segments[direction.Reverse()], following)
			}
			return len(answers) > 0 && answers[0].HasZeroWindow && answers[0].Acknowledgement == segment.Sequence
		}
		if slices.ContainsFunc(segments, isProbe) {
			result = new(*result)
			result.Segments[direction] = slices.DeleteFunc(slices.Clone(segments), isProbe)
		}
	}
	return result
}
