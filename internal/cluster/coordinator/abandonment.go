package coordinator

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
)

// A result that reads beyond a watermark serves only sessions with the same watermarks, so each query derives it again.
// Under clock skew that applies to several seconds of every host. Collectors that are short of CPU time answer sooner if
// their queries wait for those uploads, and then share the results. See journal/skew-cost.md.

const (
	// maxReadAhead is about how far beyond its window a query reads if a clock is off: to the other end of a message, and
	// from there as far as the skew test.
	maxReadAhead = 3*stitch.MaxSkew + int64(time.Second)
	// provisionalTimeout limits an attempt under a watermark within maxReadAhead of its window. For slowdownDuration
	// after one has exceeded it, slowdownTimeout applies instead.
	provisionalTimeout = time.Second
	slowdownTimeout    = 200 * time.Millisecond
	slowdownDuration   = 3 * time.Second
	// minFinalTime is the part of queryTimeout that remains after the last abandoned attempt.
	minFinalTime = 4 * time.Second
)

// abandonedError ends an attempt that is to be repeated under the watermarks at restartTime.
type abandonedError struct{ restartTime time.Time }

func (e *abandonedError) Error() string {
	return fmt.Sprintf("the attempt was slow, and is repeated under the watermarks of %s", e.restartTime.Format(time.RFC3339Nano))
}

// slowdown records when an attempt of this collector last exceeded provisionalTimeout.
type slowdown struct{ start atomic.Pointer[time.Time] }

func (s *slowdown) isActive() bool {
	start := s.start.Load()
	return start != nil && time.Since(*start) < slowdownDuration
}

// measureShortfall returns how far the watermarks of the running agents near window have to advance until they pass
// maxReadAhead.
func measureShortfall(pending []api.PendingRange, window timeline.Range) (shortfall time.Duration) {
	for _, next := range pending {
		isNear := next.Start-window.Start > -maxReadAhead && next.Start-window.End < maxReadAhead
		if isNear && next.End > window.Start && !next.IsSilent() {
			shortfall = max(shortfall, time.Duration(maxReadAhead-(next.Start-window.End)))
		}
	}
	return shortfall
}

// startTimer returns a timer that calls abandon with an *abandonedError if the attempt that starts now is slow.
// getShortfall returns the result of measureShortfall, or 0 if the attempt is too costly to repeat.
func (s *slowdown) startTimer(ctx context.Context, getShortfall func() time.Duration,
	abandon context.CancelCauseFunc) *time.Timer {
	deadline, _ := ctx.Deadline()
	start, lastStart, timeout := time.Now(), deadline.Add(-minFinalTime), provisionalTimeout
	if s.isActive() {
		timeout = slowdownTimeout
	}
	return time.AfterFunc(timeout, func() {
		now, shortfall := time.Now(), getShortfall()
		switch {
		case shortfall == 0 || now.After(lastStart):
		case timeout == provisionalTimeout:
			// The attempt may only have waited for an impaired collector, so a short one follows at once.
			s.start.Store(&now)
			abandon(&abandonedError{now})
		default:
			abandon(&abandonedError{start.Add(min(shortfall, lastStart.Sub(start)))})
		}
	})
}

// waitForWatermarks returns a session with the watermarks at restartTime.
func (e *execution) waitForWatermarks(ctx context.Context, restartTime time.Time) *query.Session {
	defer e.metrics.startPhaseTimer().finishPhase("agents")
	e.cancelSession()
	wait.Sleep(ctx, time.Until(restartTime))
	e.pending = e.listPending(ctx, pollInterval/2)
	return e.replaceSession(ctx)
}
