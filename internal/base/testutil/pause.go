package testutil

import (
	"context"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
)

// WatchPauses returns a function that reports, until ctx ends, whether this process has since been paused for over limit.
func WatchPauses(ctx context.Context, limit time.Duration) func() bool {
	const tickInterval = 50 * time.Millisecond
	var lastTick atomic.Pointer[time.Time]
	lastTick.Store(new(time.Now()))
	hasPaused := func() bool { return time.Since(*lastTick.Load()) > limit }
	go func() {
		for wait.Sleep(ctx, tickInterval) && !hasPaused() {
			lastTick.Store(new(time.Now()))
		}
	}()
	return hasPaused
}
