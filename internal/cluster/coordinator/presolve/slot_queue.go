package presolve

import (
	"cmp"
	"context"
	"errors"
	"runtime/pprof"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

// maxQueuedSlots bounds a slotQueue, apart from as many queried slots. The backfill finds the others.
const maxQueuedSlots = 8192

type hostSlot struct {
	host string
	slot timeline.Slot
}

// queuedSlot is a slot that lacks its decisions.
type queuedSlot struct {
	hostSlot
	isQueried bool      // a query has solved one of its tiles
	value     int64     // of its pass, when it was queued
	cost      *tileCost // of its pass; may be nil
}

// slotQueue holds the slots that a pass of decisions has skipped, or that queries have solved in part. It is safe for concurrent use.
type slotQueue struct {
	added chan struct{} // has a value while slots may have one; its capacity is 1

	mutex   sync.Mutex
	slots   map[hostSlot]queuedSlot
	started map[hostSlot]bool
}

func (q *slotQueue) addSlot(next queuedSlot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.slots == nil {
		q.slots, q.started = map[hostSlot]queuedSlot{}, map[hostSlot]bool{}
	}
	hasSpace := len(q.slots) < maxQueuedSlots || next.isQueried && len(q.slots) < 2*maxQueuedSlots
	if hasSpace && !q.started[next.hostSlot] && !q.slots[next.hostSlot].isQueried {
		q.slots[next.hostSlot] = next
		q.notifyWorker()
	}
}

func (q *slotQueue) notifyWorker() {
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// takeSlot removes and returns the first slot in this order: queried, in one of demandedBlocks, of the highest value, and the latest. The
// caller then calls finishSlot.
func (q *slotQueue) takeSlot(demandedBlocks map[int64]bool) (first queuedSlot, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	firstDemand := -1
	for _, next := range q.slots {
		demand := 0
		if next.isQueried {
			demand = 2
		} else if demandedBlocks[getBlockStart(next.slot.Range().Start)] {
			demand = 1
		}
		if cmp.Or(cmp.Compare(demand, firstDemand), cmp.Compare(next.value, first.value), cmp.Compare(next.slot, first.slot)) > 0 {
			first, firstDemand, found = next, demand, true
		}
	}
	if found {
		delete(q.slots, first.hostSlot)
		q.started[first.hostSlot] = true
		q.notifyWorker()
	}
	return first, found
}

func (q *slotQueue) finishSlot(finished hostSlot) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.started, finished)
}

func (q *slotQueue) countSlots() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.slots) + len(q.started)
}

// queueSlot queues a slot of p, which is a pass of decisions. It is safe for concurrent use.
func (p *pass) queueSlot(slot timeline.Slot, isQueried bool) {
	queue := &p.coldSlots
	if p.isHot.Load() {
		queue = &p.hotSlots
	}
	queue.addSlot(queuedSlot{hostSlot{p.host, slot}, isQueried, p.value.Load(), &p.cost})
}

// completeSlots stores the decisions of one slot of queue after another, until ctx ends.
func (p *Presolver) completeSlots(ctx context.Context, queue *slotQueue, priority schedule.Priority) {
	ctx = pprof.WithLabels(ctx, pprof.Labels(workLabel, "skipped"))
	pprof.SetGoroutineLabels(ctx)
	for {
		select {
		case <-queue.added:
		case <-ctx.Done():
			return
		}
		p.yieldToDemanded(ctx)
		next, found := queue.takeSlot(p.demand.listBlocks())
		if !found {
			continue
		}
		err := p.completeSlot(ctx, next, priority)
		queue.finishSlot(next.hostSlot)
		if _, isPending := errors.AsType[*query.PendingError](err); isPending && wait.Sleep(ctx, time.Duration(timeline.TileLength)) {
			queue.addSlot(next)
		}
		p.reportDefect(next.host, getFirstTile(next.slot), err)
	}
}

// completeSlot leaves a slot without deltas to the backfill, which derives those of all hosts together, unless its host is hot.
func (p *Presolver) completeSlot(ctx context.Context, next queuedSlot, priority schedule.Priority) error {
	engine, host := p.findHost(next.host, next.slot)
	if engine == nil || p.latest.Load() == nil {
		return nil
	}
	getSession := func() *query.Session { return p.latest.Load().getSession(engine, priority, maxPeerLag) }
	if hasSlot, err := p.findSlot(ctx, getSession(), host, next.slot, query.Decisions); hasSlot || err != nil {
		return err
	}
	hasDeltas, err := p.findSlot(ctx, getSession(), host, next.slot, query.Deltas)
	if err != nil || !hasDeltas && priority == schedule.Backlog {
		return err
	}
	if !hasDeltas {
		if err := p.storeSlot(ctx, getSession(), host, next.slot, query.Deltas); err != nil {
			return err
		}
	}
	// Its tiles precede those of the slots that start later, which were behind it in the queue.
	ctx, cost := schedule.WithDueTime(ctx, time.Now()), cmp.Or(next.cost, &tileCost{})
	for tile := getFirstTile(next.slot); tile < getFirstTile(next.slot+1); tile++ {
		err := p.cluster.Scheduler().Run(ctx, priority, func(ctx context.Context) error {
			_, err := cost.measureTile(ctx, getSession(), query.TileKey{Host: host, Tile: tile, Column: query.Decisions})
			return err
		})
		if err != nil {
			return err
		}
		cost.countTile()
	}
	if err := p.storeSlot(ctx, getSession(), host, next.slot, query.Decisions); err != nil {
		return err
	}
	session, handlers := p.latest.Load().getSession(engine, priority, 0), p.Handlers
	if p.skipRate.isHigh.Load() {
		handlers = p.SkipHandlers
	}
	storeLockIndex(ctx, session, host, next.slot)
	callEach(ctx, handlers, session, host, next.slot)
	return nil
}
