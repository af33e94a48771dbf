package observe

import (
	"cmp"
	"slices"
	"sort"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// neighbourhood is how far on both sides of its tile an observation needs coverage to be complete.
const neighbourhood = int64(350 * time.Millisecond)

// indexedObservation is the result of observationStage.
type indexedObservation struct {
	wire.Observation
	losses    ledger.Losses
	eventSize int // in bytes; 0 if the message stage holds the events
	replies   ledger.Events
}

func (o *indexedObservation) Size() int {
	return int(unsafe.Sizeof(*o)) + o.eventSize + o.replies.MeasureIndex()
}

func (r *reader) readObservation(tile timeline.Tile) *indexedObservation {
	return readStage(r, observationStage, tile, observeTile)
}

func observeTile(r *reader, tile timeline.Tile) *indexedObservation {
	if stored := r.readDelta(tile); stored != nil {
		if observation := r.applyDelta(stored, tile); observation != nil {
			return observation
		}
	}
	var lost []wire.Event
	for revealing := tile; revealing <= tile+1; revealing++ {
		lost = append(lost, r.listLostEvents(revealing, tile.Range())...)
	}
	decoded, calls, lostCalls := r.findOrphanCalls(tile)
	if r.err != nil {
		return &indexedObservation{}
	}
	lost = append(lost, lostCalls...)
	observation := &indexedObservation{losses: r.outlineLosses(tile)}
	events := slices.Clip(decoded.Events)
	hasMoves := decoded.hasMoves
	observation.Blocks = r.deriveBlocks(tile)
	if !decoded.linkOrphans(calls) || len(lost) > 0 || decoded.hasUnknownDelivery || len(observation.Blocks) > 0 {
		arena := mergeLostEvents(r.resolveDelivery(decoded.listLinkedEvents(calls)), lost)
		events, observation.eventSize = arena.Events, arena.Size()
		hasMoves = r.hasMoves(events)
		wire.MarkBacklogs(events, observation.Blocks)
	}
	observation.Events, observation.replies.List, observation.HasMoves = events, events, hasMoves
	observation.PossibleLoss, observation.SendsMulticast = r.listPossibleLoss(tile), sendsMulticast(r.readPackets(tile))
	observation.LostInputs = r.listLostInputs(tile)
	if r.hasRaSTA {
		cause := r.diagnoseSilence(tile)
		r.missing = append(r.missing, r.convertCauses(r.host, tile, cause)...)
	}
	filterCause := r.diagnoseControlFilter(tile)
	caseCause := r.diagnoseCaseRequirements(tile, decoded.Events)
	r.missing = append(r.missing, r.convertCauses(r.host, tile, filterCause, caseCause, r.diagnoseOverlay(tile), r.diagnoseMovedReceiver(tile))...)
	r.missing = append(r.missing, r.listOutages(tile)...)
	observation.Resets = listResets(r.readMessages(tile).Signals)
	relevant := r.selectRelevant(tile, events)
	r.missing = append(r.missing, relevant...)
	observation.Awaited = r.takeAwaited(tile)
	observation.Missing, observation.OptionalMissing = splitMissing(r.missing, tile.Range().Widen(neighbourhood))
	r.requireCallSearch(&observation.Observation, tile)
	requireInterruptions(&observation.Observation, r.readPairing(tile))
	observation.TapMissing = r.selectOwnMissing(observation.Missing, tile.Range())
	return observation
}

// mergeLostEvents returns an arena with copies of sources, which are sorted, and of lost.
func mergeLostEvents(sources []*wire.Event, lost []wire.Event) wire.Arena {
	var size wire.ArenaSize
	for _, source := range sources {
		size.AddEvent(source)
	}
	for i := range lost {
		event := &lost[i]
		index := sort.Search(len(sources), func(j int) bool {
			return cmp.Or(cmp.Compare(sources[j].Time, event.Time), cmp.Compare(sources[j].Kind, event.Kind)) > 0
		})
		sources = slices.Insert(sources, index, event)
		size.AddEvent(event)
	}
	arena := wire.NewArena(size)
	arena.Events = arena.Events[:len(sources)]
	for i, source := range sources {
		arena.CopyEvent(&arena.Events[i], source)
	}
	return arena
}

func listResets(signals []dissect.Signal) (resets []wire.Message) {
	for _, signal := range signals {
		if signal.Kind == dissect.Reset || signal.Kind == dissect.IdleReset || signal.Kind == dissect.Disconnect {
			resets = append(resets, newReset(signal))
		}
	}
	return resets
}

func newReset(signal dissect.Signal) wire.Message {
	return wire.Message{
		ID: wire.ID{Flow: signal.Flow}, Time: signal.Time, Peer: signal.Peer, Outbound: signal.Outbound,
		Type: wire.UnknownType, From: deployment.UnknownComponent, To: deployment.UnknownComponent,
	}
}

// hasMoves reports whether one of events shows a component on a host other than its primary one.
func (r *reader) hasMoves(events []wire.Event) bool {
	hasMoved := func(sighting deployment.Sighting) bool {
		return sighting.Component != deployment.UnknownComponent && r.primaryHosts[sighting.Component] != sighting.Host
	}
	for i := range events {
		if sender, receiver := events[i].GetSightings(r.host); hasMoved(sender) || hasMoved(receiver) {
			return true
		}
	}
	return false
}

// listLostEvents returns the lost messages in span that lie in the holes that tile revealed.
func (r *reader) listLostEvents(tile timeline.Tile, span timeline.Range) []wire.Event {
	if !overlapsHole(r.readRevealedHoles(tile, span), span) {
		return nil
	}
	revealed := r.readLosses(tile)
	events := slices.Clone(revealed.proved)
	for i := range revealed.remainders {
		events = append(events, r.listUnproved(&revealed.remainders[i], tile)...)
	}
	return slices.DeleteFunc(events, func(event wire.Event) bool { return !span.Contains(event.Time) })
}

// findOrphanCalls returns the messages of tile, the call of each of their orphans or nil, and the lost calls that it had
// to create for that.
func (r *reader) findOrphanCalls(tile timeline.Tile) (decoded *messages, calls []*wire.Ref, lostCalls []wire.Event) {
	paired := r.readPairing(tile)
	if r.err != nil {
		return nil, nil, nil
	}
	decoded, links := paired.decoded, paired.links
	calls = make([]*wire.Ref, len(decoded.orphans))
	for i := 0; i < len(calls) && r.err == nil; i++ {
		reply, link := decoded.orphans[i], &links[i]
		calls[i] = cmp.Or(link.call, r.findProvedCall(reply, link))
		if calls[i] == nil && !link.lossSpan.IsEmpty() {
			// No other tile knows of this call, so its Time must lie in this one.
			call := ledger.NewCounterpart(reply, r.narrowSpan(link.lossSpan))
			call.Time = min(max(call.Time, tile.Range().Start), reply.Time)
			calls[i] = new(call.Ref())
			lostCalls = append(lostCalls, call)
		}
	}
	return decoded, calls, lostCalls
}

// resolveDelivery replaces each call of unknown delivery that is answered within pairingHorizon by a copy that was
// delivered, and returns events. The others stay, since their handler may be slow or hang.
func (r *reader) resolveDelivery(events []*wire.Event) []*wire.Event {
	for index, event := range events {
		if event.Kind == wire.KindCall && event.DeliveryUnknown &&
			r.isAnswered(event, event.Time+pairingHorizon, timeline.TileAt(event.Time+pairingHorizon)) {
			events[index] = new(*event)
			events[index].DeliveryUnknown = false
		}
	}
	return events
}

// findProvedCall returns the lost call of reply if the hole of link accounts for it, or else nil.
func (r *reader) findProvedCall(reply *wire.Event, link *callLink) *wire.Ref {
	if link.hole.Span.IsEmpty() {
		return nil
	}
	id := ledger.NewCounterpart(reply, link.lossSpan).ID
	for _, proved := range r.readLosses(timeline.TileAt(link.hole.Span.End - 1)).proved {
		if proved.ID == id {
			return new(proved.Ref())
		}
	}
	return nil
}

func (r *reader) listPossibleLoss(tile timeline.Tile) []timeline.Range {
	own := r.readPackets(tile)
	ranges := slices.Concat(r.listBursts(tile.Range()), own.Drops)
	for _, hole := range r.listHoles(tile.Range()) {
		if !slices.ContainsFunc(ranges, hole.Span.Overlaps) {
			ranges = append(ranges, hole.Span)
		}
	}
	if own.CutPacketCount > 0 {
		ranges = append(ranges, tile.Range())
	}
	ranges = clipRanges(ranges, tile.Range())
	for _, hole := range r.readIdleHoles(tile) {
		ranges = append(ranges, hole.Span)
	}
	for _, link := range r.readPairing(tile).links {
		if !link.possibleLoss.IsEmpty() {
			ranges = append(ranges, link.possibleLoss)
		}
	}
	return timeline.MergeRanges(ranges)
}
