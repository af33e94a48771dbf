package ledger

import (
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
	Numbers       DatagramNumbers
}

// proveAbsence returns lookup, which has no reply, with its IsUnproved. It returns a lost reply instead if only the numbers
// around the call show the hole that holds it.
func (s *replySearch) proveAbsence(lookup Lookup) Lookup {
	call, deadline, knownHoleCount := s.call, s.getProofTime(), len(s.holes)
	// An ICMP error that has not ended the call concerns another datagram, and the callee can have replied before it stopped.
	hasCloseSignal := s.closeTime != 0 && call.ID.Flow.Transport != wire.UDP
	if s.isClosed || hasCloseSignal || s.callerCloseTime > call.GetLatestReadTime()+maxSignalLead {
		lookup.IsUnproved = s.hasHoleBefore(deadline)
		return lookup
	}
	switch state, _ := s.checkContinuity(deadline, s.searched.End); state {
	case continuityHole:
		if len(s.holes) > knownHoleCount {
			lookup = s.weighLosses(timeline.TileAt(s.searched.End-1), true)
		}
		lookup.IsUnproved = lookup.Reply == nil // the hole holds the reply to another call more probably
	case continuityUnknown:
		lookup.IsUnproved = !(s.isOrdered() && s.hasStartedReply(deadline)) &&
			(s.Witness == nil || call.IsConnectionAttempt() || s.askWitness(s.Witness.IsSilentAtPeer))
	}
	return lookup
}

// getProofTime returns from when a packet of the callee rules out a reply that the caller has taken.
func (s *replySearch) getProofTime() int64 {
	deadline := s.getDeadline(s.call)
	if s.call.ID.Flow.Transport == wire.UDP { // no close shows that a timer fired early
		deadline = max(deadline, s.call.Time+s.getTimeout(s.call))
	}
	if s.isUndelivered { // a later reply would need a stall and a second loss
		deadline = min(deadline, s.getDueTime())
	}
	return deadline
}

// IsSilent reports whether no packet proves how much the callee has sent soon after the deadline of call. A callee retransmits an
// undelivered TCP reply before its age has doubled.
func (l *Ledger) IsSilent(call *wire.Event) (isSilent bool, missing []timeline.Missing, err error) {
	search, deadline := replySearch{Ledger: l, call: call, calleeFlow: HashFlow(call.ID.Flow.Reverse())}, l.getDeadline(call)
	end := 2*deadline - call.Time + SettleDelay
	for tile := timeline.TileAt(deadline); tile.Range().Start < end; tile++ {
		missing = append(missing, search.readPage(tile).Missing...)
	}
	state, _ := search.checkContinuity(deadline, end)
	return state != continuityProven, slices.Concat(missing, search.witnessMissing), search.err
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
