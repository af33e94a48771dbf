package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

// voteLayout is two centres and a tiebreaker, which is the last of members.
type voteLayout struct {
	members, voters, down, draining []api.Member
}

func selectByMask(members []api.Member, mask int) (selected []api.Member) {
	for index, member := range members {
		if mask>>index&1 == 1 {
			selected = append(selected, member)
		}
	}
	return selected
}

// forEachLayout visits every set of voters with a majority that is up, for every set of members that are down, and up to one
// draining collector.
func forEachLayout(visit func(voteLayout)) {
	for _, zones := range []string{"ns", "nns", "nnss", "nnns", "nnnss", "nnnsss", "nnnnss"} {
		members := makeMembers("abcdefg"[:len(zones)+1])
		for index, zone := range zones {
			members[index].Zone = string(zone)
		}
		members[len(zones)].IsTiebreaker = true
		for voterMask := 1; voterMask < 1<<len(members); voterMask++ {
			for downMask := range 1 << len(members) {
				layout := voteLayout{members: members, voters: selectByMask(members, voterMask), down: selectByMask(members, downMask)}
				if !layout.survives("") {
					continue
				}
				visit(layout)
				for _, zone := range []string{"n", "s"} {
					if collectors := selectZone(members, zone); len(collectors) > 1 {
						layout.draining = collectors[:1]
						visit(layout)
					}
				}
			}
		}
	}
}

func selectZone(members []api.Member, zone string) []api.Member {
	return removeMatches(members, func(member api.Member) bool { return member.Zone != zone })
}

// survives reports whether a majority of voters is up after the loss of lostZone, unless that is "".
func (l voteLayout) survives(lostZone string) bool {
	return len(removeMatches(l.voters, func(voter api.Member) bool {
		return slices.Contains(l.down, voter) || lostZone != "" && voter.Zone == lostZone
	})) >= countMajority(l.voters)
}

func (l voteLayout) hasMajority(zone string) bool {
	return len(selectZone(l.voters, zone)) >= countMajority(l.voters)
}

func (l voteLayout) String() string {
	return fmt.Sprintf("members %v, voters %v, down %v, draining %v", l.members, l.voters, l.down, l.draining)
}

// applyChanges returns the layout after each planned change, beginning with l.
func (l voteLayout) applyChanges(t *testing.T) (history []voteLayout) {
	last := len(l.members) - 1
	state := &State{Roster: api.Roster{Members: l.members[:last]}, Tiebreakers: l.members[last:]}
	for _, member := range l.draining {
		state.Draining = append(state.Draining, member.ID)
	}
	getDowntime := func(id string) time.Duration {
		if slices.ContainsFunc(l.down, hasID(id)) {
			return time.Minute
		}
		return 0
	}
	for len(history) < 20 {
		history = append(history, l)
		nonvoters := removeMatches(l.members, func(member api.Member) bool { return slices.Contains(l.voters, member) })
		change, found := planVoterChange(state, l.voters, nonvoters, getDowntime, func(api.Member) bool { return true })
		if !found {
			return history
		} else if l.voters = removeMatches(l.voters, hasID(change.member.ID)); change.action == promoteVoter {
			l.voters = append(l.voters, change.member)
		}
		if !l.survives("") {
			t.Fatalf("%v: the voters %v have no majority that is up", history[0], l.voters)
		}
	}
	t.Fatalf("%v does not converge", history[0])
	return nil
}

func TestNoCentreGainsOrKeepsAMajorityWhileTheTiebreakerIsUp(t *testing.T) {
	t.Parallel()
	forEachLayout(func(layout voteLayout) {
		if slices.Contains(layout.down, layout.members[len(layout.members)-1]) {
			return
		}
		history := layout.applyChanges(t)
		final := history[len(history)-1]
		remainingUp := removeMatches(layout.members, func(member api.Member) bool {
			return slices.Contains(layout.down, member) || slices.Contains(layout.draining, member)
		})
		if !slices.ContainsFunc(remainingUp, func(member api.Member) bool { return !member.IsTiebreaker }) {
			return // no set of remaining members has a majority that is up
		}
		for zone, otherZone := range map[string]string{"n": "s", "s": "n"} {
			for index, next := range history[1:] {
				if next.hasMajority(zone) && !history[index].hasMajority(zone) {
					t.Fatalf("%v: the voters %v give zone %s a majority", layout, next.voters, zone)
				}
			}
			if len(selectZone(final.voters, zone)) != len(final.voters)/2 || len(final.voters)%2 == 0 {
				t.Fatalf("%v: the final voters are %v, expected as many in each centre, and the tiebreaker", layout, final.voters)
			}
			otherUpCount := len(selectZone(remainingUp, otherZone))
			if !final.survives(zone) && (otherUpCount >= 2 || otherUpCount == 1 && len(final.voters) == 3) {
				t.Fatalf("%v: the final voters %v do not survive the loss of zone %s", layout, final.voters, zone)
			}
		}
		if slices.ContainsFunc(final.voters, func(voter api.Member) bool { return slices.Contains(layout.draining, voter) }) {
			t.Fatalf("%v: the final voters %v include the draining collector", layout, final.voters)
		}
	})
}

// From five voters in the documented layout, a failure alone causes no change after which the loss of a centre is newly fatal.
func TestReplacementOfAVoterNeverEndsTheToleranceOfALoss(t *testing.T) {
	t.Parallel()
	forEachLayout(func(layout voteLayout) {
		if len(layout.voters) != 5 || len(selectZone(layout.voters, "n")) != 2 || len(selectZone(layout.voters, "s")) != 2 ||
			len(layout.draining) > 0 || slices.Contains(layout.down, layout.voters[4]) {
			return
		}
		for _, next := range layout.applyChanges(t) {
			for _, zone := range []string{"n", "s"} {
				if layout.survives(zone) && !next.survives(zone) {
					t.Fatalf("%v: the voters %v do not survive the loss of zone %s", layout, next.voters, zone)
				}
			}
		}
	})
}

func TestOneCentreHasTheMajorityAfterTheLossOfTheTiebreaker(t *testing.T) {
	t.Parallel()
	forEachLayout(func(layout voteLayout) {
		if len(layout.down) != 1 || !layout.down[0].IsTiebreaker || len(layout.members)-len(layout.draining) < 4 {
			return
		}
		history := layout.applyChanges(t)
		if final := history[len(history)-1]; !final.survives("n") && !final.survives("s") {
			t.Fatalf("%v: neither centre has a majority of the final voters %v", layout, final.voters)
		}
	})
}

// Raft reconnects before the heartbeats, so a leader can count a voter as down although it leads with its vote.
func TestNoVoteMovesWhileTheLeaderCountsNoMajorityAsUp(t *testing.T) {
	members := makeMembers("abcde")
	for index, zone := range "nnss" {
		members[index].Zone = string(zone)
	}
	members[4].IsTiebreaker = true
	if history := (voteLayout{members: members, voters: members, down: members[2:]}).applyChanges(t); len(history) > 1 {
		t.Errorf("the voters have become %v, expected no change", history[len(history)-1].voters)
	}
}
