package presolve

import (
	"context"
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
}

// isRecent reports whether slot is within maxLateOffset of the present. Queries of older time are too scattered to share its deltas.
func isRecent(slot timeline.Slot) bool {
	return time.Since(time.Unix(0, slot.Range().Start)).Abs() <= maxLateOffset
}

// addSpan adds the recent slots of span. A query adds none that was just visited, since no visit may be able to store what it lacks.
func (d *demandedSlots) addSpan(span timeline.Range, isQueried bool) {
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
			d.slots[slot] = entry
		}
	}
}

// findDueSpan returns the earliest consecutive slots of one block that need a visit and end by end, the queried ones first. It may be empty.
func (d *demandedSlots) findDueSpan(end int64) (span timeline.Range) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.slots, func(slot timeline.Slot, _ demandedSlot) bool { return !isRecent(slot) })
	slots := slices.Sorted(maps.Keys(d.slots))
	for _, isQueried := range [...]bool{true, false} {
		for _, slot := range slots {
			entry, next := d.slots[slot], slot.Range()
			isAdjacent := span.IsEmpty() || span.End == next.Start && getBlockStart(span.Start) == getBlockStart(next.Start)
			if isAdjacent && entry.isDue && (entry.isQueried || !isQueried) && next.End <= end && !time.Now().Before(entry.retryAt) {
				span = span.Hull(next)
			}
		}
		if !span.IsEmpty() {
			break
		}
	}
	return span
}

// finishSpan records a visit of span that a backlog has postponed from visitedEnd on.
func (d *demandedSlots) finishSpan(span timeline.Range, visitedEnd int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for slot := timeline.SlotAt(span.Start); slot.Range().Start < span.End; slot++ {
		entry := d.slots[slot]
		if slot.Range().End <= visitedEnd {
			entry = demandedSlot{retryDelay: max(2*entry.retryDelay, postponedRetryDelay)}
			entry.retryAt = time.Now().Add(entry.retryDelay)
		} else {
			entry.retryAt = time.Now().Add(postponedRetryDelay)
		}
		d.slots[slot] = entry
	}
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

// completeDemandedDeltas stores the absent deltas of p.demandedSlots, until ctx ends.
func (p *Presolver) completeDemandedDeltas(ctx context.Context) {
	for pause := demandedInterval; wait.Sleep(ctx, pause); {
		pause = demandedInterval
		if span := p.demandedSlots.findDueSpan(p.passedEnd.Load()); !span.IsEmpty() {
			p.demandedSlots.finishSpan(span, p.visitDemandedSpan(schedule.WithDueTime(ctx, time.Now().Add(-demandedAdvance)), span))
			pause = 0
		}
	}
}

// visitDemandedSpan returns the end of the part of span that no backlog has postponed.
func (p *Presolver) visitDemandedSpan(ctx context.Context, span timeline.Range) (visitedEnd int64) {
	engine, err := p.cluster.FindEngine("", span.Start)
	current := p.latest.Load()
	if err != nil || current == nil {
		return span.End
	}
	v := &visit{Presolver: p, block: &block{span: span, generation: p.cluster.CoverageGeneration()}, span: span, snapshot: current, isDemanded: true}
	v.version = p.cluster.GetCoverageVersion(span.Widen(blockMargin))
	session := current.getSession(engine, schedule.HotDecisions, 0)
	plans, arrivingCount, err := v.planHosts(ctx, session)
	if arrivingCount > 0 { // its arrival would outdate the records of all its host's peers
		v.cutBeforeBacklog()
		plans, _, err = v.planHosts(ctx, session)
	}
	var absent []*hostPlan
	for index := range plans {
		if plans[index].lacksColumn(query.Deltas) {
			absent = append(absent, &plans[index])
		}
	}
	if err == nil {
		_ = v.sweepDeltas(ctx, session, absent) // a query that still lacks them demands them again
	}
	return v.span.End
}
