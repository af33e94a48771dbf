package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	. "kilntrace/internal/sim/journeytest"
)

// Without an earlier round trip, the captures cannot tell the latency of the alarm from skew.
func TestLatencyOfAOneWayMessageIsNoClockOffset(t *testing.T) {
	for _, test := range []struct {
		latency, skew, maxUncertainty time.Duration
		hasRoundTrip                  bool
	}{
		{200 * millisecond, 0, 220 * millisecond, true},
		{30 * millisecond, 1500 * millisecond, 50 * millisecond, true},
		{30 * millisecond, -1500 * millisecond, 50 * millisecond, true},
		{Transit, 1500 * millisecond, millisecond, true},
		{200 * millisecond, 0, 220 * millisecond, false},
	} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		site.Offsets[Timetable] = test.skew
		for index := 0; index < 8 && test.hasRoundTrip; index++ {
			arrival := inner.SendWithLatency(46*second+time.Duration(index)*500*millisecond, test.latency, Client, Message{Type: "GetTrain", CallID: index})
			inner.SendWithLatency(arrival+2*millisecond, test.latency, Server, Message{Type: "Ok", CallID: index})
		}
		inner.SendWithLatency(51*second, test.latency, Client, Message{Type: "Alarm", Train: 7})
		for _, host := range []Host{Gateway, Timetable} {
			request := selectTrain(7)
			request.Host = host.String()
			answer := explainWithDeltas(t, site, 49*second, 53*second, request)
			checkAnswer(t, answer, "complete; Alarm 7")
			clocks := answer.Traces[0].Clocks
			deviation, uncertainty := time.Duration(clocks[0].OffsetNS-clocks[1].OffsetNS)-test.skew, time.Duration(clocks[1].UncertaintyNS)
			if deviation.Abs() > uncertainty+Transit || uncertainty > test.maxUncertainty || test.hasRoundTrip && deviation.Abs() > millisecond {
				t.Errorf("with %+v the offset is wrong by %s, with an uncertainty of %s", test, deviation, uncertainty)
			}
		}
	}
}

// The clock of one host is 1.9 s ahead, and its tap stamps the alarms of 300 ms at the end of that time.
func TestSkewThatPassesTheLimitBrieflyDoublesNoMessage(t *testing.T) {
	for stalledHost, expected := range map[Host]timeline.Reason{Gateway: timeline.ClockSkew, Timetable: timeline.NotUnderstood} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		for _, journey := range listJourneys(200, 50*millisecond, 0) {
			site.Offsets[stalledHost] = 1900 * millisecond
			if journey.Train >= 100 && journey.Train < 106 {
				site.Offsets[stalledHost] += time.Duration(106-journey.Train) * 49 * millisecond
			}
			inner.Send(journey.Time, Client, Message{Type: "Alarm", Train: journey.Train}, BothTaps)
		}
		checkAnswer(t, site.Explain(50*second, 62*second, selectTrain(40)), "complete; Alarm 40")
		answer := site.Explain(50*second, 62*second, selectTrain(100))
		if len(answer.Missing) == 0 || answer.Missing[0].Reason != string(expected) {
			t.Errorf("with a stall at %s the answer is %q, expected it to name %s", stalledHost, DescribeAnswer(answer), expected)
		}
	}
}

// The clock of Gateway steps forward by 20 ms after it has received the reply of Timetable. Their next exchange shows the step.
func TestClockStepWithinATraceLengthensNoTime(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	const start = 50010 * millisecond
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.Send(start+GatewayDelay+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	site.Offsets[Gateway] = 20 * millisecond
	outer.Send(start+3*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	AddJourneys(outer, inner, Journey{Time: start + 4*millisecond, ServiceTime: 2 * millisecond, Train: 2})
	found := site.Explain(50*second, 51*second, selectTrain(1)).Traces[0]
	duration := time.Duration(found.Steps[len(found.Steps)-1].SendTime - found.Steps[0].ReceiveTime)
	testutil.ExpectFailure(t, "moved-times", func(t testing.TB) {
		if duration > 4*millisecond+time.Duration(found.Clocks[0].UncertaintyNS) {
			t.Errorf("the request lasts %s with the clocks %+v, expected 3 ms", duration, found.Clocks)
		}
	})
}
