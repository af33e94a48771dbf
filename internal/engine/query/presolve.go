package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// ErrNotReady says that a Presolver needs coverage which can still arrive.
var ErrNotReady = errors.New("coverage that the tile depends on has not arrived")

// readiness makes a Session fail where it would otherwise compute a result that no other query can use.
type readiness struct {
	// firstAbsent is the earliest tile of the host that a read has found absent. Later ones are not read.
	firstAbsent atomic.Int64
}

// Presolver computes the runs of one tile for the run cache. Its methods are called in the order of their
// declaration, and those that return ErrNotReady may be called again. It is not safe for concurrent use.
type Presolver struct {
	session *Session
	host    deployment.HostIndex
	tile    timeline.Tile
	events  []wire.Event
	builder *runcache.Builder
}

// NewPresolver returns a Presolver of tile. coverageGeneration is as in NewSnapshot.
func (e *Engine) NewPresolver(host deployment.HostIndex, tile timeline.Tile, coverageGeneration uint64) *Presolver {
	session := e.NewSession(SessionOptions{Snapshot: NewSnapshot(coverageGeneration)})
	session.readiness = &readiness{}
	return &Presolver{session: session, host: host, tile: tile}
}

// IsPresolved reports whether the run cache holds tile.
func (e *Engine) IsPresolved(host deployment.HostIndex, tile timeline.Tile, coverageGeneration uint64) bool {
	return e.resources.Runs != nil && e.resources.Runs.HasTile(e.GetRunKey(host, tile), coverageGeneration)
}

// IsPresolvedAt reports whether the run cache holds the given time for any host.
func (e *Engine) IsPresolvedAt(at int64, coverageGeneration uint64) bool {
	for host := range deployment.HostIndex(len(e.model.Deployment.Hosts)) {
		if e.IsPresolved(host, timeline.TileAt(at), coverageGeneration) {
			return true
		}
	}
	return false
}

// GetRunKey returns the key of tile in the run cache.
func (e *Engine) GetRunKey(host deployment.HostIndex, tile timeline.Tile) runcache.Key {
	return runcache.Key{ModelVersion: e.version, Host: host, Tile: tile}
}

// newReader starts an attempt. peers reads the other hosts.
func (p *Presolver) newReader(ctx context.Context, peers Executor) *hostReader {
	p.session.Peers = peers
	p.session.readiness.firstAbsent.Store(math.MaxInt64)
	return &hostReader{store: p.session.bindContext(ctx), host: p.host, solutions: map[timeline.Tile]*solvedTile{}}
}

// HasFailure reports whether the host's tap captured a failure message in the tile.
func (p *Presolver) HasFailure(ctx context.Context) (bool, error) {
	tap, err := p.session.engine.observer.ReadTap(p.newReader(ctx, nil).store, p.host, p.tile)
	return err == nil && slices.ContainsFunc(tap.Events, func(event wire.Event) bool { return event.Failure }), err
}

// ReadInputs caches the observations that ResolveEvents usually reads. It mostly waits for other collectors.
func (p *Presolver) ReadInputs(ctx context.Context, peers Executor) (err error) {
	defer panics.Recover(&err)
	reader := p.newReader(ctx, peers)
	for _, tile := range slices.Backward(slices.Concat(infer.ListVisibleTiles(p.tile)[:1], infer.ListVisibleTiles(p.tile+1))) {
		if _, err := reader.loadObservation(tile); err != nil {
			return err
		}
	}
	return nil
}

// ResolveEvents finds the run of each event. It returns ErrNotReady if some still depend on later coverage.
func (p *Presolver) ResolveEvents(ctx context.Context, peers Executor) (err error) {
	defer panics.Recover(&err)
	reader := p.newReader(ctx, peers)
	// Some runs end in the next tile. Solving that first lets the Presolvers of successive tiles work in parallel.
	if _, err := reader.loadSolution(p.tile + 1); err != nil {
		return err
	}
	solved, err := reader.loadSolution(p.tile)
	if err != nil || len(solved.observation.Missing) > 0 {
		return err
	}
	if p.builder == nil {
		p.events, p.builder = solved.observation.Events, runcache.NewBuilder(p.tile, solved.observation.Events)
	}
	var notReady error
	for index := range p.events {
		if p.builder.IsResolved(index) {
			continue
		}
		reader.clearDependencies()
		if err := p.resolveRun(reader, &p.events[index]); errors.Is(err, ErrNotReady) {
			notReady = err
		} else if err != nil {
			return err
		}
	}
	return notReady
}

// resolveRun resolves those events of the tile that share the run of event, unless the run is partial.
func (p *Presolver) resolveRun(reader *hostReader, event *wire.Event) error {
	match, err := reader.matchEvent(event)
	if err != nil || len(reader.missing) > 0 || startsWithOrphan(match.Run) {
		return err
	}
	run := p.builder.AddRun(&match)
	for step := range match.Run.Steps {
		member := match.Run.Steps[step].Event
		if member == nil {
			continue
		}
		index := infer.FindEventIndex(p.events, member.Ref())
		if index < 0 || p.builder.IsResolved(index) {
			continue
		}
		isUnanswered := false
		if member.Kind == wire.KindCall {
			if isUnanswered, err = reader.isUnanswered(member); err != nil {
				return err
			}
		}
		p.builder.ResolveEvent(index, run, step, isUnanswered)
	}
	return nil
}

// HasEvents reports whether StoreRuns has anything to store. A tile at the edge of a capture never has.
func (p *Presolver) HasEvents() bool { return p.builder != nil }

// StoreRuns adds the tile to the run cache. A query computes the runs of the events that are still unresolved.
// retryAt is as in runcache.Validity.
func (p *Presolver) StoreRuns(retryAt time.Time) error {
	engine, snapshot := p.session.engine, p.session.Snapshot
	validity := runcache.Validity{IsComplete: !snapshot.isIncomplete.Load(), CoverageGeneration: snapshot.generation, RetryAt: retryAt}
	return engine.resources.Runs.AddTile(engine.GetRunKey(p.host, p.tile), validity, p.builder)
}
