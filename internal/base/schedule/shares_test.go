package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testTaskTime = 10 * time.Millisecond

// measureTasks runs taskCount tasks of priority at once, and returns the time until the last has ended.
func measureTasks(t *testing.T, s *Scheduler, priority Priority, taskCount int) time.Duration {
	start := time.Now()
	var tasks sync.WaitGroup
	for range taskCount {
		tasks.Go(func() { runFor(t, s, priority, testTaskTime, func() {}) })
	}
	tasks.Wait()
	return time.Since(start)
}

func TestBacklogTakesEveryIdleCore(t *testing.T) {
	for _, test := range []struct {
		isReserved bool
		coreCount  int
	}{{false, 6}, {true, 4}} {
		synctest.Test(t, func(t *testing.T) {
			s := New(6)
			if test.isReserved {
				defer s.ReserveCores()()
			}
			if elapsed, expected := measureTasks(t, s, Backlog, 120), 120/time.Duration(test.coreCount)*testTaskTime; elapsed != expected {
				t.Errorf("%+v: the tasks took %s, expected %s", test, elapsed, expected)
			}
		})
	}
}

func TestLessUrgentWorkOnEveryCoreDelaysNoDelta(t *testing.T) {
	for _, priority := range []Priority{HotDecisions, LateDecisions, Backlog} {
		synctest.Test(t, func(t *testing.T) {
			s := New(6)
			var background sync.WaitGroup
			background.Go(func() { measureTasks(t, s, priority, 1200) })
			time.Sleep(testTaskTime / 2)
			if elapsed, limit := measureTasks(t, s, Delta, 40), (40/4+1)*testTaskTime; elapsed > limit {
				t.Errorf("beside %s, the deltas took %s, expected at most %s", priority, elapsed, limit)
			}
			background.Wait()
		})
	}
}

func TestQueriesBeyondTheirShareStillPrecedeColdDecisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(7)
		var passes sync.WaitGroup
		passes.Go(func() { measureTasks(t, s, LateDecisions, 7000) })
		time.Sleep(testTaskTime / 2)
		if elapsed, limit := measureTasks(t, s, SmallQuery, 3500), 3500/7*testTaskTime; elapsed > limit {
			t.Errorf("the queries took %s, expected at most %s", elapsed, limit)
		}
		passes.Wait()
	})
}

func TestManyResumingTasksExceedTheCoresByABoundedNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const coreCount = 4
		s := New(coreCount)
		var tasks sync.WaitGroup
		var runningCount atomic.Int64
		var isExceeded atomic.Bool
		for range 200 {
			tasks.Go(func() {
				_ = s.Run(t.Context(), LateDelta, func(ctx context.Context) error { // the work returns no error
					resume := Block(ctx)
					time.Sleep(time.Second)
					resume()
					if runningCount.Add(1) > 3*coreCount {
						isExceeded.Store(true)
					}
					time.Sleep(testTaskTime)
					runningCount.Add(-1)
					return nil
				})
			})
		}
		if tasks.Wait(); isExceeded.Load() {
			t.Errorf("more than %d tasks ran on %d cores", 3*coreCount, coreCount)
		}
	})
}
