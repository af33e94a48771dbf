package decode

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// maxUnacknowledgedCount bounds the segments that are compared with a retransmission. A corrupt one is among the oldest.
const maxUnacknowledgedCount = 256

// CorruptionEvidence supplies what tells a corrupt copy of a TCP segment from an intact one.
type CorruptionEvidence interface {
	// ReadSenderConnections returns the peer's side of connection in the tiles around time, or nothing if the peer is not captured.
	ReadSenderConnections(connection *flow.Connection, time int64) []*flow.Connection
	// VerifyChecksum returns the state of the checksum of received, an inbound segment of connection with a payload.
	VerifyChecksum(connection *flow.Connection, received *flow.Segment) packet.ChecksumState
}

// removeCorruptSegments returns the TCP connection of the tile at offset without the received segments that the host has
// evidently dropped: before it acknowledges them, a retransmission has other bytes. That may lie in the next tile, unless
// offset is positive, or 0 in a hole search, so that a tile depends on no further packets. The sender's tap, or else the
// checksum, decides which copy is corrupt, and whether a later retransmission is awaited.
func (h *history) removeCorruptSegments(connection *flow.Connection, offset int) *flow.Connection {
	received, sent := connection.Segments[flow.Inbound], connection.Segments[flow.Outbound]
	suspect := received
	if len(sent) > 0 && connection.IsInOrder(flow.Inbound) { // no retransmission in the tile can contradict the acknowledged ones
		suspect = received[sort.Search(len(received), func(i int) bool { return !sent[len(sent)-1].Acknowledges(received[i].GetEnd()) }):]
	}
	if len(suspect) == 0 {
		return connection
	}
	search, tail := &h.corruptionSearch, &h.corruptionSearch.tail
	*search = corruptionSearch{tail: *connection, evidence: h.evidence, unacknowledged: search.unacknowledged[:0]}
	tail.Segments[flow.Inbound], tail.Segments[flow.Outbound] = suspect, flow.SelectSegments(sent, timeline.Range{Start: suspect[0].Time, End: math.MaxInt64})
	search.scanSegments(tail)
	if len(search.unacknowledged) > 0 && (offset < 0 || offset == 0 && !h.isHoleSearch) {
		search.scanSegments(h.readConnection(offset + 1))
		if len(search.unacknowledged) > 0 && !h.lacksWholeTile(offset+1) {
			last := offset
			if isDecided, isAltered := search.verifySegment(search.unacknowledged[0]); isAltered {
				last += timeline.CountTiles(maxLookback)
			} else if !isDecided && search.evidence != nil { // only the acknowledgement or the first retransmission can tell
				last += timeline.CountTiles(connectTimeout)
			}
			for next := offset + 2; next <= last && len(search.unacknowledged) > 0 && !h.lacksWholeTile(next); next++ {
				search.scanSegments(h.readConnection(next))
			}
		}
	}
	if len(search.corrupt) == 0 {
		return connection
	}
	result := *connection
	result.Segments[flow.Inbound] = slices.DeleteFunc(slices.Clone(received), func(s flow.Segment) bool { return search.corrupt[s] })
	return &result
}

// corruptionSearch compares the received segments of tail with their retransmissions.
type corruptionSearch struct {
	tail                flow.Connection // from its first segment that can be corrupt
	evidence            CorruptionEvidence
	unacknowledged      []*flow.Segment
	space               flow.SequenceSpace // of the segments that have been in unacknowledged
	acknowledgementTime int64              // of the host's latest acknowledgement
	corrupt             map[flow.Segment]bool
}

// scanSegments processes source, which is s.tail or its next tile.
func (s *corruptionSearch) scanSegments(source *flow.Connection) {
	for direction, segment := range source.IterateSegments() {
		switch {
		case source != &s.tail && len(s.unacknowledged) == 0:
			return
		case segment.Flags&(packet.SYN|packet.RST) != 0: // another incarnation may reuse the sequence numbers
			s.unacknowledged, s.space = s.unacknowledged[:0], flow.SequenceSpace{}
		case direction == flow.Outbound:
			s.acknowledgementTime = segment.Time
			s.unacknowledged = slices.DeleteFunc(s.unacknowledged, func(earlier *flow.Segment) bool { return segment.Acknowledges(earlier.Sequence + 1) })
		case segment.Length > 1: // a keep-alive probe has an arbitrary byte
			if s.space.IsKnown && flow.Subtract(segment.Sequence, s.space.End) < 0 {
				s.compareRetransmission(segment, source.GetPayload(segment))
			}
			if source == &s.tail && !segment.Recovered && len(s.unacknowledged) < maxUnacknowledgedCount {
				s.unacknowledged = append(s.unacknowledged, segment)
				s.space.ExtendRange(segment.Sequence, segment.GetEnd())
			}
		}
	}
}

// compareRetransmission marks the unacknowledged segments that differ from later, which has payload. A copy that follows at
// once, without an acknowledgement that asks for it, comes from the network and may itself be the corrupt one.
func (s *corruptionSearch) compareRetransmission(later *flow.Segment, payload []byte) {
	for _, earlier := range s.unacknowledged {
		if earlier.GetNetwork() != later.GetNetwork() || later.Time-earlier.Time < flow.RetransmissionBurst && s.acknowledgementTime <= earlier.Time {
			continue
		}
		if _, isDifferent := compareOverlap(earlier, s.tail.GetPayload(earlier), later, payload); !isDifferent {
			continue
		}
		if isDecided, isAltered := s.verifySegment(earlier); !isDecided || isAltered && !s.isEquallyInvalid(earlier, later) {
			if s.corrupt == nil {
				s.corrupt = map[flow.Segment]bool{}
			}
			s.corrupt[*earlier] = true
		}
	}
}

// isEquallyInvalid reports whether later was awaited only for the invalid checksum of earlier, and has one too. Offload or a rewritten
// address can make every checksum invalid.
func (s *corruptionSearch) isEquallyInvalid(earlier, later *flow.Segment) bool {
	if timeline.TileAt(later.Time) <= timeline.TileAt(earlier.Time)+1 {
		return false
	}
	isCaptured, _ := s.compareWithSender(earlier)
	return !isCaptured && s.evidence.VerifyChecksum(&s.tail, later) == packet.ChecksumInvalid
}

// verifySegment reports whether the sender's tap or the checksum decides if received is corrupt, and whether it is.
func (s *corruptionSearch) verifySegment(received *flow.Segment) (isDecided, isAltered bool) {
	if s.evidence == nil {
		return false, false
	}
	if isCaptured, isAltered := s.compareWithSender(received); isCaptured {
		return true, isAltered
	}
	state := s.evidence.VerifyChecksum(&s.tail, received)
	return state != packet.ChecksumUnknown, state == packet.ChecksumInvalid
}

// compareWithSender reports whether the sender's tap has bytes of received, and whether any of those differ.
func (s *corruptionSearch) compareWithSender(received *flow.Segment) (isCaptured, isAltered bool) {
	for _, atSender := range s.evidence.ReadSenderConnections(&s.tail, received.Time) {
		for i := range atSender.Segments[flow.Outbound] {
			if sent := &atSender.Segments[flow.Outbound][i]; sent.Length > 1 {
				overlaps, isDifferent := compareOverlap(received, s.tail.GetPayload(received), sent, atSender.GetPayload(sent))
				isCaptured, isAltered = isCaptured || overlaps, isAltered || isDifferent
			}
		}
	}
	return isCaptured, isAltered
}

// compareOverlap compares the bytes that the payloads of two segments have under the same sequence numbers.
func compareOverlap(a *flow.Segment, payloadA []byte, b *flow.Segment, payloadB []byte) (overlaps, isDifferent bool) {
	distance := flow.Subtract(b.Sequence, a.Sequence)
	payloadA = payloadA[min(max(distance, 0), len(payloadA)):]
	payloadB = payloadB[min(max(-distance, 0), len(payloadB)):]
	size := min(len(payloadA), len(payloadB))
	return size > 0, !bytes.Equal(payloadA[:size], payloadB[:size])
}
