package timing

import (
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// The handler releases a lock both after the reply to Post and after its timeout.
func TestEventAfterATimeoutHidesNeitherTheWaitNorItself(t *testing.T) {
	newRelease := func(name string, count int) model.Step {
		return model.Step{Operation: model.Send, Name: name, Message: "Release", To: "Locks", Count: count}
	}
	profile := NewProfile(&model.Model{
		Deployment: &deployment.Deployment{
			Hosts: []deployment.Host{{Name: "a"}},
			Components: []deployment.Component{
				{Name: "orders", Class: "Orders", Host: "a"}, {Name: "locks", Class: "Locks", Host: "a"}, {Name: "ledger", Class: "Ledger", Host: "a"},
			},
		},
		Rules: []model.Rule{{Class: "Orders", Trigger: "Order", Count: 100, Steps: []model.Step{
			{Operation: model.Call, Name: "1", Message: "Post", To: "Ledger", Count: 100, Cases: []model.Case{{When: model.TimeoutOutcome, Steps: []model.Step{
				newRelease("2", 0), {Operation: model.Reply, Name: "3", Message: "Error"}, {Operation: model.Return},
			}}}},
			newRelease("4", 100),
			{Operation: model.Send, Name: "5", Message: "Release", To: "Ledger", Count: 100},
		}}},
	})
	newStep := func(rule, kind, messageType, to string, sendTime time.Duration) trace.Step {
		return trace.Step{
			ID: "s" + rule, Parent: new("s0"), Rule: rule, Kind: kind, Type: messageType, From: "orders", To: to,
			SendTime: trace.Time(sendTime), ReceiveTime: trace.Time(sendTime),
		}
	}
	steps := []trace.Step{
		{ID: "s0", Kind: trace.KindCall, Type: "Order", To: "orders"}, newStep("1", trace.KindCall, "Post", "ledger", time.Millisecond),
		newStep("2", trace.KindEvent, "Release", "locks", 301*time.Millisecond), newStep("3", trace.KindReply, "Error", "", 302*time.Millisecond),
	}
	steps[1].Outcome = trace.Timeout
	actual := profile.MeasureTiming(&trace.Trace{Steps: steps})
	if longest := actual.Parts[0]; longest.Kind != trace.Waiting || longest.Step != "s1" {
		t.Errorf("the longest part is %+v, expected the wait for s1", longest)
	}
	if len(actual.Absent) != 1 || actual.Absent[0].Rule != "5" {
		t.Errorf("the absent steps are %+v, expected only the rule 5", actual.Absent)
	}
}
