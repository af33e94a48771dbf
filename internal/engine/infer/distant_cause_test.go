package infer

import (
	"math/rand/v2"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func TestEventAfterALongWaitJoinsNoFinishedRun(t *testing.T) {
	m := newTestModel(time.Second)
	lockStep, move := m.Rules[0].Steps[0], m.Rules[0].Steps[1]
	replyValue := []model.Binding{{Field: "route", Variable: 1, Matches: 400, Trials: 400}}
	lockStep.Cases, move.Cases, move.Fields, move.Outcomes[0].Fields = nil, nil, nil, replyValue
	send := model.Step{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Point", Fields: replyValue, Delay: model.Histogram{}}
	lockDelay := model.Histogram{}
	for index := range int64(400) {
		lockDelay[model.HistogramBin(int64(600*time.Millisecond)*(index+1)/400)]++
		send.Delay[model.HistogramBin(int64(5*time.Second)*(index+1)/400)]++
	}
	m.Rules[0].Steps, m.Rules[1].Steps[0].Branches[0][0].Delay = []model.Step{lockStep, move, send}, lockDelay
	m.Types[request].Kind, m.Types[moved].Fields, m.Types[gossip].Fields = wire.KindEvent, m.Types[request].Fields, m.Types[request].Fields
	solver, err := NewSolver(m)
	testutil.NoError(t, err)

	// countWrongRuns counts the runs that lack their Gossip. Runs do not overlap, and each field has valueCount values.
	countWrongRuns := func(valueCount uint64) (wrongCount int) {
		h, random := &testHost{solver: solver}, rand.New(rand.NewPCG(1, 1))
		var runs [][2]*wire.Event
		for index := range int64(50) {
			start, value := index*6_037_000, random.Uint64N(valueCount)
			trigger, callTime := h.addEvent(start, request, nil, random.Uint64N(valueCount)), start+600+random.Int64N(600_000)
			h.addEvent(callTime+300, moved, h.addEvent(callTime, movePoint, nil, random.Uint64N(valueCount)), value)
			runs = append(runs, [2]*wire.Event{trigger, h.addEvent(callTime+500+random.Int64N(5_000_000), gossip, nil, value)})
		}
		cached := &cachingHost{h, map[timeline.Tile]*Solution{}}
		for _, events := range runs {
			run, err := solver.FindRun(0, events[0], cached)
			testutil.NoError(t, err)
			if !run.containsEvent(events[1]) {
				wrongCount++
			}
		}
		return wrongCount
	}
	for _, valueCount := range []uint64{1_000_000, 3} {
		if wrongCount := countWrongRuns(valueCount); wrongCount > 0 {
			t.Errorf("with %d values, %d of 50 runs lack their Gossip, expected 0", valueCount, wrongCount)
		}
	}
}
