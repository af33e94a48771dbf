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
		{roster: "abcd", zones: "xxyz", voters: "abc", expected: "bcd"},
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
