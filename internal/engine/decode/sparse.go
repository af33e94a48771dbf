package decode

import (
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// unfilteredTileCount is the number of earlier tiles that are read without a filter, since they are still cached.
const unfilteredTileCount = 4

// sparseReader is the part of a history that skips the earlier tiles without the current TCP connection. A search
// passes over all tiles in which a connection was idle, and most of those are no longer cached.
type sparseReader struct {
	filter flow.TileFilter // nil if every tile must be read
	// isFilterExact says that an excluded tile has no segment of the connection. Otherwise it may have recovered ones,
	// so a tile is skipped only while isSearching is set.
	isFilterExact, isSearching bool
	sparseCount                int // the number of elements of history.earlier that finishSearch has kept
}

// isExcluded reports whether the PortFilter of the tile at offset shows that it is wholly covered, and that the tap
// captured nothing of the current connection in it.
func (h *history) isExcluded(offset int) bool {
	if offset >= -unfilteredTileCount || h.filter == nil || h.current.Flow.Transport != wire.TCP {
		return false
	}
	return h.filter(h.tile+timeline.Tile(offset), flow.HashPorts(h.current.Flow))
}

// listMissing returns the parts of the tile at offset without coverage.
func (h *history) listMissing(offset int) []timeline.Missing {
	if h.isExcluded(offset) {
		return nil
	}
	return h.readTile(offset).Missing
}

// lacksWholeTile reports whether the tap was not capturing in the tile at offset.
func (h *history) lacksWholeTile(offset int) bool {
	span := h.getSpan(offset)
	return slices.ContainsFunc(h.listMissing(offset), func(m timeline.Missing) bool { return m.Intersect(span) == span })
}

// finishSearch ends a search whose result is the tile at offset first. It forgets the skipped tiles in which recovered
// segments can matter, so that getConnection reads them.
func (h *history) finishSearch(first int, isRepeated bool) {
	h.isSearching = false
	if h.isFilterExact || len(h.earlier) <= unfilteredTileCount {
		return
	}
	previous := slices.IndexFunc(h.earlier, func(c *flow.Connection) bool { return c.CountSegments() > 0 })
	if isRepeated {
		h.sparseCount = max(h.sparseCount, -first)
	} else if previous >= 0 && h.adjoinsEarliestPart(previous) {
		h.sparseCount = max(h.sparseCount, previous+1)
	}
	h.forgetEarlierTiles(max(unfilteredTileCount, h.sparseCount))
}

// forgetEarlierTiles makes getConnection read all but the nearest count earlier tiles again.
func (h *history) forgetEarlierTiles(count int) {
	if count < len(h.earlier) {
		h.earliest = h.earliestParts[count]
		h.earlier, h.earlierSizes, h.earliestParts = h.earlier[:count], h.earlierSizes[:count], h.earliestParts[:count]
		maps.DeleteFunc(h.incarnations, func(offset int, _ []flow.Incarnation) bool { return offset < -count })
	}
}

// adjoinsEarliestPart reports whether the sequence numbers of both directions show that nothing was sent between
// h.earlier[index] and the next later part of the connection.
func (h *history) adjoinsEarliestPart(index int) bool {
	later, earlier := h.earliestParts[index], h.earliest
	if index+1 < len(h.earliestParts) {
		earlier = h.earliestParts[index+1]
	}
	for direction := range flow.DirectionCount {
		before, after := &earlier.Spaces[direction], &later.Spaces[direction]
		if !before.IsKnown || !after.IsKnown || before.End != after.Start {
			return false
		}
	}
	return true
}
