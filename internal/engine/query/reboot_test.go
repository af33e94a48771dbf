package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

func TestCallThatArrivesBeforeAndAfterARebootIsOneStep(t *testing.T) {
	t.Parallel()
	const start = 10 * time.Second
	for _, codec := range []journeytest.Codec{journeytest.BinaryTCP, journeytest.HTTP} {
		for _, lastDelay := range []time.Duration{1400 * time.Millisecond, 3 * time.Second} {
			site := journeytest.NewSite(t, codec, time.Millisecond, time.Minute)
			outer, inner := site.Connect(5*time.Second, journeytest.Gateway), site.Connect(5*time.Second, journeytest.Timetable)
			journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 6 * time.Second, ServiceTime: time.Millisecond, Train: 1})
			outer.Send(start, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 2, Train: 2}, journeytest.BothTaps)
			call, sendTime := journeytest.Message{Type: "GetTrain", CallID: 2, Train: 2}, start+journeytest.GatewayDelay
			inner.Transmit(sendTime, journeytest.Client, call, journeytest.BothTaps)
			site.RemoveRange(journeytest.Timetable, start+time.Millisecond, start+lastDelay-100*time.Millisecond, timeline.NotCaptured)
			for delay := 200 * time.Millisecond; delay < lastDelay; delay = 2*delay + 200*time.Millisecond {
				inner.Transmit(sendTime+delay, journeytest.Client, call, journeytest.SenderTap)
			}
			inner.Transmit(sendTime+lastDelay, journeytest.Client, call, journeytest.BothTaps)
			inner.TransmitControl(sendTime+lastDelay+time.Millisecond, journeytest.Server, packet.RST, journeytest.BothTaps)
			outer.Send(sendTime+lastDelay+2*time.Millisecond, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: 2}, journeytest.BothTaps)
			const expected = "; PlanJourney 2 (GetTrain 2 aborted, ServerError)"
			for _, window := range [][2]time.Duration{{start, start + time.Millisecond}, {start + time.Second, time.Minute}, {start, time.Minute}} {
				answer := site.Explain(window[0], window[1], trace.Query{})
				if actual := journeytest.DescribeAnswer(answer); len(answer.Traces) != 1 || !strings.HasSuffix(actual, expected) {
					t.Errorf("codec %v, delay %v, window %v: the answer is %q, expected the suffix %q", codec, lastDelay, window, actual, expected)
				}
			}
		}
	}
}

func TestCallOfAHostWithoutATapThatArrivesBeforeAndAfterARebootIsOneStep(t *testing.T) {
	t.Parallel()
	const start = 10 * time.Second
	site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
	outer := site.Connect(5*time.Second, journeytest.Gateway)
	outer.Send(start-time.Millisecond, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 1, Train: 1}, journeytest.BothTaps)
	for _, at := range []time.Duration{start, start + 3*time.Second} {
		outer.Transmit(at, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 2, Train: 2}, journeytest.BothTaps)
	}
	outer.TransmitControl(start+3001*time.Millisecond, journeytest.Server, packet.RST, journeytest.BothTaps)
	site.RemoveRange(journeytest.Gateway, start+time.Millisecond, start+2*time.Second, timeline.NotCaptured)
	const expected = "partial not_captured; PlanJourney 1; PlanJourney 2"
	if actual := journeytest.DescribeAnswer(site.Explain(start-time.Second, time.Minute, trace.Query{})); actual != expected {
		t.Errorf("the answer is %q, expected %q", actual, expected)
	}
}

func TestRetransmissionThatOnlyItsReceiverCapturesJoinsItsCall(t *testing.T) {
	t.Parallel()
	const start = 10 * time.Second
	for _, isReset := range []bool{true, false} {
		for _, lastDelay := range []time.Duration{6200 * time.Millisecond, 12600 * time.Millisecond} {
			site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
			outer, inner := site.Connect(5*time.Second, journeytest.Gateway), site.Connect(5*time.Second, journeytest.Timetable)
			journeytest.AddJourneys(outer, inner, journeytest.Journey{Time: 6 * time.Second, ServiceTime: time.Millisecond, Train: 1})
			outer.Send(start, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: 2, Train: 2}, journeytest.BothTaps)
			call, sendTime := journeytest.Message{Type: "GetTrain", CallID: 2, Train: 2}, start+journeytest.GatewayDelay
			for delay := time.Duration(0); delay < lastDelay; delay = 2*delay + 200*time.Millisecond {
				inner.Transmit(sendTime+delay, journeytest.Client, call, journeytest.SenderTap)
			}
			if isReset {
				inner.Transmit(sendTime+lastDelay, journeytest.Client, call, journeytest.ReceiverTap)
				inner.TransmitControl(sendTime+lastDelay+time.Millisecond, journeytest.Server, packet.RST, journeytest.SenderTap)
			} else { // the sender's tap next holds the connection long after the arrival
				inner.SendUnacknowledged(sendTime+lastDelay, journeytest.Client, call, journeytest.ReceiverTap)
				inner.TransmitControl(sendTime+lastDelay+time.Millisecond, journeytest.Server, packet.ACK, journeytest.SenderTap)
				inner.TransmitControl(sendTime+lastDelay+5*time.Second, journeytest.Server, packet.ACK, journeytest.BothTaps)
			}
			for _, window := range [][2]time.Duration{{start, start + time.Millisecond}, {start + time.Second, time.Minute}, {start, time.Minute}} {
				answer := site.Explain(window[0], window[1], trace.Query{})
				if len(answer.Traces) != 1 || len(answer.Traces[0].Steps) < 2 || len(answer.Traces[0].Steps[1].Evidence) != 2 {
					t.Errorf("reset %v, delay %v, window %v: the answer is %q, expected one trace whose GetTrain has the evidence of both taps",
						isReset, lastDelay, window, journeytest.DescribeAnswer(answer))
				}
			}
		}
	}
}

func TestReplyThatIsQueuedWhenItsCallerRebootsIsAGap(t *testing.T) {
	t.Parallel()
	const start = 10 * time.Second
	for _, isBlocked := range []bool{true, false} {
		site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
		outer := site.Connect(5*time.Second, journeytest.Gateway)
		for id := range 2 {
			call := journeytest.Message{Type: "PlanJourney", CallID: id + 1, Train: id + 1}
			outer.Send(start+time.Duration(id)*time.Millisecond, journeytest.Client, call, journeytest.BothTaps)
		}
		reply := journeytest.Message{Type: "ServerError", CallID: 1}
		if isBlocked {
			for delay := time.Duration(0); delay < 4*time.Second; delay = 2*delay + 200*time.Millisecond {
				outer.Transmit(start+10*time.Millisecond+delay, journeytest.Server, reply, journeytest.SenderTap)
			}
		} else {
			outer.Send(start+10*time.Millisecond, journeytest.Server, reply, journeytest.BothTaps)
		}
		outer.TransmitControl(start+3011*time.Millisecond, journeytest.Client, packet.RST, journeytest.BothTaps)
		answer := site.Explain(start+time.Millisecond, start+2*time.Millisecond, trace.Query{})
		if len(answer.Traces) != 1 {
			t.Fatalf("blocked %v: the answer is %q, expected one trace", isBlocked, journeytest.DescribeAnswer(answer))
		}
		hasGap := slices.ContainsFunc(answer.Traces[0].Gaps, func(gap trace.Gap) bool {
			return gap.Reason == trace.NotSent && gap.To == answer.Traces[0].Steps[0].From && gap.Confidence <= 0.5 && gap.Blocked.Reason == trace.Unacknowledged
		})
		if hasGap != isBlocked {
			t.Errorf("blocked %v: the gaps are %+v, expected an unsent reply only on a blocked connection", isBlocked, answer.Traces[0].Gaps)
		}
	}
}

func TestRetransmissionAfterAnAcknowledgementOfSeveralSegmentsIsOneStep(t *testing.T) {
	t.Parallel()
	const start = 10 * time.Second
	for _, sendsAcknowledgement := range []bool{false, true} {
		site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute)
		outer := site.Connect(5*time.Second, journeytest.Gateway)
		for id := 1; id <= 3; id++ {
			outer.Send(start+time.Duration(id)*time.Millisecond, journeytest.Client, journeytest.Message{Type: "PlanJourney", CallID: id, Train: id}, journeytest.BothTaps)
		}
		sendReply := func(connection *journeytest.Connection, delay time.Duration, id int) {
			connection.SendUnacknowledged(start+delay, journeytest.Server, journeytest.Message{Type: "ServerError", CallID: id}, journeytest.BothTaps)
		}
		// The network loses the first and the third reply. The timer repeats only the first.
		beforeFirst := *outer
		sendReply(outer, 10*time.Millisecond, 1)
		sendReply(outer, 11*time.Millisecond, 2)
		beforeThird := *outer
		sendReply(outer, 300*time.Millisecond, 3)
		for _, delay := range []time.Duration{510 * time.Millisecond, 1510 * time.Millisecond, 3650 * time.Millisecond} {
			if sendsAcknowledgement && delay > 3*time.Second { // its sequence number follows the third reply
				outer.SendControl(start+2900*time.Millisecond, journeytest.Server, packet.ACK)
			}
			sendReply(new(beforeFirst), delay, 1)
		}
		beforeThird.SendControl(start+3940*time.Millisecond, journeytest.Client, packet.ACK)
		sendReply(&beforeThird, 3941*time.Millisecond, 3)
		outer.SendControl(start+4230*time.Millisecond, journeytest.Client, packet.ACK)
		const expected = "complete; PlanJourney 1 (ServerError); PlanJourney 2 (ServerError); PlanJourney 3 (ServerError)"
		if actual := journeytest.DescribeAnswer(site.Explain(start, start+5*time.Second, trace.Query{})); actual != expected {
			t.Errorf("acknowledgement %v: the answer is %q, expected %q", sendsAcknowledgement, actual, expected)
		}
	}
}
