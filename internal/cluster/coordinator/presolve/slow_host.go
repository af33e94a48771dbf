package presolve

import (
	"context"
	"errors"
	"runtime/pprof"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// A pass derives one tile after another, so it uses one core at most. In a failure storm, a tile of the hottest hosts takes
// longer to solve than it lasts, and most queries read those tiles. The due tiles of such a host are therefore derived
// concurrently, and its pass finds them in memory. journal/failure-storms.md has the measurements.

const (
	// A host is slow for slowTileCount tiles after one whose task has taken minSlowDuration.
	minSlowDuration = time.Duration(timeline.TileLength / 2)
	slowTileCount   = 40
	// maxConcurrentTiles bounds the tiles of one pass that are in progress.
	maxConcurrentTiles = 8
)

// deriveTimedTile derives tile in the task of ctx, and marks the host as slow if that takes long.
func (p *pass) deriveTimedTile(ctx context.Context, session *query.Session, host deployment.HostIndex, tile timeline.Tile) error {
	start := time.Now()
	duration, err := p.cost.measureTile(ctx, session, query.TileKey{Host: host, Tile: tile, Column: p.column})
	if _, isPending := errors.AsType[*query.PendingError](err); isPending {
		p.awaitedWeight.Add(int64(duration + attemptOverhead))
	} else {
		p.derivedWeight.Add(int64(duration + attemptOverhead))
	}
	if p.column == query.Deltas { // they mostly wait for the exchanges of other collectors
		duration = time.Since(start)
	}
	if duration >= minSlowDuration {
		p.slowUntil.Store(int64(tile + slowTileCount))
	}
	return err
}

// startDueTiles starts, in running, each due tile of a slow host after the next one. Only one goroutine may call it.
// Under overload it starts none of a slot that the pass may yet leave, unless the host is hot.
func (p *pass) startDueTiles(ctx context.Context, state hostState, running *sync.WaitGroup) {
	next := p.getNextTile()
	end := min(next+maxConcurrentTiles, timeline.Tile(p.slowUntil.Load()), timeline.Tile(p.endTile.Load()))
	if p.isBehind.Load() && !p.isHot.Load() {
		end = min(end, getFirstTile(timeline.SlotAt(next.Range().Start-1)+1))
	}
	for tile := max(next+1, p.startedEnd); tile < end && p.getTileOverdueTime(state, tile) >= 0 && !p.isAheadOfDeltas(tile); tile++ {
		running.Go(func() { p.deriveLaterTile(ctx, state, tile) })
		p.startedEnd = tile + 1
	}
}

// deriveLaterTile derives tile once its inputs have arrived, unless the pass reaches it first. It leaves errors to the pass.
func (p *pass) deriveLaterTile(ctx context.Context, state hostState, tile timeline.Tile) {
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels(workLabel, p.column.String())))
	engine, host := p.findHost(p.host, timeline.SlotAt(tile.Range().Start))
	if engine == nil {
		return
	}
	var awaited awaitedData
	for deadline := time.Now().Add(maxPeerLag); p.getNextTile() < tile && time.Now().Before(deadline); {
		session := p.latest.Load().getSession(engine, p.getPriority(), maxPeerLag)
		if !awaited.isWaiting(session) {
			awaited.recordAttempt(p.runInTurn(ctx, session, state, tile, func(ctx context.Context) error {
				return p.deriveTimedTile(ctx, session, host, tile)
			}))
		}
		if awaited.needed == nil || !wait.Sleep(ctx, activePollInterval) {
			return
		}
	}
}
