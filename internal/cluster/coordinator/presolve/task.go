package presolve

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

const (
	// taskTimeout bounds all attempts at one tile.
	taskTimeout = 30 * time.Second
	// peersLifetime is how long tiles share one Executor, which never reads a range again that it found absent.
	peersLifetime = 200 * time.Millisecond
)

// errExcluded says that a tile is not to be stored under the current model and coverage.
var errExcluded = errors.New("the tile is excluded from presolving")

// errPending says that a tile is stored, but that some of its runs await later coverage.
var errPending = errors.New("the tile has unresolved events")

// peerCache holds the current result of Cluster.NewPeers.
type peerCache struct {
	ctx     context.Context
	cluster Cluster

	mutex      sync.Mutex
	engine     *query.Engine
	executor   query.Executor
	generation uint64
	createdAt  time.Time
}

func (c *peerCache) getPeers(engine *query.Engine) (query.Executor, uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if engine != c.engine || time.Since(c.createdAt) > peersLifetime {
		c.engine, c.createdAt = engine, time.Now()
		c.executor, c.generation = c.cluster.NewPeers(c.ctx, engine)
	}
	return c.executor, c.generation
}

// presolveTile adds a tile to the run cache. While that needs coverage which has not arrived, it tries again
// after each of retryDelays, and finally stores the runs that it has.
func (s *Scheduler) presolveTile(ctx context.Context, host string, tile timeline.Tile, retryDelays []time.Duration) error {
	engine, err := s.cluster.FindEngine("", tile.Range().Start)
	if err != nil {
		return errExcluded
	}
	hostIndex, found := engine.Model().Deployment.FindHost(host)
	_, generation := s.peers.getPeers(engine)
	if !found {
		return errExcluded
	}
	if validity, found := s.resources.Runs.FindValidity(engine.GetRunKey(hostIndex, tile), generation); found && validity.RetryAt.IsZero() {
		return nil
	} else if found && time.Now().Before(validity.RetryAt) {
		return errPending
	}
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	presolver := engine.NewPresolver(hostIndex, tile, generation)
	for attempt := 0; ; attempt++ {
		err = s.limiter.runTile(ctx, func() error {
			if s.isShedding() {
				return errShed
			}
			return s.runAttempt(ctx, engine, presolver)
		})
		if !errors.Is(err, query.ErrNotReady) || attempt == len(retryDelays) || !wait.Sleep(ctx, retryDelays[attempt]) {
			break
		}
	}
	if _, panicked := errors.AsType[*panics.Error](err); panicked {
		s.cluster.Logger().Error("cannot presolve a tile", "host", host, "start", time.Unix(0, tile.Range().Start), "error", err)
		return err
	}
	if !presolver.HasEvents() {
		return cmp.Or(err, errExcluded)
	}
	var retryAt time.Time
	if err != nil {
		retryAt, err = time.Now().Add(time.Duration(engine.Model().Parameters.MaxActivation)), errors.Join(errPending, err)
	}
	if err := presolver.StoreRuns(retryAt); err != nil {
		return err
	}
	s.storedCount.Add(1)
	return err
}

func (s *Scheduler) runAttempt(ctx context.Context, engine *query.Engine, presolver *query.Presolver) error {
	if s.mode == Failures {
		if found, err := presolver.HasFailure(ctx); !found {
			return err
		}
	}
	peers, _ := s.peers.getPeers(engine)
	if err := presolver.ReadInputs(ctx, peers); err != nil {
		return err
	}
	return s.limiter.runOnCore(ctx, func() error { return presolver.ResolveEvents(ctx, peers) })
}
