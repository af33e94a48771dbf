package agent

import (
	"context"
	"sync/atomic"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/wait"
)

const dropSaveInterval = 2 * time.Second

// dropCounter counts the dropped packets of this process, and those that an earlier one could not report.
type dropCounter struct {
	total    atomic.Uint64
	reported atomic.Uint64 // the total in the report of the last stored upload
}

// saveUnreported keeps the unreported count in segments until ctx ends, and then writes it a last time. savedCount is the
// count that segments has.
func (c *dropCounter) saveUnreported(ctx context.Context, segments *spool.Spool, savedCount uint64) {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, dropSaveInterval)
		reported := c.reported.Load() // first, so that it cannot exceed the total
		// The spoolWriter logs a failing disk, and the next iteration tries again.
		if count := c.total.Load() - reported; count != savedCount && segments.WriteDropCount(count) == nil {
			savedCount = count
		}
	}
}
