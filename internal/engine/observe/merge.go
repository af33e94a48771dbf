package observe

import (
	"unsafe"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// mergeRecovered returns own with the recovered segments of the tile.
func (r *repair) mergeRecovered(own *flow.Packets) *repairedPackets {
	result := &repairedPackets{Packets: *own}
	var changed []flow.Connection
	indexByFlow := map[wire.Flow]int{}
	for i := range r.recovered {
		segment := &r.recovered[i]
		if !segment.DeliveryUnknown {
			result.lossTimes = append(result.lossTimes, segment.Time)
		}
		if !r.tile.Range().Contains(segment.Time) {
			continue
		}
		index, found := indexByFlow[segment.source.connection.Flow]
		if !found {
			index, indexByFlow[segment.source.connection.Flow] = len(changed), len(changed)
			changed = append(changed, copyConnection(own, segment.source.connection, segment.peer))
			result.changedFlows = append(result.changedFlows, changed[index].Flow)
			result.size += (len(changed[index].Segments[0]) + len(changed[index].Segments[1])) * int(unsafe.Sizeof(flow.Segment{}))
		}
		r.insertSegment(&changed[index], segment)
	}
	for i := range changed {
		connection := &changed[i]
		connection.UpdateSummary()
		if original := own.FindConnection(connection.Flow); original.Peer != connection.Peer || !r.decoder.IsSeparable(connection) {
			result.contextFlows = append(result.contextFlows, connection.Flow)
		}
	}
	if len(changed) > 0 {
		result.Packets = *own.ReplaceConnections(changed)
		result.size += 2 * len(result.Connections) * int(unsafe.Sizeof(flow.Connection{}))
	}
	return result
}

// copyConnection returns a modifiable copy of the host's side of a peer's connection.
func copyConnection(own *flow.Packets, atPeer *flow.Connection, peer deployment.HostIndex) flow.Connection {
	connection := own.FindConnection(atPeer.Flow.Reverse()).Clone()
	connection.Flow = atPeer.Flow.Reverse()
	connection.Protocol = atPeer.Protocol
	connection.SequenceUnit = atPeer.SequenceUnit
	connection.Peer, connection.IsMulticast = peer, atPeer.IsMulticast
	return connection
}

// insertSegment inserts recovered in time order, and marks the TCP segments around it that the peer lacks.
func (r *repair) insertSegment(connection *flow.Connection, recovered *recoveredSegment) {
	source := recovered.source
	near := flow.SelectSegments(connection.Segments[source.direction], newRangeAround(recovered.Time, burstRadius))
	if source.connection.Flow.Transport == wire.TCP && len(near) > 0 {
		atPeer := *source.connection
		peerDirection := source.direction.Reverse()
		atPeer.Segments[peerDirection] = flow.SelectSegments(atPeer.Segments[peerDirection], newRangeAround(source.Time, 2*burstRadius))
		r.peerIndex.indexSegments(measureSequences(near), peerDirection, &atPeer)
		comparedSpan := recovered.peerTile.Range().Widen(-recovered.Uncertainty)
		for i := range near {
			if !near[i].Recovered && comparedSpan.Contains(near[i].Time-recovered.Time+source.Time) &&
				!r.peerIndex.containsPayload(connection, &near[i]) {
				near[i].MissedByPeer = true
			}
		}
	}
	connection.InsertRecovered(source.direction, recovered.RecoveredSegment)
}
