package query

import (
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/stack"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// prefetchedWindow is a window that was read before its computation asked for it.
type prefetchedWindow struct {
	hostTile
	capture.Window
	// The generation and the session's number of holes before the read.
	generation uint64
	holeCount  int
}

// isPrefetched reports whether l.window holds key, and the coverage has not changed since its read. A nested computation
// that starts after a change would otherwise be cached with the old packets under the new version.
func (l tileLoader) isPrefetched(key hostTile) bool {
	return l.window != nil && l.window.hostTile == key && l.window.generation == l.engine.getGeneration() &&
		l.window.holeCount == l.CountHoles()
}

// prefetchTile reads the segments of a tile and both its records at once, and returns the former, or nil. Each read can
// wait for a disk or another collector, and the hops of a trace are sequential.
func (l tileLoader) prefetchTile(host deployment.HostIndex, tile timeline.Tile) *prefetchedWindow {
	if l.engine.records == nil || !l.isExecuting.Load() || l.isSlotArriving(TileKey{host, tile, Deltas}) {
		return nil
	}
	detached := l.Session.newLoader(schedule.Detach(l.ctx))
	for column := range ColumnCount {
		key := TileKey{host, tile, column}
		if _, isCached := l.engine.resources.solutions.Get(l.engine.getSlotKey(key)); isCached {
			continue
		}
		go func() {
			stack.Grow()
			_, _ = detached.callGuarded(func(inner tileLoader) (sized, error) { return inner.fetchRecord(key), nil })
		}()
	}
	generation := l.engine.getGeneration()
	holeCount := l.CountHoles()
	window, err := l.view.readWindow(l.ctx, host, tile)
	if err != nil {
		return nil // the computation reads it again
	}
	return &prefetchedWindow{hostTile: hostTile{host, tile}, Window: window, generation: generation, holeCount: holeCount}
}
