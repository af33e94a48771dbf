package infer

import (
	"testing"
	"time"

	"kilntrace/internal/infer/program"
)

func TestRequestBehindASlowStepKeepsItsOrder(t *testing.T) {
	h := newTestHost(t, time.Second)
	slow, queued := h.addGrant(1000, 2500, 5150, 1), h.addGrant(2850, 800, 5000, 1)
	h.expectRun(t, grantedRun, slow...)
	h.expectRun(t, grantedRun, queued...)
	h.solver.library.Disabled[program.Order] = true
	if !h.findRun(t, slow[0]).holds(queued[1]) {
		t.Error("the delays alone do not prefer overtaking, so the case does not test order")
	}
}
