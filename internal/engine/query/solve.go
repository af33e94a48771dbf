package query

import (
	"context"
	"runtime"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

func (s store) solveTile(host deployment.HostIndex, tile timeline.Tile) (_ *solvedTile, err error) {
	reader := &hostReader{store: s, host: host}
	var solution *infer.Solution
	if s.readiness == nil {
		solution, err = reader.solveForQuery(tile)
	} else { // the caller of a Presolver bounds its cores
		solution, err = s.engine.solver.SolveTile(host, tile, reader, 1)
	}
	if err != nil {
		return nil, err
	}
	observation, err := s.engine.observer.ReadObservation(s, host, tile)
	return &solvedTile{solution, observation, timeline.NormalizeMissing(reader.missing), timeline.NormalizeMissing(reader.optionalMissing)}, err
}

// solveForQuery solves tile in one of the process's slots, which it never holds while it waits for an input.
func (r *hostReader) solveForQuery(tile timeline.Tile) (*infer.Solution, error) {
	resources, visible := r.engine.resources, infer.ListVisibleTiles(tile)
	resources.lastSolveTime.Store(new(time.Now()))
	if err := r.prefetchObservations(visible[0], visible[len(visible)-1]); err != nil {
		return nil, err
	}
	if err := resources.solveSlots.Acquire(r.ctx, 1); err != nil {
		return nil, err
	}
	defer resources.solveSlots.Release(1)
	return r.engine.solver.SolveTile(r.host, tile, slotHolder{r}, runtime.GOMAXPROCS(0))
}

// slotHolder is a hostReader that gives up its solve slot while it reads a tile that was not prefetched.
type slotHolder struct{ *hostReader }

func (h slotHolder) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	if slots := h.engine.resources.solveSlots; optional {
		slots.Release(1)
		defer slots.Acquire(context.WithoutCancel(h.ctx), 1) // cannot fail
	}
	return h.hostReader.ReadObservation(tile, optional)
}
