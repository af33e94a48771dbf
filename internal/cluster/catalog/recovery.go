package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
)

// recoveryTermStep puts a forced configuration in a term that no former voter has reached.
const recoveryTermStep = 1000

// checkMajorityLost refuses a recovery beside a working catalog, whose later changes it would discard.
func (c *Catalog) checkMajorityLost() error {
	for address, result := range c.probeContacts(context.Background(), c.listContacts(), true) {
		if result.Confirmed != nil && result.ClusterID == c.GetState().ClusterID {
			return input.Errorf("collector %s has a working catalog majority; restart with --join instead of --recover-catalog",
				address)
		}
	}
	return nil
}

// becomeOnlyVoter commits a configuration of this collector alone. Raft must not be running.
func (c *Catalog) becomeOnlyVoter() error {
	term := c.log.getTerm() + recoveryTermStep
	lastIndex := c.log.getLastPosition().Index
	if lastIndex > 0 { // of two recoveries from one log, the later has the higher term
		term = max(term, uint64(max(0, time.Now().UnixMilli())))
	}
	configuration := raft.Configuration{
		Servers: []raft.Server{{ID: raft.ServerID(c.self.ID), Address: raft.ServerAddress(c.self.Address)}},
	}
	entries := []*raft.Log{{
		Index: lastIndex + 1, Term: term, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configuration),
	}}
	commands := []Command{{ClusterID: generateID(), Join: &c.self}}
	if lastIndex == 0 { // a new cluster has no member of an earlier release
		commands = slices.Insert(commands, 0, Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion}})
	}
	for _, command := range commands {
		data, err := json.Marshal(command)
		if err != nil {
			return err
		}
		entries = append(entries, &raft.Log{
			Index: lastIndex + 1 + uint64(len(entries)), Term: term, Type: raft.LogCommand, Data: data,
		})
	}
	for _, entry := range entries {
		entry.AppendedAt = time.Now()
	}
	if err := errors.Join(c.log.SetUint64(currentTermKey, term), c.log.StoreLogs(entries)); err != nil {
		return err
	}
	return c.log.writeRecord(logRecord{Committed: lastIndex + uint64(len(entries))})
}

// isOnlyPeerReplaced reports whether this is a cluster of two whose other voter has been replaced: another identity responds at
// its address, or a new collector asks to join and cannot reach it either. No majority can form again, but every commit
// needed this replica, so it holds all of them. A draining non-voter does not count as a third collector, since no leader promotes it.
func (c *Catalog) isOnlyPeerReplaced(ctx context.Context) bool {
	others := removeMatches(c.listVoters(), hasID(c.self.ID))
	nonvoters := removeMatches(c.listServers(), func(server raft.Server) bool { return server.Suffrage == raft.Voter })
	mayBePromoted := func(server raft.Server) bool { return !c.GetState().IsDraining(string(server.ID)) }
	if slices.ContainsFunc(nonvoters, mayBePromoted) || len(others) != 1 || !c.IsVoter(c.self.ID) ||
		c.GetState().IsDraining(c.self.ID) || c.config.GetDowntime(others[0].ID) == 0 {
		return false
	}
	results := c.probeContacts(ctx, c.listContacts(), false)
	if _, found := findAddress(others[0], results); found {
		return false
	}
	for _, server := range nonvoters { // a longer log could have a promotion that was planned before the drain
		address, found := findAddress(api.Member{ID: string(server.ID), Address: string(server.Address)}, results)
		if !found || c.log.getLastPosition().isBefore(results[address].Position) {
			return false
		}
	}
	if result, found := results[others[0].Address]; found {
		return result.Position.Index == 0 ||
			result.ClusterID == c.GetState().ClusterID && !c.log.getLastPosition().isBefore(result.Position)
	}
	joiner := c.lastJoiner.Swap(nil)
	if joiner == nil || c.config.GetDowntime(others[0].ID) < voterReplacementDelay {
		return false
	}
	// If the other voter is only cut off from this one, it may have a new collector too, and at most one of them may continue.
	// A refused connection shows that it is not running. Without that evidence, the ids decide.
	if _, err := c.probeReplica(ctx, others[0], ""); !errors.Is(err, syscall.ECONNREFUSED) && c.self.ID > others[0].ID {
		c.recoveryWarning.Do(func() {
			c.config.Logger.Warn("the only other voter may be cut off and continuing; if it is lost, restart this collector "+
				"with --recover-catalog", "address", others[0].Address)
		})
		return false
	}
	result, err := c.probeReplica(ctx, *joiner, "?"+url.Values{"adopt": {c.self.ID}, "lost": {others[0].Address}}.Encode())
	return err == nil && result.IsAdopted
}

// acceptAdoption reports whether this empty replica lets the voter with the given id continue without the one at lostAddress.
func (c *Catalog) acceptAdoption(ctx context.Context, id, lostAddress string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	if _, err := c.probeReplica(ctx, api.Member{Address: lostAddress}, ""); err == nil || api.GetStatusCode(err) != 0 ||
		c.log.getLastPosition().Index != 0 {
		return false
	}
	return c.adopterID.CompareAndSwap(nil, &id) || *c.adopterID.Load() == id
}

// restartAsOnlyVoter restarts Raft with becomeOnlyVoter.
func (c *Catalog) restartAsOnlyVoter() error {
	c.config.Logger.Warn("the only other voter has lost its disk; continuing from this collector's catalog")
	for _, step := range []func() error{c.raft.Swap(nil).Shutdown().Error, c.becomeOnlyVoter, c.startRaft,
		c.enableElections} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
