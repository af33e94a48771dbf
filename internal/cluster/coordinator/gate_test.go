package coordinator

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/engine/query"
)

// These tests run on the virtual clock of package synctest.

func TestGateQueuesThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newQueryGate(2, 2, 2, time.Second)
		expectRefusal := func(expectedWait time.Duration) {
			start := time.Now()
			_, err := gate.admitQuery(t.Context())
			if _, refused := errors.AsType[*query.Refusal](err); !refused || time.Since(start) != expectedWait {
				t.Errorf("error %v after %s, expected a refusal after %s", err, time.Since(start), expectedWait)
			}
		}
		var release func()
		var err error
		for range gate.limit {
			if release, err = gate.admitQuery(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		var queued sync.WaitGroup
		for range maxQueueLength {
			queued.Go(func() { expectRefusal(maxQueueTime) })
		}
		synctest.Wait()
		expectRefusal(0)
		queued.Wait()
		time.AfterFunc(time.Second, release)
		if _, err := gate.admitQuery(t.Context()); err != nil {
			t.Errorf("immediately after the overload: %v", err)
		}
	})
}

// runThrashingQuery simulates a query that shares one processor, and whose cost grows beyond four at once.
func runThrashingQuery(cost time.Duration, runningCount *atomic.Int64) {
	runningCount.Add(1)
	defer runningCount.Add(-1)
	for range 10 {
		count := time.Duration(runningCount.Load())
		time.Sleep(cost / 10 * count * max(4, count) / 4)
	}
}

func TestGoodputStaysNearCapacityUnderTenfoldOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, queryCount = 400 * time.Millisecond, 3000
		gate := newQueryGate(2, 16, 32, 2*time.Second)
		var runningCount, answeredCount, slowRefusalCount atomic.Int64
		var queries sync.WaitGroup
		for range queryCount {
			time.Sleep(cost / 10)
			queries.Go(func() {
				start := time.Now()
				if release, err := gate.admitQuery(t.Context()); err == nil {
					runThrashingQuery(cost, &runningCount)
					release()
					if time.Since(start) < queryTimeout {
						answeredCount.Add(1)
					}
				} else if time.Since(start) > 0 {
					slowRefusalCount.Add(1)
				}
			})
		}
		queries.Wait()
		if answeredCount.Load() < queryCount/10*3/4 || slowRefusalCount.Load() > queryCount/20 {
			t.Errorf("%d answers with a capacity of %d, and %d refusals that were not immediate", answeredCount.Load(),
				queryCount/10, slowRefusalCount.Load())
		}
		if gate.limit != gate.initialLimit {
			t.Errorf("the idle gate has limit %d, expected %d", gate.limit, gate.initialLimit)
		}
	})
}

func TestQueriesThatAreAdmittedDuringAFloodStayFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			cost       = 25 * time.Millisecond
			interval   = 2 * time.Millisecond
			queryCount = 10_000
		)
		gate := newQueryGate(8, 12, 32, 150*time.Millisecond)
		processor := make(chan struct{}, 1)
		floodStart := time.Now()
		var answeredCount, slowCount atomic.Int64
		var queries sync.WaitGroup
		for range queryCount {
			time.Sleep(interval)
			queries.Go(func() {
				start := time.Now()
				release, err := gate.admitQuery(t.Context())
				if err != nil {
					return
				}
				processor <- struct{}{}
				time.Sleep(cost)
				<-processor
				release()
				answeredCount.Add(1)
				if time.Since(start) > 250*time.Millisecond && start.Sub(floodStart) > 3*time.Second {
					slowCount.Add(1)
				}
			})
		}
		queries.Wait()
		if capacity := int64(queryCount * interval / cost); answeredCount.Load() < capacity*9/10 || slowCount.Load() > 0 {
			t.Errorf("%d answers with a capacity of %d, of which %d were slow", answeredCount.Load(), capacity,
				slowCount.Load())
		}
	})
}
