package blocked

import (
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// maxUnblockedParts bounds the earlier parts without a sign of a block through which the start of a backlog is searched.
const maxUnblockedParts = 3

// AppendBlocks appends the blocks that a TCP connection has in tile. current is its part of tile, and earlier yields its
// earlier parts, the latest first. It reads those only until the state is known, which usually takes one.
func AppendBlocks(blocks []wire.Block, tile timeline.Tile, current *flow.Connection, earlier iter.Seq2[timeline.Tile, *flow.Connection]) []wire.Block {
	parts, unblockedCount := append(make([]*flow.Connection, 0, maxUnblockedParts+1), current), 0
	var alone tracker // of the earliest part
	for partTile, part := range earlier {
		parts, alone = append(parts, part), tracker{}
		alone.addConnection(part)
		if alone.hasProgress || !alone.hasOutstandingBytes() && alone.findOpenBlock() == nil && len(part.Segments[flow.Inbound]) > 0 {
			unblockedCount++
		}
		if alone.isSynchronizedAt(partTile.Range().End) || unblockedCount == maxUnblockedParts {
			break
		}
	}
	whole := alone
	for _, part := range slices.Backward(parts[:max(1, len(parts)-1)]) {
		whole.addConnection(part)
	}
	for _, block := range whole.blocks {
		if block.Queued.End >= tile.Range().Start && isLong(&block, min(block.End, tile.Range().End)) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// MayStartUnreported reports whether part can end with a block that is too young for its tile. The next tile then has that block
// even without a packet of the connection.
func MayStartUnreported(part *flow.Connection) bool {
	received := part.Segments[flow.Inbound]
	return part.Flow.Transport == wire.TCP &&
		(len(received) == 0 && part.GetControlFlags()&packet.SYN != 0 || len(received) > 0 && received[len(received)-1].HasZeroWindow)
}

// FindUnansweredWrite returns the block that part shows if it holds the first packets of its connection after the start of a capture, and
// the next tile has none. A new write would have been acknowledged or repeated by then, so an unanswered one is a retransmission
// within a block that is older than the capture. Its next one has the same Start.
func FindUnansweredWrite(part *flow.Connection) (block wire.Block, found bool) {
	if part.Flow.Transport != wire.TCP || len(part.Segments[flow.Inbound]) > 0 || part.GetControlFlags() != 0 {
		return block, false
	}
	var alone tracker
	alone.addConnection(part)
	// A keep-alive probe can have one byte.
	if !alone.hasOutstandingBytes() || alone.sentEnd-alone.acknowledgedEnd == 1 || len(alone.blocks) > 0 {
		return block, false
	}
	alone.openBlock(wire.Unacknowledged, alone.stallStart)
	return alone.blocks[0], true
}
