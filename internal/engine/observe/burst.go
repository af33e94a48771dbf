package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// burstMargin is how far from a packet that the tap is known to have missed another one is expected.
const burstMargin = int64(6 * time.Millisecond)

// listBursts returns the parts of span in which the tap is known to have been missing packets, sorted.
func (r *reader) listBursts(span timeline.Range) []timeline.Range {
	var bursts []timeline.Range
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		for _, time := range r.readRepaired(tile).lossTimes {
			bursts = append(bursts, newRangeAround(time, burstMargin).Intersect(span))
		}
	}
	for _, hole := range r.listHoles(span) {
		if length := hole.Span.End - hole.Span.Start; length <= 2*burstMargin && !r.mayBeNetworkLoss(hole) {
			bursts = append(bursts, hole.Span.Widen(burstMargin-length/4).Intersect(span))
		}
	}
	return timeline.MergeRanges(bursts)
}

// mayBeNetworkLoss reports whether the inbound hole adjoins a datagram that the network may have lost. It then shows no loss at this tap.
func (r *reader) mayBeNetworkLoss(hole decode.Hole) bool {
	return !hole.Outbound && hole.Flow.Transport != wire.TCP &&
		slices.ContainsFunc(r.readRepaired(timeline.TileAt(hole.Span.End-1)).doubtTimes, hole.Span.Widen(1).Contains)
}

// narrowSpan returns the least part of span that holds all its bursts, or else all its drops, or else span.
// The result is never empty.
func (r *reader) narrowSpan(span timeline.Range) timeline.Range {
	span.Start = min(span.Start, span.End-1)
	return ledger.NarrowToLosses(span, r.listBursts(span), r.listDrops(span))
}

// clipRanges returns the parts of ranges in span, merged.
func clipRanges(ranges []timeline.Range, span timeline.Range) []timeline.Range {
	clipped := make([]timeline.Range, len(ranges))
	for i := range ranges {
		clipped[i] = ranges[i].Intersect(span)
	}
	return timeline.MergeRanges(clipped)
}

// listMaskingBursts returns the bursts, or else the drops, in span in which every tap can have missed the call or the reply
// of event without a hole on its flow.
func (r *reader) listMaskingBursts(event *wire.Event, span timeline.Range) []timeline.Range {
	bursts := r.selectMaskingBursts(event, r.listBursts(span), r.convertHoles(r.listHoles(span)))
	if len(bursts) == 0 {
		return r.selectMaskingDrops(event, r.listDrops(span), span)
	}
	return bursts
}

// selectMaskingBursts is listMaskingBursts for given bursts, whose storage it reuses, and holes.
func (r *reader) selectMaskingBursts(event *wire.Event, bursts []timeline.Range, holes []ledger.Hole) []timeline.Range {
	return slices.DeleteFunc(bursts, func(burst timeline.Range) bool {
		isShared := slices.ContainsFunc(holes, func(hole ledger.Hole) bool { return hole.HasCapturedPeer && hole.Span.Overlaps(burst) })
		return !isShared && r.isCaptured(event.Peer) || r.isOppositeFlowActive(event, burst)
	})
}

// selectLocated returns those of drops that are shorter than a tile. The count of a statistics block may span a whole file.
// It then comes as a drop of each whole tile that has a packet, and says little about any of them.
func selectLocated(drops []timeline.Range) (located []timeline.Range) {
	for _, drop := range drops {
		if drop.End-drop.Start < timeline.TileLength {
			located = append(located, drop)
		}
	}
	return located
}

// selectMaskingDrops returns the parts of drops in span in which every tap can have missed the call or the reply of event
// without a hole on its flow.
func (r *reader) selectMaskingDrops(event *wire.Event, drops []timeline.Range, span timeline.Range) []timeline.Range {
	return slices.DeleteFunc(clipRanges(selectLocated(drops), span), func(drop timeline.Range) bool {
		return r.isOppositeFlowActive(event, drop) || r.isCaptured(event.Peer) && !r.hasPeerDrop(event.Peer, drop.Widen(assumedSkew))
	})
}

// listDrops returns the drops of the tiles that overlap span.
func (r *reader) listDrops(span timeline.Range) (drops []timeline.Range) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		drops = append(drops, r.readCapturedPackets(tile).Drops...)
	}
	return drops
}

// hasPeerDrop reports whether the tap of peer reported a drop in span.
func (r *reader) hasPeerDrop(peer deployment.HostIndex, span timeline.Range) bool {
	atPeer := r.newReader(r.store, peer)
	atPeer.err = r.err
	drops := atPeer.listDrops(span)
	r.missing, r.err = append(r.missing, selectUnreadable(atPeer.missing)...), atPeer.err
	return slices.ContainsFunc(selectLocated(drops), span.Overlaps)
}

// isOppositeFlowActive reports whether the flow opposite to that of event has packets shortly before and
// after span, so that a loss in span would have left a hole.
func (r *reader) isOppositeFlowActive(event *wire.Event, span timeline.Range) bool {
	tuple, direction := event.ID.Flow, flow.Inbound
	if !event.Outbound {
		tuple = tuple.Reverse()
		direction = flow.Outbound
	}
	hasBefore, hasAfter := false, false
	for _, connection := range r.readLocalConnections(tuple, timeline.TileAt(span.Start)) {
		for _, segment := range flow.SelectSegments(connection.Segments[direction], span.Widen(timeline.TileLength/2-burstRadius)) {
			hasBefore, hasAfter = hasBefore || segment.Time < span.Start, hasAfter || segment.Time >= span.End
		}
	}
	return hasBefore && hasAfter
}
