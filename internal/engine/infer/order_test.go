package infer

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

func TestRequestBehindASlowStepKeepsItsOrder(t *testing.T) {
	h := newTestHost(t, time.Second)
	slow, queued := h.addGrant(1000, 2500, 5150, 1), h.addGrant(2850, 800, 5000, 1)
	h.expectRun(t, grantedRun, slow...)
	h.expectRun(t, grantedRun, queued...)
	h.solver.library.Disabled[program.Order] = true
	if !h.findRun(t, slow[0]).containsEvent(queued[1]) {
		t.Error("the delays alone do not prefer overtaking, so the case does not test order")
	}
}

func TestOrderCountsLessWhereRequestsAreSeenToOvertake(t *testing.T) {
	findConfidence := func(firstRoute, secondRoute uint64) float64 {
		h := newTestHost(t, time.Second)
		h.solver.library.Disabled[program.LoadCondition] = true
		for start := int64(20_000); start < 240_000; start += 10_000 {
			// The routes prove which Move belongs to which request.
			triggers := map[uint64]*wire.Event{1: h.addEvent(start, request, nil, 1), 2: h.addEvent(start+100, request, nil, 2)}
			for index, route := range []uint64{firstRoute, secondRoute} {
				sendTime := start + 600 + 100*int64(index)
				h.addEvent(sendTime+3000, moved, h.addEvent(sendTime, movePoint, nil, route))
				h.addEvent(sendTime+3090, granted, triggers[route])
			}
		}
		first := h.addGrant(1000, 600, 5100, 3)
		h.addGrant(1100, 600, 5000, 3)
		return h.expectRun(t, grantedRun, first...).Confidence
	}
	if ordered, overtaking := findConfidence(1, 2), findConfidence(2, 1); 1-overtaking < 3*(1-ordered) {
		t.Errorf("confidence is %v among ordered requests and %v among overtaking ones, expected at least three times the uncertainty",
			ordered, overtaking)
	}
}
