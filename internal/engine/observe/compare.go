package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

var directions = [...]flow.Direction{flow.Inbound, flow.Outbound}

// absentSegment is a segment of the peer's tap whose payload, SYN, FIN or RST the host's tap lacks.
type absentSegment struct {
	*flow.Segment
	connection *flow.Connection // the peer's
	direction  flow.Direction   // relative to the host
}

// comparison is the result of comparing one tile of a peer's tap with the host's tap.
type comparison struct {
	absent []absentSegment
	// repeated holds the segments that the host's tap first has in a retransmission. Each is that, or the original.
	repeated []repeatedSegment
	anchors  []anchor
	offsets  offsetRange // of the first and the last anchor of each flow
	clock    *clockMap   // see getClock
}

func (c *comparison) hasAnchors() bool { return len(c.anchors) > 0 }

// getClock returns the clock map of c, which must have anchors. Most comparisons never need it.
func (c *comparison) getClock() *clockMap {
	if c.clock == nil {
		c.clock = new(newClockMap(c.anchors))
	}
	return c.clock
}

// compareTaps compares the peer's packets of one tile with the host's packets of center and the adjacent tiles.
func (r *repair) compareTaps(exchange *flow.Packets, center timeline.Tile) *comparison {
	result := &comparison{anchors: make([]anchor, 0, countSegments(exchange)), offsets: noOffsets}
	for i := range exchange.Connections {
		connection, local := r.pairConnection(&exchange.Connections[i], center)
		for _, direction := range directions {
			r.compareFlow(result, connection, local, direction)
		}
	}
	slices.SortStableFunc(result.absent, func(a, b absentSegment) int { return cmp.Compare(a.Time, b.Time) })
	return result
}

// compareWithTile is compareTaps for the host's packets own alone.
func (r *repair) compareWithTile(exchange, own *flow.Packets) *comparison {
	result := &comparison{offsets: noOffsets}
	for i := range exchange.Connections {
		connection := &exchange.Connections[i]
		local := findOtherEnd(connection, own)
		for _, direction := range directions {
			if local != nil {
				r.compareFlow(result, connection, [3]*flow.Connection{local, {}, {}}, direction)
			}
		}
	}
	return result
}

// pairConnection returns a connection of the peer under the flow that the host's tap gives it, and the host's packets of
// that flow in the tiles before, at and after center.
func (r *repair) pairConnection(connection *flow.Connection, center timeline.Tile) (*flow.Connection, [3]*flow.Connection) {
	local := r.readLocalConnections(connection.Flow.Reverse(), center)
	if local[0].Flow == local[1].Flow && local[1].Flow == local[2].Flow && local[1].Flow != connection.Flow.Reverse() {
		if flow, found := r.findTranslatedFlow(connection, center); found {
			translated := *connection
			translated.Flow = flow.Reverse()
			return &translated, r.readLocalConnections(flow, center)
		}
	}
	return connection, local
}

// sharesSequences reports whether the host's tap holds, in center or an adjacent tile, a sequence number within the range
// of a flow of exchange. Otherwise compareTaps would find no anchor.
func (r *repair) sharesSequences(exchange *flow.Packets, center timeline.Tile) bool {
	for i := range exchange.Connections {
		connection, local := r.pairConnection(&exchange.Connections[i], center)
		for _, direction := range directions {
			segments := connection.Segments[direction.Reverse()]
			if len(segments) == 0 {
				continue
			}
			r.localIndex.indexSegments(measureSequences(segments), direction, local[:]...)
			if len(r.localIndex.entries) > 0 {
				return true
			}
		}
	}
	return false
}

// compareFlow adds the segments of the peer's connection that have direction at the host to result.
func (r *repair) compareFlow(result *comparison, connection *flow.Connection, local [3]*flow.Connection, direction flow.Direction) {
	segments := connection.Segments[direction.Reverse()]
	if len(segments) == 0 {
		return
	}
	bounds, earlierAnchorCount := measureSequences(segments), len(result.anchors)
	r.peerIndex.indexSegments(bounds, direction.Reverse(), connection)
	r.localIndex.indexSegments(bounds, direction, local[:]...)
	for i := range segments {
		segment := &segments[i]
		if copyTime, found := r.localIndex.findRetransmission(connection, segment); found && !r.hasOverlayNear(copyTime) {
			result.repeated = append(result.repeated, repeatedSegment{absentSegment{segment, connection, direction}, copyTime})
			continue
		}
		match, count := r.localIndex.findCopies(connection, segment)
		if _, peerCount := r.peerIndex.findCopies(connection, segment); count == 1 && peerCount == 1 {
			result.anchors = append(result.anchors, anchor{segment.Time, match.Time - segment.Time, direction})
		}
		if (count == 0 || match.Length < segment.Length) && !r.localIndex.containsPayload(connection, segment) ||
			count == 0 && segment.Length == 0 && segment.Flags&controlFlags != 0 && !containsControl(local, direction, segment) {
			result.absent = append(result.absent, absentSegment{segment, connection, direction})
		}
	}
	if added := result.anchors[earlierAnchorCount:]; len(added) > 0 {
		result.offsets.addOffset(added[0].offset)
		result.offsets.addOffset(added[len(added)-1].offset)
	}
}

const controlFlags = packet.SYN | packet.FIN | packet.RST

// containsControl reports whether direction of local has the SYN, FIN or RST of segment, which offload may have joined
// to a payload.
func containsControl(local [3]*flow.Connection, direction flow.Direction, segment *flow.Segment) bool {
	for _, connection := range local {
		for i := range connection.Segments[direction] {
			if other := &connection.Segments[direction][i]; other.Flags&controlFlags == segment.Flags&controlFlags && other.GetEnd() == segment.GetEnd() {
				return true
			}
		}
	}
	return false
}

func countSegments(packets *flow.Packets) (count int) {
	for i := range packets.Connections {
		count += len(packets.Connections[i].Segments[flow.Inbound]) + len(packets.Connections[i].Segments[flow.Outbound])
	}
	return count
}

// readLocalConnections returns the host's packets of flow in the tiles before, at and after center.
func (r *reader) readLocalConnections(flow wire.Flow, center timeline.Tile) (connections [3]*flow.Connection) {
	for i := range connections {
		tile := center + timeline.Tile(i-1)
		connections[i] = r.removeSlowCopies(r.readPackets(tile).FindConnection(flow), tile)
	}
	return connections
}
