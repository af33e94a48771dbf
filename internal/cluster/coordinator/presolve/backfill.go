package presolve

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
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
	// idleFactor is the pause after a listing or a visit that derived nothing, as a multiple of its duration.
	idleFactor = 20
)

// runBackfill derives what the passes have not: imports, skipped tiles, the time around a restart or a collector's
// death, and the records that late data, an import or a new model has outdated.
func (p *Presolver) runBackfill(ctx context.Context) {
	list := &blockList{cluster: p.cluster, trustedEnd: time.Now().Add(-recheckedLength).UnixNano()}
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
	changed, trusted := list.listDue(start)
	p.backlogCount.Store(int64(len(changed)))
	for _, next := range slices.Concat(changed, trusted) {
		if time.Since(start) > maxRoundTime || ctx.Err() != nil {
			return false
		}
		p.visitBlock(ctx, p.newSnapshot(pending), next)
		if !next.isTrusted {
			p.backlogCount.Add(-1)
		}
	}
	return true
}

// visit is one attempt at a block.
type visit struct {
	*Presolver
	*block
	snapshot                 *snapshot
	hasDerived, isUnfinished atomic.Bool
}

func (p *Presolver) visitBlock(ctx context.Context, current *snapshot, next *block) {
	v, start := &visit{Presolver: p, block: next, snapshot: current}, time.Now()
	var visited *query.Engine
	for _, instant := range []int64{next.span.Start, next.span.End - 1} {
		if engine, err := p.cluster.FindEngine("", instant); err == nil && engine != visited {
			v.visitHosts(ctx, engine)
			visited = engine
		}
	}
	next.isDone = !v.isUnfinished.Load()
	next.retryDelay = min(max(minRetryDelay, 4*next.retryDelay), maxRetryDelay)
	next.retryAt = time.Now().Add(next.retryDelay)
	if !v.hasDerived.Load() {
		wait.Sleep(ctx, min(idleFactor*time.Since(start), time.Second))
	}
}

func (v *visit) visitHosts(ctx context.Context, engine *query.Engine) {
	session, site := v.snapshot.getSession(engine, schedule.Backlog, 0), engine.Model().Deployment
	err := schedule.RunAll(ctx, len(site.Hosts), engine.Scheduler().CoreCount(),
		func(ctx context.Context, index int) error {
			if v.cluster.CoverageGeneration() != v.generation &&
				v.cluster.GetCoverageVersion(v.span.Widen(blockMargin)) != v.version {
				return context.Canceled // an import is in progress
			}
			if site.Hosts[index].IsCaptured() {
				v.visitHost(ctx, session, deployment.HostIndex(index))
			}
			return context.Cause(ctx)
		})
	// A hole can close without a change of the signature.
	if err != nil || session.CountHoles() > 0 {
		v.isUnfinished.Store(true)
	}
}

func (v *visit) visitHost(ctx context.Context, session *query.Session, host deployment.HostIndex) {
	engine := session.Engine()
	name := engine.Model().Deployment.Hosts[host].Name
	var stored [query.ColumnCount][]timeline.Range
	if v.isTrusted {
		for column := range query.ColumnCount {
			stored[column] = v.cluster.ListRecords(name, v.span, engine.GetVariant(column))
		}
	}
	for _, covered := range v.listCovered(ctx, name) {
		for slot := timeline.SlotAt(covered.Start); slot.Range().Start < covered.End; slot++ {
			absent := v.listAbsentColumns(ctx, session, host, slot, stored)
			if len(absent) == 0 {
				continue
			}
			if holeEnd := v.findHoleEnd(ctx, name, slot, covered.End); holeEnd >= min(slot.Range().End, covered.End) {
				v.isUnfinished.Store(true)
				slot = max(slot, timeline.SlotAt(holeEnd)-1)
				continue
			}
			for _, column := range absent {
				err := v.deriveSlot(ctx, session, host, slot, column)
				if err != nil && !v.reportDefect(name, getFirstTile(slot), err) {
					v.isUnfinished.Store(true)
				}
			}
		}
	}
}

// listAbsentColumns returns the columns of slot that this collector should derive. The records in trusted are not read.
func (v *visit) listAbsentColumns(ctx context.Context, session *query.Session, host deployment.HostIndex,
	slot timeline.Slot, trusted [query.ColumnCount][]timeline.Range) (absent []query.Column) {
	engine := session.Engine()
	for column := range query.ColumnCount {
		if slices.Contains(trusted[column], slot.Range()) ||
			!v.isResponsible(engine, engine.Model().Deployment.Hosts[host].Name, slot) {
			continue
		}
		if found, _ := session.HasSlot(ctx, host, slot, column); !found { // deriveSlot returns the same error
			absent = append(absent, column)
		}
	}
	return absent
}

// findHoleEnd returns the end of the time from the start of slot, up to limit, of which no collector serves any segment
// yet.
func (v *visit) findHoleEnd(ctx context.Context, host string, slot timeline.Slot, limit int64) int64 {
	span := timeline.Range{Start: slot.Range().Start, End: slot.Range().Start + 1}
	for ; span.Start < limit; span = (timeline.Range{Start: span.End, End: limit}) {
		window, err := v.cluster.ReadWindow(ctx, host, span)
		if err != nil || len(window.Missing) == 0 || window.Missing[0].Start > span.Start ||
			!window.Missing[0].IsTransient() {
			break
		}
		span.End = window.Missing[0].End
	}
	return span.Start
}

// listCovered returns the time in the block that host has delivered.
func (v *visit) listCovered(ctx context.Context, host string) []timeline.Range {
	uncovered, _ := v.cluster.ListUncovered(ctx, host, v.span) // the time counts as covered after an error
	var absent []timeline.Range
	for _, missing := range uncovered {
		absent = append(absent, missing.Range)
	}
	for _, next := range v.snapshot.pending {
		if next.Start < v.span.End && next.Host == host {
			absent = append(absent, next.Range)
		}
	}
	return timeline.SubtractRanges([]timeline.Range{v.span}, absent)
}

func (v *visit) isResponsible(engine *query.Engine, host string, slot timeline.Slot) bool {
	applicable, _ := v.cluster.FindEngine("", slot.Range().Start)
	return applicable == engine && v.cluster.OwnsSlot(host, slot)
}

// deriveSlot stores a column of slot. Each tile is a task of its own.
func (v *visit) deriveSlot(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot,
	column query.Column) error {
	v.hasDerived.Store(true)
	for tile := getFirstTile(slot); tile < getFirstTile(slot+1); tile++ {
		if err := session.DeriveTile(ctx, query.TileKey{Host: host, Tile: tile, Column: column}); err != nil {
			return err
		}
	}
	err := v.storeSlot(ctx, session, host, slot, column)
	if err == nil && column == query.Decisions {
		v.callHandlers(ctx, session, host, slot)
	}
	return err
}
