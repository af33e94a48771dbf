package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// findOtherEnd returns the connection of the other tap's packets that is the other end of connection, or nil. Under
// address translation its flow is not the reverse one, but it holds the same segments.
func findOtherEnd(connection *flow.Connection, packets *flow.Packets) *flow.Connection {
	if other := packets.FindConnection(connection.Flow.Reverse()); other.Flow == connection.Flow.Reverse() {
		return other
	}
	for i := range packets.Connections {
		other := &packets.Connections[i]
		sharesPort := other.Flow.Source.Port() == connection.Flow.Destination.Port() ||
			other.Flow.Destination.Port() == connection.Flow.Source.Port()
		if other.Flow.Transport == connection.Flow.Transport && sharesPort && hasCommonContent(connection, other) {
			return other
		}
	}
	return nil
}

// segmentKey identifies a segment at both taps, whatever its addresses.
type segmentKey struct {
	sequence, acknowledgement uint32
	flags                     packet.Flags
	prefix                    [16]byte // of the payload; offload segments the rest differently
}

func getSegmentKey(connection *flow.Connection, segment *flow.Segment) segmentKey {
	key := segmentKey{sequence: segment.Sequence, acknowledgement: segment.Acknowledgement, flags: segment.Flags &^ packet.PSH}
	copy(key.prefix[:], connection.GetPayload(segment))
	return key
}

// hasCommonContent reports whether the other tap's connection holds one of the first segments of connection that have
// a payload or open the connection, with the same bytes.
func hasCommonContent(connection, other *flow.Connection) bool {
	const maxTestedCount = 8
	for _, direction := range directions {
		segments := connection.Segments[direction]
		for i := range segments[:min(len(segments), maxTestedCount)] {
			segment := &segments[i]
			key := getSegmentKey(connection, &segments[i])
			isCopy := func(candidate flow.Segment) bool {
				return candidate.Sequence == key.sequence && getSegmentKey(other, &candidate) == key &&
					haveEqualPrefix(connection.GetPayload(segment), other.GetPayload(&candidate))
			}
			if (segment.Length > 0 || segment.Flags&packet.SYN != 0) && slices.ContainsFunc(other.Segments[direction.Reverse()], isCopy) {
				return true
			}
		}
	}
	return false
}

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

// measureCommonSegments returns the range of those segments of connection that its other end holds too. Of several
// transmissions, the other end is taken to hold the last.
func measureCommonSegments(connection, other *flow.Connection) (span timeline.Range) {
	for _, direction := range directions {
		copyCounts := make(map[segmentKey]int, len(other.Segments[direction.Reverse()]))
		for i := range other.Segments[direction.Reverse()] {
			copyCounts[getSegmentKey(other, &other.Segments[direction.Reverse()][i])]++
		}
		for i := range slices.Backward(connection.Segments[direction]) {
			segment := &connection.Segments[direction][i]
			if key := getSegmentKey(connection, segment); copyCounts[key] > 0 {
				copyCounts[key]--
				span = span.Hull(newRangeAround(segment.Time, 0))
			}
		}
	}
	return span
}

// findTranslatedFlow returns the outbound flow under which the host's tap holds a connection of the peer's tap, in
// center or an adjacent tile, although it lacks the reverse flow.
func (r *reader) findTranslatedFlow(atPeer *flow.Connection, center timeline.Tile) (flow wire.Flow, found bool) {
	for tile := center - 1; tile <= center+1; tile++ {
		if own := findOtherEnd(atPeer, r.readPackets(tile)); own != nil {
			return own.Flow, own.Flow != atPeer.Flow.Reverse()
		}
	}
	return flow, false
}

// holdsAddress reports whether the host's tap shows it using the address of endpoint, in the given directions, both
// before and after time.
func (r *reader) holdsAddress(endpoint wire.Endpoint, time int64, directions ...flow.Direction) bool {
	var used timeline.Range
	for tile := timeline.TileAt(time) - 1; tile <= timeline.TileAt(time)+1; tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			for _, direction := range directions {
				if connections[i].Flow.Source.Addr() == endpoint.Addr() {
					used = used.Hull(measureSegments(connections[i].Segments[direction]))
				}
			}
		}
	}
	return used.Contains(time)
}
