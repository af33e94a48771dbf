package catalog

import (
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
