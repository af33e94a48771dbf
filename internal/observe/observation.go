package observe

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// neighbourhood is how far on both sides of its tile an observation needs coverage to be complete.
const neighbourhood = int64(350 * time.Millisecond)

// indexedObservation is the result of the last stage.
type indexedObservation struct {
	wire.Observation
	replies replyIndex
}

func (o *indexedObservation) Size() int { return o.Observation.Size() + 4*len(o.replies) }

func (o *indexedObservation) findReply(call *wire.Event) *wire.Event {
	return o.replies.findReply(o.Events, call)
}

func (r *reader) readObservation(tile timeline.Tile) *indexedObservation {
	return readStage(r, observationStage, tile, observeTile)
}

func observeTile(r *reader, tile timeline.Tile) *indexedObservation {
	var lost []wire.Event
	for revealing := tile; revealing <= tile+1; revealing++ {
		lost = append(lost, r.listLostEvents(revealing, tile.Range())...)
	}
	events, lostCalls := r.linkEvents(tile, len(lost))
	for _, event := range append(lost, lostCalls...) {
		index := sort.Search(len(events), func(i int) bool {
			return cmp.Or(cmp.Compare(events[i].Time, event.Time), cmp.Compare(events[i].Kind, event.Kind)) > 0
		})
		events = slices.Insert(events, index, event)
	}
	observation := &indexedObservation{wire.Observation{Events: events, PossibleLoss: r.listPossibleLoss(tile)}, newReplyIndex(events)}
	observation.Missing, observation.OptionalMissing = splitMissing(r.missing, tile.Range().Widen(neighbourhood))
	return observation
}

// listLostEvents returns the lost messages in span that lie in the holes that tile revealed.
func (r *reader) listLostEvents(tile timeline.Tile, span timeline.Range) []wire.Event {
	isRelevant := false
	for _, hole := range r.readMessages(tile).Holes {
		isRelevant = isRelevant || hole.Span.Overlaps(span)
	}
	if !isRelevant {
		return nil
	}
	revealed := r.readLosses(tile)
	events := slices.Clone(revealed.proved)
	for i := range revealed.remainders {
		events = append(events, r.listUnproved(&revealed.remainders[i], tile)...)
	}
	return slices.DeleteFunc(events, func(event wire.Event) bool { return !span.Contains(event.Time) })
}

// linkEvents returns a copy of the messages of tile, with capacity for spareCount more, in which every
// reply refers to its call. It also returns the lost calls that it had to create for that.
func (r *reader) linkEvents(tile timeline.Tile, spareCount int) (events, lostCalls []wire.Event) {
	decoded, links := r.readMessages(tile).Events, r.readPairing(tile).links
	events = make([]wire.Event, 0, len(decoded)+spareCount)
	for i := 0; i < len(decoded) && r.err == nil; i++ {
		if call := &decoded[i]; call.DeliveryUnknown && call.Kind == wire.KindCall && !r.isAnswered(call, call.Time+pairingHorizon) {
			continue // the network lost it
		}
		events = append(events, decoded[i])
		event := &events[len(events)-1]
		if event.Kind == wire.KindCall {
			event.DeliveryUnknown = false
		}
		if event.Kind != wire.KindReply || event.Call != nil {
			continue
		}
		link := &links[0]
		links = links[1:]
		if event.Call = cmp.Or(link.call, r.findProvedCall(event, link)); event.Call == nil && !link.lossSpan.IsEmpty() {
			// No other tile knows of this call, so its Time must lie in this one.
			call := newCounterpart(event, r.narrowSpan(link.lossSpan))
			call.Time = min(max(call.Time, tile.Range().Start), event.Time)
			event.Call, lostCalls = new(call.Ref()), append(lostCalls, call)
		}
	}
	return events, lostCalls
}

// findProvedCall returns the lost call of reply if the hole of link accounts for it, or else nil.
func (r *reader) findProvedCall(reply *wire.Event, link *callLink) *wire.Ref {
	if link.hole.Span.IsEmpty() {
		return nil
	}
	id := newCounterpart(reply, link.lossSpan).ID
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
	for i := range ranges {
		ranges[i] = ranges[i].Intersect(tile.Range())
	}
	return timeline.MergeRanges(ranges)
}
