package collector_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/store"
)

// The minority has two clocks that agree, so only its catalog keeps it from deleting what the majority has put on hold.
func TestNothingIsDeletedWithoutACurrentCatalog(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const retention, tileCount, majorityCount = 20 * time.Second, 80, 3
		f := startFixture(t, 5, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.Retention = retention }})
		epoch, all := makeLiveEpoch(1, 0), makeRange(0, tileCount)
		f.uploadTiles(epoch, 0, tileCount)
		f.putRecords(0, 0, tileCount)
		f.waitForCopies(0, tileCount, 3)
		f.waitForRecordCount(0, tileCount, 3*tileCount)
		time.Sleep(5 * time.Second) // for the votes
		countEntries := func(nodes []*collector.Node) (counts [2]int) {
			for _, node := range nodes {
				for index, records := range []*store.Store{node.GetReplica().Store, node.Derived().Records} {
					entries, err := records.Lookup(store.HashHost("host"), all)
					requireSuccess(t, err)
					counts[index] += len(entries)
				}
			}
			return counts
		}
		minority := f.Nodes[majorityCount:]
		expected := countEntries(minority)
		if expected[0] == 0 || expected[1] == 0 {
			t.Fatalf("the minority has %v segments and derived records, expected some of both", expected)
		}
		f.Partition(f.Machines[:majorityCount], f.Machines[majorityCount:])
		time.Sleep(5 * time.Second)
		f.addHold(0, 10, 12)
		time.Sleep(3 * retention)
		if counts := countEntries(f.Nodes[:majorityCount]); counts[1] > 2*majorityCount { // its segments wait for the silent collectors
			t.Errorf("the majority has %d derived records, expected only those of the 2 held tiles", counts[1])
		}
		if actual := countEntries(minority); actual[0] < expected[0] || actual[1] < expected[1] { // repair adds copies
			t.Errorf("the minority has %v segments and derived records, expected at least its earlier %v", actual, expected)
		}
		f.Heal()
		f.WaitUntilReady()
		f.waitForSegmentCount(all, 2)
		f.checkWindow(all, makePackets(epoch, 10, 12), makeMissing(0, 10, timeline.Expired), makeMissing(12, tileCount, timeline.Expired))
	})
}
