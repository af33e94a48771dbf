package decode

import (
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
)

// Each request confirms the previous response, whose number is above that of the rejected command.
func TestRepeatedlyRejectedTelegramHasTheNumberOfItsLastTransmission(t *testing.T) {
	const command, roundCount = 1, 5
	tap := newServerTap(t, rastaPort)
	tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, heartbeatPDU, 1, 99))
	tap.addPacket(millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 2, 99, command))
	for round := range uint32(roundCount) {
		at := time.Duration(round)*300*millisecond + 20*millisecond
		tap.addPacket(at, flow.Inbound, 0, 0, encodePDU(flow.Inbound, retransmissionRequestPDU, 100+round, 1+2*round))
		tap.addPacket(at+millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, retransmissionResponsePDU, 3+2*round, 100+round))
		tap.addPacket(at+2*millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, retransmittedDataPDU, 4+2*round, 100+round, command))
	}
	tap.addPacket(2*time.Second, flow.Inbound, 0, 0, encodePDU(flow.Inbound, heartbeatPDU, 100+roundCount, 2+2*roundCount))
	if events := tap.decodeAll().Events; len(events) != 1 || events[0].ID.Sequence != 2+2*roundCount {
		t.Errorf("events are %+v, expected one with the sequence number %d", events, 2+2*roundCount)
	}
}
