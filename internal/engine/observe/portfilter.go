package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/decode"
)

// portFilter is the result of portFilterStage.
type portFilter decode.PortFilter

func (f *portFilter) Size() int { return len(*f) }

// readPortFilter returns the filter of the host's own packets of tile, from its delta if that is stored. It adds no
// absent coverage, since the filter of a tile that lacks any makes the caller read its packets.
func (r *reader) readPortFilter(tile timeline.Tile) decode.PortFilter {
	if data := r.store.PeekDelta(r.host, tile); data != nil {
		if stored, err := codec.Decode(data, codeDelta); err == nil {
			return stored.portFilter
		}
	}
	return decode.PortFilter(*readStage(r, portFilterStage, tile, func(r *reader, tile timeline.Tile) *portFilter {
		filter := decode.NewPortFilter(r.readCapturedPackets(tile))
		r.missing = nil
		return new(portFilter(filter))
	}))
}
