package query_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
	"kilntrace/internal/sim/workload/workloadtest"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
)

var (
	failures     = trace.Query{Failures: true}
	streamCodecs = []Codec{HTTP, BinaryTCP}
)

func selectTrain(train int) trace.Query {
	return trace.Query{Fields: trace.FieldFilters{"train": fmt.Sprint(train)}}
}

// newJourneySite returns a site of 100 s with a connection to each server.
func newJourneySite(t testing.TB, codec Codec, serviceTime time.Duration) (site *Site, outer, inner *Connection) {
	site = NewSite(t, codec, serviceTime, 100*second)
	return site, site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
}

// listJourneys returns count journeys from 50 s on, whose trains are their indexes.
func listJourneys(count int, interval, serviceTime time.Duration) (journeys []Journey) {
	for train := range count {
		journeys = append(journeys, Journey{Time: 50*second + 20*millisecond + time.Duration(train)*interval, ServiceTime: serviceTime, Train: train})
	}
	return journeys
}

func checkAnswer(t testing.TB, answer *trace.Answer, expected string) {
	t.Helper()
	if actual := DescribeAnswer(answer); actual != expected {
		t.Errorf("the answer is %.600q\nexpected      %q", actual, expected)
	}
}

func findStep(answer *trace.Answer, messageType string) trace.Step {
	steps := answer.Traces[0].Steps
	return steps[slices.IndexFunc(steps, func(step trace.Step) bool { return step.Type == messageType })]
}

func runWithCodecs(t *testing.T, codecs []Codec, test func(t *testing.T, codec Codec)) {
	for _, codec := range codecs {
		t.Run(string(codec), func(t *testing.T) { test(t, codec) })
	}
}

func TestCallIsNotUnansweredIfItsReplyMayLieInMissingTime(t *testing.T) {
	for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotUnderstood, timeline.NotCaptured} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 10*second)
		AddJourneys(outer, inner, listJourneys(1, 0, 10*second)...)
		site.RemoveRange(Gateway, 55*second, 65*second, reason)
		site.RemoveRange(Timetable, 55*second, 65*second, reason)
		checkAnswer(t, site.Explain(50*second, 51*second, failures), "partial "+string(reason))
	}
}

func TestFieldFilterNamesTheTimeThatMayHoldTheCall(t *testing.T) {
	for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotUnderstood, timeline.NotCaptured} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 10*second)
		AddJourneys(outer, inner, listJourneys(1, 0, 10*second)...)
		checkAnswer(t, site.Explain(60*second, 61*second, selectTrain(0)), "complete; PlanJourney 0 (GetTrain 0 (Ok), Ok)")
		site.RemoveRange(Gateway, 0, 55*second, reason)
		site.RemoveRange(Timetable, 0, 55*second, reason)
		checkAnswer(t, site.Explain(60*second, 61*second, selectTrain(0)), "partial "+string(reason))
	}
}

func TestRunBesideAReplyToAnExpiredCallIsPartial(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 10*second)
	AddJourneys(outer, inner, Journey{Time: 50 * second, ServiceTime: 10 * second}, Journey{Time: 60 * second, ServiceTime: 10 * second, Train: 1})
	site.RemoveRange(Gateway, 0, 55*second, timeline.Expired)
	if answer := site.Explain(60*second, 60*second+100*time.Microsecond, trace.Query{}); answer.Status != trace.Partial {
		t.Errorf("the answer is %q, expected a partial one", DescribeAnswer(answer))
	}
}

// The first hole on the flow of the reply also holds a lost call's reply, and the second, 14 s later, a reply to no open call.
func TestLostReplyLiesInTheFirstHole(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(800, 20*millisecond, 2*millisecond)
	journeys[5].ServiceTime, journeys[5].Taps[2] = 810*millisecond, NoTap
	journeys[40].ServiceTime, journeys[40].Taps[2] = 14*second+10*millisecond, NoTap
	AddJourneys(outer, inner, journeys...)
	answer := site.Explain(50*second, 50200*millisecond, selectTrain(5))
	checkAnswer(t, answer, "complete; PlanJourney 5 (GetTrain 5 (?), Ok)")
	if gap := answer.Traces[0].Gaps[0]; !NewRange(50900*millisecond, 51*second).Contains(int64(gap.Start)) {
		t.Errorf("the gap starts at %s, expected 810 ms after the call", gap.Start)
	}
}

func TestMissedMessageOnAnIdleConnectionIsAGap(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, serviceTime := range []time.Duration{800 * millisecond, 3 * second} {
			site, outer, inner := newJourneySite(t, codec, serviceTime)
			journeys := listJourneys(4, 5*second, serviceTime)
			journeys[1].Taps[3], journeys[2].Taps[0] = NoTap, NoTap
			AddJourneys(outer, inner, journeys...)
			checkAnswer(t, site.Explain(50*second, 70*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), ?)")
			checkAnswer(t, site.Explain(50*second, 70*second, failures), "complete")
			if answer := site.Explain(60*second, 65*second, trace.Query{Type: "Ok"}); !slices.ContainsFunc(answer.Traces, func(found trace.Trace) bool {
				return len(found.Gaps) > 0 && found.Gaps[0].Parent == nil
			}) {
				t.Errorf("the answer is %q, expected a lost call as a root", DescribeAnswer(answer))
			}
		}
	})
}

func TestReportedDropCanHoldAReply(t *testing.T) {
	for drop, expected := range map[timeline.Range]string{
		NewRange(50022*millisecond, 50052*millisecond): "complete",
		// The count of a whole file comes with each tile that has a packet.
		NewRange(50*second, 50250*millisecond): "complete; PlanJourney 0 unanswered (GetTrain 0 (Ok))",
	} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		site.Misses = func(host Host, at time.Duration) bool { return host == Gateway && at > 50022900*time.Microsecond }
		site.Drops[Gateway] = []capture.Drop{{Range: drop, Count: 2}}
		AddJourneys(outer, inner, listJourneys(1, 0, 2*millisecond)...)
		checkAnswer(t, site.Explain(50*second, 51*second, failures), expected)
	}
}

func TestICMPErrorDoesNotEndTheSearchForAReply(t *testing.T) {
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		site, outer, inner := newJourneySite(t, codec, second)
		inner.Reject(50100 * millisecond)
		AddJourneys(outer, inner, listJourneys(1, 0, second)...)
		checkAnswer(t, site.Explain(50*second, 52*second, trace.Query{}), "complete; PlanJourney 0 (GetTrain 0 (Ok), Ok)")
	})
}

func TestLossOfAnotherExchangeHoldsNoReply(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, test := range []struct {
			stall    time.Duration
			callTaps Taps // of the other exchange
			expected string
		}{
			{3 * second, NoTap, "complete; PlanJourney 100 (GetTrain 100 (Ok), Ok)"},
			{6 * second, BothTaps, "complete; PlanJourney 100 (GetTrain 100 (Ok), Ok)"},
			{time.Hour, NoTap, "complete; PlanJourney 100 unanswered (GetTrain 100 unanswered)"},
		} {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			journeys := listJourneys(900, 10*millisecond, 2*millisecond)
			journeys[100].ServiceTime = test.stall + 5*millisecond
			journeys[130].Taps = [4]Taps{test.callTaps, test.callTaps, NoTap, NoTap}
			AddJourneys(outer, inner, journeys...)
			checkAnswer(t, site.Explain(50*second, 59*second, selectTrain(100)), test.expected)
		}
	})
}

func TestRetransmittedMessageIsOneStep(t *testing.T) {
	backoff := []time.Duration{0, 200 * millisecond, 600 * millisecond, 1400 * millisecond, 3 * second, 6200 * millisecond, 12600 * millisecond}
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, delays := range [][]time.Duration{backoff[:4], backoff[:5], backoff, {0, 2100 * millisecond}, {0, 3 * second}} {
			for _, delayed := range []string{"GetTrain", "Ok"} {
				site, outer, inner := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(200, 100*millisecond, 2*millisecond)...)
				at, transit := 52050*millisecond, delays[len(delays)-1]
				outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
				for side, messageType := range []string{"GetTrain", "Ok"} {
					message := Message{Type: messageType, CallID: 999, Train: 999}
					if messageType == delayed {
						for _, delay := range delays[:len(delays)-1] {
							inner.Transmit(at+delay, Side(side), message, SenderTap)
						}
						at += transit
					}
					inner.Send(at, Side(side), message, BothTaps)
					at += 2 * millisecond
				}
				outer.Send(at-2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 999}, BothTaps)
				answer := site.Explain(50*second, 70*second, selectTrain(999))
				checkAnswer(t, answer, "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)")
				if step := findStep(answer, delayed); (time.Duration(step.ReceiveTime-step.SendTime) - transit).Abs() > millisecond {
					t.Errorf("%s takes %s, expected %s", delayed, time.Duration(step.ReceiveTime-step.SendTime), transit)
				}
			}
		}
	})
}

func TestSegmentThatIsNeverAcknowledgedIsNotDelivered(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(100, 100*millisecond, 2*millisecond)...)
	outer.Send(52050*millisecond, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
	for _, delay := range []time.Duration{0, 200, 600, 1400, 3000} {
		inner.Transmit((52050+delay)*millisecond+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, SenderTap)
	}
	checkAnswer(t, site.Explain(50*second, 60*second, selectTrain(999)),
		"complete; PlanJourney 999 unanswered (GetTrain 999 unanswered not_delivered network_loss@app-2)")
}

// Each of four connections numbers its calls from 1. The replies come in the order of the calls, within a tile or much later.
func TestReplyPairsWithTheCallOfItsOwnConnection(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, serviceTime := range []time.Duration{100 * millisecond, 300 * millisecond, 3 * second} {
			site, expected := NewSite(t, codec, serviceTime, 100*second), "complete"
			for train := range 4 {
				inner, at := site.Connect(45*second, Timetable), 50*second+time.Duration(train)*serviceTime/3
				outcome := [...]string{"Ok", "ServerError"}[train%2]
				inner.Send(at, Client, Message{Type: "GetTrain", CallID: 1, Train: train}, BothTaps)
				inner.Send(at+serviceTime, Server, Message{Type: outcome, CallID: 1}, BothTaps)
				expected += fmt.Sprintf("; GetTrain %d (%s)", train, outcome)
			}
			checkAnswer(t, site.Explain(50*second, 60*second, trace.Query{}), expected)
		}
	})
}

func TestReplyOnAnotherConnectionPairsIfCallIDsAreUnique(t *testing.T) {
	site, expected := NewSite(t, BinaryTCP, 2*millisecond, 100*second), "complete"
	pool := []*Connection{site.Connect(5*second, Timetable), site.Connect(5*second, Timetable)}
	pool[0].Send(5500*millisecond, Client, Message{Type: "GetTrain"}, BothTaps)
	pool[0].Send(5502*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	for train := 1; train < 6; train++ {
		at := 6*second + time.Duration(train)*200*millisecond
		pool[train%2].Send(at, Client, Message{Type: "GetTrain", CallID: train, Train: train}, BothTaps)
		pool[1-train%2].Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: train}, BothTaps)
		expected += fmt.Sprintf("; GetTrain %d (Ok)", train)
	}
	checkAnswer(t, site.Explain(6*second, 8*second, trace.Query{}), expected)
}

func TestReplyOnASiblingHidesNoAbort(t *testing.T) {
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	aborted, answered := site.Connect(45*second, Timetable), site.Connect(45*second, Timetable)
	aborted.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	answered.Send(50001*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 2}, BothTaps)
	answered.Send(50003*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	aborted.SendControl(50005*millisecond, Server, packet.RST|packet.ACK)
	checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{}), "complete; GetTrain 1 aborted; GetTrain 2 (Ok)")
}

func TestFailuresOfOneTypeIncludeAbortedAndRefusedCalls(t *testing.T) {
	filters := trace.Query{Failures: true, Type: "GetTrain"}
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, delay := range []time.Duration{5 * millisecond, 2 * second} {
			site, _, inner := newJourneySite(t, codec, 2*millisecond)
			inner.Send(50020*millisecond, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
			inner.SendControl(50020*millisecond+delay, Server, packet.RST|packet.ACK)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 50021*millisecond, filters), "complete; GetTrain 1 aborted")
		}
	})
	site, outer, _ := newJourneySite(t, HTTP, 2*millisecond)
	outer.Send(50020*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	site.RefuseConnection(50020*millisecond+GatewayDelay, Timetable)
	outer.Send(50021*millisecond, Server, Message{Type: "ServerError"}, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, filters), "complete; PlanJourney 1 (GetTrain connection_refused, ServerError)")
	checkAnswer(t, explainWithDeltas(t, site, 50020100*time.Microsecond, 51*second, trace.Query{Type: "PlanJourney"}), "complete")
}

func TestCallIsUnansweredOnceBothEndsHaveClosed(t *testing.T) {
	site := NewSite(t, BinaryTCP, 2*millisecond, 60*second)
	inner := site.Connect(45*second, Timetable)
	inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	inner.SendControl(51*second, Client, packet.FIN|packet.ACK)
	inner.SendControl(51001*millisecond, Server, packet.FIN|packet.ACK)
	inner.SendControl(51002*millisecond, Client, packet.ACK)
	checkAnswer(t, site.Explain(50*second, 51*second, failures), "complete; GetTrain 1 unanswered")
}

// explainWithDeltas is Site.Explain, and checks that stored records give the same answer.
func explainWithDeltas(t *testing.T, site *Site, start, end time.Duration, filters trace.Query) *trace.Answer {
	t.Helper()
	expected, window := site.Explain(start, end, filters), NewRange(start, end)
	options := query.Options{Records: &memoryRecords{records: map[recordKey][]byte{}}}
	newEngine := func() *query.Engine {
		engine, err := query.NewEngine(site.Model, site, options)
		testutil.NoError(t, err)
		return engine
	}
	storeSpan(t, newEngine().NewSession(query.SessionOptions{}), window.Widen(2*timeline.SlotLength))
	filters.Start, filters.End = trace.Time(window.Start), trace.Time(window.End)
	if actual := workloadtest.Explain(t, newEngine(), filters); !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
		t.Errorf("with records the answer is %q, and without them %q", DescribeAnswer(actual), DescribeAnswer(expected))
	}
	return expected
}

func TestUndescribedMessageThatMayBeTheReplyIsNamed(t *testing.T) {
	for callID, expected := range map[int]string{7: "partial not_understood", 8: "complete; GetTrain 1 unanswered"} {
		site, _, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 7, Train: 1}, BothTaps)
		inner.Send(53*second, Server, Message{Type: "Undescribed", CallID: callID}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), expected)
	}
}

func TestProxyRepeatsARefusedCallForEachOfItsReceivers(t *testing.T) {
	for refusedCount := 1; refusedCount <= 3; refusedCount++ {
		site := NewEditedSite(t, HTTP, 2*millisecond, 100*second, strings.NewReplacer("peers: [timetable]", "peers: [timetable, b, c, d]",
			"components:\n", "components:\n  - {id: 4, name: b, class: Timetable, host: app-2, peers: [], ports: [9001]}\n"+
				"  - {id: 5, name: c, class: Timetable, host: app-2, peers: [], ports: [9002]}\n"+
				"  - {id: 6, name: d, class: Timetable, host: app-2, peers: [], ports: [9003]}\n"))
		outer, inner, at := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), 52020*millisecond
		outer.Send(at, Client, Message{Type: "PlanJourney", Train: 99}, BothTaps)
		for range refusedCount {
			at += GatewayDelay
			site.RefuseConnection(at, Timetable)
		}
		inner.Send(at+GatewayDelay, Client, Message{Type: "GetTrain", Train: 99}, BothTaps)
		inner.Send(at+2500*time.Microsecond, Server, Message{Type: "Ok"}, BothTaps)
		outer.Send(at+3*millisecond, Server, Message{Type: "Ok"}, BothTaps)
		answer := site.Explain(52*second, 53*second, trace.Query{})
		checkAnswer(t, answer, "complete; PlanJourney 99 ("+strings.Repeat("GetTrain connection_refused, ", refusedCount)+"GetTrain 99 (Ok), Ok)")
		if cause := answer.Traces[0].Cause; cause != nil {
			t.Errorf("after %d refusals the cause is %+v, expected that the last attempt recovers them", refusedCount, cause)
		}
	}
}
