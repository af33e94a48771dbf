package infer

import (
	"testing"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newSharingHost returns a host whose Refused has a field, and whose lock often blocks after about 20 ms. The profile shows that
// the step at sharedStep of the front is shared.
func newSharingHost(t *testing.T, sharedStep int) *testHost {
	return newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Types[refused].Fields = []wire.Field{{Name: "element"}}
		choice := &source.Rules[1].Steps[0]
		choice.Decisions[0].Counts = []int{990, 10}
		for _, branch := range choice.Branches {
			branch[0].Count, branch[0].Delay = 10, model.Histogram{}
			for sample := range int64(40) {
				branch[0].Delay.Add((10 + sample/2) * int64(time.Millisecond))
			}
		}
		steps[0].Outcomes[1].Count = 4
		steps[sharedStep].Count, steps[sharedStep].Sharing = 400, &model.Sharing{Count: 40}
		return steps
	})
}

func TestFollowerThatQueuesForItsReplyNamesTheLeader(t *testing.T) {
	h := newSharingHost(t, 0)
	leader, follower := h.addEvent(0, request, nil, 7), h.addEvent(9000, request, nil, 7)
	h.addEvent(20_000, refused, leader, 3)
	run := h.findRun(t, h.addEvent(23_000, refused, follower, 3))
	if cause := run.Steps[len(run.Steps)-1].SharedCause; !isSameEvent(cause, leader) {
		t.Errorf("run %q shares the call of %v, expected that of the first request", h.formatRun(run), cause)
	}
}

func TestSimultaneousEqualFailuresMayShareACallThatTheProfileNeverShares(t *testing.T) {
	for element, isShared := range map[uint64]bool{3: true, 4: false} {
		h := newSharingHost(t, 1)
		leader, follower := h.addEvent(0, request, nil, 7), h.addEvent(5000, request, nil, 7)
		h.addEvent(20_000, refused, leader, 3)
		run := h.findRun(t, h.addEvent(20_100, refused, follower, element))
		if refusal := run.Steps[len(run.Steps)-1]; isShared != (refusal.SharedCause != nil || refusal.CauseConfidence < 0.9) {
			t.Errorf("element %d: run %q has the cause confidence %v, expected a possible shared call: %t", element, h.formatRun(run), refusal.CauseConfidence, isShared)
		}
	}
}
