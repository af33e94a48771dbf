package infer

import (
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func TestCallAfterAProfiledLongWaitJoinsItsEvent(t *testing.T) {
	for _, test := range []struct {
		wait         time.Duration
		requestCount int64
		promptCount  int // the profiled calls of the same step without a wait, as are first attempts
	}{{15 * time.Second, 1, 0}, {35 * time.Second, 1, 0}, {3 * time.Second, 50, 0}, {800 * time.Millisecond, 1, 5000}} {
		m := newTestModel(time.Second)
		move := m.Rules[0].Steps[1]
		move.Delay, move.Cases = programtest.NewHistogram(test.wait), nil
		if test.promptCount > 0 {
			move.Delay[model.HistogramBin(int64(200*time.Microsecond))] = test.promptCount
		}
		m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move}
		solver, err := NewSolver(m)
		testutil.NoError(t, err)
		h := &testHost{solver: solver}
		var runs [][]*wire.Event
		for index := range test.requestCount {
			start, callTime := index*50_000, index*50_000+test.wait.Microseconds()
			trigger, call := h.addEvent(start, request, nil, uint64(index)), h.addEvent(callTime, movePoint, nil, uint64(index))
			runs = append(runs, []*wire.Event{trigger, call, h.addEvent(callTime+1000, moved, call)})
		}
		t.Run(test.wait.String(), func(t *testing.T) { h.expectRun(t, "Request Move Moved", runs[0]...) })
	}
}

func TestRunOfAnEventContinuesAfterItsSecondWait(t *testing.T) {
	const wait = 600_000 // microseconds
	for _, timesOut := range []bool{true, false} {
		m := newTestModel(wait * time.Microsecond)
		move := m.Rules[0].Steps[1]
		move.Cases, move.Outcomes = nil, []model.Outcome{{Reply: "Moved", Count: 200}, {Reply: "timeout", Count: 200}}
		steps := []model.Step{move, move, move}
		if !timesOut {
			steps = steps[:2]
			steps[0].Timeout, steps[1].Delay = int64(5*time.Second), programtest.NewHistogram(wait*time.Microsecond)
		}
		m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, steps
		solver, err := NewSolver(m)
		testutil.NoError(t, err)
		h := &testHost{solver: solver}
		trigger, first := h.addEvent(0, request, nil, 7), h.addEvent(200, movePoint, nil, 7)
		expected := "Request Move Moved Move Moved"
		if timesOut {
			expected = "Request Move:timeout Move:timeout Move Moved"
			h.addEvent(wait+400, movePoint, nil, 7)
		} else {
			h.addEvent(wait, moved, first)
		}
		last := h.addEvent(2*wait+600, movePoint, nil, 7)
		h.addEvent(2*wait+1600, moved, last)
		t.Run(expected, func(t *testing.T) { h.expectRun(t, expected, trigger, last) })
	}
}

func TestVisibleTriggerWithAnotherValueTakesNoCallAfterALongWait(t *testing.T) {
	m := newTestModel(time.Second)
	move := m.Rules[0].Steps[1]
	move.Delay, move.Cases = programtest.NewHistogram(400*time.Millisecond), nil
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move}
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := &testHost{solver: solver}
	trigger, call := h.addEvent(240_000, request, nil, 1), h.addEvent(660_000, movePoint, nil, 1)
	h.addEvent(260_000, request, nil, 2)
	h.expectRun(t, "Request Move Moved", trigger, call, h.addEvent(661_000, moved, call))
}

// latestTileHost records the latest tile whose solution is read.
type latestTileHost struct {
	*testHost
	latestTile timeline.Tile
}

func (h *latestTileHost) ReadSolution(tile timeline.Tile) (*Solution, error) {
	h.latestTile = max(h.latestTile, tile)
	return h.testHost.ReadSolution(tile)
}

func TestRunThatHasContinuedAwaitsNoProfiledPause(t *testing.T) {
	m := newTestModel(5 * time.Second)
	move := m.Rules[0].Steps[1]
	move.Cases = nil
	move.Delay[model.HistogramBin(int64(20*time.Second))] = 1
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move, move}
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := &latestTileHost{testHost: &testHost{solver: solver}}
	trigger := h.addEvent(0, request, nil, 7)
	h.addEvent(600_000, moved, h.addEvent(200, movePoint, nil, 7))
	last := h.addEvent(601_000, moved, h.addEvent(600_200, movePoint, nil, 7))
	run, err := solver.FindRun(0, trigger, h)
	testutil.NoError(t, err)
	if laterCount := h.latestTile - timeline.TileAt(last.Time); !run.containsEvent(last) || laterCount > 0 {
		t.Errorf("the run %q read %d tiles after its end, expected both calls and no such tile", h.formatRun(run), laterCount)
	}
}

func TestSchedulingDelayBeforeASlowCallKeepsItsEvent(t *testing.T) {
	m := newTestModel(5 * time.Second)
	move := m.Rules[0].Steps[1]
	move.Cases = nil
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move, move}
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := &testHost{solver: solver}
	trigger := h.addEvent(0, request, nil, 7)
	h.addEvent(1_200_000, moved, h.addEvent(3000, movePoint, nil, 7))
	last := h.addEvent(1_201_000, moved, h.addEvent(1_200_200, movePoint, nil, 7))
	h.expectRun(t, "Request Move Moved Move Moved", trigger, last)
}

// newWaitingHost returns a host whose handler of a request of triggerKind waits uniformly up to maxWait before its Move.
func newWaitingHost(t *testing.T, triggerKind wire.Kind, maxWait time.Duration) *testHost {
	m := newTestModel(time.Second)
	steps := m.Rules[0].Steps[1:]
	steps[0].Delay, steps[0].Cases = model.Histogram{}, nil
	for index := range int64(400) {
		steps[0].Delay[model.HistogramBin(int64(maxWait)*(index+1)/400)]++
	}
	if triggerKind == wire.KindEvent {
		steps = steps[:1]
	}
	m.Types[request].Kind, m.Rules[0].Steps = triggerKind, steps
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	return &testHost{solver: solver}
}

// cachingHost solves each tile once.
type cachingHost struct {
	*testHost
	solutions map[timeline.Tile]*Solution
}

func (h *cachingHost) ReadSolution(tile timeline.Tile) (solution *Solution, err error) {
	if h.solutions[tile] == nil {
		h.solutions[tile], err = h.testHost.ReadSolution(tile)
	}
	return h.solutions[tile], err
}

func TestRepliesPairEqualCallsWithConcurrentLongWaits(t *testing.T) {
	h, random := newWaitingHost(t, wire.KindCall, 5*time.Second), rand.New(rand.NewPCG(1, 1))
	var runs [][]*wire.Event
	for index := range int64(200) {
		runs = append(runs, h.addGrant(index*100_000+random.Int64N(100_000), random.Int64N(5_000_000), 1000, 7))
	}
	wrongCount, cached := 0, &cachingHost{h, map[timeline.Tile]*Solution{}}
	for _, events := range runs[70:130] {
		run, err := h.solver.FindRun(0, events[0], cached)
		testutil.NoError(t, err)
		if !run.containsEvent(events[1]) {
			wrongCount++
		}
	}
	if wrongCount > 1 {
		t.Errorf("%d of 60 runs lack their Move, expected at most 1", wrongCount)
	}
}

func TestUniqueValuesPairEventsWhoseMedianWaitIsVisible(t *testing.T) {
	h, random := newWaitingHost(t, wire.KindEvent, 450*time.Millisecond), rand.New(rand.NewPCG(1, 1))
	var runs [][]*wire.Event
	for route := range uint64(100) {
		start := random.Int64N(20_000_000)
		callTime := start + random.Int64N(450_000)
		trigger, call := h.addEvent(start, request, nil, route), h.addEvent(callTime, movePoint, nil, route)
		runs = append(runs, []*wire.Event{trigger, call, h.addEvent(callTime+1000, moved, call)})
	}
	for _, events := range runs {
		h.expectRun(t, "Request Move Moved", events...)
	}
}

func TestVisibleCallWithAnotherValueEndsNoLongWait(t *testing.T) {
	m := newTestModel(time.Second)
	move := m.Rules[0].Steps[1]
	move.Cases, move.Fields = nil, []model.Binding{{Field: "route", Variable: -1, Matches: 20, Trials: 20}}
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move, move}
	m.Rules[0].Steps[0].Delay = model.Histogram{model.HistogramBin(int64(500 * time.Millisecond)): 1000}
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	h := &testHost{solver: solver}
	var events []*wire.Event
	for route, start := range []int64{497_000, 500_500} { // each in its own tile, as are their calls
		events = []*wire.Event{h.addEvent(start, request, nil, uint64(route+1))}
		for _, callTime := range []int64{start + 500_000, start + 501_200} {
			events = append(events, h.addEvent(callTime+1000, moved, h.addEvent(callTime, movePoint, nil, uint64(route+1))))
		}
	}
	h.expectRun(t, "Request Move Moved Move Moved", events...)
}

// earliestTileHost records the earliest tile whose observation is read.
type earliestTileHost struct {
	*testHost
	earliestTile timeline.Tile
}

func (h *earliestTileHost) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	h.earliestTile = min(h.earliestTile, tile)
	return h.testHost.ReadObservation(tile, optional)
}

func TestProfiledOutlierExtendsNoSearchBeyondAMatchingTrigger(t *testing.T) {
	m := newTestModel(5 * time.Second)
	move := m.Rules[0].Steps[1]
	move.Cases = nil
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move, move}
	m.Types[movePoint].Fields = append(m.Types[movePoint].Fields, wire.Field{Name: "position"})
	m.Rules[0].Steps[0].Delay = programtest.NewHistogram(200 * time.Microsecond)
	m.Rules[0].Steps[0].Delay[model.HistogramBin(int64(20*time.Second))] = 1
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	checkLookback := func(t testing.TB, fields ...uint64) {
		h := &earliestTileHost{testHost: &testHost{solver: solver}}
		trigger := h.addEvent(0, request, nil, 7)
		h.addEvent(1_200_000, moved, h.addEvent(200, movePoint, nil, fields...))
		last := h.addEvent(1_201_000, moved, h.addEvent(1_200_200, movePoint, nil, fields...))
		h.earliestTile = timeline.TileAt(last.Time)
		_, err := solver.SolveTile(0, h.earliestTile, h, 1)
		testutil.NoError(t, err)
		if lookback := time.Duration(trigger.Time - h.earliestTile.Range().Start); lookback > 14*time.Second {
			t.Errorf("the solver read %v before the trigger, expected at most 14s", lookback)
		}
	}
	checkLookback(t, 7)
	checkLookback(t, 7, 8)
}
