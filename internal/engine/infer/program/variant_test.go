package program_test

import (
	"testing"

	"kilntrace/internal/engine/infer/program"
	fixture "kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
)

func TestEventsOfAMulticastPairAreSentOnTheWire(t *testing.T) {
	source := fixture.NewModel(fixture.NewAudit(), fixture.NewMove(), fixture.NewReply("Granted"))
	source.Protocol = &protocol.Description{Protocols: []protocol.Protocol{{Messages: []protocol.Message{
		{Type: fixture.FindType("Audit")}, {Type: fixture.FindType("Move")}, {Type: fixture.FindType("Stuck")},
	}}}}
	library := compileModel(t, source)
	for capturedType, expectedCount := range map[string]int{"Audit": 2, "Stuck": 2, "Granted": 1} {
		front := findFront(library.LinkVariant(0, program.Variant{
			IsMoved:   true,
			Placement: deployment.Placement{Local: []deployment.ComponentIndex{fixture.Front, fixture.Lock, fixture.FirstPoint}},
			GroupEvents: []program.GroupEvent{
				{Peer: program.Peer{From: fixture.Front, To: fixture.FirstPoint}, Type: fixture.FindType(capturedType)},
			},
		}))
		event, call := front.Targets[front.Body[0].Index], front.Targets[front.Body[1].Index]
		if len(event.Remote) != expectedCount || len(call.Remote) != 1 {
			t.Errorf("with a multicast %s, the event has the wire receivers %v and the call %v, expected %d and 1",
				capturedType, event.Remote, call.Remote, expectedCount)
		}
	}
}
