package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusalsDoNotRenewTheEstimateThatCausesThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const interval = 5 * time.Second
		collector := newSimulatedCollector(1)
		if result := collector.runQuery(t.Context(), simulatedQuery{cost: 5 * time.Second, selectedCount: 20_000}); result.err != nil {
			t.Fatal(result.err)
		}
		var result outcome
		for range estimateLifetime / interval {
			time.Sleep(interval)
			result = collector.runQuery(t.Context(), simulatedQuery{cost: time.Second, selectedCount: 100_000})
		}
		if result.err != nil {
			t.Errorf("an idle collector still refuses a query %s after the slow one: %v", estimateLifetime, result.err)
		}
	})
}
