package membership

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// startTimeError carries the time at which a call started.
type startTimeError struct{ time.Time }

func (e startTimeError) Error() string { return e.String() }

func TestCoalescerSharesOnlyCallsThatStartLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 5000
		var callCount atomic.Int64
		calls := newCoalescer(func(context.Context) error {
			defer time.Sleep(3 * coalesceInterval)
			callCount.Add(1)
			return startTimeError{time.Now()}
		})
		var callers sync.WaitGroup
		for range callerCount {
			time.Sleep(time.Second / callerCount)
			callers.Go(func() {
				if start, result := time.Now(), calls.runCall(t.Context()).(startTimeError); result.Before(start) {
					t.Errorf("a caller at %s shared a call from %s", start, result)
				}
			})
		}
		callers.Wait()
		if callCount.Load() > callerCount/10 {
			t.Errorf("%d callers caused %d calls", callerCount, callCount.Load())
		}
	})
}
