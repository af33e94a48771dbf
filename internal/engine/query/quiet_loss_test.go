package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func isLossReported(answer *trace.Answer) bool {
	return slices.ContainsFunc(answer.Traces, func(found trace.Trace) bool { return len(found.Gaps)+len(found.PossibleLoss) > 0 })
}

// Every tap misses a GetTrain that is never answered, and gateway fails the request.
func TestMissedCallOfAQuietFlowIsReportedOnItsOwnTrace(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*quietSeed, 3))
	for index := range 45 {
		flow := drawQuietFlow(random, index)
		if flow.codec == HTTP {
			continue // the next call would be pipelined
		}
		delay := min(time.Duration(1+random.IntN(400))*millisecond, flow.period/2)
		t.Run(fmt.Sprintf("%+v %s", flow, delay), func(t *testing.T) {
			t.Parallel()
			site := flow.buildSite(t, func(outer, inner *Connection) {
				at := flow.getTime(quietTrain)
				outer.Send(at, Client, Message{Type: "PlanJourney", CallID: quietTrain, Train: quietTrain}, BothTaps)
				inner.SendUnacknowledged(at+GatewayDelay, Client, Message{Type: "GetTrain", CallID: quietTrain, Train: quietTrain}, NoTap)
				outer.Send(at+delay, Server, Message{Type: "ServerError", CallID: quietTrain}, BothTaps)
			})
			if answer := flow.explainJourney(site, quietTrain); answer.Status != trace.Complete || !isLossReported(answer) {
				t.Errorf("the answer is %q, expected a complete one with a gap or a possible loss", DescribeAnswer(answer))
			}
			if isLossReported(flow.explainJourney(site, quietTrain-2)) {
				t.Error("an earlier journey reports a loss")
			}
		})
	}
}

func TestRequestThatLeavesItsRuleBesideABusyFlowHasNoPossibleLoss(t *testing.T) {
	t.Parallel()
	flow := quietFlow{codec: BinaryUDP, period: 100 * millisecond, hasCalleeTap: true}
	answer := flow.explainJourney(flow.buildSite(t, func(outer, _ *Connection) {
		outer.Send(flow.getTime(quietTrain), Client, Message{Type: "PlanJourney", CallID: quietTrain, Train: quietTrain}, BothTaps)
		outer.Send(flow.getTime(quietTrain)+millisecond, Server, Message{Type: "ServerError", CallID: quietTrain}, BothTaps)
	}), quietTrain)
	if checkAnswer(t, answer, "complete; PlanJourney 3 (ServerError)"); isLossReported(answer) {
		t.Errorf("the trace has the possible loss %v, although the next call continues the flow", answer.Traces[0].PossibleLoss)
	}
}

// gateway retransmits the first of nine segments in the next tile, and its tap then has no frame for 1.4 s.
func TestAcknowledgedRetransmissionBeforeASilenceIsNoInterruption(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	alarm := Message{Type: "Alarm"}
	for index := range 16 {
		inner.Send(50250*millisecond+time.Duration(index)*millisecond, Client, alarm, BothTaps)
	}
	beforeLoss := *inner
	inner.SendUnacknowledged(50350*millisecond, Client, alarm, SenderTap)
	for index := range 8 {
		inner.SendUnacknowledged(50400*millisecond+time.Duration(index)*millisecond, Client, alarm, BothTaps)
	}
	beforeLoss.Transmit(50600*millisecond, Client, alarm, BothTaps)
	inner.SendControl(50601*millisecond, Server, packet.ACK)
	inner.Send(52*second, Client, alarm, BothTaps)
	const protocolOffset, tcpProtocol = 23, 6
	site.Filter = func(host Host, frame packet.Frame) bool {
		return host != Gateway || frame.Data[protocolOffset] == tcpProtocol
	}
	checkStatus(t, site.Explain(50*second, 53*second, trace.Query{}), "complete")
}

func TestFailuresIncludeATimeoutWhoseReplyIsLate(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, serviceTime := range []time.Duration{15 * millisecond, 100 * millisecond, 300 * millisecond, 3 * second} {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			setCallTimeouts(site, 20*millisecond)
			journeys := listJourneys(100, 50*millisecond, 2*millisecond)
			journeys[20].ServiceTime = serviceTime
			AddJourneys(outer, inner, journeys...)
			for _, filters := range []trace.Query{failures, {Failures: true, Host: "app-2"}, {Failures: true, Type: "GetTrain"}} {
				answer := explainWithDeltas(t, site, 50*second, 52*second, filters)
				if serviceTime < 20*millisecond {
					checkAnswer(t, answer, "complete")
					continue
				}
				testutil.ExpectFailure(t, "late-timeouts", func(t testing.TB) {
					checkAnswer(t, answer, "complete; PlanJourney 20 (GetTrain 20 timeout (Ok), Ok)")
				})
			}
		}
	})
}
