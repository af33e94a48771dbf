package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

func TestOneTapMissOnAQuietConnectionIsRecoveredUnderSkew(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, skew := range []time.Duration{50 * millisecond, 400 * millisecond, -400 * millisecond, 1500 * millisecond, -1900 * millisecond} {
			for _, period := range []time.Duration{second, 5 * second} {
				for missStart, expected := range map[time.Duration]string{
					400 * time.Microsecond:  "complete; PlanJourney 4 (GetTrain 4 capture_loss@app-1 (ServerError capture_loss@app-1), ServerError)",
					2400 * time.Microsecond: "complete; PlanJourney 4 (GetTrain 4 (ServerError capture_loss@app-1), ServerError)",
				} {
					if codec == BinaryUDP { // nothing proves that a single datagram arrived
						expected = strings.Replace(expected, "4 (ServerError", "4 (ServerError unknown", 1)
					}
					t.Run(fmt.Sprint(skew, period, missStart), func(t *testing.T) {
						site, outer, inner := newJourneySite(t, codec, 2*millisecond)
						journeys := listJourneys(8, period, 2*millisecond)
						journeys[4].IsRefused, site.Offsets[Timetable] = true, skew
						start := journeys[4].Time
						site.Misses = func(host Host, at time.Duration) bool {
							return host == Gateway && at > start+missStart && at < start+2800*time.Microsecond
						}
						AddJourneys(outer, inner, journeys...)
						checkAnswer(t, site.Explain(start-3*second, start+3*second, failures), expected)
					})
				}
			}
		}
	})
}

func TestMessagesOfAMirrorPauseStayOutOfLaterTime(t *testing.T) {
	for _, skew := range []time.Duration{1900 * millisecond, -1900 * millisecond} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		site.Offsets[Timetable] = skew
		site.Misses = func(host Host, at time.Duration) bool { return host == Gateway && at > 55*second && at < 58*second }
		AddJourneys(outer, inner, listJourneys(700, 20*millisecond, 2*millisecond)...)
		for _, start := range []time.Duration{53 * second, 59 * second} {
			answer := site.Explain(start, start+second, trace.Query{Host: Gateway.String()})
			for index := range answer.Traces {
				train := answer.Traces[index].Steps[0].Fields["train"]
				if actual := DescribeTrace(&answer.Traces[index]); actual != fmt.Sprintf("PlanJourney %v (GetTrain %v (Ok), Ok)", train, train) {
					t.Fatalf("with a skew of %s, the window at %s has the trace %q", skew, start, actual)
				}
			}
			if len(answer.Traces) != 50 {
				t.Errorf("with a skew of %s, the window at %s has %d traces, expected 50", skew, start, len(answer.Traces))
			}
		}
	}
}

func TestWrappedSequenceNumbersJoinTheirOwnCopies(t *testing.T) {
	for _, skew := range []time.Duration{150 * millisecond, 256 * millisecond, -400 * millisecond} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		site.Offsets[Timetable] = skew
		const count = 900
		for train := range count {
			inner.Send(50*second+time.Duration(train)*millisecond, Client, Message{Type: "Alarm", Train: train}, BothTaps)
		}
		answer := site.Explain(48*second, 53*second, trace.Query{})
		for _, found := range answer.Traces {
			if evidence := found.Steps[0].Evidence; len(evidence) != 2 || time.Duration(evidence[1].CaptureTime-evidence[0].CaptureTime) != skew+Transit {
				t.Fatalf("with a skew of %s, a step has the evidence %+v", skew, evidence)
			}
		}
		if len(answer.Traces) != count {
			t.Errorf("with a skew of %s there are %d traces, expected %d", skew, len(answer.Traces), count)
		}
	}
}

func TestBackwardStepDoublesNoMessageOfAnIdleFlow(t *testing.T) {
	site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
	for train, at := range []time.Duration{50127 * millisecond, 50285 * millisecond, 52247 * millisecond} {
		AddJourneys(site.Connect(at-millisecond, Gateway), inner, Journey{Time: at, ServiceTime: 2 * millisecond, Train: train})
		site.Offsets[Gateway] = -1500 * millisecond
	}
	checkAnswer(t, site.Explain(47*second, 53*second, selectTrain(1)), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
}

func TestPeriodThatABackwardStepWroteTwiceIsNamed(t *testing.T) {
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, step := range []time.Duration{400 * millisecond, second} {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			journeys := listJourneys(800, 10*millisecond+100*time.Microsecond, 2*millisecond)
			AddJourneys(outer, inner, journeys[:400]...)
			site.Offsets[Gateway] = -step
			AddJourneys(outer, inner, journeys[400:]...)
			at, filters := journeys[400].Time-step/2, trace.Query{Host: Gateway.String()}
			if actual := DescribeAnswer(site.Explain(at, at+50*millisecond, filters)); !strings.HasPrefix(actual, "partial not_understood") {
				t.Errorf("after a step of %s the answer is %.200q, expected it to name time that is not understood", step, actual)
			}
			if answer := site.Explain(at+2*second, at+2050*millisecond, filters); answer.Status != trace.Complete {
				t.Errorf("2 s after a step of %s the answer lacks %+v", step, answer.Missing)
			}
		}
	})
}

func TestWideSkewOfQuietHostsIsNoTapLoss(t *testing.T) {
	for _, skew := range []time.Duration{60 * second, -60 * second, time.Hour} {
		site := NewSite(t, HTTP, 2*millisecond, 500*second)
		site.Offsets[Timetable] = skew
		AddJourneys(site.Connect(70*second, Gateway), site.Connect(70*second, Timetable),
			Journey{Time: 100 * second, ServiceTime: 2 * millisecond}, Journey{Time: 200 * second, ServiceTime: 2 * millisecond, Train: 1})
		checkAnswer(t, site.Explain(200*second, 201*second, trace.Query{}), "partial clock_skew; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
	}
}

func TestTapLossOfQuietHostsIsNoSkew(t *testing.T) {
	site := NewSite(t, HTTP, 2*millisecond, 300*second)
	site.Misses = func(host Host, at time.Duration) bool { return host == Timetable && at > 199*second }
	AddJourneys(site.Connect(70*second, Gateway), site.Connect(70*second, Timetable),
		Journey{Time: 100 * second, ServiceTime: 2 * millisecond}, Journey{Time: 200020 * millisecond, ServiceTime: 2 * millisecond, Train: 1})
	checkAnswer(t, site.Explain(200*second, 201*second, trace.Query{}),
		"complete; PlanJourney 1 (GetTrain 1 capture_loss@app-2 (Ok capture_loss@app-2), Ok)")
}

// The tap misses one packet of another connection shortly before the reply, or shortly after the call.
func TestBurstNearASlowCallInventsNoMessage(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, missedIndex := range []int{105, 255} {
			site, outer, inner := newJourneySite(t, codec, 2*millisecond)
			journeys := listJourneys(400, 20*millisecond, 2*millisecond)
			journeys[missedIndex].Taps[2] = SenderTap
			AddJourneys(outer, inner, journeys...)
			slow := Journey{Time: journeys[100].Time + 10*millisecond, ServiceTime: 3110 * millisecond, Train: 999}
			AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), slow)
			checkAnswer(t, site.Explain(50*second, 60*second, selectTrain(999)), "complete; PlanJourney 999 (GetTrain 999 (Ok), Ok)")
		}
	})
}

func TestResentDatagramsAreNoClockStep(t *testing.T) {
	const interval = 20 * millisecond
	for _, lag := range []int{50, 850} { // in datagrams
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		copies := map[int]Connection{} // by train, inner with the sequence number of that datagram
		for train := range lag + 150 {
			at := 50*second + time.Duration(train)*interval
			copies[train] = *inner
			if lost := train - lag; 100 <= lost && lost < 103 {
				resending := copies[lost]
				resending.Send(at-5*millisecond, Client, Message{Type: "Alarm", Train: lost}, BothTaps)
			}
			taps := BothTaps
			if 100 <= train && train < 103 {
				taps = SenderTap
			}
			inner.Send(at, Client, Message{Type: "Alarm", Train: train}, taps)
		}
		start := 51*second + time.Duration(lag)*interval
		checkStatus(t, site.Explain(start, start+2*second, trace.Query{}), "complete")
	}
}

func TestUDPPeerThatNoDatagramHasReachedIsNoSkew(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	for train := range 10 {
		inner.Send(time.Duration(50+train)*second, Client, Message{Type: "Alarm", Train: train}, SenderTap)
	}
	answer := site.Explain(55*second, 56*second, trace.Query{})
	checkStatus(t, answer, "complete")
}

func TestDatagramWithAnICMPErrorIsNoSkew(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	for train := range 10 {
		at := time.Duration(50+train) * second
		inner.Send(at, Client, Message{Type: "GetTrain", CallID: train, Train: train}, SenderTap)
		inner.Reject(at + millisecond)
	}
	checkAnswer(t, site.Explain(55*second, 56*second, trace.Query{}), "complete; GetTrain 5 host_unreachable not_delivered network_loss@app-2")
}

// After one datagram a second for 50 s, a burst of new ones alternates with repetitions of the first four, or with the
// period before a backward step.
func TestDatagramsResentAfterTheLongestActivationAreNoClockStep(t *testing.T) {
	for isStep, expected := range map[bool]string{false: "complete", true: "partial not_understood"} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		lagging, firstTrain := new(*inner), 0
		for train := range 50 {
			inner.Send(time.Duration(10+train)*second, Client, Message{Type: "Alarm", Train: train}, BothTaps)
		}
		if isStep {
			lagging, firstTrain = inner, 50
		}
		for index := range 4 {
			lagging.Send(time.Duration(60150+40*index)*millisecond, Client, Message{Type: "Alarm", Train: firstTrain + index}, BothTaps)
		}
		for index := range 10 {
			inner.Send(time.Duration(60000+40*index)*millisecond, Client, Message{Type: "Alarm", Train: 60 + index}, BothTaps)
		}
		checkStatus(t, site.Explain(60*second, 61*second, trace.Query{}), expected)
	}
}

// Equal datagrams repeat their sequence number after 10.24 s, and the window holds the copies of only some.
func TestWrappedDatagramsBeyondTheSkewLimitAreJoinedOnlyWithTheirCopies(t *testing.T) {
	for _, skew := range []time.Duration{3 * second, -3 * second} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		site.Offsets[Timetable] = skew
		for at := 30 * second; at < 80*second; at += 40 * millisecond {
			inner.Send(at, Client, Message{Type: "Alarm"}, BothTaps)
		}
		joinedCount := 0
		for _, current := range site.Explain(50020*millisecond, 58020*millisecond, trace.Query{}).Traces {
			if evidence := current.Steps[0].Evidence; len(evidence) == 2 {
				joinedCount++
				if delta := time.Duration(evidence[1].CaptureTime - evidence[0].CaptureTime); delta != skew+Transit {
					t.Fatalf("two joined copies are %s apart, expected %s", delta, skew+Transit)
				}
			}
		}
		if joinedCount != 125 {
			t.Errorf("with a skew of %s, %d datagrams are joined, expected 125", skew, joinedCount)
		}
	}
}

// timetable crashes within call 10. After its restart it skips skipCount sequence numbers.
func TestCalleeThatRestartsAtAHigherSequenceNumberMayLeaveItsCallUnanswered(t *testing.T) {
	explainRestart := func(skipCount int) *trace.Answer {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		for train := range 20 {
			at := 40*second + time.Duration(train)*second
			inner.Send(at, Client, Message{Type: "GetTrain", CallID: train, Train: train}, BothTaps)
			if train != 10 {
				inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: train}, BothTaps)
				continue
			}
			for range skipCount {
				inner.Send(at, Server, Message{Type: "Ok"}, NoTap)
			}
		}
		return site.Explain(50*second, 51*second, failures)
	}
	const expected = "complete; GetTrain 10 unanswered"
	checkAnswer(t, explainRestart(0), expected)
	answer := explainRestart(100) // the same captures as if every tap had missed the reply and 99 events
	checkAnswer(t, answer, "complete; GetTrain 10 (?)")
	checkOutcomes(t, findStep(answer, "GetTrain"), trace.Answered, trace.Unanswered)
}
