package infer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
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

// The lock awaits an unsent Move until its connection is reset, long after the front's Check has timed out.
func TestHiddenCalleeRepliesOnceItsUnsentCallIsAborted(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		h := newBlockedHost(newOriginHost(t, func(front, lock *model.Rule) {
			check, move := &front.Steps[0], front.Steps[1]
			check.Timeout, check.Outcomes = move.Timeout, append(check.Outcomes, model.Outcome{Reply: model.TimeoutOutcome})
			check.Cases = append(check.Cases, move.Cases...)
			replies := lock.Steps[0].Branches
			move.Timeout, move.Outcomes = 0, []model.Outcome{move.Outcomes[0], {Reply: model.AbortedOutcome, Count: 4}}
			move.Cases = []model.Case{{When: model.AbortedOutcome, Steps: append(replies[1], model.Step{Operation: model.Return})}}
			front.Steps, lock.Steps = slices.Delete(front.Steps, 1, 2), []model.Step{move, replies[0][0]}
		}), wire.Unacknowledged, 0, 3_000_000)
		expected := "Request (Check):timeout (Move) (Blocked):cause=2 Refused:cause=1"
		if h.block.IsAborted, h.block.Queued.End = true, h.block.End; !isAborted {
			h.block.IsAborted, h.block.End, h.block.Queued.End = false, wire.OpenEnd, wire.OpenEnd
			expected = "Request (Check):timeout (Move) Refused:cause=1"
		}
		trigger := h.addEvent(500_000, request, nil, 7)
		run := h.expectRun(t, expected, trigger, h.addEvent(550_400, refused, trigger))
		if reply := &run.Steps[3]; isAborted && (!run.Steps[2].Aborted || reply.SendTime < h.block.End) {
			t.Errorf("Move is %+v and the reply %+v, expected an abort and a reply after the reset", run.Steps[2], reply)
		}
	}
}

// newTwoPointHost returns a host whose front moves one of two points, of which the second is on its own host.
func newTwoPointHost(t *testing.T) *testHost {
	source := newTestModel(50 * time.Millisecond)
	source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: "local", Class: "Point", Host: "a"})
	source.Rules[0].Steps = source.Rules[0].Steps[1:]
	reply := source.Rules[1].Steps[0].Branches[0][0]
	reply.Name, reply.Message = "Moved", "Moved"
	source.Rules = append(source.Rules, model.Rule{Class: "Point", Trigger: "Move", Steps: []model.Step{reply}})
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	return &testHost{solver: solver}
}

// The remote point is dead, and the local one has not replied since the request, so it may hang.
func TestUnsentCallIsUncertainBesideASilentLocalInstance(t *testing.T) {
	h := newBlockedHost(newTwoPointHost(t), wire.Unacknowledged, 0, 60_000_000)
	h.block.End, h.block.Queued.End = wire.OpenEnd, wire.OpenEnd
	trigger := h.addEvent(500_000, request, nil, 7)
	run := h.expectRun(t, "Request (Move):timeout Refused:cause=1", trigger, h.addEvent(550_400, refused, trigger))
	if run.Confidence > hiddenTwinConfidence || run.Steps[1].Confidence > hiddenTwinConfidence {
		t.Errorf("the run has the confidence %v and its Move %v, expected at most %v", run.Confidence, run.Steps[1].Confidence, hiddenTwinConfidence)
	}
}

// The lock replies at once, and the calls to the point leave no packet. Check and Move both time out after 50 ms.
func TestUnsentCallIsACandidateBesideAnEqualHiddenTimeout(t *testing.T) {
	h := &cachingHost{newOriginHost(t, func(front, _ *model.Rule) {
		check, move := &front.Steps[0], front.Steps[1]
		check.Timeout, check.Outcomes = move.Timeout, append(check.Outcomes, model.Outcome{Reply: model.TimeoutOutcome})
		check.Cases = append(check.Cases, move.Cases...)
	}), map[timeline.Tile]*Solution{}}
	var failures []*wire.Event
	for start := int64(0); start < 1_000_000; start += 20_000 {
		failures = append(failures, h.addEvent(start+50_800, refused, h.addEvent(start, request, nil, 7)))
	}
	run, origin := h.findOrigin(t, failures[len(failures)/2])
	failure := &run.Steps[len(run.Steps)-1]
	if failure.CauseConfidence > 0.95 || !slices.ContainsFunc(failure.AlternativeOrigins, func(other Origin) bool { return other.Type == movePoint && other.TimedOut }) {
		t.Errorf("%q has the confidence %v and the candidates %+v, expected at most 0.95 and Move", h.formatRun(run), failure.CauseConfidence, failure.AlternativeOrigins)
	}
	testutil.ExpectFailure(t, "unsent-calls", func(t testing.TB) {
		if !origin.IsUnsent && failure.CauseConfidence > 0.6 {
			t.Errorf("%q has the confidence %v, expected the unsent Move as the origin or as an equal candidate", h.formatRun(run), failure.CauseConfidence)
		}
	})
}

// The profile had one point, so each of several parallel steps calls one point or both. Only the calls to the remote one are captured.
func TestHiddenCallOfAnUndecidedFanoutIsNotConfident(t *testing.T) {
	source := newTwoPointHost(t).solver.library.Model
	rule := &source.Rules[0]
	fork := model.Step{Operation: model.Parallel}
	for index := range 8 {
		single := rule.Steps[0]
		single.Name, single.Cases, single.Count = fmt.Sprint("Move", index), nil, 400
		single.Delay = programtest.NewHistogram(time.Duration(index+1) * 200 * time.Microsecond)
		all := single
		all.FanoutAll = true
		fork.Branches = append(fork.Branches, []model.Step{{Operation: model.Choice, Branches: [][]model.Step{{single}, {all}}}})
	}
	rule.Mined, rule.Count, rule.Steps[0] = true, 400, fork
	for index := range source.Rules {
		for step := range model.WalkSteps(source.Rules[index].Steps) {
			if step.Operation == model.Reply {
				step.Count = 400
			}
		}
	}
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	h := &testHost{solver: solver}
	trigger := h.addEvent(100_000, request, nil, 7)
	for index := range int64(8) {
		h.addEvent(105_000+index*100, moved, h.addEvent(100_200+index*200, movePoint, nil, 7))
	}
	h.addEvent(105_900, granted, trigger)
	run := h.findRun(t, trigger)
	if !slices.ContainsFunc(run.Steps, func(step Step) bool { return step.Event == nil }) {
		t.Fatalf("the run is %q, expected a hidden Move", h.formatRun(run))
	}
	for _, step := range run.Steps {
		if step.Event == nil && step.Confidence > 0.9 {
			t.Errorf("the hidden step %s has the confidence %v, expected at most 0.9", step.Rule, step.Confidence)
		}
	}
}
