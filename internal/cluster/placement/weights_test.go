package placement

import (
	"fmt"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestCopiesFollowTheCapacities(t *testing.T) {
	for name, test := range map[string]struct {
		capacities []int64
		zoneCount  int
	}{
		"two disks are four times larger": {[]int64{4, 4, 1, 1, 1, 1}, 0},
		"three sizes":                     {[]int64{1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 3}, 0},
		"three zones":                     {[]int64{1, 1, 1, 2, 2, 2, 2, 2, 2}, 3},
		"two zones":                       {[]int64{1, 1, 2, 2, 3, 3}, 2},
	} {
		var members []Member
		capacities, copyCounts, totalCapacity := map[string]int64{}, map[string]int{}, int64(0)
		for index, capacity := range test.capacities {
			member := Member{ID: fmt.Sprint(index)}
			if test.zoneCount > 0 {
				member.Zone = fmt.Sprint(index % test.zoneCount)
			}
			members, capacities[member.ID], totalCapacity = append(members, member), capacity, totalCapacity+capacity
		}
		const slotCount = 20_000
		weights := NewWeights(capacities)
		for slot := range timeline.Slot(slotCount) {
			for _, holder := range ListHolders(RankHolders(members, weights, 7, slot, Assignment{})) {
				copyCounts[holder.ID]++
			}
		}
		usableShare := 1.0
		for id, count := range copyCounts {
			usableShare = min(usableShare, float64(CopyCount*slotCount*capacities[id])/float64(totalCapacity*int64(count)))
		}
		if t.Logf("%s: %.3f", name, usableShare); usableShare < 0.9 {
			t.Errorf("%s: the first disk is full at %.2f of the capacity, expected at least 0.9", name, usableShare)
		}
	}
}
