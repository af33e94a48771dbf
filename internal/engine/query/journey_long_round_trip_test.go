package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The gateway's capture starts after the handshake. Its first call is acknowledged after one round trip, and the timetable hangs.
func TestFirstCapturedWriteOnALongRoundTripIsNoBlock(t *testing.T) {
	t.Parallel()
	const start = 50200 * millisecond
	for _, roundTrip := range []time.Duration{millisecond, 320 * millisecond, 600 * millisecond} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		setCallTimeout(site, 2*second)
		site.RemoveRange(Gateway, -time.Hour, 48*second, timeline.NotCaptured)
		outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
		inner.SendUnacknowledged(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.SendControl(start+GatewayDelay+roundTrip, Server, packet.ACK)
		outer.Send(start+2*second+2*GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
		call := findStep(site.Explain(50*second, 51*second, selectTrain(1)), "GetTrain")
		if call.Outcome == "" || call.Blocked != nil && call.Blocked.Reason != trace.Unresponsive && call.Blocked.Reason != trace.Stalled {
			t.Errorf("with a round trip of %v the outcome is %q and the block %+v, expected a failure without a blocked flow", roundTrip, call.Outcome, call.Blocked)
		}
	}
}
