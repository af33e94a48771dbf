package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/packets/packet"
)

// closesIdleConnection reports whether closing is a FIN or RST at the sequence number at which the host's tap last showed its
// connection open, within MaxActivation. A host that sends on the connection after an RST has neither sent nor received that.
func (r *repair) closesIdleConnection(closing *recoveredSegment) bool {
	const closingFlags = packet.FIN | packet.RST
	if closing.Flags&closingFlags == 0 || hasFlags(closing.source.connection, packet.SYN) {
		return false
	}
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	defer func() {
		r.missing, r.err = append(r.missing, selectUnreadable(search.missing)...), cmp.Or(r.err, search.err)
	}()
	scan := connectionScan{reader: search, flow: closing.source.connection.Flow.Reverse()}
	previous, found := scan.findPreviousTile(timeline.TileAt(closing.Time-r.model.Parameters.MaxActivation), r.tile-1)
	if !found {
		return false
	}
	own, direction := search.readPackets(previous).FindConnection(scan.flow), closing.source.direction
	isContinued := slices.ContainsFunc(own.Segments[direction], func(s decode.Segment) bool { return s.GetEnd() == closing.Sequence }) ||
		slices.ContainsFunc(own.Segments[direction.Reverse()], func(s decode.Segment) bool {
			return s.Flags&packet.ACK != 0 && s.Acknowledgement == closing.Sequence
		})
	return isContinued && hasFlags(own, packet.ACK) && !hasFlags(own, closingFlags) &&
		(closing.Flags&packet.RST == 0 || !r.usesConnectionAfter(scan.flow, closing.Time))
}
