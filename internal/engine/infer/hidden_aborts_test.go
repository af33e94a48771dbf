package infer

import (
	"testing"

	"kilntrace/internal/model"
)

func TestHiddenCallMayBeAbortedIfOtherCallsAre(t *testing.T) {
	for abortCount, expected := range map[int]string{0: "Request (Check) (Blocked) Refused:cause=2", 4: "Request (Check) Refused:cause=1"} {
		h := newOriginHost(t, func(front, _ *model.Rule) {
			front.Steps[1].Outcomes = append(front.Steps[1].Outcomes, model.Outcome{Reply: model.AbortedOutcome, Count: abortCount})
		})
		trigger := h.addEvent(0, request, nil, 7)
		h.expectRun(t, expected, trigger, h.addEvent(500, refused, trigger))
	}
}
