package presolve

import (
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestLiveSlotsGetAFailureIndexWithoutTheBackfill(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 8, HostRate: 200,
		Duration: captureLength, Seed: 5, QueryCount: 10, ProfileMessages: 10_000})
	for _, host := range w.Captures.Hosts() {
		_, err := w.Captures.Recording(host)
		testutil.NoError(t, err)
	}
	synctest.Test(t, func(t *testing.T) {
		c := newLiveCluster(t, w, query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps))
		c.sleepUntil(0)
		p := New(c)
		go p.followLiveHosts(t.Context())
		go p.followFailureIndexes(t.Context())
		c.sleepUntil(captureLength)
		slot := timeline.SlotAt(c.captured.Start + int64(4*time.Second))
		variant := c.engine.GetVariant(query.FailureIndex)
		if _, found := c.Get(query.SiteName, slot.Range(), variant); !found {
			t.Fatal("6 s after its end, the slot has no failure index")
		}
		pending, _ := c.ListPending(t.Context(), 0)
		putCount := c.putCount
		isComplete, err := c.NewPresolveSession(c.engine, pending, 0, false).StoreFailureIndex(t.Context(), slot)
		if err != nil || !isComplete || c.putCount != putCount {
			t.Errorf("the index was stored %d more times; isComplete %t, error %v", c.putCount-putCount, isComplete, err)
		}
	})
}
