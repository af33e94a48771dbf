package schedule

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on the virtual clock of package synctest, on which a sleep stands for processor work.

func runFor(t *testing.T, s *Scheduler, priority Priority, duration time.Duration, onStart func()) {
	if err := s.Run(t.Context(), priority, func(context.Context) error {
		onStart()
		time.Sleep(duration)
		return nil
	}); err != nil {
		t.Error(err)
	}
}

func TestTasksStartInOrderOfPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		var group sync.WaitGroup
		order := make(chan Priority, 6)
		for _, priority := range []Priority{LargeQuery, Backlog, LargeQuery, Decisions, Delta, SmallQuery} {
			group.Go(func() { runFor(t, s, priority, time.Millisecond, func() { order <- priority }) })
			synctest.Wait()
		}
		group.Wait()
		actual := []Priority{<-order, <-order, <-order, <-order, <-order, <-order}
		if expected := []Priority{LargeQuery, SmallQuery, LargeQuery, Delta, Decisions, Backlog}; !slices.Equal(actual,
			expected) {
			t.Errorf("order %v, expected %v", actual, expected)
		}
	})
}

func TestOverloadStarvesNoPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() { runFor(t, s, SmallQuery, 10*time.Millisecond, func() {}) })
		}
		synctest.Wait()
		start := time.Now()
		runFor(t, s, Backlog, 0, func() {})
		if waited := time.Since(start); waited < maxStarvation || waited > 2*maxStarvation {
			t.Errorf("the backlog waited %s, expected about %s", waited, maxStarvation)
		}
		group.Wait()
	})
}

func TestBlockedTasksLendTheirCoresAndResumeWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount, taskCount = 2, 40
		s := New(coreCount)
		start := time.Now()
		var group sync.WaitGroup
		var runningCount atomic.Int64
		for range taskCount {
			group.Go(func() {
				_ = s.Run(t.Context(), LargeQuery, func(ctx context.Context) error {
					resume := Block(ctx)
					time.Sleep(time.Second)
					resume()
					if count := runningCount.Add(1); count > coreCount {
						t.Errorf("%d tasks run on %d cores", count, coreCount)
					}
					time.Sleep(time.Millisecond)
					runningCount.Add(-1)
					return s.Run(ctx, LargeQuery,
						func(context.Context) error { return nil }) // must not need a second core
				})
			})
		}
		group.Wait()
		if elapsed := time.Since(start); elapsed > time.Second+taskCount*time.Millisecond || s.runningCount != 0 {
			t.Errorf("the tasks took %s and left %d cores in use", elapsed, s.runningCount)
		}
	})
}

func TestCancelledTaskLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		go runFor(t, s, Delta, time.Second, func() {})
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		err := s.Run(ctx, Delta, func(context.Context) error { return nil })
		if !errors.Is(err, context.DeadlineExceeded) || s.GetStatistics(Delta).WaitingCount != 0 {
			t.Errorf("error %v and statistics %+v", err, s.GetStatistics(Delta))
		}
		time.Sleep(time.Second)
	})
}

func TestForEachUsesIdleCoresOnlyForQueries(t *testing.T) {
	for priority, expected := range map[Priority]time.Duration{SmallQuery: 2 * time.Second, Delta: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := New(4)
			start := time.Now()
			var sum atomic.Int64
			err := s.Run(t.Context(), priority, func(ctx context.Context) error {
				return ForEach(ctx, 8, func(_ context.Context, index int) error {
					time.Sleep(time.Second)
					sum.Add(1 << index)
					return nil
				})
			})
			if err != nil || sum.Load() != 255 || time.Since(start) != expected || s.runningCount != 0 {
				t.Errorf("%s: error %v, indexes %b and %d cores in use after %s", priority, err, sum.Load(),
					s.runningCount, time.Since(start))
			}
		})
	}
}

func TestRunAllStopsAtTheFirstError(t *testing.T) {
	errFailed := errors.New("failed")
	var callCount atomic.Int64
	err := RunAll(t.Context(), 1000, 4, func(context.Context, int) error {
		callCount.Add(1)
		return errFailed
	})
	if err != errFailed || callCount.Load() > 4 {
		t.Errorf("error %v after %d calls", err, callCount.Load())
	}
}

func TestBlockedSmallQueryKeepsCoresFreeOfBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(6)
		go s.Run(t.Context(), SmallQuery, func(ctx context.Context) error {
			defer Block(ctx)()
			time.Sleep(time.Millisecond)
			return nil
		})
		synctest.Wait()
		for range 6 {
			go runFor(t, s, Decisions, time.Second, func() {})
		}
		for _, expected := range []int{4, 2} { // afterwards a third of the cores stays free for the next query
			synctest.Wait()
			if actual := s.GetStatistics(Decisions).WaitingCount; actual != expected {
				t.Errorf("%d tasks wait, expected %d", actual, expected)
			}
			time.Sleep(time.Second / 2)
		}
		time.Sleep(2 * time.Second)
	})
}

func TestSequentialTasksOfAnOlderQueryPrecedeNewerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chainLength = 50
		s := New(2)
		start := time.Now()
		ctx := WithDueTime(t.Context(), start.Add(-time.Second))
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() { runFor(t, s, SmallQuery, time.Millisecond, func() {}) })
		}
		synctest.Wait()
		for range chainLength {
			_ = s.Run(ctx, SmallQuery, func(context.Context) error { return nil }) // the work returns no error
		}
		if elapsed := time.Since(start); elapsed > chainLength*time.Millisecond {
			t.Errorf("%d tasks in sequence waited %s, expected at most one task each", chainLength, elapsed)
		}
		group.Wait()
	})
}

func TestOccasionalQueryPrecedesLatePasses(t *testing.T) {
	for _, priority := range []Priority{SmallQuery, LargeQuery} {
		synctest.Test(t, func(t *testing.T) {
			const taskCount, taskTime = 50, 10 * time.Millisecond
			s := New(7)
			var passes, query sync.WaitGroup
			for range 2000 {
				passes.Go(func() { runFor(t, s, Decisions, taskTime, func() {}) })
			}
			time.Sleep(2 * passSlack)
			start := time.Now()
			for range taskCount {
				query.Go(func() { runFor(t, s, priority, taskTime, func() {}) })
			}
			query.Wait()
			if elapsed, limit := time.Since(start), (taskCount/5+1)*taskTime; elapsed > limit {
				t.Errorf("%s took %s, expected at most %s on five cores", priority, elapsed, limit)
			}
			passes.Wait()
		})
	}
}

func TestFloodOfSmallQueriesLeavesEveryOtherPriorityItsShare(t *testing.T) {
	for priority, coreCount := range map[Priority]int{Delta: 4, HotDecisions: 4, Decisions: 1, LargeQuery: 1, Backlog: 1} {
		synctest.Test(t, func(t *testing.T) {
			const taskCount, taskTime = 200, 10 * time.Millisecond
			s := New(7)
			start := time.Now()
			var queries, others sync.WaitGroup
			for range 5000 {
				queries.Go(func() { runFor(t, s, SmallQuery, taskTime, func() {}) })
			}
			synctest.Wait()
			for range taskCount {
				others.Go(func() { runFor(t, s, priority, taskTime, func() {}) })
			}
			others.Wait()
			limit := taskCount/time.Duration(coreCount)*taskTime + taskTime
			if priority == Delta || priority == HotDecisions || priority == Decisions {
				limit += passSlack
			}
			if elapsed := time.Since(start); elapsed > limit {
				t.Errorf("%s: the tasks took %s, expected at most %s", priority, elapsed, limit)
			}
			queries.Wait()
		})
	}
}
