package presolve

import (
	"sort"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
)

// snapshot is one poll of the watermarks, with the sessions that all passes share until the next.
type snapshot struct {
	cluster Cluster
	pending []api.PendingRange // sorted by host

	mutex    sync.Mutex
	sessions map[sessionKey]*query.Session
}

type sessionKey struct {
	engine     *query.Engine
	priority   schedule.Priority
	timeout    time.Duration
	asksOwners bool
}

func (p *Presolver) newSnapshot(pending []api.PendingRange) *snapshot {
	return &snapshot{cluster: p.cluster, pending: pending, sessions: map[sessionKey]*query.Session{}}
}

// getSession returns the result of Cluster.NewPresolveSession with the given priority.
func (s *snapshot) getSession(engine *query.Engine, priority schedule.Priority, timeout time.Duration) *query.Session {
	return s.loadSession(sessionKey{engine, priority, timeout, false})
}

// getHandlerSession returns the session for the handlers of a live pass. They read few tiles of other hosts, which the owners
// of those have in memory. Its priority applies only there, to a task for which the handler waits.
func (s *snapshot) getHandlerSession(engine *query.Engine) *query.Session {
	return s.loadSession(sessionKey{engine, schedule.HotDecisions, 0, true})
}

func (s *snapshot) loadSession(key sessionKey) *query.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[key] == nil {
		s.sessions[key] = s.cluster.NewPresolveSession(key.engine, s.pending, key.timeout, key.asksOwners)
		s.sessions[key].SetPriority(key.priority)
	}
	return s.sessions[key]
}

// listPending returns the pending ranges of host.
func (s *snapshot) listPending(host string) []api.PendingRange {
	start := sort.Search(len(s.pending), func(index int) bool { return s.pending[index].Host >= host })
	end := sort.Search(len(s.pending), func(index int) bool { return s.pending[index].Host > host })
	return s.pending[start:end]
}
