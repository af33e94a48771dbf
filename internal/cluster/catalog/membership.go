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

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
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
			if (err != nil || c.addresses.hasMovedVoters()) && c.floor.Load() != nil {
				c.probeContacts(ctx, c.listContacts(), false) // finds the voters that have moved or returned
			}
		}
		if err == nil && slices.Contains(state.ListReplicas(), c.self) {
			if c.joined.Load() || c.hasFinalRole(state) {
				c.joined.Store(true)
				interval = 2 * time.Second
			}
			continue
		}
		switch err := c.requestJoin(ctx); {
		case api.GetStatusCode(err) == http.StatusGone:
			return ErrRetired
		case api.GetStatusCode(err) == http.StatusConflict:
			return &input.Error{Err: err}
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
		if err = result.Err; err == nil || api.IsPermanent(err) || api.GetStatusCode(err) == http.StatusGone ||
			api.GetStatusCode(err) == http.StatusConflict {
			break
		}
	}
	return err
}

// checkJoin, on the leader, returns why the Join of command must not be committed, if it has one.
func (c *Catalog) checkJoin(ctx context.Context, state *State, command Command) error {
	if command.Join == nil {
		return nil
	}
	if err := state.checkProtocol(command); err != nil {
		return err
	}
	// A join replaces the identity at its address, so neither a wrong address nor a delayed request may pass.
	joining := *command.Join
	result, err := c.probeReplica(ctx, api.Member{Address: joining.Address}, "")
	switch {
	case joining == c.self:
		return nil
	case err != nil:
		return api.Errorf(http.StatusServiceUnavailable, "the leader cannot connect to the joining collector: %v", err)
	case result.NodeID != joining.ID:
		return input.Errorf("collector %s responds at %s, not the joining collector %s; correct its --advertise",
			result.NodeID, joining.Address, joining.ID)
	}
	previous, _ := state.FindMember(joining.ID)
	isSilent, err := c.checkSoleProcess(ctx, previous, joining.Address, result.Incarnation)
	// A probe also fails if it is slow, or if the joining collector cancels its request. Only the failure detector shows that
	// the previous process has stopped.
	if isSilent && (ctx.Err() != nil || c.config.GetDowntime(previous.ID) == 0) {
		return api.Errorf(http.StatusServiceUnavailable, "collector %s may still be running at %s", previous.ID, previous.Address)
	}
	return err
}

// checkSoleProcess returns an error if another process than incarnation, which runs at address, responds as recorded.
// Both would vote under one id. isSilent says that the probe of the recorded address failed.
func (c *Catalog) checkSoleProcess(ctx context.Context, recorded api.Member, address, incarnation string) (isSilent bool, err error) {
	if recorded.ID == "" || recorded.Address == address {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	other, err := c.probeReplica(ctx, api.Member{Address: recorded.Address}, "")
	if err != nil || other.NodeID != recorded.ID || other.Incarnation == incarnation {
		return err != nil, nil
	}
	return false, &input.Error{Err: api.Errorf(http.StatusConflict,
		"collector %s is already running at %s, so the data directory at %s is a copy; empty it to add a collector",
		recorded.ID, recorded.Address, address)}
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

// countTargetVoters returns 3 where five voters would have their majority in one zone, and three would not.
func countTargetVoters(state *State) int {
	members := removeMatches(state.ListReplicas(), func(member api.Member) bool { return state.IsDraining(member.ID) })
	spreadCount := 0 // of the members among the first two of their zone
	for index, member := range members {
		if index-len(removeMatches(members[:index], member.SharesZone)) < 2 {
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
		change, found := planChange(c.GetState(), c.listServers(), c.config.GetDowntime, func(member api.Member) bool {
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
