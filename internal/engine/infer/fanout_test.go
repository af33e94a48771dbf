package infer

import (
	"testing"
	"time"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// newFanoutHost returns a host whose Move goes to two points.
func newFanoutHost(t *testing.T, timeout time.Duration) *testHost {
	t.Helper()
	source := newTestModel(timeout)
	source.Deployment.Components = append(source.Deployment.Components,
		deployment.Component{Name: "second-point", Class: "Point", Host: "b"})
	source.Rules[0].Steps[1].FanoutAll = true
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	return &testHost{solver: solver}
}

// addFanout adds a Request at start and its Moves at the given times.
func (h *testHost) addFanout(start, firstSend, secondSend int64) (trigger, first, second *wire.Event) {
	trigger = h.addEvent(start, request, nil, 1)
	first = h.addEvent(firstSend, movePoint, nil, 1)
	second = h.addEvent(secondSend, movePoint, nil, 1)
	second.To, h.events[second.ID.Sequence].To = point+1, point+1
	return trigger, first, second
}

func TestFanoutsKeepTheirOrderOnAStalledFlow(t *testing.T) {
	h := newFanoutHost(t, time.Second)
	var runs [][]*wire.Event
	for index, start := range []int64{1000, 2000, 3000} {
		trigger, first, second := h.addFanout(start, start+600, 3900)
		end := 10_000 * int64(index+1)
		runs = append(runs, []*wire.Event{
			trigger, first, second, h.addEvent(5000, moved, second), h.addEvent(end, moved, first), h.addEvent(end+200, granted, trigger),
		})
	}
	for _, events := range runs {
		h.expectRun(t, "Request (Check) (Free) Move Moved Move Moved Granted", events...)
	}
}

func TestCauseAmongTheLateCallsOfAFanout(t *testing.T) {
	for name, test := range map[string]struct {
		firstReply int64
		expected   deployment.ComponentIndex
	}{
		"both are late, so the first peer expires first": {200_000, point},
		"the first reply is in time":                     {49_000, point + 1},
	} {
		h := newFanoutHost(t, 50*time.Millisecond)
		trigger, first, second := h.addFanout(0, 900, 600)
		h.addEvent(test.firstReply, moved, first)
		h.addEvent(190_000, moved, second)
		run := h.findRun(t, h.addEvent(50_800, refused, trigger))
		if cause := run.Steps[len(run.Steps)-1].Cause; cause == NoStep || run.Steps[cause].To != test.expected {
			t.Errorf("%s: the run is %q, expected the call to component %d as its cause", name, h.formatRun(run), test.expected)
		}
	}
}

func TestFanoutStaysWholeAcrossAStall(t *testing.T) {
	h := newFanoutHost(t, time.Second)
	addRun := func(start, firstSend, secondSend, end int64) []*wire.Event {
		trigger, first, second := h.addFanout(start, firstSend, secondSend)
		return []*wire.Event{
			trigger,
			first,
			second,
			h.addEvent(secondSend+500, moved, second),
			h.addEvent(end, moved, first),
			h.addEvent(end+200, granted, trigger),
		}
	}
	stalled, next := addRun(1000, 1600, 9000, 20_000), addRun(8700, 9300, 9310, 30_000)
	for _, events := range [][]*wire.Event{stalled, next} {
		h.expectRun(t, "Request (Check) (Free) Move Moved Move Moved Granted", events...)
	}
}

func TestFanoutsInAnotherOrderAtEachPeerAreUncertain(t *testing.T) {
	h := newFanoutHost(t, time.Second)
	trigger, first, second := h.addFanout(1000, 1600, 3000)
	innerTrigger, innerFirst, innerSecond := h.addFanout(1800, 2400, 2405)
	for index, call := range []*wire.Event{first, second, innerFirst, innerSecond} {
		h.addEvent(5000+10_000*int64(index), moved, call)
	}
	h.addEvent(15_200, granted, trigger)
	h.addEvent(35_200, granted, innerTrigger)
	for _, call := range []*wire.Event{second, innerSecond} {
		run := h.findRun(t, call)
		if confidence := run.Steps[run.findStep(call)].Confidence; confidence > 0.9 {
			t.Errorf("call %d has the confidence %v, expected at most 0.9", call.ID.Sequence, confidence)
		}
	}
}
