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
	window, err := l.view.readWindow(l.ctx, host, tile)
	if err != nil {
		return nil // the computation reads it again
	}
	return &prefetchedWindow{hostTile{host, tile}, window}
}
