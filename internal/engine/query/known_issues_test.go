package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
	. "kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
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

// The agent of the host whose clock is ahead has stopped. It later resumes, and leaves a hole.
func TestCompleteObservationStaysCompleteWhenASkewedAgentResumes(t *testing.T) {
	t.Parallel()
	const skewedHost, skew = "ctl-001", 1900 * millisecond
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "full", Seed: 1, HostRate: 300, HostCount: 6, ProfileMessages: 20_000})
	span := getSpan(t, w)
	covered := timeline.Range{Start: span.Start - int64(500*millisecond), End: span.End + int64(skew)}
	site := generatedSite{Workload: w, source: idleSource{workloadtest.ShiftClocks(w.Captures, []string{skewedHost}, int64(skew)), covered}, span: span}
	observeWithout := func(start, end time.Duration) []*wire.Observation {
		absent := timeline.Range{Start: span.Start + int64(start), End: span.Start + int64(end)}
		return site.observeAll(t, []timeline.Missing{{Host: skewedHost, Range: absent, Reason: timeline.NotFlushed}})
	}
	stopped, resumed := observeWithout(880*millisecond, time.Hour), observeWithout(1095*millisecond, 1405*millisecond)
	testutil.ExpectFailure(t, "skewed-hole", func(t testing.TB) {
		for index, earlier := range stopped {
			if len(earlier.Missing) == 0 && len(resumed[index].Missing) > 0 {
				t.Fatalf("a complete observation later lacks %v", resumed[index].Missing)
			}
		}
	})
}
