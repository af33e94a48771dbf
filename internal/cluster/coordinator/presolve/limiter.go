package presolve

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// tilesPerCore bounds the tiles in progress. It exceeds 1 because a tile also waits for other collectors.
	tilesPerCore = 3
	// maxQueueTime is how long a tile waits for its turn. Later its inputs may have left the cache.
	maxQueueTime = 3 * time.Second
)

var errOverloaded = errors.New("presolving does not keep up with the captures")

// limiter leaves cores to ingest and queries, since goroutines have no priorities.
type limiter struct {
	tiles, cores *semaphore.Weighted
}

func newLimiter() *limiter {
	coreCount := int64(runtime.GOMAXPROCS(0))
	return &limiter{
		tiles: semaphore.NewWeighted(tilesPerCore * coreCount),
		cores: semaphore.NewWeighted(max(coreCount*3/4, 1)),
	}
}

// runTile calls work as one of the tiles in progress, or returns errOverloaded.
func (l *limiter) runTile(ctx context.Context, work func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxQueueTime, errOverloaded)
	defer cancel()
	if l.tiles.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer l.tiles.Release(1)
	return work()
}

// runOnCore calls work once a core is available for it.
func (l *limiter) runOnCore(ctx context.Context, work func() error) error {
	if err := l.cores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.cores.Release(1)
	return work()
}
