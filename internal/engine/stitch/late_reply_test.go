package stitch

import "testing"

func TestLateReplyOfAHiddenCallStaysInItsTrace(t *testing.T) {
	f := newFixture()
	caller := f.startRun(alpha, f.newMessage(desk, alpha, requestType))
	caller.addStep(0, f.newMessage(alpha, alpha, requestType)).TimedOut = true
	caller.addStep(0, f.newMessage(alpha, desk, refusedType)).Cause = 1
	caller.addStep(1, f.newMessage(alpha, alpha, doneType))
	f.expectTraces(t, "Request>alpha(Refused>desk Request>alpha[timeout](Done>alpha))")
}
