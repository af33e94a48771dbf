package coordinator

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/capture"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wait"
)

const (
	// maxFlushWait is how long after its start a query still waits for agents.
	maxFlushWait = 2500 * time.Millisecond
	// maxFlushLag is the age beyond which an unflushed range means that its agent is down or behind.
	maxFlushLag     = 2 * time.Second
	minPollInterval = 40 * time.Millisecond
)

type flushDeadlineKey struct{}

// withFlushDeadline returns a context under which a waitingSource waits until deadline at the latest.
func withFlushDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, flushDeadlineKey{}, deadline)
}

// getFlushDeadline returns the zero time if ctx has no flush deadline.
func getFlushDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Value(flushDeadlineKey{}).(time.Time)
	return deadline
}

// waitingSource waits for a range that is so recent that its agent is about to flush it. Waiting in the
// read, rather than repeating a partial query, solves no tile twice.
type waitingSource struct{ capture.Source }

func (s waitingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	end := time.Unix(0, span.End)
	for {
		window, err := s.Source.ReadWindow(ctx, host, span)
		if err != nil || !slices.ContainsFunc(window.Missing, isNotFlushed) {
			return window, err
		}
		age := time.Since(end)
		delay := minPollInterval + max(-age, age/8)
		if age+delay > maxFlushLag || delay > time.Until(getFlushDeadline(ctx)) {
			return window, nil
		}
		if !wait.Sleep(ctx, delay) {
			return capture.Window{}, context.Cause(ctx)
		}
	}
}

func isNotFlushed(missing timeline.Missing) bool { return missing.Reason == timeline.NotFlushed }
