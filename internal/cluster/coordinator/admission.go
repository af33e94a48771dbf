package coordinator

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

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
	gates [costClassCount]*queryGate
	pace  atomic.Pointer[pace]
}

// pace is the time that the latest large query took for each selected message.
type pace struct {
	perMessage time.Duration
	measuredAt time.Time
}

func newAdmission() *admission {
	coreCount := runtime.GOMAXPROCS(0)
	largeCount := max(coreCount/4, 1)
	return &admission{gates: [...]*queryGate{
		smallClass:  newQueryGate(8, max(8, 2*coreCount), max(8, 4*coreCount), time.Second),
		mediumClass: newQueryGate(2, max(2, coreCount/2), max(2, coreCount), 2*time.Second),
		largeClass:  newQueryGate(1, largeCount, largeCount, 4*time.Second),
	}}
}

// ticket is the admission of one attempt at a query. It is not safe for concurrent use.
type ticket struct {
	*admission
	maxTileCount int64
	class        costClass
	leaveGate    func()
	// The number of selected messages of a large query, and the time at which it began to follow them.
	selectedCount int
	selectedAt    time.Time
}

// newTicket assumes that each of collectorCount collectors has this one's core count.
func (a *admission) newTicket(collectorCount int) *ticket {
	return &ticket{admission: a, maxTileCount: int64(collectorCount * runtime.GOMAXPROCS(0) * maxTilesPerCore),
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

// admitCost is the Admit of query.Limits. A query that turns out larger than expected moves to the gate of its class.
func (t *ticket) admitCost(ctx context.Context, cost query.Cost) error {
	if class := t.classifyCost(cost); class > t.class {
		t.release()
		leaveGate, err := t.gates[class].admitQuery(ctx)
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
		return query.Refusef("the %d selected messages would take this collector about %s more, beyond the limit of %s; narrow the window, add a filter or repeat the query later",
			cost.SelectedCount, expected.Round(100*time.Millisecond), queryTimeout)
	}
	t.selectedCount, t.selectedAt = cost.SelectedCount, time.Now()
	return nil
}

// estimateDuration returns 0 if no large query has ended recently.
func (a *admission) estimateDuration(selectedCount int) time.Duration {
	if latest := a.pace.Load(); latest != nil && time.Since(latest.measuredAt) < paceLifetime {
		return latest.perMessage * time.Duration(selectedCount)
	}
	return 0
}

func (t *ticket) release() {
	if t.selectedCount > 0 {
		t.pace.Store(&pace{time.Since(t.selectedAt) / time.Duration(t.selectedCount), time.Now()})
	}
	t.leaveGate()
	t.leaveGate, t.selectedCount = func() {}, 0
}
