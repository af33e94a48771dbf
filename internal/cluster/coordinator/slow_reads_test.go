package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/journeytest"
)

// A delay of the reads limits the capacity, as a slow disk does. The scheduler sees no saturation.

// TestOverloadRefusesNoQueryAtItsTimeout sends 4 queries a second to a collector that can answer one in 2 s.
func TestOverloadRefusesNoQueryAtItsTimeout(t *testing.T) {
	t.Parallel()
	const queryCount, windowInterval = 12, 10 * time.Second
	const queryCost, arrivalInterval = 2 * time.Second, 250 * time.Millisecond
	site := newJourneySite(t, (queryCount+2)*100, windowInterval/100)
	var readCount, readCost atomic.Int64
	core := semaphore.NewWeighted(1)
	c, client := startCoordinator(t, stubbedNode{readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
		if err := core.Acquire(ctx, 1); err != nil {
			return capture.Window{}, err
		}
		defer core.Release(1)
		readCount.Add(1)
		time.Sleep(time.Duration(readCost.Load()))
		return site.ReadWindow(ctx, host, span)
	}})
	publishModel(t, client, site.Model)
	engine, err := c.FindEngine("", journeytest.StartTime)
	testutil.NoError(t, err)
	for index := range 2 { // the second has the read count of the later queries
		readCount.Store(0)
		_, err = engine.Explain(t.Context(), newJourneyQuery(time.Duration(index)*windowInterval, time.Millisecond))
		testutil.NoError(t, err)
	}
	readCost.Store(int64(queryCost) / readCount.Load())

	var timeoutCount atomic.Int64
	var clients sync.WaitGroup
	for index := range queryCount {
		clients.Go(func() {
			answer, err := c.Explain(t.Context(), newJourneyQuery(time.Duration(index+2)*windowInterval, time.Millisecond), "")
			if err != nil {
				t.Error(err)
			} else if answer.Reason == errQueryTimeout.Error() {
				timeoutCount.Add(1)
			}
		})
		time.Sleep(arrivalInterval)
	}
	clients.Wait()
	testutil.AllowFailure(t, "10.5", func(t testing.TB) {
		if count := timeoutCount.Load(); count > 0 {
			t.Errorf("%d of %d queries were refused only after %v, expected an answer or an early refusal", count, queryCount, queryTimeout)
		}
	})
}
