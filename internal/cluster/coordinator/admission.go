package coordinator

import (
	"runtime"
	"time"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// Work is estimated in scanned tiles. The estimates assume that every collector has this one's core count.
const (
	// maxTilesPerCore is about what one core scans within queryTimeout.
	maxTilesPerCore = 4000
	// A query is large if it scans more than 1/largeScanDivisor of the limit, or selects every message of
	// more than largeWindowLength.
	largeScanDivisor  = 8
	largeWindowLength = int64(100 * time.Millisecond)
)

func getTileLimit(collectorCount int) int64 {
	return int64(collectorCount * runtime.GOMAXPROCS(0) * maxTilesPerCore)
}

// costClass groups the queries of similar duration. Each class has its own queryGate, so that no query waits
// behind much slower ones.
type costClass int

const (
	presolvedClass costClass = iota
	onDemandClass
	recentClass // spends most of its time waiting for agents
	largeClass
	costClassCount
)

// admission limits the queries that one collector coordinates.
type admission [costClassCount]*queryGate

func newAdmission() *admission {
	coreCount := runtime.GOMAXPROCS(0)
	return &admission{
		presolvedClass: newQueryGate(8, 4*coreCount, time.Second),
		onDemandClass:  newQueryGate(max(4, coreCount/2), 4*coreCount, 2*time.Second),
		recentClass:    newQueryGate(16, 8*coreCount, maxFlushWait+2*time.Second),
		largeClass:     newQueryGate(4, 4, 4*time.Second),
	}
}

func (c *Coordinator) classifyPlan(engine *query.Engine, plan *query.Plan, tileLimit int64) costClass {
	window, request := plan.Window(), plan.Query
	switch {
	case plan.CountTiles() > tileLimit/largeScanDivisor, selectsEverything(request) && window.End-window.Start > largeWindowLength:
		return largeClass
	case engine.IsPresolvedAt(window.End-1, c.node.CoverageGeneration()):
		return presolvedClass
	case time.Since(time.Unix(0, window.End)).Abs() <= maxFlushWait:
		return recentClass
	}
	return onDemandClass
}

func selectsEverything(request trace.Query) bool {
	return request.Host+request.Component+request.Type+request.Trace == "" && len(request.Fields) == 0 && !request.Failures
}
