package stitch

import (
	"testing"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
)

func TestUnmodeledMessageWithoutComponentsIsSentByTheReceiverOfItsParent(t *testing.T) {
	f := newFixture()
	site := f.model.Deployment
	neighbour := deployment.ComponentIndex(len(site.Components))
	site.Components = append(site.Components, deployment.Component{Name: "neighbour", Class: "neighbour", Host: "alpha"})
	run := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	run.addStep(0, f.newMessage(alpha, alpha, requestType)).To = neighbour
	attempt := run.addStep(1, f.newMessage(alpha, desk, requestType))
	attempt.Rule, attempt.From, attempt.Event.From = infer.UnmodeledRule, deployment.UnknownComponent, deployment.UnknownComponent
	if sender := f.stitchAll(t)[0].Steps[2].From; sender != "neighbour" {
		t.Errorf("the sender is %s, expected neighbour", sender)
	}
}
