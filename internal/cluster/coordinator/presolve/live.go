package presolve

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

const (
	// maxPeerLag is how far behind a tile a running agent can be for a pass to wait for it. It exceeds the greatest
	// skew.
	maxPeerLag = 5 * time.Second
	// usualLag is how far behind its watermark the decisions of a host usually are.
	usualLag = 6 * timeline.TileLength
	// maxFailureCount is the number of errors after which a pass leaves a slot to the backfill.
	maxFailureCount = 3
	// startedSlotLagFactor multiplies the maxLag of a pass within a slot. Beyond that, the remaining tiles would have to
	// read all their inputs again.
	startedSlotLagFactor = 2
	// maxDecisionsLead is the number of tiles by which the decisions of a host may be ahead of its deltas.
	maxDecisionsLead = 2
	// handlerDelay is the tile of the next slot after which a slot's handlers run. Most of its runs have ended then.
	handlerDelay = 2
	// handlerReach is how much later than a tile's own decisions the handlers of its slot can read it.
	handlerReach = timeline.SlotLength + (handlerDelay-1)*timeline.TileLength
)

// columnSettings holds, by column, the priority of its passes, how far after a tile they usually read, and how far
// behind the watermark they can start a slot. Beyond that their inputs would not fit into memory, and the backfill
// needs less processor time.
var columnSettings = [query.ColumnCount]struct {
	priority          schedule.Priority
	lookahead, maxLag int64 // in nanoseconds
}{
	query.Deltas:    {schedule.Delta, observe.Lookahead, 8e9},
	query.Decisions: {schedule.Decisions, observe.Lookahead + timeline.TileLength, 4e9},
}

// pass derives one column of a live host in time order. It starts each tile when the watermarks cover what that reads.
type pass struct {
	*Presolver
	host   string
	column query.Column
	deltas *pass // of the same host; nil unless column is query.Decisions
	// wakeups receives the state of the host after each poll at which tile is due. It is closed when the pass should end.
	wakeups   chan hostState
	nextStart atomic.Int64 // of tile
	// slowUntil is the timeline.Tile before which the host counts as slow. startedEnd follows the latest tile that
	// startDueTiles has started; only the follower uses it.
	slowUntil  atomic.Int64
	startedEnd timeline.Tile

	tile         timeline.Tile // the next
	stored       storedSlot    // the latest
	needed       *query.PendingError
	failureCount int // in the slot of tile
}

type storedSlot struct {
	engine *query.Engine
	host   deployment.HostIndex
	slot   timeline.Slot
}

func (p *Presolver) newPass(host string, column query.Column, state hostState) *pass {
	created := &pass{Presolver: p, host: host, column: column, wakeups: make(chan hostState, 1)}
	created.moveTo(getFirstTile(state.getFirstSlot()))
	return created
}

func getFirstTile(slot timeline.Slot) timeline.Tile { return timeline.TileAt(slot.Range().Start) }

func (p *pass) moveTo(tile timeline.Tile) {
	p.tile = tile
	p.nextStart.Store(tile.Range().Start)
}

// getLag returns how far the next tile is behind the watermark of state. It is safe for concurrent use.
func (p *pass) getLag(state hostState) int64 { return state.watermark - p.nextStart.Load() }

// getNextTile returns p.tile. It is safe for concurrent use.
func (p *pass) getNextTile() timeline.Tile { return timeline.TileAt(p.nextStart.Load()) }

// getOverdueTime returns for how long the next tile has been due. It is negative if that has yet to arrive.
func (p *pass) getOverdueTime(state hostState) int64 {
	return p.getTileOverdueTime(state, p.getNextTile())
}

func (p *pass) getTileOverdueTime(state hostState, tile timeline.Tile) int64 {
	return state.watermark - tile.Range().End - columnSettings[p.column].lookahead
}

// notifyState replaces any earlier state that the pass has not received. Only one goroutine may call it.
func (p *pass) notifyState(state hostState) {
	select {
	case <-p.wakeups:
	default:
	}
	if p.getOverdueTime(state) >= 0 {
		p.wakeups <- state
	}
}

// runPass returns once wakeups is closed.
func (p *pass) runPass(ctx context.Context) {
	for state := range p.wakeups {
		for ctx.Err() == nil && p.advanceTile(ctx, state) && len(p.wakeups) == 0 {
		}
	}
}

// advanceTile derives the next tile if it is due, and reports whether it has.
func (p *pass) advanceTile(ctx context.Context, state hostState) bool {
	slot := timeline.SlotAt(p.tile.Range().Start)
	maxLag := columnSettings[p.column].maxLag
	if p.tile != getFirstTile(slot) {
		maxLag *= startedSlotLagFactor
	}
	if p.getLag(state) > maxLag || slot < state.getContinuousSlot() {
		p.skipTo(state.getFirstSlot())
	}
	return p.getOverdueTime(state) >= 0 && !p.isAheadOfDeltas() && p.tryTile(ctx, state)
}

// isAheadOfDeltas reports whether p must wait for p.deltas. Under overload, decisions skip to the present before deltas do.
// They would compute observations that the deltas reach too late to share, and take the cores that those need to catch up.
func (p *pass) isAheadOfDeltas() bool {
	return p.deltas != nil && p.tile > p.deltas.getNextTile()+maxDecisionsLead
}

func (p *pass) skipTo(slot timeline.Slot) {
	p.skippedCount.Add(uint64(getFirstTile(slot) - getFirstTile(timeline.SlotAt(p.tile.Range().Start))))
	p.moveTo(getFirstTile(slot))
	p.needed, p.failureCount = nil, 0
}

// tryTile derives p.tile, and stores its slot if it is the last. It reports whether p.tile has advanced.
func (p *pass) tryTile(ctx context.Context, state hostState) bool {
	slot := timeline.SlotAt(p.tile.Range().Start)
	engine, err := p.cluster.FindEngine("", slot.Range().Start)
	if err != nil {
		p.moveTo(getFirstTile(slot + 1))
		return true
	}
	host, isKnown := engine.Model().Deployment.FindHost(p.host)
	if !isKnown {
		p.moveTo(getFirstTile(slot + 1))
		return true
	}
	ctx = schedule.WithDueTime(ctx, time.Now().Add(-time.Duration(p.getOverdueTime(state))))
	current := p.latest.Load()
	session := current.getSession(engine, columnSettings[p.column].priority, maxPeerLag)
	if p.needed != nil && session.IsAwaited(p.needed) {
		return false
	}
	err = p.deriveTile(withBatchedRounds(ctx), current, session, host)
	p.needed, _ = errors.AsType[*query.PendingError](err)
	if err == nil {
		p.moveTo(p.tile + 1)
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
	if err := p.deriveTimedTile(ctx, session, host, p.tile); err != nil {
		return err
	}
	switch slot := timeline.SlotAt(p.tile.Range().Start); {
	case p.tile+1 == getFirstTile(slot+1):
		if err := p.storeSlot(ctx, session, host, slot, p.column); err != nil {
			return err
		}
		p.stored = storedSlot{session.Engine(), host, slot}
		p.failureCount = 0
	case p.tile == getFirstTile(slot)+handlerDelay && p.column == query.Decisions && p.stored.slot == slot-1:
		p.callHandlers(ctx, current.getSession(p.stored.engine, session.Priority(), 0), p.stored.host, p.stored.slot)
	}
	return nil
}
