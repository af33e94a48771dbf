package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

var directions = [...]flow.Direction{flow.Inbound, flow.Outbound}

// measureConnection returns the range from the first segment of connection to its last.
func measureConnection(connection *flow.Connection) timeline.Range {
	return measureSegments(connection.Segments[flow.Inbound]).Hull(measureSegments(connection.Segments[flow.Outbound]))
}

func measureSegments(segments []flow.Segment) timeline.Range {
	if len(segments) == 0 {
		return timeline.Range{}
	}
	return timeline.Range{Start: segments[0].Time, End: segments[len(segments)-1].Time + 1}
}

// readLocalConnections returns the host's packets of flow in the tiles before, at and after center.
func (r *reader) readLocalConnections(flow wire.Flow, center timeline.Tile) (connections [3]*flow.Connection) {
	for i := range connections {
		tile := center + timeline.Tile(i-1)
		connections[i] = r.removeSlowCopies(r.readPackets(tile).FindConnection(flow), tile)
	}
	return connections
}

func measureDistance(a, b int64) int64 { return max(a-b, b-a) }
