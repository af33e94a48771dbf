package presolve

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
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

func TestAbsentDeltasOfOldQueriedTimePrecedeHotDecisions(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		occupyCores(t.Context(), c.Scheduler(), schedule.HotDecisions, 0)
		host, slot := c.Hosts()[0], timeline.SlotAt(c.captured.Start)+2
		startPresolver(t, c).RecordDemand(host, getFirstTile(slot), query.Deltas)
		c.sleepUntil(time.Hour + 5*time.Second)
		testutil.ExpectFailure(t, "site-overload", func(t testing.TB) {
			if len(c.ListRecords(host, slot.Range(), c.engine.GetVariant(query.Deltas))) == 0 {
				t.Error("5 s after a query, its slot has no deltas")
			}
		})
	})
}

func TestSkippedDecisionsWaitForTheDemandedSlotOfAnotherCollector(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, start := New(nil), time.Now()
		p.RecordDemandedPosition(t.Context(), "peer", 1)
		if p.yieldToDemanded(t.Context()); time.Since(start) != positionLifetime+demandedInterval {
			t.Errorf("the wait took %s, expected %s", time.Since(start), positionLifetime+demandedInterval)
		}
	})
}

func TestQueriedSlotsComeFirstAndAreVisitedEverMoreRarely(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, now := New(nil), time.Now().UnixNano()
		slots, queried := &p.demandedSlots, timeline.SlotAt(now)-2
		expectDue := func(expected timeline.Slot) {
			t.Helper()
			if slot, _ := slots.findDueSlot(now); slot != expected {
				t.Errorf("slot %d is due, expected %d", slot, expected)
			}
		}
		slots.addSpan("host", timeline.Range{End: (queried - 1).Range().Start}, false)
		slots.addSpan("host", queried.Range(), true)
		expectDue(queried)
		slots.finishSlot(queried, false)
		expectDue(timeline.SlotAt(now - int64(maxLateOffset)))
		p.RecordDemandedPosition(t.Context(), "peer", getFirstTile(queried-5))
		expectDue(queried - 5)
		slots.finishSlot(queried-5, false)
		visitCount := 0
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			slots.addSpan("host", queried.Range(), true)
			if slot, _ := slots.findDueSlot(now); slot == queried {
				slots.finishSlot(queried, false)
				visitCount++
			}
		}
		if visitCount != 4 {
			t.Errorf("%d visits in a minute of queries, expected 4", visitCount)
		}
	})
}

func TestSlotAwaitsDeltasWhileAQuarterOfTheHostsLackThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, slot := New(nil), timeline.SlotAt(time.Now().UnixNano())-5
		for count := 1; count <= 25; count++ {
			p.RecordDemand(strconv.Itoa(count), getFirstTile(slot), query.Deltas)
			p.RecordDemand(strconv.Itoa(count), getFirstTile(slot+1), query.Decisions)
			if p.AwaitsDeltas(slot.Range(), 100) != (count == 25) || p.AwaitsDeltas((slot+1).Range(), 100) {
				t.Errorf("wrong result while %d of 100 hosts lack their deltas", count)
			}
		}
		if p.demandedSlots.finishSlot(slot, false); p.AwaitsDeltas(slot.Range(), 100) {
			t.Error("the slot awaits its deltas after its visit")
		}
	})
}
