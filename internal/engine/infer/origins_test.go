package infer

import (
	"math"
	"testing"
	"time"

	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newOriginHost returns a host of the test model after change.
func newOriginHost(t *testing.T, change func(front, lock *model.Rule)) *testHost {
	t.Helper()
	source := newTestModel(50 * time.Millisecond)
	change(&source.Rules[0], &source.Rules[1])
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	return &testHost{solver: solver}
}

func TestAlternativeOriginsShareTheProbability(t *testing.T) {
	// The front refuses by itself as often as ownCount says, and otherwise because of the lock. Both take 600 µs.
	for ownCount, expected := range map[int]struct {
		run        string
		confidence float64
	}{
		100: {"Request (Check) (Blocked) Refused:cause=2", 0.8},
		700: {"Request Refused", 0.7},
	} {
		h := newOriginHost(t, func(front, lock *model.Rule) {
			refuse := []model.Step{
				{
					Operation: model.Reply,
					Name:      "Own",
					Message:   "Refused",
					Count:     ownCount,
					Delay:     programtest.NewHistogram(600 * time.Microsecond),
				},
				{Operation: model.Return},
			}
			own := model.Step{
				Operation: model.Choice,
				Branches:  [][]model.Step{refuse, {}},
				Decisions: []model.Decision{{Counts: []int{ownCount, 1000 - ownCount}}},
			}
			front.Steps = append([]model.Step{own}, front.Steps...)
			lock.Steps[0].Decisions[0].Counts = []int{500, 500}
			lock.Steps[0].Branches[1][0].Count = 500
		})
		trigger := h.addEvent(0, request, nil, 7)
		run := h.expectRun(t, expected.run, trigger, h.addEvent(600, refused, trigger))
		refusal := run.Steps[len(run.Steps)-1]
		if math.Abs(refusal.CauseConfidence-expected.confidence) > 0.12 || len(refusal.AlternativeOrigins) == 0 ||
			math.Abs(refusal.CauseConfidence+refusal.AlternativeOrigins[0].Probability-1) > 0.02 {
			t.Errorf("with %d own refusals: confidence %v and alternative origins %+v, expected about %v and the rest",
				ownCount, refusal.CauseConfidence, refusal.AlternativeOrigins, expected.confidence)
		}
	}
}

func TestRecoveredTimeoutIsNoCause(t *testing.T) {
	h := newOriginHost(t, func(front, _ *model.Rule) {
		move := front.Steps[1]
		move.Outcomes = []model.Outcome{{Reply: "Moved", Count: 360}, {Reply: "timeout", Count: 40}}
		retry := move
		retry.Name = "Retry"
		move.Cases = []model.Case{{When: "timeout", Steps: []model.Step{retry}}}
		front.Steps = []model.Step{move, front.Steps[0], front.Steps[2]}
	})
	trigger := h.addEvent(0, request, nil, 7)
	h.addEvent(200, movePoint, nil, 7)
	h.addEvent(53_000, moved, h.addEvent(50_400, movePoint, nil, 7))
	run := h.expectRun(t, "Request Move:timeout Move Moved (Check) (Blocked) Refused:cause=5", trigger,
		h.addEvent(53_600, refused, trigger))
	if !run.Steps[1].Recovered || run.Steps[2].Recovered {
		t.Errorf("recovered flags %v and %v, expected only the first call to be recovered", run.Steps[1].Recovered, run.Steps[2].Recovered)
	}
}

func TestAbortedCallIsTheCause(t *testing.T) {
	h := newOriginHost(t, func(*model.Rule, *model.Rule) {})
	trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(600, movePoint, nil, 7)
	abort := &h.events[h.addEvent(900, refused, call).ID.Sequence]
	abort.Type, abort.ConnectionError = wire.UnknownType, wire.ConnectionAborted
	run := h.findRun(t, h.addEvent(1100, refused, trigger))
	refusal := run.Steps[len(run.Steps)-1]
	if refusal.Cause == NoStep || !isSameEvent(run.Steps[refusal.Cause].Event, call) ||
		!run.Steps[refusal.Cause].Aborted || refusal.CauseConfidence < 0.9 {
		t.Errorf("the refusal has the cause %d with confidence %v in %+v, expected the aborted call",
			refusal.Cause, refusal.CauseConfidence, run.Steps)
	}
}

func TestUnprofiledOriginAfterALongSilenceIsUncertain(t *testing.T) {
	for delay, isConfident := range map[int64]bool{100: true, 30_000: false} {
		h := newOriginHost(t, func(front, _ *model.Rule) {
			refuse := []model.Step{{Operation: model.Reply, Name: "Own", Message: "Refused"}, {Operation: model.Return}}
			own := model.Step{
				Operation: model.Choice,
				Branches:  [][]model.Step{refuse, {}},
				Decisions: []model.Decision{{Counts: []int{0, 1000}}},
			}
			front.Steps = []model.Step{own, front.Steps[2]}
		})
		trigger := h.addEvent(0, request, nil, 7)
		run := h.expectRun(t, "Request Refused", trigger, h.addEvent(delay, refused, trigger))
		if confidence := run.Steps[1].CauseConfidence; confidence >= 0.99 != isConfident {
			t.Errorf("after %d µs the confidence is %v; expected at least 0.99: %v", delay, confidence, isConfident)
		}
	}
}
