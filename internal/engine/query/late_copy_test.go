package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// explainLateCopy explains a call whose first transmission only taps hold, and whose copy both taps hold after delay.
func explainLateCopy(t *testing.T, codec Codec, taps Taps, delay time.Duration, isAcknowledged bool) *trace.Answer {
	const sendTime = 50120 * millisecond
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(100, 50*millisecond, 2*millisecond)...)
	connection, call := site.Connect(45*second, Timetable), Message{Type: "GetTrain", CallID: 999, Train: 999}
	connection.Transmit(sendTime, Client, call, taps)
	connection.Send(sendTime+delay, Client, call, BothTaps)
	if isAcknowledged {
		connection.SendControl(sendTime+millisecond, Server, packet.ACK)
	}
	connection.Send(sendTime+delay+2*millisecond, Server, Message{Type: "Ok", CallID: 999, Train: 999}, BothTaps)
	return explainWithDeltas(t, site, 50*second, 56*second, selectTrain(999))
}

func TestLateCopyOfARecoveredSegmentIsNoSecondMessage(t *testing.T) {
	for _, codec := range []Codec{BinaryTCP, HTTP} {
		for taps, lossyHost := range map[Taps]string{SenderTap: "app-2", ReceiverTap: "app-1"} {
			for _, delay := range []time.Duration{700 * millisecond, 1200 * millisecond, 3 * second} {
				t.Run(fmt.Sprint(codec, " ", lossyHost, " ", delay), func(t *testing.T) {
					checkAnswer(t, explainLateCopy(t, codec, taps, delay, true), "complete; GetTrain 999 capture_loss@"+lossyHost+" (Ok)")
				})
			}
		}
	}
}

func TestSegmentCapturedLongAfterItsAcknowledgementIsOneStep(t *testing.T) {
	for _, delay := range []time.Duration{1200 * millisecond, 3 * second} {
		site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
		inner := site.Connect(45*second, Timetable)
		for train := range 100 {
			sendTime, alarm, taps := 50*second+time.Duration(train)*50*millisecond, Message{Type: "Alarm", Train: train}, BothTaps
			if train == 22 {
				inner.Transmit(sendTime+delay, Client, alarm, ReceiverTap)
				taps = SenderTap
			}
			inner.Send(sendTime, Client, alarm, taps)
		}
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 56*second, selectTrain(22)), "complete; Alarm 22 capture_loss@app-2")
	}
}

func TestMissedOriginalIsNotDatedAtItsCopyInAnAdjacentTile(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for taps, lossyHost := range map[Taps]string{SenderTap: "app-2", ReceiverTap: "app-1"} {
			for _, delay := range []time.Duration{110 * millisecond, 210 * millisecond, 350 * millisecond} {
				checkAnswer(t, explainLateCopy(t, codec, taps, delay, true), "complete; GetTrain 999 capture_loss@"+lossyHost+" (Ok)")
				checkAnswer(t, explainLateCopy(t, codec, BothTaps, delay, true), "complete; GetTrain 999 (Ok)")
			}
			answer := explainLateCopy(t, codec, taps, 40*millisecond, true)
			checkAnswer(t, answer, "complete; GetTrain 999 capture_loss@"+lossyHost+" (Ok)")
		}
	})
}

func TestMissedOriginalStaysInItsTrace(t *testing.T) {
	const callTime, replyTime, copyTime = 50020*millisecond + GatewayDelay, 50023 * millisecond, 50233 * millisecond
	call, reply := Message{Type: "GetTrain", Train: 1}, Message{Type: "ServerError"}
	checkReply := func(reporter testing.TB, isBusy bool) {
		site, inner := newFailingJourney(t, HTTP, replyTime+GatewayDelay)
		busy := site.Connect(45*second, Gateway)
		for at := 49 * second; isBusy && at < 52*second; at += 500 * time.Microsecond {
			busy.SendControl(at, Client, packet.ACK)
		}
		inner.Send(callTime, Client, call, BothTaps)
		inner.Transmit(replyTime, Server, reply, SenderTap)
		inner.Send(copyTime, Server, reply, BothTaps)
		inner.TransmitControl(replyTime+2*Transit, Client, packet.ACK, SenderTap)
		checkAnswer(reporter, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(1)),
			"complete; PlanJourney 1 (GetTrain 1 (ServerError capture_loss@app-1), ServerError)")
	}
	checkReply(t, false)
	checkReply(t, true)

	site, inner := newFailingJourney(t, HTTP, copyTime+2*millisecond+GatewayDelay)
	inner.Transmit(callTime, Client, call, ReceiverTap) // no tap shows it acknowledged
	inner.Send(copyTime, Client, call, BothTaps)
	inner.Send(copyTime+2*millisecond, Server, reply, BothTaps)
	answer := site.Explain(50*second, 51*second, selectTrain(1))
	checkAnswer(t, answer, "complete; PlanJourney 1 (GetTrain 1 capture_loss@app-1 (ServerError), ServerError)")
}

// The network loses every acknowledgement of the original, so only the other tap shows that the copy is none.
func TestMissedOriginalWithoutAnAcknowledgementStaysInItsTrace(t *testing.T) {
	t.Parallel()
	const callTime = 50120 * millisecond
	call, reply := Message{Type: "GetTrain", CallID: 1, Train: 1}, Message{Type: "ServerError", CallID: 1}
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, delay := range []time.Duration{450 * millisecond, 1200 * millisecond, 3900 * millisecond} {
			for _, skew := range []time.Duration{0, 900 * millisecond, -1700 * millisecond} {
				site := NewSite(t, codec, 2*millisecond, 60*second)
				site.Offsets[Timetable] = skew
				outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
				AddJourneys(outer, inner, Journey{Time: 48 * second, ServiceTime: 2 * millisecond, Train: 9})
				outer.Send(callTime-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
				inner.Transmit(callTime, Client, call, ReceiverTap)
				inner.Send(callTime+delay, Client, call, BothTaps)
				inner.Send(callTime+delay+2*millisecond, Server, reply, BothTaps)
				outer.Send(callTime+delay+2*millisecond+GatewayDelay, Server, reply, BothTaps)
				t.Run(fmt.Sprint(delay, " ", skew), func(t *testing.T) {
					checkAnswer(t, explainWithDeltas(t, site, 48*second, 57*second, selectTrain(1)),
						"complete; PlanJourney 1 (GetTrain 1 capture_loss@app-1 (ServerError), ServerError)")
				})
			}
		}
	})
}

func TestLateCopyOfAnUnacknowledgedRecoveredSegmentIsOneMessageOrNamed(t *testing.T) {
	for _, delay := range []time.Duration{1200 * millisecond, 3 * second} {
		checkAnswer(t, explainLateCopy(t, BinaryTCP, ReceiverTap, delay, false), "complete; GetTrain 999 capture_loss@app-1 (Ok)")
	}
	answer := explainLateCopy(t, BinaryTCP, ReceiverTap, 5*second, false) // longer than any first retransmission timeout
	if answer.Status != trace.Partial || !strings.Contains(answer.Missing[0].Detail, "delayed") {
		t.Errorf("the answer is %q, expected a partial one that names the delay", DescribeAnswer(answer))
	}
	// The bound of the known issue.
	checkAnswer(t, answer, "partial not_understood; GetTrain 999 unanswered capture_loss@app-1 (Ok); GetTrain 999 unknown")
	testutil.ExpectFailure(t, "overtaken-packet", func(t testing.TB) { checkAnswer(t, answer, "complete; GetTrain 999 capture_loss@app-1 (Ok)") })
}
