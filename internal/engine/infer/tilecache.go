package infer

import (
	"cmp"
	"slices"
	"weak"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The tiles of a host are mostly solved in order, and each solve reads two tiles of the previous one. Their indexes are
// kept. An index is a pure function of an immutable observation and the host's programs, so no result depends on that.

// maxCachedTiles bounds the indexes that are kept for one host. Beyond usualCachedTiles, only those of the latest solve are kept.
const maxCachedTiles, usualCachedTiles = 24, 8

// tileCache holds the indexes of the tiles of one host.
type tileCache struct {
	entries []*indexedTile
	// core is the tile that is being solved.
	core timeline.Tile
	// lookback is the number of tiles before its own that the previous solve used. A busy host usually needs as many again.
	lookback timeline.Tile
}

type indexedTile struct {
	index lattice.Tile
	tile  timeline.Tile
	// observation is weak, so that the cache does not extend its life.
	observation weak.Pointer[wire.Observation]
	host        *program.Host
	// isUsed: the current solve refers to index.
	isUsed bool
}

// beginTiles prepares p.tiles, which may be nil, for solving core.
func (p *problem) beginTiles(core timeline.Tile) {
	if p.tiles == nil {
		p.tiles = new(tileCache)
	}
	p.tiles.core = core
	for _, entry := range p.tiles.entries {
		entry.isUsed = false
	}
}

// indexTile returns the index of a tile, which is valid until releaseTiles.
func (p *problem) indexTile(host *program.Host, source tileEvents) *lattice.Tile {
	entry := p.tiles.selectEntry(source.tile)
	if entry.host != host || entry.tile != source.tile || entry.observation.Value() != source.Observation {
		entry.host = nil // stays invalid if indexing panics
		p.indexer.IndexTile(&entry.index, p.solver.library, host, source.tile.Range().Start, source.Events)
		entry.tile = source.tile
		entry.observation = weak.Make(source.Observation)
		entry.host = host
	}
	entry.isUsed = true
	return &entry.index
}

// selectEntry returns the entry of tile, or else the earliest unused one of a tile that is probably not needed, or a new one.
func (c *tileCache) selectEntry(tile timeline.Tile) *indexedTile {
	var spare *indexedTile
	for _, entry := range c.entries {
		if entry.tile == tile {
			return entry
		}
		isVisible := entry.tile >= c.core-max(c.lookback, 1) && entry.tile <= c.core+1
		if !entry.isUsed && !isVisible && (spare == nil || entry.tile < spare.tile) {
			spare = entry
		}
	}
	if spare == nil {
		spare = new(indexedTile)
		c.entries = append(c.entries, spare)
	}
	return spare
}

func (c *tileCache) getCore() *lattice.Tile { return &c.selectEntry(c.core).index }

// releaseTiles leaves the latest tiles of p.tiles to the next solve of host.
func (p *problem) releaseTiles(host deployment.HostIndex) {
	cache := p.tiles
	if cache != nil {
		cache.lookback = 0
		for _, entry := range cache.entries {
			if entry.isUsed {
				cache.lookback = max(cache.lookback, min(cache.core-entry.tile, maxCachedTiles))
			}
		}
	}
	if cache != nil && len(cache.entries) > usualCachedTiles {
		slices.SortFunc(cache.entries, func(a, b *indexedTile) int { return cmp.Compare(b.tile, a.tile) })
		earliest := slices.DeleteFunc(cache.entries[usualCachedTiles:], func(entry *indexedTile) bool { return !entry.isUsed })
		cache.entries = slices.Delete(cache.entries, min(usualCachedTiles+len(earliest), maxCachedTiles), len(cache.entries))
	}
	p.solver.tileCaches[host].Store(cache)
	p.tiles = nil
}

// fillWindowWithEvents makes events, which are sorted by time and lie in span, the only ones of the window.
func (p *problem) fillWindowWithEvents(host *program.Host, span timeline.Range, events []*wire.Event) {
	library, copies := p.solver.library, p.eventCopies[:0]
	for _, event := range events {
		copies = append(copies, *event)
	}
	p.indexer.IndexTile(&p.looseEvents, library, host, span.Start, copies)
	p.window.Reset(library, host, span, span.End+library.Model.Parameters.MaxActivation, len(events))
	p.window.Append(&p.looseEvents, copies)
	p.window.PairAcrossTiles()
	for index, event := range events {
		p.window.Events[index].Source = event
	}
	p.eventCopies = copies
}
