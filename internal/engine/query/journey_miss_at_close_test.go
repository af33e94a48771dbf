package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestResetInTheSendersTapProvesTheDeliveryOfALateReply(t *testing.T) {
	checkMissedLateReply(t, false)
	checkMissedLateReply(t, true)
}

func checkMissedLateReply(t *testing.T, hasFIN bool) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(50*second, Client, Message{Type: "PlanJourney", Train: 9}, BothTaps)
	inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain", Train: 9}, BothTaps)
	inner.SendControl(51*second, Client, packet.FIN|packet.ACK)
	outer.Send(51001*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
	site.Misses = func(_ Host, at time.Duration) bool { return at != 51600*millisecond }
	inner.Send(51600*millisecond, Server, Message{Type: "Ok"}, SenderTap) // without its acknowledgement
	site.Misses = nil
	if hasFIN {
		inner.SendControl(51600*millisecond+Transit, Server, packet.FIN|packet.ACK)
		inner.SendControl(51600*millisecond+3*Transit, Client, packet.RST)
	}
	inner.TransmitControl(51600*millisecond+2*Transit, Client, packet.RST, ReceiverTap)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(9)),
		"complete; PlanJourney 9 (GetTrain 9 timeout (Ok capture_loss@app-1), ServerError)")
}

func TestMissedReplyToAnotherCallChangesNoOutcomeOfAClose(t *testing.T) {
	const closeTime = 52300 * millisecond
	for failureTime, expected := range map[time.Duration]string{closeTime + GatewayDelay: trace.Aborted, 52 * second: trace.Timeout} {
		for _, taps := range []Taps{BothTaps, SenderTap, ReceiverTap} {
			site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
			outer.Send(51*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
			inner.Send(51*second+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			AddJourneys(outer, inner, Journey{Time: 51100 * millisecond, ServiceTime: 2 * millisecond, Train: 2, Taps: [4]Taps{2: taps}})
			inner.SendControl(closeTime, Server, packet.FIN|packet.ACK)
			outer.Send(failureTime, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
			if step := findStep(explainWithDeltas(t, site, 51*second, 52*second, selectTrain(1)), "GetTrain"); step.Outcome != expected {
				t.Errorf("with the taps %d the outcome is %q, expected %q", taps, step.Outcome, expected)
			}
		}
	}
}

func TestBurstAfterTheCalleesFINHoldsNoReply(t *testing.T) {
	const closeTime = 50220 * millisecond
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	closed := site.Connect(45*second, Gateway)
	closed.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 9}, BothTaps)
	closed.SendControl(closeTime, Client, packet.FIN|packet.ACK)
	closed.SendControl(closeTime+2*Transit, Server, packet.FIN|packet.ACK)
	closed.SendControl(closeTime+4*Transit, Client, packet.ACK)
	AddJourneys(outer, inner, Journey{Time: closeTime, ServiceTime: 2 * millisecond, Train: 1, Taps: [4]Taps{2: SenderTap}})
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; PlanJourney 9 unanswered")
}

func TestFailureOfUnknownDeliveryIsNoCertainCauseOfAMuchLaterOne(t *testing.T) {
	for delay, isCertain := range map[time.Duration]bool{GatewayDelay: true, second: false} {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
		inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.Send(50003*millisecond, Server, Message{Type: "ServerError", CallID: 1}, SenderTap)
		outer.Send(50003*millisecond+delay, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
		answer := site.Explain(50*second, 52*second, selectTrain(1))
		if cause := answer.Traces[0].Cause; cause.Confidence >= trace.Confident != isCertain {
			t.Errorf("after %s, %q has a cause of confidence %v", delay, DescribeAnswer(answer), cause.Confidence)
		}
	}
}

func TestRefusalThatTheCallersTapMissedStaysInItsTrace(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(20, 50*millisecond, 2*millisecond)...)
	outer.Send(51100*millisecond, Client, Message{Type: "PlanJourney", Train: 99}, BothTaps)
	site.Misses = func(host Host, _ time.Duration) bool { return host == Gateway }
	site.RefuseConnection(51100*millisecond+GatewayDelay, Timetable)
	site.Misses = nil
	outer.Send(51100*millisecond+2*GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
	answer := explainWithDeltas(t, site, 51*second, 52*second, selectTrain(99))
	if findStep(answer, "GetTrain").Outcome != trace.ConnectionRefused || len(answer.Traces[0].Gaps) != 1 {
		t.Errorf("the answer is %q, expected a refused call with one gap", DescribeAnswer(answer))
	}
}
