package observe

import (
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
)

// holeList holds holes in packets, before decoding has aligned them with messages or dismissed them.
type holeList []decode.Hole

func (l *holeList) Size() int { return cap(*l) * int(unsafe.Sizeof(decode.Hole{})) }

// readTapHoles returns the holes that tile reveals in the host's own tap.
func (r *reader) readTapHoles(tile timeline.Tile) []decode.Hole {
	return *readStage(r, tapHoleStage, tile, func(r *reader, tile timeline.Tile) *holeList {
		return new(holeList(decode.FindHoles(tile, r.readPackets)))
	})
}

// readBoundaryHoles returns the holes that tile reveals in the repaired packets and that reach into the
// preceding tile. There is rarely one, so an observation rarely decodes the tile after its own.
// It is cheaper than a stage of the Store, so only the reader keeps it.
func (r *reader) readBoundaryHoles(tile timeline.Tile) []decode.Hole {
	key := Key{Tile: tile, Host: r.host, Stage: boundaryStage}
	if known := r.results.findValue(key); known != nil {
		return known.([]decode.Hole)
	}
	holes := selectHoles(r.readTapHoles(tile), (tile - 1).Range())
	changedFlows := slices.Concat(r.readRepaired(tile).changedFlows, r.readRepaired(tile-1).changedFlows)
	holes = slices.DeleteFunc(holes, func(hole decode.Hole) bool {
		return slices.Contains(changedFlows, getOutboundFlow(hole.Flow, hole.Outbound))
	})
	changedHoles := decode.FindFlowHoles(tile, func(other timeline.Tile) *flow.Packets { return r.readContext(tile, other) }, changedFlows)
	holes = append(holes, selectHoles(changedHoles, (tile-1).Range())...)
	r.results.addValue(key, holes)
	return holes
}

// selectHoles returns those of holes whose time range overlaps span.
func selectHoles(holes []decode.Hole, span timeline.Range) (selected []decode.Hole) {
	for _, hole := range holes {
		if hole.Span.Overlaps(span) {
			selected = append(selected, hole)
		}
	}
	return selected
}

// listRevealedHoles returns the decoded holes that tile revealed and whose time range overlaps span.
func (r *reader) listRevealedHoles(tile timeline.Tile, span timeline.Range) []decode.Hole {
	if span.End <= tile.Range().Start && len(selectHoles(r.readBoundaryHoles(tile), span)) == 0 {
		return nil
	}
	return selectHoles(r.readMessages(tile).Holes, span)
}

// listHoles returns the decoded holes whose time range overlaps span, in the order of their detection.
func (r *reader) listHoles(span timeline.Range) (holes []decode.Hole) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1)+1; tile++ {
		holes = append(holes, r.listRevealedHoles(tile, span)...)
	}
	return holes
}
