package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestFailureReplyWhoseEndEveryTapMissedIsSelected(t *testing.T) {
	for replyType, expected := range map[string]string{"ServerError": "complete; PlanJourney 1 (GetTrain 1 (?), Ok)", "Ok": "complete"} {
		for _, headerTaps := range []Taps{BothTaps, SenderTap, ReceiverTap} {
			site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
			at, reply := 50100*millisecond, Message{Type: replyType, CallID: 1}
			outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
			inner.Send(at, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			inner.SendPart(at+millisecond, Server, reply, 0, 17, headerTaps)
			inner.SendPart(at+2*millisecond, Server, reply, 17, 20, NoTap)
			outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
			byTrain := selectTrain(1)
			byTrain.Failures = true
			for _, filters := range []trace.Query{failures, {Type: "ServerError"}, byTrain} {
				answer := explainWithDeltas(t, site, 50*second, 51*second, filters)
				checkAnswer(t, answer, expected)
				if len(answer.Traces) > 0 && answer.Traces[0].Gaps[0].FailureType != replyType {
					t.Errorf("the gaps are %+v, expected the failure type %s", answer.Traces[0].Gaps, replyType)
				}
			}
			checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{Type: "Alarm"}), "complete")
		}
	}
}

func TestIncompleteFailureWithoutAnObservedStepMakesTheAnswerPartial(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	inner.SendPart(50100*millisecond, Client, Message{Type: "Alarm"}, 0, 17, BothTaps)
	inner.SendPart(50101*millisecond, Client, Message{Type: "Alarm"}, 17, 20, NoTap)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "partial not_captured")
	checkAnswer(t, explainWithDeltas(t, site, 50150*millisecond, 51*second, failures), "complete")
}

func TestFieldFilterThatAnIncompleteFailureMayMatchMakesTheAnswerPartial(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	inner.SendPart(50100*millisecond, Client, Message{Type: "Alarm", Train: 5}, 0, 17, BothTaps)
	inner.SendPart(50101*millisecond, Client, Message{Type: "Alarm", Train: 5}, 17, 20, NoTap)
	filters := selectTrain(5)
	filters.Failures = true
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, filters), "partial not_captured")
}

func TestFailureOfWhichEachTapHoldsOnePartIsSelected(t *testing.T) {
	for _, taps := range [][2]Taps{{SenderTap, ReceiverTap}, {ReceiverTap, SenderTap}, {BothTaps, SenderTap}, {ReceiverTap, BothTaps}} {
		for _, failureType := range []string{"ServerError", "Alarm"} {
			for _, skew := range []time.Duration{0, 100 * millisecond} {
				site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
				site.Offsets[Timetable] = skew
				failure := Message{Type: failureType, CallID: 1}
				if failureType == "ServerError" {
					inner.Send(50100*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
				}
				inner.SendPart(50102*millisecond, Server, failure, 0, 17, taps[0])
				inner.SendPart(50402*millisecond, Server, failure, 17, 20, taps[1])
				for _, filters := range []trace.Query{failures, {Type: failureType}, {}} {
					answer := explainWithDeltas(t, site, 50*second, 51*second, filters)
					if skew == 0 && answer.Status != trace.Complete || len(answer.Traces) != 1 || !findStep(answer, failureType).Failure {
						t.Errorf("taps %v, skew %s: the answer is %q, expected the trace of %s", taps, skew, DescribeAnswer(answer), failureType)
					}
				}
			}
		}
	}
}
