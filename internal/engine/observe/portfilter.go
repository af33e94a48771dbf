package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// portFilter is the result of portFilterStage.
type portFilter flow.PortFilter

func (f *portFilter) Size() int { return len(*f) }

// PortIndex is a Store that can exclude a TCP connection from a tile without its packets or its delta.
type PortIndex interface {
	// ExcludesPorts is capture.Recording.ExcludesPorts for the capture of host.
	ExcludesPorts(host deployment.HostIndex, tile timeline.Tile, hash packet.PortHash) bool
}

// excludesPorts implements decode.TileFilter. What a PortIndex excludes, the filter of the tile excludes too.
func (r *reader) excludesPorts(tile timeline.Tile, hash packet.PortHash) bool {
	filter, found := r.portFilters[tile]
	if found {
		return filter.Excludes(hash)
	}
	if index, hasIndex := r.store.(PortIndex); hasIndex && hash != flow.PlaceholderHash && index.ExcludesPorts(r.host, tile, hash) {
		return true
	}
	if r.portFilters == nil {
		r.portFilters = map[timeline.Tile]flow.PortFilter{}
	}
	r.portFilters[tile] = r.readPortFilter(tile)
	return r.portFilters[tile].Excludes(hash)
}

// readPortFilter returns the filter of the host's own packets of tile, from its delta if that is stored. It adds no
// absent coverage, since the filter of a tile that lacks any makes the caller read its packets.
func (r *reader) readPortFilter(tile timeline.Tile) flow.PortFilter {
	if data := r.store.PeekDelta(r.host, tile); data != nil {
		if stored, err := codec.Decode(data, codeDelta); err == nil {
			return stored.portFilter
		}
	}
	return flow.PortFilter(*readStage(r, portFilterStage, tile, func(r *reader, tile timeline.Tile) *portFilter {
		filter := flow.NewPortFilter(r.readCapturedPackets(tile))
		r.missing = nil
		return new(portFilter(filter))
	}))
}
