package blocked

import (
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// maxUnblockedParts bounds the earlier parts without a sign of a block through which the start of a backlog is searched.
const maxUnblockedParts = 3

// AppendBlocks appends the blocks that a TCP connection has in tile. current is its part of tile, and earlier yields its
// earlier parts, the latest first. It reads those only until the state is known, which usually takes one.
func AppendBlocks(blocks []wire.Block, tile timeline.Tile, current *flow.Connection, earlier iter.Seq2[timeline.Tile, *flow.Connection]) []wire.Block {
	parts, unblockedCount := append(make([]*flow.Connection, 0, maxUnblockedParts+1), current), 0
	for partTile, part := range earlier {
		parts = append(parts, part)
		var alone tracker
		alone.addConnection(part)
		if alone.hasProgress || !alone.hasOutstandingBytes() && alone.findOpenBlock() == nil && len(part.Segments[flow.Inbound]) > 0 {
			unblockedCount++
		}
		if alone.isSynchronizedAt(partTile.Range().End) || unblockedCount == maxUnblockedParts {
			break
		}
	}
	var whole tracker
	for _, part := range slices.Backward(parts) {
		whole.addConnection(part)
	}
	for _, block := range whole.blocks {
		if block.Queued.End >= tile.Range().Start {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// MergeVersions adds newer, the blocks of a later tile, to blocks. Each replaces its earlier version.
func MergeVersions(blocks, newer []wire.Block) []wire.Block {
	for _, block := range newer {
		if index := slices.IndexFunc(blocks, func(other wire.Block) bool { return other.IsVersionOf(&block) }); index >= 0 {
			blocks[index] = block
		} else {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
