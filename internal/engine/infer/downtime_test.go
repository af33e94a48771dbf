package infer

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// The front refuses 2% of the requests by itself, and the profile has no abort.
func TestKilledHiddenCalleeIsStatedOnlyIfItsCallsKeepFailing(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		h := &cachingHost{newOriginHost(t, func(front, lock *model.Rule) {
			check := front.Steps[0]
			check.Count, check.Outcomes = 980, check.Outcomes[:1]
			check.Cases = []model.Case{{When: model.TimeoutOutcome, Steps: check.Cases[0].Steps}}
			check.Timeout, check.Outcomes = front.Steps[1].Timeout, append(check.Outcomes, model.Outcome{Reply: model.TimeoutOutcome})
			exit := newExitStep(newDecision(false, "", 20, 1000))
			exit.Branches[1][0].Count, front.Steps[2].Count = 20, 980
			front.Count, front.Steps, lock.Steps = 1000, []model.Step{exit, check, front.Steps[2]}, lock.Steps[0].Branches[0]
		}), map[timeline.Tile]*Solution{}}
		var failures []*wire.Event
		for index := range int64(100) {
			if trigger := h.addEvent(index*20_000, request, nil, 7); isKilled && index >= 50 || index%25 == 0 {
				failures = append(failures, h.addEvent(index*20_000+350, refused, trigger))
			} else {
				h.addEvent(index*20_000+620, granted, trigger)
			}
		}
		for _, failure := range failures[2:] {
			run, origin := h.findOrigin(t, failure)
			last := run.Steps[len(run.Steps)-1]
			hasAbort := origin.Aborted || slices.ContainsFunc(last.AlternativeOrigins, func(other Origin) bool { return other.Aborted && other.To == lock })
			if hasAbort != isKilled || last.CauseConfidence < 0.99 != isKilled {
				t.Fatalf("with isKilled %v, failure %d has the run %q at the confidence %v", isKilled, failure.ID.Sequence, h.formatRun(run), last.CauseConfidence)
			}
		}
	}
}
