package link

import (
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// maxAnswerCandidates limits the unmatched segments among which the other half of a UDP call is searched, since each is decoded.
const maxAnswerCandidates = 256

// dateSegment sets the Time and the Uncertainty of segment. If it waited less in the network than its neighbours, the estimate of
// clock can contradict the other half of a round trip, which then bounds it.
func (p *Pair) dateSegment(segment *Segment, clock *Clock) {
	if clock == nil {
		segment.Time, segment.Uncertainty = segment.PeerTime, AssumedSkew
		return
	}
	defer func() { segment.Uncertainty = min(segment.Uncertainty, timeline.TileLength) }()
	peerTime, direction := segment.PeerTime, segment.Direction
	segment.Time, segment.Uncertainty = clock.convertTime(peerTime, direction)
	if clock.isOneSided { // its latency is a guess, and so does not bound the variation
		offsets := clock.measureOffsets(peerTime)
		segment.Uncertainty = max(segment.Uncertainty, offsets.End-1-offsets.Start)
	}
	if segment.Flow.Transport == wire.RedundantUDP || 2*clock.latency < minClockStep {
		return
	}
	spread := clock.measureSpread(peerTime)
	segment.Uncertainty = max(segment.Uncertainty, spread)
	if direction == flow.Inbound { // one queued packet widens the spread, but none arrives before it was sent
		segment.Uncertainty = min(segment.Uncertainty, max(segment.Time-peerTime-clock.measureOffsets(peerTime).Start, clock.latency))
	}
	bound, found := p.findCapturedBound(segment)
	if middle, isMissed := p.findMissedBound(segment); isMissed && (!found || applySign(middle-bound, direction) < 0) {
		bound, found = middle, true
	}
	if !found || applySign(segment.Time-bound, direction) < 0 || measureDistance(segment.Time, bound) > 2*clock.latency+segment.Uncertainty {
		return
	}
	// No latency is negative, so the estimate for the other direction is the opposite bound.
	opposite, _ := clock.convertTime(peerTime, direction.Reverse())
	margin := max(applySign(bound-opposite, direction), minClockStep) / 2
	segment.Time, segment.Uncertainty = bound-applySign(margin, direction), max(margin, spread)
}

// isRoundTrip reports whether other, a segment of connection in the reverse direction, acknowledges or answers the inbound
// segment, or is the last payload that the outbound segment acknowledges or answers. tuple is the host's flow for connection.
func (p *Pair) isRoundTrip(segment *Segment, tuple wire.Flow, connection *flow.Connection, other *flow.Segment) bool {
	isReceived := segment.Direction == flow.Inbound
	switch {
	case tuple.Transport != segment.Flow.Transport || connection.Protocol != segment.Source.Protocol:
		return false
	case tuple.Transport != wire.TCP && isReceived: // either datagram can use other ports
		return p.Context.IsReply(connection.Protocol, segment.Payload, connection.GetPayload(other))
	case tuple.Transport != wire.TCP:
		return p.Context.IsReply(connection.Protocol, connection.GetPayload(other), segment.Payload)
	case isReceived:
		return tuple == segment.Flow && segment.Flags&packet.RST == 0 && acknowledgesSegment(other, &segment.Segment)
	}
	return tuple == segment.Flow && other.HasContent() && segment.Flags&packet.ACK != 0 && segment.Acknowledgement == other.GetControlEnd()
}

// findCapturedBound returns when the host's tap captured the other half of the round trip of segment. A call id that the adjacent tiles
// hold twice gives no bound.
func (p *Pair) findCapturedBound(segment *Segment) (bound int64, found bool) {
	count := 0
	for tile := segment.getHostTile() - 1; tile <= segment.getHostTile()+1; tile++ {
		connections := p.Host.ReadPackets(tile).Connections
		for i := range connections {
			own := &connections[i]
			if own.Flow != segment.Flow && (own.Flow.Transport == wire.TCP || own.Flow.Destination.Addr() != segment.Flow.Destination.Addr()) {
				continue
			}
			others := own.Segments[segment.Direction.Reverse()]
			if own.Flow.Transport == wire.TCP && segment.Direction == flow.Inbound {
				others = p.indexes.SelectAcknowledgements(others, segment.GetControlEnd(), flow.MaxStreamHole)
			} else if own.Flow.Transport == wire.TCP {
				others = p.indexes.SelectSequences(others, segment.Acknowledgement-1, 1)
			}
			for j := range others {
				if other := &others[j]; p.isRoundTrip(segment, own.Flow, own, other) {
					if bound, count = other.Time, count+1; own.Flow.Transport == wire.TCP {
						return bound, true
					}
				}
			}
		}
	}
	return bound, count == 1
}

// findMissedBound returns the middle, on the host's clock, of a round trip of segment whose other half the host's tap lacks
// too. The two estimates must not pass each other.
func (p *Pair) findMissedBound(segment *Segment) (middle int64, found bool) {
	tile, step := segment.GetPeerTile(), int(applySign(1, segment.Direction))
	for _, next := range [...]timeline.Tile{tile, tile + timeline.Tile(step)} {
		others := p.compareTile(next).listUnmatched()
		first := sort.Search(len(others), func(i int) bool { return others[i].PeerTime >= segment.PeerTime }) + min(step, 0)
		for i := first; i >= 0 && i < len(others) && (i != first+step*maxAnswerCandidates || segment.Flow.Transport == wire.TCP); i += step {
			other := &others[i]
			if other.Direction == segment.Direction || !p.isRoundTrip(segment, other.Flow, other.Source, &other.Segment) {
				continue
			}
			if clock := p.findClock(min(tile, next)); clock != nil { // the same for both segments
				arrival, _ := clock.convertTime(min(segment.PeerTime, other.PeerTime)+measureDistance(segment.PeerTime, other.PeerTime)/2, flow.Inbound)
				return arrival - clock.latency, true
			}
		}
	}
	return 0, false
}
