package coordinator

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/query"
)

// Work is estimated in scanned tiles. The estimates assume that every collector has this one's core count.
const (
	// maxTilesPerCore is about what one core scans within queryTimeout.
	maxTilesPerCore = 4000
	// admittedTilesPerCore is the work in progress that one collector admits for each of its cores.
	admittedTilesPerCore = 256
	// traceTiles stands for the work of a query's traces, which is unknown before its selection.
	traceTiles = 32
	// minConcurrency is the number of queries that run at once however large they are.
	minConcurrency = 4
	// Once a query has computed for congestionLatency, only minConcurrency queries run for congestionDuration.
	// More would evict each other's tiles, and all reach queryTimeout.
	congestionLatency  = 2 * time.Second
	congestionDuration = 10 * time.Second

	maxQueueLength = 256
	// maxQueueTime leaves an admitted query most of queryTimeout, so that overload wastes little work.
	maxQueueTime = 4 * time.Second
	// sheddingDuration is how long after a timeout in the queue new queries are refused rather than queued.
	sheddingDuration = 2 * time.Second
)

func getTileLimit(collectorCount int) int64 {
	return int64(collectorCount * runtime.GOMAXPROCS(0) * maxTilesPerCore)
}

// admission bounds the estimated work of the queries that one collector coordinates. Others wait in order.
type admission struct {
	capacity                    int64
	tiles                       *semaphore.Weighted
	queueLength                 atomic.Int64
	lastTimeout, lastCongestion atomic.Pointer[time.Time]
}

func newAdmission() *admission {
	capacity := int64(runtime.GOMAXPROCS(0) * admittedTilesPerCore)
	return &admission{capacity: capacity, tiles: semaphore.NewWeighted(capacity)}
}

// watchForCongestion returns a timer that an admitted query stops when it ends.
func (a *admission) watchForCongestion() *time.Timer {
	return time.AfterFunc(congestionLatency, func() { a.lastCongestion.Store(new(time.Now())) })
}

func isWithin(instant *time.Time, duration time.Duration) bool {
	return instant != nil && time.Since(*instant) < duration
}

// admitQuery waits for room for a query that scans tileCount tiles, or returns a query.Refusal. isRecent
// says that the query may spend its time waiting for a flush, so congestion does not raise its weight.
func (a *admission) admitQuery(ctx context.Context, tileCount int64, collectorCount int, isRecent bool) (release func(), err error) {
	weight := min(traceTiles+tileCount/int64(collectorCount), a.capacity/minConcurrency)
	if !isRecent && isWithin(a.lastCongestion.Load(), congestionDuration) {
		weight = a.capacity / minConcurrency
	}
	release = func() { a.tiles.Release(weight) }
	if a.tiles.TryAcquire(weight) {
		return release, nil
	}
	if isWithin(a.lastTimeout.Load(), sheddingDuration) {
		return nil, query.Refusef("the collector is overloaded: queries wait more than %s to start; repeat the query later", maxQueueTime)
	}
	defer a.queueLength.Add(-1)
	if a.queueLength.Add(1) > maxQueueLength {
		return nil, query.Refusef("the collector is overloaded: %d queries are waiting; repeat the query later", maxQueueLength)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxQueueTime,
		query.Refusef("the collector is overloaded: the query waited %s to start; repeat it later", maxQueueTime))
	defer cancel()
	if a.tiles.Acquire(ctx, weight) != nil {
		if ctx.Err() == context.DeadlineExceeded {
			a.lastTimeout.Store(new(time.Now()))
		}
		return nil, context.Cause(ctx)
	}
	return release, nil
}
