package hedge

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/cluster/health"
)

// TestPolicyDuplicatesOnlyOutliers runs on the virtual clock of package synctest.
func TestPolicyDuplicatesOnlyOutliers(t *testing.T) {
	const (
		peerCount = 4
		minDelay  = 150 * time.Millisecond
		fast      = 5 * time.Millisecond
		slow      = 3 * time.Second
	)
	for name, test := range map[string]struct {
		latencies          [peerCount]time.Duration
		callsPerPeer       int
		readyAfter         time.Duration
		expectedHedgeCount uint64
		maxWait            time.Duration
	}{
		"healthy":          {[...]time.Duration{fast, fast, fast, fast}, 10, 0, 0, fast},
		"one slow peer":    {[...]time.Duration{slow, fast, fast, fast}, 10, 0, 10, minDelay + fast},
		"slow cluster":     {[...]time.Duration{slow, slow, slow, slow}, 10, 0, 0, slow},
		"exhausted budget": {[...]time.Duration{tokenlessDelay - fast, fast, fast, fast}, 2 * maxHedgeTokens, 0, maxHedgeTokens, tokenlessDelay},
		"stalled peer": {
			[...]time.Duration{slow, fast, fast, fast}, 2 * maxHedgeTokens, 0, 2 * maxHedgeTokens, tokenlessDelay + maxCheckDelay + fast,
		},
		"waiting for input": {[...]time.Duration{slow, fast, fast, fast}, 10, slow, 0, slow},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hedgeCount atomic.Uint64
			policy := NewPolicy(new(health.Table[int]), "read", minDelay, func(int) bool { return false }, &hedgeCount)
			start := time.Now()
			var calls sync.WaitGroup
			for callIndex := range peerCount * test.callsPerPeer {
				targets := []int{callIndex % peerCount, (callIndex + 1) % peerCount}
				calls.Go(func() {
					for range RunAdaptive(t.Context(), policy, targets, start.Add(test.readyAfter),
						func(target int) (any, error) {
							time.Sleep(test.latencies[target])
							return nil, nil
						}) {
						break
					}
				})
			}
			calls.Wait()
			if hedgeCount.Load() != test.expectedHedgeCount || time.Since(start) > test.maxWait {
				t.Errorf("%s: %d hedges in %s, expected %d in at most %s", name, hedgeCount.Load(), time.Since(start),
					test.expectedHedgeCount, test.maxWait)
			}
			time.Sleep(slow) // lets the abandoned calls end
		})
	}
}

func TestSlowTargetIsAvoidedUntilItsPeakDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			minDelay   = 30 * time.Millisecond
			slowTarget = 0
			fastTarget = 1
		)
		policy := NewPolicy(new(health.Table[int]), "read", minDelay, func(int) bool { return false }, new(atomic.Uint64))
		measureCall := func() time.Duration {
			start := time.Now()
			for range RunAdaptive(t.Context(), policy, []int{slowTarget, fastTarget}, start, func(target int) (any, error) {
				if target == slowTarget {
					time.Sleep(time.Second)
				}
				time.Sleep(time.Millisecond)
				return nil, nil
			}) {
				break
			}
			return time.Since(start)
		}
		first, second := measureCall(), measureCall()
		time.Sleep(5 * health.PeakHalfLife)
		if third := measureCall(); first < minDelay || second >= minDelay || third < minDelay {
			t.Errorf("the calls took %s, %s and %s; expected only the second to avoid the delay", first, second, third)
		}
		time.Sleep(time.Second) // lets the abandoned call end
	})
}
