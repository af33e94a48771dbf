package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

// These tests run on the virtual clock of package synctest. A sleep on one of the cores stands for processor time.

const (
	taskTime       = 5 * time.Millisecond
	sharedTileTime = 700 * time.Millisecond
	smallQueryTime = 500 * time.Millisecond // after which the engine demotes a query
)

type simulatedCollector struct {
	*admission
	cores chan struct{} // the kernel's, which the tasks beyond the scheduler's count share
}

func newSimulatedCollector(coreCount int) *simulatedCollector {
	return &simulatedCollector{newAdmission(schedule.New(coreCount), func() bool { return false }), make(chan struct{}, coreCount)}
}

// simulatedQuery is the work of one query. A later attempt repeats none of it, as its tiles are cached.
type simulatedQuery struct {
	cost, causeCost time.Duration // without a causeCost, it cannot be reduced
	waitUntil       time.Time     // for a disk or a peer
	selectedCount   int
	freshness       freshness
	pendingCount    int // of the first attempts, which each wait sharedTileTime for a pass, and then reach a watermark
}

var errSimulatedPending = &query.PendingError{}

// outcome is how a simulated query ended.
type outcome struct {
	queryForm
	err      error
	duration time.Duration
}

func (c *simulatedCollector) runQuery(ctx context.Context, work simulatedQuery) (result outcome) {
	start := time.Now()
	ctx, cancel := context.WithTimeoutCause(schedule.WithDueTime(ctx, start), queryTimeout, errQueryTimeout)
	defer cancel()
	admitted := c.newTicket(1)
	admitted.mayReduce = work.causeCost > 0
	var doneTime, doneCauseTime time.Duration
	for result.err = errRestart; errors.Is(result.err, errRestart) || errors.Is(result.err, errSimulatedPending); {
		result.queryForm = admitted.getForm()
		result.err = admitted.runAttempt(ctx, func() freshness { return work.freshness }, func(ctx context.Context) error {
			for _, cost := range []query.Cost{{TileCount: 1}, {TileCount: 1, SelectedCount: work.selectedCount, IsSelected: true}} {
				if err := admitted.admitCost(ctx, cost); err != nil {
					return err
				}
			}
			if work.pendingCount > 0 {
				work.pendingCount--
				wait.Sleep(ctx, sharedTileTime)
				return errSimulatedPending
			}
			wait.Sleep(ctx, time.Until(work.waitUntil))
			done, cost, priority := &doneTime, work.cost, result.priority
			if result.isReduced {
				done, cost = &doneCauseTime, work.causeCost
			}
			if work.selectedCount > 100 {
				priority = schedule.LargeQuery
			}
			for attemptTime := time.Duration(0); *done < cost && ctx.Err() == nil; attemptTime += taskTime {
				if attemptTime == smallQueryTime || attemptTime == smallQueryTime/5 && result.demotesEarly {
					priority = schedule.LargeQuery
					admitted.demoteQuery()
				}
				_ = c.scheduler.Run(ctx, priority, func(context.Context) error { // the loop tests ctx
					c.cores <- struct{}{}
					time.Sleep(taskTime)
					<-c.cores
					*done += taskTime
					return nil
				})
			}
			return context.Cause(ctx)
		})
	}
	result.duration = time.Since(start)
	return result
}

// loadResult holds the sorted durations of queries, by their outcomes.
type loadResult struct {
	whole, reduced, refused, timedOut []time.Duration
	lastSlowStart                     time.Time // of the answered queries that took over 250 ms
}

// runLoad starts count queries at interval.
func (c *simulatedCollector) runLoad(t *testing.T, count int, interval time.Duration, getWork func() simulatedQuery) (result loadResult) {
	var mutex sync.Mutex
	var clients sync.WaitGroup
	for range count {
		work := getWork()
		clients.Go(func() {
			ended, durations := c.runQuery(t.Context(), work), &result.whole
			switch _, isRefusal := errors.AsType[*query.Refusal](ended.err); {
			case errors.Is(ended.err, errQueryTimeout):
				durations = &result.timedOut
			case isRefusal:
				durations = &result.refused
			case ended.err != nil:
				t.Error(ended.err)
			case ended.isReduced:
				durations = &result.reduced
			}
			mutex.Lock()
			defer mutex.Unlock()
			if start := time.Now().Add(-ended.duration); ended.err == nil && ended.duration > 250*time.Millisecond && start.After(result.lastSlowStart) {
				result.lastSlowStart = start
			}
			index, _ := slices.BinarySearch(*durations, ended.duration)
			*durations = slices.Insert(*durations, index, ended.duration)
		})
		time.Sleep(interval)
	}
	clients.Wait()
	return result
}

func withCost(cost, causeCost time.Duration) func() simulatedQuery {
	return func() simulatedQuery { return simulatedQuery{cost: cost, causeCost: causeCost} }
}

func countAbove(durations []time.Duration, limit time.Duration) int {
	index, _ := slices.BinarySearch(durations, limit+1)
	return len(durations) - index
}

func TestQueriesBeyondTheCapacityAreRefusedEarly(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		cost, interval        time.Duration
		count, minAnswerCount int
		maxLateCount          int // of the refusals after over 1 s: those of the onset, and those that waited first in a queue
	}{
		{time.Second, 250*time.Millisecond - time.Microsecond, 240, 30, 15},
		{time.Second, 250*time.Millisecond + time.Microsecond, 240, 30, 15},
		{2 * time.Second, 250 * time.Millisecond, 12, 2, 12},
		{6 * time.Second, time.Second, 30, 3, 15},
	} {
		synctest.Test(t, func(t *testing.T) {
			collector := newSimulatedCollector(1)
			result := collector.runLoad(t, test.count, test.interval, withCost(test.cost, 0))
			if len(result.whole) < test.minAnswerCount || len(result.timedOut) > 0 || countAbove(result.refused, time.Second) > test.maxLateCount {
				t.Errorf("%+v: %d answers, %d timeouts, and %d of %d refusals after over 1 s", test, len(result.whole), len(result.timedOut),
					countAbove(result.refused, time.Second), len(result.refused))
			}
			if later := collector.runLoad(t, 10, 0, withCost(200*time.Millisecond, 0)); len(later.whole) != 10 {
				t.Errorf("%+v: %d answers to 10 queries after the overload", test, len(later.whole))
			}
		})
	}
}

func TestEveryRefusalOfASustainedOverloadComesWithinASecond(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{250*time.Millisecond - time.Microsecond, 250*time.Millisecond + time.Microsecond} {
		var result loadResult
		synctest.Test(t, func(t *testing.T) {
			result = newSimulatedCollector(1).runLoad(t, 240, interval, withCost(time.Second, 0))
		})
		if count := countAbove(result.refused, time.Second); count > 0 || len(result.timedOut) > 0 {
			t.Errorf("at intervals of %v, %d of %d refusals came after over 1 s, and %d queries timed out", interval, count,
				len(result.refused), len(result.timedOut))
		}
	}
}

func TestGoodputStaysNearCapacityUnderTenfoldOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cost, count = 400 * time.Millisecond, 3000
		result := newSimulatedCollector(1).runLoad(t, count, cost/10, withCost(cost, 0))
		if len(result.whole) < count/10*3/4 || len(result.timedOut) > 0 || countAbove(result.refused, 0) > count/20 {
			t.Errorf("%d answers with a capacity of %d, %d timeouts, and %d refusals that were not immediate", len(result.whole), count/10,
				len(result.timedOut), countAbove(result.refused, 0))
		}
	})
}

func TestQueriesThatAreAdmittedDuringAFloodStayFast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cost, interval, count = 25 * time.Millisecond, 2 * time.Millisecond, 10_000
		onsetEnd := time.Now().Add(3 * time.Second)
		result := newSimulatedCollector(1).runLoad(t, count, interval, withCost(cost, 0))
		if result.lastSlowStart.After(onsetEnd) {
			t.Errorf("a query that started %v after the onset was slow", result.lastSlowStart.Sub(onsetEnd))
		}
		capacity, onsetCount := int(count*interval/cost), 2*maxQueueLength
		if len(result.whole) < capacity*9/10 || countAbove(result.whole, 250*time.Millisecond) > onsetCount || countAbove(result.refused, 0) > 0 {
			t.Errorf("%d answers with a capacity of %d, of which %d were slow; %d refusals were not immediate", len(result.whole), capacity,
				countAbove(result.whole, 250*time.Millisecond), countAbove(result.refused, 0))
		}
	})
}

func TestCausesReplaceRefusalsOnlyUnderOverload(t *testing.T) {
	t.Parallel()
	const count, interval = 400, 80 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(2)
		result := collector.runLoad(t, count, interval, withCost(600*time.Millisecond, 50*time.Millisecond))
		if answers := len(result.whole) + len(result.reduced); answers != count || countAbove(result.reduced, time.Second) > count/100 {
			t.Errorf("%d answers to %d queries, of which %d took over 1 s", answers, count, countAbove(result.reduced, time.Second))
		}
		time.Sleep(2 * time.Second)
		if result = collector.runLoad(t, count, interval, withCost(100*time.Millisecond, 20*time.Millisecond)); len(result.whole) != count {
			t.Errorf("%d of %d queries that the cores can carry got whole traces", len(result.whole), count)
		}
		collector.isShedding = func() bool { return true }
		if result = collector.runLoad(t, 5, 4*time.Second, withCost(3*time.Second, 50*time.Millisecond)); len(result.whole) != 5 {
			t.Errorf("%d of the 5 slow queries of one user got whole traces", len(result.whole))
		}
	})
}

func TestSteadyQueriesFollowTheirCausesFirstOnlyIfWholeTracesAreSlowInAStorm(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isShedding             bool
		cost                   time.Duration
		minReduced, maxReduced int
	}{
		{true, 900 * time.Millisecond, 40, 100},
		{true, 700 * time.Millisecond, 0, 0},
		{false, 900 * time.Millisecond, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			collector := newSimulatedCollector(6)
			collector.isShedding = func() bool { return test.isShedding }
			result := collector.runLoad(t, 100, 200*time.Millisecond, withCost(test.cost, test.cost/2))
			if count := len(result.reduced); count+len(result.whole) != 100 || count < test.minReduced || count > test.maxReduced {
				t.Errorf("%+v: %d reduced and %d whole answers to 100 queries", test, count, len(result.whole))
			}
		})
	}
}

func TestSlowQueriesThatFitTheirTimeoutAreAnsweredWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		collector.isShedding = func() bool { return true }
		if result := collector.runLoad(t, 4, 100*time.Millisecond, withCost(time.Second, 50*time.Millisecond)); len(result.whole) != 4 {
			t.Errorf("4 queries of 1 s on one core give %+v, expected whole answers", result)
		}
	})
}

func TestQueriesThatAwaitOneStallAreAllAnsweredWhole(t *testing.T) {
	t.Parallel()
	for _, stallTime := range []time.Duration{2 * time.Second, maxQueueTime, 5 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			stallEnd := time.Now().Add(stallTime)
			result := newSimulatedCollector(4).runLoad(t, 60, 100*time.Millisecond, func() simulatedQuery {
				return simulatedQuery{cost: 10 * time.Millisecond, causeCost: taskTime, waitUntil: stallEnd}
			})
			if len(result.whole) != 60 {
				t.Errorf("a stall of %v gives %+v, expected 60 whole answers", stallTime, result)
			}
		})
	}
}

// TestQueriesThatCanFinishAreAnsweredBesideTimeouts has durations that do not depend on the load, as under clock skew.
func TestQueriesThatCanFinishAreAnsweredBesideTimeouts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var startCount atomic.Int64
		result := newSimulatedCollector(1).runLoad(t, 120, 250*time.Millisecond, func() simulatedQuery {
			return simulatedQuery{waitUntil: time.Now().Add([...]time.Duration{6 * time.Second, time.Minute}[startCount.Add(1)%2])}
		})
		if len(result.whole) != 60 {
			t.Errorf("%d answers, expected one for each of the 60 queries that take 6 s", len(result.whole))
		}
	})
}

func TestLargeQueriesDelayNoSmallOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		large := simulatedQuery{selectedCount: 50_000, waitUntil: time.Now().Add(queryTimeout)}
		var clients sync.WaitGroup
		for range 500 {
			clients.Go(func() { collector.runQuery(t.Context(), large) }) // most are refused
		}
		synctest.Wait()
		if result := collector.runQuery(t.Context(), simulatedQuery{selectedCount: 1}); result.err != nil || result.duration > 0 {
			t.Errorf("error %v after %s, expected an immediate answer", result.err, result.duration)
		}
		clients.Wait()
	})
}

func TestFullQueueRefusesAtOnceAndQueuedQueriesAfterMaxQueueTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		expectRefusal := func(expectedWait time.Duration) {
			result := collector.runQuery(t.Context(), simulatedQuery{})
			if _, isRefused := errors.AsType[*query.Refusal](result.err); !isRefused || result.duration != expectedWait {
				t.Errorf("error %v after %s, expected a refusal after %s", result.err, result.duration, expectedWait)
			}
		}
		for collector.tryAcquire(smallClass) {
		}
		var queued sync.WaitGroup
		for range maxQueueLength {
			queued.Go(func() { expectRefusal(maxQueueTime) })
		}
		synctest.Wait()
		expectRefusal(0)
		queued.Wait()
		time.AfterFunc(time.Second, func() { collector.releasePermit(smallClass, 0, time.Second) })
		if result := collector.runQuery(t.Context(), simulatedQuery{}); result.err != nil {
			t.Errorf("immediately after the overload: %v", result.err)
		}
	})
}

func TestCheapQueriesAreAnsweredBesideExpensiveOnes(t *testing.T) {
	t.Parallel()
	for name, expensive := range map[string]simulatedQuery{
		"large": {cost: time.Minute, selectedCount: 50_000}, "without records": {cost: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var startCount atomic.Int64
			result := newSimulatedCollector(4).runLoad(t, 200, 100*time.Millisecond, func() simulatedQuery {
				return [...]simulatedQuery{expensive, {cost: 10 * time.Millisecond}}[startCount.Add(1)%2]
			})
			if len(result.whole) != 100 || countAbove(result.whole, time.Second) > 0 {
				t.Errorf("%s: the cheap queries took %v, expected 100 within 1 s", name, result.whole)
			}
		})
	}
}

func TestSlowProvisionalAttemptAwaitsTheAgentsOnlyAmongOthers(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, minCrowdCount} {
		synctest.Test(t, func(t *testing.T) {
			collector := newSimulatedCollector(8)
			var clients sync.WaitGroup
			var awaitingCount atomic.Int64
			for range count {
				clients.Go(func() {
					if collector.runQuery(t.Context(), simulatedQuery{cost: time.Second, freshness: provisionalAttempt}).awaitsAgents {
						awaitingCount.Add(1)
					}
				})
			}
			if clients.Wait(); awaitingCount.Load() > 0 != (count > 1) {
				t.Errorf("%d of %d queries await the agents", awaitingCount.Load(), count)
			}
		})
	}
}

func TestQueryThatCannotFinishIsRefusedBeforeItsTraces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		if result := collector.runQuery(t.Context(), simulatedQuery{cost: 5 * time.Second, selectedCount: 50_000}); result.err != nil {
			t.Fatal(result.err)
		}
		result := collector.runQuery(t.Context(), simulatedQuery{cost: time.Hour, selectedCount: 150_000})
		if _, isRefused := errors.AsType[*query.Refusal](result.err); !isRefused || result.duration > 0 {
			t.Errorf("a query of three times the size ended with %v after %s", result.err, result.duration)
		}
		time.Sleep(estimateLifetime)
		if result := collector.runQuery(t.Context(), simulatedQuery{selectedCount: 150_000}); result.err != nil {
			t.Errorf("long after the slow query: %v", result.err)
		}
	})
}
