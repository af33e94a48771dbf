package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// addRejectedCalls adds a connection failure to tap for each UDP call that an ICMP error of tile ends. A connected socket
// reports that error to its caller at once.
func (r *reader) addRejectedCalls(tile timeline.Tile, tap *decode.Tap) {
	var failures []wire.Event
	for index, signal := range tap.Signals {
		if signal.Kind != decode.Unreachable || signal.Flow.Transport != wire.UDP {
			continue
		}
		span := timeline.Range{Start: signal.Time - burstRadius, End: signal.Time}
		for _, earlier := range tap.Signals[:index] { // each error concerns another datagram
			if earlier.Kind == decode.Unreachable && earlier.Flow == signal.Flow {
				span.Start = max(span.Start, earlier.Time)
			}
		}
		var previous []wire.Event
		if span.Start < tile.Range().Start {
			previous = r.decodePeerAlone(signal.Peer, tile-1)
		}
		if call := findRejectedCall(signal.Flow, span, previous, tap.Events); call != nil {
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

// findRejectedCall returns the only message of flow in span if that is a call without a reply in tiles, or else nil. The
// error quotes too little to tell several datagrams apart.
func findRejectedCall(flow wire.Flow, span timeline.Range, tiles ...[]wire.Event) (call *wire.Event) {
	for _, events := range tiles {
		for i := range events {
			if event := &events[i]; event.ID.Flow == flow && span.Contains(event.Time) {
				if call != nil || event.Kind != wire.KindCall {
					return nil
				}
				call = event
			}
		}
	}
	isReply := func(event wire.Event) bool {
		return event.Kind == wire.KindReply && event.Time >= call.Time && getCallKey(&event) == getCallKey(call)
	}
	if call == nil || slices.ContainsFunc(tiles, func(events []wire.Event) bool { return slices.ContainsFunc(events, isReply) }) {
		return nil
	}
	return call
}

// newRejection returns the connection failure that ends call at time.
func newRejection(call *wire.Event, time int64) wire.Event {
	return wire.Event{EffectiveTime: time, Message: wire.Message{
		ID:   wire.ID{Flow: call.ID.Flow.Reverse(), Sequence: call.ID.Sequence, Ordinal: wire.ConnectionErrorOrdinal},
		Time: time, Type: wire.UnknownType, Kind: wire.KindReply, Failure: true, ConnectionError: wire.ConnectionUnreachable,
		CallID: call.CallID, From: call.To, To: call.From, Peer: call.Peer, Outbound: !call.Outbound,
	}}
}
