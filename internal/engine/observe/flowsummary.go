package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// flowSummary is the result of flowSummaryStage.
type flowSummary flow.Summary

func (f *flowSummary) Size() int { return len(*f) }

// PortIndex is a Store that can exclude a TCP connection from a tile without its packets or its delta.
type PortIndex interface {
	// ExcludesPorts is capture.Recording.ExcludesPorts for the capture of host.
	ExcludesPorts(host deployment.HostIndex, tile timeline.Tile, hash packet.PortHash) bool
}

// excludesPorts implements flow.TileFilter. What a PortIndex excludes, the summary of the tile excludes too.
func (r *reader) excludesPorts(tile timeline.Tile, hash packet.PortHash) bool {
	summary, found := r.flowSummaries[tile]
	if found || r.err != nil {
		return r.err == nil && summary.Excludes(hash)
	}
	if index, hasIndex := r.store.(PortIndex); hasIndex && index.ExcludesPorts(r.host, tile, hash) {
		return true
	}
	return r.readCachedSummary(tile).Excludes(hash)
}

// readCachedSummary is readFlowSummary for a search, which tests each tile for many connections.
func (r *reader) readCachedSummary(tile timeline.Tile) flow.Summary {
	summary, found := r.flowSummaries[tile]
	if !found {
		if r.flowSummaries == nil {
			r.flowSummaries = map[timeline.Tile]flow.Summary{}
		}
		summary = r.readFlowSummary(tile)
		r.flowSummaries[tile] = summary
	}
	return summary
}

// readFlowSummary returns the summary of the host's own packets of tile, from its delta if that is stored. It adds no
// absent coverage, since the summary of a tile that lacks any makes the caller read its packets.
func (r *reader) readFlowSummary(tile timeline.Tile) flow.Summary {
	if data := r.store.PeekDelta(r.host, tile); data != nil {
		if stored, err := codec.Decode(data, codeDelta); err == nil {
			return stored.flowSummary
		}
	}
	return flow.Summary(*readStage(r, flowSummaryStage, tile, func(r *reader, tile timeline.Tile) *flowSummary {
		summary := flow.SummarizeTile(r.readCapturedPackets(tile))
		r.missing = nil
		return new(flowSummary(summary))
	}))
}
