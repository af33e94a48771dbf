package presolve

import (
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestDeltasThatLateAgentsDeliverAtOncePrecedeHotDecisions(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.backlogs = map[string]timeline.Range{"": {}} // the agents keep running
		for _, host := range c.Hosts()[:3] {
			c.stoppedAt[host] = c.captured.Start + int64(time.Second)
		}
		occupyCores(t.Context(), c.Scheduler(), schedule.HotDecisions, 0)
		startPresolver(t, c)
		c.sleepUntil(30 * time.Second)
		c.mutex.Lock()
		clear(c.stoppedAt)
		c.mutex.Unlock()
		c.sleepUntil(40 * time.Second)
		pending, _ := c.ListPending(t.Context(), 0)
		session, slot := c.NewPresolveSession(c.engine, pending, 0, false), timeline.SlotAt(c.captured.Start)+2
		for host := range deployment.HostIndex(len(c.Hosts())) {
			if found, err := session.HasSlot(t.Context(), host, slot, query.Deltas); !found {
				t.Errorf("10 s after the agents' return, host %d has no valid deltas of the time of their absence; error %v", host, err)
			}
		}
	})
}

func TestQueriedSlotsComeFirstAndAreVisitedEverMoreRarely(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var slots demandedSlots
		now := time.Now().UnixNano()
		queried := (timeline.SlotAt(now) - 2).Range()
		slots.addSpan(timeline.Range{End: queried.Start - timeline.SlotLength}, false)
		slots.addSpan(queried, true)
		if span := slots.findDueSpan(now); span != queried {
			t.Errorf("the first span is %v, expected %v", span, queried)
		}
		slots.finishSpan(queried, queried.End)
		if span := slots.findDueSpan(now); span.IsEmpty() || span.Start < now-int64(maxLateOffset) || span.End-span.Start > blockLength {
			t.Errorf("the second span is %v, expected at most a block within %s of %d", span, maxLateOffset, now)
		}
		visitCount := 0
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if slots.addSpan(queried, true); slots.findDueSpan(now) == queried {
				slots.finishSpan(queried, queried.End)
				visitCount++
			}
		}
		if visitCount != 4 {
			t.Errorf("%d visits in a minute of queries, expected 4", visitCount)
		}
	})
}
