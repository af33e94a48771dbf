package presolve

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

// The passes skip the time that late agents deliver at once, and the backfill gets no core on a busy collector. Each query of that time then
// has hundreds of tiles parsed, which keeps the collector busy. So the deltas of that time, and of any recent slot that a query lacks, precede
// all decisions. journal/bug-late-agents.md has the measurements.

const (
	// demandedInterval is how often those slots are listed.
	demandedInterval = 250 * time.Millisecond
	// demandedWaitFactor is how many times the duration of its latest tile a visit waits for the other collectors. Their share of the hosts can
	// be much larger, and one that is ahead makes the others parse each tile again.
	demandedWaitFactor = 4
	// demandedAdvance is how long the deltas of such a slot count as overdue. No live tile is for that long.
	demandedAdvance = time.Hour
)

// demandedSlots holds the slots whose deltas queries have lacked, or a backlog has outdated. Its zero value is ready for concurrent use.
type demandedSlots struct {
	mutex sync.Mutex
	slots map[timeline.Slot]demandedSlot
}

type demandedSlot struct {
	isDue, isQueried bool
	retryAt          time.Time
	retryDelay       time.Duration
	hosts            map[string]bool // for which it was added since its last visit
	// These are as in block.
	arrivingCount    int64
	arrivalChangedAt time.Time
}

// isRecent reports whether slot is within maxLateOffset of the present. Queries of older time are too scattered to share its deltas.
func isRecent(slot timeline.Slot) bool {
	return time.Since(time.Unix(0, slot.Range().Start)).Abs() <= maxLateOffset
}

// addSpan adds the recent slots of span for host. A query adds none that was just visited, since no visit may be able to store what it lacks.
func (d *demandedSlots) addSpan(host string, span timeline.Range, isQueried bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.slots == nil {
		d.slots = map[timeline.Slot]demandedSlot{}
	}
	now := time.Now()
	span = span.Intersect(timeline.Range{Start: now.UnixNano(), End: now.UnixNano() + 1}.Widen(int64(maxLateOffset)))
	for slot := timeline.SlotAt(span.Start); !span.IsEmpty() && slot.Range().Start < span.End; slot++ {
		if entry := d.slots[slot]; !isQueried || entry.isDue || now.After(entry.retryAt) {
			entry.isDue, entry.isQueried = true, entry.isQueried || isQueried
			if entry.hosts == nil {
				entry.hosts = map[string]bool{}
			}
			entry.hosts[host] = true
			d.slots[slot] = entry
		}
	}
}

// A slot lacks the deltas of the site if it does those of one host in lackingDivisor, and of at least minLackingCount.
const lackingDivisor, minLackingCount = 4, 16

// AwaitsDeltas reports whether window has a slot whose deltas for much of a site of hostCount hosts are about to be derived. That slot
// then counts as queried.
func (p *Presolver) AwaitsDeltas(window timeline.Range, hostCount int) bool {
	d := &p.demandedSlots
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for slot, entry := range d.slots {
		if entry.isDue && isRecent(slot) && len(entry.hosts) >= max(hostCount/lackingDivisor, minLackingCount) && window.Overlaps(slot.Range()) &&
			slot.Range().End <= p.passedEnd.Load() {
			entry.isQueried = true
			d.slots[slot] = entry
			return true
		}
	}
	return false
}

// findDueSlot returns the earliest slot that needs a visit and ends by end, the queried ones first.
func (d *demandedSlots) findDueSlot(end int64) (first timeline.Slot, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.slots, func(slot timeline.Slot, _ demandedSlot) bool { return !isRecent(slot) })
	for _, slot := range slices.Sorted(maps.Keys(d.slots)) {
		entry := d.slots[slot]
		if entry.isDue && slot.Range().End <= end && !time.Now().Before(entry.retryAt) && (!found || entry.isQueried && !d.slots[first].isQueried) {
			first, found = slot, true
		}
	}
	return first, found
}

// promoteSlot makes slot count as queried, if it is due.
func (d *demandedSlots) promoteSlot(slot timeline.Slot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if entry := d.slots[slot]; entry.isDue {
		entry.isQueried = true
		d.slots[slot] = entry
	}
}

// awaitsStragglers reports whether the number of agents with a backlog of slot has changed within stragglerTimeout. Each backlog outdates the
// records of its host's peers when it arrives.
func (d *demandedSlots) awaitsStragglers(slot timeline.Slot, arrivingCount int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.slots[slot]
	if entry.arrivingCount != arrivingCount {
		entry.arrivingCount, entry.arrivalChangedAt = arrivingCount, time.Now()
		d.slots[slot] = entry
	}
	return time.Since(entry.arrivalChangedAt) < stragglerTimeout
}

// finishSlot records a visit of slot. isPostponed says that a backlog has prevented it.
func (d *demandedSlots) finishSlot(slot timeline.Slot, isPostponed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, delay := d.slots[slot], postponedRetryDelay
	if !isPostponed {
		delay = max(2*entry.retryDelay, delay)
		entry = demandedSlot{retryDelay: delay}
	}
	entry.retryAt = time.Now().Add(delay)
	d.slots[slot] = entry
}

// hasDueSlot reports whether a slot of span awaits its visit, or is being visited.
func (d *demandedSlots) hasDueSlot(span timeline.Range) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for slot := timeline.SlotAt(span.Start); slot.Range().Start < span.End; slot++ {
		if entry := d.slots[slot]; entry.isDue && !time.Now().Before(entry.retryAt) {
			return true
		}
	}
	return false
}

type demandedKey struct{}

// yieldToDemanded returns once no collector is deriving a demanded slot. That work often waits for other collectors, so its priority is
// not enough: other work would take the cores meanwhile, and evict its tiles.
func (p *Presolver) yieldToDemanded(ctx context.Context) {
	for p.demandedPace.isActive() && wait.Sleep(ctx, demandedInterval) {
	}
}

// GetDemandedPosition returns the tile whose deltas the work of ctx derives, if that is a visit of a demanded slot.
func GetDemandedPosition(ctx context.Context) (tile timeline.Tile, found bool) {
	if progress, found := ctx.Value(demandedKey{}).(*pace); found {
		return timeline.Tile(progress.position.Load()), true
	}
	return NoPosition, false
}

// RecordDemandedPosition takes the result of GetDemandedPosition on another collector. An owner parses a tile once only if all collectors read
// it at about the same time, so this one visits that slot too. It returns ctx for the exchanges of that collector.
func (p *Presolver) RecordDemandedPosition(ctx context.Context, collectorID string, tile timeline.Tile) context.Context {
	p.demandedPace.recordPeer(collectorID, tile)
	p.demandedSlots.promoteSlot(timeline.SlotAt(tile.Range().Start))
	return withDemandedDueTime(ctx)
}

func withDemandedDueTime(ctx context.Context) context.Context {
	return schedule.WithDueTime(ctx, time.Now().Add(-demandedAdvance))
}

// completeDemandedDeltas stores the absent deltas of p.demandedSlots, until ctx ends.
func (p *Presolver) completeDemandedDeltas(ctx context.Context) {
	ctx = context.WithValue(ctx, demandedKey{}, &p.demandedPace)
	for pause := demandedInterval; wait.Sleep(ctx, pause); {
		pause = demandedInterval
		if slot, found := p.demandedSlots.findDueSlot(p.passedEnd.Load()); found {
			err := p.visitDemandedSlot(withDemandedDueTime(ctx), slot.Range())
			p.demandedSlots.finishSlot(slot, errors.Is(err, errBacklogArriving))
			pause = 0
		}
	}
}

// visitDemandedSlot stores the absent deltas of the slot with span. After an error other than errBacklogArriving, a query demands them again.
func (p *Presolver) visitDemandedSlot(ctx context.Context, span timeline.Range) error {
	engine, err := p.cluster.FindEngine("", span.Start)
	current := p.latest.Load()
	if err != nil || current == nil {
		return err
	}
	planned := span.Widen(timeline.SlotLength) // a backlog of an adjacent slot would outdate it too
	v := &visit{Presolver: p, block: &block{span: span, generation: p.cluster.CoverageGeneration()}, span: planned, snapshot: current, isDemanded: true}
	v.version = p.cluster.GetCoverageVersion(span.Widen(blockMargin))
	session := current.getSession(engine, schedule.HotDecisions, 0)
	plans, arrivingCount, err := v.planHosts(ctx, session)
	if arrivingCount > 0 && p.demandedSlots.awaitsStragglers(timeline.SlotAt(span.Start), arrivingCount) {
		return errBacklogArriving
	} else if err != nil {
		return err
	}
	var absent []*hostPlan
	for index := range plans {
		if plans[index].isAbsent[query.Deltas][1].Load() {
			plan := &hostPlan{host: plans[index].host}
			plan.isAbsent[query.Deltas][0].Store(true)
			absent = append(absent, plan)
		}
	}
	v.span = span
	return v.sweepDeltas(ctx, session, absent)
}
