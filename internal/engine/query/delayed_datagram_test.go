package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestDelayedDatagramIsOneStepWithoutAGap(t *testing.T) {
	for _, delay := range []time.Duration{400 * millisecond, 800 * millisecond} {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		journeys := listJourneys(100, 50*millisecond, 2*millisecond)
		AddJourneys(outer, inner, journeys[:40]...)
		const at = 52 * second
		reply := Message{Type: "Ok", CallID: 999, Train: 999}
		lateOuter := site.Connect(45*second, Gateway)
		lateOuter.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
		inner.Send(at, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, BothTaps)
		inner.Transmit(at+2*millisecond, Server, reply, SenderTap)
		inner.Send(at+2*millisecond+delay, Server, reply, ReceiverTap)
		lateOuter.Send(at+2*millisecond+delay+GatewayDelay, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
		AddJourneys(outer, inner, journeys[40:]...)
		checkAnswer(t, site.Explain(50*second, 56*second, selectTrain(999)), "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)")
	}
}

func TestOvertakenDatagramWithAWideSequenceIsOneStepOrNamed(t *testing.T) {
	for _, delay := range []time.Duration{1200 * millisecond, 1450 * millisecond, 1900 * millisecond, 3 * second} {
		site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
		sequence := &site.Model.Protocol.Protocols[0].Header.Sequence
		sequence.Offset, sequence.Size = 12, 4
		inner := site.Connect(45*second, Timetable).WithSequence(5)
		for train := range 100 {
			latency := Transit
			if train == 20 {
				latency = delay
			}
			inner.SendWithLatency(50*second+time.Duration(train)*50*millisecond, latency, Client, Message{Type: "Alarm", Train: train})
		}
		answer := explainWithDeltas(t, site, 50*second, 56*second, selectTrain(20))
		if delay <= 1500*millisecond {
			checkAnswer(t, answer, "complete; Alarm 20")
			continue
		}
		if answer.Status != trace.Partial || !strings.Contains(answer.Missing[0].Detail, "delayed") {
			t.Errorf("after %s the answer is %q, expected a partial one that names the delay", delay, DescribeAnswer(answer))
		}
		checkAnswer(t, answer, "partial not_understood; Alarm 20 unknown capture_loss@app-2; Alarm 20") // the bound of the known issue
		testutil.ExpectFailure(t, "overtaken-packet", func(t testing.TB) { checkAnswer(t, answer, "complete; Alarm 20") })
	}
}

// The absent range of the sender lies within the radius of the late copy's lookup.
func TestLongDelayedDatagramNearAbsentCoverageIsNoError(t *testing.T) {
	for _, delay := range []time.Duration{1800 * millisecond, 1950 * millisecond} {
		site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
		sequence := &site.Model.Protocol.Protocols[0].Header.Sequence
		sequence.Offset, sequence.Size = 12, 4
		inner := site.Connect(45*second, Timetable).WithSequence(5)
		for train := range 100 {
			latency := Transit
			if train == 20 {
				latency = delay
			}
			inner.SendWithLatency(50*second+time.Duration(train)*50*millisecond, latency, Client, Message{Type: "Alarm", Train: train})
		}
		site.RemoveRange(Gateway, 0, 50890*millisecond, timeline.NotCaptured)
		answer := site.Explain(50890*millisecond, 56*second, selectTrain(20))
		if !slices.ContainsFunc(answer.Missing, func(absent trace.Missing) bool { return strings.Contains(absent.Detail, "delayed") }) {
			t.Errorf("after %s the missing ranges are %v, expected one for the delayed datagram", delay, answer.Missing)
		}
	}
}
