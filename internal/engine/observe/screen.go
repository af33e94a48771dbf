package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Relevance says whether a search selects a message.
type Relevance uint8

// The relevances.
const (
	Irrelevant           Relevance = iota
	RelevantIfUnanswered           // for a call
	Relevant
)

// firstReplySearch is the length of the first range after a screened one in which replies are searched. Each
// further range is twice as long.
const firstReplySearch = int64(8 * time.Millisecond)

// ScreenTap reports whether host can have captured a relevant message in span, which lies in one tile. It
// reads no peer and usually decodes only span, so it is far cheaper than ReadObservation. A true result
// proves nothing. missing lists the absent coverage on which a false one depends.
func (o *Observer) ScreenTap(store Store, host deployment.HostIndex, span timeline.Range,
	getRelevance func(*wire.Event) Relevance) (possible bool, missing []timeline.Missing, err error) {
	r := o.newReader(store, host)
	tap := r.decodeRange(span, acceptAnyPeer)
	if r.err != nil || tap.UndecodedByteCount > 0 { // a peer's packets may make those bytes decodable
		return true, nil, r.err
	}
	awaited := awaitedReplies{}
	for i := range tap.Events {
		event := &tap.Events[i]
		if !span.Contains(event.Time) {
			continue
		}
		switch relevance := getRelevance(event); {
		case relevance == Relevant || !awaited.applyEvent(event):
			return true, nil, nil
		case relevance == RelevantIfUnanswered:
			awaited[getCallKey(event)] = true
		}
	}
	possible = !r.hasPromptReplies(awaited, span.End)
	return possible, tap.Missing, r.err
}

// awaitedReplies is the set of the keys of the relevant calls that have no reply yet.
type awaitedReplies map[callKey]bool

// applyEvent removes the key of a reply. It fails if event is a call with an awaited key, since the next
// reply is then ambiguous.
func (a awaitedReplies) applyEvent(event *wire.Event) bool {
	if event.Kind == wire.KindReply {
		delete(a, getCallKey(event))
	}
	return event.Kind != wire.KindCall || !a[getCallKey(event)]
}

// hasPromptReplies reports whether the host's own tap holds each of awaited within pairingHorizon after start.
func (r *reader) hasPromptReplies(awaited awaitedReplies, start int64) bool {
	span := timeline.Range{End: start}
	for length := firstReplySearch; len(awaited) > 0 && span.End < start+pairingHorizon; length *= 2 {
		span = timeline.Range{Start: span.End, End: span.End + length}.Intersect(timeline.TileAt(span.End).Range())
		peers := map[deployment.HostIndex]bool{}
		for key := range awaited {
			peers[key.peer] = true
		}
		tap := r.decodeRange(span, func(peer deployment.HostIndex) bool { return peers[peer] })
		if len(tap.Missing) > 0 {
			return false
		}
		for i := range tap.Events {
			if event := &tap.Events[i]; span.Contains(event.Time) && !awaited.applyEvent(event) {
				return false
			}
		}
	}
	return len(awaited) == 0
}

// decodeRange returns at least the messages with the accepted peers that the host's own tap captured in span,
// which lies in one tile. It decodes the packets of span alone if they consist of whole messages that need no
// earlier ones. A retransmission then counts as another message.
func (r *reader) decodeRange(span timeline.Range, acceptsPeer func(deployment.HostIndex) bool) *decode.Tap {
	tile := timeline.TileAt(span.Start)
	own := r.readPackets(tile)
	if span == tile.Range() || len(own.Missing) > 0 || own.UndecodedByteCount > 0 || r.decoder.PairsByOrder() {
		return r.readTap(tile)
	}
	selected := selectPackets(own, span, acceptsPeer)
	tap := r.decoder.DecodeTile(r.host, tile, func(other timeline.Tile) *decode.Packets {
		if other == tile {
			return selected
		}
		return noPackets
	})
	if tap.UndecodedByteCount+tap.UnknownComponentCount+tap.UnknownTypeCount > 0 ||
		slices.ContainsFunc(tap.Events, func(event wire.Event) bool { return event.Origin == wire.Lost }) {
		return r.readTap(tile)
	}
	return tap
}

func acceptAnyPeer(deployment.HostIndex) bool { return true }

// selectPackets returns the connections with the accepted peers that have a payload in span, with only
// the segments of span.
func selectPackets(packets *decode.Packets, span timeline.Range, acceptsPeer func(deployment.HostIndex) bool) *decode.Packets {
	var connections []decode.Connection
	for i := range packets.Connections {
		whole := &packets.Connections[i]
		if !acceptsPeer(whole.Peer) {
			continue
		}
		inbound, outbound := decode.SelectSegments(whole.Segments[decode.Inbound], span), decode.SelectSegments(whole.Segments[decode.Outbound], span)
		if slices.ContainsFunc(inbound, hasPayload) || slices.ContainsFunc(outbound, hasPayload) {
			part := *whole
			part.Segments[decode.Inbound], part.Segments[decode.Outbound] = inbound, outbound
			connections = append(connections, part)
		}
	}
	return decode.NewPackets(connections)
}

func hasPayload(segment decode.Segment) bool { return segment.Length > 0 }
