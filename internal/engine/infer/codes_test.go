package infer

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// The front refuses with reason 1, or copies the reason of the lock. The profile has the lock's reason 2 at most once.
func TestReasonCodeOfAnotherFaultExcludesAnOrigin(t *testing.T) {
	for _, test := range []struct {
		lockValues map[uint64]int
		reason     uint64
		expected   string
	}{
		{map[uint64]int{2: 1}, 1, "Request Refused"},
		{map[uint64]int{2: 1}, 2, "Request (Check) (Blocked) Refused:cause=2"},
		{nil, 1, "Request Refused"},
	} {
		source := newTestModel(50 * time.Millisecond)
		source.Types[refused].Fields = []wire.Field{{Name: "reason"}}
		source.Types[blocked].Fields = []wire.Field{{Name: "reason"}}
		front, lock := &source.Rules[0], &source.Rules[1]
		copied := []model.Binding{{Field: "reason", Variable: 1}}
		front.Steps[0].Outcomes[1].Fields = copied
		front.Steps[0].Cases[0].Steps = slices.Clone(front.Steps[0].Cases[0].Steps)
		front.Steps[0].Cases[0].Steps[0].Fields = copied
		own := model.Step{
			Operation: model.Reply, Name: "Own", Message: "Refused", Count: 200, Delay: programtest.NewHistogram(600 * time.Microsecond),
			Fields: []model.Binding{{Field: "reason", Values: map[uint64]int{1: 200}}},
		}
		front.Steps = slices.Insert(front.Steps, 0, model.Step{
			Operation: model.Choice,
			Branches:  [][]model.Step{{own, {Operation: model.Return}}, {}},
			Decisions: []model.Decision{{Counts: []int{200, 9800}}},
		})
		lock.Steps[0].Decisions[0].Counts = []int{1000, len(test.lockValues)}
		if fault := &lock.Steps[0].Branches[1][0]; test.lockValues != nil {
			fault.Count, fault.Fields = 1, []model.Binding{{Field: "reason", Values: test.lockValues}}
		}
		solver, err := NewSolver(source)
		testutil.NoError(t, err)
		h := &testHost{solver: solver}
		trigger := h.addEvent(0, request, nil, 7)
		run := h.expectRun(t, test.expected, trigger, h.addEvent(600, refused, trigger, test.reason))
		if confidence := run.Steps[len(run.Steps)-1].CauseConfidence; confidence < 0.97 {
			t.Errorf("reason %d with the lock's values %v: confidence %v, expected at least 0.97", test.reason, test.lockValues, confidence)
		}
	}
}
