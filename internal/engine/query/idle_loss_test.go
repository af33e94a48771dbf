package query_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The call of train 5 has no captured reply. Its flow has one exchange a second, and the taps miss a later one.
func TestLaterLostExchangeHidesNoUnansweredCall(t *testing.T) {
	const unanswered, answered = "complete; PlanJourney 5 unanswered", "complete; PlanJourney 5 (?)"
	for _, test := range []struct {
		codec        Codec
		lostTrain    int
		hasLostReply bool // to train 5, just before the lost call
		replyTaps    Taps // of the reply to the lost call
		expected     string
	}{
		{BinaryUDP, 15, false, NoTap, unanswered},
		{BinaryUDP, 6, false, NoTap, unanswered},
		{BinaryTCP, 15, false, NoTap, unanswered},
		{BinaryUDP, 15, true, NoTap, answered},
		{BinaryUDP, 6, true, BothTaps, answered},
		{BinaryUDP, 15, true, BothTaps, answered},
		{BinaryTCP, 15, true, NoTap, answered},
		{BinaryTCP, 15, true, BothTaps, answered},
	} {
		site, outer, inner := newJourneySite(t, test.codec, 2*millisecond)
		for _, journey := range listJourneys(20, second, 2*millisecond) {
			switch journey.Train {
			case 5:
				outer.Send(journey.Time, Client, Message{Type: "PlanJourney", CallID: 5, Train: 5}, BothTaps)
				continue
			case test.lostTrain:
				end := journey.Time + GatewayDelay/2
				if test.replyTaps == NoTap {
					end += 5 * millisecond
				}
				site.Misses = func(host Host, at time.Duration) bool { return host == Gateway && at < end }
				if test.hasLostReply {
					outer.Send(journey.Time-millisecond, Server, Message{Type: "Ok", CallID: 5}, NoTap)
				}
			}
			AddJourneys(outer, inner, journey)
		}
		if actual := DescribeAnswer(explainWithDeltas(t, site, 55*second, 56*second, selectTrain(5))); actual != test.expected {
			t.Errorf("%+v: the answer is %q", test, actual)
		}
	}
}

// One burst takes the calls 50 and 51 and the replies to 50 and 52, which leaves one hole of calls and two of replies.
func TestLostCallExplainsOnlyOneLostReply(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(100, 4*millisecond, 2*millisecond)
	journeys[50].Taps = [4]Taps{1: NoTap, 2: NoTap}
	journeys[51].Taps[1] = NoTap
	journeys[52].Taps[2] = NoTap
	AddJourneys(outer, inner, journeys...)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(52)), "complete; PlanJourney 52 (GetTrain 52 (?), Ok)")
}

// desk repeats the refused call 5 with the same id, and the tap misses that datagram.
func TestLostRetryWithTheSameCallIDIsAGap(t *testing.T) {
	for _, test := range []struct {
		replyType    string
		journeyCount int
	}{{"Ok", 10}, {"Ok", 7}, {"ServerError", 10}} {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		journeys := listJourneys(test.journeyCount, second, 2*millisecond)
		journeys[5].IsRefused = true
		AddJourneys(outer, inner, journeys[:6]...)
		at := journeys[6].Time
		outer.Send(at, Client, Message{Type: "PlanJourney", CallID: 5, Train: 5}, NoTap)
		inner.Send(at+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 6, Train: 5}, BothTaps)
		inner.Send(at+GatewayDelay+2*millisecond, Server, Message{Type: test.replyType, CallID: 6}, BothTaps)
		outer.Send(at+3*millisecond, Server, Message{Type: test.replyType, CallID: 5}, BothTaps)
		AddJourneys(outer, inner, journeys[7:]...)
		answer := explainWithDeltas(t, site, at, at+second/2, trace.Query{})
		if len(journeys[7:]) > 0 {
			checkAnswer(t, answer, "complete; ? (GetTrain 5 ("+test.replyType+"), "+test.replyType+")")
			continue
		}
		// Without a later datagram of desk, a repeated reply gives the same captures.
		checkAnswer(t, answer, "complete; GetTrain 5 (Ok); Ok")
		for _, found := range answer.Traces {
			isLossNamed := slices.ContainsFunc(found.PossibleLoss, func(loss trace.PossibleLoss) bool {
				return int64(loss.Start) < NewRange(at, at).Start && NewRange(at, at).Start < int64(loss.End)
			})
			if found.Confidence > 0.5 || !isLossNamed {
				t.Errorf("%s has the confidence %v and the possible loss %v, expected at most 0.5 and the time of the retry",
					DescribeTrace(&found), found.Confidence, found.PossibleLoss)
			}
		}
	}
}

func TestSecondReplyOfAnotherTypeIsNoGap(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(3, 10*second, 2*millisecond)
	AddJourneys(outer, inner, journeys[:2]...)
	at := journeys[1].Time
	inner.Send(at+100*millisecond, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
	AddJourneys(outer, inner, journeys[2])
	checkAnswer(t, explainWithDeltas(t, site, at, at+second, trace.Query{}), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok); ServerError")
}

// gateway has closed its socket, and its tap lacks the late reply. It resets each segment that arrives.
func TestResetOfAFINProvesNoDeliveryOfTheReply(t *testing.T) {
	for _, test := range []struct {
		closeDelay time.Duration // from the reply to the callee's FIN
		resetCount int
		expected   string
	}{
		{millisecond, 1, "Ok not_delivered network_loss@app-1"},
		{40 * millisecond, 1, "Ok not_delivered network_loss@app-1"},
		{millisecond, 2, "Ok capture_loss@app-1"},
	} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		outer.Send(50*second, Client, Message{Type: "PlanJourney", Train: 9}, BothTaps)
		inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain", Train: 9}, BothTaps)
		inner.SendControl(50300*millisecond, Client, packet.FIN|packet.ACK)
		outer.Send(50301*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
		at := 50400 * millisecond
		site.Misses = func(host Host, time time.Duration) bool { return time != at }
		inner.Send(at, Server, Message{Type: "Ok"}, SenderTap) // without its acknowledgement
		site.Misses = nil
		inner.SendControl(at+test.closeDelay, Server, packet.FIN|packet.ACK)
		for index := range test.resetCount {
			inner.SendControl(at+test.closeDelay+time.Duration(index+1)*millisecond, Client, packet.RST)
		}
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(9)),
			"complete; PlanJourney 9 (GetTrain 9 timeout ("+test.expected+"), ServerError)")
	}
}

// Each reply takes 3.3 s. The taps miss the reply to 5 and the call 8, whose own reply they hold.
func TestLostCallOfASlowCalleeExplainsNoLostReply(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryUDP, BinaryTCP}, func(t *testing.T, codec Codec) {
		site, outer, inner := newJourneySite(t, codec, 3300*millisecond)
		site.Misses = func(_ Host, at time.Duration) bool { return at > 58*second && at < 58400*millisecond }
		AddJourneys(outer, inner, listJourneys(20, second, 3300*millisecond)...)
		checkAnswer(t, explainWithDeltas(t, site, 55*second, 56*second, selectTrain(5)), "complete; PlanJourney 5 (GetTrain 5 (?), ?)")
	})
}

func TestReplyToARetransmittedDatagramAwaitsNoLaterCall(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	call, reply := Message{Type: "GetTrain", CallID: 5, Train: 5}, Message{Type: "Ok", CallID: 5}
	inner.Transmit(50*second, Client, call, BothTaps)
	inner.Send(50002*millisecond, Server, reply, BothTaps)
	inner.Send(50100*millisecond, Client, call, BothTaps)
	inner.Send(50102*millisecond, Server, reply, BothTaps)
	site.RemoveRange(Gateway, 55*second, 100*second, timeline.NotFlushed)
	site.RemoveRange(Timetable, 55*second, 100*second, timeline.NotFlushed)
	checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{}), "complete; GetTrain 5 (Ok); Ok")
}

// The callee's FIN reveals the hole after an idle time.
func TestLateReplyThatTheNetworkLostIsNoTapLoss(t *testing.T) {
	for _, test := range []struct {
		replyTaps  Taps
		resetCount int
		expected   string
	}{
		{SenderTap, 1, "Ok not_delivered network_loss@app-1"},
		{SenderTap, 2, "Ok capture_loss@app-1"},
		{NoTap, 2, "?"},
	} {
		const replyTime = 51600 * millisecond
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		outer.Send(50*second, Client, Message{Type: "PlanJourney", Train: 9}, BothTaps)
		inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain", Train: 9}, BothTaps)
		inner.SendControl(51*second, Client, packet.FIN|packet.ACK)
		outer.Send(51001*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
		inner.SendControl(51040*millisecond, Server, packet.ACK)
		site.Misses = func(_ Host, at time.Duration) bool { return at != replyTime }
		inner.Send(replyTime, Server, Message{Type: "Ok"}, test.replyTaps) // without its acknowledgement
		site.Misses = nil
		inner.SendControl(replyTime+millisecond, Server, packet.FIN|packet.ACK)
		for index := range test.resetCount {
			inner.SendControl(replyTime+time.Duration(index+2)*millisecond, Client, packet.RST)
		}
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(9)),
			"complete; PlanJourney 9 (GetTrain 9 timeout ("+test.expected+"), ServerError)")
	}
}
