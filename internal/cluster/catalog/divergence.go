package catalog

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

// Raft assumes that a committed entry is never replaced. --recover-catalog and a majority of restored disks break that, and
// the library then neither rebuilds the state nor lowers its commit index. A replica whose applied entries contradict a
// leader therefore stops Raft, erases its log once a majority has confirmed another, and catches up like an empty disk.

// divergedLogName is the file that keeps the last erased log.
const divergedLogName = logName + ".diverged"

// getStamp tells apart the entries that two histories have at one position. It is 0 if it is unknown.
func getStamp(entry *raft.Log) int64 {
	if entry.AppendedAt.IsZero() {
		return 0
	}
	return entry.AppendedAt.UnixNano()
}

// findStamp returns the stamp of the entry at position.
func (s *logStore) findStamp(position logPosition) int64 {
	var entry raft.Log
	if s.GetLog(position.Index, &entry) != nil || entry.Term != position.Term {
		return 0
	}
	return getStamp(&entry)
}

// contradicts reports whether this log is known to have another entry at the index of position.
func (s *logStore) contradicts(position logPosition, stamp int64) bool {
	var entry raft.Log
	if s.GetLog(position.Index, &entry) == nil {
		return entry.Term != position.Term || stamp != 0 && getStamp(&entry) != 0 && stamp != getStamp(&entry)
	}
	stored := s.snapshot.Load()
	return stored != nil && position.Index <= stored.Meta.Index && position.Term > stored.Meta.Term
}

// checkHistory returns an error, and begins to replace the log, if the request of a leader contradicts an applied entry.
// previousStamp is that of the entry before those of an append.
func (c *Catalog) checkHistory(request any, previousStamp int64) error {
	applied := c.GetState().Index
	check := func(term uint64, position logPosition, stamp int64) {
		if term >= c.log.getTerm() && position.Index <= applied && c.log.contradicts(position, stamp) {
			c.hasDiverged.Store(true)
		}
	}
	switch r := request.(type) {
	case *raft.AppendEntriesRequest:
		check(r.Term, logPosition{r.PrevLogTerm, r.PrevLogEntry}, previousStamp)
		for _, entry := range r.Entries {
			check(r.Term, logPosition{entry.Term, entry.Index}, getStamp(entry))
		}
	case *snapshotRequest:
		check(r.Term, logPosition{r.LastLogTerm, r.LastLogIndex}, 0)
	}
	return c.checkDivergence()
}

func (c *Catalog) checkDivergence() error {
	if c.hasDiverged.Load() {
		return api.Errorf(http.StatusServiceUnavailable,
			"the catalog of collector %s has changes that a recovery or a restore has discarded, and is being replaced", c.self.Address)
	}
	return nil
}

// replaceLog stops Raft and erases the log. It returns the floor with which Raft starts again, or nil if ctx ends.
func (c *Catalog) replaceLog(ctx context.Context) (*voteFloor, error) {
	c.config.Logger.Warn("the leader's catalog lacks changes that this collector has applied, as after a recovery or a restore; "+
		"discarding them", "copy", filepath.Join(c.config.Directory, divergedLogName))
	c.joined.Store(false)
	c.addresses.addContacts(c.listContacts()...)
	node := c.raft.Swap(nil)
	c.floor.Store(nil)
	if node != nil {
		if err := node.Shutdown().Error(); err != nil {
			return nil, err
		}
	}
	floor := c.waitForConfirmation(ctx)
	if floor == nil {
		return nil, nil
	}
	copyPath := filepath.Join(c.config.Directory, divergedLogName)
	_ = os.Remove(copyPath) // the copy is only for the operator
	_ = os.Link(filepath.Join(c.config.Directory, logName), copyPath)
	c.machine.eraseState()
	c.hasDiverged.Store(false)
	return floor, nil
}

// waitForConfirmation returns the floor of a majority without this replica, or nil if ctx ends.
func (c *Catalog) waitForConfirmation(ctx context.Context) *voteFloor {
	for clusterID := c.GetState().ClusterID; ; {
		for _, result := range c.probeContacts(ctx, c.listContacts(), true) {
			if result.Confirmed != nil && result.ClusterID == clusterID {
				return result.Confirmed
			}
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil
		}
	}
}

// eraseState erases the entries, the snapshot and the state. The identity, the term and the vote stay.
func (m *stateMachine) eraseState() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := m.log
	s.mutex.Lock()
	s.snapshotMutex.Lock()
	first, _ := s.FirstIndex() // the in-memory store returns no error
	last, _ := s.LastIndex()
	_ = s.InmemStore.DeleteRange(first, last)
	s.snapshot.Store(nil)
	s.committed = 0
	s.recordFailure(errors.New("its entries were erased")) // until rewriteFile succeeds, here or in monitorDisk
	s.snapshotMutex.Unlock()
	s.mutex.Unlock()
	m.state.Store(&State{})
	_ = s.rewriteFile()
}
