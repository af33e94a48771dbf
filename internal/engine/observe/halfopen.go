package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// VisitHalfOpenConnections calls visit for each SYN in tile that host has answered, if its caller has a tap and acknowledges nothing
// up to the end of the next tile. Only the caller's tap shows whether that attempt has failed.
func (o *Observer) VisitHalfOpenConnections(store Store, host deployment.HostIndex, tile timeline.Tile,
	visit func(caller deployment.HostIndex, synTime int64)) error {
	r := o.newReader(store, host)
	hasACK := func(segment flow.Segment) bool { return segment.Flags&packet.ACK != 0 }
	connections := r.readPackets(tile).Connections
	for index := range connections {
		connection := &connections[index]
		received := connection.Segments[flow.Inbound]
		if len(received) == 0 || !isOpening(received[0]) || slices.ContainsFunc(received, hasACK) ||
			connection.Peer < 0 || !o.isCaptured(connection.Peer) {
			continue
		}
		sent := connection.Segments[flow.Outbound]
		if len(sent) > 0 && !slices.ContainsFunc(sent, isOpening) {
			continue
		}
		next := r.readPackets(tile + 1).FindConnection(connection.Flow)
		if (len(sent) > 0 || slices.ContainsFunc(next.Segments[flow.Outbound], isOpening)) &&
			!slices.ContainsFunc(next.Segments[flow.Inbound], hasACK) {
			visit(connection.Peer, received[0].Time)
		}
	}
	return r.err
}
