package link

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// hasPassedHost reports whether segment can have passed the host's interface. The network can have dropped what the peer sent, and
// a firewall can have sent, in the host's name, what the peer received.
func (p *Pair) hasPassedHost(segment *Segment) bool {
	isReceived := segment.Direction == flow.Inbound
	switch {
	case segment.Flow.Transport != wire.TCP:
		return !isReceived || !IsRejected(segment.Source, segment.PeerTime)
	case segment.Length > 0:
		return !isReceived || p.isDelivered(segment)
	case segment.Flags&packet.RST != 0:
		return p.hasResetPassed(segment) && p.isHostConnection(segment)
	}
	return (!isReceived || p.isDelivered(segment)) && p.isHostConnection(segment)
}

// IsRejected reports whether an ICMP error follows the datagram that connection sent at sendTime.
func IsRejected(connection *flow.Connection, sendTime int64) bool {
	return slices.ContainsFunc(connection.Rejections, func(rejection flow.Rejection) bool {
		return rejection.Direction == flow.Outbound && rejection.Time >= sendTime && rejection.Time < sendTime+BurstRadius
	})
}

// IsAcknowledged reports whether connection, which holds the outbound segment sent, shows it acknowledged before any retransmission.
func IsAcknowledged(connection *flow.Connection, sent *flow.Segment) bool {
	segment := Segment{RecoveredSegment: flow.RecoveredSegment{Segment: *sent, PeerTime: sent.Time}}
	answer := findSegment(flow.Inbound, func(other *flow.Segment) bool { return acknowledgesSegment(other, sent) }, connection)
	repeated := segment.findRetransmission(connection.Segments[flow.Outbound])
	return answer != nil && (repeated == nil || answer.Time < repeated.Time)
}

const never = int64(math.MaxInt64)

// isDelivered reports whether the inbound TCP segment reached the host: by either tap, the host acknowledged it before
// the next transmission can have arrived, or answered it with an RST.
func (p *Pair) isDelivered(segment *Segment) bool {
	isAbort := func(other *flow.Segment) bool { return other.Flags&packet.RST != 0 && other.Time >= segment.PeerTime }
	isCopy := func(other *flow.Segment) bool {
		return other.Time > segment.Time && sharesContent(&segment.Segment, other)
	}
	answerTime, repeatTime := never, never // at the host's tap
	for distance, last := timeline.Tile(0), SearchRadius; distance <= last; distance++ {
		hostTile, peerTile := segment.getHostTile()+distance, segment.GetPeerTile()+distance
		own, isHostCovered := p.Host.ReadConnection(hostTile, segment.Flow)
		atPeer, isPeerCovered := p.Peer.ReadConnection(peerTile, segment.Source.Flow)
		if repeated := segment.findRetransmission(p.selectOverlapping(atPeer.Segments[flow.Outbound], segment)); repeated != nil {
			repeatTime = min(repeatTime, segment.convertTime(repeated.Time))
		}
		if received := findFirst(p.selectOverlapping(own.Segments[flow.Inbound], segment), isCopy); received != nil {
			repeatTime = min(repeatTime, received.Time)
		}
		if answer := p.findAnswer(own.Segments[flow.Outbound], &segment.Segment); answer != nil {
			answerTime = min(answerTime, answer.Time+segment.Uncertainty)
		}
		if answer := p.findAnswer(atPeer.Segments[flow.Inbound], &segment.Segment); answer != nil {
			answerTime = min(answerTime, segment.convertTime(answer.Time))
		}
		if answerTime < min(repeatTime, segment.convertTime(peerTile.Range().End)) || repeatTime < hostTile.Range().End {
			break
		}
		if !isHostCovered || !isPeerCovered || findSegment(flow.Inbound, isAbort, atPeer) != nil || findSegment(flow.Outbound, isAbort, atPeer) != nil {
			last = min(last, max(distance, 1))
		}
	}
	if min(answerTime, repeatTime) < never {
		return answerTime < repeatTime
	}
	return p.isAnsweredByReset(segment) || p.isAbortedUnnoticed(segment)
}

// isHostConnection reports whether control, a SYN, FIN or RST without a payload, belongs to a connection that the host has. A firewall
// can answer in the host's name, but opens no connection in it, and sends no payload.
func (p *Pair) isHostConnection(control *Segment) bool {
	hasSegments := func(connection *flow.Connection) bool { return connection.CountSegments() > 0 }
	if slices.ContainsFunc(readNearby(p.Host, control.Flow, control.getHostTile()), hasSegments) {
		return true
	}
	isFromHost := func(received *flow.Segment) bool { return received.Length > 0 || received.IsOpening() }
	previous, _ := p.Peer.ReadConnection(control.GetPeerTile()-1, control.Source.Flow)
	if proof := findSegment(flow.Inbound, isFromHost, previous, control.Source); proof != nil {
		return !p.hasTranslatedSYN(proof, control.getHostTile())
	}
	return p.Context.ShowsLoss(control.Time) || p.closesIdleConnection(control)
}

// hasTranslatedSYN reports whether received, a segment of the peer's tap, is a SYN that the host's tap holds near center on any flow.
func (p *Pair) hasTranslatedSYN(received *flow.Segment, center timeline.Tile) bool {
	isCopy := func(sent *flow.Segment) bool { return sent.IsOpening() && sent.Sequence == received.Sequence }
	for tile := center - 1; tile <= center+1 && received.IsOpening(); tile++ {
		connections := p.Host.ReadPackets(tile).Connections
		for i := range connections {
			if findSegment(flow.Outbound, isCopy, &connections[i]) != nil {
				return true
			}
		}
	}
	return false
}

// closesIdleConnection reports whether closing is a FIN or RST with the sequence numbers at which the host's tap last showed its
// connection open. A host that sends on the connection after an RST has neither sent nor received that. Awaiting that delays
// every live answer about the host, so an RST counts only if it can end a call.
func (p *Pair) closesIdleConnection(closing *Segment) bool {
	if !closing.IsClosing() || closing.Flags&packet.ACK == 0 || closing.Source.HasPayload() || closing.Source.GetControlFlags()&packet.SYN != 0 {
		return false // a firewall can have answered that segment
	}
	center, isReset := closing.getHostTile(), closing.Flags&packet.RST != 0
	for tile, own := range flow.IterateHistory(p.Host, closing.Flow, center-1, center-p.Horizon) {
		reverse := closing.Direction.Reverse()
		isContinued := reachesSequence(own, closing.Direction, closing.Sequence) && (reachesSequence(own, reverse, closing.Acknowledgement) ||
			!isReset && reachesSequence(own, reverse, closing.Acknowledgement-1)) // the second FIN acknowledges the first
		return isContinued && own.GetControlFlags()&^packet.SYN == 0 &&
			(!isReset || p.Context.MayHaveOpenCall(closing.Flow, tile) && !p.isUsedAfter(closing))
	}
	return false
}

// reachesSequence reports whether a segment of direction ends at sequence, or one of the reverse direction acknowledges exactly that.
func reachesSequence(connection *flow.Connection, direction flow.Direction, sequence uint32) bool {
	isAnswer := func(s *flow.Segment) bool { return s.Flags&packet.ACK != 0 && s.Acknowledgement == sequence }
	return findSegment(direction, func(s *flow.Segment) bool { return s.GetEnd() == sequence }, connection) != nil ||
		findSegment(direction.Reverse(), isAnswer, connection) != nil
}
