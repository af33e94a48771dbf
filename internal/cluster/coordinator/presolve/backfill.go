package presolve

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
)

const (
	// listInterval is how often the blocks are listed, and so how long one must be unchanged before it is visited.
	listInterval = 500 * time.Millisecond
	// maxRoundTime is how long blocks are visited before they are listed again, with the newest first.
	maxRoundTime = 5 * time.Second
	// recheckedLength is the time before a collector's start whose records it reads. Their gaps may have closed
	// meanwhile.
	recheckedLength = 15 * time.Minute
	// A block that is not done is visited again after minRetryDelay, which then quadruples.
	minRetryDelay = 5 * time.Second
	maxRetryDelay = time.Hour
	// postponedRetryDelay is the time between visits while agents deliver their backlog of a block.
	postponedRetryDelay = 2 * time.Second
	// idleFactor is the pause after a listing or a visit that derived nothing, as a multiple of its duration.
	idleFactor = 20
)

// runBackfill derives what the passes have not: imports, skipped tiles, the time around a restart or a collector's
// death, and the records that late data, an import or a new model has outdated.
func (p *Presolver) runBackfill(ctx context.Context) {
	list := &blockList{
		cluster:    p.cluster,
		startSlot:  timeline.SlotAt(time.Now().UnixNano()),
		trustedEnd: time.Now().Add(-recheckedLength).UnixNano(),
	}
	for pause := listInterval; wait.Sleep(ctx, pause); {
		engine, err := p.cluster.FindEngine("", time.Now().UnixNano())
		if err != nil {
			continue
		}
		pending, err := p.cluster.ListPending(ctx, listInterval/4)
		if err != nil {
			continue
		}
		start := time.Now()
		list.updateBlocks(ctx, engine, pending)
		pause = max(listInterval, idleFactor*time.Since(start))
		if !p.visitDueBlocks(ctx, list, pending) {
			pause = 0
		}
	}
}

// visitDueBlocks reports whether it has visited all within maxRoundTime. The trusted blocks come last, since they
// usually need nothing.
func (p *Presolver) visitDueBlocks(ctx context.Context, list *blockList, pending []api.PendingRange) bool {
	start := time.Now()
	changed, trusted := list.listDue(start, p.demand.listBlocks())
	// The passes will derive the time from heldEnd on, once the late agents have delivered it.
	changed = slices.DeleteFunc(changed, func(next *block) bool {
		return next.span.End > p.heldEnd.Load() || p.demandedSlots.hasDueSlot(next.span)
	})
	p.backlogCount.Store(int64(len(changed)))
	for index, next := range slices.Concat(changed, trusted) {
		if time.Since(start) > maxRoundTime || ctx.Err() != nil {
			return false
		}
		p.visitBlock(ctx, p.newSnapshot(pending), next, list.getDueSpan(next))
		if index < len(changed) {
			p.backlogCount.Add(-1)
		}
	}
	return true
}

func (p *Presolver) visitBlock(ctx context.Context, current *snapshot, next *block, span timeline.Range) {
	v := &visit{Presolver: p, block: next, span: span, snapshot: current}
	start := time.Now()
	var visited *query.Engine
	for _, instant := range []int64{span.Start, span.End - 1} {
		if engine, err := p.cluster.FindEngine("", instant); err == nil && engine != visited {
			v.visitEngine(ctx, engine)
			visited = engine
		}
	}
	next.isDone = !v.isUnfinished.Load() && span == next.span
	if next.isDone {
		next.failureCounts = failureCounts{}
	}
	next.hasEarlyVisit = next.hasEarlyVisit || !next.isSettled && !v.isPostponed
	next.retryDelay = min(max(minRetryDelay, 4*next.retryDelay), maxRetryDelay)
	if v.isPostponed {
		next.retryDelay = postponedRetryDelay
	}
	if v.hasDeferred && !v.isPostponed {
		next.awaitsDecisions, next.retryDelay = true, 0
	}
	next.retryAt = time.Now().Add(next.retryDelay)
	if !v.hasDerived.Load() {
		wait.Sleep(ctx, min(idleFactor*time.Since(start), time.Second))
	}
}
