package observe

import (
	"bytes"
	"cmp"
	"slices"

	"kilntrace/internal/decode"
	"kilntrace/internal/packet"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

var directions = [...]decode.Direction{decode.Inbound, decode.Outbound}

// segmentIndex finds the segments of one flow at one tap by sequence number.
type segmentIndex struct {
	base     uint32
	isStream bool
	entries  []indexEntry // sorted by start
}

type indexEntry struct {
	start      int // distance from base
	covered    int // every sequence number from start to covered is in some segment
	segment    *decode.Segment
	connection *decode.Connection // that holds segment
}

// build replaces the content of x with the segments of direction in tiles.
func (x *segmentIndex) build(base uint32, transport wire.Transport, direction decode.Direction, tiles ...*decode.Connection) {
	x.base, x.isStream, x.entries = base, transport == wire.TCP, x.entries[:0]
	for _, connection := range tiles {
		segments := connection.Segments[direction]
		for i := range segments {
			start := decode.Subtract(segments[i].Sequence, base)
			x.entries = append(x.entries, indexEntry{start, start + int(segments[i].Length), &segments[i], connection})
		}
	}
	slices.SortFunc(x.entries, func(a, b indexEntry) int { return a.start - b.start })
	for i := 1; i < len(x.entries); i++ {
		x.entries[i].covered = max(x.entries[i].covered, x.entries[i-1].covered)
	}
	for i := len(x.entries) - 2; i >= 0; i-- {
		if x.entries[i].covered >= x.entries[i+1].start {
			x.entries[i].covered = x.entries[i+1].covered
		}
	}
}

// findFirst returns the index of the first entry that starts at or after start.
func (x *segmentIndex) findFirst(start int) int {
	index, _ := slices.BinarySearchFunc(x.entries, start, func(entry indexEntry, start int) int { return entry.start - start })
	return index
}

// maxCopyCandidates bounds the segments with one sequence number that findCopies compares.
const maxCopyCandidates = 64

// findCopies returns the number of segments that are copies of segment, and one of them.
func (x *segmentIndex) findCopies(connection *decode.Connection, segment *decode.Segment) (match *decode.Segment, count int) {
	first := x.findFirst(decode.Subtract(segment.Sequence, x.base))
	for _, entry := range x.entries[first:min(first+maxCopyCandidates, len(x.entries))] {
		other := entry.segment
		if other.Sequence != segment.Sequence {
			break
		}
		// Offload segments the same bytes differently at the two taps, and snapshot lengths may differ.
		payload, otherPayload := connection.GetPayload(segment), entry.connection.GetPayload(other)
		size := min(len(otherPayload), len(payload))
		if other.Acknowledgement == segment.Acknowledgement && (other.Length == 0) == (segment.Length == 0) &&
			(other.Flags^segment.Flags)&^packet.PSH == 0 && bytes.Equal(otherPayload[:size], payload[:size]) {
			match, count = other, count+1
		}
	}
	return match, count
}

// holds reports whether x has the whole payload of segment.
func (x *segmentIndex) holds(connection *decode.Connection, segment *decode.Segment) bool {
	if !x.isStream {
		_, count := x.findCopies(connection, segment)
		return count > 0
	}
	start := decode.Subtract(segment.Sequence, x.base)
	after := x.findFirst(start + 1)
	return segment.Length == 0 || after > 0 && x.entries[after-1].covered >= start+int(segment.Length)
}

// absentSegment is a segment of the peer's tap whose payload the host's tap lacks.
type absentSegment struct {
	*decode.Segment
	connection *decode.Connection // the peer's
	direction  decode.Direction   // relative to the host
}

// comparison is the result of comparing one tile of a peer's tap with the host's tap.
type comparison struct {
	clock  clockMap
	absent []absentSegment
}

// compareTaps compares the peer's packets of one tile with the host's packets of center and the adjacent tiles.
func (r *repair) compareTaps(exchange *decode.Packets, center timeline.Tile) *comparison {
	result := &comparison{}
	var anchors []anchor
	for i := range exchange.Connections {
		connection := &exchange.Connections[i]
		local := r.readLocalConnections(connection.Flow.Reverse(), center)
		for _, direction := range directions {
			segments := connection.Segments[direction.Reverse()]
			if len(segments) == 0 {
				continue
			}
			base, transport := segments[0].Sequence, connection.Flow.Transport
			r.peerIndex.build(base, transport, direction.Reverse(), connection)
			r.localIndex.build(base, transport, direction, local[:]...)
			for j := range segments {
				segment := &segments[j]
				match, count := r.localIndex.findCopies(connection, segment)
				if _, peerCount := r.peerIndex.findCopies(connection, segment); count == 1 && peerCount == 1 {
					anchors = append(anchors, anchor{segment.Time, match.Time - segment.Time, direction})
				}
				if (count == 0 || match.Length < segment.Length) && !r.localIndex.holds(connection, segment) {
					result.absent = append(result.absent, absentSegment{segment, connection, direction})
				}
			}
		}
	}
	slices.SortStableFunc(result.absent, func(a, b absentSegment) int { return cmp.Compare(a.Time, b.Time) })
	result.clock = newClockMap(anchors)
	return result
}

// readLocalConnections returns the host's packets of flow in the tiles before, at and after center.
func (r *reader) readLocalConnections(flow wire.Flow, center timeline.Tile) (connections [3]*decode.Connection) {
	for i := range connections {
		connections[i] = r.readPackets(center + timeline.Tile(i-1)).FindConnection(flow)
	}
	return connections
}
