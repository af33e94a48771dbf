package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// PeekDelta implements observe.Store. It records only tile as an input. With all inputs of the delta, each delta of an
// idle connection would depend on all earlier ones.
func (l tileLoader) PeekDelta(host deployment.HostIndex, tile timeline.Tile) []byte {
	if l.engine.records == nil {
		return nil
	}
	found := l.findRecord(TileKey{host, tile, Deltas})
	if found == nil {
		return nil
	}
	l.recorder.addSpans(tileSpan{host, tile, tile})
	return found.value.(*record).getTile(tile)
}
