package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Offset bounds how far the clock of a peer is ahead of a host's. Whatever compares the times of two taps, and has no message that both
// hold, converts one of them by it.
type Offset struct {
	timeline.Range                    // every skew within the limit, if nothing has measured it
	Missing        []timeline.Missing // the unreadable coverage that can change Range
	HasRoundTrip   bool               // otherwise Range assumes the latency of a local network
}

// Size implements Result.
func (*Offset) Size() int { return 0 }

// ConvertInstant returns the range of the peer's clock in which the host's shows instant.
func (o *Offset) ConvertInstant(instant int64) timeline.Range {
	return timeline.Range{Start: instant + o.Start, End: instant + o.End}
}

// ConvertRange returns the range of the peer's clock that lies within span under every offset. If there is none, it returns an empty
// range at the most probable start.
func (o *Offset) ConvertRange(span timeline.Range) timeline.Range {
	if certain := (timeline.Range{Start: span.Start + o.End, End: span.End + o.Start}); !certain.IsEmpty() {
		return certain
	}
	start := span.Start + (o.Start+o.End)/2
	return timeline.Range{Start: start, End: start}
}

// BoundOffset returns the Offset of peer, from packets up to the tile of instant that its tap and that of host both hold.
func (o *Observer) BoundOffset(store Store, host, peer deployment.HostIndex, instant int64) (*Offset, error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	key := Key{Tile: timeline.TileAt(instant), Host: host, Stage: offsetBoundStage, Part: int32(peer)}
	offset := readPart(r, key, func(r *reader, tile timeline.Tile) *Offset {
		offset := &Offset{Range: newRangeAround(0, wire.MaxSkew)}
		if !r.isCaptured(peer) {
			return offset
		}
		tap := newRepair(r, tile).getPeerTap(peer)
		// The peer may have died at instant, or its tap may end there, so the first choice precedes that under any skew.
		clock := tap.EstimateClock(tile - maxSkewTiles - 1)
		if clock == nil {
			clock = tap.EstimateClock(tile)
		}
		if clock != nil {
			offset.Range, offset.HasRoundTrip = newRangeAround(-clock.GetOffset(), clock.GetUncertainty()), clock.HasLatency()
		}
		offset.Missing = timeline.NormalizeMissing(append(selectUnreadable(r.missing), tap.listUnreadable()...))
		r.missing = nil
		return offset
	})
	return offset, r.err
}
