package stitch

import (
	"testing"

	"kilntrace/internal/model/wire"
)

func TestMessageThatArrivesAtTheEndOfItsBlockDoesNotShiftTheClock(t *testing.T) {
	const blockLength = 1800e6
	f := newFixture()
	caller, notice := f.startRun(alpha, f.newMessage(desk, alpha, requestType)), f.newMessage(alpha, beta, noticeType)
	sent := caller.addStep(0, notice)
	sent.Block = &wire.Block{Start: sent.SendTime, End: sent.SendTime + blockLength, Peer: beta, Reason: wire.Unacknowledged}
	notice.Time += blockLength
	f.startRun(beta, notice)
	if step := f.stitchAll(t)[0].Steps[1]; int64(step.ReceiveTime-step.SendTime) < blockLength+2*skewPerHost {
		t.Errorf("the transit is %d ns, expected about %v", step.ReceiveTime-step.SendTime, blockLength)
	}
}
