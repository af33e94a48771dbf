package query

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// ReadOutline implements infer.OutlineReader.
func (r *hostReader) ReadOutline(tile timeline.Tile) (outline *wire.Observation, err error) {
	if outline = r.observations[tile]; outline == nil {
		if outline, err = r.engine.observer.ReadOutline(r.tileLoader, r.host, tile); err != nil {
			return nil, err
		}
	}
	r.addMissing(outline.Missing, true)
	r.optionalMissing = append(r.optionalMissing, outline.OptionalMissing...)
	return outline, nil
}

// ListRecentBlocks implements infer.BlockLocator.
func (r *hostReader) ListRecentBlocks(tile timeline.Tile) ([]wire.Block, error) {
	blocks, missing, err := r.engine.observer.ListRecentBlocks(r.tileLoader, r.host, tile)
	r.addMissing(missing, true)
	return blocks, err
}

// FindFinalBlock implements infer.BlockLocator.
func (r *hostReader) FindFinalBlock(block wire.Block, tile timeline.Tile) (wire.Block, error) {
	final, err := r.engine.observer.FindFinalBlock(r.tileLoader, r.host, block, tile)
	if err != nil {
		return block, err
	}
	r.addMissing(final.EndMissing, false)
	r.addMissing(final.FaultMissing, true)
	return final.Block, nil
}

// FindDisconnection implements infer.DisconnectionFinder.
func (r *hostReader) FindDisconnection(call *wire.Event) (*wire.Block, error) {
	lookup, err := r.getLedger().FindReply(call)
	if r.addMissing(lookup.Missing, true); !lookup.IsUndelivered || err != nil {
		return nil, err
	}
	block, missing, err := r.engine.observer.FindDisconnection(r.tileLoader, r.host, call)
	r.addMissing(missing, true)
	return block, err
}

// blockResult is a result of the solver with the unreadable coverage on which it depends.
type blockResult[T sized] struct {
	value   T
	missing []timeline.Missing
}

func (b *blockResult[T]) Size() int { return b.value.Size() }

// loadBlockResult returns the cached result of compute, which reads through its own reader. A backlog is also stored.
func loadBlockResult[T sized](r *hostReader, key resultKey, compute func(*hostReader) (T, error)) (value T, err error) {
	if r.unsolved != nil && r.findValid(key) == nil { // compute solves drafts
		return value, ErrUnsolved
	}
	computeWithMissing := func(inner tileLoader) (sized, error) {
		reader := inner.newHostReader(r.host)
		reader.witness = assumedLoss{} // a callWitness reads runs, which can need this result
		reader.ignoresDecisions = r.ignoresDecisions
		value, err := compute(reader)
		missing := slices.DeleteFunc(timeline.NormalizeMissing(reader.missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })
		return &blockResult[T]{value, missing}, err
	}
	loaded, err := r.loadResult(key, func(inner tileLoader) (sized, error) {
		if _, isBacklog := any(value).(*infer.Backlog); isBacklog && r.engine.records != nil && !r.ignoresDecisions {
			return inner.readOrStoreBacklog(key, computeWithMissing)
		}
		return computeWithMissing(inner)
	})
	if err != nil {
		return value, err
	}
	r.addMissing(loaded.(*blockResult[T]).missing, true)
	return loaded.(*blockResult[T]).value, nil
}

// LoadBacklog implements infer.BlockLocator.
func (r *hostReader) LoadBacklog(block wire.Block) (*infer.Backlog, error) {
	// One packet ends a block, so the ports and its time within the tile identify that.
	key := r.getSolutionKey(timeline.TileAt(block.End))
	key.kind, key.variant = backlogResult, int32(block.End-key.tile.Range().Start)<<1|key.variant
	key.part = int32(block.Flow.Source.Port())<<16 | int32(block.Flow.Destination.Port())
	return loadBlockResult(r, key, func(reader *hostReader) (*infer.Backlog, error) {
		return r.engine.solver.MatchBacklog(r.host, block, reader, reader)
	})
}

// LoadWrites implements infer.BlockLocator.
func (r *hostReader) LoadWrites(tile timeline.Tile) (*infer.TileWrites, error) {
	key := r.getSolutionKey(tile)
	key.kind = backlogResult // without ports
	return loadBlockResult(r, key, func(reader *hostReader) (*infer.TileWrites, error) {
		return r.engine.solver.ListWrites(r.host, tile, reader)
	})
}
