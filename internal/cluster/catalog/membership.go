package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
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
	candidates := listVoteCandidates(state, voters, c.config.GetDowntime)
	targetCount := countTargetVoters(candidates)
	if len(state.Tiebreakers) > 0 { // selectVoters waits for no member that is down, and a collector for no tiebreaker that lags
		targetCount = min(targetCount, countTargetVoters(removeMatches(candidates, func(member api.Member) bool {
			return member != c.self && !c.IsVoter(member.ID) && (member.IsTiebreaker || c.config.GetDowntime(member.ID) > 0)
		})))
	}
	return len(voters) >= targetCount || c.IsVoter(c.self.ID) || state.IsDraining(c.self.ID)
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
