package simulation_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/collectortest"
)

// The agents deliver their time only after the derived store has evicted later records.
func TestBackfillDerivesNoRecordThatAFullStoreDrops(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const derivedLimit, recordSize, droppedMetric = 8 << 20, 256 << 10, "derived_dropped_records_total"
		s := startSite(t, siteOptions{collectorCount: 2, duration: 4 * time.Second, maxStoredBytes: map[int]int64{0: 4 * derivedLimit, 1: 4 * derivedLimit}})
		s.Partition(s.Machines, s.agents)
		sleepUntil(70 * time.Second)
		for range 2 * derivedLimit / recordSize {
			now := time.Now().UnixNano()
			s.Nodes[0].Derived().Put("other", timeline.Range{Start: now - timeline.TileLength, End: now}, 1, make([]byte, recordSize))
			time.Sleep(250 * time.Millisecond)
		}
		previousCount := s.sumMetric(droppedMetric)
		s.Heal()
		time.Sleep(40 * time.Second)
		s.checkPackets(0)
		testutil.ExpectFailure(t, "full-disks", func(t testing.TB) {
			if count := s.sumMetric(droppedMetric) - previousCount; count > 0 {
				t.Errorf("the store has dropped %v derived records, expected none to be derived", count)
			}
		})
	})
}
