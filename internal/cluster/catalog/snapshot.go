package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/hashicorp/raft"
)

const (
	// trailingEntryCount is how many entries a snapshot leaves in the log. It exceeds maxAppendEntries, so that
	// a repeated append still finds the entry before its first.
	trailingEntryCount = 2 * maxAppendEntries
	// minCompactionGrowth is by how many bytes the log file must exceed twice its compacted size.
	minCompactionGrowth = 1 << 20
)

// snapshot is the State, as JSON, after the log entry at Meta.Index.
type snapshot struct {
	Meta  raft.SnapshotMeta `json:"meta"`
	State json.RawMessage   `json:"state"`
}

// compactLog replaces the older entries by a snapshot once the log file has doubled.
func (c *Catalog) compactLog() {
	if node := c.raft.Load(); node != nil && node.AppliedIndex() > c.log.getSnapshotIndex() && c.log.beginCompaction() {
		if err := errors.Join(node.Snapshot().Error(), c.log.rewriteFile()); err != nil {
			c.config.Logger.Warn("cannot compact the catalog log", "error", err)
		}
	}
}

// applySnapshot keeps an entry at the snapshot's position, so that the log's positions and the vote guard
// need not know of snapshots.
func (s *logStore) applySnapshot(stored *snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if stored.Meta.Index < s.getSnapshotIndex() { // a leader's snapshot has overtaken this replica's own
		return nil
	}
	s.snapshot.Store(stored)
	meta, entry := stored.Meta, raft.Log{}
	if s.GetLog(meta.Index, &entry) == nil && entry.Term == meta.Term {
		return nil
	}
	// The snapshot is a leader's. The local entries before it may never have been committed.
	first, _ := s.FirstIndex() // the in-memory store returns no error
	err := s.InmemStore.StoreLog(&raft.Log{Index: meta.Index, Term: meta.Term, Type: raft.LogNoop})
	if err == nil && first > 0 && first < meta.Index {
		err = s.InmemStore.DeleteRange(first, meta.Index-1)
	}
	return err
}

func (s *logStore) getSnapshotIndex() uint64 {
	if stored := s.snapshot.Load(); stored != nil {
		return stored.Meta.Index
	}
	return 0
}

// Create implements raft.SnapshotStore.
func (s *logStore) Create(version raft.SnapshotVersion, index, term uint64, configuration raft.Configuration,
	configurationIndex uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	if latest := s.getSnapshotIndex(); index < latest {
		return nil, fmt.Errorf("a snapshot at index %d precedes the stored one at %d", index, latest)
	}
	return &snapshotSink{log: s, meta: raft.SnapshotMeta{
		Version: version, ID: strconv.FormatUint(index, 10), Index: index, Term: term, Configuration: configuration,
		ConfigurationIndex: configurationIndex,
	}}, nil
}

// List implements raft.SnapshotStore.
func (s *logStore) List() ([]*raft.SnapshotMeta, error) {
	if stored := s.snapshot.Load(); stored != nil {
		return []*raft.SnapshotMeta{&stored.Meta}, nil
	}
	return nil, nil
}

// Open implements raft.SnapshotStore. It returns the latest snapshot, the only one that is kept.
func (s *logStore) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	stored := s.snapshot.Load()
	return &stored.Meta, io.NopCloser(bytes.NewReader(stored.State)), nil
}

// snapshotSink collects a snapshot and writes it as one log record. It implements raft.SnapshotSink.
type snapshotSink struct {
	bytes.Buffer
	log  *logStore
	meta raft.SnapshotMeta
}

func (s *snapshotSink) ID() string    { return s.meta.ID }
func (s *snapshotSink) Cancel() error { return nil }

func (s *snapshotSink) Close() error {
	s.meta.Size = int64(s.Len())
	return s.log.writeRecord(logRecord{Snapshot: &snapshot{s.meta, slices.Clone(s.Bytes())}})
}
