package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// These tests cover traffic that differs from the deployment or from the rules.

// editEvent changes a stored event, and returns the result.
func (h *testHost) editEvent(event *wire.Event, edit func(*wire.Event)) *wire.Event {
	edit(event)
	h.events[event.ID.Sequence] = *event
	return event
}

// addConnectionFailure adds the packet that aborts a call.
func (h *testHost) addConnectionFailure(microseconds int64, call *wire.Event) *wire.Event {
	return h.editEvent(h.addEvent(microseconds, moved, call), func(event *wire.Event) {
		event.Type = wire.UnknownType
		event.Failure = true
		event.ConnectionError = wire.ConnectionAborted
	})
}

func TestComponentThatThePacketsShowOnAnotherHostIsObserved(t *testing.T) {
	h := newTestHost(t, time.Second)
	h.hasMoves = true
	trigger := h.addEvent(1000, request, nil, 7)
	call := h.editEvent(h.addEvent(1200, check, nil), func(event *wire.Event) { event.To = lock })
	h.expectRun(t, "Request Check Blocked Refused:cause=2", trigger, call, h.addEvent(1600, blocked, call),
		h.addEvent(1800, refused, trigger))
}

func TestReceiverThatThePeersListLacksIsExplained(t *testing.T) {
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Deployment.Components[front].Peers = []string{"lock"}
		return steps
	})
	h.expectRun(t, grantedRun, h.addGrant(1000, 600, 5000, 1)...)
}

func TestLocalComponentThatThePeersListLacksCanBeTheCause(t *testing.T) {
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Deployment.Components[front].Peers = []string{"point"}
		return steps
	})
	trigger := h.addEvent(1000, request, nil, 7)
	h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", trigger, h.addEvent(1600, refused, trigger))
}

func TestCallThatTheClientRepeatsAfterAnAbortIsRecovered(t *testing.T) {
	h := newTestHost(t, time.Second)
	trigger := h.addEvent(1000, request, nil, 7)
	first := h.addEvent(1600, movePoint, nil, 7)
	second := h.addEvent(2000, movePoint, nil, 7)
	h.addConnectionFailure(1800, first)
	h.addEvent(7000, moved, second)
	h.addEvent(7200, granted, trigger)
	run := h.findRun(t, trigger)
	index := run.findStep(first)
	if index == NoStep || !run.Steps[index].Aborted || !run.Steps[index].Recovered || !run.containsEvent(second) {
		t.Fatalf("run %+v, expected an aborted and recovered call, and its retry", run.Steps)
	}
}

func TestPausedCallerTimesOutAlthoughItsReplyArrived(t *testing.T) {
	h := newTestHost(t, 50*time.Millisecond)
	trigger, call := h.addEvent(1000, request, nil, 7), h.addEvent(1600, movePoint, nil, 7)
	events := []*wire.Event{trigger, call, h.addEvent(6000, moved, call), h.addEvent(150_000, refused, trigger)}
	run := h.expectRun(t, "Request (Check) (Free) Move:timeout Moved Refused:cause=3", events...)
	if stall := time.Duration(run.Steps[5].Stall); stall < 120*time.Millisecond || stall > 144*time.Millisecond {
		t.Errorf("stall %v, expected nearly the 144 ms from the reply to the refusal", stall)
	}
}

func TestFollowerOfASharedCallLeadsToIt(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		move := &steps[1]
		move.Count, move.Sharing = 400, &model.Sharing{Count: 80, KeyField: "route"}
		move.Outcomes = append(move.Outcomes, model.Outcome{Reply: "Blocked", Count: 20})
		move.Cases = append(move.Cases, model.Case{When: "Blocked", Steps: move.Cases[0].Steps})
		return steps[1:]
	})
	leader := h.addEvent(1000, request, nil, 7)
	call := h.addEvent(1200, movePoint, nil, 7)
	follower := h.addEvent(3000, request, nil, 7)
	h.expectRun(t, "Request Move Blocked Refused:cause=2", leader, call, h.addEvent(9000, blocked, call), h.addEvent(9200, refused, leader))
	run := h.expectRun(t, "Request Refused", follower, h.addEvent(9250, refused, follower))
	if !isSameEvent(run.Steps[1].SharedCause, call) {
		t.Errorf("shared cause %+v, expected the leader's call", run.Steps[1].SharedCause)
	}
}

func TestUnexplainedFailedCallLowersTheConfidenceOfAHiddenCause(t *testing.T) {
	h := newTestHost(t, time.Second)
	trigger := h.addEvent(1000, request, nil, 7)
	unknown := h.editEvent(h.addEvent(1200, movePoint, nil), func(event *wire.Event) { event.Type = wire.UnknownType })
	reply := h.addEvent(1400, blocked, unknown)
	run := h.findRun(t, h.addEvent(1600, refused, trigger))
	if refusal := run.Steps[3]; refusal.CauseConfidence > unknownConfidence || refusal.Cause != run.findStep(reply) {
		t.Errorf("cause %d with the confidence %v, although the run has probably sent the unknown call", refusal.Cause, refusal.CauseConfidence)
	}
}

func TestQuietRunIsSolvedOnDemandUnlessItFails(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		steps[0].Count, steps[2].Count = 400, 400
		return []model.Step{steps[0], steps[2]}
	})
	quiet, failing := h.addEvent(1000, request, nil, 7), h.addEvent(9000, request, nil, 8)
	h.expectRun(t, "Request (Check) (Free) Granted", quiet, h.addEvent(1600, granted, quiet))
	h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", failing, h.addEvent(9600, refused, failing))
	if stored, err := readDecisions(h, timeline.TileAt(quiet.Time)); err != nil || len(stored.runs) != 1 {
		t.Errorf("error %v, or not exactly the failing run is stored", err)
	}
}

func TestParallelBranchesThatStartTogetherStayTogether(t *testing.T) {
	var gap model.SignedHistogram
	for offset := range int64(100) {
		gap.Add(8000 + 40*offset)
	}
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: "log", Class: "Log", Host: "b"})
		steps[1].Delay = programtest.NewHistogram(2 * time.Millisecond)
		send := model.Step{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Log", Delay: steps[1].Delay}
		parallel := model.Step{
			Operation: model.Parallel,
			Branches:  [][]model.Step{steps[1:2], {send}},
			StartGaps: []model.SignedHistogram{{}, gap},
		}
		return []model.Step{parallel, steps[2]}
	})
	// The later request is served first, so each delay alone favors the other run's event.
	for _, request := range []struct{ start, delay int64 }{{1000, 2600}, {1400, 1600}} {
		h.addGrant(request.start, request.delay, 5000, uint64(request.start))
		h.editEvent(h.addEvent(request.start+request.delay+10, gossip, nil), func(event *wire.Event) { event.To = point + 1 })
	}
	if run := h.findRun(t, &h.events[0]); !run.containsEvent(&h.events[4]) || run.Confidence < 0.99 {
		t.Errorf("run with confidence %v lacks the event that left 10 µs after its call", run.Confidence)
	}
}

func TestFailureCanFollowASharedCallThatTheProfileLacks(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		move := &steps[1]
		move.Outcomes = append(move.Outcomes, model.Outcome{Reply: "Blocked", Count: 20})
		move.Cases = append(move.Cases, model.Case{When: "Blocked", Steps: move.Cases[0].Steps})
		return steps
	})
	h.addGrant(500, 600, 3000, 8)
	leader := h.addEvent(1000, request, nil, 7)
	call := h.addEvent(1600, movePoint, nil, 7)
	follower := h.addEvent(3000, request, nil, 7)
	h.addEvent(9000, blocked, call)
	h.addEvent(9200, refused, leader)
	run := h.expectRun(t, "Request (Check) (Free) Refused", follower, h.addEvent(9250, refused, follower))
	if !isSameEvent(run.Steps[3].SharedCause, call) {
		t.Errorf("shared cause %+v, expected the leader's call", run.Steps[3].SharedCause)
	}
}

func TestRareFaultThatCannotExplainALateFailureIsUncertain(t *testing.T) {
	h := newTestHost(t, time.Second)
	trigger := h.addEvent(1000, request, nil, 7)
	run := h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", trigger, h.addEvent(16_000, refused, trigger))
	if confidence := run.Steps[3].CauseConfidence; confidence > approximateConfidence+0.01 {
		t.Errorf("cause confidence %v for a refusal after 15 ms instead of 0.6 ms", confidence)
	}
}

// Only the early start times of the lost trigger precede the lost reply, so some states reply and others do not.
func TestLostReplyWithinTheRangeOfItsLostTrigger(t *testing.T) {
	h := newEditedHost(t, keepOnlyReply)
	trigger := h.addEvent(10_000, request, nil, 1)
	reply := h.addEvent(10_001, granted, trigger)
	h.markLost(trigger)
	h.markLost(reply)
	h.events[reply.ID.Sequence].Uncertainty = int64(10 * time.Microsecond)
	h.expectRun(t, "Request Granted", &h.events[0], &h.events[1])
}
