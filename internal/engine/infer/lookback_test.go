package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newTimeoutHost returns a host whose handler of an event calls Move with a timeout of 600 ms, and then runs the result of makeSteps.
func newTimeoutHost(t *testing.T, makeSteps func(move model.Step) []model.Step) *testHost {
	m := newTestModel(600 * time.Millisecond)
	move := m.Rules[0].Steps[1]
	move.Cases, move.Outcomes = nil, []model.Outcome{{Reply: "Moved", Count: 200}, {Reply: "timeout", Count: 200}}
	m.Types[request].Kind, m.Rules[0].Steps = wire.KindEvent, append([]model.Step{move}, makeSteps(move)...)
	solver, err := NewSolver(m)
	testutil.NoError(t, err)
	return &testHost{solver: solver}
}

func TestEventAfterATimeoutJoinsItsRun(t *testing.T) {
	for _, name := range []string{"sequential", "concurrent"} {
		t.Run(name, func(t *testing.T) {
			h := newTimeoutHost(t, func(move model.Step) []model.Step {
				return []model.Step{{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Point", Delay: move.Delay}}
			})
			trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(200, movePoint, nil, 7)
			last := h.addEvent(600_400, gossip, nil)
			if name == "concurrent" {
				other := h.addEvent(595_000, request, nil, 8)
				h.addEvent(596_200, moved, h.addEvent(595_200, movePoint, nil, 8))
				h.expectRun(t, "Request Move Moved Gossip", other, h.addEvent(596_400, gossip, nil))
			}
			h.expectRun(t, "Request Move:timeout Gossip", trigger, call, last)
		})
	}
}

func TestPromptCallAfterATimeoutJoinsItsRun(t *testing.T) {
	h := newTimeoutHost(t, func(move model.Step) []model.Step {
		return []model.Step{{
			Operation: model.Call, Name: "Check", Message: "Check", To: "Point", Delay: move.Delay,
			Outcomes: []model.Outcome{{Reply: "Free", Count: 400}},
		}, move, {Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Point", Delay: move.Delay}}
	})
	trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(200, movePoint, nil, 7)
	h.addEvent(601_400, free, h.addEvent(600_400, check, nil))
	h.addEvent(1_101_600, moved, h.addEvent(601_600, movePoint, nil, 7))
	h.expectRun(t, "Request Move:timeout Check Free Move Moved Gossip", trigger, call, h.addEvent(1_101_800, gossip, nil))
}
