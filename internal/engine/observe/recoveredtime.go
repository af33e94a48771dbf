package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// estimateTime is clockMap.convertTime for a segment of the peer's tile. If the segment waited less in the network than
// its neighbours, that estimate can contradict a TCP acknowledgement, or the other half of a UDP call, which then bounds it.
func (p *peerTap) estimateTime(absent absentSegment, tile timeline.Tile, clock *clockMap) (localTime, uncertainty int64) {
	localTime, uncertainty = clock.convertTime(absent.Time, absent.direction)
	if absent.connection.Flow.Transport == wire.RedundantUDP {
		return localTime, uncertainty
	}
	// No latency is negative, so the estimate for the other direction is the opposite bound.
	opposite, _ := clock.convertTime(absent.Time, absent.direction.Reverse())
	if applySign(localTime-opposite, absent.direction) < minClockStep {
		return localTime, uncertainty
	}
	findBound := p.findAcknowledgementBound
	if absent.connection.Flow.Transport == wire.UDP {
		findBound = p.findExchangeBound
	}
	bound, found := findBound(absent, tile)
	if !found || applySign(localTime-bound, absent.direction) <= 0 || applySign(opposite-bound, absent.direction) >= 0 {
		return localTime, uncertainty
	}
	return bound + (opposite-bound)/2, measureDistance(opposite, bound) / 2
}

// findAcknowledgementBound returns when the host's tap captured the first acknowledgement of an inbound segment, or the
// last payload that an outbound one acknowledges.
func (p *peerTap) findAcknowledgementBound(absent absentSegment, tile timeline.Tile) (bound int64, found bool) {
	isBound := func(other decode.Segment) bool {
		if absent.direction == decode.Inbound {
			return absent.Length > 0 && other.Acknowledges(absent.GetEnd())
		}
		return other.Length > 0 && absent.Acknowledges(other.GetEnd()) && !absent.Acknowledges(other.GetEnd()+1)
	}
	for _, local := range p.readLocalConnections(absent.connection.Flow.Reverse(), tile+p.shift) {
		segments := local.Segments[absent.direction.Reverse()]
		if index := slices.IndexFunc(segments, isBound); index >= 0 {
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
	if kind == wire.UnknownKind || (kind == wire.KindCall) != (absent.direction == decode.Inbound) {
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
