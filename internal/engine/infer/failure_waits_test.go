package infer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// The front calls the hidden lock, which works for 15 to 25 ms and then calls the hung point. Either call has a timeout that no rule shows.
func TestSpreadOfTheWaitShowsWhichNestedCallTimesOut(t *testing.T) {
	t.Parallel()
	for _, expected := range []wire.TypeIndex{check, movePoint} {
		h := newMinedHost(t, func(m *model.Model) {
			move := m.Rules[0].Steps[1]
			move.Delay, move.Cases[0].Steps = programtest.NewHistogram(20*time.Millisecond), []model.Step{m.Rules[1].Steps[0].Branches[1][0], {Operation: model.Return}}
			m.Rules[0].Steps = []model.Step{m.Rules[0].Steps[0], m.Rules[0].Steps[2]}
			m.Rules[1].Steps = []model.Step{move, m.Rules[1].Steps[0].Branches[0][0]}
		})
		var failures []*wire.Event
		for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 3_000_000; start += 20_000 + random.Int64N(40_000) {
			key, delay := uint64(len(failures)), 15_000+random.Int64N(10_000)
			trigger := h.addEvent(start, request, nil, key)
			h.events[h.addEvent(start+delay, movePoint, nil, key).ID.Sequence].From = lock
			if expected == check {
				delay = 0
			}
			failures = append(failures, h.addEvent(start+delay+170_400, refused, trigger))
		}
		for index, failure := range failures[10:] {
			if _, origin := h.findOrigin(t, failure); origin.Type != expected || !origin.TimedOut {
				t.Fatalf("request %d has the origin %+v, expected the timeout of type %d", index, origin, expected)
			}
		}
	}
}

// No rule sends the alarm, and no packet shows the call. Each alarm lies two tiles after its request, and in a window with few others.
func TestRareFailureEventFollowsItsUnsentCall(t *testing.T) {
	t.Parallel()
	h := newBlockedHost(newMinedHost(t, func(m *model.Model) {
		m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
		m.Rules[0].Steps = m.Rules[0].Steps[1:2]
		m.Rules[0].Steps[0].Cases = nil
	}).testHost, wire.Unacknowledged, 0, 20_000_000)
	var runs [][2]*wire.Event
	for start, random := int64(100_000), rand.New(rand.NewPCG(1, 1)); start < 7_000_000; start += 400_000 + random.Int64N(200_000) {
		runs = append(runs, [2]*wire.Event{h.addEvent(start, request, nil, 7), h.addEvent(start+600_400, gossip, nil)})
	}
	for index, events := range runs[4:] {
		run, err := h.solver.FindRun(0, events[1], h)
		testutil.NoError(t, err)
		if actual := h.formatRun(run); actual != "Request (Move):timeout Gossip:cause=1:unmodeled" || !run.containsEvent(events[0]) {
			t.Errorf("alarm %d has the run %q, expected its own request and the timeout of Move", index, actual)
		}
	}
}

// Only the tap of the point shows the reply, a datagram. The profile has no timeout.
func TestFailureEventFollowsACallWhoseReplyWasNotDelivered(t *testing.T) {
	t.Parallel()
	h := newMinedHost(t, func(m *model.Model) {
		m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
		m.Rules[0].Steps = m.Rules[0].Steps[1:2]
		m.Rules[0].Steps[0].Cases = nil
	})
	h.addEvent(0, request, nil, 7)
	call := h.addEvent(200, movePoint, nil, 7)
	reply := &h.events[h.addEvent(40_000, moved, call).ID.Sequence]
	reply.Origin, reply.ID.Flow.Transport = wire.Recovered, wire.UDP
	if _, origin := h.findOrigin(t, h.addEvent(170_400, gossip, nil)); !isSameEvent(origin.Event, call) || !origin.TimedOut {
		t.Errorf("the origin is %+v, expected the timeout of Move", origin)
	}
}

// Each of 12 unsent calls can follow the timeout of any other, so the chains before the failure event grow exponentially.
func TestChainsOfUnsentCallsAreSearchedOnce(t *testing.T) {
	t.Parallel()
	m := newTestModel(time.Millisecond)
	m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
	call, failureTime := m.Rules[0].Steps[1], int64(10_000_000)
	call.Cases, m.Rules[0].Steps = nil, nil
	for index := range int64(12) {
		call.Name, call.Timeout = fmt.Sprint("Move", index), (index+1)*int64(10*time.Millisecond)
		m.Rules[0].Steps, failureTime = append(m.Rules[0].Steps, call), failureTime+call.Timeout/1000+200
	}
	m.Rules[0].Steps = append(m.Rules[0].Steps, model.Step{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Point", Delay: call.Delay})
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := newBlockedHost(&testHost{solver: solver}, wire.Unacknowledged, 0, 20_000_000)
	trigger, failure := h.addEvent(10_000_000, request, nil, 7), h.addEvent(failureTime+200, gossip, nil)
	run, err := h.solver.FindRun(0, failure, h)
	testutil.NoError(t, err)
	if !run.containsEvent(trigger) {
		t.Errorf("the failure event has the run %q, expected its request", h.formatRun(run))
	}
}

// newAlarmHost returns a host whose front makes the call at callIndex of newTestModel after each request, which is an event. adjust completes its rules.
func newAlarmHost(t *testing.T, callIndex int, adjust func(m *model.Model, alarm model.Step)) *cachingHost {
	return newMinedHost(t, func(m *model.Model) {
		m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
		m.Rules[0].Steps = m.Rules[0].Steps[callIndex : callIndex+1]
		m.Rules[0].Steps[0].Cases = nil
		adjust(m, model.Step{Operation: model.Send, Name: "Alarm", Message: "Gossip", To: "Point"})
	})
}

// expectTimeoutBeforeEachAlarm adds requests for 3 s, each with an alarm after wait, in microseconds. The point never replies.
func (h *cachingHost) expectTimeoutBeforeEachAlarm(t *testing.T, callType wire.TypeIndex, wait int64) {
	t.Helper()
	var runs [][2]*wire.Event
	for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 3_000_000; start += 50_000 + random.Int64N(40_000) {
		runs = append(runs, [2]*wire.Event{h.addEvent(start, request, nil, 7), h.addEvent(start+wait, gossip, nil)})
		if callType == movePoint {
			h.addEvent(start+200, movePoint, nil, 7)
		}
	}
	for index, events := range runs[10:] {
		if run, origin := h.findOrigin(t, events[1]); origin.Type != callType || !origin.TimedOut || !run.containsEvent(events[0]) {
			t.Fatalf("alarm %d has the run %q, expected its own request and the timeout of type %d", index, h.formatRun(run), callType)
		}
	}
}

// Only the rule of another handler has the alarm, as the learner assumes it for each handler of a call.
func TestAlarmFollowsTheTimeoutOfAHandlerWhoseRuleLacksIt(t *testing.T) {
	t.Parallel()
	newAlarmHost(t, 1, func(m *model.Model, alarm model.Step) {
		m.Rules = append(m.Rules, model.Rule{Class: "Front", Trigger: "Check", Mined: true, Steps: []model.Step{alarm, m.Rules[1].Steps[0].Branches[0][0]}})
	}).expectTimeoutBeforeEachAlarm(t, movePoint, 170_400)
}

// The hidden lock hangs. The rule has an alarm after its refusal, which the profile lacks. Its delay is then assumed to be
// like any other of the model, and the point is slow.
func TestOverdueAlarmsShowAHungHiddenCallee(t *testing.T) {
	t.Parallel()
	newAlarmHost(t, 0, func(m *model.Model, alarm model.Step) {
		m.Rules[0].Steps[0].Cases = []model.Case{{When: "Blocked", Steps: []model.Step{alarm}}}
		m.Rules[1].Steps[0].Decisions = []model.Decision{{Counts: []int{980, 20}}}
		slow := model.Step{Operation: model.Reply, Name: "Moved", Message: "Moved", Delay: programtest.NewHistogram(30 * time.Millisecond)}
		m.Rules = append(m.Rules, model.Rule{Class: "Point", Trigger: "Move", Steps: []model.Step{slow}})
	}).expectTimeoutBeforeEachAlarm(t, check, 40_400)
}

func TestSpreadOfNineWaitsIsRarelyHalved(t *testing.T) {
	const interquartileRange = 1349 // of a normal distribution with the deviation 1,000
	random, halvedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 1000 {
		waits := make([]int64, 9)
		for index := range waits {
			waits[index] = int64(1000 * random.NormFloat64())
		}
		if 2*estimateSpread(waits) < interquartileRange {
			halvedCount++
		}
	}
	if t.Log(halvedCount); halvedCount > 30 {
		t.Errorf("%d of 1,000 estimates are below half the true range, expected at most 30", halvedCount)
	}
}

// The hidden lock hangs, and the front gives up after 200 ms. Most windows hold one group of requests, or none. A pause of the
// silent host fits a group of two.
func TestSparseTimeoutsShowAHungHiddenCallee(t *testing.T) {
	t.Parallel()
	expectSparseTimeouts(t, 190*time.Millisecond, 800_000, 0)
	expectSparseTimeouts(t, 30*time.Millisecond, 300_000, 0, 40_000)
}

// expectSparseTimeouts adds a group about every interval, with a request at each of offsets, both in microseconds. longestDelay is that of the model.
func expectSparseTimeouts(t *testing.T, longestDelay time.Duration, interval int64, offsets ...int64) {
	t.Helper()
	h := newMinedHost(t, func(m *model.Model) {
		exit := newExitStep(newDecision(false, "Free", 0, 400))
		exit.Branches[1][0].Delay = nil // as the learner adds it, and like any delay of the model
		m.Rules[0].Steps = slices.Insert(m.Rules[0].Steps, 1, exit)
		slow := model.Step{Operation: model.Reply, Name: "Moved", Message: "Moved", Delay: programtest.NewHistogram(longestDelay)}
		m.Rules = append(m.Rules, model.Rule{Class: "Point", Trigger: "Move", Steps: []model.Step{slow}})
	})
	var failures []*wire.Event
	for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 12_000_000; start += interval - interval/8 + random.Int64N(interval/4) {
		for _, offset := range offsets {
			failures = append(failures, h.addEvent(start+offset+200_600, refused, h.addEvent(start+offset, request, nil, 7)))
		}
	}
	for index, failure := range failures[3*len(offsets):] {
		if run, origin := h.findOrigin(t, failure); origin.Type != check || !origin.TimedOut {
			t.Errorf("request %d has the run %q, expected the timeout of Check", index, h.formatRun(run))
		}
	}
}

// The point refuses each Move after 150 ms, and the busy front passes that on after 1.6 to 2.6 ms.
func TestSlowlyPassedFailuresRevealNoTimeout(t *testing.T) {
	t.Parallel()
	h := newMinedHost(t, func(*model.Model) {})
	var failures []*wire.Event
	for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 3_000_000; start += 30_000 + random.Int64N(40_000) {
		trigger := h.addEvent(start, request, nil, uint64(start))
		h.addEvent(start+150_600, blocked, h.addEvent(start+600, movePoint, nil, uint64(start)))
		failures = append(failures, h.addEvent(start+152_200+random.Int64N(1000), refused, trigger))
	}
	for index, failure := range failures {
		if run, origin := h.findOrigin(t, failure); origin.Type != blocked || origin.Event == nil {
			t.Fatalf("request %d has the run %q, expected the captured Blocked as its origin", index, h.formatRun(run))
		}
	}
}
