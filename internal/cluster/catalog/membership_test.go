package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/cluster/api"
)

func TestVotersConvergeToTheRoster(t *testing.T) {
	for _, test := range []struct{ roster, zones, voters, down, draining, expected string }{
		{roster: "ab", voters: "a", expected: "ab"},
		{roster: "abcd", voters: "a", expected: "abc"},
		{roster: "abcdefg", voters: "a", expected: "abcde"},
		{roster: "abd", voters: "abc", expected: "abd"},
		{roster: "abc", voters: "abc", down: "c", expected: "abc"},
		{roster: "abcd", voters: "abc", down: "b", expected: "acd"},
		{roster: "abcde", voters: "abcde", draining: "e", expected: "bcd"},
		{roster: "abcde", voters: "abcde", down: "de", draining: "a", expected: "bce"},
		{roster: "abcd", zones: "xxyz", voters: "abc", expected: "bcd"},
		{roster: "abcde", zones: "xxxyz", voters: "a", expected: "ade"},
		{roster: "abcdefg", zones: "xxxyyyz", voters: "abcde", expected: "bcdeg"},
	} {
		state := &State{
			Roster: api.Roster{Members: makeMembers(test.roster)}, Draining: strings.Split(test.draining, ""),
		}
		for i, zone := range test.zones {
			state.Roster.Members[i].Zone = string(zone)
		}
		getDowntime := func(id string) time.Duration {
			return time.Duration(strings.Count(test.down, id)) * time.Minute
		}
		var servers []raft.Server
		applyChange := func(change serverChange) {
			server := raft.Server{
				Suffrage: raft.Nonvoter, ID: raft.ServerID(change.member.ID),
				Address: raft.ServerAddress(change.member.Address),
			}
			servers = slices.DeleteFunc(servers, func(other raft.Server) bool { return other.ID == server.ID })
			if change.action == promoteVoter {
				server.Suffrage = raft.Voter
			}
			if change.action != removeServer {
				servers = append(servers, server)
			}
		}
		for _, voter := range makeMembers(test.voters) {
			applyChange(serverChange{promoteVoter, voter})
		}
		for step := 0; ; step++ {
			change, found := planChange(state, servers, getDowntime, func(api.Member) bool { return true })
			if !found {
				break
			} else if step == 30 {
				t.Fatalf("%+v does not converge", test)
			}
			applyChange(change)
			upCount, voterCount := 0, 0
			for _, server := range servers {
				if server.Suffrage == raft.Voter {
					upCount, voterCount = upCount+1-strings.Count(test.down, string(server.ID)), voterCount+1
				}
			}
			if 2*upCount <= voterCount {
				t.Fatalf("%+v: %v has no majority that is up", test, servers)
			}
		}
		var voters []string
		for _, server := range servers {
			if server.Suffrage == raft.Voter {
				voters = append(voters, string(server.ID))
			}
		}
		slices.Sort(voters)
		if strings.Join(voters, "") != test.expected || len(servers) != len(test.roster) {
			t.Errorf("%+v: servers = %v", test, servers)
		}
	}
}

func TestMemberAtTheAddressOfARemovedOneWaitsForThatRemoval(t *testing.T) {
	state := &State{Roster: api.Roster{Members: []api.Member{{ID: "a", Address: "a"}, {ID: "b", Address: "c"}}}}
	servers := []raft.Server{{ID: "a", Address: "a"}, {ID: "b", Address: "b"}, {ID: "c", Address: "c"}}
	change, _ := planChange(state, servers, func(string) time.Duration { return 0 }, nil)
	if change.action != removeServer || change.member.ID != "c" {
		t.Errorf("change %+v, expected the removal of c", change)
	}
}

func TestMembersThatAreDownTogetherStayInTheRoster(t *testing.T) {
	state := &State{Roster: api.Roster{Members: makeMembers("abcd")}}
	var servers []raft.Server
	for _, member := range state.Roster.Members {
		servers = append(servers, raft.Server{ID: raft.ServerID(member.ID), Address: raft.ServerAddress(member.Address)})
	}
	servers[3].Suffrage = raft.Nonvoter
	for down, expected := range map[string]bool{"d": true, "cd": false} {
		getDowntime := func(id string) time.Duration { return time.Duration(strings.Count(down, id)) * time.Hour }
		if change, _ := planChange(state, servers, getDowntime, nil); (change.action == expireMember) != expected {
			t.Errorf("with %s down the change is %+v", down, change)
		}
	}
}

func TestSpareIsPromotedBeforeTwoDrainingVotersAreDemoted(t *testing.T) {
	members := makeMembers("abcd")
	state := &State{Roster: api.Roster{Members: members}, Draining: []string{"a", "b"}}
	for hasCaughtUp, expected := range map[bool]serverChange{true: {promoteVoter, members[3]}, false: {demoteVoter, members[0]}} {
		change, _ := planVoterChange(state, members[:3], members[3:], func(string) time.Duration { return 0 }, func(api.Member) bool { return hasCaughtUp })
		if change != expected {
			t.Errorf("with hasCaughtUp %t the change is %+v, expected %+v", hasCaughtUp, change, expected)
		}
	}
}
