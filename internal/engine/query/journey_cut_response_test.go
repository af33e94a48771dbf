package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The gateway forwards the start of a response after forwardDelay, and closes as soon as its backend does.
func TestCutResponseIsAbortedAtItsClose(t *testing.T) {
	const headerTime, chunkedHead = 50013 * millisecond, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nab"
	for forwardedHead, expected := range map[string]string{
		chunkedHead:                 "complete; PlanJourney 1 aborted (GetTrain 1 aborted)",
		"HTTP/1.0 200 OK\r\n\r\nab": "complete; PlanJourney 1 (GetTrain 1 aborted, Ok)",
	} {
		for closeDelay, forwardDelay := range map[time.Duration]time.Duration{
			50 * millisecond: GatewayDelay, 100 * millisecond: 20 * millisecond, 400 * millisecond: 150 * millisecond, 3 * second: GatewayDelay,
		} {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
			inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(headerTime, Server, []byte(chunkedHead), BothTaps)
			outer.SendBytes(headerTime+forwardDelay, Server, []byte(forwardedHead), BothTaps)
			inner.SendControl(headerTime+closeDelay, Server, packet.FIN|packet.ACK)
			outer.SendControl(headerTime+closeDelay+GatewayDelay, Server, packet.FIN|packet.ACK)
			answer := explainWithDeltas(t, site, 50*second, 51*second, failures)
			checkAnswer(t, answer, expected)
			abort, closeTime := findStep(answer, "GetTrain").Abort, trace.Time(StartTime+int64(headerTime+closeDelay))
			if abort == nil || time.Duration(abort.Time-closeTime).Abs() > millisecond || abort.Evidence[0].CaptureTime != closeTime {
				t.Errorf("after %s the abort is %+v, expected the FIN at %d", closeDelay, abort, closeTime)
			}
			request := findStep(answer, "PlanJourney")
			isListed := slices.ContainsFunc(request.CauseCandidates, func(candidate trace.Candidate) bool { return candidate.Type == "GetTrain" })
			if request.Outcome == trace.Aborted && !isListed {
				t.Errorf("after %s the candidates are %+v, expected the nested call", closeDelay, request.CauseCandidates)
			}
		}
	}
}

func TestCallerThatFailsBeforeItsResponseIsCutHasTimedOut(t *testing.T) {
	for failureTime, closeTime := range map[time.Duration]time.Duration{50110 * millisecond: 50200 * millisecond, 51010 * millisecond: 51600 * millisecond} {
		for closeTime, outcome := range map[time.Duration]string{closeTime: trace.Timeout, failureTime - GatewayDelay: trace.Aborted} {
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
			inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(50013*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), BothTaps)
			outer.Send(failureTime, Server, Message{Type: "ServerError"}, BothTaps)
			inner.SendControl(closeTime, Server, packet.FIN|packet.ACK)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, failures), "complete; PlanJourney 1 (GetTrain 1 "+outcome+", ServerError)")
		}
	}
}

func TestCallerThatFailsBeforeItsResponseEndsHasTimedOut(t *testing.T) {
	const timedOut, failed = "GetTrain 1 timeout (Ok), ServerError", "GetTrain 1 (Ok), ServerError"
	for name, test := range map[string]struct {
		headerOffset, replyOffset, endOffset time.Duration // in milliseconds
		replyType                            string
		endTaps                              Taps
		expected                             string
	}{
		"long timeout":               {3, 1000, 1600, "ServerError", BothTaps, timedOut},
		"short timeout":              {3, 100, 190, "ServerError", BothTaps, timedOut},
		"rejected header":            {3, 4, 1600, "ServerError", BothTaps, failed},
		"rejected slow header":       {200, 201, 1600, "ServerError", BothTaps, failed},
		"rejected body":              {3, 1001, 1000, "ServerError", BothTaps, failed},
		"timely end missed by a tap": {3, 100, 4, "ServerError", SenderTap, failed},
		"timely end missed by both":  {3, 100, 4, "ServerError", 0, failed},
		"success within the body":    {3, 100, 1600, "Ok", BothTaps, "GetTrain 1 (Ok), Ok"},
	} {
		t.Run(name, func(t *testing.T) {
			const start = 50010 * millisecond
			site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
			outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
			inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(start+test.headerOffset*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{"), BothTaps)
			outer.Send(start+test.replyOffset*millisecond, Server, Message{Type: test.replyType}, BothTaps)
			inner.SendBytes(start+test.endOffset*millisecond, Server, []byte("}"), test.endTaps)
			answer := explainWithDeltas(t, site, 50*second, 52*second, selectTrain(1))
			checkAnswer(t, answer, "complete; PlanJourney 1 ("+test.expected+")")
			if test.expected != timedOut {
				return
			}
			if call, cause := findStep(answer, "GetTrain"), answer.Traces[0].Cause; cause == nil || cause.Step != call.ID || len(call.Links) > 0 {
				t.Errorf("the cause is %+v and the links are %+v, expected step %s without a stall", cause, call.Links, call.ID)
			}
		})
	}
}

func TestCallerThatContinuesAtAHeaderHasNotTimedOut(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	other := site.Connect(45*second, Timetable)
	outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendBytes(50013*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{"), BothTaps)
	other.Send(50013*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	other.Send(50110*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
	outer.Send(50110*millisecond+GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
	inner.SendBytes(51600*millisecond, Server, []byte("}"), BothTaps)
	if answer := site.Explain(50*second, 52*second, selectTrain(1)); strings.Contains(DescribeAnswer(answer), trace.Timeout) {
		t.Errorf("the answer is %q, expected no timeout", DescribeAnswer(answer))
	}
}

func TestCallerThatRejectsAHeaderAtOnceHasNotTimedOut(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendBytes(50013*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), BothTaps)
	outer.Send(50013*millisecond+GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
	inner.SendControl(50600*millisecond, Server, packet.FIN|packet.ACK)
	checkAnswer(t, site.Explain(50*second, 52*second, failures), "complete; PlanJourney 1 (GetTrain 1 aborted, ServerError)")
}

func TestMissedHeaderOrCloseChangesNoOutcomeOfACutResponse(t *testing.T) {
	const closeTime = 51600 * millisecond
	for _, taps := range [][2]Taps{{SenderTap, BothTaps}, {ReceiverTap, BothTaps}, {BothTaps, SenderTap}, {BothTaps, ReceiverTap}} {
		for failureTime, outcome := range map[time.Duration]string{51020 * millisecond: trace.Timeout, closeTime + GatewayDelay: trace.Aborted} {
			site, inner := newFailingJourney(t, HTTP, failureTime)
			inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(50023*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), taps[0])
			inner.TransmitControl(closeTime, Server, packet.RST|packet.ACK, taps[1])
			answer := explainWithDeltas(t, site, 50*second, 52*second, failures)
			call := findStep(answer, "GetTrain")
			if answer.Status != trace.Complete || call.Outcome != outcome {
				t.Errorf("with the taps %v the answer is %q, expected %s", taps, DescribeAnswer(answer), outcome)
			}
			if call.Abort != nil && (time.Duration(int64(call.Abort.Time)-StartTime)-closeTime).Abs() > millisecond {
				t.Errorf("with the taps %v the abort is %+v, expected it at %s", taps, call.Abort, closeTime)
			}
		}
	}
}

func TestShortModeledTimeoutBeforeACutIsATimeoutInAnyTile(t *testing.T) {
	for _, start := range []time.Duration{50010 * millisecond, 50160 * millisecond} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		setCallTimeout(site, 30*millisecond)
		outer.Send(start, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
		inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.SendBytes(start+3*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nab"), BothTaps)
		outer.Send(start+31*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
		inner.SendControl(start+150*millisecond, Server, packet.FIN|packet.ACK)
		checkAnswer(t, site.Explain(50*second, 52*second, failures), "complete; PlanJourney 1 (GetTrain 1 timeout, ServerError)")
	}
}

func TestMissedPartOfACutBinaryReplyKeepsItsCallTheCause(t *testing.T) {
	for _, closeTaps := range []Taps{BothTaps, SenderTap} {
		site, inner := newFailingJourney(t, BinaryTCP, 50620*millisecond+GatewayDelay)
		setCallTimeout(site, second)
		inner.Send(50020*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.SendPart(50022*millisecond, Server, Message{Type: "Ok", CallID: 1}, 0, 14, SenderTap)
		inner.SendControl(50023*millisecond, Client, packet.ACK)
		inner.TransmitControl(50620*millisecond, Server, packet.RST|packet.ACK, closeTaps)
		answer := explainWithDeltas(t, site, 50*second, 51*second, selectTrain(1))
		checkAnswer(t, answer, "complete; PlanJourney 1 (GetTrain 1 aborted, ServerError)")
		if call, cause := findStep(answer, "GetTrain"), answer.Traces[0].Cause; cause == nil || cause.Step != call.ID {
			t.Errorf("with the close in the taps %v the cause is %+v, expected step %s", closeTaps, cause, call.ID)
		}
	}
}

func setCallTimeout(site *Site, timeout time.Duration) {
	for _, rule := range site.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Message == "GetTrain" {
				step.Outcomes = append(step.Outcomes, model.Outcome{Reply: model.TimeoutOutcome, Count: 10})
				step.Timeout = int64(timeout)
			}
		}
	}
}
