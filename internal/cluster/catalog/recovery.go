package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/hashicorp/raft"

	"kilntrace/internal/cluster/api"
)

// recoveryTermStep puts a forced configuration in a term that no former voter has reached.
const recoveryTermStep = 1000

// becomeOnlyVoter commits a configuration of this collector alone. Raft must not be running.
func (c *Catalog) becomeOnlyVoter() error {
	term := c.log.getTerm() + recoveryTermStep
	lastIndex := c.log.getLastPosition().Index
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
	if err := errors.Join(c.log.SetUint64(currentTermKey, term), c.log.StoreLogs(entries)); err != nil {
		return err
	}
	return c.log.writeRecord(logRecord{Committed: lastIndex + uint64(len(entries))})
}

// isOnlyPeerReplaced reports whether this is a cluster of two whose other collector has returned
// with an empty disk. No majority can form again, but every commit needed this replica, so it
// holds all of them.
func (c *Catalog) isOnlyPeerReplaced(ctx context.Context) bool {
	others := removeMatches(c.listVoters(), hasID(c.self.ID))
	if len(c.listServers()) != 2 || len(others) != 1 || !c.IsVoter(c.self.ID) ||
		c.GetState().IsDraining(c.self.ID) || c.config.GetDowntime(others[0].ID) == 0 {
		return false
	}
	result, err := c.probeReplica(ctx, api.Member{Address: others[0].Address}, "")
	return err == nil && result.NodeID != others[0].ID && result.Position.Index == 0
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
