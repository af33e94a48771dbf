// Package wait provides a sleep that a context can cancel.
package wait

import (
	"context"
	"time"
)

// Sleep pauses for duration or until ctx is done, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 { // expired timers on several threads crash the race detector in a synctest bubble
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SleepUntilTick is Sleep until the next multiple of period. The periodic tasks of a process thus share
// their wake-ups, which cost more than most of those tasks.
func SleepUntilTick(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, period-time.Duration(time.Now().UnixNano())%period)
}
