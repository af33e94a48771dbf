package query

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// hostReader serves the derived tiles of one host to one task, and records the absent coverage on which the task's
// current computation depends. It implements infer.Observations and infer.Solutions.
type hostReader struct {
	tileLoader
	host         deployment.HostIndex
	observations map[timeline.Tile]*wire.Observation
	solutions    map[timeline.Tile]*solvedTile
	ledger       *ledger.Ledger
	witness      ledger.Witness // nil for a callWitness
	holeCount    int            // of the session, when the reader was created
	// ignoresDecisions is set once stored decisions have turned out to be invalid. The reader then solves each tile.
	ignoresDecisions bool
	// unsolved is nil unless the reader may not solve. It then holds the tiles that it has found without decisions.
	unsolved map[timeline.Tile]bool
	dependencies
}

type dependencies struct {
	// missing makes an answer partial. optionalMissing is uncaptured time that a search has merely reached.
	missing, optionalMissing []timeline.Missing
	openCalls                []wire.Ref       // those for which FindReply found no reply
	incomplete               []incompleteTile // the solutions that requireSolutions has yet to classify
}

// incompleteTile is a solved tile that lacks coverage of its neighbourhood.
type incompleteTile struct {
	tile    timeline.Tile
	missing []timeline.Missing
}

func (s *Session) newReader(ctx context.Context, host deployment.HostIndex) *hostReader {
	return s.newLoader(ctx).newHostReader(host)
}

func (l tileLoader) newHostReader(host deployment.HostIndex) *hostReader {
	return &hostReader{
		tileLoader: l, host: host, holeCount: l.CountHoles(),
		observations: map[timeline.Tile]*wire.Observation{}, solutions: map[timeline.Tile]*solvedTile{},
	}
}

// newHostReader returns an empty reader with the witness of r.
func (r *hostReader) newHostReader(host deployment.HostIndex) *hostReader {
	reader := r.tileLoader.newHostReader(host)
	reader.witness, reader.unsolved = r.witness, r.unsolved
	return reader
}

func (d *dependencies) addMissing(missing []timeline.Missing, optional bool) {
	for _, absent := range missing {
		if optional && absent.IsOutsideCapture() {
			d.optionalMissing = append(d.optionalMissing, absent)
		} else {
			d.missing = append(d.missing, absent)
		}
	}
}

func (r *hostReader) ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error) {
	observation, err := r.loadObservation(tile)
	if err != nil {
		return nil, err
	}
	r.addMissing(observation.Missing, optional)
	r.optionalMissing = append(r.optionalMissing, observation.OptionalMissing...)
	return observation, nil
}

func (r *hostReader) loadObservation(tile timeline.Tile) (observation *wire.Observation, err error) {
	observation = r.observations[tile]
	if observation != nil {
		return observation, nil
	}
	// The copy that a cached solution holds outlives the stages of its tile. A computation does not take it, since it
	// would inherit the solution's inputs.
	if r.recorder == nil {
		if solved := r.findValid(r.getSolutionKey(tile)); solved != nil {
			r.observations[tile] = solved.value.(*solvedTile).observation
			return r.observations[tile], nil
		}
	}
	observation, err = r.engine.observer.ReadObservation(r.tileLoader, r.host, tile)
	r.observations[tile] = observation
	return observation, err
}

// ListDelayedTiles implements infer.DelayLocator.
func (r *hostReader) ListDelayedTiles(span timeline.Range) ([]timeline.Tile, error) {
	tiles, missing, err := r.engine.observer.ListDelayedTiles(r.tileLoader, r.host, span)
	r.addMissing(missing, true)
	return tiles, err
}

func (r *hostReader) getLedger() *ledger.Ledger {
	if r.ledger == nil {
		r.ledger = r.engine.observer.NewLedger(r.tileLoader, r.host)
		if r.ledger.Witness = r.witness; r.witness == nil {
			r.ledger.Witness = callWitness{r.tileLoader, r.host, map[deployment.HostIndex]*hostReader{r.host: r}}
		}
	}
	return r.ledger
}

func (r *hostReader) FindReply(call *wire.Event) (*wire.Event, error) {
	lookup, err := r.getLedger().FindReply(call)
	r.addMissing(lookup.Missing, true)
	if lookup.Reply == nil {
		r.openCalls = append(r.openCalls, call.Ref())
	}
	return lookup.Reply, err
}

// ignoreDecisions makes r solve each tile from now on.
func (r *hostReader) ignoreDecisions() {
	r.ignoresDecisions = true
	clear(r.solutions)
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
	r.optionalMissing = append(r.optionalMissing, solved.optionalMissing...)
	return solved.Solution, nil
}
