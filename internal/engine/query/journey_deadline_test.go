package query_test

import (
	"strings"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	. "kilntrace/internal/sim/journeytest"
)

func TestCallThatOutlastsAnInheritedDeadlineStaysInItsTrace(t *testing.T) {
	site := NewSite(t, BinaryTCP, 20*millisecond, 100*second)
	for _, rule := range site.Model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			step.InheritsDeadline = step.Operation == model.Call
		}
	}
	outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
	outer.Send(50*second, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	inner.Send(50*second+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
	outer.Send(50005*millisecond, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
	inner.Send(50020*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	AddJourneys(outer, inner, Journey{Time: 51 * second, ServiceTime: 100 * millisecond, Train: 2})
	answer := site.Explain(50*second, 52*second, trace.Query{})
	if len(answer.Traces) != 2 || answer.Traces[0].Steps[1].Outcome != trace.Timeout || strings.Contains(DescribeTrace(&answer.Traces[1]), "timeout") {
		t.Errorf("got %s, expected two traces with a timeout in the first only", DescribeAnswer(answer))
	}
}
