package presolve

import (
	"testing"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestLateAgentCostsNoRecordTwice(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.agentDelays = map[string]int64{c.Hosts()[0]: int64(12 * time.Second)}
		p := startPresolver(t, c)
		c.sleepUntil(2 * time.Minute)
		if len(c.records) != c.putCount || p.skippedCount.Load() > 0 {
			t.Errorf("%d writes for %d records, and %d skipped tiles", c.putCount, len(c.records), p.skippedCount.Load())
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestManyLateAgentsKeepAllPassesTogether(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		// They are later than any pass waits for a peer.
		c.agentDelays = map[string]int64{}
		c.backlogs = map[string]timeline.Range{"": {}} // the other agents keep running
		for _, host := range c.Hosts()[:3] {
			c.agentDelays[host] = int64(50 * time.Second)
		}
		p := startPresolver(t, c)
		c.sleepUntil(3 * time.Minute)
		// The passes of the others have started before any agent was known to be late.
		if maxCount := len(c.records) + 2*len(c.Hosts()); c.putCount > maxCount {
			t.Errorf("%d writes for %d records, expected at most %d; %d skipped tiles", c.putCount, len(c.records), maxCount, p.skippedCount.Load())
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestHoleBelowAWatermarkIsReadRarely(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.isBackfilledElsewhere = true
		host, hole := c.Hosts()[0], timeline.TileAt(c.captured.Start+int64(3*time.Second)).Range()
		c.backlogs, c.stoppedAt[host] = map[string]timeline.Range{host: hole}, hole.End+int64(time.Second)
		startPresolver(t, c)
		c.sleepUntil(9 * time.Second)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if count, limit := c.readCounts[recordKey{host: host, span: hole}], 20*len(c.Hosts()); count > limit {
			t.Errorf("%d reads of the hole in 5 s, expected at most %d", count, limit)
		}
	})
}

func TestTilesStartLaterWhileTheyAwaitAnAgent(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.agentDelays = map[string]int64{c.Hosts()[0]: 2 * timeline.TileLength}
		f := &follower{Presolver: New(c), hosts: map[string]*liveHost{}}
		var awaited, derived int64
		for ; time.Now().UnixNano() < c.captured.End; time.Sleep(activePollInterval) {
			awaited, derived = awaited+f.awaitedWeight.Load(), derived+f.derivedWeight.Load()
			pending, _ := c.ListPending(t.Context(), 0)
			f.applyPoll(t.Context(), pending)
		}
		f.applyPoll(t.Context(), nil)
		f.running.Wait()
		if awaited*10 > derived || derived == 0 {
			t.Errorf("%d attempts failed and %d succeeded, expected at most a tenth", awaited/int64(attemptOverhead), derived/int64(attemptOverhead))
		}
	})
}

func TestPassesStartWithTheSlotOfTheFirstWatermark(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.isBackfilledElsewhere = true
		c.sleepUntil(1500 * time.Millisecond)
		startPresolver(t, c)
		c.sleepUntil(6 * time.Second)
		if count := c.countValidSlots(t, 0); count != len(c.Hosts()) {
			t.Errorf("%d of %d hosts have the decisions of the first slot", count, len(c.Hosts()))
		}
	})
}

func TestStalledUploadsLoseNoSlot(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.isBackfilledElsewhere = true
		stalled := c.Hosts()[:3]
		backlog := timeline.Range{Start: c.captured.Start + int64(3*time.Second), End: c.captured.Start + int64(5*time.Second)}
		for _, host := range stalled {
			c.stoppedAt[host] = backlog.Start
		}
		c.backlogs = map[string]timeline.Range{stalled[0]: backlog, stalled[1]: backlog, stalled[2]: backlog}
		startPresolver(t, c)
		c.sleepUntil(7 * time.Second)
		c.mutex.Lock()
		clear(c.stoppedAt)
		c.mutex.Unlock()
		c.sleepUntil(8500 * time.Millisecond)
		c.mutex.Lock()
		clear(c.backlogs)
		c.mutex.Unlock()
		c.sleepUntil(captureLength + time.Second)
		for offset := time.Duration(0); offset < 10*time.Second; offset += time.Duration(timeline.SlotLength) {
			if count := c.countValidSlots(t, offset); count != len(c.Hosts()) {
				t.Errorf("%d of %d hosts have the decisions at %s", count, len(c.Hosts()), offset)
			}
		}
	})
}

// otherOwner is a second collector with the disks and agents of a liveCluster.
type otherOwner struct{ *liveCluster }

func (c otherOwner) OwnsLiveHost(host string) (isOwner bool, since int64) {
	isOwner, since = c.liveCluster.OwnsLiveHost(host)
	return !isOwner, since
}

func TestChangeOfOwnerLosesAndRepeatsNoSlot(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.isBackfilledElsewhere = true
		c.getOwnership = func() (bool, int64) {
			if time.Now().UnixNano() < c.captured.Start+int64(5900*time.Millisecond) {
				return true, 0
			}
			return false, c.captured.Start + int64(6*time.Second)
		}
		previous, next := startPresolver(t, c), New(otherOwner{c})
		go next.Run(t.Context())
		c.sleepUntil(captureLength)
		for column := range query.ColumnCount {
			if count, expected := previous.storedCounts[column].Load(), uint64(len(c.Hosts()))*uint64(6*time.Second)/uint64(timeline.TileLength); count != expected {
				t.Errorf("the previous owner has stored %d tiles of %s, expected the %d before the change", count, column, expected)
			}
		}
		if count := c.countValidSlots(t, 6*time.Second); count != len(c.Hosts()) || len(c.records) != c.putCount {
			t.Errorf("%d of %d hosts have the first slot of the next owner; %d writes for %d records", count, len(c.Hosts()), c.putCount, len(c.records))
		}
	})
}

func TestTileThatAQueryHasSolvedIsStoredAndNotSolvedAgain(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		c.isBackfilledElsewhere = true
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		c.engine = w.NewEngine(t, c, query.Options{Resources: resources, Records: c})
		p, slot := startPresolver(t, c), timeline.SlotAt(c.captured.Start)+2
		c.sleepUntil(time.Hour + time.Second)
		session := c.engine.NewSession(query.SessionOptions{})
		session.SetPriority(schedule.SmallQuery)
		err := session.StoreSlot(t.Context(), 0, slot, query.Deltas)
		for tile := getFirstTile(slot); err == nil && tile < getFirstTile(slot+1); tile++ {
			err = session.DeriveTile(t.Context(), query.TileKey{Tile: tile, Column: query.Decisions})
		}
		checkedCount := resources.CheckedMessageCount.Load()

		p.RecordSolvedTile(c.engine.Model().Deployment.Hosts[0].Name, getFirstTile(slot))
		c.sleepUntil(time.Hour + 2*time.Second)

		if count := c.countValidSlots(t, 4*time.Second); err != nil || count != 1 || resources.CheckedMessageCount.Load() != checkedCount {
			t.Errorf("error %v, %d stored slots, and %d messages solved again", err, count, resources.CheckedMessageCount.Load()-checkedCount)
		}
	})
}

func TestTwoHostsWhoseClocksAreBehindHoldNoOtherPass(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.agentDelays = map[string]int64{c.Hosts()[0]: int64(45 * time.Second), c.Hosts()[1]: int64(45 * time.Second)}
		startPresolver(t, c)
		c.sleepUntil(11 * time.Second)
		if count := c.countValidSlots(t, 6*time.Second); count != len(c.Hosts())-2 {
			t.Errorf("3 s after a slot, %d hosts have its decisions, expected %d", count, len(c.Hosts())-2)
		}
	})
}
