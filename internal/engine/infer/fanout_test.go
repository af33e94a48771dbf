package infer

import (
	"testing"
	"time"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func TestFanoutStaysWholeAcrossAStall(t *testing.T) {
	source := newTestModel(time.Second)
	source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: "second-point", Class: "Point", Host: "b"})
	source.Rules[0].Steps[1].FanoutAll = true
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	h := &testHost{solver: solver}
	addRun := func(start, firstSend, secondSend, end int64) []*wire.Event {
		trigger, first, second := h.addEvent(start, request, nil, 1), h.addEvent(firstSend, movePoint, nil, 1), h.addEvent(secondSend, movePoint, nil, 1)
		second.To, h.events[second.ID.Sequence].To = point+1, point+1
		return []*wire.Event{trigger, first, second, h.addEvent(secondSend+500, moved, second), h.addEvent(end, moved, first), h.addEvent(end+200, granted, trigger)}
	}
	stalled, next := addRun(1000, 1600, 9000, 20_000), addRun(8700, 9300, 9310, 30_000)
	for _, events := range [][]*wire.Event{stalled, next} {
		h.expectRun(t, "Request (Check) (Free) Move Moved Move Moved Granted", events...)
	}
}
