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
	slices.SortStableFunc(alone, func(a, b *hostPlan) int {
		return cmp.Compare(v.failureCounts.getCount(b.host), v.failureCounts.getCount(a.host))
	})
	return schedule.RunAll(ctx, len(alone), session.Engine().Scheduler().CoreCount(),
		func(ctx context.Context, index int) error {
			for tile := timeline.TileAt(v.span.Start); tile.Range().Start < v.span.End; tile++ {
				v.deriveTile(ctx, session, alone[index], tile, query.Decisions)
			}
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
// observation. No tile waits for the end of the previous one: the hottest host can take longer for it than all others together.
func (v *visit) sweepHosts(ctx context.Context, session *query.Session, plans []*hostPlan) error {
	if len(plans) == 0 {
		return nil
	}
	defer v.pace.setPosition(NoPosition)
	first, last := timeline.TileAt(v.span.Start), timeline.TileAt(v.span.End-1)
	maxTaskCount := min(tasksPerCore*session.Engine().Scheduler().CoreCount(), len(plans))
	return schedule.RunAll(ctx, int(last-first+2)*len(plans), maxTaskCount, func(ctx context.Context, index int) error {
		plan, tile := plans[index%len(plans)], first+timeline.Tile(index/len(plans))
		v.pace.advancePosition(ctx, min(tile, last))
		v.deriveTile(ctx, session, plan, tile, query.Deltas)
		v.deriveTile(ctx, session, plan, tile-1, query.Decisions)
		return v.checkCoverage(ctx)
	})
}

// deriveTile derives tile if plan lacks its slot, and stores the slot after its last tile. An error removes the slot from
// plan.
func (v *visit) deriveTile(ctx context.Context, session *query.Session, plan *hostPlan, tile timeline.Tile,
	column query.Column) {
	slot := timeline.SlotAt(tile.Range().Start)
	index := slot - timeline.SlotAt(v.span.Start)
	if index < 0 || index >= slotsPerBlock || !plan.isAbsent[column][index].Load() {
		return
	}
	v.hasDerived.Store(true)
	for isBehind := v.isBehind.Load() || v.hasShedWithin(backfillPause); isBehind && wait.Sleep(ctx, behindPause); {
		isBehind = v.hasShedWithin(backfillPause)
	}
	isLast := tile+1 == getFirstTile(slot+1)
	err := session.DeriveTile(ctx, query.TileKey{Host: plan.host, Tile: tile, Column: column})
	if err == nil && isLast {
		err = v.storeSlot(ctx, session, plan.host, slot, column)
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
}
