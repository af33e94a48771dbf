package observe

import (
	"cmp"
	"slices"
	"time"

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
// missing is empty if a tap captured the reply. Otherwise it lists the absent coverage that may hold it or explain its
// lack. Time that was never captured is left out if a loss or a close explains the lack. A Lost reply that lies in a hole
// far from its call, or on a flow that was idle, is in no Observation.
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
	if reply == nil && !call.IsConnectionAttempt() {
		reply = search.inferLostReply(searched)
	}
	if search.err != nil {
		return nil, nil, search.err
	}
	if reply != nil && reply.Origin != wire.Lost {
		return reply, nil, nil
	}
	missing = search.listMissing(searched)
	return reply, slices.DeleteFunc(missing, func(m timeline.Missing) bool {
		isAfterClose := search.closeTime != 0 && m.Start > search.closeTime+closeGracePeriod
		return (reply != nil || isAfterClose) && (m.Reason == timeline.NotCaptured || m.Reason == timeline.ClockSkew)
	}), nil
}

// replySearch is the state of one call of FindReply. After an error, every tile is uncovered.
type replySearch struct {
	*ReplyFinder
	call    *wire.Event
	stored  map[timeline.Tile]*outline // nil for a tile without a stored delta
	missing []timeline.Missing
	// closeTime is 0, or the time of a signal after which a reply is improbable but possible. See readSignals.
	closeTime      int64
	isCallerClosed bool
	err            error
}

// closeGracePeriod is how long after closeTime the captures must continue without a reply.
const closeGracePeriod = int64(time.Second)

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

// listMissing returns the absent coverage that may hold the reply. Readable ranges count only within searched.
func (s *replySearch) listMissing(searched timeline.Range) []timeline.Missing {
	hosts := s.observer.model.Deployment.Hosts
	missing, _ := splitMissing(omitUndecided(s.missing), searched)
	return slices.DeleteFunc(missing, func(m timeline.Missing) bool {
		// Skew hides no packet of the host's own tap.
		isDistant := m.Reason == timeline.ClockSkew && m.Start > s.call.Time+pairingHorizon
		// Another host's packets can only reveal a burst that masks the reply.
		isThirdHost := m.Host != hosts[s.call.Peer].Name &&
			!m.Overlaps(timeline.Range{Start: s.call.Time, End: s.call.Time + pairingHorizon})
		return isDistant || m.Host != hosts[s.host].Name && (!m.IsUnreadable() || isThirdHost)
	})
}

// lostReplyLookahead is how long after a Lost reply a captured one is still searched, although the hole has room for
// it and no other call competes for that.
const lostReplyLookahead = 3 * pairingHorizon

// searchReply returns the reply from the observations, or else the range in which there is none. A call that is merely
// slow also gets a Lost reply if its flow has a hole, so only an uncontested hole or isReplySent shortens the search.
func (s *replySearch) searchReply() (*wire.Event, timeline.Range) {
	call, first := s.call, timeline.TileAt(s.call.Time)
	searched := timeline.Range{Start: call.Time, End: call.Time + s.observer.model.Parameters.MaxActivation}
	var lost *wire.Event
	nextProof, earlyEnd := first+maxFastReplyTiles, int64(0)
	for tile := first; tile <= timeline.TileAt(searched.End-1); tile++ {
		if reply := s.findInTile(tile); reply != nil && reply.Origin != wire.Lost {
			return reply, searched
		} else if reply != nil && lost == nil {
			lost = reply
			if !s.isContested(lost) {
				earlyEnd = lost.Time + lostReplyLookahead
			}
		}
		for earlier := first - 1; tile == first+1 && earlier >= timeline.TileAt(call.Time-getMaxReplyLead(call)); earlier-- {
			if reply := s.findInTile(earlier); reply != nil {
				return reply, searched
			}
		}
		losses := s.readLosses(tile)
		s.findUndescribedReply(losses.signals)
		if end, found := s.readSignals(losses.signals); found {
			searched.End = min(searched.End, max(end, call.Time)+maxClockStep)
		}
		if losses.isUncovered {
			searched.End = min(searched.End, tile.Range().End)
		}
		if earlyEnd != 0 && tile == timeline.TileAt(earlyEnd-1) {
			if earlyEnd >= searched.End || !s.hasSurplusCall(lost, tile) {
				break
			}
			nextProof, earlyEnd = max(nextProof, tile+1), 0
		}
		if earlyEnd == 0 && tile == nextProof && tile.Range().End < searched.End && call.ID.Flow.Transport == wire.TCP &&
			call.Origin != wire.Lost && !call.IsConnectionAttempt() {
			nextProof += (tile - first) / 2
			if past := (timeline.Range{Start: call.Time, End: tile.Range().End}); (lost != nil || s.inferLostReply(past) != nil) && s.isReplySent(tile) {
				return lost, past
			}
		}
	}
	if earlyEnd != 0 {
		searched.End = min(searched.End, earlyEnd)
	}
	return lost, searched
}

// isContested reports whether lost, the reply from an observation, may stand for a call that is merely slow: its hole is
// too short, or seems so while the call was overdue already.
func (s *replySearch) isContested(lost *wire.Event) bool {
	return slices.ContainsFunc(s.readLosses(timeline.TileAt(lost.Time)).holes, func(hole outlineHole) bool {
		return hole.span.Contains(lost.Time) &&
			(hole.occupancy == tooShort || hole.occupancy == probablyTooShort && s.isOverdueAt(hole.span.Start))
	})
}

// isOverdueAt reports whether the call had been open for far longer at instant than the others of its type in its tile.
func (s *replySearch) isOverdueAt(instant int64) bool {
	var longest int64
	first := timeline.TileAt(s.call.Time)
	calls := s.readObservation(first).Events
	for tile := first; tile <= first+1; tile++ {
		observation := s.readObservation(tile)
		for i := range calls {
			if other := &calls[i]; other.Kind == wire.KindCall && other.Type == s.call.Type {
				if reply := observation.findReply(other); reply != nil && reply.Origin != wire.Lost {
					longest = max(longest, reply.Time-other.Time)
				}
			}
		}
	}
	return instant-s.call.Time > 2*longest+maxPromptDelay
}

// readSignals returns the time of the first of signals after which no reply can follow. It sets s.closeTime at one that
// proves less: a close by both ends in which the caller was first, since the reply may come on another connection, and an
// ICMP error that addRejectedCalls has left open. A TCP connection survives an ICMP error.
func (s *replySearch) readSignals(signals []outlineSignal) (end int64, found bool) {
	if len(signals) == 0 {
		return 0, false
	}
	call := s.call
	callerFlow, calleeFlow := hashFlow(call.ID.Flow), hashFlow(call.ID.Flow.Reverse())
	for _, signal := range signals {
		isFromCaller, isFromCallee := signal.flow == callerFlow, signal.flow == calleeFlow
		if signal.time < call.Time-burstRadius || !isFromCaller && !isFromCallee {
			continue
		}
		isRejected := signal.kind == decode.Unreachable && isFromCaller && call.ID.Flow.Transport != wire.TCP
		switch {
		case signal.kind == decode.Close && isFromCaller:
			s.isCallerClosed = s.observer.findProtocol(call.ID.Flow).Codec != protocol.HTTP1
		case signal.kind == decode.Reset, signal.kind == decode.Disconnect, signal.kind == decode.Close && !s.isCallerClosed:
			return signal.time, true
		case s.closeTime == 0 && (signal.kind == decode.Close || isRejected):
			s.closeTime = signal.time
		}
	}
	return 0, false
}

const undescribedReplyCause = "a message of a type that protocol.yaml lacks has the id of an open call, and may be its reply; describe that type"

// findUndescribedReply names the tile of each of signals that may be the reply as not understood.
func (s *replySearch) findUndescribedReply(signals []outlineSignal) {
	for _, signal := range signals {
		if signal.kind == undescribedMessage && signal.time >= s.call.Time && signal.flow == hashCall(s.call.CallID, s.call.From, s.call.To) &&
			s.hasPossibleReply(timeline.TileAt(signal.time)) {
			s.missing = append(s.missing, s.observer.convertCauses(s.host, timeline.TileAt(signal.time), undescribedReplyCause)...)
		}
	}
}

// hasPossibleReply reports whether tile has an undescribed message with the key of the call that is not part of a counter of
// the callee's own. It is also true if the packets of tile cannot be read.
func (s *replySearch) hasPossibleReply(tile timeline.Tile) bool {
	r := s.observer.newReader(s.store, s.host)
	r.err = s.err
	defer func() { s.err = cmp.Or(s.err, r.err) }()
	events, key, hasCounterMessage := r.readMessages(tile).Events, getCallKey(s.call), false
	for i := range events {
		if event := &events[i]; isUndescribed(event) && event.Time >= s.call.Time && newCallKey(event, event.To, event.From) == key {
			if !r.continuesOwnCounter(event) {
				return true
			}
			hasCounterMessage = true
		}
	}
	return !hasCounterMessage
}

func isUndescribed(event *wire.Event) bool {
	return event.Type == wire.UnknownType && event.Kind == wire.KindEvent && event.Origin != wire.Lost
}

// counterSampleCount is the number of predecessors by which continuesOwnCounter classifies a message.
const counterSampleCount = 4

// continuesOwnCounter reports whether the undescribed messages of the same flow and size before message reach its id in equal
// steps, which may be 0, and most of them have the id of no open call. The size stands for the type, which an event does not keep.
func (r *reader) continuesOwnCounter(message *wire.Event) bool {
	bits, last := r.getCallIDBits(message.ID.Flow), timeline.TileAt(message.Time)
	var pending []callKey // of the predecessors for which no earlier call or reply has been found
	sampleCount, unsolicitedCount, idStep := 0, 0, int64(0)
	for tile := last; tile >= last-timeline.Tile(timeline.CountTiles(r.model.Parameters.MaxActivation)); tile-- {
		events := r.readMessages(tile).Events
		for i := len(events) - 1; i >= 0; i-- {
			switch event := &events[i]; {
			case event.Time > message.Time || event.ID == message.ID:
			case event.Kind == wire.KindCall || event.Kind == wire.KindReply:
				if index := slices.Index(pending, getCallKey(event)); index >= 0 {
					pending = slices.Delete(pending, index, index+1)
					unsolicitedCount += convertBool(event.Kind == wire.KindReply)
				}
			case sampleCount < counterSampleCount && isUndescribed(event) && event.ID.Flow == message.ID.Flow && event.Size == message.Size:
				if sampleCount++; sampleCount == 1 {
					idStep = subtractIDs(message.CallID, event.CallID, bits)
				} else if subtractIDs(message.CallID, event.CallID+uint64(int64(sampleCount)*idStep), bits) != 0 {
					return false
				}
				pending = append(pending, newCallKey(event, event.To, event.From))
			}
		}
		if r.err != nil || r.isUncovered(tile) || sampleCount == counterSampleCount && len(pending) == 0 {
			return r.err == nil && 2*unsolicitedCount > counterSampleCount
		}
	}
	return 2*(unsolicitedCount+len(pending)) > counterSampleCount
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
	r := s.observer.newReader(s.store, s.host)
	r.err = s.err
	span := s.findReplyLoss(r, searched)
	s.missing, s.err = append(s.missing, selectUnreadable(r.missing)...), cmp.Or(s.err, r.err)
	if span.IsEmpty() {
		return nil
	}
	return new(newCounterpart(s.call, span))
}

// findReplyLoss returns the range of the loss that most probably holds the reply, or an empty one.
func (s *replySearch) findReplyLoss(r *reader, searched timeline.Range) timeline.Range {
	call, losses := s.call, s.collectLosses(searched)
	span := s.selectHole(losses.holes, searched)
	near := timeline.Range{Start: call.Time, End: min(searched.End, call.Time+pairingHorizon)}
	signless := near         // the range in which a loss can have left no hole
	lastTime := searched.End // of the packets that would show a hole
	if call.ID.Flow.Transport == wire.UDP && span.IsEmpty() {
		activity := r.scanDatagrams(call, searched)
		if lastTime = activity.lastTime; len(activity.holes) > 0 {
			span = activity.holes[0]
		}
	} else if call.ID.Flow.Transport == wire.TCP {
		activity := r.scanConnection(call, searched)
		lastTime = activity.lastTime
		if idle := activity.holes; len(idle) > 0 && (span.IsEmpty() || idle[0].End < span.End) {
			span = idle[0]
		}
		signless = timeline.Range{Start: max(call.Time, activity.lastTime), End: searched.End}
		if activity.hasPayload || r.findProtocol(call.ID.Flow).Codec == protocol.HTTP1 ||
			activity.isClosed && !r.hasOtherConnection(call, near) { // otherwise the reply may use another connection
			if activity.isClosed {
				signless = timeline.Range{}
			}
			near = near.Intersect(signless)
		}
	}
	if !span.IsEmpty() {
		return narrowToLosses(span, losses.bursts, losses.drops)
	}
	masks := r.selectMaskingBursts(call, clipRanges(losses.bursts, near), losses.holes)
	if masks = append(masks, r.selectMaskingDrops(call, losses.drops, signless)...); len(masks) > 0 {
		return masks[0]
	}
	if call.Outbound || r.isCaptured(call.Peer) {
		return timeline.Range{}
	}
	return s.findBurstOfNestedReply(clipRanges(losses.bursts, timeline.Range{Start: max(near.End, call.Time, lastTime), End: searched.End}))
}

// hasOtherConnection reports whether the tiles of span hold another connection with the remote address of call.
func (r *reader) hasOtherConnection(call *wire.Event, span timeline.Range) bool {
	flow := getOutboundFlow(call.ID.Flow, call.Outbound)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			if other := connections[i].Flow; other != flow && other.Destination.Addr() == flow.Destination.Addr() {
				return true
			}
		}
	}
	return false
}

// findBurstOfNestedReply returns the rest of the first of bursts in which the host's tap missed the reply to a call that the
// callee made right after it received s.call, or an empty range. Its own reply is then likely to follow within that burst.
func (s *replySearch) findBurstOfNestedReply(bursts []timeline.Range) timeline.Range {
	nested := timeline.Range{Start: s.call.Time, End: s.call.Time + maxPromptDelay}
	for _, burst := range bursts {
		for tile := timeline.TileAt(burst.Start); tile <= timeline.TileAt(burst.End-1); tile++ {
			stored := s.readStoredOutline(tile)
			if stored != nil && !slices.ContainsFunc(stored.linkedCalls, func(call linkedCall) bool { return nested.Contains(call.time) }) {
				continue
			}
			for _, reply := range s.readObservation(tile).Events {
				if reply.Origin == wire.Recovered && !reply.Outbound && reply.Call != nil && nested.Contains(reply.Call.Time) &&
					burst.Contains(reply.Time) && (reply.To == s.call.To || reply.To == deployment.UnknownComponent) {
					return timeline.Range{Start: reply.Time, End: burst.End}
				}
			}
		}
	}
	return timeline.Range{}
}

// selectHole returns the part of searched that lies in the first of holes that can hold the reply, or an empty range. One
// with a spare reply takes precedence if it follows soon. A datagram needs one, since it may not have arrived.
func (s *replySearch) selectHole(holes []outlineHole, searched timeline.Range) (selected timeline.Range) {
	call, calleeFlow := s.call, hashFlow(s.call.ID.Flow.Reverse())
	for _, hole := range holes {
		if hole.flow != calleeFlow || hole.occupancy == fullyExplained || hole.span.End-1 <= call.Time {
			continue
		}
		span := hole.span.Intersect(timeline.Range{Start: call.Time + 1, End: searched.End})
		if !selected.IsEmpty() && span.Start > selected.End+lostReplyLookahead {
			break
		}
		if hole.hasSpareReply && s.isUsuallyFast() {
			return span
		}
		if selected.IsEmpty() && call.ID.Flow.Transport == wire.TCP {
			selected = span
		}
	}
	return selected
}
