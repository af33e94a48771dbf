package query

import (
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/infer"
	"kilntrace/internal/observe"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// hostReader serves the derived tiles of one host to one computation, and records the absent coverage on
// which that depends. It implements infer.Observations and infer.Solutions.
type hostReader struct {
	store
	host deployment.HostIndex
	// missing makes an answer partial. optionalMissing only limits the validity of a cached result.
	missing, optionalMissing []timeline.Missing
	unanswered               []wire.Ref       // the calls for which FindReply proved that there is no reply
	incomplete               []incompleteTile // the solutions that requireSolutions has yet to classify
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
	observation, err := r.engine.observer.ReadObservation(r.store, r.host, tile)
	if err != nil {
		return nil, err
	}
	r.addMissing(observation.Missing, optional)
	r.addMissing(observation.OptionalMissing, true)
	return observation, nil
}

func (r *hostReader) FindReply(call *wire.Event) (*wire.Event, error) {
	reply, missing, err := r.engine.observer.FindReply(r.store, r.host, call)
	r.addMissing(missing, false)
	if reply == nil && len(missing) == 0 {
		r.unanswered = append(r.unanswered, call.Ref())
	}
	return reply, err
}

// solvedTile is a solution with the absent coverage on which it depends, as in hostReader.
type solvedTile struct {
	*infer.Solution
	missing, optionalMissing []timeline.Missing
}

func (t *solvedTile) ListMissing() []timeline.Missing {
	return slices.Concat(t.missing, t.optionalMissing)
}

func (r *hostReader) ReadSolution(tile timeline.Tile) (*infer.Solution, error) {
	key := resultKey{r.engine, observe.Key{Host: r.host, Tile: tile}, true}
	result, err := r.loadResult(key, func(inner observe.Store) (observe.Result, error) { return inner.(store).solveTile(r.host, tile) })
	if err != nil {
		return nil, err
	}
	solved := result.value.(*solvedTile)
	r.addMissing(solved.missing, true)
	if len(solved.missing) > 0 {
		r.incomplete = append(r.incomplete, incompleteTile{tile, solved.missing})
	}
	r.addMissing(solved.optionalMissing, true)
	return solved.Solution, nil
}

func (s store) prefetchVisibleTiles(host deployment.HostIndex, tile timeline.Tile) error {
	visible := infer.ListVisibleTiles(tile)
	return s.engine.observer.PrefetchObservations(s, host, visible[0], visible[len(visible)-1])
}

// prefetchOnce is prefetchVisibleTiles for the first probe of a query in a tile that is not solved yet.
func (s store) prefetchOnce(host deployment.HostIndex, tile timeline.Tile) error {
	key := resultKey{s.engine, observe.Key{Host: host, Tile: tile}, true}
	if _, repeated := s.Snapshot.prefetched.LoadOrStore(key, true); repeated {
		return nil
	}
	if _, solved := s.engine.resources.cache.Get(key, func(cachedResult) bool { return true }); solved {
		return nil
	}
	return s.prefetchVisibleTiles(host, tile)
}

func (s store) solveTile(host deployment.HostIndex, tile timeline.Tile) (*solvedTile, error) {
	// The tiles that the solver always reads are decoded first, so that no slot is held while waiting for them.
	if err := s.prefetchVisibleTiles(host, tile); err != nil {
		return nil, err
	}
	slots := s.engine.resources.solveSlots
	if err := slots.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	reader := &hostReader{store: s, host: host}
	solution, err := s.engine.solver.SolveTile(host, tile, reader)
	return &solvedTile{solution, timeline.NormalizeMissing(reader.missing), timeline.NormalizeMissing(reader.optionalMissing)}, err
}
