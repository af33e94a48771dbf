package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// ReplyFinder finds the replies to the calls of one host. It retains the last few observations that it has
// read, so a search near an earlier one does not use the Store. It is not safe for concurrent use.
type ReplyFinder struct {
	observer *Observer
	store    Store
	host     deployment.HostIndex
	recent   [4]struct { // by tile, modulo the length
		tile        timeline.Tile
		observation *indexedObservation
	}
}

// NewReplyFinder returns a ReplyFinder for host.
func (o *Observer) NewReplyFinder(store Store, host deployment.HostIndex) *ReplyFinder {
	return &ReplyFinder{observer: o, store: store, host: host}
}

// FindReply returns the reply to a call that the host sent or received, or nil if there is none within the
// model's MaxActivation, before the callee closed the connection, or before the coverage ends. It passes over a tile
// with a stored delta without reading its packets.
//
// missing is empty if a tap captured the reply. Otherwise it lists the absent coverage that may hold it or
// explain its lack, with final ranges only if they ended an unsuccessful search. A Lost reply that lies in a hole far from its call,
// or on a flow that was idle, is in no Observation.
func (f *ReplyFinder) FindReply(call *wire.Event) (reply *wire.Event, missing []timeline.Missing, err error) {
	search := replySearch{ReplyFinder: f, call: call}
	// Nearly every reply was captured in the tile of its call or in the next.
	first := timeline.TileAt(call.Time)
	for tile := first; tile <= first+1; tile++ {
		if reply := search.findInTile(tile); search.err != nil || reply != nil && reply.Origin != wire.Lost {
			return reply, nil, search.err
		}
	}
	reply, searched := search.searchReply()
	if reply == nil {
		reply = search.inferLostReply(searched)
	}
	if search.err != nil {
		return nil, nil, search.err
	}
	if reply != nil && reply.Origin != wire.Lost {
		return reply, nil, nil
	} else if reply != nil {
		searched = timeline.Range{}
	}
	return reply, search.listMissing(searched), nil
}

// replySearch is the state of one call of FindReply. After an error, every tile is uncovered.
type replySearch struct {
	*ReplyFinder
	call    *wire.Event
	stored  map[timeline.Tile]*outline // nil for a tile without a stored delta
	missing []timeline.Missing
	err     error
}

var failedObservation = &indexedObservation{losses: lossOutline{isUncovered: true}}

func (s *replySearch) readObservation(tile timeline.Tile) *indexedObservation {
	entry := &s.recent[uint64(tile)%uint64(len(s.recent))]
	if s.err == nil && (entry.observation == nil || entry.tile != tile) {
		r := s.observer.newReader(s.store, s.host)
		entry.tile = tile
		entry.observation, s.err = checkResult(r, r.readObservation(tile))
	}
	if s.err != nil {
		return failedObservation
	}
	return entry.observation
}

// readStoredOutline returns the outline in the stored delta of tile, or nil if there is none or if the observation is
// already loaded.
func (s *replySearch) readStoredOutline(tile timeline.Tile) *outline {
	if entry := &s.recent[uint64(tile)%uint64(len(s.recent))]; entry.observation != nil && entry.tile == tile || s.err != nil {
		return nil
	}
	stored, found := s.stored[tile]
	if !found {
		r := s.observer.acquireReader(s.store, s.host)
		stored = r.readCachedOutline(tile)
		s.err = r.err
		r.returnToPool()
		if s.stored == nil {
			s.stored = map[timeline.Tile]*outline{}
		}
		s.stored[tile] = stored
	}
	return stored
}

// findInTile returns the reply in the observation of tile, or nil.
func (s *replySearch) findInTile(tile timeline.Tile) *wire.Event {
	if tile != timeline.TileAt(s.call.Time) {
		stored := s.readStoredOutline(tile)
		if stored != nil && !slices.ContainsFunc(stored.linkedCalls, func(call linkedCall) bool { return call.time == s.call.Time }) {
			return nil
		}
	}
	return s.readObservation(tile).findReply(s.call)
}

// readLosses returns the loss outline of tile, and records the absent coverage on which it depends.
func (s *replySearch) readLosses(tile timeline.Tile) *lossOutline {
	if stored := s.readStoredOutline(tile); stored != nil {
		s.missing = append(append(s.missing, stored.missing...), stored.optionalMissing...)
		return &stored.lossOutline
	}
	observation := s.readObservation(tile)
	s.missing = append(append(s.missing, observation.Missing...), observation.OptionalMissing...)
	return &observation.losses
}

// listMissing returns the absent coverage that may hold the reply. Final ranges count only within searched.
func (s *replySearch) listMissing(searched timeline.Range) []timeline.Missing {
	hosts := s.observer.model.Deployment.Hosts
	missing, _ := splitMissing(s.missing, searched)
	return slices.DeleteFunc(missing, func(m timeline.Missing) bool {
		// a cause that hides replies is persistent
		isDistant := m.Reason != timeline.NotCaptured && !m.IsTransient() && m.Start > s.call.Time+pairingHorizon
		// Another host's packets can only reveal a burst that masks the reply.
		isThirdHost := m.Host != hosts[s.call.Peer].Name &&
			!m.Overlaps(timeline.Range{Start: s.call.Time, End: s.call.Time + pairingHorizon})
		return isDistant || m.Host != hosts[s.host].Name && (!m.IsTransient() || isThirdHost)
	})
}

// lostReplyLookahead is how long after a Lost reply a captured one is still searched: a call that is merely
// slow also gets a Lost reply if its flow has a hole.
const lostReplyLookahead = 3 * pairingHorizon

// searchReply returns the reply from the observations, or else the range in which there is none.
func (s *replySearch) searchReply() (*wire.Event, timeline.Range) {
	call, first := s.call, timeline.TileAt(s.call.Time)
	searched := timeline.Range{Start: call.Time, End: call.Time + s.observer.model.Parameters.MaxActivation}
	callerFlow, calleeFlow := hashFlow(call.ID.Flow), hashFlow(call.ID.Flow.Reverse())
	isCallerClosed := false
	var lost *wire.Event
	for tile := first; tile <= timeline.TileAt(searched.End-1); tile++ {
		if reply := s.findInTile(tile); reply != nil && reply.Origin != wire.Lost {
			return reply, searched
		} else if reply != nil && lost == nil {
			lost, searched.End = reply, min(searched.End, reply.Time+lostReplyLookahead)
		}
		if tile == first+1 && timeline.TileAt(call.Time-maxClockStep) < first {
			if reply := s.findInTile(first - 1); reply != nil {
				return reply, searched
			}
		}
		losses := s.readLosses(tile)
		for _, signal := range losses.signals {
			isFromCaller, isFromCallee := signal.flow == callerFlow, signal.flow == calleeFlow
			if signal.time < call.Time-burstRadius || !isFromCaller && !isFromCallee {
				continue
			}
			// A caller that closes first may expect the reply on another connection.
			isCallerClosed = isCallerClosed ||
				signal.kind == decode.Close && isFromCaller && s.observer.findProtocol(call.ID.Flow).Codec != protocol.HTTP1
			if signal.kind == decode.Reset || signal.kind == decode.Disconnect || signal.kind == decode.Unreachable && isFromCaller ||
				signal.kind == decode.Close && isFromCallee && !isCallerClosed {
				searched.End = min(searched.End, max(signal.time, call.Time)+maxClockStep)
			}
		}
		for _, hole := range losses.holes {
			if lost == nil && hole.hasSpareReply && hole.flow == calleeFlow && hole.span.End > call.Time-burstRadius && s.isUsuallyFast() {
				span := timeline.Range{Start: max(hole.span.Start, call.Time+1), End: max(hole.span.End, call.Time+2)}
				lost = new(newCounterpart(call, narrowToLosses(span, losses.bursts, losses.drops)))
				searched.End = min(searched.End, lost.Time+lostReplyLookahead)
			}
		}
		if losses.isUncovered {
			searched.End = min(searched.End, tile.Range().End)
		}
		if lost == nil && tile == timeline.TileAt(call.Time+pairingHorizon+lostReplyLookahead) && s.isUsuallyFast() {
			near := timeline.Range{Start: call.Time, End: min(searched.End, call.Time+pairingHorizon)}
			if reply := s.inferLostReply(near); reply != nil {
				return reply, searched
			}
		}
	}
	return lost, searched
}

// isUsuallyFast reports whether another call of the same type has its reply within the tile of the call. A loss near
// such a call is a more probable reason for the lack of its reply than a long delay.
func (s *replySearch) isUsuallyFast() bool {
	observation := s.readObservation(timeline.TileAt(s.call.Time))
	for i := range observation.Events {
		if other := &observation.Events[i]; other.Kind == wire.KindCall && other.Type == s.call.Type {
			if reply := observation.findReply(other); reply != nil && reply.Origin != wire.Lost {
				return true
			}
		}
	}
	return false
}

// collectLosses returns the holes that overlap span, and the bursts and drops of its tiles.
func (s *replySearch) collectLosses(span timeline.Range) (all lossOutline) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		losses := s.readLosses(tile)
		for _, hole := range losses.holes {
			if hole.span.Overlaps(span) {
				all.holes = append(all.holes, hole)
			}
		}
		all.bursts = append(all.bursts, losses.bursts...)
		all.drops = append(all.drops, losses.drops...)
	}
	return all
}

// inferLostReply returns a lost reply if the call has none in searched, or nil if no loss can hold it.
func (s *replySearch) inferLostReply(searched timeline.Range) *wire.Event {
	call := s.call
	if call.ID.Flow.Transport == wire.TCP { // a datagram, in contrast, may not have arrived
		losses := s.collectLosses(searched)
		calleeFlow := hashFlow(call.ID.Flow.Reverse())
		for _, hole := range losses.holes {
			if hole.flow == calleeFlow && hole.span.End-1 > call.Time {
				return new(newCounterpart(call, narrowToLosses(hole.span.Intersect(searched), losses.bursts, losses.drops)))
			}
		}
	}
	searched.End = min(searched.End, call.Time+pairingHorizon)
	losses := s.collectLosses(searched)
	r := s.observer.newReader(s.store, s.host)
	bursts := r.selectMaskingBursts(call, clipRanges(losses.bursts, searched), losses.holes)
	if s.err == nil {
		s.err = r.err
	}
	if len(bursts) == 0 {
		return nil
	}
	return new(newCounterpart(call, bursts[0]))
}
