package hostlog

import (
	"math"
	"testing"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
)

func TestSightingOfAMessageInAStream(t *testing.T) {
	const initialSequence = math.MaxUint32 - 24 // the stream wraps inside the message, which is bytes 20 to 39
	type segment struct {
		position, size uint32
		dropped        bool
	}
	for name, test := range map[string]struct {
		segments []segment // at the times 1, 2, ...
		expected Sighting
	}{
		"coalesced":          {[]segment{{0, 60, false}}, Sighting{1, 1, true}},
		"split, reordered":   {[]segment{{30, 10, false}, {20, 10, false}}, Sighting{1, 2, true}},
		"dropped":            {[]segment{{0, 20, false}, {20, 20, true}, {40, 20, false}}, Sighting{}},
		"middle dropped":     {[]segment{{20, 5, false}, {25, 5, true}, {30, 10, false}}, Sighting{1, 3, false}},
		"only retransmitted": {[]segment{{20, 20, true}, {40, 20, false}, {20, 40, false}}, Sighting{3, 3, true}},
	} {
		system := &app.System{Hosts: make([]app.Host, 2), Components: []app.Component{{Host: 0}, {Host: 1}}}
		log := NewLog(system, 0)
		flow := packet.Flow{Protocol: packet.TCP}
		log.AddPacket(&packet.Packet{Flow: flow, Sequence: initialSequence, Flags: packet.SYN}, 0, true)
		log.AddEvent(Event{Message: &app.Message{Type: &app.MessageType{}, To: 1}, Key: Key{flow, 20}, Size: 20})
		for i, sent := range test.segments {
			log.AddPacket(&packet.Packet{
				Flow:     flow,
				Sequence: initialSequence + 1 + sent.position,
				Payload:  make([]byte, sent.size),
			}, int64(i+1), sent.dropped)
		}
		records := log.ListFragments(FragmentRequest{AbsoluteKeys: []Key{{flow, initialSequence + 21}}})
		if len(records) != 1 || records[0].Sighting != test.expected || records[0].Sequence != initialSequence+21 {
			t.Errorf("%s: expected one record with %+v, got %+v", name, test.expected, records)
		}
	}
}

func TestTapHoldsAMessageThatTheProcessNeverRead(t *testing.T) {
	log := NewLog(&app.System{}, 0)
	flow := packet.Flow{Protocol: packet.TCP}
	log.AddPacket(&packet.Packet{Flow: flow, Sequence: 99, Flags: packet.SYN}, 1, false)
	log.AddPacket(&packet.Packet{Flow: flow, Sequence: 100, Payload: make([]byte, 40)}, 2, false)
	records := log.ListFragments(FragmentRequest{Keys: []SizedKey{{Key{flow, 20}, 20}}})
	if len(records) != 1 || records[0].Index != 0 || records[0].Sighting != (Sighting{2, 2, true}) || records[0].Sequence != 120 {
		t.Errorf("expected one record of the tap, got %+v", records)
	}
}
