package observe

import (
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

const slotTileCount = timeline.Tile(timeline.SlotLength / timeline.TileLength)

// slotBlocks holds the results of readBlocks for the tiles of one slot. It ends at the latest tile without coverage, since a
// backward search may end there.
type slotBlocks struct {
	tileCount timeline.Tile // from the end of the slot
	tiles     []tileBlocks  // only those with a block or with absent coverage
}

type tileBlocks struct {
	tile        timeline.Tile
	blocks      []wire.Block
	missing     []timeline.Missing
	isUncovered bool
}

func (s *slotBlocks) Size() int {
	size := cap(s.tiles) * int(unsafe.Sizeof(tileBlocks{}))
	for _, next := range s.tiles {
		size += len(next.blocks)*int(unsafe.Sizeof(wire.Block{})) + len(next.missing)*int(unsafe.Sizeof(timeline.Missing{}))
	}
	return size
}

func summarizeSlotBlocks(r *reader, slotEnd timeline.Tile) *slotBlocks {
	summary := &slotBlocks{}
	for isUncovered := false; summary.tileCount < slotTileCount && !isUncovered; summary.tileCount++ {
		next := tileBlocks{tile: slotEnd - summary.tileCount}
		next.blocks, next.missing, next.isUncovered = r.readBlocks(next.tile)
		if isUncovered = next.isUncovered; len(next.blocks)+len(next.missing) > 0 || isUncovered {
			summary.tiles = append(summary.tiles, next)
		}
	}
	return summary
}

// readEarlierBlocks is readBlocks for a search that goes backward from the tile last. It reads one result for each whole slot,
// which the caller must not modify.
func (r *reader) readEarlierBlocks(tile, last timeline.Tile) (blocks []wire.Block, missing []timeline.Missing, isUncovered bool) {
	slotEnd := getSlotStart(tile) + slotTileCount - 1
	if tile < 0 || slotEnd > last {
		return r.readBlocks(tile)
	}
	summary := readStage(r, slotBlockStage, slotEnd, summarizeSlotBlocks)
	if slotEnd-tile >= summary.tileCount {
		return r.readBlocks(tile)
	}
	for _, next := range summary.tiles {
		if next.tile == tile {
			return next.blocks, next.missing, next.isUncovered
		}
	}
	return nil, nil, false
}
