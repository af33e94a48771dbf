package flow

import (
	"iter"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// Tap gives access to the tiles of one tap, on its own clock.
type Tap interface {
	// ReadConnection returns the packets of tile whose outbound direction is tuple. It never returns nil, and reads no packets
	// of a tile whose Summary excludes tuple. isCovered is false if no part of tile has coverage, or if a read has failed.
	ReadConnection(tile timeline.Tile, tuple wire.Flow) (connection *Connection, isCovered bool)
}

// IterateHistory yields the tiles from first to last, in either order, in which tap has a segment of the connection with the
// outbound direction tuple. It ends at a tile without coverage.
func IterateHistory(tap Tap, tuple wire.Flow, first, last timeline.Tile) iter.Seq2[timeline.Tile, *Connection] {
	step := timeline.Tile(1)
	if last < first {
		step = -1
	}
	return func(yield func(timeline.Tile, *Connection) bool) {
		for tile := first; tile != last+step; tile += step {
			connection, isCovered := tap.ReadConnection(tile, tuple)
			if !isCovered || connection.CountSegments() > 0 && !yield(tile, connection) {
				return
			}
		}
	}
}
