package ledger

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/model/wire"
)

const (
	// MaxClockStep is how far a backward step of the clock can move a reply before its call.
	MaxClockStep = int64(100 * time.Millisecond)
	// closeGracePeriod is how long after replySearch.closeTime the captures must continue without a reply.
	closeGracePeriod = int64(time.Second)
)

// GetMaxReplyLead returns how far before its call a reply on the connection of event can have been captured. On redundant
// channels, the tap may hold only the slow copy of the call.
func GetMaxReplyLead(event *wire.Event) int64 {
	if event.ID.Flow.Transport == wire.RedundantUDP {
		return rasta.MaxChannelDelay
	}
	return MaxClockStep
}

// replySearch is the state of one lookup.
type replySearch struct {
	*Ledger
	call                   *wire.Event
	callerFlow, calleeFlow Hash
	searched               timeline.Range
	holes                  []Hole      // those that can hold the reply, in the order of their detection
	lost                   *wire.Event // the Lost reply that an observation has for the call, or nil
	missing                []timeline.Missing
	// closeTime is 0, or the time of a signal after which a reply is improbable but possible. See readSignals.
	closeTime         int64
	callerCloseTime   int64 // of the caller's FIN, or 0
	abandonTime       int64 // see Lookup.AbandonTime
	calleeCloseTime   int64 // of the callee's FIN or RST, or 0
	hasUnfinishedBody bool  // see dissect.UnfinishedBody
	mayStayOpen       bool  // see dissect.OpenStream
	isOneWay          bool  // see dissect.OneWayCall
	isClosed          bool  // a signal has ended the search
	isUndelivered     bool  // see Witness.IsUndelivered
	hasReadRun        bool
	waitEnd           int64 // when the caller has stopped waiting at the latest, or 0; see boundByRun
	witnessMissing    []timeline.Missing
	err               error
}

func (s *replySearch) findReply() Lookup {
	// Nearly every reply was captured in the tile of its call or in the next.
	call, first := s.call, timeline.TileAt(s.call.Time)
	for tile := first; tile <= first+1; tile++ {
		if reply := s.findInTile(tile); reply != nil && reply.Origin != wire.Lost && !reply.IsDiscarded {
			return newLookup(Found, reply)
		}
	}
	s.callerFlow, s.calleeFlow = HashFlow(call.ID.Flow), HashFlow(call.ID.Flow.Reverse())
	s.searched = timeline.Range{Start: call.Time, End: call.Time + s.model.Parameters.MaxActivation}
	lookup := s.readTiles()
	if lookup.Reply == nil || lookup.Reply.EndsCallInFailure() {
		lookup.AbandonTime = s.abandonTime
	}
	if lookup.Status == Found {
		lookup.MayBeHalfClosed = lookup.Reply.IsDiscarded && s.callerCloseTime != 0 && s.callerCloseTime <= min(s.getDueTime(), s.getDeadline(call))
		return lookup
	}
	if lookup.Status == Absent && len(s.listMissing(false)) == 0 {
		lookup = s.proveAbsence(lookup)
	}
	lookup.Missing, lookup.MayBeIdleFeed = s.listMissing(s.isSettled(lookup)), s.hasUnfinishedBody
	lookup.Missing, lookup.IsUndelivered = append(lookup.Missing, s.witnessMissing...), s.isUndelivered
	lookup.MayStayOpen, lookup.IsOneWay, lookup.IsAbandoned = s.mayStayOpen, s.isOneWay, s.isClosed || s.callerCloseTime != 0
	lookup.MayBeHalfClosed = lookup.Reply == nil && s.calleeCloseTime != 0 && s.callerCloseTime != 0 && s.callerCloseTime <= s.call.GetLatestReadTime()+dissect.MaxWriteGap
	lookup.IsCloseIgnored = s.isCloseIgnored(lookup.Missing)
	if lookup.Status == Absent && len(lookup.Missing) > 0 {
		lookup.Status = Uncovered
	}
	return lookup
}

// isCloseIgnored returns Ending.IsCloseIgnored. missing is Lookup.Missing.
func (s *replySearch) isCloseIgnored(missing []timeline.Missing) bool {
	deadline := s.callerCloseTime + closeGracePeriod
	return s.callerCloseTime != 0 && deadline <= s.searched.End && (s.calleeCloseTime == 0 || s.calleeCloseTime > deadline) &&
		!slices.ContainsFunc(missing, func(absent timeline.Missing) bool { return absent.Start < deadline })
}

// getDueTime returns when the profile has the reply at the latest.
func (s *replySearch) getDueTime() int64 { return s.call.GetLatestReadTime() + s.getDuration(s.call) }

// getPromptEnd returns until when a loss is a more probable reason for the lack of the reply than a stall.
func (s *replySearch) getPromptEnd() int64 { return max(s.getDueTime(), s.call.Time+PromptDelay) }

// readTiles reads up to the captured reply, to a loss that probably holds it, or to the end of s.searched. Once the reply is overdue, it weighs
// the losses whenever the age of the call has grown by half, since the replies to other calls can leave a hole to this one.
func (s *replySearch) readTiles() Lookup {
	call, first := s.call, timeline.TileAt(s.call.Time)
	firstCheck := timeline.TileAt(s.getPromptEnd() + SettleDelay)
	nextCheck := firstCheck
	for tile := first; ; tile++ {
		if reply := s.readTile(tile); reply != nil {
			return newLookup(Found, reply)
		}
		if tile < firstCheck && tile == timeline.TileAt(call.Time+PromptDelay+SettleDelay) { // a run can resume long before a slow type is due
			s.boundByRun(tile, false)
		}
		if call.IsConnectionAttempt() && s.lost == nil || tile < nextCheck && !s.isLastTile(tile) {
			if s.isLastTile(tile) {
				return newLookup(Absent, nil)
			}
			continue
		}
		if lookup, isDecided := s.checkLosses(tile, tile == firstCheck); isDecided {
			s.endSearchBy(tile.Range().End)
			return lookup
		}
		nextCheck += (tile - first) / 2
	}
}

func (s *replySearch) isLastTile(tile timeline.Tile) bool {
	return tile >= timeline.TileAt(s.searched.End-1)
}

// checkLosses returns the result of the search if the tiles up to last decide it.
func (s *replySearch) checkLosses(last timeline.Tile, isFirstCheck bool) (lookup Lookup, isDecided bool) {
	if s.lost != nil && IsDerived(s.call.ID) { // no captured reply can name such a call
		return newLookup(ProbablyMissed, s.lost), true
	}
	if lookup = s.weighLosses(last, s.isLastTile(last)); lookup.Status == Missed {
		return lookup, true
	}
	if s.boundByRun(last, isFirstCheck); isFirstCheck {
		s.readDelivery()
	}
	s.boundByDelivery(last, isFirstCheck)
	if s.isLastTile(last) {
		return s.weighLosses(last, true), true
	}
	return lookup, lookup.Reply != nil && s.waitEnd == 0
}

// isSettled reports whether lookup has a lost reply that later captures would not have changed.
func (s *replySearch) isSettled(lookup Lookup) bool {
	if lookup.Reply == nil || s.waitEnd == 0 {
		return lookup.Status == Missed || lookup.Status == ProbablyMissed
	}
	return lookup.Status == Missed || s.waitEnd <= s.searched.End
}

// readTile returns the captured reply if tile closes the call, and otherwise adds the facts of tile to s.
func (s *replySearch) readTile(tile timeline.Tile) *wire.Event {
	call, reply := s.call, s.findInTile(tile)
	if first := timeline.TileAt(call.Time); tile == first+1 {
		for earlier := first - 1; reply == nil && earlier >= timeline.TileAt(call.Time-GetMaxReplyLead(call)); earlier-- {
			reply = s.findInTile(earlier)
		}
	}
	if reply != nil && reply.Origin == wire.Lost {
		s.lost, reply = cmp.Or(s.lost, reply), nil
	}
	if reply != nil && !reply.IsDiscarded {
		return reply
	}
	page := s.readPage(tile)
	s.missing = append(s.missing, page.Missing...)
	s.addHoles(page.Holes)
	s.addIdleHoles(page.IdleHoles)
	s.readSignals(page.Signals)
	if page.IsUncovered {
		s.endSearchBy(tile.Range().End)
	}
	return reply
}

// findInTile returns the reply in the events of tile, or nil.
func (s *replySearch) findInTile(tile timeline.Tile) *wire.Event {
	if tile != timeline.TileAt(s.call.Time) && !s.holdsEvents(tile) && !s.readPage(tile).mayClose(s.call) {
		return nil
	}
	return s.readEvents(tile).findReply(s.call)
}

func (s *replySearch) addHoles(holes []Hole) {
	for _, hole := range holes {
		if hole.Flow == s.calleeFlow && hole.Span.End-1 > s.call.Time && !slices.Contains(s.holes, hole) {
			s.holes = append(s.holes, hole)
		}
	}
}

// addIdleHoles is addHoles for those of holes that hold no replies to lost calls. Close to the call, its own reply is more probable than
// that to a message which may be no call.
func (s *replySearch) addIdleHoles(holes []Hole) {
	s.addHoles(slices.DeleteFunc(slices.Clone(holes), func(hole Hole) bool {
		return hole.IsExplained || hole.MayBeExplained && hole.Span.Start > s.call.Time+PromptDelay
	}))
}

func (s *replySearch) addDependency(missing []timeline.Missing, err error) {
	s.missing, s.err = append(s.missing, missing...), cmp.Or(s.err, err)
}

// readSignals ends s.searched at the first of signals after which no reply can follow. It sets s.closeTime at one that
// proves less: a close by both ends in which the caller was first, since the reply may come on another connection, and an
// ICMP error that ended no call. A TCP connection survives an ICMP error.
func (s *replySearch) readSignals(signals []Signal) {
	call := s.call
	for _, signal := range signals {
		isFromCaller, isFromCallee := signal.Flow == s.callerFlow, signal.Flow == s.calleeFlow
		if isFromCallee && (signal.Kind == dissect.Close || signal.Kind == dissect.Reset) {
			s.calleeCloseTime = cmp.Or(s.calleeCloseTime, signal.Time)
		}
		if isFromCaller && signal.Time >= call.Time && (signal.Kind == dissect.Close || signal.Kind == dissect.Reset) {
			s.abandonTime = cmp.Or(s.abandonTime, signal.Time)
		}
		isRejected := signal.Kind == dissect.Unreachable && isFromCaller && call.ID.Flow.Transport != wire.TCP
		switch {
		case signal.Kind == UndescribedMessage:
			if signal.Time >= call.Time && signal.Flow == HashCall(call.CallID, call.From, call.To) {
				s.addDependency(s.source.DiagnoseUndescribedReply(call, timeline.TileAt(signal.Time)))
			}
		case signal.Kind.ConcernsOneCall():
			if signal.Time < call.Time || signal.Flow != HashStream(call.ID.Flow, uint32(call.CallID)) {
				continue
			}
			if signal.Kind == dissect.OpenStream {
				s.mayStayOpen = true
			} else {
				if s.isClosed, s.isOneWay = true, signal.Kind == dissect.OneWayCall; !s.isOneWay {
					s.abandonTime = cmp.Or(s.abandonTime, signal.Time)
				}
				s.endSearchBy(signal.Time + MaxClockStep)
			}
		case signal.Time < call.Time-maxSignalLead || !isFromCaller && !isFromCallee:
		case signal.Kind == dissect.UnfinishedBody:
			s.hasUnfinishedBody = true
		case signal.Kind == dissect.Close && isFromCaller:
			s.callerCloseTime = cmp.Or(s.callerCloseTime, signal.Time)
		case signal.Kind == dissect.Reset, signal.Kind == dissect.Disconnect, signal.Kind == dissect.Close && (s.callerCloseTime == 0 || s.needsOwnConnection()):
			s.isClosed = true
			s.endSearchBy(max(signal.Time, call.Time) + MaxClockStep)
		case signal.Kind == dissect.Close || isRejected:
			s.closeTime = cmp.Or(s.closeTime, signal.Time)
		}
	}
}

// maxSignalLead is how long before a call a signal can have been captured that its caller had yet to receive.
const maxSignalLead = int64(10 * time.Millisecond)

// isOrdered reports whether the replies on the connection of the call are in the order of their calls.
func (s *replySearch) isOrdered() bool {
	index := s.model.Protocol.FindProtocol(s.call.ID.Flow)
	return index >= 0 && s.model.Protocol.Protocols[index].KeepsReplyOrder()
}

// needsOwnConnection reports whether the reply can use only the connection of the call.
func (s *replySearch) needsOwnConnection() bool {
	index := s.model.Protocol.FindProtocol(s.call.ID.Flow)
	return index >= 0 && s.model.Protocol.Protocols[index].HasListeners()
}

// listMissing returns Lookup.Missing. Readable ranges count only within s.searched, and time that was never captured does not
// if a loss or a close explains the lack of the reply.
func (s *replySearch) listMissing(isLost bool) []timeline.Missing {
	hosts, prompt := s.model.Deployment.Hosts, timeline.Range{Start: s.call.Time, End: s.call.Time + PromptDelay}
	var missing []timeline.Missing
	for _, absent := range timeline.NormalizeMissing(s.missing) {
		if !absent.IsUnreadable() {
			absent.Range = absent.Intersect(s.searched)
		}
		// Skew hides no packet of the host's own tap. A third host's packets can only reveal a burst that masks the reply.
		isDistant := absent.Reason == timeline.ClockSkew && absent.Start > prompt.End
		isOwn, isPeer := absent.Host == hosts[s.host].Name, absent.Host == hosts[s.call.Peer].Name
		isAfterClose := s.closeTime != 0 && absent.Start > s.closeTime+closeGracePeriod
		isExplained := (isLost || isAfterClose) && (absent.IsOutsideCapture() || absent.Reason == timeline.ClockSkew)
		if !absent.IsEmpty() && !isDistant && !isExplained && (isOwn || absent.IsUnreadable() && (isPeer || absent.Overlaps(prompt))) {
			missing = append(missing, absent)
		}
	}
	return missing
}
