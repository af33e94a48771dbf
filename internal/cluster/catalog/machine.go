package catalog

import (
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

// stateMachine applies committed log entries to the State. It implements raft.FSM and raft.FSMSnapshot.
type stateMachine struct {
	log   *logStore
	mutex sync.Mutex // serializes advance
	state atomic.Pointer[State]
}

func newStateMachine(log *logStore) *stateMachine {
	machine := &stateMachine{log: log}
	machine.state.Store(log.replayEntries(&State{}, log.committed))
	return machine
}

// applyCommitted applies the entries up to committedIndex that are not yet applied, and returns the state.
func (m *stateMachine) applyCommitted(committedIndex uint64) *State {
	if state := m.state.Load(); state.Index >= committedIndex {
		return state
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.log.replayEntries(m.state.Load(), committedIndex)
	m.state.Store(state)
	return state
}

// replayEntries applies the entries up to committedIndex to state, or to the snapshot if that is later.
func (s *logStore) replayEntries(state *State, committedIndex uint64) *State {
	s.snapshotMutex.RLock()
	defer s.snapshotMutex.RUnlock()
	if state.Index < s.getSnapshotIndex() {
		restored := new(State)
		if json.Unmarshal(s.snapshot.Load().State, restored) != nil {
			return state // which no majority confirms, so this replica refuses queries
		}
		state = restored
	}
	var entry raft.Log
	for state.Index < committedIndex && s.GetLog(state.Index+1, &entry) == nil {
		var command Command
		if entry.Type != raft.LogCommand || json.Unmarshal(entry.Data, &command) != nil {
			command = Command{}
		}
		state = state.applyCommand(entry.Index, command)
	}
	return state
}

func (m *stateMachine) Apply(entry *raft.Log) any { return m.applyCommitted(entry.Index) }

// StoreConfiguration lets Raft take a snapshot of a log that ends with a configuration.
func (m *stateMachine) StoreConfiguration(index uint64, _ raft.Configuration) {
	m.applyCommitted(index)
}

// Restore ignores its reader, since Raft has stored the snapshot in the log before.
func (m *stateMachine) Restore(io.ReadCloser) error {
	m.applyCommitted(m.log.getSnapshotIndex())
	return nil
}

func (m *stateMachine) Snapshot() (raft.FSMSnapshot, error) { return m, nil }

// Persist replays the log up to the index that Raft chose, which the current state may have passed.
func (m *stateMachine) Persist(sink raft.SnapshotSink) error {
	index := sink.(*snapshotSink).meta.Index
	state := m.log.replayEntries(&State{}, index)
	if state.Index != index {
		return fmt.Errorf("the log gives the state at index %d, expected %d", state.Index, index)
	}
	encoded, err := json.Marshal(state)
	if err == nil {
		_, err = sink.Write(encoded)
	}
	return err
}

func (m *stateMachine) Release() {}
