package infer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// newMinedHost returns a host whose model, changed by adjust, is mined from a profile without a timeout.
func newMinedHost(t *testing.T, adjust func(*model.Model)) *cachingHost {
	m := newTestModel(0)
	move := &m.Rules[0].Steps[1]
	move.Outcomes, move.Cases[0].When = []model.Outcome{{Reply: "Moved", Count: 400}, {Reply: "Blocked"}}, "Blocked"
	m.Rules[0].Mined, m.Rules[1].Mined = true, true
	adjust(m)
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	return &cachingHost{&testHost{solver: solver}, map[timeline.Tile]*Solution{}}
}

// findOrigin returns the run of failure, and the step in which that originates.
func (h *cachingHost) findOrigin(t *testing.T, failure *wire.Event) (*Run, *Step) {
	t.Helper()
	run, err := h.solver.FindRun(0, failure, h)
	testutil.NoError(t, err)
	origin := &run.Steps[run.findStep(failure)]
	for origin.Cause != NoStep {
		origin = &run.Steps[origin.Cause]
	}
	return run, origin
}

// No field tells the requests apart, and about eight wait at a time, so only the common wait joins a retry to its request.
func TestEqualWaitsRevealTheTimeoutOfRetriedCalls(t *testing.T) {
	const timeout = 170_000
	h, random := newMinedHost(t, func(*model.Model) {}), rand.New(rand.NewPCG(1, 1))
	var runs [][]*wire.Event
	for start := int64(0); start < 3_000_000; start += 5000 + random.Int64N(30_000) {
		trigger := h.addEvent(start, request, nil, 7)
		first, second := h.addEvent(start+600, movePoint, nil, 7), h.addEvent(start+800+timeout, movePoint, nil, 7)
		runs = append(runs, []*wire.Event{first, second, h.addEvent(start+1000+2*timeout, refused, trigger)})
	}
	for index, events := range runs {
		if run, origin := h.findOrigin(t, events[2]); !isSameEvent(origin.Event, events[0]) || !origin.TimedOut || !run.containsEvent(events[1]) {
			t.Errorf("request %d has the origin %+v and %d steps, expected its first attempt and also its second", index, origin, len(run.Steps))
		}
	}
}

// The lock precedes a hidden call to a second component, which alone serves other requests in time.
func TestOtherRequestsShowWhichHiddenComponentHasStalled(t *testing.T) {
	for _, stalledClass := range []string{"Lock", "Point"} {
		h := newMinedHost(t, func(m *model.Model) {
			m.Deployment.Components[point].Host = "a"
			moved := model.Step{Operation: model.Reply, Name: "Moved", Message: "Moved", Delay: programtest.NewHistogram(200 * time.Microsecond)}
			m.Rules = append(m.Rules, model.Rule{Class: "Point", Trigger: "Move", Mined: true, Steps: []model.Step{moved}})
		})
		stalledType, healthy, healthyTypes := check, point, [2]wire.TypeIndex{movePoint, moved}
		if stalledClass == "Point" {
			stalledType, healthy, healthyTypes = movePoint, lock, [2]wire.TypeIndex{check, free}
		}
		var failures []*wire.Event
		for start := int64(0); start < 2_000_000; start += 20_000 {
			failures = append(failures, h.addEvent(start+300_000, refused, h.addEvent(start, request, nil, 7)))
			call := h.addEvent(start+5000, healthyTypes[0], nil)
			call.From, call.To, call.Outbound = client, healthy, false
			h.events[call.ID.Sequence] = *call
			h.events[h.addEvent(start+5200, healthyTypes[1], call).ID.Sequence].Outbound = true
		}
		for index, failure := range failures[20:80] {
			if _, origin := h.findOrigin(t, failure); origin.Type != stalledType || !origin.TimedOut || !origin.IsReceiverStalled {
				t.Fatalf("with a stalled %s, request %d has the origin %+v", stalledClass, index, origin)
			}
		}
	}
}

// The lock hangs for 3 s before it moves a point, and its caller times out after 100 ms.
func TestMessageOfAHiddenBacklogStaysInItsFailedRequest(t *testing.T) {
	m := newTestModel(0)
	checkStep, move := &m.Rules[0].Steps[0], m.Rules[0].Steps[1]
	checkStep.Timeout, checkStep.Outcomes = int64(100*time.Millisecond), append(checkStep.Outcomes, model.Outcome{Reply: "timeout"})
	checkStep.Cases, move.Cases, move.Outcomes = move.Cases, nil, move.Outcomes[:1]
	m.Rules[0].Steps, m.Rules[1].Steps = slices.Delete(m.Rules[0].Steps, 1, 2), append([]model.Step{move}, m.Rules[1].Steps...)
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := &cachingHost{&testHost{solver: solver}, map[timeline.Tile]*Solution{}}
	var runs [][2]*wire.Event
	for index := range int64(50) {
		failure := h.addEvent(index*50_000+100_400, refused, h.addEvent(index*50_000, request, nil, uint64(index)))
		call := h.addEvent(3_000_000+index*300, movePoint, nil, uint64(index))
		call.From = lock
		h.events[call.ID.Sequence] = *call
		h.addEvent(3_000_250+index*300, moved, call)
		runs = append(runs, [2]*wire.Event{failure, call})
	}
	for index, events := range runs {
		if run, origin := h.findOrigin(t, events[0]); origin.Type != check || !origin.TimedOut || !run.containsEvent(events[1]) {
			t.Errorf("request %d has the origin %+v and %d steps, expected the timeout of Check and the late Move", index, origin, len(run.Steps))
		}
	}
}

// The profile has no failure, so no rule sends the alarm. About eight equal requests wait at a time.
func TestFailureEventThatNoRuleSendsFollowsItsTimeout(t *testing.T) {
	h := newMinedHost(t, func(m *model.Model) {
		m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
		m.Rules[0].Steps = m.Rules[0].Steps[1:2]
		m.Rules[0].Steps[0].Cases = nil
	})
	var runs [][2]*wire.Event
	for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 3_000_000; start += 5000 + random.Int64N(30_000) {
		h.addEvent(start, request, nil, 7)
		runs = append(runs, [2]*wire.Event{h.addEvent(start+200, movePoint, nil, 7), h.addEvent(start+170_400, gossip, nil)})
	}
	for index, events := range runs {
		if run, origin := h.findOrigin(t, events[1]); !isSameEvent(origin.Event, events[0]) || run.Steps[len(run.Steps)-1].Rule != UnmodeledRule {
			t.Errorf("alarm %d has the origin %+v, expected its own call and no rule", index, origin)
		}
	}
}

func TestCallTimesOutOnceAlthoughTheStructureStatesNoTimeout(t *testing.T) {
	h := newMinedHost(t, func(m *model.Model) { m.Rules[0].Mined, m.Rules[1].Mined = false, false })
	trigger, call := h.addEvent(1000, request, nil, 7), h.addEvent(1600, movePoint, nil, 7)
	failure := h.addEvent(80_000, refused, trigger)
	h.addEvent(90_000, moved, call)
	if _, origin := h.findOrigin(t, failure); !isSameEvent(origin.Event, call) || !origin.TimedOut {
		t.Errorf("the origin is %+v, expected the timeout of Move", origin)
	}
}

// Only an alarm would explain why the handler ends before its second call, but every 20th request has none on the wire.
// A receiver on the same host could have taken it.
func TestFailureEventThatNoRuleSendsIsNeverInferred(t *testing.T) {
	h := newMinedHost(t, func(m *model.Model) {
		m.Types[request].Kind, m.Types[gossip].Failure = wire.KindEvent, true
		move := m.Rules[0].Steps[1]
		move.Cases = nil
		m.Rules[0].Steps = []model.Step{move, move}
		m.Deployment.Components = append(m.Deployment.Components, deployment.Component{Name: "local", Class: "Point", Host: "a"})
		m.Rules = append(m.Rules, model.Rule{Class: "Point", Trigger: "Gossip", Mined: true})
	})
	var calls []*wire.Event
	for start, random := int64(0), rand.New(rand.NewPCG(1, 1)); start < 3_000_000; start += 5000 + random.Int64N(30_000) {
		key := uint64(len(calls) + 1)
		h.addEvent(start, request, nil, key)
		calls = append(calls, h.addEvent(start+200, movePoint, nil, key))
		if len(calls)%20 != 0 {
			h.addEvent(start+170_400, gossip, nil)
		}
	}
	for index, call := range calls {
		run, err := h.solver.FindRun(0, call, h)
		testutil.NoError(t, err)
		for _, step := range run.Steps {
			if step.Rule == UnmodeledRule && step.Event == nil {
				t.Errorf("request %d has the unmodeled step %+v without an event", index, step)
			}
		}
	}
}

// Each call is followed by an alarm after 70 ms too, which is that of the previous firing.
func TestRevealedTimeoutOfAPeriodicTimerIsNotConfident(t *testing.T) {
	const period, timeout = 100_000, 170_000
	h := newMinedHost(t, func(m *model.Model) {
		m.Types = append(m.Types, wire.Type{Name: "timer:tick", Kind: wire.KindTimer})
		m.Types[gossip].Failure = true
		m.Rules[0].Trigger, m.Rules[0].TriggerFields, m.Rules[0].Count = "timer:tick", nil, 400
		m.Rules[0].Steps = m.Rules[0].Steps[1:2]
		m.Rules[0].Steps[0].Cases, m.Rules[0].Steps[0].Fields = nil, nil
	})
	var runs [][2]*wire.Event
	for start := int64(0); start < 3_000_000; start += period {
		h.addEvent(start+50_000, request, nil, 7) // other traffic
		runs = append(runs, [2]*wire.Event{h.addEvent(start+200, movePoint, nil, 7), h.addEvent(start+timeout+400, gossip, nil)})
	}
	for index, events := range runs {
		run, origin := h.findOrigin(t, events[1])
		if confidence := run.Steps[run.findStep(events[1])].CauseConfidence; !isSameEvent(origin.Event, events[0]) && confidence > unknownConfidence {
			t.Errorf("alarm %d has the call of another firing as its origin at %v, expected at most %v", index, confidence, unknownConfidence)
		}
	}
}
