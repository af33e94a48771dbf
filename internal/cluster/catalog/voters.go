package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

const (
	// voterReplacementDelay is the downtime after which a live non-voter takes a voter's role.
	voterReplacementDelay = 5 * time.Second
	// memberRemovalDelay is the downtime after which a member leaves the roster. It may join again.
	memberRemovalDelay = 30 * time.Minute
	// announcingVoterCount is the number of voters at which a Command.Promote precedes a promotion. One of two voters could otherwise
	// commit entries with the third, of whose vote the other does not know.
	announcingVoterCount = 2
)

// countTargetVoters returns 3 where five voters would have their majority in one zone, and three would not.
func countTargetVoters(members []api.Member) int {
	spreadCount := 0 // of the members among the first two of their zone
	for index, member := range members {
		if countInZone(members[:index], member) < 2 {
			spreadCount++
		}
	}
	if len(members) < 5 || spreadCount < 5 && placement.CountZones(members) >= 3 {
		return min(len(members), 3)
	}
	return 5
}

// reconcileServers, on the leader, changes Raft's configuration until it matches the roster.
func (c *Catalog) reconcileServers(ctx context.Context) {
	for c.IsLeader() && c.GetState().Index == c.log.getLastPosition().Index {
		change, found := planChange(c.GetState(), c.listServers(), c.getVoteDowntime, func(member api.Member) bool {
			index := c.GetState().Index
			result, err := c.probeReplica(ctx, member, "")
			return err == nil && result.Floor != nil && result.Position.Index >= index &&
				c.log.getPosition(result.Position.Index) == result.Position
		})
		if !found {
			return
		}
		if err := c.executeChange(ctx, change); err != nil {
			c.config.Logger.Warn("cannot change the catalog's servers", "action", change.action, "error", err)
			return
		}
		c.config.Logger.Info("changed the catalog's servers", "action", change.action, "id", change.member.ID,
			"address", change.member.Address)
	}
}

type serverAction string

const (
	addNonvoter  serverAction = "add"
	promoteVoter serverAction = "promote"
	demoteVoter  serverAction = "demote"
	removeServer serverAction = "remove"
	expireMember serverAction = "expire"
)

type serverChange struct {
	action serverAction
	member api.Member
}

// planChange returns the next step from servers towards the roster of state.
func planChange(state *State, servers []raft.Server, getDowntime func(id string) time.Duration,
	hasCaughtUp func(api.Member) bool) (serverChange, bool) {
	var voters, nonvoters []api.Member
	remove := func(server raft.Server) (serverChange, bool) {
		return serverChange{removeServer, api.Member{ID: string(server.ID), Address: string(server.Address)}}, true
	}
	for _, server := range servers {
		if _, found := state.FindMember(string(server.ID)); !found {
			return remove(server)
		}
	}
	var blocking []raft.Server // Raft refuses a configuration with one address twice
	for _, server := range servers {
		member, _ := state.FindMember(string(server.ID))
		index := slices.IndexFunc(servers, func(other raft.Server) bool { return string(other.Address) == member.Address })
		switch {
		case index < 0:
			return serverChange{addNonvoter, member}, true // updates the address; a voter stays a voter
		case servers[index].ID != server.ID:
			blocking = append(blocking, servers[index])
		case server.Suffrage == raft.Voter:
			voters = append(voters, member)
		default:
			nonvoters = append(nonvoters, member)
		}
	}
	if len(blocking) > 0 { // members have exchanged their addresses, so one is removed and added again
		return remove(blocking[0])
	}
	for _, member := range state.ListReplicas() {
		switch {
		case slices.Contains(voters, member):
		case !slices.Contains(nonvoters, member):
			return serverChange{addNonvoter, member}, true
		// Two members on one side of a partition still acknowledge uploads, so a takeover must wait for them.
		// A tiebreaker stays, since its removal would change what an acknowledgement requires.
		case getDowntime(member.ID) > memberRemovalDelay && !member.IsTiebreaker && !slices.ContainsFunc(state.Roster.Members,
			func(other api.Member) bool { return other != member && getDowntime(other.ID) > 0 }):
			return serverChange{expireMember, member}, true
		}
	}
	return planVoterChange(state, voters, nonvoters, getDowntime, hasCaughtUp)
}

// planVoterChange spreads the voters over the zones. Without a tiebreaker, it promotes before it demotes, and any member may replace
// a voter that is down.
func planVoterChange(state *State, voters, nonvoters []api.Member, getDowntime func(id string) time.Duration,
	hasCaughtUp func(api.Member) bool) (serverChange, bool) {
	// A leader has a majority, so these downtimes are out of date: Raft can reconnect before the heartbeats do.
	if len(removeMatches(voters, func(voter api.Member) bool { return getDowntime(voter.ID) > 0 })) < countMajority(voters) {
		return serverChange{}, false
	}
	candidates := listVoteCandidates(state, voters, getDowntime)
	if hasZoneVotes(candidates) {
		return planZoneVotes(state, candidates, voters, getDowntime, hasCaughtUp)
	}
	isLeaving := func(member api.Member) bool {
		return state.IsDraining(member.ID) || getDowntime(member.ID) > voterReplacementDelay
	}
	remaining := removeMatches(voters, isLeaving)
	targetCount := countTargetVoters(candidates)
	zoneSizes := map[string]int{}
	for _, voter := range remaining {
		if voter.Zone != "" {
			zoneSizes[voter.Zone]++
		}
	}
	compareZoneSizes := func(a, b api.Member) int { return cmp.Compare(zoneSizes[a.Zone], zoneSizes[b.Zone]) }
	// Raft uses a configuration as soon as it is appended, so each must have a majority that is up.
	demote := func(preferred api.Member) (serverChange, bool) {
		others := removeMatches(voters, hasID(preferred.ID))
		down := removeMatches(others, func(voter api.Member) bool { return getDowntime(voter.ID) == 0 })
		if len(others)-len(down) >= countMajority(others) {
			return serverChange{demoteVoter, preferred}, true
		}
		if index := slices.IndexFunc(down, isLeaving); index >= 0 {
			return serverChange{demoteVoter, down[index]}, true
		}
		return serverChange{}, false
	}
	canVote := func(candidate api.Member) bool {
		return !state.IsDraining(candidate.ID) && getDowntime(candidate.ID) == 0 && hasCaughtUp(candidate)
	}
	if len(voters) > targetCount && (len(remaining) >= targetCount || !slices.ContainsFunc(nonvoters, canVote)) {
		if index := slices.IndexFunc(voters, isLeaving); index >= 0 {
			return demote(voters[index])
		}
		return demote(slices.MaxFunc(voters, compareZoneSizes))
	}
	slices.SortStableFunc(nonvoters, compareZoneSizes)
	for _, candidate := range nonvoters {
		improvesSpread := zoneSizes[candidate.Zone]+1 < zoneSizes[slices.MaxFunc(voters, compareZoneSizes).Zone]
		if (len(remaining) < targetCount || improvesSpread) && canVote(candidate) {
			return serverChange{promoteVoter, candidate}, true
		}
	}
	if index := slices.IndexFunc(voters, func(voter api.Member) bool { return state.IsDraining(voter.ID) }); index >= 0 {
		return demote(voters[index]) // it cannot leave with its vote
	}
	return serverChange{}, false
}

func (c *Catalog) executeChange(ctx context.Context, change serverChange) error {
	node := c.raft.Load()
	if node == nil { // replaceLog has stopped Raft since the change was planned
		return errNoLeader
	}
	id := raft.ServerID(change.member.ID)
	address := raft.ServerAddress(change.member.Address)
	switch change.action {
	case addNonvoter:
		c.transport.pendingServer.Store(&raft.Server{ID: id, Address: address})
		defer c.transport.pendingServer.Store(nil)
		return waitForFuture(ctx, node.AddNonvoter(id, address, 0, rpcTimeout))
	case promoteVoter:
		if len(c.listVoters()) == announcingVoterCount && c.GetState().HasProtocol6() {
			if _, err := c.submitCommand(ctx, Command{Promote: &change.member}, false); err != nil {
				return err
			}
		}
		return waitForFuture(ctx, node.AddVoter(id, address, 0, rpcTimeout))
	case demoteVoter:
		return waitForFuture(ctx, node.DemoteVoter(id, 0, rpcTimeout))
	case removeServer:
		return waitForFuture(ctx, node.RemoveServer(id, 0, rpcTimeout))
	}
	_, err := c.submitCommand(ctx, Command{Remove: change.member.ID}, false)
	return err
}
