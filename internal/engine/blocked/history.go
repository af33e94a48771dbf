package blocked

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

const (
	// maxFirstSYNTimeout is the longest time before the first retransmission of a SYN. Each later one doubles the age of the handshake.
	maxFirstSYNTimeout = int64(3 * time.Second)
	// maxRoundTrip bounds the time between two parts of a backlog.
	maxRoundTrip = int64(500 * time.Millisecond)
)

// FindLastTile returns the last tile that can hold the next version of block, which is that of tile. A socket that its process
// closes during a block sends nothing, so only the lack of a retransmission shows that end.
func FindLastTile(block *wire.Block, tile timeline.Tile) timeline.Tile {
	switch end := tile.Range().End; {
	case block.IsAborted:
		return tile
	case !block.IsOpen():
		return timeline.TileAt(block.Queued.End + maxRoundTrip)
	case block.Reason == wire.PendingHandshake:
		return findLastRetryTile(timeline.Range{Start: block.Start, End: end})
	default:
		return timeline.TileAt(end + flow.MaxBackoff)
	}
}

// findLastRetryTile returns the last tile that can hold the next retransmission of a series that has doubled its timeout during span.
func findLastRetryTile(span timeline.Range) timeline.Tile {
	return timeline.TileAt(span.End + min(span.End-span.Start+maxFirstSYNTimeout, flow.MaxBackoff))
}

// MayHideBlock reports whether absent, a range without coverage, can hold a version of one of blocks, or all packets so far of
// another block that lasts until the tile last.
func MayHideBlock(absent timeline.Range, blocks []wire.Block, last timeline.Tile) bool {
	return findLastRetryTile(absent) >= last ||
		slices.ContainsFunc(blocks, func(block wire.Block) bool { return block.Start < absent.End && block.End > absent.Start })
}

// History collects the latest version of each block, from tiles in descending order.
type History struct {
	blocks   []wire.Block
	isListed map[blockKey]bool
}

type blockKey struct {
	flow  wire.Flow
	start int64
}

// Close ends block, which is open in tile, although a later tile with a packet of its connection has no version of it. Tiles read
// a limited history, so they can disagree after the tap has missed packets.
func Close(block *wire.Block, tile timeline.Tile) {
	block.End, block.Queued.End = tile.Range().End, tile.Range().End
}

// AddEarlierTile adds the blocks of tile. An open one has ended if its next packet would have preceded the tile last, or if
// hasLaterPacket holds for its flow.
func (h *History) AddEarlierTile(blocks []wire.Block, tile, last timeline.Tile, hasLaterPacket func(wire.Flow) bool) {
	for _, block := range slices.Backward(blocks) {
		key := blockKey{block.Flow, block.Start}
		if h.isListed[key] {
			continue
		}
		if block.IsOpen() && hasLaterPacket(block.Flow) {
			Close(&block, tile)
		} else if expiry := FindLastTile(&block, tile); block.IsOpen() && expiry < last {
			block.End, block.Queued.End, block.IsAborted = expiry.Range().End, expiry.Range().End, true
		}
		if h.isListed == nil {
			h.isListed = map[blockKey]bool{}
		}
		h.blocks, h.isListed[key] = append(h.blocks, block), true
	}
}

// ListBlocks returns the blocks in the order of their latest packets.
func (h *History) ListBlocks() []wire.Block {
	blocks := slices.Clone(h.blocks)
	slices.Reverse(blocks)
	return blocks
}
