package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestDatagramThatDiffersBetweenTheTapsIsOneMessage(t *testing.T) {
	const (
		payloadOffset = 42
		whole         = "complete; PlanJourney 15 (GetTrain 15 (Ok), Ok)"
	)
	for name, test := range map[string]struct {
		offset   int
		isInAll  bool // as for a hop count that a middlebox changes
		expected string
	}{
		"a bit of a field":       {19, false, "partial not_understood"}, // no checksum tells which tap is right
		"a byte of every packet": {12, true, whole},
		"a bit of the call id":   {11, false, "partial not_understood"},
		"a bit of the sequence":  {15, false, "partial not_understood"},
		"a bit of the type":      {3, false, "partial not_understood"},
	} {
		for _, isReply := range []bool{false, true} {
			site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
			journeys := listJourneys(30, 50*millisecond, 2*millisecond)
			receiver, arrival := Timetable, journeys[15].Time+GatewayDelay+Transit
			if isReply {
				receiver, arrival = Gateway, arrival+2*millisecond
			}
			site.Alter = func(host Host, at time.Duration, frame []byte) {
				if host == receiver && (at == arrival || test.isInAll) {
					frame[payloadOffset+test.offset] ^= 1
				}
			}
			AddJourneys(outer, inner, journeys...)
			actual := DescribeAnswer(site.Explain(arrival-10*millisecond, arrival+10*millisecond, trace.Query{}))
			expected := test.expected
			if isReply && test.offset == 19 { // a reply has no field there
				expected = whole
			}
			if actual != expected && (expected == whole || !strings.HasPrefix(actual, expected)) {
				t.Errorf("%s at %s: the answer is %q, expected %q", name, receiver, actual, expected)
			}
		}
	}
}

func TestSlowDatagramCallThatItsReceiversTapMissedKeepsItsTrace(t *testing.T) {
	for serviceTime, expected := range map[time.Duration]string{
		900 * millisecond: "complete; PlanJourney 15 (GetTrain 15 capture_loss@app-2 (Ok), Ok)",
		3 * second:        "complete; PlanJourney 15 (GetTrain 15 capture_loss@app-2 (Ok), Ok)",
		time.Hour:         "complete; PlanJourney 15 unanswered (GetTrain 15 unanswered not_delivered network_loss@app-2)",
	} {
		site, outer, inner := newJourneySite(t, BinaryUDP, 900*millisecond)
		journeys := listJourneys(60, 100*millisecond, 900*millisecond)
		journeys[15].ServiceTime, journeys[15].Taps[1] = serviceTime, SenderTap
		AddJourneys(outer, inner, journeys...)
		answer := explainWithDeltas(t, site, 50*second, 56*second, selectTrain(15))
		checkAnswer(t, answer, expected)
		if gap := answer.Traces[0].Gaps[0]; !NewRange(51500*millisecond, 51540*millisecond).Contains(int64(gap.Start)) {
			t.Errorf("after %s: the gap starts at %s, expected the time of the call", serviceTime, gap.Start)
		}
	}
}

func TestHangingHandlerOfADatagramCallThatItsTapMissedKeepsItsTrace(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 900*millisecond)
	site.CaptureOffice()
	journeys := listJourneys(60, 100*millisecond, 900*millisecond)
	journeys[15].ServiceTime, journeys[15].Taps[0] = time.Hour, SenderTap
	AddJourneys(outer, inner, journeys...)
	checkAnswer(t, site.Explain(50*second, 56*second, selectTrain(15)),
		"complete; PlanJourney 15 unanswered capture_loss@app-1 (GetTrain 15 unanswered)")
}

// The error of the call at 52 s arrives in the next tile.
func TestICMPErrorEndsADatagramCall(t *testing.T) {
	for _, at := range []time.Duration{52*second - 60*time.Microsecond, 52100 * millisecond} {
		for _, taps := range []Taps{BothTaps, SenderTap} {
			site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
			AddJourneys(outer, inner, listJourneys(10, 100*millisecond, 2*millisecond)...)
			outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 99, Train: 99}, BothTaps)
			inner.Send(at, Client, Message{Type: "GetTrain", CallID: 99, Train: 99}, taps)
			inner.Reject(at + 2*Transit)
			outer.Send(at+GatewayDelay, Server, Message{Type: "ServerError", CallID: 99}, BothTaps)
			answer := explainWithDeltas(t, site, 51*second, 53*second, failures)
			checkAnswer(t, answer, "complete; PlanJourney 99 (GetTrain 99 host_unreachable"+
				map[Taps]string{SenderTap: " not_delivered network_loss@app-2"}[taps]+", ServerError)")
			if cause := answer.Traces[0].Cause; cause.Step != findStep(answer, "GetTrain").ID || findStep(answer, "ServerError").Cause != cause.Step {
				t.Errorf("the cause is %+v, expected the call", cause)
			}
		}
	}
}

func TestRepeatedReplyProvesNoLostCall(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryUDP, BinaryTCP}, func(t *testing.T, codec Codec) {
		for _, delay := range []time.Duration{50 * millisecond, 280 * millisecond} {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			journeys := listJourneys(12, 300*millisecond, 2*millisecond)
			AddJourneys(outer, inner, journeys[:6]...)
			inner.Send(journeys[5].Time+delay, Server, Message{Type: "Ok", CallID: 5}, BothTaps)
			AddJourneys(outer, inner, journeys[6:]...)
			checkAnswer(t, explainWithDeltas(t, site, journeys[5].Time, journeys[6].Time, trace.Query{}), "complete; PlanJourney 5 (GetTrain 5 (Ok), Ok); Ok")
		}
	})
}

func TestICMPErrorsEndTheCallsOfABusyFlow(t *testing.T) {
	const microsecond = time.Microsecond
	for name, test := range map[string]struct {
		start, interval time.Duration
		previousLatency time.Duration // of the call 4 ms before start
	}{
		"after an answered call":       {52100 * millisecond, 3 * millisecond, 2 * millisecond},
		"after a call that stays open": {52100 * millisecond, 3 * millisecond, time.Hour},
		"across the end of a tile":     {52249 * millisecond, 3 * millisecond, 2 * millisecond},
		"within one round trip":        {52100 * millisecond, 30 * microsecond, 2 * millisecond},
		"errors in two tiles":          {52249830 * microsecond, 30 * microsecond, 2 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
			previous := Journey{Time: test.start - 4*millisecond, ServiceTime: test.previousLatency, Train: 10}
			AddJourneys(outer, inner, listJourneys(10, 100*millisecond, 2*millisecond)...)
			expectedPrevious := "complete; PlanJourney 10 (GetTrain 10 (Ok), Ok)"
			if test.previousLatency == time.Hour {
				outer.Send(previous.Time, Client, Message{Type: "PlanJourney", CallID: 10, Train: 10}, BothTaps)
				inner.Send(previous.Time+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 10, Train: 10}, BothTaps)
				expectedPrevious = "complete; PlanJourney 10 unanswered (GetTrain 10 unanswered)"
			} else {
				AddJourneys(outer, inner, previous)
			}
			trains := []int{11, 12, 13}
			for index, train := range trains {
				at := test.start + time.Duration(index)*test.interval
				outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: train, Train: train}, BothTaps)
				inner.Send(at, Client, Message{Type: "GetTrain", CallID: train, Train: train}, BothTaps)
				inner.Reject(at + 2*Transit)
				outer.Send(at+GatewayDelay, Server, Message{Type: "ServerError", CallID: train}, BothTaps)
			}
			checkAnswer(t, site.Explain(52*second, 53*second, selectTrain(10)), expectedPrevious)
			for _, train := range trains {
				checkAnswer(t, explainWithDeltas(t, site, 52*second, 53*second, selectTrain(train)),
					fmt.Sprintf("complete; PlanJourney %d (GetTrain %d host_unreachable, ServerError)", train, train))
			}
		})
	}
}

func TestTransientICMPErrorEndsNoCallOfABusyFlow(t *testing.T) {
	for _, serviceTime := range []time.Duration{2 * millisecond, 400 * millisecond} {
		for _, errorTime := range []time.Duration{50600 * millisecond, 50749900 * time.Microsecond} {
			site, outer, inner := newJourneySite(t, BinaryUDP, serviceTime)
			inner.Reject(errorTime)
			AddJourneys(outer, inner, listJourneys(400, 3*millisecond, serviceTime)...)
			checkAnswer(t, site.Explain(50*second, 52*second, failures), "complete")
		}
	}
}

func TestICMPErrorEndsOneCallOfAFlowThatContinues(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(30, 5*millisecond, 2*millisecond)
	at := journeys[15].Time + GatewayDelay
	AddJourneys(outer, inner, journeys[:15]...)
	outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 15, Train: 15}, BothTaps)
	inner.Send(at, Client, Message{Type: "GetTrain", CallID: 15, Train: 15}, BothTaps)
	inner.Reject(at + 2*Transit)
	outer.Send(at+GatewayDelay, Server, Message{Type: "ServerError", CallID: 15}, BothTaps)
	AddJourneys(outer, inner, journeys[16:]...)
	answer := site.Explain(50*second, 51*second, selectTrain(15))
	checkAnswer(t, answer, "complete; PlanJourney 15 (GetTrain 15 host_unreachable, ServerError)")
}

func TestICMPErrorEndsTheCallThatItQuotes(t *testing.T) {
	for _, start := range []time.Duration{52100 * millisecond, 52249500 * time.Microsecond} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		rejected := Message{Type: "GetTrain", CallID: 1, Train: 1}
		inner.RejectNext(start+millisecond, rejected)
		inner.Send(start, Client, rejected, BothTaps)
		inner.Send(start+700*time.Microsecond, Client, Message{Type: "GetTrain", CallID: 2, Train: 2}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 52*second, 53*second, failures), "complete; GetTrain 1 host_unreachable; GetTrain 2 unanswered")
	}
}
