package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
)

func makeMembers(count int) (members []Member) {
	for i := range count {
		members = append(members, Member{ID: fmt.Sprint("collector-", i)})
	}
	return members
}

func TestRemovingAMemberKeepsTheOrderOfTheOthers(t *testing.T) {
	members := makeMembers(12)
	for slot := range timeline.Slot(100) {
		expected := slices.DeleteFunc(Rank(members, "host", slot), func(member Member) bool {
			return member == members[0]
		})
		if ranked := Rank(members[1:], "host", slot); !slices.Equal(ranked, expected) {
			t.Fatalf("slot %d: %v, expected %v", slot, ranked, expected)
		}
	}
}

func TestCopiesSpanZones(t *testing.T) {
	members := makeMembers(7)
	for i, zone := range "aaaaabc" {
		members[i].Zone = string(zone)
	}
	for slot := range timeline.Slot(100) {
		top := Rank(members, "host", slot)
		if top[0].Zone == top[1].Zone || top[0].Zone == top[2].Zone || top[1].Zone == top[2].Zone {
			t.Fatalf("slot %d: %v", slot, top[:CopyCount])
		}
	}
}

// measureImbalance returns, sorted, the load of the busiest collector relative to the mean in each
// of minuteCount minutes. One of the hosts has 20 times the traffic of each other.
func measureImbalance(collectorCount, hostCount int, slotLength time.Duration, minuteCount int) (ratios []float64) {
	members := makeMembers(collectorCount)
	slotCount := int(time.Minute / slotLength)
	for minute := range minuteCount {
		loads, total := map[Member]float64{}, 0.0
		for host := range hostCount {
			weight := 1.0
			if host == 0 {
				weight = 20
			}
			for slot := range slotCount {
				for _, member := range Rank(members, fmt.Sprint("host-", host),
					timeline.Slot(minute*slotCount+slot))[:CopyCount] {
					loads[member], total = loads[member]+weight, total+weight
				}
			}
		}
		ratios = append(ratios, slices.Max(slices.Collect(maps.Values(loads)))*float64(collectorCount)/total)
	}
	slices.Sort(ratios)
	return ratios
}

func TestHotHostRotatesOverTheCollectors(t *testing.T) {
	if worst := slices.Max(measureImbalance(12, 600, time.Duration(timeline.SlotLength), 10)); worst > 1.3 {
		t.Errorf("the busiest collector takes %.2f times the mean", worst)
	}
}

// BenchmarkImbalance compares slot lengths.
func BenchmarkImbalance(b *testing.B) {
	for _, size := range [][2]int{{6, 20}, {12, 60}, {12, 600}} {
		for _, seconds := range []time.Duration{1, 2, 4, 10, 60} {
			b.Run(fmt.Sprintf("collectors=%d/hosts=%d/slot=%ds", size[0], size[1], seconds), func(b *testing.B) {
				var ratios []float64
				for b.Loop() {
					ratios = measureImbalance(size[0], size[1], seconds*time.Second, 200)
				}
				b.ReportMetric(ratios[100], "median-ratio")
				b.ReportMetric(ratios[197], "p99-ratio")
			})
		}
	}
}

func TestDeferredMemberIsReplacedFromItsZone(t *testing.T) {
	var members []Member
	for _, id := range []string{"a1", "a2", "b1", "b2", "c1", "c2"} {
		members = append(members, Member{ID: id, Zone: id[:1]})
	}
	for slot := range timeline.Slot(100) {
		ranked := DeferWithinZones(Rank(members, "host", slot), func(member Member) bool { return member.ID == "c1" })
		if CountZones(ListHolders(ranked)) != CopyCount || ranked[len(members)-1].ID != "c1" {
			t.Fatalf("slot %d: ranking %v, expected one holder in each zone and c1 last", slot, ranked)
		}
	}
}
