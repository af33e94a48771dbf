package presolve

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

// tasksPerCore bounds the tasks of a visit that are in progress. Most wait for other collectors.
const tasksPerCore = 4

// minHotSweepTime is the time to solve a tile from which a host counts as hot in a sweep. It is about that of one tile of all hosts.
const minHotSweepTime = 50 * time.Millisecond

// With more than maxUndeferredCount blocks to visit, all get their deltas before any gets decisions. Deltas take a third of
// the time, and save a query nine tenths of its tiles. The decisions then parse each tile a second time.
const maxUndeferredCount = 3

// behindPause precedes each tile while the essential passes are behind, and repeats while they shed work. Their priority is not enough: they also wait for other
// collectors, so a collector that is short of processor time can still have idle cores in its scheduler.
const behindPause = time.Second

// derivePlans stores the absent records of plans, each tile in a task of its own.
//
// A delta reads the packets of about ten peers. The hosts that lack deltas therefore advance together, as the live
// passes do, so that each tile is parsed once. A host that lacks only decisions reads no peer, and runs alone.
func (v *visit) derivePlans(ctx context.Context, session *query.Session, plans []hostPlan) error {
	var together, alone []*hostPlan
	for index := range plans {
		if plan := &plans[index]; plan.lacksColumn(query.Deltas) {
			together = append(together, plan)
		} else if plan.lacksColumn(query.Decisions) {
			alone = append(alone, plan)
		}
	}
	if len(together) > 0 && !v.awaitsDecisions && v.backlogCount.Load() > maxUndeferredCount {
		return v.sweepDeltas(ctx, session, together)
	}
	if err := v.sweepHosts(ctx, session, together); err != nil {
		return err
	}
	alone = append(alone, slices.DeleteFunc(together, func(plan *hostPlan) bool { return !plan.isHot })...)
	slices.SortStableFunc(alone, func(a, b *hostPlan) int {
		return cmp.Compare(v.failureCounts.getCount(b.host), v.failureCounts.getCount(a.host))
	})
	// The tiles of one host run concurrently, since the hottest can take longer than all others together.
	first, tileCount := timeline.TileAt(v.span.Start), int(timeline.TileAt(v.span.End-1)-timeline.TileAt(v.span.Start))+1
	return schedule.RunAll(ctx, len(alone)*tileCount, 2*session.Engine().Scheduler().CoreCount(),
		func(ctx context.Context, index int) error {
			v.deriveTile(ctx, session, alone[index/tileCount], first+timeline.Tile(index%tileCount), query.Decisions)
			return v.checkCoverage(ctx)
		})
}

// sweepDeltas is sweepHosts that leaves the decisions to a later visit.
func (v *visit) sweepDeltas(ctx context.Context, session *query.Session, plans []*hostPlan) error {
	for _, plan := range plans {
		for index := range slotsPerBlock {
			plan.isAbsent[query.Decisions][index].Store(false)
		}
	}
	v.isUnfinished.Store(true)
	v.hasDeferred = true
	return v.sweepHosts(ctx, session, plans)
}

// sweepHosts derives one tile of all plans after another. Decisions follow one tile behind, since they read the next
// observation. It leaves those of a hot host to the caller, since each tile would keep the other cores waiting.
func (v *visit) sweepHosts(ctx context.Context, session *query.Session, plans []*hostPlan) error {
	if len(plans) == 0 {
		return nil
	}
	progress, taskCount := &v.pace, tasksPerCore*session.Engine().Scheduler().CoreCount()
	waitFactor := time.Duration(1)
	if v.isDemanded {
		progress, waitFactor = &v.demandedPace, demandedWaitFactor
	}
	defer progress.setPosition(NoPosition)
	for tile := timeline.TileAt(v.span.Start); tile <= timeline.TileAt(v.span.End); tile++ {
		start := time.Now()
		progress.setPosition(min(tile, timeline.TileAt(v.span.End-1)))
		err := schedule.RunAll(ctx, len(plans), taskCount, func(ctx context.Context, index int) error {
			plan, start := plans[index], time.Now()
			v.deriveTile(ctx, session, plan, tile, query.Deltas)
			if !plan.isHot {
				plan.isHot = v.deriveTile(ctx, session, plan, tile-1, query.Decisions) >= minHotSweepTime
			}
			plan.stepTime = time.Since(start)
			return v.checkCoverage(ctx)
		})
		if err != nil {
			return err
		}
		// The slowest hosts start first, so that the cores are busy until the end of a tile.
		slices.SortStableFunc(plans, func(a, b *hostPlan) int { return cmp.Compare(b.stepTime, a.stepTime) })
		progress.waitForPeers(ctx, waitFactor*time.Since(start))
	}
	return nil
}

// deriveTile derives tile if plan lacks its slot, and stores the slot after its last tile. An error removes the slot from
// plan, and so does storing it. It returns for how long the tile has held a core.
func (v *visit) deriveTile(ctx context.Context, session *query.Session, plan *hostPlan, tile timeline.Tile,
	column query.Column) (busyTime time.Duration) {
	slot := timeline.SlotAt(tile.Range().Start)
	index := slot - timeline.SlotAt(v.span.Start)
	if index < 0 || index >= slotsPerBlock || !plan.isAbsent[column][index].Load() {
		return 0
	}
	v.hasDerived.Store(true)
	if !v.isDemanded {
		for isBehind := v.isBehind.Load() || v.hasShedWithin(backfillPause); isBehind && wait.Sleep(ctx, behindPause); {
			isBehind = v.hasShedWithin(backfillPause)
		}
		v.yieldToDemanded(ctx)
	}
	isLast := tile+1 == getFirstTile(slot+1)
	err := v.cluster.Scheduler().Run(ctx, session.Priority(), func(ctx context.Context) (err error) {
		busyTime, err = new(tileCost).measureTile(ctx, session, query.TileKey{Host: plan.host, Tile: tile, Column: column})
		return err
	})
	if err == nil && isLast {
		err = v.storeSlot(ctx, session, plan.host, slot, column)
		plan.isAbsent[column][index].Store(false)
	}
	switch {
	case err != nil:
		plan.isAbsent[column][index].Store(false)
		if !v.reportDefect(session.Engine().Model().Deployment.Hosts[plan.host].Name, getFirstTile(slot), err) {
			v.isUnfinished.Store(true)
		}
	case tile == getFirstTile(slot) && column == query.Deltas:
		v.failureCounts.addCount(plan.host, countFailures(ctx, session, plan.host, tile))
	case isLast && column == query.Decisions:
		v.callHandlers(ctx, session, plan.host, slot)
	}
	return busyTime
}
