package link

import (
	"bytes"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	controlFlags = packet.SYN | packet.FIN | packet.RST
	// maxMirrorDelay is the time within which one tap captures a frame twice, as on a bridge and on its port.
	maxMirrorDelay = int64(100 * time.Microsecond)
	// maxCopyCandidates bounds the segments with equal headers that are compared.
	maxCopyCandidates = 64
)

// HaveEqualPrefix reports whether one of two payloads starts with the other. Offload segments the same bytes
// differently at two taps, and snapshot lengths may differ.
func HaveEqualPrefix(a, b []byte) bool {
	size := min(len(a), len(b))
	return bytes.Equal(a[:size], b[:size])
}

// isSameTransmission reports whether a, a segment of first, and b, one of second, can be one packet.
func isSameTransmission(first *flow.Connection, a *flow.Segment, second *flow.Connection, b *flow.Segment) bool {
	return a.Sequence == b.Sequence && a.Acknowledgement == b.Acknowledgement && (a.Length == 0) == (b.Length == 0) &&
		(a.Flags^b.Flags)&^packet.PSH == 0 && (first.Flow.Transport == wire.TCP || HaveEqualPrefix(first.GetPayload(a), second.GetPayload(b)))
}

// sharesContent reports whether the TCP segment other repeats a byte of segment or, if that has none, its SYN, FIN or RST.
func sharesContent(segment, other *flow.Segment) bool {
	if segment.Length == 0 {
		return other.Flags&controlFlags == segment.Flags&controlFlags && other.GetEnd() == segment.GetEnd()
	}
	return other.Length > 0 && (other.Sequence-segment.Sequence < segment.Length || segment.Sequence-other.Sequence < other.Length)
}

// acknowledgesSegment reports whether answer acknowledges all of segment, and so belongs to its incarnation.
func acknowledgesSegment(answer, segment *flow.Segment) bool {
	return answer.Flags&packet.ACK != 0 && answer.Acknowledgement-segment.GetControlEnd() <= flow.MaxStreamHole
}

// isAcknowledgedEarlier reports whether connections, which are in time order, acknowledge their segment of direction clearly before
// it. It is then not the first transmission. A single byte can be a keep-alive probe.
func isAcknowledgedEarlier(connections []*flow.Connection, direction flow.Direction, segment *flow.Segment) bool {
	if segment.Length <= 1 || segment.Flags&packet.ACK == 0 {
		return false
	}
	for _, connection := range slices.Backward(connections) {
		answers := flow.SelectSegments(connection.Segments[direction.Reverse()], timeline.Range{End: segment.Time - BurstRadius})
		if len(answers) > 0 {
			return acknowledgesSegment(&answers[len(answers)-1], segment) &&
				!slices.ContainsFunc(connections, func(other *flow.Connection) bool { return fallsBack(other, 0) })
		}
	}
	return false
}

// IsOverlaid reports whether a connection of packets falls back by more than a tap reorders, as where a backward step of the clock has
// given two periods the same times.
func IsOverlaid(packets *flow.Packets) bool {
	for i := range packets.Connections {
		if connection := &packets.Connections[i]; fallsBack(connection, BurstRadius) {
			return true
		}
	}
	return false
}

// fallsBack reports whether an acknowledgement or datagram number that connection sends is lower than one that it has sent at least
// minDelay earlier.
func fallsBack(connection *flow.Connection, minDelay int64) bool {
	if connection.IsMonotonic(flow.Outbound) {
		return false
	}
	isTCP, sent := connection.Flow.Transport == wire.TCP, connection.Segments[flow.Outbound]
	isBehind := func(a, b *flow.Segment) bool {
		return isTCP && flow.Subtract(a.Acknowledgement, b.Acknowledgement) < 0 || !isTCP && flow.Subtract(a.Sequence, b.Sequence) < 0
	}
	var highest *flow.Segment // of those before earlier
	for i, earlier := 0, 0; i < len(sent); i++ {
		if isTCP && sent[i].Flags&packet.ACK == 0 { // another incarnation may follow
			highest, earlier = nil, i+1
		}
		for ; earlier < i && sent[earlier].Time <= sent[i].Time-minDelay; earlier++ {
			if highest == nil || isBehind(highest, &sent[earlier]) {
				highest = &sent[earlier]
			}
		}
		if highest != nil && isBehind(&sent[i], highest) {
			return true
		}
	}
	return false
}
