package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	. "kilntrace/internal/sim/journeytest"
)

const (
	lostReplyAnswer     = "complete; PlanJourney 100 (GetTrain 100 (?), Ok)"
	capturedReplyAnswer = "complete; PlanJourney 100 (GetTrain 100 (Ok), Ok)"
)

// checkLiveAnswer checks the trace of journeys[100] with all captures, and with those up to 6 s after its start. It returns the latter.
func checkLiveAnswer(t testing.TB, codec Codec, journeys []Journey, expected, expectedLive string) *trace.Answer {
	t.Helper()
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	AddJourneys(outer, inner, journeys...)
	start := journeys[100].Time
	checkAnswer(t, site.Explain(start, start+10*millisecond, selectTrain(100)), expected)
	site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
	site.RemoveRange(Timetable, start+6*second, 100*second, timeline.NotFlushed)
	answer := site.Explain(start, start+10*millisecond, selectTrain(100))
	if expectedLive != string(answer.Status) {
		checkAnswer(t, answer, expectedLive)
	}
	return answer
}

func checkCandidates(t testing.TB, answer *trace.Answer, messageType string, expected ...string) {
	t.Helper()
	candidates := findStep(answer, messageType).OutcomeCandidates
	if !slices.EqualFunc(candidates, expected, func(candidate trace.OutcomeCandidate, outcome string) bool { return candidate.Outcome == outcome }) {
		t.Errorf("%s has the outcome candidates %v, expected %v", messageType, candidates, expected)
	}
}

func TestReplyThatItsConnectionProvesLostIsNotAwaited(t *testing.T) {
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	journeys[30].Taps[2] = NoTap
	journeys[100].ServiceTime, journeys[100].Taps[2] = 1010*millisecond, NoTap
	checkLiveAnswer(t, BinaryTCP, journeys, lostReplyAnswer, lostReplyAnswer)

	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) { // the connection is idle meanwhile
		journeys := listJourneys(300, 50*millisecond, 2*millisecond)
		journeys[100].ServiceTime, journeys[100].Taps[2] = 810*millisecond, NoTap
		for i := 101; i < len(journeys); i++ {
			journeys[i].Time += second
		}
		checkLiveAnswer(t, codec, journeys, lostReplyAnswer, lostReplyAnswer)
	})
}

func TestLostReplyToAnotherCallProvesNoLoss(t *testing.T) {
	for _, other := range []int{1, 99, 110, 120} {
		for _, callTaps := range []Taps{BothTaps, NoTap} {
			journeys := listJourneys(400, 50*millisecond, 2*millisecond)
			journeys[100].ServiceTime = 10010 * millisecond
			journeys[other].ServiceTime = time.Duration(120-other)*50*millisecond + 10*millisecond
			journeys[other].Taps[1], journeys[other].Taps[2] = callTaps, NoTap
			checkLiveAnswer(t, BinaryTCP, journeys, capturedReplyAnswer, "partial")
		}
	}
}

// Two calls are open at a hole of one reply. Only the next message of the caller's run shows which it holds.
func TestLostReplyBesideAStalledCallIsNotAwaited(t *testing.T) {
	journeys := listJourneys(400, 50*millisecond, 2*millisecond)
	journeys[99].ServiceTime = 10060 * millisecond
	journeys[100].ServiceTime, journeys[100].Taps[2] = 1010*millisecond, NoTap
	checkCandidates(t, checkLiveAnswer(t, BinaryTCP, journeys, lostReplyAnswer, lostReplyAnswer), "GetTrain")
}

func TestAnsweredCallWhoseEndWasMissedDoesNotCompeteForAHole(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	journeys[100].ServiceTime, journeys[100].Taps[2] = 1010*millisecond, NoTap
	AddJourneys(outer, inner, journeys[:50]...)
	call, at := Message{Type: "GetTrain", CallID: 50, Train: 50}, journeys[50].Time
	inner.SendPart(at, Client, call, 0, 17, BothTaps)
	inner.SendPart(at+millisecond, Client, call, 17, 20, NoTap)
	inner.Send(at+3*millisecond, Server, Message{Type: "Ok", CallID: 50}, BothTaps)
	AddJourneys(outer, inner, journeys[51:]...)
	start := journeys[100].Time
	site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
	site.RemoveRange(Timetable, start+6*second, 100*second, timeline.NotFlushed)
	checkAnswer(t, site.Explain(start, start+10*millisecond, selectTrain(100)), lostReplyAnswer)
}

// explainSlowCallBesideALoss returns the trace of a call of 10 s, during which every tap misses length bytes from its callee.
func explainSlowCallBesideALoss(t *testing.T, length int, isReply bool) *trace.Answer {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	start := journeys[100].Time
	AddJourneys(outer, inner, journeys[:100]...)
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 100, Train: 100}, BothTaps)
	AddJourneys(outer, inner, journeys[101:120]...)
	if isReply {
		inner.Send(journeys[120].Time, Client, Message{Type: "GetTrain", CallID: 120, Train: 120}, BothTaps)
	}
	inner.SendBytes(journeys[120].Time+2*millisecond, Server, make([]byte, length), NoTap)
	AddJourneys(outer, inner, journeys[121:]...)
	inner.Send(start+10*second, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	outer.Send(start+10*second+GatewayDelay, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	return site.Explain(start, start+10*millisecond, selectTrain(100))
}

func TestLargerLostReplyProvesNoSecondOne(t *testing.T) {
	for _, length := range []int{28, 200} {
		checkAnswer(t, explainSlowCallBesideALoss(t, length, true), capturedReplyAnswer)
	}
}

func TestLostEventProvesNoReply(t *testing.T) {
	for _, length := range []int{20, 28} {
		checkAnswer(t, explainSlowCallBesideALoss(t, length, false), capturedReplyAnswer)
	}
}

// The client has no tap, so no run shows that it still waits beside the loss of a message that is as long as a reply.
func TestReplyAfterTheEndOfItsSearchNamesItsCall(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	start := journeys[100].Time
	AddJourneys(outer, inner, journeys[:100]...)
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
	AddJourneys(outer, inner, journeys[101:120]...)
	outer.Send(journeys[120].Time, Server, Message{Type: "Alarm"}, NoTap)
	AddJourneys(outer, inner, journeys[121:]...)
	outer.Send(start+16*second, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	call := site.Explain(start, start+10*millisecond, selectTrain(100))
	checkCandidates(t, call, "PlanJourney", trace.Answered, trace.Unanswered)
	named := findStep(site.Explain(start+16*second, start+17*second, trace.Query{}), "Ok").Alternatives
	if len(named) != 1 || named[0].Trace != call.Traces[0].ID || named[0].Type != "PlanJourney" {
		t.Errorf("the late reply has the alternatives %+v, expected PlanJourney in trace %s", named, call.Traces[0].ID)
	}
}

func setCallTimeouts(site *Site, timeout time.Duration) {
	for _, rule := range site.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Call {
				step.Timeout = int64(timeout)
			}
		}
	}
}

func TestDatagramThatTheNetworkLostIsNotAwaitedBeyondItsTimeout(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	start := journeys[100].Time
	setCallTimeouts(site, 20*millisecond)
	AddJourneys(outer, inner, journeys[:100]...)
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 100, Train: 100}, SenderTap)
	outer.Send(start+20*millisecond+2*GatewayDelay, Server, Message{Type: "ServerError", CallID: 100}, BothTaps)
	AddJourneys(outer, inner, journeys[101:]...)
	expected := DescribeAnswer(site.Explain(start, start+10*millisecond, selectTrain(100)))
	site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
	site.RemoveRange(Timetable, start+6*second, 100*second, timeline.NotFlushed)
	answer := site.Explain(start, start+10*millisecond, selectTrain(100))
	if checkAnswer(t, answer, expected); answer.Status != trace.Complete || findStep(answer, "GetTrain").Delivery != trace.NotDelivered {
		t.Errorf("the answer is %q, expected a complete one with a call that was not delivered", expected)
	}
}

func TestDatagramThatItsCalleeForwardsIsAwaitedBeyondItsTimeout(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	site.CaptureOffice()
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	site.Model.Rules = append(site.Model.Rules, model.Rule{
		Class: "Desk", Trigger: "Alarm", Steps: []model.Step{{Operation: model.Call, To: "Gateway", Message: "PlanJourney", Timeout: int64(second)}},
	})
	journeys[100].ServiceTime, journeys[100].Taps[0] = 10010*millisecond, SenderTap
	AddJourneys(outer, inner, journeys...)
	answer := site.Explain(journeys[100].Time, journeys[100].Time+10*millisecond, selectTrain(100))
	if description := DescribeAnswer(answer); len(answer.Traces) != 1 || !strings.HasSuffix(description, "(GetTrain 100 (Ok), Ok)") {
		t.Errorf("the answer is %q, expected one trace with both late replies", description)
	}
}

// The client has no tap. One burst takes a message of it and a message to it, either of which can belong to another call.
func TestNestedCallsShowWhetherAReplyToAClientWithoutATapIsLost(t *testing.T) {
	for serviceTime, expected := range map[time.Duration]string{
		30 * millisecond: "complete; PlanJourney 100 (GetTrain 100 (Ok), ?)", 10010 * millisecond: capturedReplyAnswer,
	} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		journeys := listJourneys(400, 50*millisecond, 2*millisecond)
		start, isLost := journeys[100].Time, serviceTime < second
		if journeys[100].ServiceTime = serviceTime; isLost {
			journeys[100].Taps[3] = NoTap
		}
		AddJourneys(outer, inner, journeys[:100]...)
		outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
		inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 100, Train: 100}, BothTaps)
		outer.Send(start+28*millisecond, Client, Message{Type: "Alarm"}, BothTaps)
		outer.Send(start+29*millisecond, Client, Message{Type: "Alarm"}, NoTap)
		sendReplies := func() {
			inner.Send(start+serviceTime, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
			outer.Send(start+serviceTime+GatewayDelay, Server, Message{Type: "Ok", CallID: 100}, journeys[100].Taps[3])
		}
		if isLost {
			sendReplies()
			AddJourneys(outer, inner, journeys[101:]...)
			site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
		} else {
			outer.Send(start+30*millisecond, Server, Message{Type: "Ok", CallID: 999}, NoTap)
			AddJourneys(outer, inner, journeys[101:301]...)
			sendReplies()
		}
		checkAnswer(t, site.Explain(start, start+10*millisecond, selectTrain(100)), expected)
	}
}

func TestCallWhoseReplyIsPartlyCapturedDoesNotCompeteForAHole(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	AddJourneys(outer, inner, journeys[:85]...)
	at, reply := journeys[85].Time, Message{Type: "Ok", CallID: 85}
	outer.Send(at+400*millisecond, Client, Message{Type: "PlanJourney", CallID: 85, Train: 85}, BothTaps)
	outer.SendPart(at+402*millisecond, Server, reply, 0, 17, BothTaps)
	outer.SendPart(at+403*millisecond, Server, reply, 17, 20, NoTap)
	journeys[100].Taps[3] = NoTap
	AddJourneys(outer, inner, journeys[95:]...)
	start := journeys[100].Time
	site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
	checkAnswer(t, site.Explain(start, start+10*millisecond, selectTrain(100)), "complete; PlanJourney 100 (GetTrain 100 (Ok), ?)")
}

func TestLostReplyOfASlowTypeIsNotAwaitedOnceItsCallerHasResumed(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	for _, rule := range site.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if rule.Trigger == "GetTrain" && step.Operation == model.Reply {
				step.Delay[model.HistogramBin(int64(8*second))] = 1
			}
		}
	}
	journeys := listJourneys(300, 50*millisecond, 2*millisecond)
	journeys[100].Taps[2] = NoTap
	AddJourneys(outer, inner, journeys...)
	start := journeys[100].Time
	site.RemoveRange(Gateway, start+6*second, 100*second, timeline.NotFlushed)
	checkAnswer(t, site.Explain(start, start+10*millisecond, selectTrain(100)), lostReplyAnswer)
}
