package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// addRejectedCalls adds a connection failure to tap for each UDP call that an ICMP error of tile ends. A connected socket
// reports that error to its caller at once.
func (r *reader) addRejectedCalls(tile timeline.Tile, tap *decode.Tap) {
	var failures []wire.Event
	isMatched := map[*wire.Event]bool{} // each error concerns another datagram
	for _, signal := range r.listDatagramErrors(tile, tap.Signals) {
		span := timeline.Range{Start: signal.Time - burstRadius, End: signal.Time}
		var previous []wire.Event
		if span.Start < tile.Range().Start {
			previous = r.decodePeerAlone(signal.Peer, tile-1)
		}
		sent := slices.DeleteFunc(listFlowEvents(signal.Flow, span, previous, tap.Events), func(event *wire.Event) bool { return isMatched[event] })
		if quoted := r.selectQuoted(sent, signal); len(quoted) > 0 {
			sent = quoted
		}
		// The error need not quote enough to tell several datagrams apart. If the receiver is down, it rejects the latest too.
		if len(sent) == 0 || len(sent) > 1 && r.hasDatagramAfterError(signal) {
			continue
		}
		call := sent[len(sent)-1]
		isMatched[call] = true
		if signal.Time >= tile.Range().Start && isUnansweredCall(call, previous, tap.Events) && !r.isAnsweredAfter(call, tile) {
			failures = append(failures, newRejection(call, signal.Time))
			tap.ContextFlows = addFlow(tap.ContextFlows, getOutboundFlow(signal.Flow, signal.Outbound))
		}
	}
	if len(failures) > 0 {
		sources := make([]*wire.Event, len(tap.Events))
		for i := range sources {
			sources[i] = &tap.Events[i]
		}
		tap.Arena = mergeLostEvents(sources, failures)
	}
}

// selectQuoted returns those of sent whose datagram the error of signal quotes.
func (r *reader) selectQuoted(sent []*wire.Event, signal dissect.Signal) (quoted []*wire.Event) {
	direction := flow.Direction(convertBool(signal.Outbound))
	for _, event := range sent {
		connection := r.readRepairedPackets(timeline.TileAt(event.Time)).FindConnection(getOutboundFlow(signal.Flow, signal.Outbound))
		segments := flow.SelectSegments(connection.Segments[direction], timeline.Range{Start: event.Time, End: event.Time + 1})
		if slices.ContainsFunc(segments, func(s flow.Segment) bool { return packet.HashDatagram(connection.GetPayload(&s)) == signal.Sequence }) {
			quoted = append(quoted, event)
		}
	}
	return quoted
}

// listDatagramErrors returns the ICMP errors for datagrams among the signals of tile. The first of a flow is preceded by the
// errors in the previous tile that can concern the same datagrams.
func (r *reader) listDatagramErrors(tile timeline.Tile, signals []dissect.Signal) (selected []dissect.Signal) {
	for _, signal := range signals {
		if signal.Kind != dissect.Unreachable || signal.Flow.Transport != wire.UDP {
			continue
		}
		if start := signal.Time - burstRadius; start < tile.Range().Start &&
			!slices.ContainsFunc(selected, func(other dissect.Signal) bool { return other.Flow == signal.Flow }) {
			for _, rejection := range r.readPackets(tile - 1).FindConnection(getOutboundFlow(signal.Flow, signal.Outbound)).Rejections {
				if rejection.Time >= start && (rejection.Direction == flow.Outbound) == signal.Outbound {
					earlier := signal
					earlier.Time, earlier.Sequence = rejection.Time, rejection.Sequence
					selected = append(selected, earlier)
				}
			}
		}
		selected = append(selected, signal)
	}
	return selected
}

// listFlowEvents returns the events of flow in span, in time order.
func listFlowEvents(flow wire.Flow, span timeline.Range, tiles ...[]wire.Event) (selected []*wire.Event) {
	for _, events := range tiles {
		for i := range events {
			if event := &events[i]; span.Contains(event.Time) && event.ID.Flow == flow {
				selected = append(selected, event)
			}
		}
	}
	return selected
}

// hasDatagramAfterError reports whether the receiver of signal.Flow sends on it within one tile length after signal.
func (r *reader) hasDatagramAfterError(signal dissect.Signal) bool {
	tile, direction := timeline.TileAt(signal.Time), flow.Outbound
	if signal.Outbound {
		direction = flow.Inbound
	}
	span := timeline.Range{Start: signal.Time, End: signal.Time + timeline.TileLength}
	return slices.ContainsFunc([]timeline.Tile{tile, tile + 1}, func(other timeline.Tile) bool {
		connection := r.readPackets(other).FindConnection(getOutboundFlow(signal.Flow, signal.Outbound))
		return len(flow.SelectSegments(connection.Segments[direction], span)) > 0
	})
}

// isUnansweredCall reports whether call is a call without a reply in tiles.
func isUnansweredCall(call *wire.Event, tiles ...[]wire.Event) bool {
	isReply := func(event wire.Event) bool {
		return event.Kind == wire.KindReply && event.Time >= call.Time && getCallKey(&event) == getCallKey(call)
	}
	return call.Kind == wire.KindCall && !slices.ContainsFunc(tiles, func(events []wire.Event) bool { return slices.ContainsFunc(events, isReply) })
}

// isAnsweredAfter reports whether the next message with the key of call, in the tiles after tile that can hold its copy, is a
// reply. The caller has then ignored the error, and resent the same datagram.
func (r *reader) isAnsweredAfter(call *wire.Event, tile timeline.Tile) bool {
	for next := tile + 1; next <= tile+timeline.Tile(timeline.CountTiles(decode.MaxDatagramDelay)); next++ {
		if r.awaitTile(next, tile.Range()) || r.isUncovered(next) {
			break
		}
		events := r.readTap(next).Events
		for i := range events {
			if event := &events[i]; event.CallID == call.CallID && event.Kind != wire.KindEvent && getCallKey(event) == getCallKey(call) {
				return event.Kind == wire.KindReply
			}
		}
	}
	return false
}

// newRejection returns the connection failure that ends call at time.
func newRejection(call *wire.Event, time int64) wire.Event {
	return wire.Event{EffectiveTime: time, Message: wire.Message{
		ID:   wire.ID{Flow: call.ID.Flow.Reverse(), Sequence: call.ID.Sequence, Ordinal: wire.ConnectionErrorOrdinal},
		Time: time, Type: wire.UnknownType, Kind: wire.KindReply, Failure: true, ConnectionError: wire.ConnectionUnreachable,
		CallID: call.CallID, From: call.To, To: call.From, Peer: call.Peer, Outbound: !call.Outbound,
	}}
}
