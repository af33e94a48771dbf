package query

import (
	"context"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// solvedTile is a solution with the absent coverage on which it depends, as in dependencies.
type solvedTile struct {
	*infer.Solution
	observation              *wire.Observation
	missing, optionalMissing []timeline.Missing
}

func (t *solvedTile) Size() int { return t.Solution.Size() + t.observation.Size() }

func (r *hostReader) getSolutionKey(tile timeline.Tile) resultKey {
	key := resultKey{engineID: r.engine.id, tile: tile, host: r.host, kind: solutionResult}
	if r.ignoresDecisions {
		key.variant = 1
	}
	return key
}

func (r *hostReader) loadSolution(tile timeline.Tile) (*solvedTile, error) {
	if solved := r.solutions[tile]; solved != nil {
		return solved, nil
	} else if err := r.checkSolved(tile); err != nil {
		return nil, err
	}
	value, err := r.loadResult(r.getSolutionKey(tile), func(inner tileLoader) (sized, error) {
		reader := inner.newHostReader(r.host)
		if r.ignoresDecisions {
			return reader.solveTile(tile)
		}
		if solved, err := reader.decodeSolution(tile); solved != nil || err != nil {
			return solved, err
		}
		return reader.solveTile(tile)
	})
	if err != nil {
		return nil, err
	}
	r.solutions[tile] = value.(*solvedTile)
	return r.solutions[tile], nil
}

// YieldCore implements infer.Yielder.
func (r *hostReader) YieldCore() { schedule.YieldCore(r.ctx) }

// solveTile requires a reader without dependencies.
func (r *hostReader) solveTile(tile timeline.Tile) (*solvedTile, error) {
	visible := infer.ListVisibleTiles(tile)
	observations := make([]*wire.Observation, len(visible))
	err := schedule.ForEach(r.ctx, len(visible), func(ctx context.Context, index int) (err error) {
		observations[index], err = r.engine.observer.ReadObservation(r.withContext(ctx), r.host, visible[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, observation := range observations {
		r.observations[visible[index]] = observation
	}
	solution, err := r.engine.solver.SolveTile(r.host, tile, r, 1+schedule.CountIdleCores(r.ctx))
	if err != nil {
		return nil, err
	}
	r.chargeWork(derivedTileWork)
	r.countForQuery(&r.engine.resources.SolvedTileCount)
	return &solvedTile{Solution: solution, observation: r.observations[tile], missing: timeline.NormalizeMissing(r.missing),
		optionalMissing: timeline.NormalizeMissing(r.optionalMissing)}, nil
}
