package presolve

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/workload/workloadtest"
)

// occupyCores keeps a late task of priority waiting for every core, with the given lag, until ctx ends.
func occupyCores(ctx context.Context, scheduler *schedule.Scheduler, priority schedule.Priority, lag time.Duration) {
	for range 2 * scheduler.CoreCount() {
		go func() {
			for ctx.Err() == nil {
				_ = scheduler.Run(schedule.WithDueTime(ctx, time.Now().Add(-lag)), priority, func(ctx context.Context) error {
					wait.Sleep(ctx, 10*time.Millisecond)
					return nil
				})
			}
		}()
	}
}

func TestOverloadKeepsTheDeltasAndTheDecisionsOfHostsWithFailures(t *testing.T) {
	t.Parallel()
	checkOverloadedPasses(t, 2500*time.Millisecond)
}

func TestHostWithTheMostFailuresPrecedesMuchLaterDecisions(t *testing.T) {
	t.Parallel()
	checkOverloadedPasses(t, 4500*time.Millisecond)
}

// checkOverloadedPasses runs the passes beside decisions that are overdue by lag, and take every core.
func checkOverloadedPasses(t *testing.T, lag time.Duration) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
		resources.Scheduler = schedule.New(2)
		c.engine = w.NewEngine(t, c, query.Options{Resources: resources, Records: c})
		occupyCores(t.Context(), resources.Scheduler, schedule.Decisions, lag)
		p := New(c)
		var handled, skipped sync.Map // sets of hostSlot
		newRecorder := func(slots *sync.Map) []SlotHandler {
			return []SlotHandler{func(_ context.Context, _ *query.Session, host deployment.HostIndex, slot timeline.Slot) {
				slots.Store(hostSlot{w.Model.Deployment.Hosts[host].Name, slot}, nil)
			}}
		}
		p.Handlers, p.SkipHandlers = newRecorder(&handled), newRecorder(&skipped)
		f := &follower{Presolver: p, hosts: map[string]*liveHost{}}
		hottest, coldest := c.Hosts()[2], c.Hosts()[3]
		for ; time.Now().UnixNano() < c.captured.End; time.Sleep(activePollInterval) {
			pending, _ := c.ListPending(t.Context(), 0)
			f.applyPoll(t.Context(), pending)
			for name, rate := range map[string]int64{hottest: 1 << 40, coldest: -1 << 40} {
				f.hosts[name].passes[query.Deltas].failureRate.Store(rate)
			}
		}
		isShedding := p.IsShedding()
		f.applyPoll(t.Context(), nil)
		f.running.Wait()
		slot := timeline.SlotAt(c.captured.Start + int64(4*time.Second)).Range()
		hasRecord := func(host string, column query.Column) bool {
			return slices.Contains(c.ListRecords(host, slot, c.engine.GetVariant(column)), slot)
		}
		if slices.ContainsFunc(c.Hosts(), func(host string) bool { return !hasRecord(host, query.Deltas) }) {
			t.Error("a host lacks its deltas")
		}
		if !hasRecord(hottest, query.Decisions) || hasRecord(coldest, query.Decisions) || isShedding {
			t.Errorf("the hottest host has decisions: %t; the coldest: %t; IsShedding: %t",
				hasRecord(hottest, query.Decisions), hasRecord(coldest, query.Decisions), isShedding)
		}
		for _, host := range c.Hosts() {
			_, isHandled := handled.Load(hostSlot{host, timeline.SlotAt(slot.Start)})
			_, isSkipped := skipped.Load(hostSlot{host, timeline.SlotAt(slot.Start)})
			if isHandled == isSkipped || host == coldest && !isSkipped {
				t.Errorf("for %s, Handlers were called: %t; SkipHandlers: %t; expected one of them", host, isHandled, isSkipped)
			}
		}
	})
}

func TestSkipRateIsHighOnlyWhileManyTilesAreSkipped(t *testing.T) {
	var rate skipRate
	var stored, skipped uint64
	for _, phase := range []struct {
		skippedPercent uint64
		isHigh         bool
	}{{10, false}, {50, true}, {0, false}} {
		for range 20 {
			stored, skipped = stored+100-phase.skippedPercent, skipped+phase.skippedPercent
			rate.update(stored, skipped)
		}
		if rate.isHigh.Load() != phase.isHigh {
			t.Errorf("after 10 s with %d%% skipped, isHigh is %t", phase.skippedPercent, rate.isHigh.Load())
		}
	}
}

func TestOnlyTheLossOfEssentialWorkIsShedding(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		occupyCores(t.Context(), c.Scheduler(), schedule.Delta, time.Minute)
		p := startPresolver(t, c)
		c.sleepUntil(5 * time.Second)
		if !p.IsShedding() {
			t.Error("no delta gets a core, and IsShedding is false")
		}
	})
}

func TestSkippedDecisionsAreStoredAsSoonAsCoresAreIdle(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.isBackfilledElsewhere = true
		ctx, endOverload := context.WithCancel(t.Context())
		occupyCores(ctx, c.Scheduler(), schedule.Decisions, time.Hour)
		p := startPresolver(t, c)
		c.sleepUntil(captureLength)
		endOverload()
		c.sleepUntil(captureLength + time.Second)
		for offset := 2 * time.Second; offset < 10*time.Second; offset += time.Duration(timeline.SlotLength) {
			if count := c.countValidSlots(t, offset); count != len(c.Hosts()) || p.skippedCount.Load() == 0 {
				t.Errorf("%d of %d hosts have the decisions at %s, after %d skipped tiles", count, len(c.Hosts()), offset, p.skippedCount.Load())
			}
		}
	})
}

// Each query of a slot without deltas has hundreds of tiles parsed, which costs more than the decisions that delay them.
func TestAbsentDeltasOfQueriedTimePrecedeHotDecisions(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Minute)
		occupyCores(t.Context(), c.Scheduler(), schedule.HotDecisions, 0)
		slot := timeline.SlotAt(c.captured.Start) + 2
		startPresolver(t, c).RecordDemand(c.Hosts()[0], getFirstTile(slot), query.Deltas)
		c.sleepUntil(time.Minute + 5*time.Second)
		for _, host := range c.Hosts() {
			if spans := c.ListRecords(host, c.captured, c.engine.GetVariant(query.Deltas)); !slices.Contains(spans, slot.Range()) {
				t.Errorf("5 s after a query of %v, %s has the deltas of %v", slot.Range(), host, spans)
			}
		}
	})
}

func TestLateDeltasResumeNearTheWatermarkAndTakeTheirDecisionsAlong(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(captureLength)
		p := New(c)
		p.latest.Store(p.newSnapshot(nil))
		first := getFirstTile(timeline.SlotAt(c.captured.Start) + 1)
		state := hostState{watermark: first.Range().Start + maxEssentialLag + 1}
		deltas, decisions := p.newPass(c.Hosts()[0], query.Deltas, state), p.newPass(c.Hosts()[0], query.Decisions, state)
		decisions.deltas = deltas
		deltas.moveTo(first)
		decisions.moveTo(first)
		decisions.peerDelay.Store(maxEssentialLag) // so its own lag does not end the slot
		deltas.advanceTile(t.Context(), state)
		decisions.advanceTile(t.Context(), state)
		resumed := getFirstTile(state.getFirstSlot())
		if deltas.tile != resumed+1 || decisions.tile != resumed {
			t.Errorf("the deltas are at tile %d and the decisions at %d, expected %d and %d", deltas.tile, decisions.tile, resumed+1, resumed)
		}
	})
}
