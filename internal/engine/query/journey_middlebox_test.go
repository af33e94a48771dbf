package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestConnectionThatSucceedsAfterErrorsIsNoFailure(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, test := range []struct {
			delays         []time.Duration // of the SYNs, in milliseconds
			lostTaps       Taps
			rejectionCount int
		}{
			{[]time.Duration{0, 1030}, SenderTap, 1},
			{[]time.Duration{0, 1030, 3050}, SenderTap, 2},
			{[]time.Duration{0, 1030, 3050, 7300}, SenderTap, 0},
			{[]time.Duration{0, 1030, 3050, 7300}, BothTaps, 0},
			{[]time.Duration{0, 1020, 2040, 3060, 4080, 5100, 7120, 11400}, SenderTap, 0},
			{[]time.Duration{0, 3000, 9000}, SenderTap, 0},
			{[]time.Duration{0, 1030, 3050, 7300, 15500}, BothTaps, 0},
			{[]time.Duration{0, 1030, 3050, 7300, 15500, 31900}, SenderTap, 0},
			{[]time.Duration{0, 1020, 2040, 3060, 4080, 5100, 7120, 11400, 19600, 35800}, SenderTap, 0},
		} {
			t.Run(fmt.Sprint(test), func(t *testing.T) {
				site, outer, _ := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(150, 100*millisecond, 2*millisecond)...)
				const start = 52050 * millisecond
				outer.Send(start-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
				var times []time.Duration
				for index, delay := range test.delays {
					if times = append(times, start+delay*millisecond); index < test.rejectionCount {
						site.RejectNextSYN(times[index]+millisecond, Timetable)
					}
				}
				inner, at := site.ConnectLate(Timetable, test.lostTaps, times...), times[len(times)-1]+6*Transit
				inner.Send(at, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, BothTaps)
				inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
				outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
				const expected = "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)"
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 65*second, selectTrain(999)), expected)
				checkAnswer(t, site.Explain(at, at+millisecond, selectTrain(999)), expected)
				checkAnswer(t, site.Explain(50*second, 65*second, failures), "complete")
			})
		}
	})
}

func TestLateConnectionWithoutAWriteIsATimeout(t *testing.T) {
	site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	start := 50*second + GatewayDelay
	site.ConnectLate(Timetable, SenderTap, start, start+second, start+3*second, start+7*second)
	outer.Send(start+5*second, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
	answer := site.Explain(50*second, 51*second, failures)
	if outcome := findStep(answer, "GetTrain").Outcome; outcome != trace.ConnectionTimeout {
		t.Errorf("the outcome is %q in %s, expected %s", outcome, DescribeAnswer(answer), trace.ConnectionTimeout)
	}
}

func TestResetOfAFirewallEndsTheCallAndBlamesNoTap(t *testing.T) {
	call := Message{Type: "GetTrain", CallID: 1, Train: 1}
	const start, end = 50020 * millisecond, 50021 * millisecond
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for expected, addFault := range map[string]func(*Site, *Connection){
			"GetTrain connection_refused unknown": func(site *Site, _ *Connection) { site.RefuseAtFirewall(start, Timetable) },
			"GetTrain 1 aborted unknown": func(_ *Site, inner *Connection) {
				inner.Transmit(start, Client, call, SenderTap)
				inner.TransmitControl(end, Server, packet.RST, ReceiverTap)
			},
			"GetTrain 1 aborted": func(_ *Site, inner *Connection) {
				inner.Send(start, Client, call, BothTaps)
				inner.TransmitControl(end, Server, packet.RST|packet.ACK, ReceiverTap)
				inner.TransmitControl(end-Transit, Client, packet.RST|packet.ACK, ReceiverTap)
			},
		} {
			t.Run(expected, func(t *testing.T) {
				site, outer, inner := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(20, 100*millisecond, 2*millisecond)[1:]...)
				outer.Send(start-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
				addFault(site, inner)
				outer.Send(end+GatewayDelay, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; PlanJourney 1 ("+expected+", ServerError)")
			})
		}
	})
}

func TestCallOnAConnectionThatAnotherRequestOpenedKeepsItsTime(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		const start = 52050 * millisecond
		for _, times := range [][]time.Duration{{start, start + second}, {start, start + second, start + 3*second, start + 7*second}} {
			for _, idleTime := range []time.Duration{-2 * Transit, millisecond, 20 * millisecond} {
				site, outer, _ := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(150, 100*millisecond, 2*millisecond)...)
				pooled := site.ConnectLate(Timetable, SenderTap, times...)
				AddJourneys(outer, pooled, Journey{Time: times[len(times)-1] + idleTime, ServiceTime: 2 * millisecond, Train: 999})
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 65*second, selectTrain(999)), "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)")
			}
		}
	})
}

func TestConnectionThatSucceedsAfter15SecondsIsNoFailure(t *testing.T) {
	site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	start := 50*second + GatewayDelay
	inner := site.ConnectLate(Timetable, SenderTap, start, start+second, start+3*second, start+7*second, start+15*second)
	at := start + 15*second + 6*Transit
	inner.Send(at, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	checkAnswer(t, site.Explain(50*second, 51*second, failures), "complete")
}

// The request for train 1 times out while its pool goes on connecting. A later request gets that connection.
func TestCallWhoseConnectionALaterRequestGetsIsNotSent(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		const start = 50*second + GatewayDelay
		backoff := []time.Duration{start, start + second, start + 3*second, start + 7*second, start + 15*second}
		for _, times := range [][]time.Duration{backoff[:4], backoff} {
			site, outer, _ := newJourneySite(t, codec, 2*millisecond)
			outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
			outer.Send(55*second, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
			inner, at := site.ConnectLate(Timetable, SenderTap, times...), times[len(times)-1]+6*Transit
			outer.Send(at-600*millisecond, Client, Message{Type: "PlanJourney", CallID: 2, Train: 2}, BothTaps)
			site.ConnectLate(Timetable, SenderTap, at-600*millisecond+GatewayDelay, at+400*millisecond)
			inner.Send(at, Client, Message{Type: "GetTrain", CallID: 2, Train: 2}, BothTaps)
			inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: 2}, BothTaps)
			outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 2}, BothTaps)
			answer := site.Explain(50*second, 51*second, selectTrain(1))
			checkAnswer(t, answer, "complete; PlanJourney 1 (ServerError, ?)")
			if explained, gap := &answer.Traces[0], answer.Traces[0].Gaps[0]; explained.Cause.Step != gap.ID || gap.Reason != trace.NotSent ||
				gap.Outcome != trace.Timeout || gap.Blocked == nil || gap.Blocked.Reason != trace.PendingHandshake {
				t.Errorf("%d SYNs: the cause is %s and the gap %+v, expected an unsent call that timed out in its handshake", len(times), explained.Cause.Step, gap)
			}
			checkAnswer(t, site.Explain(at, at+millisecond, selectTrain(2)), "complete; PlanJourney 2 (GetTrain 2 (Ok), Ok)")
		}
	})
}

func TestCallAfterABackgroundConnectKeepsItsTime(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, times := range [][]time.Duration{{50 * second, 51 * second}, {50 * second, 51 * second, 53 * second, 57 * second}} {
			site, outer, _ := newJourneySite(t, codec, 2*millisecond)
			inner := site.ConnectLate(Timetable, SenderTap, times...)
			AddJourneys(outer, inner, Journey{Time: times[len(times)-1] + 20*millisecond, ServiceTime: 2 * millisecond, Train: 1})
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 58*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
		}
	})
}

// The calls of the two requests are equal, so the second may as well be that of the first request.
func TestEqualCallJustBeforeAPooledHandshakeEndsKeepsItsTime(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	const start, end = 50 * second, 51 * second
	pooled := site.ConnectLate(Timetable, SenderTap, start+GatewayDelay/2, end)
	AddJourneys(outer, inner, Journey{Time: start, ServiceTime: 2 * millisecond, Train: 1})
	AddJourneys(outer, pooled, Journey{Time: end - 2*Transit, ServiceTime: 2 * millisecond, Train: 1})
	checkAnswer(t, site.Explain(end-millisecond, end+second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
}

// A second request for the same train arrives between the handshake and the write, while the first is still open.
func TestOpenRequestKeepsTheCallThatWaitedForItsHandshake(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		const start = 50*second + GatewayDelay
		for _, times := range [][]time.Duration{{start, start + second}, {start, start + second, start + 3*second, start + 7*second}} {
			site, outer, _ := newJourneySite(t, codec, 2*millisecond)
			other, end := site.Connect(45*second, Gateway), times[len(times)-1]
			outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
			inner := site.ConnectLate(Timetable, SenderTap, times...)
			other.Send(end+4*millisecond, Client, Message{Type: "PlanJourney", CallID: 2, Train: 1}, BothTaps)
			inner.Send(end+8*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			inner.Send(end+10*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
			outer.Send(end+10*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
			inner.Send(end+11*millisecond, Client, Message{Type: "GetTrain", CallID: 2, Train: 1}, BothTaps)
			inner.Send(end+13*millisecond, Server, Message{Type: "Ok", CallID: 2}, BothTaps)
			other.Send(end+13*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 2}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 58*second, selectTrain(1)),
				"complete; PlanJourney 1 (GetTrain 1 (Ok), Ok); PlanJourney 1 (GetTrain 1 (Ok), Ok)")
		}
	})
}

func TestAnsweredRequestDoesNotGetAnEqualCallAfterItsHandshake(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		const start = 50*second + GatewayDelay
		site, outer, _ := newJourneySite(t, codec, 2*millisecond)
		outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 99, Train: 1}, BothTaps)
		outer.Send(52*second, Server, Message{Type: "ServerError", CallID: 99}, BothTaps)
		inner := site.ConnectLate(Timetable, SenderTap, start, start+second, start+3*second, start+7*second)
		AddJourneys(outer, inner, Journey{Time: 57020 * millisecond, ServiceTime: 2 * millisecond, Train: 1})
		checkAnswer(t, explainWithDeltas(t, site, 57*second, 58*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
	})
}

func TestMessageThatWaitedForItsHandshakeIsSelectedAtItsTransmission(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		const start, writeTime = 50*second + GatewayDelay, 53020 * millisecond
		site, outer, _ := newJourneySite(t, codec, 2*millisecond)
		outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
		inner := site.ConnectLate(Timetable, SenderTap, start, start+second, start+3*second)
		inner.Send(writeTime, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.Send(writeTime+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
		outer.Send(writeTime+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
		atSender := trace.Query{Host: "app-1", Type: "GetTrain"}
		checkAnswer(t, site.Explain(writeTime, writeTime+millisecond, atSender), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
		checkAnswer(t, site.Explain(49*second, 51*second, atSender), "complete")
	})
}
