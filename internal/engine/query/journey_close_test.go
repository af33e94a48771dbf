package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// sendDiscardedReply makes the client close at closeTime, and reset the reply that follows at replyTime.
func sendDiscardedReply(c *Connection, closeTime, replyTime time.Duration, taps Taps) {
	c.SendControl(closeTime, Client, packet.FIN|packet.ACK)
	c.SendControl(closeTime+2*Transit, Server, packet.ACK)
	c.Transmit(replyTime, Server, Message{Type: "Ok", CallID: 1}, taps)
	c.SendControl(replyTime+Transit+10*time.Microsecond, Client, packet.RST)
}

// The second time puts the RST into the tile after the reply.
var lateReplyTimes = []time.Duration{50200 * millisecond, 52*second - Transit - 5*time.Microsecond, 53100 * millisecond}

func TestReplyThatTheClosedCallerResetsIsATimeout(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, replyTime := range lateReplyTimes {
			for taps, gap := range map[Taps]string{BothTaps: "", SenderTap: " capture_loss@app-1", ReceiverTap: " capture_loss@app-2"} {
				t.Run(fmt.Sprint(replyTime, gap), func(t *testing.T) {
					site, outer, inner := newJourneySite(t, codec, 2*millisecond)
					outer.Send(50020*millisecond, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
					inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
					sendDiscardedReply(inner, 50120*millisecond, replyTime, taps)
					outer.Send(50120*millisecond+GatewayDelay, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
					expected := "complete; PlanJourney 1 (GetTrain 1 timeout (Ok" + gap + "), ServerError)"
					answer := site.Explain(50*second, 60*second, trace.Query{})
					checkAnswer(t, answer, expected)
					checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, trace.Query{Failures: true, Type: "GetTrain"}), expected)
					if cause := findStep(answer, "ServerError").Cause; cause != findStep(answer, "GetTrain").ID {
						t.Errorf("the cause of ServerError is %q, expected GetTrain", cause)
					}
				})
			}
		}
	})
}

func TestCallerWithoutATapThatResetsTheReplyHasATimeout(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, replyTime := range lateReplyTimes {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			outer.Send(50020*millisecond, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
			inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			inner.Send(replyTime-GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
			sendDiscardedReply(outer, 50120*millisecond, replyTime, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; PlanJourney 1 timeout (GetTrain 1 (Ok), Ok)")
		}
	})
}

func TestReplyAfterAHalfCloseIsASuccess(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, _, inner := newJourneySite(t, codec, 2*millisecond)
		inner.Send(50020*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.SendControl(50021*millisecond, Client, packet.FIN|packet.ACK)
		inner.Send(51100*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
		inner.SendControl(51101*millisecond, Client, packet.RST)
		checkAnswer(t, site.Explain(50*second, 52*second, trace.Query{}), "complete; GetTrain 1 (Ok)")
	})
}

func TestCallAfterARetransmittedSYNStaysInItsTrace(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, delays := range [][]time.Duration{{0, 1030 * millisecond}, {0, second, 2 * second}, {0, second, 3050 * millisecond}} {
			for _, lostTaps := range []Taps{SenderTap, BothTaps} {
				site, outer, _ := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(100, 100*millisecond, 2*millisecond)...)
				const start = 52050 * millisecond
				outer.Send(start-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
				var times []time.Duration
				for _, delay := range delays {
					times = append(times, start+delay)
				}
				inner, at := site.ConnectLate(Timetable, lostTaps, times...), times[len(times)-1]+6*Transit
				inner.Send(at, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, BothTaps)
				inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
				outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
				const expected = "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)"
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, selectTrain(999)), expected)
				checkAnswer(t, site.Explain(at, at+millisecond, selectTrain(999)), expected)
			}
		}
	})
}

func TestBinaryCallThatItsSenderCutsIsUnanswered(t *testing.T) {
	for _, flags := range []packet.Flags{packet.FIN, packet.RST} {
		for _, delay := range []time.Duration{millisecond, 3 * second} {
			site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
			inner.SendPart(50020*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, 0, 18, BothTaps)
			inner.SendControl(50020*millisecond+delay, Client, flags|packet.ACK)
			if flags == packet.FIN {
				inner.SendControl(50021*millisecond+delay, Server, packet.FIN|packet.ACK)
				inner.SendControl(50022*millisecond+delay, Client, packet.ACK)
			}
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; GetTrain unanswered")
		}
	}
}

func TestBinaryCallThatItsCalleeCutsIsAborted(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	inner.SendPart(50020*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, 0, 18, BothTaps)
	inner.SendControl(51*second, Server, packet.RST|packet.ACK)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; GetTrain aborted")
}

func TestRequestWhoseFirstByteEveryTapMissedIsAGap(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(3, 10*millisecond, 2*millisecond)...)
	const at, requestSize = 50100 * millisecond, len("GET /trains/7 HTTP/1.1\r\nHost: site\r\n\r\n")
	outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", Train: 7}, BothTaps)
	inner.SendPart(at, Client, Message{Type: "GetTrain", Train: 7}, 0, 1, NoTap)
	inner.SendPart(at+2*Transit, Client, Message{Type: "GetTrain", Train: 7}, 1, requestSize, BothTaps)
	inner.Send(at+2*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	outer.Send(at+2*millisecond+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
	checkAnswer(t, site.Explain(50*second, 51*second, selectTrain(7)), "complete; PlanJourney 7 (Ok, ? (Ok))")
}

// newFailingJourney returns a site in which gateway receives a call at 50.02 s, and fails it at failureTime.
func newFailingJourney(t *testing.T, codec Codec, failureTime time.Duration) (site *Site, inner *Connection) {
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	outer.Send(50020*millisecond, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	outer.Send(failureTime, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
	return site, inner
}

func TestResetThatArrivesAfterAnOutageIsOneAbort(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, inner := newFailingJourney(t, codec, 51020*millisecond)
		for index, delay := range []time.Duration{0, 200, 400, 850, 1700, 3400, 6800} {
			at := (50020+delay)*millisecond + GatewayDelay
			inner.Transmit(at, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			inner.TransmitControl(at+2*millisecond, Server, packet.RST, map[bool]Taps{false: SenderTap, true: BothTaps}[index == 6])
		}
		checkAnswer(t, site.Explain(50*second, 60*second, trace.Query{}), "complete; PlanJourney 1 (GetTrain 1 timeout, ServerError)")
	})
}

func TestResetAfterALostReplyAbortsTheCall(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, inner := newFailingJourney(t, codec, 50023*millisecond)
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.ResetAfterLostReply(50022300*time.Microsecond, Message{Type: "Ok", CallID: 1})
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, trace.Query{}),
			"complete; PlanJourney 1 (GetTrain 1 aborted (Ok not_delivered network_loss@app-1), ServerError)")
	})
}

func TestEvidenceOfAResponseBeforeItsRequestIsItsPacket(t *testing.T) {
	for _, responseTime := range []time.Duration{50020 * millisecond, 49900 * millisecond} {
		site, inner := newFailingJourney(t, HTTP, 50021*millisecond)
		inner.Send(responseTime, Server, Message{Type: "ServerError"}, BothTaps)
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		answer := explainWithDeltas(t, site, 49*second, 60*second, trace.Query{})
		checkAnswer(t, answer, "complete; PlanJourney 1 (GetTrain 1 (ServerError), ServerError)")
		if evidence := findStep(answer, "ServerError").Evidence; int64(evidence[0].CaptureTime) != StartTime+int64(responseTime) ||
			int64(evidence[1].CaptureTime) != StartTime+int64(responseTime+Transit) {
			t.Errorf("the evidence is %+v, expected the packet at %s", evidence, responseTime)
		}
	}
}

func TestSYNWhoseAnswerIsLostWasDelivered(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, _ := newFailingJourney(t, codec, 50520*millisecond)
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 49900 * millisecond, ServiceTime: 2 * millisecond})
		site.LoseSYNACK(50020*millisecond+GatewayDelay, Timetable)
		checkAnswer(t, site.Explain(50*second, 60*second, trace.Query{}), "complete; PlanJourney 1 (GetTrain connection_timeout, ServerError)")
	})
}

func TestReplyAndResetThatTheNetworkLosesAreNotDelivered(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, inner := newFailingJourney(t, codec, 51020*millisecond)
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.LoseReplyBeforeReset(50022300*time.Microsecond, Message{Type: "Ok", CallID: 1}, SenderTap)
		inner.TransmitControl(51019*millisecond, Client, packet.FIN|packet.ACK, SenderTap)
		checkAnswer(t, site.Explain(50*second, 60*second, trace.Query{}),
			"complete; PlanJourney 1 (GetTrain 1 timeout (Ok not_delivered network_loss@app-1), ServerError)")
	})
}

// The caller has read the reply, and both taps have missed its acknowledgement.
func TestReplyAfterAHalfCloseWithAMissedAcknowledgementIsASuccess(t *testing.T) {
	explainReset := func(flags packet.Flags) *trace.Answer {
		site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
		inner.Send(50020*millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.SendControl(50021*millisecond, Client, packet.FIN|packet.ACK)
		site.Misses = func(_ Host, at time.Duration) bool { return at > 51100*millisecond+Transit && at < 51101*millisecond }
		inner.Send(51100*millisecond, Server, Message{Type: "Ok"}, BothTaps)
		inner.SendControl(51101*millisecond, Client, flags)
		return site.Explain(50*second, 52*second, trace.Query{})
	}
	const expected = "complete; GetTrain 1 (Ok)"
	checkAnswer(t, explainReset(packet.RST|packet.ACK), expected)
	// A caller that has closed its socket sends no acknowledgement either.
	checkCandidates(t, explainReset(packet.RST), "GetTrain", trace.Timeout, trace.Answered)
	site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
	inner.Send(50020*millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendControl(50021*millisecond, Client, packet.FIN|packet.ACK)
	inner.SendUnacknowledged(51100*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	inner.SendControl(51101*millisecond, Client, packet.RST)
	checkCandidates(t, site.Explain(50*second, 52*second, trace.Query{}), "GetTrain", trace.Timeout, trace.Answered)
}
