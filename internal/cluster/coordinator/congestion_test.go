package coordinator

import (
	"context"
	"slices"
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
			finishWatch := limiter.watchQuery(func() bool { return true }, refuse)
			err := run(ctx)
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
		for remaining := cost; remaining > 0 && wait.Sleep(ctx, step-time.Nanosecond); { // no step ends exactly at a timeout
			remaining -= step / time.Duration(runningCount.Load())
		}
		return context.Cause(ctx)
	}
}

// Timers of one instant run in a random order. These intervals between arrivals give each order of an admission and a timeout.
const admissionFirstInterval, timeoutFirstInterval = 250*time.Millisecond - time.Microsecond, 250*time.Millisecond + time.Microsecond

// runSustainedOverload sends 240 queries to a core that can answer 60 in that time.
func runSustainedOverload(t *testing.T, limiter *congestionLimiter, interval time.Duration) map[error][]time.Duration {
	return runLimitedQueries(t, limiter, 240, interval, newSharedCore(time.Second))
}

func TestSustainedOverloadRefusesEarlyAndEnds(t *testing.T) {
	checkAnswerCount := func(t testing.TB, count int) {
		if count < 5 {
			t.Errorf("%d answers during the overload, expected at least 5", count)
		}
	}
	checkAnswerCount(t, checkSustainedOverload(t, admissionFirstInterval))
	count := checkSustainedOverload(t, timeoutFirstInterval)
	testutil.ExpectFailure(t, "10.5", func(t testing.TB) { checkAnswerCount(t, count) })
}

// checkSustainedOverload checks the refusals during an overload, and the answers after it.
func checkSustainedOverload(t *testing.T, interval time.Duration) (answerCount int) {
	synctest.Test(t, func(t *testing.T) {
		var limiter congestionLimiter
		durations := runSustainedOverload(t, &limiter, interval)
		if refusals := durations[errCongested]; len(refusals) <= len(durations[errQueryTimeout]) || slices.Max(refusals) > time.Second {
			t.Errorf("%d timeouts and the refusals %v, expected more refusals, all within 1 s", len(durations[errQueryTimeout]), refusals)
		}
		answerCount = len(durations[nil])
		if later := runLimitedQueries(t, &limiter, 10, 0, newSharedCore(200*time.Millisecond)); len(later[nil]) != 10 {
			t.Errorf("durations after the overload: %v, expected 10 answers", later)
		}
	})
	return answerCount
}

func TestQueriesThatAwaitOneStallAreAllAnswered(t *testing.T) {
	for _, stallTime := range []time.Duration{5 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			stallEnd := time.Now().Add(stallTime)
			durations := runLimitedQueries(t, new(congestionLimiter), 60, 100*time.Millisecond, func(ctx context.Context) error {
				wait.Sleep(ctx, max(time.Until(stallEnd), 20*time.Millisecond))
				return context.Cause(ctx)
			})
			if len(durations[nil]) != 60 {
				t.Errorf("durations with a stall of %v: %v, expected 60 answers", stallTime, durations)
			}
		})
	}
}

// TestQueriesThatCanFinishAreAnsweredBesideTimeouts has durations that do not depend on the load, as under clock skew.
func TestQueriesThatCanFinishAreAnsweredBesideTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startCount atomic.Int64
		durations := runLimitedQueries(t, new(congestionLimiter), 120, 250*time.Millisecond, func(ctx context.Context) error {
			wait.Sleep(ctx, [...]time.Duration{6 * time.Second, time.Minute}[startCount.Add(1)%2])
			return context.Cause(ctx)
		})
		if len(durations[nil]) != 60 {
			t.Errorf("%d answers, expected one for each of the 60 queries that take 6 s", len(durations[nil]))
		}
	})
}

func TestQueriesBeyondTheCapacityAreRefusedEarly(t *testing.T) {
	var sustained, expensive map[error][]time.Duration
	synctest.Test(t, func(t *testing.T) {
		sustained = runSustainedOverload(t, new(congestionLimiter), admissionFirstInterval)
		expensive = runLimitedQueries(t, new(congestionLimiter), 30, time.Second, newSharedCore(6*time.Second))
	})
	testutil.ExpectFailure(t, "10.5", func(t testing.TB) {
		if len(sustained[nil]) < 30 || len(sustained[errQueryTimeout]) > 0 {
			t.Errorf("with a capacity of 60 queries: %d answers and %d timeouts", len(sustained[nil]), len(sustained[errQueryTimeout]))
		}
		if count := len(expensive[errQueryTimeout]); count > 0 {
			t.Errorf("%d of 30 queries were refused only after %v", count, queryTimeout)
		}
	})
}
