package decode

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture/capturetest"
)

const millisecond = time.Millisecond

func TestRetransmissionsWithBackoffAreOneMessage(t *testing.T) {
	tap := newServerTap(t, streamPort)
	first, second := encodeReport(1, nil), encodeReport(2, nil)
	tap.addPacket(0, flow.Inbound, 100, 1, first)
	tap.addPacket(millisecond, flow.Inbound, 110, 1, second)
	for _, at := range []time.Duration{200, 600, 1400, 3000} {
		tap.addPacket(at*millisecond, flow.Inbound, 100, 1, first)
	}
	tap.addPacket(6200*millisecond, flow.Inbound, 100, 1, slices.Concat(first, second))
	if actual := listCallIDs(tap.decodeAll()); !slices.Equal(actual, []int{1, 2}) {
		t.Errorf("messages are %v, expected 1 and 2", actual)
	}
}

func TestMessageBehindNetworkLossIsReadableOnlyAfterTheRetransmission(t *testing.T) {
	tap := newServerTap(t, streamPort)
	tap.addPacket(200*millisecond, flow.Inbound, 100, 1, encodeReport(1, nil))
	tap.addPacket(202*millisecond, flow.Inbound, 120, 1, encodeReport(3, nil))
	tap.addPacket(203*millisecond, flow.Outbound, 1, 110, nil)
	tap.addPacket(810*millisecond, flow.Inbound, 110, 1, encodeReport(2, nil))
	tap.addPacket(811*millisecond, flow.Outbound, 1, 130, nil)
	result := tap.decodeAll()
	if !slices.Equal(listCallIDs(result), []int{1, 3, 2}) || result.Events[1].EffectiveTime != result.Events[2].Time ||
		len(result.Holes) > 0 {
		t.Errorf("result is %+v", result)
	}
}

func TestHoleIsAlignedWithMessageBoundaries(t *testing.T) {
	tap := newServerTap(t, streamPort)
	body := make([]byte, 10)
	data := slices.Concat(encodeReport(1, body), encodeReport(2, body), encodeReport(3, body))
	tap.addPacket(0, flow.Inbound, 0, 1, data[:15])
	tap.addPacket(millisecond, flow.Inbound, 25, 1, data[25:])
	tap.addPacket(2*millisecond, flow.Outbound, 1, 80, nil)
	result := tap.decodeAll()
	if len(result.Events) != 2 || result.Events[0].Origin != wire.Lost || result.Events[0].Kind != wire.KindEvent ||
		result.Events[1].CallID != 3 {
		t.Errorf("events are %+v, expected message 1 as lost, and message 3", result.Events)
	}
	var actual []uint32
	for _, hole := range result.Holes {
		actual = append(actual, hole.Start, hole.End)
	}
	if expected := []uint32{20, 40, 60, 80}; !slices.Equal(actual, expected) {
		t.Errorf("hole boundaries are %v, expected %v", actual, expected)
	}
}

func TestDatagramsWrapAndRevealHoles(t *testing.T) {
	tap := newServerTap(t, datagramPort)
	var expected []int
	for number := 0; number < 600; number += 2 {
		if number == 256 {
			continue
		}
		expected = append(expected, number, number+1)
		for _, delay := range []time.Duration{0, 3 * millisecond} {
			tap.addPacket(time.Duration(number)*millisecond+delay, flow.Inbound, 0, 0,
				slices.Concat(encodeReport(number, nil), encodeReport(number+1, nil)))
		}
	}
	result := tap.decodeAll()
	if !slices.Equal(listCallIDs(result), expected) || len(result.Holes) != 1 || result.Holes[0].GetLength() != 2 ||
		!result.Holes[0].Span.Contains(capturetest.StartTime+int64(257*millisecond)) {
		t.Errorf("messages are %v with holes %+v", listCallIDs(result), result.Holes)
	}
}

func TestFieldsAndUndescribedMessages(t *testing.T) {
	tap := newServerTap(t, streamPort)
	unknownType, unknownSender := encodeReport(2, nil), encodeReport(3, nil)
	unknownType[4], unknownSender[5] = 99, 99
	tap.addPacket(0, flow.Inbound, 0, 1,
		slices.Concat(encodeReport(1, []byte("\xff\xfe\xd3W17 \x00x")), unknownType, unknownSender, encodeReport(4, []byte{0, 7})))
	result := tap.decodeAll()
	if !slices.Equal(listCallIDs(result), []int{1, 2, 4}) || result.UnknownComponentCount != 1 ||
		result.Events[1].Type != wire.UnknownType {
		t.Fatalf("result is %+v", result)
	}
	expected := []wire.Value{wire.NewNumberValue(1<<64 - 2), wire.NewNumberValue(5), wire.NewTextValue("W17")}
	if !slices.Equal(result.Events[0].Fields, expected) || !result.Events[0].Failure {
		t.Errorf("message is %+v, expected a failure with %v", result.Events[0], expected)
	}
	if expected := []wire.Value{wire.NewNumberValue(7), {}, {}}; !slices.Equal(result.Events[2].Fields, expected) {
		t.Errorf("fields of a short message are %v, expected %v", result.Events[2].Fields, expected)
	}
}

func TestDatagramsJoinedByOffloadAreSeparateMessages(t *testing.T) {
	tap := newServerTap(t, unframedPort)
	body := []byte("123456789")
	tap.addPacket(0, flow.Inbound, 0, 0, slices.Concat(encodeReport(254, body), encodeReport(255, body), encodeReport(256, nil)))
	// A body that holds a header with another number is not split.
	tap.addPacket(1, flow.Inbound, 0, 0, encodeReport(257, encodeReport(300, body)))
	if result := tap.decodeAll(); !slices.Equal(listCallIDs(result), []int{254, 255, 256, 257}) || len(result.Holes) > 0 {
		t.Errorf("messages are %v with the holes %+v", listCallIDs(result), result.Holes)
	}
}

func TestRestartedDatagramSenderLeavesNoHole(t *testing.T) {
	tap := newServerTap(t, unframedPort)
	for index, number := range []int{65000, 65001, 0, 1, 2, 4} {
		tap.addPacket(time.Duration(index)*millisecond, flow.Inbound, 0, 0, encodeReport(number, nil))
	}
	if holes := tap.decodeAll().Holes; len(holes) != 1 || holes[0].GetLength() != 1 {
		t.Errorf("holes are %+v, expected only number 3", holes)
	}
}
