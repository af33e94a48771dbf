package decode

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/packets/packet"
)

func TestSegmentsThatAreRepeatedOneRoundTripApartAreOneMessageEach(t *testing.T) {
	for shift := range time.Duration(50) {
		tap := newServerTap(t, streamPort)
		tap.host = 1
		addSegment := func(at time.Duration, number int) {
			tap.addPacket(at*millisecond+shift*5*millisecond, toServer, uint32(10*number), 1, encodeReport(number, nil))
		}
		addAcknowledgement := func(at time.Duration, number int) {
			tap.addPacket(at*millisecond+shift*5*millisecond, toClient, 1, uint32(10*number+10), nil)
		}
		addSegment(0, 0)
		addAcknowledgement(90, 0)
		addSegment(1000, 1)
		addSegment(1200, 2)
		addSegment(1300, 1)
		addSegment(1900, 1)
		addAcknowledgement(1990, 1)
		addSegment(1991, 2)
		addAcknowledgement(2081, 2)
		if ids := listCallIDs(tap.decodeAll()); !slices.Equal(ids, []int{0, 1, 2}) {
			t.Errorf("shift %d: the messages are %v, expected each once", shift, ids)
		}
	}
}

func TestWindowProbeDoesNotDateTheMessageThatItStarts(t *testing.T) {
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 1)
	s.openConnection()
	for range 3 {
		s.advanceTime(400 * millisecond)
		s.sendAgain(toServer, packet.ACK, "G")
		s.sendSegment(toClient, packet.ACK, "")
	}
	s.advanceTime(time.Second)
	s.window = 1000
	s.sendSegment(toClient, packet.ACK, "")
	s.sendCall(1)
	if events, sent := tap.decodeAll().Events, tap.frames[len(tap.frames)-2].Time; len(events) != 1 || events[0].Time != sent {
		t.Errorf("the events are %+v, expected one at %d", events, sent)
	}
}
