package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestCallerCloseWithTheTimestampOfTheServersHidesNoCutResponse(t *testing.T) {
	site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
	inner.Send(50010*millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendPart(50012*millisecond, Server, Message{Type: "Ok"}, 0, 25, BothTaps)
	closeTime := 50014 * millisecond
	inner.SendControl(closeTime, Server, packet.FIN|packet.ACK)
	inner.TransmitControl(closeTime+Transit, Client, packet.FIN|packet.ACK, SenderTap)
	inner.TransmitControl(closeTime-Transit, Client, packet.FIN|packet.ACK, ReceiverTap)
	checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{}), "complete; GetTrain 1 aborted")
}

func TestAbortThatFollowsANestedAbortIsAnUncertainOrigin(t *testing.T) {
	for delay, isRelayed := range map[time.Duration]bool{GatewayDelay: true, 2 * second: false} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
		inner.Send(50010*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.SendControl(50013*millisecond, Server, packet.RST|packet.ACK)
		outer.SendControl(50013*millisecond+delay, Server, packet.RST|packet.ACK)
		step := findStep(site.Explain(50*second, 51*second, failures), "PlanJourney")
		isListed := slices.ContainsFunc(step.CauseCandidates, func(candidate trace.Candidate) bool { return candidate.Type == "GetTrain" })
		if isListed != isRelayed || isRelayed && step.CauseConfidence > 0.5 {
			t.Errorf("after %s the cause has the confidence %v and the candidates %+v", delay, step.CauseConfidence, step.CauseCandidates)
		}
	}
}

// The packets of one direction wait in a switch, except the message that the callee's tap misses.
func TestRecoveredMessageKeepsItsOrderOnACongestedLink(t *testing.T) {
	checkOrder := func(t testing.TB, codec Codec, congested Side) {
		const queueDelay = 150 * millisecond
		site, _, inner := newJourneySite(t, codec, 2*millisecond)
		const flagsOffset = 47 // the messages carry all acknowledgements
		site.Filter = func(_ Host, frame packet.Frame) bool {
			return codec == BinaryUDP || len(frame.Data) <= flagsOffset || packet.Flags(frame.Data[flagsOffset]) != packet.ACK
		}
		for train := range 40 {
			at := 50*second + time.Duration(train)*160*millisecond
			for side, message := range []Message{{Type: "GetTrain", CallID: train + 1, Train: train}, {Type: "Ok", CallID: train + 1}} {
				switch {
				case Side(side) != congested:
					inner.Send(at, Side(side), message, BothTaps)
				case train == 20:
					inner.Send(at, congested, message, [...]Taps{SenderTap, ReceiverTap}[side])
				default:
					inner.Transmit(at, congested, message, SenderTap)
					at += queueDelay
					inner.Send(at, congested, message, ReceiverTap)
				}
				at += 2 * millisecond
			}
		}
		checkAnswer(t, site.Explain(50*second, 58*second, selectTrain(20)),
			[...]string{"complete; GetTrain 20 capture_loss@app-2 (Ok)", "complete; GetTrain 20 (Ok capture_loss@app-2)"}[congested])
	}
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		checkOrder(t, codec, Client)
		checkOrder(t, codec, Server)
	})
}

func TestReplyOfWhichOnlyAPartArrivesAnswersNoCall(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	reply := Message{Type: "Ok", CallID: 1}
	inner.Send(50010*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.SendPart(50012*millisecond, Server, reply, 0, 10, BothTaps)
	for _, delay := range []time.Duration{0, 200, 600, 1400, 3000} {
		at, retransmitter := (50013+delay)*millisecond, *inner
		site.Misses = func(_ Host, frameTime time.Duration) bool { return frameTime > at } // nothing acknowledges it
		retransmitter.SendPart(at, Server, reply, 10, 20, SenderTap)
	}
	if step := findStep(site.Explain(50*second, 51*second, trace.Query{}), "GetTrain"); step.Outcome != trace.Unanswered {
		t.Errorf("the outcome is %q, expected %s", step.Outcome, trace.Unanswered)
	}
}

// Each packet takes 1 ms, and one other reply 30 ms more. The gateway gives up 21 ms before the reply is sent, and misses it.
func TestQueuedPacketMakesNoMissedLateReplyTimely(t *testing.T) {
	site, _, _ := newJourneySite(t, BinaryUDP, 2*millisecond)
	addRequest := func(at, serviceTime, queueDelay time.Duration, train int) {
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		call, reply := Message{Type: "GetTrain", CallID: train, Train: train}, Message{Type: "ServerError", CallID: train}
		outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: train, Train: train}, BothTaps)
		inner.Transmit(at, Client, call, SenderTap)
		inner.Send(at+millisecond, Client, call, ReceiverTap)
		inner.Transmit(at+millisecond+serviceTime, Server, reply, SenderTap)
		wait := 2*millisecond + serviceTime + queueDelay
		if wait < 100*millisecond {
			inner.Send(at+wait, Server, reply, ReceiverTap)
		}
		outer.Send(at+min(wait, 100*millisecond)+GatewayDelay, Server, reply, BothTaps)
	}
	for train := range 40 {
		addRequest(50*second+time.Duration(train)*50*millisecond, millisecond, 0, train)
	}
	addRequest(51075*millisecond, millisecond, 30*millisecond, 99)
	addRequest(51030*millisecond, 120*millisecond, 0, 100)
	if step := findStep(site.Explain(51*second, 52*second, selectTrain(100)), "GetTrain"); step.Outcome != trace.Timeout {
		t.Errorf("the outcome is %q, expected %s", step.Outcome, trace.Timeout)
	}
}

func TestFrequentUnprofiledTimeoutsKeepTheirTraces(t *testing.T) {
	site, _, _ := newJourneySite(t, HTTP, 2*millisecond)
	const requestCount = 60
	for train := range requestCount {
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		at := 50*second + time.Duration(train)*20*millisecond
		outer.Send(at, Client, Message{Type: "PlanJourney", Train: train}, BothTaps)
		inner.Send(at+GatewayDelay, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
		outer.Send(at+101*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
		inner.Send(at+150*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	}
	expected := "complete"
	for train := range requestCount {
		expected += fmt.Sprintf("; PlanJourney %d (GetTrain %[1]d timeout (Ok), ServerError)", train)
	}
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, trace.Query{}), expected)
}

// 5,000 requests a second pass a link of 1 to 21 ms, and the caller's tap misses one call.
func TestOneRecoveredCallSplitsNoOtherTraceOfABusyHost(t *testing.T) {
	site, _, _ := newJourneySite(t, HTTP, 2*millisecond)
	random, train := rand.New(rand.NewPCG(1, 2)), 0
	for index := range time.Duration(250) {
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		for start := 50*second + index*200*time.Microsecond; start < 50600*millisecond; start += 50 * millisecond {
			train++
			at := start + GatewayDelay
			outer.Send(start, Client, Message{Type: "PlanJourney", Train: train}, BothTaps)
			for side, message := range []Message{{Type: "GetTrain", Train: train}, {Type: "Ok"}} {
				if train != 1207 || Side(side) == Server {
					inner.Transmit(at, Side(side), message, SenderTap)
				}
				at += millisecond + time.Duration(random.Int64N(int64(20*millisecond)))
				inner.Send(at, Side(side), message, ReceiverTap)
				at += [...]time.Duration{2 * millisecond, GatewayDelay}[side]
			}
			outer.Send(at, Server, Message{Type: "Ok"}, BothTaps)
		}
	}
	if traceCount := len(site.Explain(50*second, 51*second, trace.Query{}).Traces); traceCount != train {
		t.Errorf("%d traces, expected %d", traceCount, train)
	}
}

// countFalseTimeouts explains requests that no field tells apart, of which the gateway fails every fifth without a call.
func countFalseTimeouts(t *testing.T, seed uint64) int {
	site, _, _ := newJourneySite(t, HTTP, 2*millisecond)
	random, at := rand.New(rand.NewPCG(seed, 2)), 50*second
	drawDelay := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)))
	}
	for index := range 1000 {
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		at += time.Duration(random.ExpFloat64() * float64(4*millisecond))
		replyTime, replyType := at+drawDelay(20*millisecond, 90*millisecond), "ServerError"
		outer.Send(at, Client, Message{Type: "PlanJourney", Train: 7}, BothTaps)
		if index%5 != 0 {
			inner.Send(at+drawDelay(200*time.Microsecond, 800*time.Microsecond), Client, Message{Type: "GetTrain", Train: 7}, BothTaps)
			replyType = "Ok"
			inner.Send(replyTime, Server, Message{Type: replyType}, BothTaps)
		}
		outer.Send(replyTime+drawDelay(200*time.Microsecond, 20*millisecond), Server, Message{Type: replyType}, BothTaps)
	}
	return strings.Count(DescribeAnswer(site.Explain(50*second, 56*second, failures)), "timeout")
}

func TestOwnFailureTakesNoSuccessfulCallOfAnEqualRequest(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 5, 31} {
		if timeoutCount := countFalseTimeouts(t, seed); timeoutCount > 0 {
			t.Errorf("seed %d: %d timeouts, expected none", seed, timeoutCount)
		}
	}
}
