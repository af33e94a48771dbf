package decode

import (
	"iter"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// MayHaveOpenCall reports whether a call on the TCP connection with the outbound flow can lack its whole reply at the end of tiles,
// which yields packets of host from the latest tile backwards.
func (d *Decoder) MayHaveOpenCall(host deployment.HostIndex, flow wire.Flow, tiles iter.Seq2[timeline.Tile, *flow.Packets]) bool {
	isAnswered := map[uint64]bool{}
	var tail locatedSegment // the last payload
	for tile, packets := range tiles {
		connection := packets.FindConnection(flow)
		if !connection.HasPayload() {
			continue
		}
		if tail.Segment == nil {
			for _, segment := range connection.IterateSegments() {
				if segment.Length > 0 && (tail.Segment == nil || segment.Time >= tail.Time) {
					tail = locatedSegment{Segment: segment, connection: connection}
				}
			}
		}
		c := d.newSingleTileDecoder(host, tile, packets)
		_, isHTTP := d.codecs[connection.Protocol].(httpCodec)
		isOpen, hasHeader := false, false
		c.visitIncarnations(connection, func() {
			c.decodeMessages()
			hasHeader = isHTTP && c.current.HasPayload() && len(c.exchanges.requests)+len(c.exchanges.responses) > 0
			isOpen = hasHeader && !c.exchanges.endsWithWholeResponse(tail)
		})
		events := c.buildEvents(wire.ArenaSize{}).Events
		c.returnToPool()
		if hasHeader { // responses are in order, so earlier tiles do not matter
			return isOpen
		}
		for i := len(events) - 1; i >= 0; i-- {
			if event := &events[i]; event.Kind == wire.KindReply {
				isAnswered[event.CallID] = true
			} else if event.Kind == wire.KindCall && !isAnswered[event.CallID] {
				return true
			}
		}
	}
	return false
}

// endsWithWholeResponse reports whether the last response is complete by tail, and no request follows the one that it answers.
func (x *httpExchanges) endsWithWholeResponse(tail locatedSegment) bool {
	if len(x.responses) == 0 || len(x.listOpenRequests()) > 0 {
		return false
	}
	last := &x.responses[len(x.responses)-1]
	return !last.isDelimitedByClose && (!last.exceedsStream(x.responseStream) || last.mayEndWith(tail.connection, tail.Segment, x.responseStream.base))
}
