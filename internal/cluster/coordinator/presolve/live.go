package presolve

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

const (
	// The watermarks are polled often while some agent is running, and otherwise rarely.
	activePollInterval = 60 * time.Millisecond
	idlePollInterval   = 500 * time.Millisecond
	// maxPeerLag is how far behind a tile a running agent can be for a pass to wait for it. It exceeds the greatest
	// skew.
	maxPeerLag = 5 * time.Second
	// restartLag is how far behind the watermark a pass starts, or continues after it has skipped tiles.
	restartLag = int64(2 * time.Second)
	// passSlack is how long queries can hold a pass back before it gets its late priority.
	passSlack = int64(time.Second)
	// maxBatchedRounds is the number of round trips that a tile usually needs. One that needs more, as under a large
	// skew, no longer delays its calls, since queries may be waiting for it.
	maxBatchedRounds = 3
	// maxFailureCount is the number of errors after which a pass leaves a slot to the backfill.
	maxFailureCount = 3
	// handlerDelay is the tile of the next slot after which a slot's handlers run. Most of its runs have ended then.
	handlerDelay = 2
)

// columnSettings holds, by column, the priorities of its passes, how far after a tile they usually read, and how far
// behind the watermark they can start a slot. Beyond that the observations have left the memory, so catching up would
// cost more than keeping up.
var columnSettings = [query.ColumnCount]struct {
	priority, latePriority schedule.Priority
	lookahead, maxLag      int64 // in nanoseconds
}{
	query.Deltas:    {schedule.Delta, schedule.LateDelta, observe.Lookahead, 15e9},
	query.Decisions: {schedule.Decisions, schedule.LateDecisions, observe.Lookahead + timeline.TileLength, 6e9},
}

// pass derives one column of a live host in time order. It starts each tile when the watermarks cover what that reads.
type pass struct {
	*Presolver
	passKey
	tile         timeline.Tile // the next
	stored       storedSlot    // the latest
	needed       *query.PendingError
	failureCount int          // in the slot of tile
	lag          atomic.Int64 // of tile behind the watermark
}

type storedSlot struct {
	engine *query.Engine
	host   deployment.HostIndex
	slot   timeline.Slot
}

type passKey struct {
	host   string
	column query.Column
}

// followLiveHosts polls the watermarks, and keeps the passes of every live host that this collector owns running.
func (p *Presolver) followLiveHosts(ctx context.Context) {
	var passes sync.WaitGroup
	defer passes.Wait()
	for interval := activePollInterval; wait.Sleep(ctx, interval); {
		pending, err := p.cluster.ListPending(ctx, activePollInterval/2)
		if err != nil {
			continue
		}
		current := p.newSnapshot(pending)
		close(p.latest.Swap(current).replaced)
		interval = idlePollInterval
		for host, watermark := range current.watermarks {
			interval = activePollInterval
			for column := range query.ColumnCount {
				if _, isRunning := p.passes.Load(passKey{host, column}); !isRunning {
					started := &pass{Presolver: p, passKey: passKey{host, column},
						tile: getFirstTile(timeline.SlotAt(watermark - restartLag))}
					p.passes.Store(started.passKey, started)
					passes.Go(func() { started.run(ctx) })
				}
			}
		}
	}
}

func getFirstTile(slot timeline.Slot) timeline.Tile { return timeline.TileAt(slot.Range().Start) }

// run returns once the host is no longer live, or belongs to another collector.
func (p *pass) run(ctx context.Context) {
	defer p.passes.Delete(p.passKey)
	for ctx.Err() == nil {
		current := p.latest.Load()
		watermark, isLive := current.watermarks[p.host]
		if !isLive {
			return
		}
		p.lag.Store(watermark - p.tile.Range().Start)
		if p.lag.Load() > columnSettings[p.column].maxLag &&
			p.tile == getFirstTile(timeline.SlotAt(p.tile.Range().Start)) {
			p.skipTo(timeline.SlotAt(watermark - restartLag))
		}
		if watermark < p.tile.Range().End+columnSettings[p.column].lookahead || !p.tryTile(ctx, current) {
			current.waitUntilReplaced(ctx)
		}
	}
}

func (p *pass) skipTo(slot timeline.Slot) {
	p.skippedCount.Add(uint64(getFirstTile(slot) - getFirstTile(timeline.SlotAt(p.tile.Range().Start))))
	p.tile, p.needed, p.failureCount = getFirstTile(slot), nil, 0
}

// tryTile derives p.tile, and stores its slot if it is the last. It reports whether p.tile has advanced.
func (p *pass) tryTile(ctx context.Context, current *snapshot) bool {
	slot := timeline.SlotAt(p.tile.Range().Start)
	engine, err := p.cluster.FindEngine("", slot.Range().Start)
	if err != nil {
		p.tile = getFirstTile(slot + 1)
		return true
	}
	host, isKnown := engine.Model().Deployment.FindHost(p.host)
	if !isKnown {
		p.tile = getFirstTile(slot + 1)
		return true
	}
	settings := columnSettings[p.column]
	priority := settings.priority
	if p.lag.Load() > timeline.TileLength+settings.lookahead+passSlack {
		priority = settings.latePriority
	}
	session := current.getSession(engine, priority, maxPeerLag)
	if p.needed != nil && session.IsAwaited(p.needed) {
		return false
	}
	err = p.deriveTile(dispatch.WithBatchedRounds(ctx, maxBatchedRounds), current, session, host)
	p.needed, _ = errors.AsType[*query.PendingError](err)
	if err == nil {
		p.tile++
	} else if p.needed == nil {
		p.failureCount++
		if p.reportDefect(p.host, p.tile, err) || p.failureCount == maxFailureCount {
			p.skipTo(slot + 1)
		}
	}
	return err == nil
}

func (p *pass) deriveTile(ctx context.Context, current *snapshot, session *query.Session,
	host deployment.HostIndex) error {
	if err := session.DeriveTile(ctx, query.TileKey{Host: host, Tile: p.tile, Column: p.column}); err != nil {
		return err
	}
	switch slot := timeline.SlotAt(p.tile.Range().Start); {
	case p.tile+1 == getFirstTile(slot+1):
		if err := p.storeSlot(ctx, session, host, slot, p.column); err != nil {
			return err
		}
		p.stored, p.failureCount = storedSlot{session.Engine(), host, slot}, 0
	case p.tile == getFirstTile(slot)+handlerDelay && p.column == query.Decisions && p.stored.slot == slot-1:
		p.callHandlers(ctx, current.getSession(p.stored.engine, session.Priority(), 0), p.stored.host, p.stored.slot)
	}
	return nil
}
