package stitch

import (
	"testing"

	"kilntrace/internal/model/wire"
)

// TestProbeRejectsAnotherDatagramWithItsID stands for two VLANs whose flows have equal addresses and sequence numbers.
func TestProbeRejectsAnotherDatagramWithItsID(t *testing.T) {
	sent := wire.Event{Message: wire.Message{
		ID:     wire.ID{Flow: wire.Flow{Transport: wire.UDP}, Sequence: 7},
		From:   1,
		To:     2,
		Type:   3,
		CallID: 4,
	}}
	probe := NewProbe(0, &sent)
	others := []wire.Event{sent, sent, sent, sent}
	others[0].From = 5
	others[1].To = 5
	others[2].Type = 5
	others[3].CallID = 5
	for index := range others {
		if probe.Accepts(&others[index]) {
			t.Errorf("the probe for %+v accepts %+v", sent.Message, others[index].Message)
		}
	}
	sent.Origin = wire.Recovered
	if !probe.Accepts(&sent) {
		t.Error("the probe rejects the recovered copy of its datagram")
	}
}
