package presolve

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/query"
)

const (
	// tilesPerCore bounds the tiles in progress. It exceeds 1 because a tile also waits for other collectors.
	tilesPerCore = 3
	// queryHoldTime is how long after a query has solved a tile presolving still leaves it more cores.
	queryHoldTime = 200 * time.Millisecond
	// overloadHoldTime is how long a collector counts as overloaded after a live tile has waited in vain.
	overloadHoldTime = 2 * time.Second
)

// The weight of a core, and of the solving of one tile: it may use three quarters of the cores, or half of
// them while queries are solving too.
const (
	coreWeight     = 3
	idleWeight     = 4
	yieldingWeight = 6
)

// limiter leaves cores to ingest and queries, since goroutines have no priorities.
type limiter struct {
	resources    *query.Resources
	tiles, cores *semaphore.Weighted
	lastOverload atomic.Pointer[time.Time]
}

func newLimiter(resources *query.Resources) *limiter {
	coreCount := int64(runtime.GOMAXPROCS(0))
	return &limiter{
		resources: resources, tiles: semaphore.NewWeighted(tilesPerCore * coreCount),
		cores: semaphore.NewWeighted(max(coreWeight*coreCount, yieldingWeight)),
	}
}

func (l *limiter) hasSolvingQueries() bool { return l.resources.HasSolvedWithin(queryHoldTime) }

func (l *limiter) isOverloaded() bool {
	last := l.lastOverload.Load()
	return last != nil && time.Since(*last) < overloadHoldTime
}

// runTile calls work as one of the tiles in progress, unless that takes longer than timeout to start.
func (l *limiter) runTile(ctx context.Context, timeout time.Duration, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := l.tiles.Acquire(ctx, 1); err != nil {
		l.lastOverload.Store(new(time.Now()))
		return err
	}
	defer l.tiles.Release(1)
	return work()
}

// runOnCore calls work once a core is available for it.
func (l *limiter) runOnCore(ctx context.Context, work func() error) error {
	weight := int64(idleWeight)
	if l.hasSolvingQueries() {
		weight = yieldingWeight
	}
	if err := l.cores.Acquire(ctx, weight); err != nil {
		return err
	}
	defer l.cores.Release(weight)
	return work()
}
