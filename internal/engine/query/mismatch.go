package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/mismatch"
)

// listMismatches returns stitch.Match.Mismatches.
func (r *hostReader) listMismatches(run *infer.Run) ([]mismatch.Mismatch, error) {
	return r.engine.mismatches.ListUndescribed(r.host, run, r.readUndescribedPackets)
}

// readUndescribedPackets is a mismatch.PacketReader.
func (r *hostReader) readUndescribedPackets(tile timeline.Tile) (mismatch.Packets, error) {
	if _, err := r.ReadObservation(tile, true); err != nil { // for the absent coverage
		return nil, err
	}
	key := resultKey{engineID: r.engine.id, tile: tile, host: r.host, kind: undescribedResult}
	packets, err := r.loadResult(key, func(inner tileLoader) (sized, error) {
		window, err := inner.ReadWindow(r.host, tile)
		if err != nil {
			return nil, err
		}
		return r.engine.mismatches.SelectPackets(r.host, window.Frames)
	})
	if err != nil {
		return nil, err
	}
	return packets.(mismatch.Packets), nil
}
