package ingest

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

// TestHotHostKeepsTheDisksBalanced counts the bytes that each collector stores in a minute, under the planned
// assignments.
func TestHotHostKeepsTheDisksBalanced(t *testing.T) {
	for _, site := range []struct{ collectorCount, hostCount int }{{6, 20}, {12, 60}, {12, 600}} {
		var members []api.Member
		for i := range site.collectorCount {
			members = append(members, api.Member{ID: fmt.Sprint("collector-", i)})
		}
		report := trafficReport{"host-0": {Load: 20_000}}
		for i := 1; i < site.hostCount; i++ {
			report[fmt.Sprint("host-", i)] = hostTraffic{Load: 1000}
		}
		history := &loadHistory{loads: map[string]float64{}, ends: map[string]int64{}}
		history.addReports([]trafficReport{report})
		owners := history.planAssignments(members, nil)
		stored, total := map[api.Member]int64{}, int64(0)
		for host, traffic := range report {
			for slot := range timeline.Slot(30) {
				for _, holder := range placement.ListHolders(placement.RankHolders(members, nil, placement.HashHost(host),
					1+slot, owners[host])) {
					stored[holder] += traffic.Load
					total += traffic.Load
				}
			}
		}
		if imbalance := float64(slices.Max(slices.Collect(maps.Values(stored)))) * float64(len(members)) / float64(total); imbalance > 1.3 {
			t.Errorf("%+v: the busiest collector stores %.2f times the mean", site, imbalance)
		}
		history.addReports([]trafficReport{report})
		if changes := history.planAssignments(members, owners); len(changes) > 0 {
			t.Errorf("%+v: steady traffic changed %d assignments", site, len(changes))
		}
	}
}
