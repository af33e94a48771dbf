package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

const requestHead = "GET /journeys/1 HTTP/1.1\r\nContent-Length: 2\r\n\r\n{"

// newUploadSite returns a site whose request ends bodyDelay after its header, and whose gateway starts startDelay after that header.
func newUploadSite(t testing.TB, at, bodyDelay, startDelay time.Duration) *Site {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.SendBytes(at, Client, []byte(requestHead), BothTaps)
	outer.SendBytes(at+bodyDelay, Client, []byte("}"), BothTaps)
	inner.Send(at+startDelay+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.Send(at+bodyDelay+2500*time.Microsecond, Server, Message{Type: "ServerError"}, BothTaps)
	outer.Send(at+bodyDelay+3*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
	return site
}

func TestHandlerStartsAtTheHeaderOrAtTheEndOfTheBody(t *testing.T) {
	const expected = "complete; PlanJourney 1 (GetTrain 1 (ServerError), ServerError)"
	for _, at := range []time.Duration{50010 * millisecond, 50240 * millisecond} {
		for _, bodyDelay := range []time.Duration{20 * millisecond, 50 * millisecond, 210 * millisecond} {
			for _, startDelay := range []time.Duration{0, bodyDelay} {
				checkAnswer(t, explainWithDeltas(t, newUploadSite(t, at, bodyDelay, startDelay), 50*second, 51*second, failures), expected)
			}
		}
	}
	checkAnswer(t, newUploadSite(t, 50*second, second, 0).Explain(50*second, 52*second, failures), expected)
	answer := newUploadSite(t, 50*second, second, second).Explain(50*second, 52*second, failures)
	testutil.ExpectFailure(t, "slow-upload", func(t testing.TB) { checkAnswer(t, answer, expected) })
}

func TestReceiverThatAwaitsABodyHasNotStalled(t *testing.T) {
	for rest, expectedCount := range map[string]int{"": 0, "}": 1} {
		site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
		outer.SendBytes(50010*millisecond, Client, []byte(requestHead+rest), BothTaps)
		step := findStep(explainWithDeltas(t, site, 50*second, 51*second, failures), "PlanJourney")
		if step.Outcome != trace.Unanswered || len(step.Links) != expectedCount {
			t.Errorf("with the rest %q the outcome is %q with the links %+v, expected %d stalls", rest, step.Outcome, step.Links, expectedCount)
		}
	}
}
