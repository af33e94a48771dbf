package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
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

// ExcludesPorts implements observe.PortIndex.
func (l tileLoader) ExcludesPorts(host deployment.HostIndex, tile timeline.Tile, hash packet.PortHash) bool {
	index, hasIndex := l.engine.source.(capture.PortIndex)
	if !hasIndex || l.view.overlapsPending(host, tile.Range()) {
		return false
	}
	l.recorder.addSpans(tileSpan{host, tile, tile})
	return index.ExcludesPorts(l.engine.hostNames[host], tile.Range(), hash)
}
