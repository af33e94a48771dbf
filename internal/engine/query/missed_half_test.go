package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// Each connection of desk numbers its calls from 1, and the call on the second lies in time that gateway has not captured.
func TestReplyWhoseCallIsUncapturedTakesNoCallOfAnotherConnection(t *testing.T) {
	t.Parallel()
	site, first, _ := newJourneySite(t, BinaryTCP, 2*millisecond)
	first.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	other := site.Connect(50020*millisecond, Gateway)
	other.Send(50021*millisecond, Client, Message{Type: "PlanJourney", CallID: 1, Train: 2}, BothTaps)
	other.Send(50600*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	first.Send(51400*millisecond, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
	site.RemoveRange(Gateway, 50019*millisecond, 50025*millisecond, timeline.NotCaptured)
	if actual, expected := DescribeTrace(&site.Explain(50*second, 50010*millisecond, trace.Query{}).Traces[0]), "PlanJourney 1 (ServerError)"; actual != expected {
		t.Errorf("the trace is %q, expected %q", actual, expected)
	}
}

func TestICMPErrorThatQuotesAMissedCallEndsNoOther(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	missed := Message{Type: "GetTrain", CallID: 2, Train: 2}
	inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.RejectNext(50002*millisecond, missed)
	inner.Send(50001*millisecond, Client, missed, NoTap)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(1)), "complete; GetTrain 1 unanswered")
}

// Both taps of the hung call lose packets of other flows right after it, but the numbers of the replies continue.
func TestBurstThatLeavesNoHoleAmongTheRepliesHoldsNone(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	for index, at := range []time.Duration{49 * second, 50 * second, 51 * second} {
		inner.Send(at, Client, Message{Type: "GetTrain", CallID: index, Train: index}, BothTaps)
		if index != 1 {
			inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: index}, BothTaps)
		}
	}
	other := site.Connect(45*second, Timetable)
	for index, taps := range []Taps{BothTaps, NoTap, BothTaps} {
		other.Send(50*second+time.Duration(index+1)*millisecond, Server, Message{Type: "Alarm", Train: 10 + index}, taps)
	}
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(1)), "complete; GetTrain 1 unanswered")
}

// The network loses a reply. An acknowledgement after an idle time shows its sequence numbers before its retransmission arrives.
func TestReplyThatItsCallerStillLacksIsNoLossOfTheTaps(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	reply := Message{Type: "Ok", CallID: 1}
	inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	caller, callee := *inner, *inner
	callee.SendUnacknowledged(50002*millisecond, Server, reply, SenderTap)
	caller.SendControl(52900*millisecond, Client, packet.ACK)
	callee.SendControl(52901*millisecond, Server, packet.ACK)
	inner.Send(53400*millisecond, Server, reply, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, trace.Query{}), "complete; GetTrain 1 (Ok)")
}
