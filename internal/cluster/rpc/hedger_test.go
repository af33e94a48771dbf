package rpc

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/cluster/api"
)

// TestHedgerDuplicatesOnlyOutliers runs on the virtual clock of package synctest.
func TestHedgerDuplicatesOnlyOutliers(t *testing.T) {
	const peerCount, minDelay, fast, slow = 4, 150 * time.Millisecond, 5 * time.Millisecond, 3 * time.Second
	for name, test := range map[string]struct {
		latencies          [peerCount]time.Duration
		callsPerPeer       int
		readyAfter         time.Duration
		expectedHedgeCount uint64
		maxWait            time.Duration
	}{
		"healthy":           {[...]time.Duration{fast, fast, fast, fast}, 10, 0, 0, fast},
		"one slow peer":     {[...]time.Duration{slow, fast, fast, fast}, 10, 0, 10, minDelay + fast},
		"slow cluster":      {[...]time.Duration{slow, slow, slow, slow}, 10, 0, 0, slow},
		"exhausted budget":  {[...]time.Duration{slow, fast, fast, fast}, 2 * maxSavedHedges, 0, maxSavedHedges, slow},
		"waiting for input": {[...]time.Duration{slow, fast, fast, fast}, 10, slow, 0, slow},
	} {
		synctest.Test(t, func(t *testing.T) {
			endpoint := &Endpoint{peers: map[api.Member]*peer{}}
			hedger, start := endpoint.NewHedger(minDelay), time.Now()
			var calls sync.WaitGroup
			for callIndex := range peerCount * test.callsPerPeer {
				targets := []api.Member{{ID: strconv.Itoa(callIndex % peerCount)}, {ID: strconv.Itoa((callIndex + 1) % peerCount)}}
				calls.Go(func() {
					for range hedger.Run(t.Context(), targets, start.Add(test.readyAfter), func(index int, responses chan<- Response) {
						time.AfterFunc(test.latencies[(callIndex+index)%peerCount], func() { responses <- Response{Index: index} })
					}) {
						break
					}
				})
			}
			calls.Wait()
			if hedgeCount := endpoint.HedgeCount.Load(); hedgeCount != test.expectedHedgeCount || time.Since(start) > test.maxWait {
				t.Errorf("%s: %d hedges in %s, expected %d in at most %s", name, hedgeCount, time.Since(start), test.expectedHedgeCount, test.maxWait)
			}
		})
	}
}
