package ledger

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// A reply that every tap missed leaves a hole only once a later packet shows how much the callee has sent.

// LastTimes holds the times of the last packets of one connection in one tile, or 0.
type LastTimes struct {
	Packet        int64 // of either side
	Sequence      int64 // that shows how much the callee has sent
	Payload       int64 // of the callee
	FirstSequence int64 // as Sequence, but of the first such packet
}

// maxIgnoredTileCount is the most tiles whose calls can all have had replies that every tap missed.
const maxIgnoredTileCount = 2

// isUnproved returns Ending.IsUnproved.
func (s *replySearch) isUnproved() bool {
	call := s.call
	span := timeline.Range{Start: s.getDeadline(call), End: s.searched.End}
	isRejectedLater := call.ID.Flow.Transport == wire.UDP && s.closeTime > span.Start // that ICMP error concerns another call
	if s.isClosed || s.closeTime != 0 && !isRejectedLater || s.callerCloseTime > call.GetLatestReadTime()+maxSignalLead {
		return false
	}
	if call.ID.Flow.Transport == wire.UDP { // no close shows that a timer fired early
		span.Start = max(span.Start, call.Time+s.getTimeout(call))
		if slices.ContainsFunc(s.holes, func(hole Hole) bool { return hole.Span.Start < span.Start }) {
			return true // that hole holds the reply to another call more probably
		}
	}
	if call.ID.Flow.Transport == wire.UDP && !s.isSilent(timeline.Range{Start: call.Time, End: span.End}, math.MaxInt) && s.precedesFirstDatagram() {
		return true
	} else if s.isOrdered() && s.hasStartedReply(span.Start) || !s.isSilent(span, maxIgnoredTileCount) {
		return false
	} else if s.Witness == nil || call.IsConnectionAttempt() {
		return true
	}
	isSilent, missing, err := s.Witness.IsSilentAtPeer(call)
	s.witnessMissing = append(s.witnessMissing, missing...)
	s.addDependency(nil, err)
	return isSilent
}

// IsSilent reports whether no packet shows how much the callee has sent soon after the deadline of call. A callee retransmits an
// undelivered TCP reply before its age has doubled.
func (l *Ledger) IsSilent(call *wire.Event) (isSilent bool, missing []timeline.Missing, err error) {
	search, deadline := replySearch{Ledger: l, call: call}, l.getDeadline(call)
	span := timeline.Range{Start: deadline, End: 2*deadline - call.Time + SettleDelay}
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		missing = append(missing, search.readPage(tile).Missing...)
	}
	isSilent = search.isSilent(span, maxIgnoredTileCount)
	return isSilent, missing, search.err
}

// precedesFirstDatagram reports whether the callee has sent nothing on the flow within the longest activation before the call. Its first
// sequence number is arbitrary, so later ones show no loss before it.
func (s *replySearch) precedesFirstDatagram() bool {
	last := timeline.TileAt(s.call.Time)
	for tile := last; tile >= timeline.TileAt(s.call.Time-s.model.Parameters.MaxActivation); tile-- {
		if first := s.readLastTimes(tile).FirstSequence; first != 0 && first <= s.call.Time {
			return false
		} else if page := s.readPage(tile); page.IsUncovered {
			s.witnessMissing = append(s.witnessMissing, slices.DeleteFunc(slices.Clone(page.Missing), func(absent timeline.Missing) bool { return !absent.IsUnreadable() })...)
			break
		}
	}
	return true
}

// isSilent reports whether no packet in span shows how much the callee has sent, and at most maxTileCount tiles have any packet.
func (s *replySearch) isSilent(span timeline.Range, maxTileCount int) bool {
	ignoredTileCount := 0
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		last := s.readLastTimes(tile)
		if last.Packet > span.Start {
			ignoredTileCount++
		}
		if last.Sequence > span.Start || ignoredTileCount > maxTileCount {
			return false
		}
	}
	return true
}

// hasStartedReply reports whether the callee has sent a payload between the call and end.
func (s *replySearch) hasStartedReply(end int64) bool {
	for tile := timeline.TileAt(s.call.Time); tile.Range().Start < end; tile++ {
		if s.readLastTimes(tile).Payload > s.call.Time {
			return true
		}
	}
	return false
}

func (s *replySearch) readLastTimes(tile timeline.Tile) LastTimes {
	key := flowTile{s.call.ID.Flow, tile}
	last, isKnown := s.lastTimes[key]
	if !isKnown && s.err == nil {
		if last, s.err = s.source.ReadLastTimes(s.call, tile); s.err == nil {
			s.lastTimes[key] = last
		}
	}
	return last
}
