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
func (r *reader) readBoundaryHoles(tile timeline.Tile) []decode.Hole {
	return keepResult(r, Key{Tile: tile, Host: r.host, Stage: boundaryStage}, func() []decode.Hole { return r.findBoundaryHoles(tile) })
}

func (r *reader) findBoundaryHoles(tile timeline.Tile) []decode.Hole {
	holes := selectHoles(r.readTapHoles(tile), (tile - 1).Range())
	changedFlows := slices.Concat(r.readRepaired(tile).changedFlows, r.readRepaired(tile-1).changedFlows)
	holes = slices.DeleteFunc(holes, func(hole decode.Hole) bool {
		return slices.Contains(changedFlows, getOutboundFlow(hole.Flow, hole.Outbound))
	})
	changedHoles := decode.FindFlowHoles(tile, func(other timeline.Tile) *flow.Packets { return r.readContext(tile, other) }, changedFlows)
	return appendHoles(holes, changedHoles, (tile - 1).Range())
}

// selectHoles returns those of holes whose time range overlaps span.
func selectHoles(holes []decode.Hole, span timeline.Range) []decode.Hole {
	return appendHoles(nil, holes, span)
}

// appendHoles appends the result of selectHoles to selected.
func appendHoles(selected, holes []decode.Hole, span timeline.Range) []decode.Hole {
	for i := range holes {
		if holes[i].Span.Overlaps(span) {
			selected = append(selected, holes[i])
		}
	}
	return selected
}

// overlapsHole reports whether selectHoles has a result.
func overlapsHole(holes []decode.Hole, span timeline.Range) bool {
	return slices.ContainsFunc(holes, func(hole decode.Hole) bool { return hole.Span.Overlaps(span) })
}

// readRevealedHoles returns the decoded holes that tile revealed, or nothing if that needs no decoding to show that none overlaps span.
func (r *reader) readRevealedHoles(tile timeline.Tile, span timeline.Range) []decode.Hole {
	if span.End <= tile.Range().Start && !overlapsHole(r.readBoundaryHoles(tile), span) {
		return nil
	}
	return r.readMessages(tile).Holes
}

// listHoles returns the decoded holes whose time range overlaps span, in the order of their detection.
func (r *reader) listHoles(span timeline.Range) (holes []decode.Hole) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1)+1; tile++ {
		holes = appendHoles(holes, r.readRevealedHoles(tile, span), span)
	}
	return holes
}
