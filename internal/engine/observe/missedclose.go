package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// closesIdleConnection reports whether closing is a FIN or RST with the sequence numbers at which the host's tap last showed its
// connection open, within MaxActivation. A host that sends on the connection after an RST has neither sent nor received that.
// Awaiting that delays every live answer about the host, so an RST is recovered only if it can end a call.
func (r *repair) closesIdleConnection(closing *recoveredSegment) bool {
	if !isClosing(closing.Segment) || closing.Flags&packet.ACK == 0 {
		return false
	}
	if atPeer := closing.source.connection; hasFlags(atPeer, packet.SYN) || slices.ContainsFunc(atPeer.Segments[:], hasPayload) {
		return false // a firewall can have answered that segment
	}
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	defer func() {
		r.missing, r.err = append(r.missing, selectUnreadable(search.missing)...), cmp.Or(r.err, search.err)
	}()
	scan := connectionScan{reader: search, flow: closing.source.connection.Flow.Reverse()}
	first := timeline.TileAt(closing.Time - r.model.Parameters.MaxActivation)
	previous, found := scan.findPreviousTile(first, r.tile-1)
	if !found {
		return false
	}
	own, direction := search.readPackets(previous).FindConnection(scan.flow), closing.source.direction
	isReset := closing.Flags&packet.RST != 0
	isContinued := reachesSequence(own, direction, closing.Sequence) && (reachesSequence(own, direction.Reverse(), closing.Acknowledgement) ||
		!isReset && reachesSequence(own, direction.Reverse(), closing.Acknowledgement-1)) // the second FIN acknowledges the first
	iterateTiles := func(yield func(timeline.Tile, *flow.Packets) bool) {
		for tile, found := previous, true; found && yield(tile, search.readPackets(tile)); {
			tile, found = scan.findPreviousTile(first, tile-1)
		}
	}
	return isContinued && !hasFlags(own, packet.FIN|packet.RST) &&
		(!isReset || r.decoder.MayHaveOpenCall(r.host, scan.flow, iterateTiles) && !r.usesConnectionAfter(scan.flow, closing.Time))
}

// reachesSequence reports whether a segment of direction ends at sequence, or one of the reverse direction acknowledges exactly that.
func reachesSequence(connection *flow.Connection, direction flow.Direction, sequence uint32) bool {
	return slices.ContainsFunc(connection.Segments[direction], func(s flow.Segment) bool { return s.GetEnd() == sequence }) ||
		slices.ContainsFunc(connection.Segments[direction.Reverse()], func(s flow.Segment) bool {
			return s.Flags&packet.ACK != 0 && s.Acknowledgement == sequence
		})
}
