package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOverloadOfSeveralCoresRefusesWithinASecond(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		cost, causeCost              time.Duration
		minAnswerCount, maxLateCount int // a query is refused late only if the estimate of the onset was too low
	}{
		{3 * time.Second, 0, 30, 12},
		{2 * time.Second, time.Second, 35, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			result := newSimulatedCollector(5).runLoad(t, 300, 100*time.Millisecond+time.Microsecond, withCost(test.cost, test.causeCost))
			answerCount, lateCount := len(result.whole)+len(result.reduced), countAbove(result.refused, time.Second)+len(result.timedOut)
			if answerCount < test.minAnswerCount || lateCount > test.maxLateCount {
				t.Errorf("%+v: %d answers, and %d refusals after over 1 s", test, answerCount, lateCount)
			}
		})
	}
}

// Under clock skew a fresh query has many attempts, and shares their tiles with the passes and with other queries.
func TestAttemptsThatAwaitAgentsAreNoCostOfAnAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		collector.isShedding = func() bool { return true }
		result := collector.runLoad(t, 60, 750*time.Millisecond+time.Microsecond, func() simulatedQuery {
			return simulatedQuery{cost: 20 * time.Millisecond, pendingCount: 6}
		})
		if len(result.whole) != 60 {
			t.Errorf("%d of 60 queries were answered and %d refused, although they need 3%% of the core", len(result.whole), len(result.refused))
		}
	})
}

func TestQueryOfUnderivedTimeIsRefusedOnlyAmongOthersOnBusyCores(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector, isShedding := newSimulatedCollector(2), true
		collector.isShedding = func() bool { return isShedding }
		expectRefusal := func(state string, expected bool) {
			t.Helper()
			if err := collector.checkUnderived(); (err != nil) != expected {
				t.Errorf("%s: error %v", state, err)
			}
		}
		expectRefusal("alone on busy cores", false)
		collector.tryAcquire(mediumClass)
		isShedding = false
		expectRefusal("beside a query on idle cores", false)
		isShedding = true
		expectRefusal("beside a query on busy cores", true)
		collector.releasePermit(mediumClass, 0, time.Second)
		isShedding = false
		time.Sleep(underivedLifetime / 2)
		expectRefusal("while the refusals keep the cores free", true)
		time.Sleep(underivedLifetime)
		expectRefusal("after the flood", false)
	})
}

func TestIdleCollectorRefusesNoQueryByAnEstimateOfAnOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(1)
		collector.isShedding = func() bool { return true }
		if result := collector.runQuery(t.Context(), simulatedQuery{cost: 5 * time.Second, selectedCount: 20_000}); result.err != nil {
			t.Fatal(result.err)
		}
		larger := simulatedQuery{cost: time.Second, selectedCount: 100_000}
		if result := collector.runQuery(t.Context(), larger); result.err == nil || result.duration > 0 {
			t.Errorf("during the overload, error %v after %s, expected an immediate refusal", result.err, result.duration)
		}
		collector.isShedding = func() bool { return false }
		if result := collector.runQuery(t.Context(), larger); result.err != nil {
			t.Errorf("immediately after the overload: %v", result.err)
		}
	})
}

func TestFewSlowTracesInAStormReduceNoOtherQuery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		collector := newSimulatedCollector(6)
		collector.isShedding, collector.hasQueryCredit = func() bool { return true }, func() bool { return false }
		const usualCost = 100 * time.Millisecond
		index := 0
		result := collector.runLoad(t, 200, 200*time.Millisecond, func() simulatedQuery {
			if index++; index%10 == 0 {
				return simulatedQuery{cost: 900 * time.Millisecond, causeCost: usualCost}
			}
			return simulatedQuery{cost: usualCost, causeCost: usualCost / 2}
		})
		if len(result.whole) != 200 {
			t.Errorf("%d whole and %d reduced answers to 200 queries, of which a tenth are slow", len(result.whole), len(result.reduced))
		}
	})
}
