package decode

import (
	"bytes"
	"slices"

	"kilntrace/internal/packets/packet"
)

// maxUnacknowledgedCount bounds the segments that are compared with a retransmission. A corrupt one is among the oldest.
const maxUnacknowledgedCount = 256

// removeCorruptSegments returns the TCP connection of the tile at offset without the received segments that the host has
// evidently dropped: before it acknowledges them, a retransmission has other bytes. That may lie in the next tile, unless
// offset is positive, so that a tile depends on no further packets.
func (h *history) removeCorruptSegments(connection *Connection, offset int) *Connection {
	received, sent := connection.Segments[Inbound], connection.Segments[Outbound]
	if len(received) == 0 ||
		len(sent) > 0 && connection.isInOrder(Inbound) && sent[len(sent)-1].Acknowledges(received[len(received)-1].GetEnd()) {
		return connection
	}
	search := corruptionSearch{connection: connection}
	search.scanSegments(connection)
	if len(search.unacknowledged) > 0 && offset <= 0 {
		search.scanSegments(h.readConnection(offset + 1))
	}
	if len(search.corrupt) == 0 {
		return connection
	}
	result := *connection
	result.Segments[Inbound] = slices.DeleteFunc(slices.Clone(received), func(s Segment) bool { return search.corrupt[s] })
	return &result
}

// corruptionSearch compares the received segments of connection with their retransmissions.
type corruptionSearch struct {
	connection          *Connection
	unacknowledged      []*Segment
	space               sequenceSpace // of the segments that have been in unacknowledged
	acknowledgementTime int64         // of the host's latest acknowledgement
	corrupt             map[Segment]bool
}

// scanSegments processes source, which is s.connection or its next tile.
func (s *corruptionSearch) scanSegments(source *Connection) {
	for direction, segment := range source.iterateSegments() {
		switch {
		case source != s.connection && len(s.unacknowledged) == 0:
			return
		case segment.Flags&(packet.SYN|packet.RST) != 0: // another incarnation may reuse the sequence numbers
			s.unacknowledged, s.space = s.unacknowledged[:0], sequenceSpace{}
		case direction == Outbound:
			s.acknowledgementTime = segment.Time
			s.unacknowledged = slices.DeleteFunc(s.unacknowledged, func(earlier *Segment) bool { return segment.Acknowledges(earlier.Sequence + 1) })
		case segment.Length > 1: // a keep-alive probe has an arbitrary byte
			if s.space.isKnown && Subtract(segment.Sequence, s.space.end) < 0 {
				s.compareRetransmission(segment, source.GetPayload(segment))
			}
			if source == s.connection && !segment.Recovered && len(s.unacknowledged) < maxUnacknowledgedCount {
				s.unacknowledged = append(s.unacknowledged, segment)
				s.space.extendRange(segment.Sequence, segment.GetEnd())
			}
		}
	}
}

// compareRetransmission marks the unacknowledged segments that differ from later, which has payload. A copy that follows at
// once, without an acknowledgement that asks for it, comes from the network and may itself be the corrupt one.
func (s *corruptionSearch) compareRetransmission(later *Segment, payload []byte) {
	for _, earlier := range s.unacknowledged {
		if earlier.getNetwork() != later.getNetwork() || later.Time-earlier.Time < retransmissionBurst && s.acknowledgementTime <= earlier.Time {
			continue
		}
		first, distance := s.connection.GetPayload(earlier), Subtract(later.Sequence, earlier.Sequence)
		first = first[min(max(distance, 0), len(first)):]
		second := payload[min(max(-distance, 0), len(payload)):]
		if size := min(len(first), len(second)); !bytes.Equal(first[:size], second[:size]) {
			if s.corrupt == nil {
				s.corrupt = map[Segment]bool{}
			}
			s.corrupt[*earlier] = true
		}
	}
}
