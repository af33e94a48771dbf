package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

const (
	// voterReplacementDelay is the downtime after which a live non-voter takes a voter's role.
	voterReplacementDelay = 5 * time.Second
	// memberRemovalDelay is the downtime after which a member leaves the roster. It may join again.
	memberRemovalDelay = 30 * time.Minute
)

// ErrRetired is returned by Run once the collector has been decommissioned.
var ErrRetired = errors.New("this collector was decommissioned")

// HasJoined reports whether this collector has been a member with its final voting role since it started.
func (c *Catalog) HasJoined() bool { return c.joined.Load() }

// IsCurrent reports whether the replica has joined, and a majority of voters confirmed it at the last periodic check.
func (c *Catalog) IsCurrent() bool { return c.joined.Load() && !c.isStale.Load() }

// maintainMembership keeps this collector in the roster, with its current address and zone.
func (c *Catalog) maintainMembership(ctx context.Context) error {
	warnAt := time.Now().Add(3 * time.Second)
	for interval := time.Duration(0); wait.Sleep(ctx, interval); {
		interval = retryInterval
		state := c.GetState()
		err := errNoLeader
		if state.Index > 0 {
			syncCtx, cancel := context.WithTimeout(ctx, probeTimeout)
			state, err = c.Sync(syncCtx)
			cancel()
			c.isStale.Store(err != nil)
		}
		if err == nil && slices.Contains(state.Roster.Members, c.self) {
			if c.joined.Load() || c.hasFinalRole(state) {
				c.joined.Store(true)
				interval = 2 * time.Second
			}
			continue
		}
		switch err := c.requestJoin(ctx); {
		case api.GetStatusCode(err) == http.StatusGone:
			return ErrRetired
		case api.IsPermanent(err) && c.GetState().Index == 0:
			return err
		case err != nil && time.Now().After(warnAt):
			warnAt = time.Now().Add(time.Minute)
			c.config.Logger.Warn("cannot confirm membership", "error", err)
		}
	}
	return nil
}

// hasFinalRole reports whether the leader has no promotion or removal left to do for this collector.
// Until then, the cluster may tolerate fewer failures than its size suggests.
func (c *Catalog) hasFinalRole(state *State) bool {
	voters := c.listVoters()
	for _, voter := range voters {
		if _, found := state.FindMember(voter.ID); !found {
			return false
		}
	}
	return len(voters) >= countTargetVoters(state) || c.IsVoter(c.self.ID) || state.IsDraining(c.self.ID)
}

func (c *Catalog) requestJoin(ctx context.Context) error {
	command := Command{ClusterID: c.GetState().ClusterID, Join: &c.self}
	if c.IsLeader() {
		_, err := c.submitCommand(ctx, command, false)
		return err
	}
	contacts := c.listContacts()
	if command.ClusterID == "" {
		var err error
		if command.ClusterID, err = c.chooseCluster(ctx, contacts); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	err := errNoLeader
	for result := range hedge.Run(ctx, contacts, 1, rpcTimeout/8, func(contact api.Member) (any, error) {
		return nil, c.config.Client.ForMember(contact).CallJSON(ctx, http.MethodPost, proposePath, command, nil)
	}) {
		if err = result.Err; err == nil || api.IsPermanent(err) || api.GetStatusCode(err) == http.StatusGone {
			break
		}
	}
	return err
}

// chooseCluster returns the id of the cluster to which most contacts belong. One with a new disk may have been started with
// --bootstrap by mistake.
func (c *Catalog) chooseCluster(ctx context.Context, contacts []api.Member) (string, error) {
	counts, failure := map[string]int{}, errNoLeader
	for result := range hedge.RunAll(ctx, contacts,
		func(contact api.Member) (probeResult, error) { return c.probeReplica(ctx, contact, "") }) {
		if id := result.Value.ClusterID; result.Err == nil && id != "" {
			if counts[id]++; 2*counts[id] > len(contacts) {
				break
			}
		} else if result.Err != nil && !api.IsPermanent(failure) {
			failure = result.Err
		}
	}
	id, isUnique := api.FindPlurality(counts)
	switch {
	case len(counts) == 0:
		return "", failure
	case !isUnique:
		return "", fmt.Errorf("the addresses of --join belong to different clusters: %v", slices.Sorted(maps.Keys(counts)))
	}
	return id, nil
}

func countTargetVoters(state *State) int {
	if count := len(state.ListStorageMembers()); count < 5 {
		return min(count, 3)
	}
	return 5
}

// reconcileServers, on the leader, changes Raft's configuration until it matches the roster.
func (c *Catalog) reconcileServers(ctx context.Context) {
	for c.IsLeader() && c.GetState().Index == c.log.getLastPosition().Index {
		change, found := planChange(c.GetState(), c.listServers(), c.config.GetDowntime, func(member api.Member) bool {
			index := c.GetState().Index
			result, err := c.probeReplica(ctx, member, "")
			return err == nil && result.Floor != nil && result.Position.Index >= index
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
	for _, server := range servers {
		switch member, found := state.FindMember(string(server.ID)); {
		case !found:
			return serverChange{removeServer, api.Member{ID: string(server.ID), Address: string(server.Address)}}, true
		case member.Address != string(server.Address):
			return serverChange{addNonvoter, member}, true // updates the address; a voter stays a voter
		case server.Suffrage == raft.Voter:
			voters = append(voters, member)
		default:
			nonvoters = append(nonvoters, member)
		}
	}
	for _, member := range state.Roster.Members {
		switch {
		case slices.Contains(voters, member):
		case !slices.Contains(nonvoters, member):
			return serverChange{addNonvoter, member}, true
		// Two members that are cut off together go on acknowledging uploads, so a takeover must wait for them.
		case getDowntime(member.ID) > memberRemovalDelay && !slices.ContainsFunc(state.Roster.Members,
			func(other api.Member) bool { return other != member && getDowntime(other.ID) > 0 }):
			return serverChange{expireMember, member}, true
		}
	}
	return planVoterChange(state, voters, nonvoters, getDowntime, hasCaughtUp)
}

// planVoterChange promotes before it demotes, and spreads the voters over the zones.
func planVoterChange(state *State, voters, nonvoters []api.Member, getDowntime func(id string) time.Duration,
	hasCaughtUp func(api.Member) bool) (serverChange, bool) {
	isLeaving := func(member api.Member) bool {
		return state.IsDraining(member.ID) || getDowntime(member.ID) > voterReplacementDelay
	}
	remaining := removeMatches(voters, isLeaving)
	targetCount := countTargetVoters(state)
	zoneSizes := map[string]int{}
	for _, voter := range remaining {
		if voter.Zone != "" {
			zoneSizes[voter.Zone]++
		}
	}
	compareZoneSizes := func(a, b api.Member) int { return cmp.Compare(zoneSizes[a.Zone], zoneSizes[b.Zone]) }
	if len(voters) > targetCount {
		if index := slices.IndexFunc(voters, isLeaving); index >= 0 {
			return serverChange{demoteVoter, voters[index]}, true
		}
		return serverChange{demoteVoter, slices.MaxFunc(voters, compareZoneSizes)}, true
	}
	slices.SortStableFunc(nonvoters, compareZoneSizes)
	for _, candidate := range nonvoters {
		improvesSpread := zoneSizes[candidate.Zone]+1 < zoneSizes[slices.MaxFunc(voters, compareZoneSizes).Zone]
		if (len(remaining) < targetCount || improvesSpread) && !state.IsDraining(candidate.ID) &&
			getDowntime(candidate.ID) == 0 && hasCaughtUp(candidate) {
			return serverChange{promoteVoter, candidate}, true
		}
	}
	return serverChange{}, false
}

func (c *Catalog) executeChange(ctx context.Context, change serverChange) error {
	node := c.raft.Load()
	id := raft.ServerID(change.member.ID)
	address := raft.ServerAddress(change.member.Address)
	switch change.action {
	case addNonvoter:
		return waitForFuture(ctx, node.AddNonvoter(id, address, 0, rpcTimeout))
	case promoteVoter:
		return waitForFuture(ctx, node.AddVoter(id, address, 0, rpcTimeout))
	case demoteVoter:
		return waitForFuture(ctx, node.DemoteVoter(id, 0, rpcTimeout))
	case removeServer:
		return waitForFuture(ctx, node.RemoveServer(id, 0, rpcTimeout))
	}
	_, err := c.submitCommand(ctx, Command{Remove: change.member.ID}, false)
	return err
}
