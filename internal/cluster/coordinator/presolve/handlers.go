package presolve

import (
	"context"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// maxHandlerWait is how long the handlers of a slot wait for a core, unless their pass is essential.
const maxHandlerWait = time.Duration(timeline.SlotLength)

// storedSlot is a slot that a pass of decisions has left.
type storedSlot struct {
	engine    *query.Engine
	host      deployment.HostIndex
	slot      timeline.Slot
	dueTime   time.Time
	isSkipped bool // at most its deltas are stored
}

// skipRate tracks the share of the recent tiles that the passes have skipped. Handlers read the decisions of neighbouring slots and of peers. If
// many are absent, solving them costs more than the passes do.
type skipRate struct {
	isHigh atomic.Bool
	// The moving sums and the totals of tiles belong to the caller of update.
	stored, skipped           float64
	storedTotal, skippedTotal uint64
}

// update takes the totals of the stored and the skipped tiles, about twice a second.
func (r *skipRate) update(storedTotal, skippedTotal uint64) {
	const decay, maxShare = 0.9, 0.25
	r.stored, r.storedTotal = decay*r.stored+float64(storedTotal-r.storedTotal), storedTotal
	r.skipped, r.skippedTotal = decay*r.skipped+float64(skippedTotal-r.skippedTotal), skippedTotal
	r.isHigh.Store(r.skipped > maxShare*(r.stored+r.skipped))
}

// queueHandlers passes p.stored, if there is one, to runHandlers.
func (p *pass) queueHandlers(dueTime time.Time) {
	p.stored.dueTime = dueTime
	p.queueUnhandled(p.stored)
	p.stored = storedSlot{}
}

func (p *pass) queueSkipHandlers(slot timeline.Slot) {
	engine, host := p.findHost(p.host, slot)
	p.queueUnhandled(storedSlot{engine, host, slot, time.Now(), true})
}

func (p *pass) queueUnhandled(stored storedSlot) {
	if stored.engine != nil {
		select {
		case p.unhandled <- stored:
		default:
		}
	}
}

// runHandlers calls the handlers of the queued slots, beside the pass, until that ends. They can wait for other hosts.
func (p *pass) runHandlers(ctx context.Context) {
	for stored := range p.unhandled {
		ctx := schedule.WithDueTime(ctx, stored.dueTime)
		if stored.isSkipped || p.skipRate.isHigh.Load() || !p.tryHandlers(ctx, stored) {
			p.callSkipHandlers(ctx, stored)
		}
	}
}

// tryHandlers calls the handlers of stored at the priority of p, and reports whether they have got a core.
func (p *pass) tryHandlers(ctx context.Context, stored storedSlot) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(maxHandlerWait, cancel)
	defer timer.Stop()
	if p.isEssential() {
		timer.Stop()
	}
	return p.cluster.Scheduler().Run(ctx, p.getPriority(), func(ctx context.Context) error {
		timer.Stop()
		p.callHandlers(ctx, p.latest.Load().getHandlerSession(stored.engine), stored.host, stored.slot)
		return ctx.Err()
	}) == nil
}

// callSkipHandlers does nothing if the deltas of stored were skipped too. It precedes all decisions, of which the hot ones can take every core.
func (p *pass) callSkipHandlers(ctx context.Context, stored storedSlot) {
	// The only error is that of ctx.
	_ = p.cluster.Scheduler().Run(schedule.WithDueTime(ctx, time.Now()), schedule.Delta, func(ctx context.Context) error {
		session := p.latest.Load().getHandlerSession(stored.engine)
		if !stored.isSkipped {
			storeLockIndex(ctx, session, stored.host, stored.slot)
		}
		if hasDeltas, _ := session.HasSlot(ctx, stored.host, stored.slot, query.Deltas); hasDeltas {
			callEach(ctx, p.SkipHandlers, session, stored.host, stored.slot)
		}
		return nil
	})
}

func (p *Presolver) callHandlers(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
	storeLockIndex(ctx, session, host, slot)
	callEach(ctx, p.Handlers, session, host, slot)
}

func storeLockIndex(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
	pprof.Do(ctx, pprof.Labels(workLabel, "locks"), func(ctx context.Context) {
		_ = session.StoreLockIndex(ctx, host, slot) // a query scans a slot that has none
	})
}

func callEach(ctx context.Context, handlers []SlotHandler, session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
	for _, handle := range handlers {
		pprof.Do(ctx, pprof.Labels(workLabel, "handlers"), func(ctx context.Context) { handle(ctx, session, host, slot) })
	}
}
