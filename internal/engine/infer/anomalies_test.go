package infer

import (
	"testing"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newTimerHost returns a host on which a timer of the front also calls Move.
func newTimerHost(t *testing.T) *testHost {
	t.Helper()
	return newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Types = append(source.Types, wire.Type{Name: "timer:tick", Kind: wire.KindTimer})
		move := steps[1]
		move.Fields, move.Cases = nil, nil
		timer := model.Rule{Class: "Front", Trigger: "timer:tick", Count: 400, Steps: []model.Step{move}}
		source.Rules = append(source.Rules, timer)
		return steps
	})
}

func TestMessageWithoutARuleMarksTheRunsOfItsTile(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		h := newTimerHost(t)
		events := h.addGrant(1000, 600, 5000, 1)
		timerCall := h.addEvent(100_000, movePoint, nil, 2)
		h.addEvent(101_000, moved, timerCall)
		if isStale {
			h.addEvent(200_000, gossip, nil)
		}
		if run := h.expectRun(t, grantedRun, events...); run.IsModelStale != isStale {
			t.Errorf("IsModelStale is %v, expected %v", run.IsModelStale, isStale)
		}
		run := h.expectRun(t, "(timer:tick) Move Moved", timerCall)
		if confidence := run.Steps[1].Confidence; confidence <= unknownConfidence != isStale {
			t.Errorf("with isStale %v, the call of the timer has the confidence %v", isStale, confidence)
		}
	}
}

func TestRecurringUnexplainedMessagesMarkTheRunsOfTheirTile(t *testing.T) {
	for count, isStale := range map[int64]bool{1: false, 4: true} {
		h := newTestHost(t, time.Second)
		events := h.addGrant(1000, 600, 5000, 1)
		for index := range count {
			h.addEvent(101_000+index*20_000, moved, h.addEvent(100_000+index*20_000, movePoint, nil, 2))
		}
		if run := h.expectRun(t, grantedRun, events...); run.IsModelStale != isStale {
			t.Errorf("with %d unexplained calls IsModelStale is %v, expected %v", count, run.IsModelStale, isStale)
		}
	}
}

func TestHiddenStepsOfAnUnavailableComponentNeedAPacketAfterThem(t *testing.T) {
	for _, isUnavailable := range []bool{false, true} {
		h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
			lastCheck := steps[0]
			lastCheck.Cases = nil
			return []model.Step{steps[0], steps[2], lastCheck}
		})
		trigger := h.addEvent(1000, request, nil, 7)
		reply := h.addEvent(1600, granted, trigger)
		if isUnavailable {
			h.addConnectionFailure(50_100, h.addEvent(50_000, request, nil, 8))
		}
		run := h.expectRun(t, "Request (Check) (Free) Granted (Check) (Free)", trigger, reply)
		proved, unproved := run.Steps[1].Confidence, run.Steps[4].Confidence
		if proved < 0.99 || unproved <= unknownConfidence != isUnavailable {
			t.Errorf("with isUnavailable %v, the checks have the confidences %v and %v", isUnavailable, proved, unproved)
		}
	}
}

func TestRunThatLacksTheLastMessageOfItsRuleIsUncertain(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		notify := model.Step{Operation: model.Send, Message: "Gossip", To: "Point", Delay: steps[1].Delay}
		return []model.Step{steps[2], steps[1], notify}
	})
	trigger, call := h.addEvent(1000, request, nil, 7), h.addEvent(1400, movePoint, nil, 7)
	h.addEvent(1200, granted, trigger)
	h.addEvent(900_000, moved, call)
	if run := h.findRun(t, trigger); run.Confidence > unknownConfidence {
		t.Errorf("the run %q has the confidence %v, expected at most %v",
			h.formatRun(run), run.Confidence, unknownConfidence)
	}
}

func TestUnprofiledOriginIsUncertainUnderAStaleModel(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		h := newTestHost(t, time.Second)
		trigger := h.addEvent(1000, request, nil, 7)
		refusal := h.addEvent(1600, refused, trigger)
		if isStale {
			h.addEvent(200_000, gossip, nil)
		}
		run := h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", trigger, refusal)
		if confidence := run.Steps[3].CauseConfidence; confidence <= unknownConfidence != isStale {
			t.Errorf("with isStale %v, the cause has the confidence %v", isStale, confidence)
		}
	}
}

func TestRequestOfAnUncapturedClientWithARuleIsNoSignOfAStaleModel(t *testing.T) {
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Deployment.Hosts[1].Captured = new(false)
		source.Rules = append(source.Rules, model.Rule{Class: "Client", Trigger: "Gossip"})
		return steps
	})
	if run := h.expectRun(t, grantedRun, h.addGrant(1000, 600, 5000, 1)...); run.IsModelStale {
		t.Error("IsModelStale is true, expected false")
	}
}
