package coordinator

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

const (
	// maxTilesPerCore is about what one core scans within queryTimeout.
	maxTilesPerCore = 4000
	// A query is large if it scans more than 1/largeScanDivisor of the limit, or selects more than largeSelectedCount.
	largeScanDivisor   = 8
	largeSelectedCount = 10_000
	// paceLifetime is how long the duration of one large query predicts that of others.
	paceLifetime = 30 * time.Second
)

// costClass groups the queries of similar duration. Each class has its own queryGate, so that no query waits
// behind much slower ones.
type costClass int

const (
	noClass costClass = iota
	smallClass
	mediumClass
	largeClass
	costClassCount
)

// admission limits the queries that one collector coordinates.
type admission struct {
	coreCount    int
	gates        [costClassCount]*queryGate
	pace         atomic.Pointer[pace]
	scheduler    *schedule.Scheduler
	smallLatency recentLatency // of the attempts of smallClass, with their time in the queue
}

// pace is the time that the latest large query took for each selected message.
type pace struct {
	perMessage time.Duration
	measuredAt time.Time
}

func newAdmission(scheduler *schedule.Scheduler) *admission {
	coreCount := runtime.GOMAXPROCS(0)
	smallCount, largeCount := max(coreCount, 8), max(coreCount/4, 1)
	return &admission{coreCount: coreCount, scheduler: scheduler, gates: [...]*queryGate{
		smallClass:  newQueryGate(smallCount, smallCount*3/2, 4*smallCount, 150*time.Millisecond),
		mediumClass: newQueryGate(2, max(2, coreCount/2), max(2, coreCount), 2*time.Second),
		largeClass:  newQueryGate(1, largeCount, largeCount, 4*time.Second),
	}}
}

// checkOverload returns the refusal that a small query would get. Small queries then take all cores, so it applies to
// every class.
func (a *admission) checkOverload() error { return a.gates[smallClass].checkQueue() }

// ticket is the admission of one attempt at a query.
type ticket struct {
	*admission
	maxTileCount int64

	mutex     wait.RWMutex
	class     costClass
	leaveGate func()
	// The number of selected messages of a large query, and the time at which it began to follow them.
	selectedCount int
	selectedAt    time.Time
}

// newTicket assumes that each of collectorCount collectors has this one's core count.
func (a *admission) newTicket(collectorCount int) *ticket {
	return &ticket{admission: a, maxTileCount: int64(collectorCount * a.coreCount * maxTilesPerCore),
		leaveGate: func() {}}
}

func (t *ticket) classifyCost(cost query.Cost) costClass {
	switch {
	case cost.IsSmall():
		return smallClass
	case cost.TileCount > t.maxTileCount/largeScanDivisor || cost.SelectedCount > largeSelectedCount:
		return largeClass
	}
	return mediumClass
}

// admitCost is the Admit of query.Limits. A query that is larger than estimated moves to the gate of its class.
func (t *ticket) admitCost(ctx context.Context, cost query.Cost) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if class := t.classifyCost(cost); class > t.class {
		t.leaveClass()
		leaveGate, err := t.enterGate(ctx, class)
		if err != nil {
			return err
		}
		t.class, t.leaveGate = class, leaveGate
	}
	if !cost.IsSelected || cost.SelectedCount <= largeSelectedCount {
		return nil
	}
	deadline, hasDeadline := ctx.Deadline()
	if expected := t.estimateDuration(cost.SelectedCount); hasDeadline && expected > time.Until(deadline) {
		return query.Refusef("the %d selected messages would take this collector about %s more, "+
			"beyond the limit of %s; narrow the window, add a filter or repeat the query later",
			cost.SelectedCount, expected.Round(100*time.Millisecond), queryTimeout)
	}
	t.selectedCount = cost.SelectedCount
	t.selectedAt = time.Now()
	return nil
}

// enterGate waits until a query of class may start.
func (a *admission) enterGate(ctx context.Context, class costClass) (leaveGate func(), err error) {
	start := time.Now()
	release, err := a.gates[class].admitQuery(ctx)
	if err != nil || class != smallClass {
		return release, err
	}
	releaseCores := a.scheduler.ReserveCores()
	return func() {
		a.smallLatency.addSample(time.Since(start))
		release()
		releaseCores()
	}, nil
}

// estimateDuration returns 0 if no large query has ended recently.
func (a *admission) estimateDuration(selectedCount int) time.Duration {
	if latest := a.pace.Load(); latest != nil && time.Since(latest.measuredAt) < paceLifetime {
		return latest.perMessage * time.Duration(selectedCount)
	}
	return 0
}

// demoteSmall moves a query that was admitted as small, but has needed much more work, to mediumClass. If that is full
// and small queries wait, it returns a query.Refusal.
func (t *ticket) demoteSmall() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.class != smallClass {
		return nil
	}
	if leaveGate := t.gates[mediumClass].tryAdmit(); leaveGate != nil {
		t.leaveClass()
		t.class, t.leaveGate = mediumClass, leaveGate
	} else if t.gates[smallClass].hasQueue() {
		return query.Refusef("the collector is overloaded, and the query needs much more work than others; repeat it later")
	}
	return nil
}

func (t *ticket) release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leaveClass()
}

// leaveClass requires the mutex.
func (t *ticket) leaveClass() {
	if t.selectedCount > 0 {
		t.pace.Store(&pace{time.Since(t.selectedAt) / time.Duration(t.selectedCount), time.Now()})
	}
	t.leaveGate()
	t.class = noClass
	t.leaveGate = func() {}
	t.selectedCount = 0
}
