package decode

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/model/wire"
)

// encodePDU returns a datagram with one telegram for each of types.
func encodePDU(direction Direction, kind uint16, sequence, confirmed uint32, types ...byte) []byte {
	names, order := [2]string{"client", "server"}, binary.LittleEndian
	data := order.AppendUint16(make([]byte, redundancyHeaderSize+2), kind)
	for _, value := range []uint32{uint32(direction.Reverse()), uint32(direction), sequence, confirmed, 0, 0} {
		data = order.AppendUint32(data, value)
	}
	padding := strings.Repeat("_", sciNameSize-len("client"))
	for _, messageType := range types {
		data = append(append(data, sciHeaderSize+1, 0, 0x40, messageType, 0),
			names[direction]+padding+names[direction.Reverse()]+padding+"\x01"...)
	}
	order.PutUint16(data, uint16(len(data)))
	order.PutUint16(data[redundancyHeaderSize:], uint16(len(data)-redundancyHeaderSize))
	return data
}

func TestStatusAnswersOnlyAConfirmedCommand(t *testing.T) {
	const command, status = 1, 2
	tap := newServerTap(t, rastaPort)
	tap.addPacket(0, Outbound, 0, 0, encodePDU(Outbound, dataPDU, 10, 49, command))
	tap.addPacket(millisecond, Inbound, 0, 0, encodePDU(Inbound, dataPDU, 50, 9, status))
	tap.addPacket(400*millisecond, Inbound, 0, 0, encodePDU(Inbound, dataPDU, 51, 10, status, status))
	tap.addPacket(450*millisecond, Inbound, 0, 0, encodePDU(Inbound, heartbeatPDU, 53, 10))
	result := tap.decodeAll()
	var kinds []wire.Kind
	for _, event := range result.Events {
		kinds = append(kinds, event.Kind)
	}
	if expected := []wire.Kind{wire.KindCall, wire.KindEvent, wire.KindReply, wire.KindEvent}; !slices.Equal(kinds, expected) {
		t.Fatalf("kinds are %v, expected %v", kinds, expected)
	}
	if result.Events[2].CallID != result.Events[0].CallID || result.Events[3].ID.Ordinal != 1 || len(result.Holes) != 1 {
		t.Errorf("result is %+v", result)
	}
}

func TestSlowChannelAndSlowStatusChangeNoMessage(t *testing.T) {
	const command, status = 1, 2
	for _, channelDelay := range []time.Duration{0, 450 * millisecond, 1900 * millisecond} {
		tap := newServerTap(t, rastaPort)
		for index := range uint32(200) {
			commands := map[uint32][]byte{5: {command}, 150: {command}}[index]
			statuses := map[uint32][]byte{90: {status}, 151: {status}}[index]
			for _, delay := range []time.Duration{0, channelDelay} {
				at := time.Duration(index)*100*millisecond + delay
				tap.addPacket(at, Outbound, 0, 0, encodePDU(Outbound, dataPDU, index, 499+index, commands...))
				if delay > 0 || index != 90 || channelDelay == 0 { // the tap misses one copy
					tap.addPacket(at+millisecond, Inbound, 0, 0, encodePDU(Inbound, dataPDU, 500+index, index, statuses...))
				}
			}
		}
		result := tap.decodeAll()
		replyCount := 0
		for _, event := range result.Events {
			if event.Kind == wire.KindReply && event.CallID == map[uint64]uint64{590: 5, 651: 150}[event.ID.Sequence]<<16 {
				replyCount++
			}
		}
		if len(result.Events) != 4 || replyCount != 2 || len(result.Holes) > 0 {
			t.Errorf("channel delay %v: %d events with %d replies and the holes %+v",
				channelDelay, len(result.Events), replyCount, result.Holes)
		}
	}
}

func TestRejectedPDUsAreNeitherMessagesNorHoles(t *testing.T) {
	tap := newServerTap(t, rastaPort)
	tap.addPacket(0, Inbound, 0, 0, encodePDU(Inbound, heartbeatPDU, 1, 9))
	tap.addPacket(200*millisecond, Inbound, 0, 0, encodePDU(Inbound, dataPDU, 3, 9, 1))
	tap.addPacket(260*millisecond, Outbound, 0, 0, encodePDU(Outbound, retransmissionRequestPDU, 10, 1))
	tap.addPacket(261*millisecond, Inbound, 0, 0, encodePDU(Inbound, retransmissionResponsePDU, 4, 10))
	tap.addPacket(262*millisecond, Inbound, 0, 0, encodePDU(Inbound, retransmittedDataPDU, 5, 10, 1))
	if result := tap.decodeAll(); len(result.Events) != 1 || result.Events[0].ID.Sequence != 5 || len(result.Holes) > 0 {
		t.Errorf("result is %+v, expected only the retransmission", result)
	}
}
