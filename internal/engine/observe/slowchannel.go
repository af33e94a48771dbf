package observe

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// The copy of a RaSTA datagram on a slow channel shows neither the offset of two clocks nor a packet that the other tap has
// missed, so taps are compared without such copies.

// removeSlowCopies returns connection, which is the host's in tile, without them. Absent coverage before tile only leaves a copy.
func (r *reader) removeSlowCopies(connection *flow.Connection, tile timeline.Tile) *flow.Connection {
	if connection.Flow.Transport != wire.RedundantUDP {
		return connection
	}
	missing := r.missing
	r.missing = nil
	result := decode.RemoveSlowCopies(connection, tile, r.readCapturedPackets)
	r.missing = slices.Concat(missing, selectUnreadable(r.missing))
	return &result
}

// removeAllSlowCopies applies removeSlowCopies to each connection of packets, which it modifies.
func (r *reader) removeAllSlowCopies(packets *flow.Packets, tile timeline.Tile) *flow.Packets {
	for i := range packets.Connections {
		if connection := &packets.Connections[i]; connection.Flow.Transport == wire.RedundantUDP {
			*connection = *r.removeSlowCopies(connection, tile)
		}
	}
	return packets
}

// discardSlowlyDelivered removes the recovered RaSTA datagrams that the host's tap holds as sent up to decode.MaxChannelDelay
// earlier. The peer's tap has only their slow copies, which are no sign of a clock step.
func (r *repair) discardSlowlyDelivered() {
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool {
		tuple := segment.source.connection.Flow.Reverse()
		if tuple.Transport != wire.RedundantUDP || segment.source.direction != flow.Outbound {
			return false
		}
		for tile := timeline.TileAt(segment.Time); tile >= timeline.TileAt(segment.Time-decode.MaxChannelDelay); tile-- {
			own := r.readPackets(tile).FindConnection(tuple)
			if slices.ContainsFunc(own.Segments[flow.Outbound], func(other flow.Segment) bool {
				return bytes.Equal(own.GetPayload(&other), segment.Payload)
			}) {
				return true
			}
		}
		return false
	})
}
