package index

import (
	"cmp"
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// BuildEntry decodes what the tap of host captured in slot. It reads no other host's packets.
func BuildEntry(ctx context.Context, rules *Rules, source capture.Source, host deployment.HostIndex, slot timeline.Slot) (*Entry, error) {
	builder, parsed := newEntryBuilder(rules), map[timeline.Tile]*decode.Packets{}
	name := rules.Model.Deployment.Hosts[host].Name
	slotWindow, readErr := source.ReadWindow(ctx, name, slot.Range()) // each read of an unflushed range asks every collector
	readPackets := func(tile timeline.Tile) *decode.Packets {
		if parsed[tile] == nil {
			window := slotWindow.Clip(tile.Range())
			if readErr == nil && !slot.Range().Overlaps(tile.Range()) {
				window, readErr = source.ReadWindow(ctx, name, tile.Range())
			}
			packets, err := rules.decoder.ParseWindow(host, window)
			parsed[tile], readErr = packets, cmp.Or(readErr, err)
			builder.entry.Missing = append(builder.entry.Missing, window.Missing...)
		}
		return parsed[tile]
	}
	for tile := timeline.TileAt(slot.Range().Start); tile.Range().Start < slot.Range().End && readErr == nil; tile++ {
		builder.addTap(host, rules.decoder.DecodeTile(host, tile, readPackets))
	}
	builder.entry.Missing = timeline.NormalizeMissing(builder.entry.Missing)
	return builder.finishEntry(), readErr
}

func (b *entryBuilder) addTap(host deployment.HostIndex, tap *decode.Tap) {
	for index := range tap.Events {
		if event := &tap.Events[index]; event.Origin == wire.Lost {
			b.addHole(Hole{timeline.Range{Start: event.Time, End: event.Time + 1}, event.Peer, event.Outbound})
		} else {
			b.addMessage(newRecord(host, &event.Message), event.Kind, event.Failure)
		}
	}
	for _, hole := range tap.Holes {
		b.addHole(Hole{hole.Span, hole.Peer, hole.Outbound})
	}
	for _, signal := range tap.Signals {
		if signal.Kind == decode.Reset || signal.Kind == decode.Disconnect {
			b.entry.Resets = append(b.entry.Resets, newRecord(host, &wire.Message{
				ID: wire.ID{Flow: signal.Flow}, Time: signal.Time, Peer: signal.Peer, Outbound: signal.Outbound,
				Type: wire.UnknownType, From: deployment.UnknownComponent, To: deployment.UnknownComponent,
			}))
		}
	}
}

func (b *entryBuilder) addHole(hole Hole) {
	b.entry.HoleCount++
	b.entry.Holes = append(b.entry.Holes, hole)
}

func newRecord(host deployment.HostIndex, message *wire.Message) Record {
	return Record{
		Key: stitch.NewLocator(host, message).Hash, PairKey: computePairKey(host, message), Time: message.Time,
		Host: host, Peer: message.Peer, From: message.From, To: message.To, Outbound: message.Outbound,
		Type: message.Type, Fields: message.Fields, CallType: wire.UnknownType,
	}
}

// computePairKey mixes the call id, the callee, the caller, and the caller's host, since HTTP names no caller.
func computePairKey(host deployment.HostIndex, message *wire.Message) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	caller, callee := message.From, message.To
	if message.Kind == wire.KindReply {
		caller, callee = callee, caller
	}
	if message.Outbound == (message.Kind == wire.KindReply) {
		host = message.Peer
	}
	return ((uint64(caller)*multiplier+uint64(callee))*multiplier+uint64(host))*multiplier + message.CallID
}
