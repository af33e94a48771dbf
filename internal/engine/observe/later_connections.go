package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// laterConnections answers hasConnection for ranges with one end, whose starts descend. It reads each summary once, although an
// outage leaves a handshake open for every request that its caller gives up.
type laterConnections struct {
	*reader
	first, last timeline.Tile                 // the tiles in hulls
	hulls       map[packet.PortHash]tileRange // of the tiles whose summary has the hash
}

type tileRange struct{ first, last timeline.Tile }

func (r *reader) newLaterConnections(last timeline.Tile) *laterConnections {
	return &laterConnections{reader: r, first: last + 1, last: last}
}

// hasConnectionFrom is hasConnection up to l.last. first must not exceed that of an earlier call.
func (l *laterConnections) hasConnectionFrom(outbound wire.Flow, first timeline.Tile) bool {
	if l.hulls == nil {
		l.hulls = map[packet.PortHash]tileRange{}
	}
	for l.first > first && l.err == nil {
		l.first--
		for connection := range l.readCachedSummary(l.first).IterateConnections() {
			hull, found := l.hulls[connection.Ports]
			if hull.first = l.first; !found {
				hull.last = l.first
			}
			l.hulls[connection.Ports] = hull
		}
	}
	// The second scan finds nothing before absent coverage that follows the hull.
	hull, found := l.hulls[flow.HashPorts(outbound)]
	return found && l.hasConnection(outbound, hull.first, hull.last) && l.hasConnection(outbound, hull.first, l.last)
}
