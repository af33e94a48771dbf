package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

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

// matchedBacklog is a backlog with the unreadable coverage on which it depends.
type matchedBacklog struct {
	*infer.Backlog
	missing []timeline.Missing
}

// LoadBacklog implements infer.BlockLocator.
func (r *hostReader) LoadBacklog(block wire.Block) (*infer.Backlog, error) {
	// One packet ends a block, so the ports and its time within the tile identify that.
	tile := timeline.TileAt(block.End)
	key := resultKey{
		engineID: r.engine.id, tile: tile, host: r.host, kind: backlogResult,
		variant: int32(block.End-tile.Range().Start)<<1 | r.getSolutionKey(tile).variant,
		part:    int32(block.Flow.Source.Port())<<16 | int32(block.Flow.Destination.Port()),
	}
	value, err := r.loadResult(key, func(inner tileLoader) (sized, error) {
		reader := inner.newHostReader(r.host)
		reader.ignoresDecisions = r.ignoresDecisions
		backlog, err := r.engine.solver.MatchBacklog(r.host, block, reader)
		matched := &matchedBacklog{Backlog: backlog}
		for _, absent := range timeline.NormalizeMissing(reader.missing) {
			if absent.IsUnreadable() {
				matched.missing = append(matched.missing, absent)
			}
		}
		return matched, err
	})
	if err != nil {
		return nil, err
	}
	r.addMissing(value.(*matchedBacklog).missing, true)
	return value.(*matchedBacklog).Backlog, nil
}
