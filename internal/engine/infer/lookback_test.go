package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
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

// The first call of the fanout is answered at once, so only its burst joins it to the event that follows the timeout.
func TestEventAfterTheTimeoutOfATimersFanoutJoinsItsRun(t *testing.T) {
	h := newEditedHost(t, func(source *model.Model, steps []model.Step) []model.Step {
		source.Types = append(source.Types, wire.Type{Name: "timer:tick", Kind: wire.KindTimer})
		source.Deployment.Components = append(source.Deployment.Components, deployment.Component{Name: "second-point", Class: "Point", Host: "b"})
		move := steps[1]
		move.Fields, move.FanoutAll, move.Timeout = nil, true, int64(900*time.Millisecond)
		move.Cases = []model.Case{{When: "timeout", Steps: []model.Step{{Operation: model.Send, Name: "Gossip", Message: "Gossip", To: "Client", Delay: move.Delay}}}}
		source.Rules = append(source.Rules, model.Rule{Class: "Front", Trigger: "timer:tick", Count: 400, Steps: []model.Step{move}})
		return keepOnlyReply(source, steps)
	})
	first, second := h.addEvent(1000, movePoint, nil), h.addEvent(1005, movePoint, nil)
	h.events[second.ID.Sequence].To, second.To = point+1, point+1
	h.addEvent(1400, moved, first)
	alarm := h.addEvent(901_200, gossip, nil)
	h.events[alarm.ID.Sequence].To, alarm.To = client, client
	h.expectRun(t, "(timer:tick) Move Moved Move:timeout Gossip", alarm, first, second)
}
