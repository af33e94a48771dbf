package query

import (
	"slices"
	"sync"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
)

// A pass and the backfill visit the tiles of a host in order, so their position says which results they no longer need. Those
// leave the cache at once, however late or fast the work is. journal/speed-collector-memory.md has the distances of the reads.

// The number of tiles behind the live pass of deltas at which it releases each kind of result. Under clock skew it reads
// exchanges from up to 2.5 s earlier.
const (
	intermediateDistance = 6
	exchangeDistance     = 12
)

// backfillDistance is the number of tiles on each side of a slot of the backfill whose results stay. Its peers are at other slots.
const backfillDistance = 3 * tilesPerSlot

// minBackfillSize is the bytes that the backfill keeps for each host in any case. The searches of a quiet host reach furthest.
const minBackfillSize = 8 << 20

// maxListedKeys bounds a keyList. The results that a list omits leave the cache by their age or for its capacity.
const maxListedKeys = 4096

// keyList holds the cached results of one host near the position of its pass, the oldest first. It is safe for concurrent use.
type keyList struct {
	mutex       sync.Mutex
	first, last timeline.Tile // around the position
	entries     []restoredEntry
	size        int64
}

// addKey omits a distant result, since the search that reads it is probably repeated for the next tiles.
func (l *keyList) addKey(key resultKey, size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key.tile < l.first || key.tile > l.last {
		return
	}
	if len(l.entries) == maxListedKeys {
		l.entries, l.size = l.entries[1:], l.size-l.entries[0].size
	}
	l.entries, l.size = append(l.entries, restoredEntry{key, int64(size)}), l.size+int64(size)
}

// moveWindow removes the listed results of the tiles before first and after last, until at most keptSize bytes remain.
func (l *keyList) moveWindow(resources *Resources, first, last timeline.Tile, keptSize int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.first, l.last = first, last; l.size <= keptSize {
		return
	}
	l.entries = slices.DeleteFunc(l.entries, func(entry restoredEntry) bool {
		isReleased := l.size > keptSize && (entry.key.tile < first || entry.key.tile > last)
		if isReleased {
			l.size -= entry.size
			resources.selectCache(entry.key).Remove(entry.key)
		}
		return isReleased
	})
}

// releasableKeys lists, for one host, the intermediate results of its live pass and all results of the backfill.
type releasableKeys struct{ live, backfill keyList }

// listReleasable records that l has computed the result of key.
func (l tileLoader) listReleasable(key resultKey, size int) {
	switch {
	case l.engine.records == nil || key.kind == tileRecordResult || key.kind == stageResult && key.getStageKey().IsSummary():
	case l.Priority() == schedule.Delta:
		if key.kind == stageResult && key.getStageKey().IsIntermediate() {
			l.engine.releasable[key.host].live.addKey(key, size)
		}
	case schedule.GetPriority(l.ctx) == schedule.Backlog: // also of the session that serves an exchange to a peer's backfill
		l.engine.releasable[key.host].backfill.addKey(key, size)
	}
}

// releaseDistant releases what the work of s no longer needs, now that it derives key.
func (s *Session) releaseDistant(key TileKey) {
	resources, releasable := s.engine.resources, &s.engine.releasable[key.Host]
	switch s.Priority() {
	case schedule.Delta:
		releasable.live.moveWindow(resources, key.Tile-intermediateDistance, key.Tile+tilesPerSlot, 0)
		s.engine.releaseExchanges(key.Host, key.Tile-exchangeDistance)
	case schedule.Backlog:
		releasable.backfill.moveWindow(resources, key.Tile-backfillDistance, key.Tile+backfillDistance, minBackfillSize)
		s.engine.releaseExchanges(key.Host, key.Tile-exchangeDistance)
	}
}

// releaseExchanges removes the exchanges that host has fetched for tile.
func (e *Engine) releaseExchanges(host deployment.HostIndex, tile timeline.Tile) {
	for _, selectsRuns := range [...]bool{false, true} {
		key := e.getGroupKey(observe.ExchangeRequest{Peer: host, Tile: tile, SelectsRuns: selectsRuns})
		e.resources.selectCache(key).Remove(key)
	}
}
