package decode

import (
	"cmp"
	"reflect"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
)

// decodeAlone returns the events of packets, which are those of the first tile and have no neighbours.
func (s *serverTap) decodeAlone(packets *flow.Packets) []wire.Event {
	tiles := map[timeline.Tile]*flow.Packets{timeline.TileAt(capturetest.StartTime): packets}
	read := func(tile timeline.Tile) *flow.Packets { return cmp.Or(tiles[tile], &flow.Packets{}) }
	return s.decoder.DecodeTile(0, timeline.TileAt(capturetest.StartTime), read).Events
}

func TestMarshallingKeepsConnections(t *testing.T) {
	for _, port := range []uint16{streamPort, datagramPort} {
		tap := newServerTap(t, port)
		tap.addPacket(0, flow.Inbound, 1<<32-4, 7, twoReports)
		tap.addPacket(1, flow.Outbound, 7, 20, encodeReport(3, nil))
		tap.addPacket(2, flow.Inbound, 1<<32-30, 3, encodeReport(4, nil))
		original := tap.parseFrames(tap.frames).SelectPeer(1)
		decoded := &flow.Packets{}
		encoded, _ := original.AppendBinary(nil)
		testutil.NoError(t, decoded.DecodeBinary(encoded))
		for size := range encoded {
			if new(flow.Packets).DecodeBinary(encoded[:size]) == nil {
				t.Errorf("port %d: the first %d of %d bytes decode", port, size, len(encoded))
			}
		}
		if len(decoded.Connections) != 1 || !reflect.DeepEqual(decoded.Connections[0].Clone(), original.Connections[0].Clone()) {
			t.Errorf("port %d: decoded %+v, expected %+v", port, decoded, original)
		}
	}
}

func TestRecoveredSegmentAppearsOnlyInTheClone(t *testing.T) {
	tap := newServerTap(t, streamPort)
	tap.addPacket(0, flow.Inbound, 0, 1, encodeReport(0, nil))
	tap.addPacket(20, flow.Inbound, 20, 1, encodeReport(2, nil))
	own := tap.parseFrames(tap.frames)
	clone := own.Connections[0].Clone()
	clone.InsertRecovered(flow.Inbound, flow.RecoveredSegment{
		Segment:     flow.Segment{Time: capturetest.StartTime + 10, Sequence: 10, Length: 10},
		Payload:     encodeReport(1, nil),
		PeerTime:    1 << 60,
		Uncertainty: 5,
	})
	events := tap.decodeAlone(own.ReplaceConnections([]flow.Connection{clone}))
	if len(events) != 3 || events[1].CallID != 1 || events[1].Origin != wire.Recovered || events[1].PeerTime != 1<<60 ||
		events[1].Uncertainty != 5 {
		t.Errorf("events are %+v, expected three with the second recovered", events)
	}
	if events := tap.decodeAlone(own); len(events) != 2 {
		t.Errorf("the original has the events %+v, expected two", events)
	}
}
