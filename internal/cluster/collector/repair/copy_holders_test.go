package repair

import (
	"fmt"
	"slices"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

// For two centres of up to three collectors, every set of holders, and every disk that is spare, in its reserve or full.
func TestCopiesAreRestoredInTheOrderOfTheirRank(t *testing.T) {
	for _, zones := range []string{"ns", "nns", "nnss", "nnnss", "nnnsss"} {
		var members []api.Member
		var order []int
		diskStateCount := 1
		for index, zone := range zones {
			members, order = append(members, api.Member{ID: fmt.Sprint(index), Zone: string(zone)}), append(order, index)
			diskStateCount *= 3
		}
		goal := copyGoal{members: members, zoneCandidates: members, copyCount: min(len(members), placement.CopyCount), zoneCount: 2}
		for diskStates := range diskStateCount {
			var targets copyTargets
			for remaining := diskStates; len(targets.takesWrites) < len(members); remaining /= 3 {
				targets.takesWrites, targets.hasSpareSpace = append(targets.takesWrites, remaining%3 > 0), append(targets.hasSpareSpace, remaining%3 > 1)
			}
			for mask := 1; mask < 1<<len(members); mask++ {
				for _, targets.defersThirdCopies = range []bool{false, true} {
					checkPlan(t, goal, slices.DeleteFunc(slices.Clone(order), func(index int) bool { return mask>>index&1 == 0 }), order, targets)
				}
			}
		}
	}
}

func checkPlan(t *testing.T, goal copyGoal, initial, order []int, targets copyTargets) {
	holders := slices.Clone(initial)
	fail := func(problem string) {
		t.Fatalf("members %v, targets %+v, holders %v and then %v: %s", goal.members, targets, initial, holders, problem)
	}
	canAddZone := func() bool {
		return slices.ContainsFunc(order, func(index int) bool { return targets.takesWrites[index] && goal.addsZone(holders, index) })
	}
	for {
		index, found := goal.chooseTarget(holders, order, targets)
		if !found {
			break
		}
		switch isThirdCopy := !goal.addsZone(holders, index) && len(holders) >= 2; {
		case !targets.takesWrites[index] || slices.Contains(holders, index):
			fail("the target cannot take the copy")
		case canAddZone() && !goal.addsZone(holders, index):
			fail("another copy precedes that for the second zone")
		case isThirdCopy && (targets.defersThirdCopies || !targets.hasSpareSpace[index] || len(holders) > 2):
			fail("a third copy takes space that it must leave")
		}
		holders = append(holders, index)
	}
	if canAddZone() {
		fail("a zone that takes writes has no copy")
	}
	isInOneZone := slices.ContainsFunc(order, func(index int) bool { return goal.addsZone(holders, index) })
	if isInOneZone && goal.measureShortage(holders) < lacksCopy {
		fail("a zone without a copy is not reported")
	}
}
