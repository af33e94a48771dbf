package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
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

// becomeOnlyVoter commits a configuration of this collector alone. Raft must not be running. Only an operator may ask for it:
// no replica can distinguish a lost voter from a partitioned one, which would continue another history.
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
	} else {
		commands[0].IsRecovery, commands[0].RecoveredAt = true, time.Now().UnixNano()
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
