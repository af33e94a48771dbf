package presolve

import (
	"context"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
)

const (
	// maxLiveOffset is how far from this collector's clock the watermark of a live host can be.
	maxLiveOffset = time.Minute
	// maxSilence is how long a pass outlasts the last upload of its host.
	maxSilence = 5 * time.Second
)

// snapshot is one poll of the watermarks, with the sessions that all passes share until the next.
type snapshot struct {
	cluster    Cluster
	pending    []api.PendingRange
	watermarks map[string]int64 // of the live hosts that this collector owns
	replaced   chan struct{}

	mutex    sync.Mutex
	sessions map[sessionKey]*query.Session
}

type sessionKey struct {
	engine   *query.Engine
	priority schedule.Priority
	timeout  time.Duration
}

func (p *Presolver) newSnapshot(pending []api.PendingRange) *snapshot {
	s := &snapshot{
		cluster: p.cluster, pending: pending, watermarks: map[string]int64{},
		replaced: make(chan struct{}), sessions: map[sessionKey]*query.Session{},
	}
	now := time.Now()
	for _, next := range pending {
		isLive := next.Silence <= maxSilence && now.Sub(time.Unix(0, next.Start)).Abs() <= maxLiveOffset
		if isLive && p.cluster.OwnsLiveHost(next.Host) {
			s.watermarks[next.Host] = next.Start
		}
	}
	return s
}

// getSession returns the result of Cluster.NewPresolveSession with the given priority.
func (s *snapshot) getSession(engine *query.Engine, priority schedule.Priority, timeout time.Duration) *query.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := sessionKey{engine, priority, timeout}
	if s.sessions[key] == nil {
		s.sessions[key] = s.cluster.NewPresolveSession(engine, s.pending, timeout)
		s.sessions[key].SetPriority(priority)
	}
	return s.sessions[key]
}

// waitUntilReplaced returns false if ctx ends first.
func (s *snapshot) waitUntilReplaced(ctx context.Context) bool {
	select {
	case <-s.replaced:
		return true
	case <-ctx.Done():
		return false
	}
}
