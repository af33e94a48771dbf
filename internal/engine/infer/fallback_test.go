package infer

import (
	"slices"
	"testing"

	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
)

// After the failure of a hidden check, the front asks a point, and refuses in some cases of that call.
func TestRefusalInACaseOfACallThatIsNoFallbackKeepsItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		refusingCases []string
		isBlocked     bool
		expected      string
	}{
		"after a success":          {[]string{"Moved"}, false, "Request (Check) (Blocked) Move Moved Refused:cause=2"},
		"after a rollback":         {[]string{"Moved", "Blocked"}, false, "Request (Check) (Blocked) Move Moved Refused:cause=2"},
		"after a rollback's error": {[]string{"Moved", "Blocked"}, true, "Request (Check) (Blocked) Move Blocked Refused:cause=2"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newOriginHost(t, func(front, _ *model.Rule) {
				second := newMoveStep("Second", 90, 10)
				for _, reply := range test.refusingCases {
					second.Cases = append(second.Cases, model.Case{When: reply, Steps: programtest.NewRefusal()})
				}
				front.Steps[0].Cases[0].Steps = []model.Step{second}
				front.Steps = slices.Delete(front.Steps, 1, 2)
			})
			trigger, reply := h.addEvent(0, request, nil, 7), moved
			if test.isBlocked {
				reply = blocked
			}
			h.addEvent(1600, reply, h.addEvent(600, movePoint, nil, 7))
			h.expectRun(t, test.expected, trigger, h.addEvent(1800, refused, trigger))
		})
	}
}
