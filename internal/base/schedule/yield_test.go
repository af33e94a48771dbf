package schedule

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// runYielding runs a task of priority that needs duration, and yields after each millisecond.
func runYielding(t *testing.T, s *Scheduler, priority Priority, duration time.Duration) {
	if err := s.Run(t.Context(), priority, func(ctx context.Context) error {
		for range duration / time.Millisecond {
			time.Sleep(time.Millisecond)
			YieldCore(ctx)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}

func TestLongTasksYieldToMoreUrgentOnes(t *testing.T) {
	for long, urgent := range map[Priority]Priority{LateDecisions: LateDelta, SmallQuery: SmallQuery} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2)
			var tasks sync.WaitGroup
			for range 3 {
				tasks.Go(func() { runYielding(t, s, long, time.Second) })
			}
			time.Sleep(time.Millisecond / 2)
			start := time.Now()
			runFor(t, s, urgent, 0, func() {})
			if elapsed, limit := time.Since(start), maxSmallTaskTime+timeSlice; elapsed > limit {
				t.Errorf("a task of %s waited %s for those of %s, expected at most %s", urgent, elapsed, long, limit)
			}
			tasks.Wait()
		})
	}
}

func TestLongPassesLeaveAThirdOfTheCoresOnlyWhileAQueryRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(6)
		var tasks sync.WaitGroup
		for range 6 {
			tasks.Go(func() { runYielding(t, s, LateDecisions, time.Second) })
		}
		expectRunning := func(expected int) {
			time.Sleep(2*timeSlice + time.Millisecond/2)
			synctest.Wait()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.runningCount != expected {
				t.Errorf("%d tasks run, expected %d", s.runningCount, expected)
			}
		}
		expectRunning(6)
		release := s.ReserveCores()
		expectRunning(4)
		release()
		expectRunning(6)
		tasks.Wait()
	})
}

func TestPausedTasksAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(4)
		var tasks sync.WaitGroup
		for range 100 {
			tasks.Go(func() { runYielding(t, s, SmallQuery, time.Second) })
		}
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			s.mutex.Lock()
			if count, limit := s.classes[SmallQuery].startedCount+s.classes[LargeQuery].startedCount, 3*s.coreCount; count > limit {
				t.Errorf("%d tasks are in progress, expected at most %d", count, limit)
			}
			s.mutex.Unlock()
		}
		tasks.Wait()
	})
}
