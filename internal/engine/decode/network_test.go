package decode

import (
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
)

// TestDatagramFlowsOfTwoVLANsStaySeparate sends one flow on VLAN 10, and another with equal addresses and ports on
// VLANs 20 and 30. The tap misses the first copy of some datagrams of that one, and one datagram of each flow.
func TestDatagramFlowsOfTwoVLANsStaySeparate(t *testing.T) {
	const datagramCount, lostIndex = 40, 17
	for _, otherStart := range []int{100, 103, 90, 600, 3000} {
		tap := newServerTap(t, unframedPort)
		for index := range datagramCount {
			now := time.Duration(index) * 30 * millisecond
			send := func(vlan uint16, number int, body string) {
				now += 10 * time.Microsecond
				tap.vlan = vlan
				tap.addPacket(now, flow.Inbound, 0, 0, encodeReport(number, []byte(body)))
			}
			if index != lostIndex {
				send(10, 100+index, "a")
			}
			if index != lostIndex+9 && index%3 != 1 {
				send(20, otherStart+index, "b")
			}
			if index != lostIndex+9 {
				send(30, otherStart+index, "b")
			}
		}
		result := tap.decodeAll()
		if len(result.Events) != 2*(datagramCount-1) || len(result.Holes) != 2 {
			t.Fatalf("start %d: %d events and the holes %+v, expected %d and 2 holes",
				otherStart, len(result.Events), result.Holes, 2*(datagramCount-1))
		}
		for index, expected := range []int{100 + lostIndex, otherStart + lostIndex + 9} {
			if hole := result.Holes[index]; int(hole.Start/hole.Unit) != expected || hole.GetLength() != 1 {
				t.Errorf("start %d: hole %d is %+v, expected only number %d", otherStart, index, hole, expected)
			}
		}
	}
}
