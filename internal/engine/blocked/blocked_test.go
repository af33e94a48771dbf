package blocked_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/blocked"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const millisecond = int64(time.Millisecond)

var tcpFlow = wire.Flow{Transport: wire.TCP}

type directedSegment struct {
	direction flow.Direction
	flow.Segment
}

func newPayload(milliseconds int64, sequence uint32) directedSegment {
	return directedSegment{flow.Outbound, flow.Segment{Time: milliseconds * millisecond, Sequence: sequence, Length: 10, Flags: packet.ACK}}
}

func newSYN(milliseconds int64) directedSegment {
	return directedSegment{flow.Outbound, flow.Segment{Time: milliseconds * millisecond, Flags: packet.SYN}}
}

func newAnswer(milliseconds int64, acknowledgement uint32, flags packet.Flags) directedSegment {
	return directedSegment{flow.Inbound, flow.Segment{Time: milliseconds * millisecond, Acknowledgement: acknowledgement, Flags: flags | packet.ACK}}
}

func newBlock(reason wire.BlockReason, start, end, queuedStart, queuedEnd int64) wire.Block {
	return wire.Block{Flow: tcpFlow, Reason: reason, Start: start, End: end, Queued: timeline.Range{Start: queuedStart, End: queuedEnd}}
}

// findLastBlocks returns the blocks of the tile of the last of segments.
func findLastBlocks(segments []directedSegment) []wire.Block {
	var tiles []timeline.Tile
	var parts []*flow.Connection
	for _, segment := range segments {
		if tile := timeline.TileAt(segment.Time); !slices.Contains(tiles, tile) {
			tiles, parts = append(tiles, tile), append(parts, &flow.Connection{Flow: tcpFlow})
		}
		part := parts[len(parts)-1]
		part.Segments[segment.direction] = append(part.Segments[segment.direction], segment.Segment)
	}
	last := len(parts) - 1
	return blocked.AppendBlocks(nil, tiles[last], parts[last], func(yield func(timeline.Tile, *flow.Connection) bool) {
		for index, part := range slices.Backward(parts[:last]) {
			if !yield(tiles[index], part) {
				return
			}
		}
	})
}

func TestBlocksFollowFromTheSendersSegments(t *testing.T) {
	stalled := []directedSegment{newPayload(1000, 0), newPayload(1050, 10), newPayload(1210, 0), newPayload(1630, 0)}
	var exchanges []directedSegment
	for milliseconds := int64(2000); milliseconds < 4000; milliseconds += 250 {
		acknowledgement := newPayload(milliseconds+1, 20)
		acknowledgement.Length = 0
		exchanges = append(exchanges, newAnswer(milliseconds, 0, 0), acknowledgement)
	}
	zeroWindow := newAnswer(1001, 10, 0)
	zeroWindow.HasZeroWindow = true
	aborted := newBlock(wire.Unacknowledged, 1000*millisecond, 3000*millisecond, 1050*millisecond, 3000*millisecond)
	aborted.IsAborted = true
	for name, test := range map[string]struct {
		segments []directedSegment
		expected []wire.Block
	}{
		"missed acknowledgement": {segments: []directedSegment{newPayload(1000, 0), newPayload(3000, 10)}},
		"loss probe":             {segments: []directedSegment{newPayload(1000, 0), newPayload(1010, 0), newAnswer(1011, 10, 0)}},
		"prompt handshake":       {segments: []directedSegment{newSYN(1249), newAnswer(1251, 0, packet.SYN)}},
		"recent SYN":             {segments: []directedSegment{newSYN(1249)}},
		"dead peer":              {stalled, []wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, wire.OpenEnd, 1050*millisecond, wire.OpenEnd)}},
		"reset":                  {slices.Concat(stalled, []directedSegment{newAnswer(3000, 0, packet.RST)}), []wire.Block{aborted}},
		"backlog": {
			slices.Concat(stalled, []directedSegment{newAnswer(3000, 20, 0), newPayload(3001, 20), newPayload(3100, 30)}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, 3000*millisecond, 1050*millisecond, 3001*millisecond+1)},
		},
		"backlog across two tiles": {
			slices.Concat(stalled, []directedSegment{
				newPayload(2998, 0), newAnswer(2999, 20, 0), newPayload(2999, 20), newAnswer(3000, 30, 0), newPayload(3000, 30),
			}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, 2999*millisecond, 1050*millisecond, 3000*millisecond+1)},
		},
		"partial acknowledgement": {
			slices.Concat(stalled, []directedSegment{newAnswer(3000, 10, 0)}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, wire.OpenEnd, 1050*millisecond, wire.OpenEnd)},
		},
		"backlog after a partial acknowledgement": {
			slices.Concat(stalled, []directedSegment{newAnswer(3000, 10, 0), newPayload(3001, 20)}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, 3001*millisecond, 1050*millisecond, 3001*millisecond+1)},
		},
		"recovery after a partial acknowledgement": {
			slices.Concat(stalled, []directedSegment{newAnswer(3000, 10, 0), newPayload(3001, 10), newAnswer(3200, 20, 0), newPayload(3200, 20)}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, 3001*millisecond, 1050*millisecond, 3200*millisecond+1)},
		},
		"peer sends without progress": {
			slices.Concat(stalled, exchanges, []directedSegment{newPayload(4000, 0), newAnswer(4001, 20, 0), newPayload(4002, 20)}),
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, 4001*millisecond, 1050*millisecond, 4002*millisecond+1)},
		},
		"congestion window": {
			[]directedSegment{newPayload(1000, 0), newPayload(1050, 10), newAnswer(1200, 10, 0), newPayload(1200, 20)},
			[]wire.Block{newBlock(wire.CongestionWindow, 1200*millisecond, 1200*millisecond, 1050*millisecond, 1200*millisecond+1)},
		},
		"reaction to a reply":   {segments: []directedSegment{newPayload(1000, 0), newPayload(1050, 10), newAnswer(1200, 10, 0), newPayload(1201, 20)}},
		"one segment in flight": {segments: []directedSegment{newPayload(1000, 0), newAnswer(1200, 10, 0), newPayload(1200, 10)}},
		"dead peer after a missed acknowledgement": {
			[]directedSegment{newPayload(900, 0), newAnswer(901, 10, 0), newPayload(1000, 20), newPayload(1050, 30), newPayload(1210, 20)},
			[]wire.Block{newBlock(wire.Unacknowledged, 1000*millisecond, wire.OpenEnd, 1050*millisecond, wire.OpenEnd)},
		},
		"loss probe on a long path": {segments: []directedSegment{newPayload(1000, 0), newPayload(1050, 10), newPayload(1210, 10)}},
		"zero window": {
			[]directedSegment{newPayload(1000, 0), zeroWindow, newAnswer(3000, 10, 0), newPayload(3001, 10)},
			[]wire.Block{newBlock(wire.ZeroWindow, 1001*millisecond, 3000*millisecond, 1000*millisecond, 3001*millisecond+1)},
		},
		"SYN that crosses its answer": {
			[]directedSegment{newSYN(1000), newAnswer(2001, 0, packet.SYN), newSYN(2002), newAnswer(2003, 0, packet.SYN), newPayload(2020, 0)},
			[]wire.Block{newBlock(wire.PendingHandshake, 1000*millisecond, 2001*millisecond, 1000*millisecond, 2020*millisecond+1)},
		},
		"lost SYN": {
			[]directedSegment{newSYN(1000), newSYN(2000), newAnswer(2001, 0, packet.SYN), newPayload(2020, 0)},
			[]wire.Block{newBlock(wire.PendingHandshake, 1000*millisecond, 2001*millisecond, 1000*millisecond, 2020*millisecond+1)},
		},
	} {
		if actual := findLastBlocks(test.segments); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: blocks %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestOnlyAPromptExchangeShowsAWorkingPath(t *testing.T) {
	reverse := func(segment directedSegment) directedSegment {
		return directedSegment{segment.direction.Reverse(), segment.Segment}
	}
	for name, test := range map[string]struct {
		segments      []directedSegment
		expectedCount int
	}{
		"acknowledged write":         {[]directedSegment{newPayload(0, 0), newAnswer(1, 10, 0)}, 1},
		"acknowledged reception":     {[]directedSegment{reverse(newPayload(0, 20)), reverse(newAnswer(40, 30, 0))}, 1},
		"refused attempt":            {[]directedSegment{newSYN(0), newAnswer(1, 0, packet.RST)}, 1},
		"retransmission to the dead": {[]directedSegment{reverse(newPayload(0, 20)), reverse(newPayload(200, 20))}, 0},
		"both ends retransmit":       {[]directedSegment{newPayload(0, 0), reverse(newPayload(1, 0))}, 0},
		"old acknowledgement":        {[]directedSegment{newPayload(0, 0), newAnswer(200, 10, 0)}, 0},
	} {
		var connection flow.Connection
		for _, segment := range test.segments {
			connection.Segments[segment.direction] = append(connection.Segments[segment.direction], segment.Segment)
		}
		if count := len(blocked.SelectExchanged(&connection)); count != test.expectedCount {
			t.Errorf("%s: %d segments are selected, expected %d", name, count, test.expectedCount)
		}
	}
}
