package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// newJourneyWithReset returns a site with a successful GetTrain at callTime. The callee resets the connection resetDelay after
// its reply, before the caller acknowledges that. taps hold the call, the reply and the RST.
func newJourneyWithReset(t *testing.T, codec Codec, callTime, resetDelay time.Duration, taps [3]Taps) *Site {
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(100, 50*millisecond, 2*millisecond)...)
	replyTime := callTime + 2*millisecond
	outer.Send(callTime-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
	inner.SendUnacknowledged(callTime, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, taps[0])
	inner.SendUnacknowledged(replyTime, Server, Message{Type: "Ok", CallID: 999}, taps[1])
	inner.TransmitControl(replyTime+resetDelay, Server, packet.RST|packet.ACK, taps[2])
	outer.Send(replyTime+GatewayDelay, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
	return site
}

// The later call times put a tile boundary before the reply, and before the RST.
func TestMissedExchangeBeforeAResetIsASuccess(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, callTime := range []time.Duration{52040 * millisecond, 51999 * millisecond, 51996 * millisecond} {
			for _, resetDelay := range []time.Duration{Transit, 5 * millisecond, 30 * millisecond} {
				for _, resetTaps := range []Taps{SenderTap, BothTaps} {
					t.Run(fmt.Sprint(callTime, resetDelay, resetTaps), func(t *testing.T) {
						site := newJourneyWithReset(t, codec, callTime, resetDelay, [3]Taps{ReceiverTap, SenderTap, resetTaps})
						checkAnswer(t, site.Explain(51*second, 53*second, selectTrain(999)),
							"complete; PlanJourney 999 (GetTrain 999 capture_loss@app-1 (Ok capture_loss@app-1), Ok)")
						checkAnswer(t, explainWithDeltas(t, site, 51*second, 53*second, failures), "complete")
					})
				}
			}
		}
	})
}

func TestMissedReplyAndResetWithoutAnotherMissIsASuccess(t *testing.T) {
	site := newJourneyWithReset(t, HTTP, 52040*millisecond, 5*millisecond, [3]Taps{BothTaps, SenderTap, SenderTap})
	answer := site.Explain(51*second, 53*second, selectTrain(999))
	checkAnswer(t, answer, "complete; PlanJourney 999 (GetTrain 999 (Ok unknown capture_loss@app-1), Ok)")
	checkCandidates(t, answer, "GetTrain", trace.Answered, trace.Unanswered) // the network can have lost both
}

// The caller answers the RST with an acknowledgement that excludes the reply.
func TestMissedCallDoesNotDeliverALostReply(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, inner := newFailingJourney(t, codec, 50023*millisecond)
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 49900 * millisecond, ServiceTime: 2 * millisecond})
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, ReceiverTap)
		inner.ResetAfterLostReply(50022300*time.Microsecond, Message{Type: "Ok", CallID: 1})
		checkAnswer(t, site.Explain(50*second, 60*second, selectTrain(1)),
			"complete; PlanJourney 1 (GetTrain 1 aborted capture_loss@app-1 (Ok unknown capture_loss@app-1), ServerError)")
	})
}

// The caller's tap misses the call, or one of another connection. Only the caller's FIN shows that it lacks the reply.
func TestCloseAfterATimeoutOverridesAMissNearALostReply(t *testing.T) {
	for callTaps, expected := range map[Taps]string{ReceiverTap: " capture_loss@app-1", BothTaps: ""} {
		site, inner := newFailingJourney(t, HTTP, 51020*millisecond)
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 49900 * millisecond, ServiceTime: 2 * millisecond},
			Journey{Time: 50025 * millisecond, ServiceTime: 2 * millisecond, Train: 2, Taps: [4]Taps{1: ReceiverTap}})
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, callTaps)
		inner.LoseReplyBeforeReset(50022300*time.Microsecond, Message{Type: "Ok", CallID: 1}, SenderTap)
		inner.SendControl(51019*millisecond, Client, packet.FIN|packet.ACK)
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, selectTrain(1)),
			"complete; PlanJourney 1 (GetTrain 1 timeout"+expected+" (Ok unknown capture_loss@app-1), ServerError)")
	}
}

func TestFilterOfAnICMPErrorNamesTheQuotedDestinationPort(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.Reject(50001 * millisecond)
	step := findStep(site.Explain(50*second, 51*second, failures), "GetTrain")
	if filter := step.Abort.Evidence[0].Filter; !strings.HasSuffix(filter, " and udp.dstport == 8082") {
		t.Errorf("the filter of the error is %q, expected udp.dstport == 8082", filter)
	}
	if filter := step.Evidence[0].Filter; !strings.HasSuffix(filter, " and udp.srcport == 40002") {
		t.Errorf("the filter of the call is %q, expected udp.srcport == 40002", filter)
	}
}

func TestUnrelatedMissHoldsNoReplyOnTheOnlyConnectionOfACaller(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.Send(50012*millisecond, Server, Message{Type: "Ok", CallID: 1}, SenderTap)
	outer.SendControl(51010*millisecond, Client, packet.FIN|packet.ACK)
	outer.SendControl(51011*millisecond, Server, packet.FIN|packet.ACK)
	outer.SendControl(51012*millisecond, Client, packet.ACK)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; PlanJourney 1 unanswered (GetTrain 1 (Ok capture_loss@app-1))")
}

func TestLateResetThatOneTapMissedCutsItsResponse(t *testing.T) {
	for host, taps := range map[Host]Taps{Gateway: SenderTap, Timetable: ReceiverTap} {
		explainReset := func(taps Taps) *trace.Answer {
			site, inner := newFailingJourney(t, HTTP, 50620*millisecond+GatewayDelay)
			inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			site.Misses = func(tap Host, at time.Duration) bool { return tap == host && at > 50022*millisecond+Transit }
			inner.SendBytes(50022*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 2000\r\n\r\n{"), BothTaps)
			site.Misses = nil
			inner.TransmitControl(50620*millisecond, Server, packet.RST|packet.ACK, taps)
			return site.Explain(50*second, 51*second, selectTrain(1))
		}
		checkAnswer(t, explainReset(BothTaps), "complete; PlanJourney 1 (GetTrain 1 aborted, ServerError)")
		checkAnswer(t, explainReset(taps), "complete; PlanJourney 1 (GetTrain 1 aborted, ServerError)")
	}
}

// The network loses the RST, so the caller closes the connection at its timeout.
func TestLateResetBeforeTheCallersCloseIsNoTapLoss(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, inner := newFailingJourney(t, codec, 52020*millisecond)
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.TransmitControl(50620*millisecond, Server, packet.RST|packet.ACK, SenderTap)
		inner.SendControl(52019*millisecond, Client, packet.FIN|packet.ACK)
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 unanswered, ServerError)")
	})
}

func TestSlowCallThatABusyTapMissedStaysInItsTrace(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 600*millisecond)
	busy := site.Connect(45*second, Gateway)
	for at := 49 * second; at < 52*second; at += 500 * time.Microsecond {
		busy.SendControl(at, Client, packet.ACK)
	}
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(20, 50*millisecond, 2*millisecond)...)
	outer.Send(50260*millisecond, Client, Message{Type: "PlanJourney", Train: 999}, BothTaps)
	site.Misses = func(host Host, _ time.Duration) bool { return host == Gateway }
	inner.Send(50260*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 999}, BothTaps)
	site.Misses = nil
	inner.Send(50860*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	outer.Send(50860*millisecond+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
	answer := site.Explain(50*second, 51*second, selectTrain(999))
	checkAnswer(t, answer, "complete; PlanJourney 999 (GetTrain 999 capture_loss@app-1 (Ok), Ok)")
}

func TestLostResetWithoutAnOpenCallDelaysNoAnswer(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, serviceTime := range []time.Duration{2 * millisecond, 300 * millisecond} {
			for _, side := range []Side{Client, Server} {
				site, outer, inner := newJourneySite(t, codec, serviceTime)
				AddJourneys(outer, inner, Journey{Time: 48 * second, ServiceTime: serviceTime, Train: 2})
				inner.TransmitControl(50*second, side, packet.RST|packet.ACK, SenderTap)
				AddJourneys(outer, site.Connect(45*second, Timetable), Journey{Time: 50100 * millisecond, ServiceTime: serviceTime, Train: 1})
				site.RemoveRange(Gateway, 60*second, 100*second, timeline.NotFlushed)
				site.RemoveRange(Timetable, 60*second, 100*second, timeline.NotFlushed)
				checkAnswer(t, site.Explain(50*second, 51*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
			}
		}
	})
}

func TestLostResetAfterAResponseOfTwoTilesDelaysNoAnswer(t *testing.T) {
	checkResponse := func(reporter testing.TB, head, tail string) {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		inner.Send(48*second, Client, Message{Type: "GetTrain", Train: 2}, BothTaps)
		inner.SendBytes(48002*millisecond, Server, []byte("HTTP/1.1 200 OK\r\n"+head), BothTaps)
		inner.SendBytes(48300*millisecond, Server, []byte(tail), BothTaps)
		inner.TransmitControl(50*second, Server, packet.RST|packet.ACK, SenderTap)
		AddJourneys(outer, site.Connect(45*second, Timetable), Journey{Time: 50100 * millisecond, ServiceTime: 2 * millisecond, Train: 1})
		site.RemoveRange(Gateway, 60*second, 100*second, timeline.NotFlushed)
		checkAnswer(reporter, site.Explain(50*second, 51*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
	}
	checkResponse(t, "Content-Length: 2\r\n\r\n{", "}")
	checkResponse(t, "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n", "1\r\n}\r\n0\r\n\r\n")
	testutil.ExpectFailure(t, "awaited-reset", func(t testing.TB) { checkResponse(t, "Content-Length: 9\r\n\r\n{", "}") })
}
