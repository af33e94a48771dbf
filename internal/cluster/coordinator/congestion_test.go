package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
)

// runLimitedQueries starts count queries at interval, each of which calls run under limiter. It returns their durations by error.
func runLimitedQueries(t *testing.T, limiter *congestionLimiter, count int, interval time.Duration,
	run func(context.Context) error) map[error][]time.Duration {
	var mutex sync.Mutex
	var clients sync.WaitGroup
	durations := map[error][]time.Duration{}
	for range count {
		clients.Go(func() {
			ctx, cancel := context.WithTimeoutCause(t.Context(), queryTimeout, errQueryTimeout)
			defer cancel()
			start := time.Now()
			ctx, refuse := context.WithCancelCause(ctx)
			finishWatch := limiter.watchQuery(refuse)
			err := limiter.runLimited(ctx, func() bool { return true }, run)
			finishWatch(err)
			mutex.Lock()
			defer mutex.Unlock()
			durations[err] = append(durations[err], time.Since(start))
		})
		time.Sleep(interval)
	}
	clients.Wait()
	return durations
}

// newSharedCore returns a function that needs cost of a core which all its calls share equally.
func newSharedCore(cost time.Duration) func(context.Context) error {
	const step = 10 * time.Millisecond
	var runningCount atomic.Int64
	return func(ctx context.Context) error {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		for remaining := cost; remaining > 0 && wait.Sleep(ctx, step); {
			remaining -= step / time.Duration(runningCount.Load())
		}
		return context.Cause(ctx)
	}
}

func TestSustainedOverloadRefusesEarlyAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter congestionLimiter
		durations := runLimitedQueries(t, &limiter, 240, 250*time.Millisecond, newSharedCore(time.Second))
		earlyCount := 0
		for _, duration := range durations[errCongested] {
			if duration < time.Second {
				earlyCount++
			}
		}
		if len(durations[nil]) < 30 || len(durations[errQueryTimeout]) > 0 || earlyCount < len(durations[errCongested])*3/4 {
			t.Errorf("with a capacity of 60 queries: %d answers, %d timeouts, and %d of %d refusals within 1 s",
				len(durations[nil]), len(durations[errQueryTimeout]), earlyCount, len(durations[errCongested]))
		}
		time.Sleep(queryTimeout + congestionTime)
		if later := runLimitedQueries(t, &limiter, 10, 0, newSharedCore(200*time.Millisecond)); len(later[nil]) != 10 {
			t.Errorf("durations after the overload: %v, expected 10 answers", later)
		}
	})
}

func TestQueriesThatAwaitOneStallAreAllAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallEnd := time.Now().Add(5 * time.Second)
		durations := runLimitedQueries(t, new(congestionLimiter), 60, 100*time.Millisecond, func(ctx context.Context) error {
			wait.Sleep(ctx, max(time.Until(stallEnd), 20*time.Millisecond))
			return context.Cause(ctx)
		})
		if len(durations[nil]) != 60 {
			t.Errorf("durations: %v, expected 60 answers", durations)
		}
	})
}

func TestQueriesBeyondTheCapacityAreRefusedEarly(t *testing.T) {
	var durations map[error][]time.Duration
	synctest.Test(t, func(t *testing.T) {
		durations = runLimitedQueries(t, new(congestionLimiter), 30, time.Second, newSharedCore(6*time.Second))
	})
	testutil.ExpectFailure(t, "10.5", func(t testing.TB) {
		if count := len(durations[errQueryTimeout]); count > 0 {
			t.Errorf("%d of 30 queries were refused only after %v", count, queryTimeout)
		}
	})
}
