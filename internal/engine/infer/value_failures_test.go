package infer

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// The callee refuses a tenth of the calls by a value of Moved, and the front then fails. It fails 2% of the others by itself.
func TestReplyThatNoPacketShowsCanFailByItsValue(t *testing.T) {
	for _, isHidden := range []bool{false, true} {
		h := newEditedHost(t, func(source *model.Model, _ []model.Step) []model.Step {
			if isHidden {
				source.Deployment.Components[point].Host = "a"
			}
			source.Types[moved].Fields = []wire.Field{{Name: "result", FailureValues: []uint64{1}}}
			reply := programtest.NewReply("Moved")
			reply.Delay, reply.Fields = programtest.NewHistogram(time.Millisecond), []model.Binding{{Field: "result", Values: map[uint64]int{0: 900, 1: 100}}}
			source.Rules = append(source.Rules, model.Rule{Class: "Point", Trigger: "Move", Count: 1000, Steps: []model.Step{reply}})
			move := newMoveStep("Move", 1000, 0)
			move.Outcomes, source.Rules[0].Count = move.Outcomes[:1], 1000
			return []model.Step{move, newExitStep(newDecision(false, "Moved", 18, 900), newDecision(true, "Moved", 100, 100)), programtest.NewReply("Granted")}
		})
		trigger := h.addEvent(10_000, request, nil, 7)
		if !isHidden {
			h.markLost(h.addEvent(11_200, moved, h.addEvent(10_200, movePoint, nil)))
		}
		run := h.findRun(t, h.addEvent(11_400, refused, trigger))
		if last := run.Steps[len(run.Steps)-1]; last.Cause != 2 || last.CauseConfidence < 0.6 || last.CauseConfidence > 0.9 {
			t.Errorf("with isHidden %v the run is %q with the confidence %v, expected Moved as the cause with about 0.8",
				isHidden, h.formatRun(run), last.CauseConfidence)
		}
	}
}
