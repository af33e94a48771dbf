package ledger

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// Flags of wire.ID.Ordinal. The sequence number of a lost message is unknown, so its ID derives from that
// of the message that proves it, or from the start of its hole. Both hosts know those.
const (
	provedOrdinal   = 1 << 30
	UnprovedOrdinal = 1 << 29
)

// IsDerived reports whether id is that of a lost message of which no byte was captured.
func IsDerived(id wire.ID) bool { return id.Ordinal&(provedOrdinal|UnprovedOrdinal) != 0 }

// NewCounterpart returns the lost call of a reply or the lost reply to a call, which lies in span.
func NewCounterpart(proof *wire.Event, span timeline.Range) wire.Event {
	lost := wire.Event{Message: wire.Message{
		ID:   wire.ID{Flow: proof.ID.Flow.Reverse(), Sequence: proof.ID.Sequence, Ordinal: proof.ID.Ordinal | provedOrdinal},
		Kind: wire.KindCall, CallID: proof.CallID, From: proof.To, To: proof.From, Peer: proof.Peer, Outbound: !proof.Outbound,
	}}
	if proof.Kind == wire.KindCall {
		lost.Kind = wire.KindReply
		lost.Call = new(proof.Ref())
	}
	MarkLost(&lost, span)
	return lost
}

// MarkLost makes event a lost message that lies in span.
func MarkLost(event *wire.Event, span timeline.Range) {
	event.Origin = wire.Lost
	event.Type = wire.UnknownType
	event.Uncertainty = (span.End - span.Start) / 2
	event.Time = span.Start + event.Uncertainty
	event.EffectiveTime = event.Time
}

// NarrowToLosses returns the least part of span that holds all its bursts, or else all its drops, or else span. The result is
// never empty.
func NarrowToLosses(span timeline.Range, bursts, drops []timeline.Range) timeline.Range {
	span.Start = min(span.Start, span.End-1)
	for _, ranges := range [...][]timeline.Range{bursts, drops} {
		var hull timeline.Range
		for _, loss := range ranges {
			if part := loss.Intersect(span); !part.IsEmpty() {
				hull = hull.Hull(part)
			}
		}
		if !hull.IsEmpty() {
			return hull
		}
	}
	return span
}
