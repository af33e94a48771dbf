package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// The tap lacks call 50, whose reply follows at 53 s. One other exchange precedes that reply.
func TestReplyAfterADowntimeProvesALossOnlyAfterALowerCallID(t *testing.T) {
	for _, test := range []struct {
		downtimeStart time.Duration
		otherCallID   int
		expected      string
	}{
		{50 * second, 51, "partial not_captured; Ok"},
		{50 * second, 49, "partial not_captured; ? (Ok)"},
		{0, 51, "partial not_captured; Ok"},
		{0, 49, "complete; ? (Ok)"},
	} {
		site, outer, _ := newJourneySite(t, BinaryUDP, 2*millisecond)
		site.RemoveRange(Gateway, test.downtimeStart, 50600*millisecond, timeline.NotCaptured)
		outer.Send(52600*millisecond, Client, Message{Type: "PlanJourney", CallID: test.otherCallID}, BothTaps)
		outer.Send(52602*millisecond, Server, Message{Type: "Ok", CallID: test.otherCallID}, BothTaps)
		outer.Send(53*second, Server, Message{Type: "Ok", CallID: 50}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 53*second, 54*second, trace.Query{}), test.expected)
	}
}
