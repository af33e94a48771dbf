package infer

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model/wire"
)

func TestReplyThatOnlyItsSenderCapturedMayBeUndelivered(t *testing.T) {
	for _, fansOut := range []bool{false, true} {
		source := newTestModel(50 * time.Millisecond)
		source.Rules[0].Steps[1].FanoutAll = fansOut
		source.Rules[0].Steps[1].Spread = programtest.NewHistogram(10 * time.Microsecond)
		source.Deployment.Components = append(source.Deployment.Components, source.Deployment.Components[point])
		source.Deployment.Components[point+1].Name = "other-point"
		solver, err := NewSolver(source)
		if err != nil {
			t.Fatal(err)
		}
		h := &testHost{solver: solver}
		trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(600, movePoint, nil, 7)
		reply := &h.events[h.addEvent(3000, moved, call).ID.Sequence]
		reply.Origin = wire.Recovered
		reply.Uncertainty = 1e5
		reply.ID.Flow.Transport = wire.UDP
		expected := "Request (Check) (Free) Move:timeout Moved Refused:cause=3"
		if fansOut {
			other := h.addEvent(610, movePoint, nil, 7)
			other.To, h.events[other.ID.Sequence].To = point+1, point+1
			h.addEvent(3100, moved, other)
			expected = "Request (Check) (Free) Move:timeout Moved Move Moved Refused:cause=3"
		}
		h.expectRun(t, expected, trigger, call, h.addEvent(50_810, refused, trigger))
	}
}
