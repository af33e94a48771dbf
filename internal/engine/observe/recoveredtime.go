package observe

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// estimateTime is clockMap.convertTime for a segment of the peer's tile. If the segment waited less in the network than
// its neighbours, that estimate can contradict a TCP acknowledgement, or the other half of a UDP call, which then bounds it.
func (p *peerTap) estimateTime(absent absentSegment, tile timeline.Tile, clock *clockMap) (localTime, uncertainty int64) {
	localTime, uncertainty = clock.convertTime(absent.Time, absent.direction)
	if absent.connection.Flow.Transport == wire.RedundantUDP {
		return localTime, uncertainty
	}
	if 2*clock.latency < minClockStep {
		return localTime, uncertainty
	}
	spread := clock.measureSpread(absent.Time)
	uncertainty = max(uncertainty, spread)
	if absent.direction == flow.Inbound { // one queued packet widens the spread, but none arrives before it was sent
		uncertainty = min(uncertainty, max(localTime-absent.Time-clock.measureOffsets(absent.Time).min, clock.latency))
	}
	findBound := p.findAcknowledgementBound
	if absent.connection.Flow.Transport == wire.UDP {
		findBound = p.findExchangeBound
	}
	bound, found := findBound(absent, tile)
	if middle, isMissed := p.findMissedRoundTrip(absent, tile); isMissed && (!found || applySign(middle-bound, absent.direction) < 0) {
		bound, found = middle, true
	}
	if !found || applySign(localTime-bound, absent.direction) < 0 || measureDistance(localTime, bound) > 2*clock.latency+uncertainty {
		return localTime, uncertainty
	}
	// No latency is negative, so the estimate for the other direction is the opposite bound.
	opposite, _ := clock.convertTime(absent.Time, absent.direction.Reverse())
	margin := max(applySign(bound-opposite, absent.direction), minClockStep) / 2
	return bound - applySign(margin, absent.direction), max(margin, spread)
}

// findMissedRoundTrip returns the middle, on the host's clock, of a round trip of the peer that begins or ends with absent, and
// whose other segment the host's tap has missed too. The two estimates must not pass each other.
func (p *peerTap) findMissedRoundTrip(absent absentSegment, tile timeline.Tile) (middle int64, found bool) {
	for _, next := range [...]timeline.Tile{tile, tile + timeline.Tile(applySign(1, absent.direction))} {
		for _, other := range selectAdjacent(p.compareTile(next).absent, absent) {
			if other.direction == absent.direction || applySign(other.Time-absent.Time, absent.direction) <= 0 || !p.isRoundTrip(absent, other) {
				continue
			}
			if clock := p.findClock(min(tile, next)); clock != nil { // the same for both segments
				arrival, _ := clock.convertTime(min(absent.Time, other.Time)+measureDistance(absent.Time, other.Time)/2, flow.Inbound)
				return arrival - clock.latency, true
			}
		}
	}
	return 0, false
}

// maxRoundTripCandidates limits the segments among which the other half of a round trip is searched.
const maxRoundTripCandidates = 256

// selectAdjacent returns those of segments, which are in time order, that follow the inbound absent or precede the outbound one.
// For TCP it returns all, since their comparison decodes nothing.
func selectAdjacent(segments []absentSegment, absent absentSegment) []absentSegment {
	if absent.connection.Flow.Transport == wire.TCP {
		return segments
	}
	index, _ := slices.BinarySearchFunc(segments, absent.Time, func(s absentSegment, time int64) int { return cmp.Compare(s.Time, time) })
	if absent.direction == flow.Inbound {
		return segments[index:min(index+maxRoundTripCandidates, len(segments))]
	}
	return segments[max(index-maxRoundTripCandidates, 0):index]
}

// isRoundTrip reports whether the outbound one of two opposite segments acknowledges or answers the inbound one.
func (p *peerTap) isRoundTrip(absent, other absentSegment) bool {
	tuple := absent.connection.Flow
	if tuple.Transport == wire.TCP {
		return other.connection.Flow == tuple && absent.isBoundedBy(*other.Segment)
	}
	described := p.findProtocol(tuple)
	if other.connection.Flow.Transport != wire.UDP || p.findProtocol(other.connection.Flow) != described {
		return false
	}
	key, kind := p.decoder.ReadExchangeKey(described, absent.connection.GetPayload(absent.Segment))
	otherKey, otherKind := p.decoder.ReadExchangeKey(described, other.connection.GetPayload(other.Segment))
	return kind != wire.UnknownKind && key == otherKey && kind != otherKind && (kind == wire.KindCall) == (absent.direction == flow.Inbound)
}

// isBoundedBy reports whether other acknowledges the inbound TCP segment a, or is the last payload that the outbound a acknowledges.
func (a absentSegment) isBoundedBy(other flow.Segment) bool {
	if a.direction == flow.Inbound {
		return a.Length > 0 && other.Acknowledges(a.GetEnd())
	}
	return other.Length > 0 && a.Acknowledges(other.GetEnd()) && !a.Acknowledges(other.GetEnd()+1)
}

// findAcknowledgementBound returns when the host's tap captured the first acknowledgement of an inbound segment, or the
// last payload that an outbound one acknowledges.
func (p *peerTap) findAcknowledgementBound(absent absentSegment, tile timeline.Tile) (bound int64, found bool) {
	for _, local := range p.readLocalConnections(absent.connection.Flow.Reverse(), tile+p.shift) {
		segments := local.Segments[absent.direction.Reverse()]
		if index := slices.IndexFunc(segments, absent.isBoundedBy); index >= 0 {
			return segments[index].Time, true
		}
	}
	return 0, false
}

// findExchangeBound returns when the host's tap captured the reply to an inbound datagram, or the call that an outbound one
// answers. Either can use other ports. A call id that the three tiles hold twice gives no bound.
func (p *peerTap) findExchangeBound(absent absentSegment, tile timeline.Tile) (bound int64, found bool) {
	described, count := p.findProtocol(absent.connection.Flow), 0
	expected, kind := p.decoder.ReadExchangeKey(described, absent.connection.GetPayload(absent.Segment))
	if kind == wire.UnknownKind || (kind == wire.KindCall) != (absent.direction == flow.Inbound) {
		return 0, false
	}
	for next := tile + p.shift - 1; next <= tile+p.shift+1; next++ {
		connections := p.readPackets(next).Connections
		for i := range connections {
			local := &connections[i]
			if local.Peer != p.peer || local.Flow.Transport != wire.UDP || p.findProtocol(local.Flow) != described {
				continue
			}
			for _, other := range local.Segments[absent.direction.Reverse()] {
				if key, otherKind := p.decoder.ReadExchangeKey(described, local.GetPayload(&other)); key == expected && otherKind != kind {
					bound, count = other.Time, count+1
				}
			}
		}
	}
	return bound, count == 1
}
