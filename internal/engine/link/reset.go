package link

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// Nothing acknowledges an RST, or the payload just before one. Whether those passed the host shows only in what it does next.

// hasResetPassed reports whether reset can have passed the host's interface.
func (p *Pair) hasResetPassed(reset *Segment) bool {
	own := readNearby(p.Host, reset.Flow, reset.getHostTile())
	if reset.Direction == flow.Outbound {
		// No host answers an RST, but a firewall sends one to each end in the name of the other.
		return findSegment(flow.Inbound, func(received *flow.Segment) bool { return received.Flags&packet.RST != 0 }, own...) == nil
	}
	isLater := func(sent *flow.Segment) bool { return sent.Time >= reset.Time+reset.Uncertainty+BurstRadius }
	return findSegment(flow.Outbound, isLater, own...) == nil && !p.isRetransmitting(reset) && !p.followsLostPayload(reset, own) &&
		!p.isSYNRepeated(reset)
}

// isSYNRepeated reports whether reset refuses a SYN that the host sends again within SearchRadius.
func (p *Pair) isSYNRepeated(reset *Segment) bool {
	isRefused := func(s *flow.Segment) bool { return s.IsOpening() && s.Sequence == reset.Acknowledgement }
	previous, _ := p.Peer.ReadConnection(reset.GetPeerTile()-1, reset.Source.Flow)
	if findSegment(flow.Inbound, isRefused, previous, reset.Source) == nil {
		return false
	}
	isRepetition := func(s *flow.Segment) bool { return isRefused(s) && s.Time >= reset.Time+reset.Uncertainty+BurstRadius }
	for _, own := range flow.IterateHistory(p.Host, reset.Flow, reset.getHostTile(), reset.getHostTile()+SearchRadius) {
		if findSegment(flow.Outbound, isRepetition, own) != nil {
			return true
		}
	}
	return false
}

// followsLostPayload reports whether the payload before the inbound reset has not reached the host, which would then not accept it.
func (p *Pair) followsLostPayload(reset *Segment, own []*flow.Connection) bool {
	isLast := func(s *flow.Segment) bool { return s.GetEnd() == reset.Sequence }
	last := findSegment(flow.Outbound, func(s *flow.Segment) bool { return s.Length > 0 && isLast(s) }, reset.Source)
	if last == nil || findSegment(flow.Inbound, isLast, own...) != nil {
		return false
	}
	payload := *reset
	payload.Segment, payload.PeerTime = *last, last.Time
	payload.Time = reset.convertTime(last.Time)
	return !p.isDelivered(&payload)
}

// isRetransmitting reports whether the host's latest payload, just before reset, repeats the one before it. The network is then
// losing what the peer sends, and the next retransmission may come only after seconds.
func (p *Pair) isRetransmitting(reset *Segment) bool {
	before := timeline.Range{End: reset.Time + BurstRadius}
	last := timeline.TileAt(before.End)
	isSent := func(sent *flow.Segment) bool { return sent.Length > 0 && sent.Time < before.End }
	if findSegment(flow.Outbound, isSent, readNearby(p.Host, reset.Flow, last-1)[1:]...) == nil {
		return false
	}
	var latest *flow.Segment
	for _, own := range flow.IterateHistory(p.Host, reset.Flow, last, last-p.Horizon) {
		for _, sent := range slices.Backward(flow.SelectSegments(own.Segments[flow.Outbound], before)) {
			switch {
			case latest == nil && sent.Length > 0:
				latest = &sent
			case latest == nil || latest.Time-sent.Time > BurstRadius: // a nearer one may be a mirror's copy
				return latest != nil && latest.Sequence-sent.Sequence < sent.Length
			}
		}
	}
	return false
}

// isAnsweredByReset reports whether a tap holds the RST with which a host without the socket answers the inbound segment (RFC 9293,
// section 3.5.2). For the sender's tap the host must have closed the connection, since a firewall may otherwise have answered.
func (p *Pair) isAnsweredByReset(segment *Segment) bool {
	center := segment.getHostTile()
	if segment.Length == 0 {
		return false
	}
	sentCount, answerableCount := countResets(readNearby(p.Host, segment.Flow, center), flow.Inbound, segment, newRangeAround(segment.Time, BurstRadius))
	if sentCount > answerableCount {
		return true
	}
	receivedCount, answerableCount := countResets([]*flow.Connection{segment.Source}, flow.Outbound, segment, segment.GetPeerTile().Range())
	if receivedCount < answerableCount || receivedCount <= sentCount { // the host's tap holds the cause of each of its own
		return false
	}
	isClose := func(s *flow.Segment) bool {
		return s.Flags&packet.FIN != 0 && s.GetControlEnd() == segment.Acknowledgement
	}
	for _, own := range flow.IterateHistory(p.Host, segment.Flow, center, center-p.Horizon) {
		if findSegment(flow.Outbound, func(s *flow.Segment) bool { return s.Flags&packet.RST == 0 }, own) != nil {
			return findSegment(flow.Outbound, isClose, own) != nil
		}
	}
	return false
}

// countResets returns the number of RSTs in span that can answer sent, and that of the segments of direction that they can answer.
func countResets(connections []*flow.Connection, direction flow.Direction, sent *Segment, span timeline.Range) (resetCount, answerableCount int) {
	for _, connection := range connections {
		for _, answer := range flow.SelectSegments(connection.Segments[direction.Reverse()], span) {
			if answer.Flags&(packet.RST|packet.ACK) == packet.RST && answer.Sequence == sent.Acknowledgement {
				resetCount++
			}
		}
		for _, other := range flow.SelectSegments(connection.Segments[direction], span) {
			isAnswerable := other.Length > 0 || other.Flags&packet.FIN != 0 || direction == flow.Inbound && other.Flags == packet.ACK
			if isAnswerable && other.Acknowledgement == sent.Acknowledgement {
				answerableCount++
			}
		}
	}
	return resetCount, answerableCount
}

// isAbortedUnnoticed reports whether the peer ended the connection with an RST after the inbound segment, while the host's tap was
// missing a payload that the host sent on it. A host that lacks segment would answer the RST, or use the connection again.
func (p *Pair) isAbortedUnnoticed(segment *Segment) bool {
	next, _ := p.Peer.ReadConnection(segment.GetPeerTile()+1, segment.Source.Flow)
	isLater := func(s *flow.Segment) bool { return s.Time >= segment.PeerTime }
	isAbort := func(s *flow.Segment) bool { return s.Flags&packet.RST != 0 && isLater(s) }
	if findSegment(flow.Outbound, isAbort, segment.Source, next) == nil || findSegment(flow.Inbound, isLater, segment.Source, next) != nil {
		return false
	}
	burst := newRangeAround(segment.PeerTime, BurstRadius)
	for tile := timeline.TileAt(burst.Start); tile <= timeline.TileAt(burst.End-1); tile++ {
		for _, other := range p.compareTile(tile).listUnmatched() {
			if other.Direction == flow.Outbound && other.Length > 0 && other.Flow == segment.Flow && burst.Contains(other.PeerTime) {
				if other.Time = segment.convertTime(other.PeerTime); !p.newCopySearch(&other).isHeld() {
					return !p.isUsedAfter(segment)
				}
			}
		}
	}
	return false
}

// isUsedAfter reports whether the host sends on the connection of segment within p.Horizon after it, as a caller does at its timeout.
func (p *Pair) isUsedAfter(segment *Segment) bool {
	isLater := func(s *flow.Segment) bool { return s.Time >= segment.Time }
	for tile := segment.getHostTile(); tile <= segment.getHostTile()+p.Horizon; tile++ {
		own, isCovered := p.Host.ReadConnection(tile, segment.Flow)
		if sent := findSegment(flow.Outbound, isLater, own); sent != nil {
			return sent.Flags&packet.SYN == 0
		}
		if p.Context.AwaitTile(tile); !isCovered {
			break
		}
	}
	return false
}
