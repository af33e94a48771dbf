package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestOwnerHoldsACopyAndEarlierRankingsStillFindOne(t *testing.T) {
	for _, zoneCount := range []int{0, 3} {
		members := makeMembers(9)
		for i := 0; i < len(members) && zoneCount > 0; i++ {
			members[i].Zone = strconv.Itoa(i % zoneCount)
		}
		owner := Assignment{CollectorID: members[4].ID, Since: 100 * timeline.SlotLength}
		for slot := range timeline.Slot(300) {
			plain := RankByHash(members, nil, 7, slot)
			ranked := RankHolders(members, nil, 7, slot, owner)
			zones, sharedCount := map[string]bool{}, 0
			for _, holder := range ListHolders(ranked) {
				zones[holder.Zone] = true
				if slices.Contains(ListHolders(plain), holder) {
					sharedCount++
				}
			}
			isPermutation := !slices.ContainsFunc(members, func(member Member) bool {
				return !slices.Contains(ranked, member)
			})
			if slot < 100 && !slices.Equal(ranked, plain) || slot >= 100 && ranked[0] != members[4] ||
				sharedCount < CopyCount-1 || len(zones) < zoneCount || !isPermutation {
				t.Fatalf("%d zones, slot %d: ranking %v; without the owner %v", zoneCount, slot, ranked, plain)
			}
		}
	}
}

// makeZipfLoads returns loads that fall with the 0.7th power of their rank.
func makeZipfLoads(hostCount int) map[string]float64 {
	loads := map[string]float64{}
	for i := range hostCount {
		loads[fmt.Sprint("host-", i)] = 1000 / math.Pow(float64(i+1), 0.7)
	}
	return loads
}

// measureOwnerImbalance returns the load of the busiest member over the mean, and the owners as assignments.
func measureOwnerImbalance(members []Member, loads map[string]float64,
	owners map[string]string) (float64, map[string]Assignment) {
	totals := map[string]float64{}
	sum := 0.0
	assignments := map[string]Assignment{}
	for host, owner := range owners {
		totals[owner] += loads[host]
		sum += loads[host]
		assignments[host] = Assignment{CollectorID: owner}
	}
	return slices.Max(slices.Collect(maps.Values(totals))) * float64(len(members)) / sum, assignments
}

func TestOwnersAreBalancedAndStable(t *testing.T) {
	for _, memberCount := range []int{3, 8, 12} {
		members := makeMembers(memberCount + 1)
		loads := makeZipfLoads(600)
		owners := BalanceOwners(members[1:], nil, loads, nil)
		imbalance, assignments := measureOwnerImbalance(members[1:], loads, owners)
		if imbalance > startImbalance || len(owners) != len(loads) {
			t.Errorf("%d members: imbalance %.2f with %d of %d hosts", memberCount, imbalance, len(owners), len(loads))
		}
		if again := BalanceOwners(members[1:], nil, loads, assignments); !maps.Equal(again, owners) {
			t.Errorf("%d members: hosts moved under unchanged loads", memberCount)
		}
		for _, changed := range [][]Member{members[2:], members} {
			moved := BalanceOwners(changed, nil, loads, assignments)
			imbalance, _ := measureOwnerImbalance(changed, loads, moved)
			maps.DeleteFunc(moved, func(host, owner string) bool { return owners[host] == owner })
			if imbalance > startImbalance || len(moved) > 2*len(loads)/memberCount {
				t.Errorf("from %d to %d members: imbalance %.2f after %d moves", memberCount, len(changed), imbalance,
					len(moved))
			}
		}
	}
}

func TestSlowOwnerKeepsAShareOfHostsThatFitsItsSpeed(t *testing.T) {
	members := makeMembers(4)
	loads := map[string]float64{}
	for i := range 1000 { // each is below 1% of an owner's load
		loads[fmt.Sprint("host-", i)] = 1
	}
	_, assignments := measureOwnerImbalance(members, loads, BalanceOwners(members, nil, loads, nil))
	owners := BalanceOwners(members, map[string]float64{members[0].ID: 1.0 / 3}, loads, assignments)
	maps.DeleteFunc(owners, func(_, owner string) bool { return owner != members[0].ID })
	if expected := len(loads) / 10; len(owners) < expected*9/10 || len(owners) > expected*11/10 {
		t.Errorf("the member with a third of the speed owns %d hosts, expected about %d", len(owners), expected)
	}
}

func TestOwnerOfAnExpensiveHostKeepsItAndShedsOthers(t *testing.T) {
	const hotHost, hotCostFactor = "host-0", 8
	members := makeMembers(4)
	loads := map[string]float64{}
	for i := range 600 {
		loads[fmt.Sprint("host-", i)] = 1
	}
	loads[hotHost] = 12
	costs := maps.Clone(loads)
	costs[hotHost] *= hotCostFactor
	owners := BalanceOwners(members, nil, loads, nil)
	hotOwner := owners[hotHost]
	imbalance, assignments := measureOwnerImbalance(members, costs, owners)
	for round := range 10 {
		ownedLoads, ownedCosts, speeds := map[string]float64{}, map[string]float64{}, map[string]float64{}
		for host, owner := range owners {
			ownedLoads[owner] += loads[host]
			ownedCosts[owner] += costs[host]
		}
		for owner, load := range ownedLoads {
			speeds[owner] = load / ownedCosts[owner]
		}
		owners = BalanceOwners(members, speeds, loads, assignments)
		imbalance, assignments = measureOwnerImbalance(members, costs, owners)
		if owners[hotHost] != hotOwner {
			t.Errorf("round %d: the hot host moved from %s to %s", round, hotOwner, owners[hotHost])
			hotOwner = owners[hotHost]
		}
	}
	if imbalance > startImbalance {
		t.Errorf("the busiest member has %.2f times the mean cost, expected at most %.2f", imbalance, startImbalance)
	}
}
