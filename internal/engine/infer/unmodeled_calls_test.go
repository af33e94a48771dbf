package infer

import (
	"testing"

	"kilntrace/internal/model"
)

// The front's rule lacks the call to the point, and so can only blame its hidden lock.
func TestFailedCallThatTheRuleLacksIsTheCauseOfTheFailureThatFollows(t *testing.T) {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step { return []model.Step{steps[0], steps[2]} })
	trigger := h.addEvent(1000, request, nil, 7)
	call := h.addEvent(1500, movePoint, nil, 7)
	reply, refusal := h.addEvent(1900, blocked, call), h.addEvent(2100, refused, trigger)
	run := h.expectRun(t, "Request (Check) (Blocked) Refused:cause=5 Move:unmodeled Blocked:unmodeled", trigger, call, reply, refusal)
	if step := run.Steps[3]; step.CauseConfidence > unknownConfidence || len(step.AlternativeOrigins) != 1 || step.AlternativeOrigins[0].Step != 2 {
		t.Errorf("cause confidence %v and alternative origins %+v, expected at most 0.5 and step 2", step.CauseConfidence, step.AlternativeOrigins)
	}

	trigger = h.addEvent(50_000, request, nil, 8)
	refusal, call = h.addEvent(50_700, refused, trigger), h.addEvent(50_600, movePoint, nil, 8)
	h.expectRun(t, "Move:unmodeled Blocked:unmodeled", call, h.addEvent(51_000, blocked, call))
	h.expectRun(t, "Request (Check) (Blocked) Refused:cause=2", trigger, refusal)
}
