package observe

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// offsetMargin covers the jitter of the offsets that the packets in common give.
const offsetMargin = int64(500 * time.Microsecond)

// hasAlteredCopy reports whether the host's tap holds a datagram of the peer's tile with other bytes, as after a bit error
// or a middlebox: one with its sequence number and length, at about the estimated time, that the peer's tap lacks. If
// they differ in their headers, or in a field whose sent value no checksum confirms, that time is not understood.
func (p *peerTap) hasAlteredCopy(absent *link.Segment) bool {
	if absent.Source.Flow.Transport != wire.UDP {
		return false
	}
	header := p.findProtocol(absent.Source.Flow).Header
	if header == nil {
		return false
	}
	radius := absent.Uncertainty + burstRadius
	isAtPeer := func(local *flow.Connection, own *flow.Segment) bool {
		span := newRangeAround(absent.PeerTime, 2*radius)
		for next := timeline.TileAt(span.Start); next <= timeline.TileAt(span.End-1); next++ {
			atPeer := absent.Source
			if next != absent.GetPeerTile() {
				atPeer = p.ReadPackets(next).FindConnection(atPeer.Flow)
			}
			near := flow.SelectSegments(atPeer.Segments[absent.Direction.Reverse()], span)
			if slices.ContainsFunc(near, func(other flow.Segment) bool {
				return other.Sequence == own.Sequence && link.HaveEqualPrefix(local.GetPayload(own), atPeer.GetPayload(&other))
			}) {
				return true
			}
		}
		return false
	}
	for _, local := range p.readLocalConnections(absent.Flow, timeline.TileAt(absent.Time)) {
		near := flow.SelectSegments(local.Segments[absent.Direction], newRangeAround(absent.Time, radius))
		for i := range near {
			own, payload := &near[i], local.GetPayload(&near[i])
			isRenumbered := measureDistance(own.Time, absent.Time) <= absent.Uncertainty+offsetMargin &&
				differsOnlyIn(header.Sequence, payload, absent.Payload) &&
				!(isInSequence(local.Segments[absent.Direction], own.Time) && isInSequence(absent.Source.Segments[absent.Direction.Reverse()], absent.PeerTime))
			if own.Length != absent.Length || own.Sequence != absent.Sequence && !isRenumbered || isAtPeer(local, own) {
				continue
			}
			switch {
			case !p.tile.Range().Contains(own.Time):
			case !haveEqualIdentity(header, payload, absent.Payload):
				p.missing = append(p.missing, p.describeAlteration(own.Time, "header"))
			case absent.Direction == flow.Outbound && !slices.Equal(p.decodeFields(absent, payload), p.decodeFields(absent, absent.Payload)) &&
				!p.isSentIntact(absent, own.Time, payload):
				p.missing = append(p.missing, p.describeAlteration(own.Time, "field value"))
			}
			return own.Sequence == absent.Sequence
		}
	}
	return false
}

// isInSequence reports whether the numbers of those of datagrams at time lie between their neighbours', or adjoin the only one. An
// altered number would not, so two such datagrams that only one tap each holds are two misses.
func isInSequence(datagrams []flow.Segment, time int64) bool {
	first := len(flow.SelectSegments(datagrams, timeline.Range{End: time}))
	end := first + len(flow.SelectSegments(datagrams, newRangeAround(time, 0)))
	near, isEnclosed := datagrams[max(first-1, 0):min(end+1, len(datagrams))], first > 0 && end < len(datagrams)
	for i := 1; i < len(near); i++ {
		if gap := flow.Subtract(near[i].Sequence, near[i-1].GetEnd()); gap < 0 || gap > 0 && !isEnclosed {
			return false
		}
	}
	return len(near) > 1
}

// decodeFields returns the field values of the messages that datagram has with payload.
func (p *peerTap) decodeFields(datagram *link.Segment, payload []byte) (values []wire.Value) {
	source, segment := datagram.Source, datagram.RecoveredSegment
	connection := flow.Connection{Flow: datagram.Flow, Peer: p.peer, Protocol: source.Protocol, SequenceUnit: source.SequenceUnit, IsMulticast: source.IsMulticast}
	segment.Payload = payload
	connection.InsertRecovered(datagram.Direction, segment)
	for _, event := range p.decoder.DecodeAlone(p.host, timeline.TileAt(segment.Time), flow.NewPackets([]flow.Connection{connection})) {
		values = append(values, event.Fields...)
	}
	return values
}

// isSentIntact reports whether a checksum in either tap is valid for payload, which the host's tap holds at sendTime in place of received.
func (p *peerTap) isSentIntact(received *link.Segment, sendTime int64, payload []byte) bool {
	isValid := func(datagram capturedDatagram) bool {
		return datagram.frame.MatchesUDPChecksum(&datagram.parsed, payload)
	}
	return slices.ContainsFunc(p.readDatagrams(p.host, received.Flow, sendTime), isValid) ||
		slices.ContainsFunc(p.readDatagrams(p.peer, received.Source.Flow.Reverse(), received.PeerTime), isValid)
}

// splitAtField returns the bytes of data before, in and after field.
func splitAtField(data []byte, field protocol.HeaderField) (before, within, after []byte) {
	start, end := min(field.Offset, len(data)), min(field.Offset+field.Size, len(data))
	return data[:start], data[start:end], data[end:]
}

func differsOnlyIn(field protocol.HeaderField, a, b []byte) bool {
	beforeA, _, afterA := splitAtField(a, field)
	beforeB, _, afterB := splitAtField(b, field)
	return bytes.Equal(beforeA, beforeB) && link.HaveEqualPrefix(afterA, afterB)
}

// haveEqualIdentity reports whether two datagrams start with the same type, components, call id and sequence number.
func haveEqualIdentity(header *protocol.Header, a, b []byte) bool {
	for _, field := range [...]protocol.HeaderField{header.Type, header.Source, header.Destination, header.CallID, header.Sequence} {
		_, first, _ := splitAtField(a, field)
		_, second, _ := splitAtField(b, field)
		if !link.HaveEqualPrefix(first, second) {
			return false
		}
	}
	return true
}

func (p *peerTap) describeAlteration(time int64, part string) timeline.Missing {
	hosts := p.model.Deployment.Hosts
	return timeline.Missing{
		Host: hosts[p.host].Name, Range: newRangeAround(time, 0), Reason: timeline.NotUnderstood,
		Detail: fmt.Sprintf("a datagram has another %s in the tap of %s; check the taps and the network for bit errors",
			part, hosts[p.peer].Name),
	}
}

// ReadSenderConnections implements decode.CorruptionEvidence. It records the peer's unreadable coverage.
func (r *reader) ReadSenderConnections(connection *flow.Connection, time int64) (atSender []*flow.Connection) {
	if !r.isCaptured(connection.Peer) {
		return nil
	}
	var requests []ExchangeRequest
	for tile := timeline.TileAt(time) - 1; tile <= timeline.TileAt(time)+1; tile++ {
		requests = append(requests, ExchangeRequest{Host: connection.Peer, Peer: r.host, Tile: tile})
	}
	for _, exchange := range r.readExchanges(requests) {
		r.missing = append(r.missing, selectUnreadable(exchange.Missing)...)
		atSender = append(atSender, exchange.FindConnection(connection.Flow.Reverse()))
	}
	return atSender
}
