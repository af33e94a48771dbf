package link

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// copySearch looks for the content of a Segment in the host's tap. It follows the connection in both directions of time until
// the sequence numbers enclose the segment, since a clock step or the network can put a copy far from its estimated time.
type copySearch struct {
	*Pair
	segment *Segment
	copies  []flow.Segment // without the later transmissions
	// isPreceded and isFollowed say that the host's connection has been seen before, and beyond, the segment.
	isPreceded, isFollowed bool
	isBehind               bool // it has been seen before the segment at a clearly later time
	isDisordered           bool // its numbers do not rise with time, so they enclose nothing
	showsStep              bool // a copy lies where no delay in the network can put it
}

// newCopySearch searches the tile of segment and the adjacent ones.
func (p *Pair) newCopySearch(segment *Segment) *copySearch {
	s := &copySearch{Pair: p, segment: segment}
	for tile := segment.getHostTile() - 1; tile <= segment.getHostTile()+1 && !s.isHeld(); tile++ {
		s.searchTile(tile)
	}
	s.showsStep = false
	return s
}

// isHeld reports whether the host's tap holds this transmission of the segment, or an earlier one.
func (s *copySearch) isHeld() bool {
	return len(s.copies) > 0 && (s.segment.Flow.Transport != wire.TCP || coversPayload(s.copies, &s.segment.Segment))
}

// searchFurther searches the other tiles. Later ones delay the result, so it omits them if the host's tap shows a loss at the
// estimated time.
func (s *copySearch) searchFurther() {
	segment, center := s.segment, s.segment.getHostTile()
	if segment.Length == 0 && !segment.IsOpening() {
		return // no sequence number follows a close
	}
	s.isDisordered = s.hasOverlay(s.Host, center) || s.hasOverlay(s.Peer, segment.GetPeerTile())
	isComplete := s.isPreceded && !s.isDisordered // a distant predecessor can lie in the period before a backward step
	for tile, first := center-2, center-SearchRadius; tile >= first && !s.isHeld() && !isComplete; tile-- {
		if s.searchTile(tile) && !s.isPreceded { // the network has delayed the segment behind its successors
			first = max(tile-SearchRadius, center-max(s.Horizon, SearchRadius))
		}
	}
	isAwaited := segment.Flow.Transport == wire.RedundantUDP && segment.Direction == flow.Inbound // on a slow channel
	if !s.isDisordered && (s.isFollowed || !isAwaited && !s.isBehind && s.Context.ShowsLoss(segment.Time)) {
		return
	}
	for tile := center + 2; tile <= center+SearchRadius && !s.isHeld() && (!s.isFollowed || s.isDisordered); tile++ {
		s.searchTile(tile)
	}
}

// mayArriveUncovered reports whether the segment is inbound, and the host's coverage ends soon after it, before any packet that follows it.
func (s *copySearch) mayArriveUncovered() bool {
	arrival := timeline.Range{Start: s.segment.Time, End: s.segment.Time + s.segment.Uncertainty + BurstRadius}
	lacksCoverage := func(time int64) bool {
		return slices.ContainsFunc(s.Host.ReadPackets(timeline.TileAt(time)).Missing, func(absent timeline.Missing) bool { return absent.Overlaps(arrival) })
	}
	return s.segment.Direction == flow.Inbound && !s.isFollowed && (lacksCoverage(arrival.Start) || lacksCoverage(arrival.End-1))
}

// searchTile adds one tile of the host's tap, and reports whether that has the flow of the segment.
func (s *copySearch) searchTile(tile timeline.Tile) (hasFlow bool) {
	segment := s.segment
	own, _ := s.Host.ReadConnection(tile, segment.Flow)
	expected := newRangeAround(segment.Time, segment.Uncertainty+BurstRadius)
	isConfirmable := segment.Flow.Transport == wire.RedundantUDP && segment.Direction == flow.Inbound
	deadline := int64(math.MaxInt64) // after which a copy is not the one that the host used
	if isConfirmable {
		if time, found := s.Context.FindConfirmation(own, segment.Sequence); found {
			s.isFollowed, deadline = true, max(time, (segment.getHostTile()+1).Range().End)
		}
	}
	others := own.Segments[segment.Direction]
	if space := &own.Summary.Spaces[segment.Direction]; own.IsPlain() && segment.Flow.Transport == wire.TCP && segment.Length > 0 && len(others) > 0 {
		isNear := max(flow.Subtract(segment.Sequence, space.Start), flow.Subtract(space.End, segment.Sequence)) <= flow.MaxStreamHole
		if isNear && flow.Subtract(segment.Sequence, space.End) >= 0 && others[len(others)-1].Time < expected.End {
			s.isPreceded = true
			return true
		} else if isNear && flow.Subtract(space.Start, segment.GetEnd()) >= 0 {
			s.isFollowed = true
			return true
		}
	}
	addNeighbour := func(other *flow.Segment) (isNear bool) {
		distance := flow.Subtract(other.Sequence, segment.Sequence)
		if isNear = segment.Flow.Transport != wire.TCP || max(distance, -distance) <= flow.MaxStreamHole; isNear {
			s.isPreceded = s.isPreceded || distance <= 0 && other.Time < expected.End
			s.isFollowed = s.isFollowed || distance > 0 && !isConfirmable
			s.isBehind = s.isBehind || distance < 0 && other.Time >= expected.End
		}
		return isNear
	}
	first, end := s.indexes.FindSequences(others, segment.Sequence, int(segment.Length))
	for i := first; i < end; i++ {
		if other := &others[i]; other.Sequence != segment.Sequence && segment.Flow.Transport != wire.TCP || !s.isCopy(own, other) {
			addNeighbour(other)
		} else if other.Time <= deadline && !s.isLaterTransmission(other) {
			s.copies = append(s.copies, *other)
			s.showsStep = s.showsStep || isSameTransmission(own, other, segment.Source, &segment.Segment)
		}
	}
	// Of the lower and the higher numbers, only the earliest and the latest near one can add anything.
	nearFirst, nearEnd := 0, len(others)
	if segment.Flow.Transport == wire.TCP {
		nearFirst, nearEnd = s.indexes.FindSequences(others, segment.Sequence-flow.MaxStreamHole, 2*flow.MaxStreamHole)
	}
	lower := others[min(nearFirst, first):first]
	findFirst(lower, addNeighbour)
	for i := len(lower) - 1; i >= 0 && !addNeighbour(&lower[i]); {
		i--
	}
	findFirst(others[end:max(end, nearEnd)], addNeighbour)
	s.isFollowed = s.isFollowed || s.findAnswer(own.Segments[segment.Direction.Reverse()], &segment.Segment) != nil
	return len(others) > 0
}

// isCopy reports whether other, a segment of own, has content of the segment.
func (s *copySearch) isCopy(own *flow.Connection, other *flow.Segment) bool {
	if own.Flow.Transport == wire.TCP {
		return sharesContent(&s.segment.Segment, other)
	}
	return isSameTransmission(own, other, s.segment.Source, &s.segment.Segment)
}

// isLaterTransmission reports whether the host's copy is a retransmission of the segment. Its time does not prove that, since
// a clock can step: it must also acknowledge more, follow its own acknowledgement, or have a copy of its own at the peer.
func (s *copySearch) isLaterTransmission(own *flow.Segment) bool {
	segment := s.segment
	if segment.Flow.Transport != wire.TCP || segment.Flags&packet.RST != 0 || own.Time <= segment.Time+segment.Uncertainty+minClockStep {
		return false
	}
	if segment.Flags&packet.ACK != 0 && own.Acknowledges(segment.Acknowledgement+1) ||
		isAcknowledgedEarlier(readNearby(s.Host, segment.Flow, timeline.TileAt(own.Time)-1), segment.Direction, own) &&
			!s.hasOverlay(s.Host, timeline.TileAt(own.Time)-1) {
		return true
	}
	delay := own.Time - segment.Time
	if delay < BurstRadius && !s.findClock(segment.GetPeerTile()).hasJitter() { // its few anchors may be a mirror's late copies
		return false
	}
	nearer := timeline.Range{Start: segment.PeerTime + delay/2 + 1, End: segment.PeerTime + delay + min(segment.Uncertainty+BurstRadius, delay)}
	isNearerCopy := func(other *flow.Segment) bool {
		return nearer.Contains(other.Time) && sharesContent(&segment.Segment, other)
	}
	for _, atPeer := range flow.IterateHistory(s.Peer, segment.Source.Flow, segment.GetPeerTile(), timeline.TileAt(nearer.End)) {
		if findFirst(s.selectOverlapping(atPeer.Segments[segment.Direction.Reverse()], segment), isNearerCopy) != nil {
			return true
		}
	}
	return false
}

// findRetransmission returns the first of atPeer, segments of the peer's tap, that repeats content of s, or nil.
func (s *Segment) findRetransmission(atPeer []flow.Segment) *flow.Segment {
	return findFirst(atPeer, func(other *flow.Segment) bool {
		return other.Time >= s.PeerTime+maxMirrorDelay && sharesContent(&s.Segment, other)
	})
}

// hasOverlay reports whether IsOverlaid holds for center or an adjacent tile of tap.
func (p *Pair) hasOverlay(tap Tap, center timeline.Tile) bool {
	for tile := center - 1; tile <= center+1; tile++ {
		packets := tap.ReadPackets(tile)
		if slices.Contains(p.orderedTiles, packets) {
			continue
		} else if IsOverlaid(packets) {
			return true
		}
		p.orderedTiles = append(p.orderedTiles, packets)
	}
	return false
}
