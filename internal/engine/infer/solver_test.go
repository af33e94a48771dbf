package infer

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"kilntrace/internal/base/input"
)

const grantedRun = "Request (Check) (Free) Move Moved Granted"

func TestHiddenFailureThatTheProfileNeverTookIsTheCause(t *testing.T) {
	h := newTestHost(t, time.Second)
	trigger := h.addEvent(1000, request, nil, 7)
	run := h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", trigger, h.addEvent(1600, refused, trigger))
	for index := 1; index < len(run.Steps); index++ {
		if step := run.Steps[index]; step.SendTime <= run.Steps[index-1].ReceiveTime || !reflect.DeepEqual(step.After, []int{index - 1}) {
			t.Errorf("step %d does not follow its predecessor: %+v", index, step)
		}
	}
	if run.Confidence < 0.99 {
		t.Errorf("confidence %v for the only legal explanation", run.Confidence)
	}
}

func TestFieldsOverruleTiming(t *testing.T) {
	h := newTestHost(t, time.Second)
	slow, fast := h.addGrant(1000, 900, 5000, 1), h.addGrant(1300, 400, 5200, 2)
	h.expectRun(t, grantedRun, slow...)
	h.expectRun(t, grantedRun, fast...)
}

func TestOwnReplyOverrulesTiming(t *testing.T) {
	h := newTestHost(t, time.Second)
	slow, fast := h.addGrant(1000, 900, 5000, 1), h.addGrant(1300, 400, 40_000, 1)
	h.expectRun(t, grantedRun, slow...)
	h.expectRun(t, grantedRun, fast...)
}

func TestIndistinguishableRunsNameEachOther(t *testing.T) {
	h := newTestHost(t, time.Second)
	first, second := h.addGrant(1000, 600, 5000, 1), h.addGrant(1001, 600, 5000, 1)
	run := h.findRun(t, first[0])
	call := run.Steps[3]
	if run.Confidence < 0.4 || run.Confidence > 0.6 || len(call.Alternatives) != 1 ||
		!isSameEvent(call.Alternatives[0].Trigger, second[0]) {
		t.Fatalf("confidence %v and alternatives %+v, expected even odds with the other run", run.Confidence, call.Alternatives)
	}
}

func TestLateReplyIsATimeout(t *testing.T) {
	for _, timeout := range []time.Duration{20 * time.Millisecond, 5 * time.Second} {
		h := newTestHost(t, timeout)
		trigger, call := h.addEvent(1000, request, nil, 7), h.addEvent(1600, movePoint, nil, 7)
		h.expectRun(t, "Request (Check) (Free) Move:timeout Moved Refused:cause=3", trigger, call,
			h.addEvent(1800+timeout.Microseconds(), refused, trigger), h.addEvent(2*timeout.Microseconds(), moved, call))
	}
}

func TestRunStaysOpenForThirtySeconds(t *testing.T) {
	h := newTestHost(t, 35*time.Second)
	h.addGrant(1500, 600, 5000, 2)
	h.expectRun(t, grantedRun, h.addGrant(1000, 600, 30_000_000, 1)...)
}

func TestLostMessageTakesItsTypeFromTheRule(t *testing.T) {
	for index := range 4 {
		h := newTestHost(t, time.Second)
		events := h.addGrant(10_000, 600, 20_000, 1)
		h.markLost(events[index])
		h.expectRun(t, grantedRun, events...)
	}
}

func TestRunContinuesPastALossThatCouldContainItsReply(t *testing.T) {
	h := newTestHost(t, time.Second)
	trigger, call := h.addEvent(10_000, request, nil, 1), h.addEvent(10_600, movePoint, nil, 1)
	h.markLost(h.addEvent(20_000, granted, trigger))
	if run := h.findRun(t, h.addEvent(90_000, moved, call)); !run.containsEvent(trigger) {
		t.Errorf("run %q lacks its trigger", h.formatRun(run))
	}
}

func TestUnknownMessageStaysUnmodeledAndLowersConfidence(t *testing.T) {
	h := newTestHost(t, time.Second)
	events := h.addGrant(1000, 600, 5000, 1)
	unknown := h.addEvent(1200, gossip, nil)
	h.expectRun(t, "Gossip:unmodeled", unknown)
	if run := h.expectRun(t, grantedRun, events...); run.Confidence > 0.9 {
		t.Fatalf("confidence %v, although the run may have sent the unknown message", run.Confidence)
	}
}

func TestUnansweredCallHasNoInventedSteps(t *testing.T) {
	h := newTestHost(t, time.Second)
	if run := h.findRun(t, h.addEvent(1000, request, nil, 1)); len(run.Steps) != 1 || run.Confidence > unknownConfidence {
		t.Fatalf("run %q with confidence %v", h.formatRun(run), run.Confidence)
	}
}

func TestEveryEventIsInExactlyOneRunAcrossATileBoundary(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newTestHost(t, time.Second)
		for range 10 {
			h.addGrant(247_000+random.Int64N(4000), 200+random.Int64N(2000), 100+random.Int64N(2000), random.Uint64N(2))
		}
		h.addEvent(250_100, movePoint, nil, 1) // no run is left for it
		runs := make([]*Run, len(h.events))
		for index := range h.events {
			runs[index] = h.findRun(t, &h.events[index])
		}
		for index, run := range runs {
			if !run.containsEvent(&h.events[index]) {
				t.Fatalf("seed %d: the run of event %d lacks it", seed, index)
			}
			for _, step := range run.Steps {
				if step.Event != nil && !reflect.DeepEqual(runs[step.Event.ID.Sequence], run) {
					t.Fatalf("seed %d: events %d and %d yield different runs", seed, index, step.Event.ID.Sequence)
				}
			}
		}
	}
}

func TestUnknownEvidenceIsAnInputError(t *testing.T) {
	_, err := NewSolverWithOptions(newTestModel(time.Second), Options{DisabledEvidence: []string{"colour"}})
	if !input.IsError(err) {
		t.Errorf("error %v, expected an input error", err)
	}
}
