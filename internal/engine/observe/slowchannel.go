package observe

import (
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
