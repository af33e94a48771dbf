package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// The call to the point times out after 50 ms, while it waits for its connection.
func TestOriginBesideAWaitOfATimeoutIsUncertain(t *testing.T) {
	expectConfidence := func(run *Run, isPlausible bool) {
		t.Helper()
		if !isPlausible && run.Confidence > 0.5 {
			t.Errorf("a run that may lack a call has the confidence %v", run.Confidence)
		}
		if confidence := run.Steps[len(run.Steps)-1].CauseConfidence; confidence > 0.5 != isPlausible {
			t.Errorf("a refusal after %s has the confidence %v; expected above 0.5: %v",
				time.Duration(run.Steps[len(run.Steps)-1].SendTime-run.Steps[0].SendTime), confidence, isPlausible)
		}
	}
	for delay, isPlausible := range map[int64]bool{600: true, 50_800: false} {
		allowAbort := func(front, _ *model.Rule) {
			check := &front.Steps[0]
			check.Outcomes = append(check.Outcomes[:1:1], model.Outcome{Reply: model.AbortedOutcome})
			check.Cases = []model.Case{{When: model.AbortedOutcome, Steps: check.Cases[0].Steps}}
		}
		h := newOriginHost(t, allowAbort)
		trigger := h.addEvent(0, request, nil, 7)
		h.addGrant(100_000, 600, 1000, 8) // the point is not silent
		expectConfidence(h.expectRun(t, "Request (Check) Refused:cause=1", trigger, h.addEvent(delay, refused, trigger)), isPlausible)

		h = newOriginHost(t, allowAbort)
		trigger = h.addEvent(0, request, nil, 7)
		if failure := h.addEvent(delay, refused, trigger); isPlausible {
			expectConfidence(h.expectRun(t, "Request (Check) Refused:cause=1", trigger, failure), true)
		} else if run := newBlockedHost(h, wire.Unacknowledged, 60_000_000, 61_000_000).expectRun(t, "Request (Check) (Free) (Move):timeout Refused:cause=3", trigger, failure); !run.Steps[3].IsUnsent ||
			run.Steps[4].CauseConfidence > unmatchedWriteConfidence {
			t.Errorf("Move is %+v and the cause has the confidence %v, expected an uncertain unsent call", run.Steps[3], run.Steps[4].CauseConfidence)
		}

		h = newOriginHost(t, func(front, _ *model.Rule) {
			front.Steps = front.Steps[1:]
			front.Steps[0].Delay.Add(int64(50 * time.Millisecond))
		})
		trigger = h.addEvent(0, request, nil, 7)
		h.addEvent(delay, movePoint, nil, 7)
		expectConfidence(h.expectRun(t, "Request Move:timeout Refused:cause=1", trigger,
			h.addEvent(delay+50_200, refused, trigger)), isPlausible)
	}
}

func TestHiddenTimeoutIsUncertainIfTheSearchLeftCallsUnexplained(t *testing.T) {
	h := newOriginHost(t, func(front, _ *model.Rule) {
		check := &front.Steps[0]
		check.Timeout = int64(30 * time.Millisecond)
		check.Outcomes = append(check.Outcomes[:1:1], model.Outcome{Reply: model.TimeoutOutcome, Count: 4})
		check.Cases = []model.Case{{When: model.TimeoutOutcome, Steps: check.Cases[0].Steps}}
	})
	trigger := h.addEvent(0, request, nil, 7)
	h.addEvent(30_400, refused, trigger)
	for _, isTruncated := range []bool{false, true} {
		_, source, start, err := findStart(trigger, h)
		testutil.NoError(t, err)
		source.isTruncated = isTruncated
		run, err := (&assembly{solver: h.solver, solutions: h, replayer: replayer{library: h.solver.library}}).assembleRun(source, start)
		testutil.NoError(t, err)
		if confidence := run.Steps[len(run.Steps)-1].CauseConfidence; !run.Steps[1].TimedOut || confidence < 0.5 != isTruncated {
			t.Errorf("with isTruncated %v, %q has the confidence %v", isTruncated, h.formatRun(run), confidence)
		}
	}
}
