package catalog

import (
	"encoding/json"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

// errNoSnapshots is returned for every snapshot operation. The state keeps nearly everything that
// the log holds (epochs and models), so compacting the log would not make it smaller.
var errNoSnapshots = errors.New("the catalog does not use snapshots")

// stateMachine applies committed log entries to the State. It implements raft.FSM.
type stateMachine struct {
	log   *logStore
	mutex sync.Mutex // serializes advance
	state atomic.Pointer[State]
}

func newStateMachine(log *logStore) *stateMachine {
	machine := &stateMachine{log: log}
	machine.state.Store(&State{})
	machine.advance(log.committed)
	return machine
}

// advance applies the entries up to committedIndex that are not yet applied, and returns the state.
func (m *stateMachine) advance(committedIndex uint64) *State {
	if state := m.state.Load(); state.Index >= committedIndex {
		return state
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.state.Load()
	var entry raft.Log
	for state.Index < committedIndex && m.log.GetLog(state.Index+1, &entry) == nil {
		var command Command
		if entry.Type != raft.LogCommand || json.Unmarshal(entry.Data, &command) != nil {
			command = Command{}
		}
		state = state.apply(entry.Index, command)
	}
	m.state.Store(state)
	return state
}

func (m *stateMachine) Apply(entry *raft.Log) any { return m.advance(entry.Index) }

func (m *stateMachine) Snapshot() (raft.FSMSnapshot, error) { return nil, errNoSnapshots }

func (m *stateMachine) Restore(io.ReadCloser) error { return errNoSnapshots }
