package infer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// testTile is the tile that begins 2 s after the time 0 of testHost.addEvent.
var testTile = timeline.TileAt(int64(time.Hour + 2*time.Second))

// solveTestTile returns the decisions of testTile, and the states that solving it executes.
func solveTestTile(t *testing.T, solver *Solver, observations Observations) (*decisions, uint64) {
	t.Helper()
	before := solver.StateCount.Load()
	solution, err := solver.SolveTile(0, testTile, observations, 1)
	testutil.NoError(t, err)
	decided, err := solution.getDecisions()
	testutil.NoError(t, err)
	return decided, solver.StateCount.Load() - before
}

// visitRequestTimes calls visit for 3 s, with a mean interval that is given in microseconds.
func visitRequestTimes(meanInterval int64, visit func(start int64, key uint64)) {
	random := rand.New(rand.NewPCG(1, 1))
	for start, key := int64(0), uint64(1); start < 3_000_000; start, key = start+1+random.Int64N(2*meanInterval), key+1 {
		visit(start, key)
	}
}

// The front opens a connection for each of 250 calls a second. The point is dead, and the model lacks the timeout of 400 ms.
func TestWorkOfAPoolWithADeadServer(t *testing.T) {
	addAssumedRetry := func(m *model.Model) { // as the learner does
		steps := m.Rules[0].Steps
		steps[1] = model.Step{Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{{steps[1]}},
			Decisions: []model.Decision{{Previous: "Moved", Iteration: 1, Counts: []int{400, 0}}}}
	}
	healthy, h := newMinedHost(t, addAssumedRetry), newMinedHost(t, addAssumedRetry)
	var failures, attempts []*wire.Event
	visitRequestTimes(4000, func(start int64, key uint64) {
		healthy.addGrant(start, 600, 1000, key)
		trigger, attempt := h.addEvent(start, request, nil, key), h.addEvent(start+600, movePoint, nil)
		stored := &h.events[attempt.ID.Sequence]
		stored.Type, stored.ConnectionError = wire.UnknownType, wire.ConnectionTimeout
		if failure := h.addEvent(start+400_800, refused, trigger); timeline.TileAt(trigger.Time) == testTile {
			failures, attempts = append(failures, failure), append(attempts, attempt)
		}
	})
	_, healthyCount := solveTestTile(t, healthy.solver, healthy)
	_, stateCount := solveTestTile(t, h.solver, h)
	if t.Logf("%d states, and %d without the outage", stateCount, healthyCount); stateCount > 450_000 {
		t.Errorf("the tile executes %d states, expected at most 450,000", stateCount)
	}
	for index, failure := range failures {
		if _, origin := h.findOrigin(t, failure); !origin.TimedOut || origin.Event == nil || origin.Event.Time-attempts[index].Time > int64(time.Millisecond) {
			t.Errorf("request %d has the origin %+v, expected the timeout of its connection attempt", index, origin)
		}
	}
	testutil.ExpectFailure(t, "pool-outage-cost", func(t testing.TB) {
		if stateCount > 20*healthyCount {
			t.Errorf("the tile executes %d states, expected at most 20 times the %d of a healthy one", stateCount, healthyCount)
		}
	})
}

// silentBlockHost is a blockedHost whose block has no packet in any tile that the solver reads.
type silentBlockHost struct{ *blockedHost }

func (h silentBlockHost) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	return h.testHost.ReadObservation(tile, optional)
}

func TestBlockedFlowIsFoundBeforeStallsAndWaitsAreSearched(t *testing.T) {
	h := newTestHost(t, 400*time.Millisecond)
	visitRequestTimes(20_000, func(start int64, key uint64) {
		h.addEvent(start+401_000, refused, h.addEvent(start, request, nil, key))
	})
	blocked := newBlockedHost(h, wire.Unacknowledged, -1_000_000, 60_000_000)
	_, visibleCount := solveTestTile(t, h.solver, blocked)
	if _, stateCount := solveTestTile(t, h.solver, silentBlockHost{blocked}); stateCount > 2*visibleCount {
		t.Errorf("the tile executes %d states, expected at most twice the %d of one that shows the block", stateCount, visibleCount)
	}
}

// endingHost is a testHost whose capture ends at end.
type endingHost struct {
	*testHost
	end int64
}

func (h endingHost) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	observation, err := h.testHost.ReadObservation(tile, optional)
	if span := tile.Range(); err == nil && span.End > h.end {
		observation.Events = observation.Events[:findFirstEvent(observation.Events, h.end)]
		observation.TapMissing = []timeline.Missing{{Range: timeline.Range{Start: max(span.Start, h.end), End: span.End}, Reason: timeline.NotCaptured}}
		observation.Missing = observation.TapMissing
	}
	return observation, err
}

// The capture ends 10 ms after a Move, whose timeout is 50 ms. Such timeouts and absent messages would also pass for a stall.
func TestCallAtTheEndOfACaptureIsStillOpen(t *testing.T) {
	h := newTestHost(t, 50*time.Millisecond)
	events := h.addGrant(2_100_000, 600, 20_000, 7)
	decided, _ := solveTestTile(t, h.solver, endingHost{h, events[1].Time + int64(10*time.Millisecond)})
	if len(decided.runs) != 1 || slices.ContainsFunc(decided.moves, func(next storedMove) bool { return next.outcome == int32(program.Timeout) }) {
		t.Errorf("the tile has the moves %+v, expected one run without a timeout", decided.moves)
	}
}
