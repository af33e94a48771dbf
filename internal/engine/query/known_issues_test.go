package query_test

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestOnlyDatagramOfARestartedSenderIsAStepOrNamed(t *testing.T) {
	explainRestart := func(firstNumber uint32) *trace.Answer {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		sendAlarms(inner.WithSequence(firstNumber), 50*second, BothTaps, 0)
		sendAlarms(inner.WithSequence(firstNumber), 50400*millisecond, BothTaps, 0)
		return site.Explain(49*second, 56*second, trace.Query{})
	}
	checkRestart := func(t testing.TB, answer *trace.Answer) {
		if answer.Status == trace.Complete {
			checkAnswer(t, answer, "complete; Alarm 0; Alarm 0")
		}
	}
	checkRestart(t, explainRestart(1))
	answer := explainRestart(77)
	testutil.ExpectFailure(t, "udp-restart", func(t testing.TB) { checkRestart(t, answer) })
}

// The call for train 0 hangs, and the captures have arrived until 12 s later.
func TestLiveAnswerIsCompleteTenSecondsAfterACallThatHangs(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	outer.Send(50*second, Client, Message{Type: "PlanJourney"}, BothTaps)
	inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain"}, BothTaps)
	checkStatus(t, site.Explain(50*second, 51*second, trace.Query{}), "complete")
	for _, host := range []Host{Gateway, Timetable} {
		site.RemoveRange(host, 62*second, 100*second, timeline.NotFlushed)
	}
	answer := site.Explain(50*second, 51*second, trace.Query{})
	testutil.ExpectFailure(t, "awaited-reply", func(t testing.TB) { checkStatus(t, answer, "complete") })
}
