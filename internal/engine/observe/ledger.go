package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// NewLedger returns the ledger of the calls of host. It passes over a tile with a stored delta without reading its packets.
func (o *Observer) NewLedger(store Store, host deployment.HostIndex) *ledger.Ledger {
	return ledger.New(o.getLimits(), &ledgerSource{Observer: o, store: store, host: host}, host)
}

// ledgerSource implements ledger.Source.
type ledgerSource struct {
	*Observer
	store Store
	host  deployment.HostIndex
}

// ReadEvents implements ledger.Source.
func (s *ledgerSource) ReadEvents(tile timeline.Tile) (*ledger.Events, error) {
	r := s.acquireReader(s.store, s.host)
	defer r.returnToPool()
	return checkResult(r, &r.readObservation(tile).replies)
}

// ReadPage implements ledger.Source.
func (s *ledgerSource) ReadPage(tile timeline.Tile) (*ledger.Page, error) {
	r := s.acquireReader(s.store, s.host)
	defer r.returnToPool()
	page := &ledger.Page{}
	if stored := r.readCachedOutline(tile); stored != nil {
		page.Losses, page.Missing = stored.Losses, slices.Concat(stored.missing, stored.optionalMissing)
		for _, call := range stored.linkedCalls {
			page.ClosedCalls = append(page.ClosedCalls, call.time)
		}
	} else {
		observation := r.readObservation(tile)
		page.Losses, page.Missing = observation.losses, slices.Concat(observation.Missing, observation.OptionalMissing)
		for i := range observation.Events {
			if call := observation.Events[i].Call; call != nil && !tile.Range().Contains(call.Time) {
				page.ClosedCalls = append(page.ClosedCalls, call.Time)
			}
		}
	}
	slices.Sort(page.ClosedCalls)
	return checkResult(r, page)
}

// canShowHoles reports whether a hole on the flow of the reply to call is a loss of the taps. The network can have dropped a datagram
// that only its receiver's tap lacks.
func (s *ledgerSource) canShowHoles(call *wire.Event) bool {
	transport := call.ID.Flow.Transport
	return transport == wire.TCP || !call.DeliveryUnknown && (!call.Outbound || s.isCaptured(call.Peer))
}

// FindUnprovedLoss implements ledger.Source.
func (s *ledgerSource) FindUnprovedLoss(call *wire.Event, searched timeline.Range, losses *ledger.Losses) (timeline.Range, []timeline.Missing, error) {
	if len(losses.Bursts)+len(losses.Drops) == 0 {
		return timeline.Range{}, nil, nil
	}
	r := s.newReader(s.store, s.host)
	near := timeline.Range{Start: call.Time, End: min(searched.End, call.Time+pairingHorizon)}
	signless := near // the range in which a loss can have left no hole
	activity := s.measureActivity(r, call, searched)
	if call.ID.Flow.Transport == wire.TCP {
		signless = timeline.Range{Start: max(call.Time, activity.lastTime), End: searched.End}
		if activity.hasPayload || r.decoder.GetTraits(call.ID.Flow).HasRoles ||
			activity.isClosed && !r.hasOtherConnection(call, near) { // otherwise the reply may use another connection
			if activity.isClosed {
				signless = timeline.Range{}
			}
			near = near.Intersect(signless)
		}
	} else if s.canShowHoles(call) && r.isGaplessUntil(call, activity.lastTime, losses.Holes) {
		near.Start = max(near.Start, activity.lastTime)
	}
	masks := r.selectMaskingBursts(call, clipRanges(losses.Bursts, near), losses.Holes)
	masks = append(masks, r.selectMaskingDrops(call, losses.Drops, signless)...)
	var span timeline.Range
	if len(masks) > 0 {
		span = masks[0]
	} else if !call.Outbound && !r.isCaptured(call.Peer) {
		span = r.findBurstOfNestedReply(call, clipRanges(losses.Bursts, timeline.Range{Start: max(near.End, call.Time, activity.lastTime), End: searched.End}))
	}
	return span, omitUndecided(selectUnreadable(r.missing)), r.err
}

// isGaplessUntil reports whether the datagrams on the flow of the reply to call have consecutive numbers from before call until end.
// holes are those of the tiles in between.
func (r *reader) isGaplessUntil(call *wire.Event, end int64, holes []ledger.Hole) bool {
	scan, first := r.newConnectionScan(call), timeline.TileAt(call.Time)
	replyFlow := ledger.HashFlow(call.ID.Flow.Reverse())
	if end <= call.Time || slices.ContainsFunc(holes, func(hole ledger.Hole) bool { return hole.Flow == replyFlow }) {
		return false
	}
	for tile := first; tile <= timeline.TileAt(end); tile++ {
		if scan.mayHoldConnection(tile) && (len(r.readPackets(tile).Missing) > 0 || len(scan.listIdleSpans(tile, timeline.Range{Start: call.Time, End: end})) > 0) {
			return false
		}
	}
	_, found := scan.findPreviousTile(timeline.TileAt(end-r.model.Parameters.MaxActivation)+1, first-1)
	own := scan.measureActivity(r.readPackets(first))
	return found || !own.IsEmpty() && own.Start <= call.Time
}

// connectionActivity is what the host's tap shows of the connection of a call, after that call.
type connectionActivity struct {
	lastTime   int64 // of the last packet that would show a hole
	hasPayload bool  // the callee sent payload in the tile of the call or of the last packet
	isClosed   bool  // the tap holds the callee's FIN, before which any loss has left a hole
}

// measureActivity returns the activity of the connection of call in span, which starts at call.
func (s *ledgerSource) measureActivity(r *reader, call *wire.Event, span timeline.Range) (activity connectionActivity) {
	if !s.canShowHoles(call) {
		return connectionActivity{lastTime: span.End}
	}
	scan, first, last := r.newConnectionScan(call), timeline.TileAt(span.Start), timeline.TileAt(span.End-1)
	for last > first && r.err == nil && !(scan.mayHoldConnection(last) && scan.isActive(r.readPackets(last))) {
		last--
	}
	for _, tile := range [...]timeline.Tile{first, last} {
		segments := r.readPackets(tile).FindConnection(scan.flow).Segments[scan.direction]
		activity.lastTime = max(activity.lastTime, scan.measureActivity(r.readPackets(tile)).End-1)
		activity.hasPayload = activity.hasPayload || hasPayload(segments)
		activity.isClosed = activity.isClosed || slices.ContainsFunc(segments, func(segment flow.Segment) bool {
			return segment.Flags&packet.FIN != 0 && segment.Time > call.Time
		})
	}
	return activity
}

// hasOtherConnection reports whether the tiles of span hold another connection with the remote address of call.
func (r *reader) hasOtherConnection(call *wire.Event, span timeline.Range) bool {
	flow := getOutboundFlow(call.ID.Flow, call.Outbound)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			if other := connections[i].Flow; other != flow && other.Destination.Addr() == flow.Destination.Addr() {
				return true
			}
		}
	}
	return false
}

// findBurstOfNestedReply returns the rest of the first of bursts in which the host's tap missed the reply to a call that the
// callee made right after it received call, or an empty range. Its own reply is then likely to follow within that burst.
func (r *reader) findBurstOfNestedReply(call *wire.Event, bursts []timeline.Range) timeline.Range {
	nested := timeline.Range{Start: call.Time, End: call.Time + flow.MaxProcessReaction}
	for _, burst := range bursts {
		for tile := timeline.TileAt(burst.Start); tile <= timeline.TileAt(burst.End-1); tile++ {
			stored := r.readCachedOutline(tile)
			if stored != nil && !slices.ContainsFunc(stored.linkedCalls, func(call linkedCall) bool { return nested.Contains(call.time) }) {
				continue
			}
			for _, reply := range r.readObservation(tile).Events {
				if reply.Origin == wire.Recovered && !reply.Outbound && reply.Call != nil && nested.Contains(reply.Call.Time) &&
					burst.Contains(reply.Time) && (reply.To == call.To || reply.To == deployment.UnknownComponent) {
					return timeline.Range{Start: reply.Time, End: burst.End}
				}
			}
		}
	}
	return timeline.Range{}
}
