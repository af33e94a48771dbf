package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The reply comes 2 s after the request has become readable, so it does not lead the solver to that request.
func TestRequestThatBecomesReadableSecondsLaterKeepsItsCall(t *testing.T) {
	const at, serviceTime = 52020 * millisecond, 2 * second
	for _, delay := range []time.Duration{600 * millisecond, 3 * second, 12 * second} {
		for _, isBehindHole := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, isBehindHole), func(t *testing.T) {
				site, outer, inner := newJourneySite(t, BinaryTCP, serviceTime)
				AddJourneys(outer, inner, Journey{Time: 47 * second, ServiceTime: serviceTime})
				request, end := Message{Type: "PlanJourney", CallID: 99, Train: 99}, at+delay
				if isBehindHole { // the network drops an earlier message, which is retransmitted at end
					retransmitting, earlier := *outer, Message{Type: "Undescribed"}
					site.Misses = func(Host, time.Duration) bool { return true }
					outer.Send(at-millisecond, Client, earlier, NoTap)
					site.Misses = func(_ Host, time time.Duration) bool { return time > at+Transit }
					outer.Send(at, Client, request, BothTaps)
					site.Misses = nil
					retransmitting.SendControl(at+2*Transit, Server, packet.ACK)
					retransmitting.Transmit(end, Client, earlier, BothTaps)
					outer.SendControl(end+2*Transit, Server, packet.ACK)
				} else {
					outer.SendPart(at, Client, request, 0, 17, BothTaps)
					outer.SendPart(end, Client, request, 17, 20, BothTaps)
				}
				inner.Send(end+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 99, Train: 99}, BothTaps)
				inner.Send(end+GatewayDelay+serviceTime, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
				outer.Send(end+2*GatewayDelay+serviceTime, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
				checkAnswer(t, explainWithDeltas(t, site, 52*second, end+second, selectTrain(99)), "complete; PlanJourney 99 (GetTrain 99 (Ok), Ok)")
			})
		}
	}
}
