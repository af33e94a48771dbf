package query

import (
	"context"
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// hostReader serves the derived tiles of one host to one computation, and records the absent coverage on
// which that depends. It implements infer.Observations and infer.Solutions.
type hostReader struct {
	store
	host deployment.HostIndex
	// missing makes an answer partial. optionalMissing only limits the validity of a cached result.
	missing, optionalMissing []timeline.Missing
	openCalls                []openCall
	incomplete               []incompleteTile // the solutions that requireSolutions has yet to classify
	replyFinder              *observe.ReplyFinder
	solutions                map[timeline.Tile]*solvedTile // those already loaded; nil keeps none
}

// clearDependencies starts another computation.
func (r *hostReader) clearDependencies() {
	r.missing, r.optionalMissing, r.openCalls, r.incomplete = nil, nil, nil, nil
}

// openCall is a call for which FindReply found no reply. If missing is empty, there provably is none.
type openCall struct {
	wire.Ref
	missing []timeline.Missing
}

// incompleteTile is a solved tile that lacks coverage of its neighbourhood.
type incompleteTile struct {
	tile    timeline.Tile
	missing []timeline.Missing
}

func (r *hostReader) addMissing(missing []timeline.Missing, optional bool) {
	for _, absent := range missing {
		if optional && !isTransient(absent) {
			r.optionalMissing = append(r.optionalMissing, absent)
		} else {
			r.missing = append(r.missing, absent)
		}
	}
}

func (r *hostReader) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	observation, err := r.loadObservation(tile)
	if err != nil {
		return nil, err
	}
	r.addMissing(observation.Missing, optional)
	r.addMissing(observation.OptionalMissing, true)
	return observation, nil
}

func (r *hostReader) readEvents(tile timeline.Tile, span timeline.Range, _ runcache.Condition, optional bool) ([]wire.Event, error) {
	observation, err := r.ReadObservation(tile, optional)
	if err != nil {
		return nil, err
	}
	return sliceEvents(observation.Events, span), nil
}

func (r *hostReader) getReplyFinder() *observe.ReplyFinder {
	if r.replyFinder == nil {
		r.replyFinder = r.engine.observer.NewReplyFinder(r.store, r.host)
	}
	return r.replyFinder
}

func (r *hostReader) FindReply(call *wire.Event) (*wire.Event, error) {
	reply, missing, err := r.getReplyFinder().FindReply(call)
	r.addMissing(missing, true)
	if reply == nil {
		r.openCalls = append(r.openCalls, openCall{call.Ref(), missing})
	}
	return reply, err
}

// solvedTile is a solution with the absent coverage on which it depends, as in hostReader.
type solvedTile struct {
	*infer.Solution
	observation              *wire.Observation
	missing, optionalMissing []timeline.Missing
}

func (t *solvedTile) ListMissing() []timeline.Missing {
	return slices.Concat(t.missing, t.optionalMissing)
}

func (r *hostReader) ReadSolution(tile timeline.Tile) (*infer.Solution, error) {
	solved, err := r.loadSolution(tile)
	if err != nil {
		return nil, err
	}
	r.addMissing(solved.missing, true)
	if len(solved.missing) > 0 {
		r.incomplete = append(r.incomplete, incompleteTile{tile, solved.missing})
	}
	r.addMissing(solved.optionalMissing, true)
	return solved.Solution, nil
}

func (r *hostReader) getSolutionKey(tile timeline.Tile) resultKey {
	return resultKey{r.engine, observe.Key{Host: r.host, Tile: tile}, true}
}

func (r *hostReader) loadSolution(tile timeline.Tile) (*solvedTile, error) {
	if solved := r.solutions[tile]; solved != nil {
		return solved, nil
	}
	result, err := r.loadResult(r.getSolutionKey(tile), func(inner observe.Store) (observe.Result, error) {
		return inner.(store).solveTile(r.host, tile)
	})
	if err != nil {
		return nil, err
	}
	solved := result.value.(*solvedTile)
	if r.solutions != nil {
		r.solutions[tile] = solved
	}
	return solved, nil
}

func (r *hostReader) needsSolution(probe stitch.Probe) bool {
	return probe.Outbound || !r.engine.solver.StartsLeafRun(r.host, probe.To, probe.Type)
}

// prepareProbe loads, in one of the query's slots, the solution or the observation that probe probably
// needs. Later calls for it wait for the first. A caller that does need it meets any error again.
func (r *hostReader) prepareProbe(probe stitch.Probe) error {
	key := r.getSolutionKey(timeline.TileAt(probe.Time))
	if _, found := r.findResult(key); found {
		return nil
	}
	key.solved = r.needsSolution(probe)
	load, _ := r.Snapshot.prepared.LoadOrStore(key, sync.OnceFunc(func() {
		release, err := acquireToken(r.ctx, r.Snapshot.slots)
		if err != nil {
			return
		}
		defer release()
		if key.solved {
			_, _ = r.loadSolution(key.Tile)
		} else {
			_ = r.prefetchObservations(key.Tile, key.Tile)
		}
	}))
	load.(func())()
	return context.Cause(r.ctx)
}

// prefetchObservations loads the tiles first to last, and speculatively some earlier ones.
func (r *hostReader) prefetchObservations(first, last timeline.Tile) error {
	if r.engine.reproducibleReads {
		return nil
	}
	return r.engine.observer.PrefetchObservations(r.store, r.host, first, last)
}

// loadObservation prefers the copy that a cached solution holds, which outlives the stages of its tile.
func (r *hostReader) loadObservation(tile timeline.Tile) (*wire.Observation, error) {
	if r.inputs == nil {
		if solved, found := r.findResult(r.getSolutionKey(tile)); found {
			return solved.value.(*solvedTile).observation, nil
		}
	}
	return r.engine.observer.ReadObservation(r.store, r.host, tile)
}
