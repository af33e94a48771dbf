package stitch

import (
	"testing"

	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
)

func TestReplyThatNoTapSawArriveEndsNoWait(t *testing.T) {
	for isDelivered, expected := range map[bool]trace.Relation{true: trace.Stall, false: trace.WaitingFor} {
		f := newFixture()
		caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
		caller.Endings = []CallEnding{{0, ledger.Ending{Status: ledger.Absent}}}
		call, reply := f.newMessage(alpha, beta, requestType), f.newMessage(beta, alpha, doneType)
		f.startRun(beta, call).addStep(0, reply)
		if !isDelivered {
			reply = markRecovered(reply)
			reply.DeliveryUnknown = true
		}
		caller.addStep(0, call)
		caller.addStep(1, reply)
		if links := f.stitchAll(t)[0].Steps[0].Links; len(links) != 1 || links[0].Relation != expected || links[0].Host != "alpha" {
			t.Errorf("isDelivered is %v: links %+v, expected %s on alpha", isDelivered, links, expected)
		}
	}
}
