package infer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// recordingHost records the tiles that a computation reads.
type recordingHost struct {
	*testHost
	observed, solved []timeline.Tile
}

func (h *recordingHost) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	h.observed = append(h.observed, tile)
	return h.testHost.ReadObservation(tile, optional)
}

func (h *recordingHost) ReadSolution(tile timeline.Tile) (*Solution, error) {
	h.solved = append(h.solved, tile)
	return h.testHost.ReadSolution(tile)
}

// newEditedHost returns a host whose front has the steps that edit makes of the usual ones.
func newEditedHost(t *testing.T, edit func(source *model.Model, steps []model.Step) []model.Step) *testHost {
	t.Helper()
	source := newTestModel(5 * time.Second)
	source.Rules[0].Steps = edit(source, source.Rules[0].Steps)
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	return &testHost{solver: solver}
}

func keepOnlyReply(_ *model.Model, steps []model.Step) []model.Step { return steps[len(steps)-1:] }

func TestLeafRunNeedsNoSolution(t *testing.T) {
	h := &recordingHost{testHost: newEditedHost(t, keepOnlyReply)}
	trigger := h.addEvent(1000, request, nil, 7)
	for _, event := range []*wire.Event{trigger, h.addEvent(900_000, granted, trigger)} {
		run, err := h.solver.FindRun(0, event, h)
		if err != nil {
			t.Fatal(err)
		}
		if h.formatRun(run) != "Request Granted" || run.Confidence != 1 || len(h.solved) > 0 {
			t.Fatalf("run %q with confidence %v after solving tiles %v", h.formatRun(run), run.Confidence, h.solved)
		}
	}
	h.expectRun(t, "Granted:unmodeled", h.addEvent(900_100, granted, trigger))
}

func TestLeafRunIsUncertainWithoutItsReplyOrNearAnUnknownMessage(t *testing.T) {
	h := newEditedHost(t, keepOnlyReply)
	trigger, unanswered := h.addEvent(1000, request, nil, 7), h.addEvent(600_000, request, nil, 8)
	h.addEvent(1100, gossip, nil)
	if run := h.expectRun(t, "Request Granted", trigger, h.addEvent(1200, granted, trigger)); run.Confidence > unknownConfidence {
		t.Errorf("confidence %v, although the run may have sent the unknown message", run.Confidence)
	}
	if run := h.expectRun(t, "Request", unanswered); run.Confidence > unknownConfidence {
		t.Errorf("confidence %v for an unanswered call", run.Confidence)
	}
}

func TestLateReplyLoadsTheTileOfItsCallOnlyIfAMessageCanFollow(t *testing.T) {
	for _, moveCount := range []int{1, 2} {
		h := &recordingHost{testHost: newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
			return slices.Concat(slices.Repeat(steps[1:2], moveCount), steps[2:])
		})}
		events := []*wire.Event{h.addEvent(1000, request, nil, 7)}
		now := int64(1200)
		expected := "Request"
		for _, duration := range []int64{3_000_000, 1000}[:moveCount] {
			call := h.addEvent(now, movePoint, nil, 7)
			events = append(events, call, h.addEvent(now+duration, moved, call))
			now = now + duration + 200
			expected = expected + " Move Moved"
		}
		events = append(events, h.addEvent(now, granted, events[0]))
		h.expectRun(t, expected+" Granted", events...)
		if _, err := h.solver.SolveTile(0, timeline.TileAt(events[2].Time), h, 1); err != nil {
			t.Fatal(err)
		}
		if slices.Contains(h.observed, timeline.TileAt(events[1].Time)) != (moveCount > 1) {
			t.Errorf("%d calls: read tiles %v", moveCount, h.observed)
		}
	}
}

// newFloodedHost returns a host with runCount indistinguishable runs, each with several calls, within 2 ms.
func newFloodedHost(t *testing.T, runCount int) *testHost {
	h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		return []model.Step{{Operation: model.Parallel, Branches: slices.Repeat([][]model.Step{steps[1:2]}, 6)}, steps[2]}
	})
	random := rand.New(rand.NewPCG(1, 0))
	for range runCount {
		start := 1000 + random.Int64N(2000)
		h.addEvent(start+3000, granted, h.addEvent(start, request, nil, 1))
		for range 6 {
			h.addEvent(start+2000+random.Int64N(800), moved, h.addEvent(start+100+random.Int64N(300), movePoint, nil, 1))
		}
	}
	return h
}

func TestSolutionDoesNotDependOnParallelism(t *testing.T) {
	h := newFloodedHost(t, 40)
	var solutions [2]*Solution
	for index, parallelism := range []int{1, 8} {
		var err error
		if solutions[index], err = h.solver.SolveTile(0, timeline.TileAt(h.events[0].Time), h, parallelism); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(solutions[0].data, solutions[1].data) {
		t.Fatal("the solutions with parallelism 1 and 8 differ")
	}
}

func TestBuildingLatticesStopsAtItsBudget(t *testing.T) {
	const budget = 100_000
	h := newFloodedHost(t, 400)
	p := h.solver.acquireProblem(1)
	if _, err := p.loadScope(0, timeline.TileAt(h.events[0].Time), h, &outage{}); err != nil {
		t.Fatal(err)
	}
	p.resetBuilders()
	for run := range p.roots {
		p.jobs = append(p.jobs, job{run: run})
	}
	if work, limit := p.buildLattices(narrowBeams, budget), (maxOverrun+1)*budget; work > limit {
		t.Errorf("work %d exceeds %d", work, limit)
	}
	for _, done := range p.jobs {
		if len(done.lattice.Edges) == 1 && done.maxConfidence > unknownConfidence {
			t.Fatalf("run %d has no path, but a confidence of up to %v", done.run, done.maxConfidence)
		}
	}
}

func TestFanoutAndSingleCallShareAStream(t *testing.T) {
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		for _, name := range []string{"second", "third"} {
			source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: name, Class: "Point", Host: "b"})
		}
		fanout := steps[1]
		fanout.FanoutAll = true
		return []model.Step{fanout, steps[1], steps[2]}
	})
	events := []*wire.Event{h.addEvent(1000, request, nil, 7)}
	for index, sendTime := range []int64{1200, 1208, 1216, 1700} {
		call := h.addEvent(sendTime, movePoint, nil, 7)
		call.To += deployment.ComponentIndex(index % 3)
		h.events[call.ID.Sequence] = *call
		events = append(events, call, h.addEvent(sendTime+300, moved, call))
	}
	events = append(events, h.addEvent(2200, granted, events[0]))
	run := h.expectRun(t, "Request Move Moved Move Moved Move Moved Move Moved Granted", events...)
	if single := run.Steps[7]; !isSameEvent(single.Event, events[7]) || !slices.Equal(single.After, []int{2, 4, 6}) {
		t.Fatalf("the single call does not follow the fanout: %+v", single)
	}
}

func TestSearchForCausesEndsAtTheLongestRun(t *testing.T) {
	h := &recordingHost{testHost: newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
		return []model.Step{{Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{steps[1:2]}}, steps[2]}
	})}
	// Each call follows the previous reply as an iteration would, for 10 s.
	var last *wire.Event
	for index := range int64(50) {
		last = h.addGrant(200_100*index, 200, 199_700, 1)[2]
	}
	tile := timeline.TileAt(last.Time)
	if _, err := h.solver.SolveTile(0, tile, h, 1); err != nil {
		t.Fatal(err)
	}
	if distance := tile - slices.Min(h.observed); distance > 10 {
		t.Errorf("the search read back %d tiles, although a run has at most two calls", distance)
	}
}
