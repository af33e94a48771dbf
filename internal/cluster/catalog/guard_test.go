package catalog

import (
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"kilntrace/internal/cluster/api"
)

// makeMembers returns one member per letter, whose id and address are that letter.
func makeMembers(letters string) (members []api.Member) {
	for _, letter := range letters {
		members = append(members, api.Member{ID: string(letter), Address: string(letter)})
	}
	return members
}

func TestFloorRequiresIntersectingEveryMajority(t *testing.T) {
	for _, test := range []struct {
		voters, responding, replaced string // this replica is a
		expectFloor                  bool
	}{
		{"abc", "b", "", false},
		{"abc", "bc", "", true},
		{"abc", "b", "c", true},
		{"abc", "bd", "", false},
		{"ab", "b", "", true},
		{"abcde", "bc", "", false},
		{"abcde", "bc", "d", false},
		{"abcde", "bcd", "", true},
		{"a", "", "", false},
		{"", "", "bcde", false},
	} {
		own := probeResult{NodeID: "a", Term: 1, Position: logPosition{1, 5}, Voters: makeMembers(test.voters)}
		results := map[string]probeResult{}
		for _, member := range makeMembers(test.responding) {
			results[member.Address] = probeResult{
				NodeID: member.ID, Term: 3, Position: logPosition{2, 9}, Voters: own.Voters,
			}
		}
		for _, member := range makeMembers(test.replaced) {
			results[member.Address] = probeResult{NodeID: "new"}
		}
		floor, _ := compareLogs(own, results, []string{"b", "c", "d", "e"})
		if (floor != nil) != test.expectFloor || floor != nil && *floor != (voteFloor{3, logPosition{2, 9}}) {
			t.Errorf("%+v: floor = %+v", test, floor)
		}
	}
}

func TestFloorRefusesOldTermsAndShortLogs(t *testing.T) {
	floor := &voteFloor{3, logPosition{2, 9}}
	for request, expected := range map[*raft.RequestVoteRequest]bool{
		{Term: 3, LastLogTerm: 2, LastLogIndex: 9}:  false,
		{Term: 4, LastLogTerm: 2, LastLogIndex: 8}:  false,
		{Term: 4, LastLogTerm: 1, LastLogIndex: 20}: false,
		{Term: 4, LastLogTerm: 2, LastLogIndex: 9}:  true,
	} {
		if floor.permitsVote(request) != expected {
			t.Errorf("permits(%+v) = %t", request, !expected)
		}
	}
}

// The responders may have a configuration that was never committed, or lack one that was.
func TestFloorIntersectsEveryMajorityOfTheAdjacentConfigurations(t *testing.T) {
	all := makeMembers("abcdefg") // this replica is a
	selectMembers := func(mask int) []api.Member {
		return removeMatches(all, func(member api.Member) bool { return mask>>slices.Index(all, member)&1 == 0 })
	}
	for voterMask := 2; voterMask < 1<<len(all); voterMask++ {
		for responderMask := 0; responderMask < 1<<len(all); responderMask += 2 {
			for index, changed := range all {
				own, adjacent := probeResult{NodeID: "a", Voters: selectMembers(voterMask)}, selectMembers(voterMask^1<<index)
				unheard := selectMembers((voterMask ^ 1<<index) &^ responderMask)
				if len(adjacent) < 2 || len(unheard) < countMajority(adjacent) {
					continue
				}
				results := map[string]probeResult{}
				for _, member := range selectMembers(responderMask) {
					result := probeResult{NodeID: member.ID, Voters: own.Voters}
					if len(own.Voters) == announcingVoterCount && len(adjacent) > len(own.Voters) && slices.Contains(own.Voters, member) {
						result.Promoted = &changed
					}
					results[member.Address] = result
				}
				if floor, _ := compareLogs(own, results, nil); floor != nil {
					t.Fatalf("the responders %v give a floor under the voters %v, although %v are a majority of %v",
						selectMembers(responderMask), own.Voters, unheard, adjacent)
				}
			}
		}
	}
}
