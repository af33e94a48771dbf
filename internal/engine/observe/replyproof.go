package observe

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// A loss on the flow of a reply does not show that the reply was sent, since the call may be slow. The other messages of
// a TCP connection can show it, and so end the search long before MaxActivation.

// isReplySent reports whether the messages of the call's connection up to the tile last prove that its reply was sent.
func (s *replySearch) isReplySent(last timeline.Tile) bool {
	first := timeline.TileAt(s.call.Time) - 1
	later, isCovered := s.listConnectionMessages(first, last)
	firstReply := slices.IndexFunc(later, func(message *wire.Event) bool { return message.Kind == wire.KindReply })
	if !isCovered || firstReply < 0 {
		return false
	}
	if s.observer.findProtocol(s.call.ID.Flow).Codec == protocol.HTTP1 { // it answers in order
		return slices.ContainsFunc(later, func(reply *wire.Event) bool { return reply.Call != nil && reply.Call.Time > s.call.Time })
	}
	// Unless they hold the start of a gap, earlier messages only make the proof harder, so most slow calls do not read them.
	if later[firstReply].Time <= s.call.Time && !newReplyAccount(s.call, later).requiresReply(last.Range().End, 0) {
		return false
	}
	earlier, _ := s.listConnectionMessages(timeline.TileAt(s.call.Time-s.observer.model.Parameters.MaxActivation), first-1)
	return newReplyAccount(s.call, append(earlier, later...)).requiresReply(last.Range().End, minSampleCount)
}

// hasSurplusCall reports whether, up to the tile last, more calls from before lost lack a reply than fit in the gaps of a binary TCP
// connection. One of them, which may be s.call, is then merely slow.
func (s *replySearch) hasSurplusCall(lost *wire.Event, last timeline.Tile) bool {
	if flow := s.call.ID.Flow; flow.Transport != wire.TCP || s.call.Origin == wire.Lost || s.observer.findProtocol(flow).Codec != protocol.Binary {
		return false
	}
	messages, isCovered := s.listConnectionMessages(timeline.TileAt(s.call.Time-pairingHorizon), last)
	firstReply := slices.IndexFunc(messages, func(message *wire.Event) bool { return message.Kind == wire.KindReply })
	if !isCovered || firstReply < 0 || messages[firstReply].Time > s.call.Time {
		return false
	}
	account, surplusCount := newReplyAccount(s.call, messages[firstReply:]), 1
	for _, other := range account.otherCalls {
		surplusCount += convertBool(other.time <= lost.Time && other.typeIndex != wire.UnknownType)
	}
	for _, gap := range account.callee.gaps {
		surplusCount -= account.callee.getCapacity(gap) * convertBool(gap.start <= lost.Time)
	}
	return account.isRegular && account.callee.lastTime > lost.Time && surplusCount > 0
}

// listConnectionMessages returns, in time order, the messages of the call's connection that a tap captured in the tiles
// first to last. Unless isCovered, they start with the latest tile of which the host lacks a part.
func (s *replySearch) listConnectionMessages(first, last timeline.Tile) (messages []*wire.Event, isCovered bool) {
	callerFlow, calleeFlow := s.call.ID.Flow, s.call.ID.Flow.Reverse()
	isCovered = true
	for tile := last; tile >= first && isCovered; tile-- {
		observation := s.readObservation(tile)
		for i := len(observation.Events) - 1; i >= 0; i-- {
			if event := &observation.Events[i]; event.Peer == s.call.Peer && (event.ID.Flow == callerFlow || event.ID.Flow == calleeFlow) &&
				event.Origin != wire.Lost && event.ConnectionError == wire.NoConnectionError {
				messages = append(messages, event)
			}
		}
		isCovered = !s.readLosses(tile).isUncovered && len(observation.TapMissing) == 0
	}
	slices.Reverse(messages)
	return messages, isCovered
}

// byteGap is the bytes between two consecutive captured messages of a flow, whose times are start and end.
type byteGap struct {
	start, end int64
	length     int
}

// flowAccount holds what the captured messages of a TCP flow leave out.
type flowAccount struct {
	gaps         []byteGap
	smallestSize int
	lastTime     int64
	isOneStream  bool // no messages overlap, and no gap is as long as that between two connections on the same ports
}

func newFlowAccount(flow wire.Flow, messages []*wire.Event) flowAccount {
	messages = slices.DeleteFunc(slices.Clone(messages), func(message *wire.Event) bool { return message.ID.Flow != flow })
	subtractSequences := func(a, b *wire.Event) int { return int(decode.Subtract(uint32(a.ID.Sequence), uint32(b.ID.Sequence))) }
	slices.SortStableFunc(messages, subtractSequences)
	account := flowAccount{smallestSize: math.MaxInt, isOneStream: true}
	for i, message := range messages {
		account.smallestSize, account.lastTime = min(account.smallestSize, max(1, int(message.Size))), message.Time
		if i == 0 {
			continue
		}
		previous := messages[i-1]
		if length := subtractSequences(message, previous) - int(previous.Size); length < 0 || length > maxUnprovedCount*int(previous.Size) {
			account.isOneStream = false
		} else if length > 0 {
			account.gaps = append(account.gaps, byteGap{min(previous.Time, message.Time), message.Time, length})
		}
	}
	return account
}

// getCapacity returns the largest number of messages that gap can hold.
func (f *flowAccount) getCapacity(gap byteGap) int { return max(1, gap.length/f.smallestSize) }

// replySamples summarizes captured replies.
type replySamples struct {
	count, largestSize int
	longestDelay       int64
}

// unansweredCall is a call without a captured reply. One that every tap missed has its earliest possible time, and no type.
type unansweredCall struct {
	time      int64
	typeIndex wire.TypeIndex
}

// replyAccount compares the bytes that the callee of a binary connection sent unseen with the calls that lack a reply.
type replyAccount struct {
	call           *wire.Event
	caller, callee flowAccount
	otherCalls     []unansweredCall                // in time order
	samples        map[wire.TypeIndex]replySamples // by the type of the call; wire.UnknownType has all
	// isRegular is set if each flow is one stream, and the callee sends only replies to calls of the connection.
	isRegular bool
}

func newReplyAccount(call *wire.Event, messages []*wire.Event) *replyAccount {
	a := &replyAccount{call: call, samples: map[wire.TypeIndex]replySamples{}}
	a.caller, a.callee = newFlowAccount(call.ID.Flow, messages), newFlowAccount(call.ID.Flow.Reverse(), messages)
	if !a.caller.isOneStream || !a.callee.isOneStream {
		return a
	}
	open, isCaptured := map[wire.ID]*wire.Event{}, map[wire.ID]bool{}
	var orphans []*wire.Event // the replies to calls that were lost, wholly or in part, or that precede messages
	for _, message := range messages {
		if message.ID.Flow == call.ID.Flow {
			if message.Kind == wire.KindCall || isUndescribed(message) {
				open[message.ID], isCaptured[message.ID] = message, true
			}
			continue
		}
		if message.Kind != wire.KindReply || message.Call != nil && message.Call.ID.Flow != call.ID.Flow {
			return a
		}
		a.addSample(wire.UnknownType, message, 0)
		switch {
		case message.Call == nil:
		case open[message.Call.ID] != nil:
			a.addSample(open[message.Call.ID].Type, message, message.Time-message.Call.Time)
			delete(open, message.Call.ID)
		case !isCaptured[message.Call.ID]:
			orphans = append(orphans, message)
		}
	}
	a.addLostCalls(orphans)
	delete(open, call.ID)
	for _, other := range open {
		a.otherCalls = append(a.otherCalls, unansweredCall{other.Time, other.Type})
	}
	slices.SortFunc(a.otherCalls, func(a, b unansweredCall) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.typeIndex, b.typeIndex))
	})
	a.isRegular = true
	return a
}

func (a *replyAccount) addSample(callType wire.TypeIndex, reply *wire.Event, delay int64) {
	samples := a.samples[callType]
	a.samples[callType] = replySamples{samples.count + 1, max(samples.largestSize, int(reply.Size)), max(samples.longestDelay, delay)}
}

// addLostCalls adds as many calls as fit in the gaps of the caller, less one for each of replies. That is the latest before the
// estimated time of its call.
func (a *replyAccount) addLostCalls(replies []*wire.Event) {
	var times []int64
	for _, gap := range a.caller.gaps {
		times = append(times, slices.Repeat([]int64{gap.start}, a.caller.getCapacity(gap))...)
	}
	slices.Sort(times)
	for _, reply := range replies {
		if index, _ := slices.BinarySearch(times, reply.Call.Time+1); index > 0 {
			times = slices.Delete(times, index-1, index)
		}
	}
	for _, time := range times {
		a.otherCalls = append(a.otherCalls, unansweredCall{time, wire.UnknownType})
	}
}

// requiresReply reports whether the callee's gaps after a.call hold more replies than all other calls can have, and no
// call of its type took as long as it has been open at end. The reply to a type with under minCount samples can have any size.
func (a *replyAccount) requiresReply(end int64, minCount int) bool {
	if own := a.samples[a.call.Type]; !a.isRegular || own.count < minCount || own.longestDelay >= end-a.call.Time {
		return false
	}
	var open []unansweredCall
	remaining, replyCount := a.otherCalls, 0
	for _, gap := range a.callee.gaps {
		// A retransmission may yet fill a recent gap, and only the caller's next message shows which of its calls were lost.
		if gap.end > min(end-lostReplyLookahead, a.caller.lastTime) {
			break
		}
		for len(remaining) > 0 && remaining[0].time <= gap.end {
			open, remaining = append(open, remaining[0]), remaining[1:]
		}
		if gap.end <= a.call.Time {
			open = open[:max(0, len(open)-a.callee.getCapacity(gap))]
		} else if replyCount += a.countRequiredReplies(gap, open, minCount); replyCount > len(open) {
			return true
		}
	}
	return false
}

// countRequiredReplies returns the least number of replies to calls and a.call that fill gap. It returns 0 if no replies of the
// captured sizes do, since gap then holds another message.
func (a *replyAccount) countRequiredReplies(gap byteGap, calls []unansweredCall, minCount int) int {
	anySize := max(1, a.samples[wire.UnknownType].largestSize)
	if gap.length > anySize*min(a.callee.getCapacity(gap), len(calls)+1) && minCount > 0 {
		return 0
	}
	largestSize := 1
	for _, call := range calls {
		if a.samples[call.typeIndex].count < minCount {
			return 1
		}
		largestSize = max(largestSize, a.samples[call.typeIndex].largestSize)
	}
	return (gap.length + largestSize - 1) / largestSize
}
