package coordinator

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/packets/capture"
)

const (
	// maxFlushWait is how long after its start a query still waits for agents.
	maxFlushWait = 2500 * time.Millisecond
	// maxFlushLag is the age beyond which an unflushed range means that its agent is down or behind.
	maxFlushLag = 2 * time.Second
	// maxLookahead is how far after its tile a computation usually reads, on a skewed peer's clock too.
	maxLookahead = 3 * time.Second
	// A waiting read is repeated when its range arrives, but within these intervals.
	minPollInterval = 40 * time.Millisecond
	maxPollInterval = 400 * time.Millisecond
)

// flushLimits says for which unflushed ranges a query waits. With the zero value it waits for none.
type flushLimits struct {
	deadline time.Time
	// horizon is the time from which no range is awaited. Without it, the search for the reply to an
	// unanswered call would follow the agent's flushes until the deadline.
	horizon int64
}

func newFlushLimits(start time.Time, window timeline.Range) flushLimits {
	return flushLimits{start.Add(maxFlushWait), window.End + int64(maxFlushWait)}
}

type flushLimitsKey struct{}

// withFlushLimits returns a context under which a waitingSource waits within limits.
func withFlushLimits(ctx context.Context, limits flushLimits) context.Context {
	return context.WithValue(ctx, flushLimitsKey{}, limits)
}

func getFlushLimits(ctx context.Context) flushLimits {
	limits, _ := ctx.Value(flushLimitsKey{}).(flushLimits)
	return limits
}

// getEnd returns the time after which the query waits for no agent, unless that agent is behind.
func (l flushLimits) getEnd() time.Time {
	if lastFlush := time.Unix(0, l.horizon); lastFlush.Before(l.deadline) {
		return lastFlush
	}
	return l.deadline
}

func (l flushLimits) allowsWait(span timeline.Range, delay time.Duration) bool {
	return span.Start < l.horizon && delay <= time.Until(l.deadline)
}

// avoidsWaiting is the AvoidsWaiting of query.SessionOptions.
func (l flushLimits) avoidsWaiting(tile timeline.Tile) bool {
	return time.Since(time.Unix(0, tile.Range().End)).Abs() < maxFlushLag+maxLookahead && !l.allowsWait(tile.Range(), 0)
}

// liveSource is a capture.Source that is still receiving data.
type liveSource interface {
	capture.Source
	// WaitForFlush returns when span has probably arrived, or after timeout.
	WaitForFlush(ctx context.Context, host string, span timeline.Range, timeout time.Duration)
}

// waitingSource waits for a range that is so recent that its agent is about to flush it. Waiting in the
// read, rather than repeating a partial query, solves no tile twice.
type waitingSource struct{ liveSource }

func (s waitingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	limits := getFlushLimits(ctx)
	for {
		window, err := s.liveSource.ReadWindow(ctx, host, span)
		if err != nil || !slices.ContainsFunc(window.Missing, isNotFlushed) {
			return window, err
		}
		age := time.Since(time.Unix(0, span.End))
		if age+minPollInterval > maxFlushLag || !limits.allowsWait(span, minPollInterval+max(-age, 0)) {
			return window, nil
		}
		nextPoll := time.Now().Add(minPollInterval)
		s.WaitForFlush(ctx, host, span, min(maxPollInterval+max(-age, 0), maxFlushLag-age, time.Until(limits.deadline)))
		if !wait.Sleep(ctx, time.Until(nextPoll)) {
			return capture.Window{}, context.Cause(ctx)
		}
	}
}

func isNotFlushed(missing timeline.Missing) bool { return missing.Reason == timeline.NotFlushed }
