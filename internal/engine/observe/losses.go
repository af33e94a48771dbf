package observe

import (
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/wire"
)

// pairingHorizon is how far from a hole the other halves of its lost calls and replies are searched.
const pairingHorizon = ledger.PromptDelay

// losses holds the content of the holes that one tile revealed. It lies in that tile or the one before.
type losses struct {
	proved      []wire.Event // lost calls whose reply was captured, and lost replies whose call was
	remainders  []remainder
	isExplained map[decode.Hole]bool // see ledger.Hole
}

// remainder is a hole that holds count messages besides the proved ones.
type remainder struct {
	decode.Hole
	count   int
	traffic flowTraffic
}

func (l *losses) Size() int {
	return wire.MeasureEvents(l.proved) + len(l.remainders)*int(unsafe.Sizeof(remainder{}))
}

func (r *reader) readLosses(tile timeline.Tile) *losses {
	return readStage(r, lossStage, tile, explainHoles)
}

func explainHoles(r *reader, tile timeline.Tile) *losses {
	result := &losses{isExplained: map[decode.Hole]bool{}}
	claimed := map[*wire.Event]bool{}
	holes := r.readMessages(tile).Holes
	for i, traffic := range r.readHoleTraffic(tile) {
		if r.err != nil {
			return nil
		}
		hole := holes[i]
		proved := r.findLostCalls(hole, tile)
		open := r.listUnansweredCalls(hole, &traffic, tile)
		if len(open) > 0 || traffic.hasOnlyReplies {
			pairCount, isExact := r.countUnprovedCalls(hole, &traffic, tile)
			if isExact && traffic.estimateRemainder(hole, len(proved)+pairCount) == 0 {
				result.isExplained[hole], open = true, nil
			}
		}
		// The latest calls come first: an older one without a reply is more probably still running.
		for _, call := range slices.Backward(open) {
			if !claimed[call] && len(proved) < traffic.getCapacity(hole) {
				claimed[call] = true
				span := timeline.Range{Start: max(hole.Span.Start, call.EffectiveTime+1), End: hole.Span.End}
				proved = append(proved, ledger.NewCounterpart(call, r.narrowSpan(span)))
			}
		}
		result.proved = append(result.proved, proved...)
		if count := traffic.estimateRemainder(hole, len(proved)); count > 0 {
			result.remainders = append(result.remainders, remainder{hole, count, traffic})
		}
	}
	return result
}

// countUnprovedCalls returns the number of calls that the opposite flow lost at the time of hole, which tile revealed,
// and that no captured reply proves. isExact is set if their replies lie in hole, and both numbers are no estimates.
func (r *reader) countUnprovedCalls(hole decode.Hole, traffic *flowTraffic, tile timeline.Tile) (count int, isExact bool) {
	isExact = traffic.hasOnlyReplies && traffic.isCountExact(hole)
	for next := tile - 1; next <= tile+1; next++ {
		decoded := r.readMessages(next)
		for i, other := range decoded.Holes {
			if other.Flow != hole.Flow.Reverse() || !other.Span.Overlaps(hole.Span) {
				continue
			}
			if opposite := r.readHoleTraffic(next)[i]; opposite.callCount > traffic.callCount {
				count += max(0, opposite.estimateRemainder(other, len(r.findLostCalls(other, next))+r.countEarlierLostReplies(hole, other, traffic)))
				isExact = isExact && opposite.isCountExact(other) && opposite.eventCount+opposite.replyCount == 0
			}
		}
		// On a flow with slow replies, the hole may hold the reply to an old call instead.
		isExact = isExact && !slices.ContainsFunc(decoded.orphans, func(reply *wire.Event) bool {
			return reply.ID.Flow == hole.Flow && reply.Time > next.Range().Start+flow.MaxProcessReaction &&
				!hole.Span.Widen(flow.MaxProcessReaction).Contains(reply.Time)
		})
	}
	return count, isExact && count > 0
}

// countEarlierLostReplies returns the number of messages in the holes that precede replies on its flow and overlap calls.
// Each may answer one of those calls.
func (r *reader) countEarlierLostReplies(replies, calls decode.Hole, traffic *flowTraffic) (count int) {
	last := timeline.TileAt(replies.Span.End - 1)
	for tile := last - 1; tile <= last; tile++ {
		for _, earlier := range r.readMessages(tile).Holes {
			if earlier.Flow == replies.Flow && flow.Subtract(earlier.Start, replies.Start) < 0 && earlier.Span.Overlaps(calls.Span) {
				count += traffic.estimateRemainder(earlier, 0)
			}
		}
	}
	return count
}

// findLostCalls returns the calls in hole, which tile revealed, that a reply proves.
func (r *reader) findLostCalls(hole decode.Hole, tile timeline.Tile) (calls []wire.Event) {
	for next := tile - 1; next <= timeline.TileAt(hole.Span.End+pairingHorizon); next++ {
		if next > tile+1 && r.isSelfSufficient(hole.Peer, next) && !r.hasReplyToAbsentCall(hole, tile, next) {
			continue
		}
		isCandidate := func(reply *wire.Event) bool {
			return reply.Peer == hole.Peer && reply.Outbound != hole.Outbound && reply.Time >= hole.Span.Start
		}
		if !slices.ContainsFunc(r.readMessages(next).orphans, isCandidate) {
			continue
		}
		paired := r.readPairing(next)
		for i, link := range paired.links {
			if reply := paired.decoded.orphans[i]; link.hole == hole && isCandidate(reply) {
				calls = append(calls, ledger.NewCounterpart(reply, r.narrowSpan(link.lossSpan)))
			}
		}
	}
	return calls
}

// listUnansweredCalls returns, in time order, the calls without a reply for which hole, which tile
// revealed, is the first that can hold it.
func (r *reader) listUnansweredCalls(hole decode.Hole, traffic *flowTraffic, tile timeline.Tile) (calls []*wire.Event) {
	needsOwnConnection := r.decoder.GetTraits(hole.Flow).HasRoles
	for next := timeline.TileAt(hole.Span.Start - pairingHorizon); next <= tile; next++ {
		earlier := r.readMessages(next)
		for _, call := range earlier.openCalls {
			if call.Time < hole.Span.End && !call.DeliveryUnknown && !call.IsConnectionAttempt() && traffic.canCarryReply(hole, call) &&
				(!needsOwnConnection || call.ID.Flow == hole.Flow.Reverse()) &&
				!r.isAnswered(call, hole.Span.End+pairingHorizon, tile+1) {
				calls = append(calls, call)
			}
		}
		for _, other := range earlier.Holes {
			if next < tile && other.Flow == hole.Flow {
				calls = slices.DeleteFunc(calls, func(call *wire.Event) bool { return call.Time < other.Span.End })
			}
		}
	}
	return calls
}

// isAnswered reports whether a tap captured, by deadline, the reply to one of messages.openCalls. After lastDecoded
// it may overlook a reply that the host's own tap lacks.
func (r *reader) isAnswered(call *wire.Event, deadline int64, lastDecoded timeline.Tile) bool {
	key := getCallKey(call)
	reference := call.Ref()
	for tile := timeline.TileAt(call.Time - ledger.GetMaxReplyLead(call)); tile <= timeline.TileAt(deadline); tile++ {
		if tile > lastDecoded && r.isSelfSufficient(call.Peer, tile) && !hasReply(r.decodePeerAlone(call.Peer, tile), key) {
			continue
		}
		if len(r.readMessages(tile).listOrphans(key)) > 0 && r.readPairing(tile).isLinked(key, reference) {
			return true
		}
	}
	return false
}

// hasReply reports whether one of events is a reply with key.
func hasReply(events []wire.Event, key callKey) bool {
	for i := range events {
		if event := &events[i]; event.CallID == key.id && event.Kind == wire.KindReply && getCallKey(event) == key {
			return true
		}
	}
	return false
}

// listUnproved returns the messages of a remainder that tile revealed. If the opposite direction of the
// connection lost messages at the same time, they are calls and their replies.
func (r *reader) listUnproved(own *remainder, tile timeline.Tile) (events []wire.Event) {
	other, pairCount := r.countLostPairs(own, tile)
	for index := range pairCount {
		if own.traffic.callCount > other.traffic.callCount {
			call, _ := r.newLostPair(own, other, index)
			events = append(events, call)
		} else {
			_, reply := r.newLostPair(other, own, index)
			events = append(events, reply)
		}
	}
	for index := pairCount; index < own.count && !own.traffic.hasOnlyReplies; index++ {
		events = append(events, own.newEvent(index, r.narrowSpan(own.Span)))
	}
	return events
}

// countLostPairs returns the number of calls that own, which tile revealed, and the opposite remainder lost with their replies.
func (r *reader) countLostPairs(own *remainder, tile timeline.Tile) (other *remainder, count int) {
	other, otherTile := r.findOpposite(own, tile)
	if other == nil {
		return nil, 0
	}
	if mutual, _ := r.findOpposite(other, otherTile); mutual == nil || mutual.Hole != own.Hole {
		return nil, 0
	}
	return other, min(own.count, other.count)
}

// findOpposite returns the first remainder that can hold the replies to the calls of own or the calls of
// its replies, and the tile that revealed it.
func (r *reader) findOpposite(own *remainder, tile timeline.Tile) (*remainder, timeline.Tile) {
	for next := tile - 1; next <= tile+1; next++ {
		if !slices.ContainsFunc(r.readMessages(next).Holes, func(hole decode.Hole) bool { return hole.Flow == own.Flow.Reverse() }) {
			continue
		}
		remainders := r.readLosses(next).remainders
		for i := range remainders {
			other := &remainders[i]
			if other.Flow == own.Flow.Reverse() && other.Span.Overlaps(own.Span) && other.traffic.callCount != own.traffic.callCount {
				return other, next
			}
		}
	}
	return nil, tile
}

func (r *reader) newLostPair(calls, replies *remainder, index int) (call, reply wire.Event) {
	call = calls.newEvent(index, r.narrowSpan(timeline.Range{Start: calls.Span.Start, End: min(calls.Span.End, replies.Span.End)}))
	call.Kind = wire.KindCall
	span := r.narrowSpan(timeline.Range{Start: max(replies.Span.Start, call.Time-call.Uncertainty), End: replies.Span.End})
	return call, ledger.NewCounterpart(&call, span)
}

func (h *remainder) newEvent(index int, span timeline.Range) wire.Event {
	event := wire.Event{Message: wire.Message{
		ID:   wire.ID{Flow: h.Flow, Sequence: uint64(h.Start / h.Unit), Ordinal: ledger.UnprovedOrdinal | uint32(index)},
		From: h.traffic.from, To: h.traffic.to, Peer: h.Peer, Outbound: h.Outbound,
	}}
	ledger.MarkLost(&event, span)
	return event
}
