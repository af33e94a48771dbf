package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/wire"
)

// The point has acknowledged the call, so its flow is not blocked. Another flow shows that this host has lost its connectivity.
func TestTimeoutDuringADisconnectionHasTheBlockOfAnotherFlow(t *testing.T) {
	t.Parallel()
	h := newBlockedHost(newTestHost(t, 400*time.Millisecond), wire.Unacknowledged, 100_000, 2_000_000)
	h.block.Peer, h.block.IsLocal, h.block.Flow.Transport = 0, true, wire.UDP
	trigger, call := h.addEvent(0, request, nil, 7), h.addEvent(600, movePoint, nil, 7)
	h.events[call.ID.Sequence].ID.Flow.Transport = wire.TCP
	run, err := h.solver.FindRun(0, h.addEvent(400_900, refused, trigger), h)
	testutil.NoError(t, err)
	if step := run.Steps[3]; !step.TimedOut || step.Block == nil || !step.Block.IsLocal {
		t.Errorf("Move is %+v, expected a timeout with the local block", step)
	}
}

// The request waits for 40 ms in a queue before its call, which no packet shows.
func TestFailureAfterItsTimeoutDatesAnUnsentCall(t *testing.T) {
	t.Parallel()
	h := newBlockedHost(newTestHost(t, 200*time.Millisecond), wire.Unacknowledged, 0, 2_000_000)
	trigger := h.addEvent(500_000, request, nil, 7)
	run := h.expectRun(t, "Request (Check) (Free) (Move):timeout Refused:cause=3", trigger, h.addEvent(740_200, refused, trigger))
	if delay := time.Duration(run.Steps[3].SendTime - trigger.Time); delay < 39*time.Millisecond || delay > 41*time.Millisecond {
		t.Errorf("the call is written %s after its request, expected 40ms", delay)
	}
}
