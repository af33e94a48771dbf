package observe

import (
	"bytes"
	"math"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// offsetRange bounds the differences between the host's and a peer's times of the same packets.
type offsetRange struct{ min, max int64 }

var noOffsets = offsetRange{math.MaxInt64, math.MinInt64}

func (o *offsetRange) addOffset(offset int64) {
	o.min, o.max = min(o.min, offset), max(o.max, offset)
}

// matchExchange reports whether the host's tap holds every segment of exchange, in center or an adjacent tile, in the same
// order and at about one offset. That is the usual result of a consultation, and far cheaper to find than by compareTaps.
// A false result proves nothing.
func (r *reader) matchExchange(exchange *flow.Packets, center timeline.Tile) (offsets offsetRange, isMatched bool) {
	offsets = noOffsets
	tiles := [...]*flow.Packets{r.readPackets(center - 1), r.readPackets(center), r.readPackets(center + 1)}
	for i := range exchange.Connections {
		connection := &exchange.Connections[i]
		var local [len(tiles)]*flow.Connection
		for j, packets := range tiles {
			local[j] = r.removeSlowCopies(packets.FindConnection(connection.Flow.Reverse()), center+timeline.Tile(j-1))
		}
		for _, direction := range directions {
			if !matchFlow(connection, local, direction, &offsets) {
				return offsets, false
			}
		}
	}
	return offsets, offsets.min <= offsets.max && offsets.max-offsets.min <= assumedSkew
}

// matchFlow reports whether the segments of the peer's connection that have direction at the host are a subsequence of
// those of local, and adds the offsets of the first and the last to offsets.
func matchFlow(connection *flow.Connection, local [3]*flow.Connection, direction flow.Direction, offsets *offsetRange) bool {
	expected := connection.Segments[direction.Reverse()]
	isFirst := true
	for _, own := range local {
		segments := own.Segments[direction]
		if len(expected) == 0 || len(segments) == 0 || flow.Subtract(segments[len(segments)-1].Sequence, expected[0].Sequence) < 0 {
			continue
		}
		start := 0
		if isFirst {
			start = sort.Search(len(segments), func(i int) bool { return flow.Subtract(segments[i].Sequence, expected[0].Sequence) >= 0 })
		}
		for i := start; i < len(segments) && len(expected) > 0; i++ {
			segment, next := &segments[i], &expected[0]
			if flow.Subtract(segment.Sequence, next.Sequence) > 0 {
				return false
			}
			if segment.Sequence != next.Sequence || segment.Length != next.Length || segment.Acknowledgement != next.Acknowledgement ||
				(segment.Flags^next.Flags)&controlFlags != 0 ||
				connection.Flow.Transport != wire.TCP && !bytes.Equal(own.GetPayload(segment), connection.GetPayload(next)) {
				continue
			}
			if isFirst || len(expected) == 1 {
				offsets.addOffset(segment.Time - next.Time)
			}
			isFirst, expected = false, expected[1:]
		}
	}
	return len(expected) == 0
}
