package presolve

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
)

const (
	// indexDelay is how far the watermarks are past a slot when its deltas, and those of the next one, are usually stored.
	indexDelay = int64(5 * time.Second)
	// indexInterval is how often the watermarks are tested for that.
	indexInterval = 500 * time.Millisecond
	// maxIndexRetryAge is the number of slots after which an index that lacks a delta is left to the backfill. Until then it is built
	// again whenever its age has doubled.
	maxIndexRetryAge = 16
)

// followFailureIndexes stores the failure index of each live slot for which this collector is responsible. The backfill
// gets no core on a busy cluster, so it only replaces those that stay incomplete.
func (p *Presolver) followFailureIndexes(ctx context.Context) {
	var latest timeline.Slot
	retryAges := map[timeline.Slot]timeline.Slot{} // by incomplete slot
	for wait.Sleep(ctx, indexInterval) {
		if p.lags[query.Deltas].Load() == 0 {
			continue
		}
		pending, err := p.cluster.ListPending(ctx, indexInterval)
		watermark, isRunning := findMedianWatermark(pending)
		if err != nil || !isRunning {
			continue
		}
		due := timeline.SlotAt(min(watermark, p.heldEnd.Load())-indexDelay) - 1
		for slot := max(latest+1, due-2); slot <= due; slot++ {
			retryAges[slot] = 0
		}
		for slot, age := range retryAges {
			if due-slot < age {
				continue
			}
			if retryAges[slot] = max(2*(due-slot), 1); p.storeFailureIndex(ctx, pending, slot) || retryAges[slot] > maxIndexRetryAge {
				delete(retryAges, slot)
			}
		}
		latest = due
	}
}

// findMedianWatermark returns that of the running agents, and whether there is one.
func findMedianWatermark(pending []api.PendingRange) (watermark int64, found bool) {
	var watermarks []int64
	for _, next := range pending {
		if !next.IsSilent() {
			watermarks = append(watermarks, next.Start)
		}
	}
	if len(watermarks) == 0 {
		return 0, false
	}
	slices.Sort(watermarks)
	return watermarks[len(watermarks)/2], true
}

// storeFailureIndex reports whether a later call would store no better index.
func (p *Presolver) storeFailureIndex(ctx context.Context, pending []api.PendingRange, slot timeline.Slot) bool {
	engine, err := p.cluster.FindEngine("", slot.Range().Start)
	if err != nil || !p.cluster.OwnsSlot(query.SiteName, slot) {
		return true
	}
	session := p.newSnapshot(pending).getSession(engine, schedule.Delta, 0)
	isComplete, err := session.StoreFailureIndex(schedule.WithDueTime(ctx, time.Now()), slot)
	return p.reportDefect(query.SiteName, getFirstTile(slot), err) || isComplete
}
