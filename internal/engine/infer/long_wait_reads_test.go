package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A call follows its trigger after 4 s. A missing range in any tile that the solver reads can make the answer partial.
func TestProfiledOutlierExtendsNoSearchBeyondTheTriggerOfASlowCall(t *testing.T) {
	measureLookback := func(outlier time.Duration) time.Duration {
		m := newTestModel(5 * time.Second)
		move := m.Rules[0].Steps[1]
		move.Cases, move.Delay = nil, programtest.NewHistogram(200*time.Microsecond)
		move.Delay[model.HistogramBin(int64(outlier))] = 1
		m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, []model.Step{move}
		solver, err := NewSolver(m)
		testutil.NoError(t, err)
		h := &earliestTileHost{testHost: &testHost{solver: solver}}
		trigger := h.addEvent(0, request, nil, 7)
		last := h.addEvent(4_001_000, moved, h.addEvent(4_000_000, movePoint, nil, 7))
		h.earliestTile = timeline.TileAt(last.Time)
		_, err = solver.SolveTile(0, h.earliestTile, h, 1)
		testutil.NoError(t, err)
		return time.Duration(trigger.Time - h.earliestTile.Range().Start)
	}
	checkLookback := func(t testing.TB, lookback time.Duration) {
		if lookback > 5*time.Second {
			t.Errorf("the solver read %v before the trigger, expected at most 5s", lookback)
		}
	}
	checkLookback(t, measureLookback(5*time.Second))
	lookback := measureLookback(20 * time.Second)
	testutil.ExpectFailure(t, "long-wait-reads", func(t testing.TB) { checkLookback(t, lookback) })
}
