package ledger

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// A hole on the flow of a reply does not show that the reply was sent, since the call may be slow and the hole another call's. So the
// length of each hole is compared with the calls of its connection that are still open. The latest calls take it first.

// weighLosses returns the lost reply that the tiles up to last give the call, or Absent. Unless isFinal, it does so only if a hole is at
// least as probable as a late reply.
func (s *replySearch) weighLosses(last timeline.Tile, isFinal bool) Lookup {
	searched := s.searched.Intersect(timeline.Range{Start: s.call.Time + 1, End: last.Range().End})
	span, status := s.selectHole(searched, isFinal)
	switch {
	case s.lost != nil && !IsDerived(s.lost.ID):
		return newLookup(Missed, s.lost)
	case s.lost != nil && len(s.holes) == 0: // its hole is on another connection
		return newLookup(ProbablyMissed, s.lost)
	case s.lost != nil && (isFinal || !span.IsEmpty()):
		return newLookup(status, s.lost)
	case span.IsEmpty() && !isFinal || s.err != nil:
		return newLookup(Absent, nil)
	}
	losses := s.collectLosses(searched)
	if !span.IsEmpty() {
		return newLookup(status, new(NewCounterpart(s.call, NarrowToLosses(span, losses.Bursts, losses.Drops))))
	}
	span, missing, err := s.source.FindUnprovedLoss(s.call, timeline.Range{Start: s.call.Time, End: searched.End}, &losses)
	s.addDependency(missing, err)
	if span.IsEmpty() {
		return newLookup(Absent, nil)
	} else if status = MissedOrLate; span.Start <= s.getDueTime() {
		status = ProbablyMissed
	}
	return Lookup{Ending: Ending{Status: status, LacksHole: true}, Reply: new(NewCounterpart(s.call, span))}
}

// collectLosses returns the holes that overlap span, and the bursts and drops of its tiles.
func (s *replySearch) collectLosses(span timeline.Range) (all Losses) {
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		page := s.readPage(tile)
		for _, hole := range page.Holes {
			if hole.Span.Overlaps(span) {
				all.Holes = append(all.Holes, hole)
			}
		}
		all.Bursts, all.Drops = append(all.Bursts, page.Bursts...), append(all.Drops, page.Drops...)
	}
	return all
}

// selectHole returns the part of searched from the first hole that can hold the reply to the first which the later calls leave to it, or
// an empty range. Unless isFinal, a late hole counts only SettleDelay after its end.
// With isFinal, any TCP hole is more probable than no reply at all.
func (s *replySearch) selectHole(searched timeline.Range, isFinal bool) (span timeline.Range, status Status) {
	isCandidate := func(hole Hole) bool {
		return hole.Span.Overlaps(searched) && !hole.IsExplained && (isFinal || hole.Span.End+SettleDelay <= searched.End || hole.Span.Start <= s.getPromptEnd())
	}
	if first := slices.IndexFunc(s.holes, isCandidate); first < 0 {
		return span, MissedOrLate
	} else if s.call.Ref() == s.AssumedLoss {
		return s.holes[first].Span.Intersect(searched), ProbablyMissed
	}
	holes := slices.Clone(s.holes)
	for _, hole := range s.collectLosses(timeline.Range{Start: timeline.TileAt(s.call.Time - PromptDelay).Range().Start, End: searched.Start}).Holes {
		if hole.Flow == s.calleeFlow && !slices.Contains(holes, hole) {
			holes = append(holes, hole)
		}
	}
	slices.SortStableFunc(holes, func(a, b Hole) int { return cmp.Compare(a.Span.End, b.Span.End) })
	last := timeline.TileAt(searched.End - 1)
	first := slices.IndexFunc(holes, isCandidate)
	if status, isDecided := s.classifyEarly(holes[:first+1], last); isDecided {
		return holes[first].Span.Intersect(searched), status
	}
	account := s.readAccount(last)
	account.hasStall = account.countSurplusCalls(holes, s.call.ID.Flow.Transport) > 0
	var rivals []wire.Ref // the other calls that are open at the current hole, in time order
	for _, hole := range holes {
		rivals = account.takeOpenCalls(rivals, hole)
		minCount, maxCount := account.countMessages(hole, s.call.ID.Flow.Transport)
		if isCandidate(hole) {
			if status := s.classifyHole(hole, &account, rivals, minCount, maxCount); status != Absent {
				return span.Hull(hole.Span.Intersect(searched)), status
			} else if span.IsEmpty() && (s.call.ID.Flow.Transport == wire.TCP || s.waitEnd != 0) {
				span = hole.Span.Intersect(searched)
			}
		}
		rivals = rivals[:max(0, len(rivals)-maxCount)]
	}
	if !isFinal {
		span = timeline.Range{}
	}
	return span, MissedOrLate
}

// classifyEarly returns the result of classifyHole for the last of holes, if the tiles before last already decide it. Later tiles can
// only close rivals, answer later calls and lower the smallest size. None of that takes a prompt hole from the call, so most lookups
// restore a few tiles instead of all within SettleDelay.
func (s *replySearch) classifyEarly(holes []Hole, last timeline.Tile) (status Status, isDecided bool) {
	hole, transport, expected := holes[len(holes)-1], s.call.ID.Flow.Transport, ProbablyMissed
	if s.isOrdered() {
		expected = Missed
	} else if hole.Span.Start > s.getPromptEnd() || transport == wire.UDP && isIdleHole(hole) {
		return status, false
	}
	for tile := timeline.TileAt(hole.Span.End); tile < last; tile++ {
		account := s.readAccount(tile)
		if transport == wire.TCP && account.largestSize == 0 {
			continue // the first size lowers the number of messages in a hole
		}
		var rivals []wire.Ref
		for _, earlier := range holes[:len(holes)-1] {
			_, maxCount := account.countMessages(earlier, transport)
			rivals = account.takeOpenCalls(rivals, earlier)
			rivals = rivals[:max(0, len(rivals)-maxCount)]
		}
		minCount, maxCount := account.countMessages(hole, transport)
		if s.classifyHole(hole, &account, account.takeOpenCalls(rivals, hole), minCount, maxCount) == expected {
			return expected, true
		}
	}
	return status, false
}

// takeOpenCalls moves the calls that are open at hole from a to the end of rivals.
func (a *account) takeOpenCalls(rivals []wire.Ref, hole Hole) []wire.Ref {
	for len(a.openCalls) > 0 && a.openCalls[0].Time < hole.Span.End-1 { // a call that reveals the hole follows it
		rivals, a.openCalls = append(rivals, a.openCalls[0]), a.openCalls[1:]
	}
	return rivals
}

// classifyHole returns how surely hole, which has from minCount to maxCount messages, holds the reply. It returns Absent if a late reply is
// more probable.
func (s *replySearch) classifyHole(hole Hole, account *account, rivals []wire.Ref, minCount, maxCount int) Status {
	isPrompt := hole.Span.Start <= s.getPromptEnd()
	if s.isOrdered() {
		if account.lastAnsweredTime > s.call.Time {
			return Missed
		}
		return ProbablyMissed
	}
	count := maxCount
	if !isPrompt {
		count = minCount // the benefit of the doubt goes to a stall
	}
	switch {
	case !isPrompt && s.call.ID.Flow.Transport == wire.TCP && minCount > min(maxCount, len(rivals)+1): // no replies to the open calls fill it
		return Absent
	case s.call.ID.Flow.Transport == wire.UDP && account.hasOnlyReplies && minCount > len(rivals)+1 && isIdleHole(hole):
		return MissedOrLate // more replies than calls: the callee may have restarted at a higher number
	case count > len(rivals) && (isPrompt || account.hasOnlyReplies):
		return ProbablyMissed
	case count > len(rivals)-countEarlierCalls(rivals, s.call.Time) && !account.hasStall:
		return MissedOrLate
	}
	return Absent
}

// isIdleHole reports whether the flow of hole has no datagram for a whole tile within it.
func isIdleHole(hole Hole) bool {
	return timeline.TileAt(hole.Span.End-1) > timeline.TileAt(hole.Span.Start-1)+1
}

// account summarizes the messages of one connection.
type account struct {
	openCalls                 []wire.Ref // those without a captured reply, in time order
	smallestSize, largestSize int        // of the callee's messages; 0 without any
	hasOnlyReplies            bool       // the callee sends nothing else
	hasStall                  bool       // the holes lack room for the reply to some open call
	lastAnsweredTime          int64      // of the latest call with a captured reply
}

// countMessages returns the least and the greatest number of messages in hole. The first exceeds the second if no messages of
// the captured sizes fill it.
func (a *account) countMessages(hole Hole, transport wire.Transport) (minCount, maxCount int) {
	switch {
	case transport != wire.TCP:
		return hole.Length, hole.Length
	case a.largestSize == 0:
		return 1, hole.Length
	}
	return (hole.Length + a.largestSize - 1) / a.largestSize, max(1, hole.Length/a.smallestSize)
}

// countSurplusCalls returns by how many the captured calls that are open at holes, the sought one included, exceed their room.
func (a *account) countSurplusCalls(holes []Hole, transport wire.Transport) int {
	count := 1
	for _, call := range a.openCalls[:countEarlierCalls(a.openCalls, holes[len(holes)-1].Span.End)] {
		if !IsDerived(call.ID) {
			count++
		}
	}
	for _, hole := range holes {
		_, maxCount := a.countMessages(hole, transport)
		count -= maxCount
	}
	return count
}

func countEarlierCalls(calls []wire.Ref, time int64) int {
	count, _ := slices.BinarySearchFunc(calls, time, func(call wire.Ref, time int64) int { return cmp.Compare(call.Time, time) })
	return count
}

func (a *account) addSize(size int) {
	if size > 0 {
		a.smallestSize, a.largestSize = min(cmp.Or(a.smallestSize, size), size), max(a.largestSize, size)
	}
}

// readAccount returns the account of the other calls on the connection of the call, from PromptDelay before that up to the tile last.
func (s *replySearch) readAccount(last timeline.Tile) account {
	whole, isClosed := account{hasOnlyReplies: true}, map[wire.Ref]bool{s.call.Ref(): true}
	for tile := timeline.TileAt(s.call.Time - PromptDelay); tile <= last; tile++ {
		traffic := s.readTraffic(tile)
		if tile < timeline.TileAt(s.call.Time) {
			s.missing = append(s.missing, s.readPage(tile).Missing...)
		}
		whole.openCalls = append(whole.openCalls, traffic.openCalls...)
		whole.addSize(traffic.smallestSize)
		whole.addSize(traffic.largestSize)
		whole.hasOnlyReplies = whole.hasOnlyReplies && traffic.hasOnlyReplies
		whole.lastAnsweredTime = max(whole.lastAnsweredTime, traffic.lastAnsweredTime)
		for _, call := range traffic.closedCalls {
			isClosed[call] = true
		}
	}
	whole.openCalls = slices.DeleteFunc(whole.openCalls, func(call wire.Ref) bool { return isClosed[call] })
	return whole
}

type flowTile struct {
	callerFlow wire.Flow
	tile       timeline.Tile
}

// tileTraffic is the account of one tile, and the calls of other tiles that it answers. It retains no event.
type tileTraffic struct {
	account
	closedCalls []wire.Ref
}

func (s *replySearch) readTraffic(tile timeline.Tile) *tileTraffic {
	key := flowTile{s.call.ID.Flow, tile}
	if known := s.traffic[key]; known != nil {
		return known
	}
	traffic, events, calleeFlow := &tileTraffic{account: account{hasOnlyReplies: true}}, s.readEvents(tile).List, key.callerFlow.Reverse()
	for i := range events {
		event := &events[i]
		if event.Peer != s.call.Peer {
			continue
		} else if event.ID.Flow == key.callerFlow && (event.Kind == wire.KindCall || event.Kind == wire.UnknownKind && event.Origin != wire.Lost) {
			traffic.openCalls = append(traffic.openCalls, event.Ref())
		}
		if event.Origin == wire.Lost && IsDerived(event.ID) { // a captured start closes its call like a whole reply
			continue
		}
		if event.ID.Flow == calleeFlow && event.Origin != wire.Lost {
			traffic.addSize(int(event.Size))
			traffic.hasOnlyReplies = traffic.hasOnlyReplies && event.Kind == wire.KindReply
		}
		if call := event.Call; call != nil && call.ID.Flow == key.callerFlow {
			if !event.IsCallAmbiguous {
				traffic.lastAnsweredTime = max(traffic.lastAnsweredTime, call.Time)
			}
			index := countEarlierCalls(traffic.openCalls, call.Time)
			for index < len(traffic.openCalls) && traffic.openCalls[index].Time == call.Time && traffic.openCalls[index].ID != call.ID {
				index++
			}
			if index < len(traffic.openCalls) && traffic.openCalls[index] == *call {
				traffic.openCalls = slices.Delete(traffic.openCalls, index, index+1)
			} else {
				traffic.closedCalls = append(traffic.closedCalls, *call)
			}
		}
	}
	if s.err == nil {
		if s.traffic == nil {
			s.traffic = map[flowTile]*tileTraffic{}
		}
		s.traffic[key] = traffic
	}
	return traffic
}
