package observe

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// A loss on the flow of a reply does not show that the reply was sent, since the call may be slow. The other messages of
// a TCP connection can show it, and so end the search long before MaxActivation.

// isReplySent reports whether the messages of the call's connection up to the tile last prove that its reply was sent.
func (s *replySearch) isReplySent(last timeline.Tile) bool {
	first := timeline.TileAt(s.call.Time) - 1
	later := s.readConnection(first, last, false)
	if !later.isCovered || !later.hasReply {
		return false
	}
	if s.observer.findProtocol(s.call.ID.Flow).Codec == protocol.HTTP1 { // it answers in order
		return later.latestAnsweredCallTime > s.call.Time
	}
	// Unless they hold the start of a gap, earlier messages only make the proof harder, so most slow calls do not read them.
	if later.firstReplyTime <= s.call.Time && !newReplyAccount(s.call, &later.account).requiresReply(last.Range().End, 0) {
		return false
	}
	history := s.readConnection(min(first, timeline.TileAt(s.call.Time-s.observer.model.Parameters.MaxActivation)), last, false)
	return newReplyAccount(s.call, &history.account).requiresReply(last.Range().End, minSampleCount)
}

// hasSurplusCall reports whether, up to the tile last, more calls from before lost lack a reply than fit in the gaps of a binary TCP
// connection. One of them, which may be s.call, is then merely slow.
func (s *replySearch) hasSurplusCall(lost *wire.Event, last timeline.Tile) bool {
	if flow := s.call.ID.Flow; flow.Transport != wire.TCP || s.call.Origin == wire.Lost || s.observer.findProtocol(flow).Codec != protocol.Binary {
		return false
	}
	summary := s.readConnection(timeline.TileAt(s.call.Time-pairingHorizon), last, true)
	if !summary.isCovered || !summary.hasReply || summary.firstReplyTime > s.call.Time {
		return false
	}
	account, surplusCount := newReplyAccount(s.call, &summary.account), 1
	for _, other := range account.otherCalls {
		surplusCount += convertBool(other.time <= lost.Time && other.typeIndex != wire.UnknownType)
	}
	for _, gap := range account.callee.gaps {
		surplusCount -= account.callee.getCapacity(gap) * convertBool(gap.start <= lost.Time)
	}
	return account.isRegular && account.callee.lastTime > lost.Time && surplusCount > 0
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

func newFlowAccount(tuple wire.Flow, messages []*wire.Event) flowAccount {
	messages = slices.DeleteFunc(slices.Clone(messages), func(message *wire.Event) bool { return message.ID.Flow != tuple })
	subtractSequences := func(a, b *wire.Event) int { return int(flow.Subtract(uint32(a.ID.Sequence), uint32(b.ID.Sequence))) }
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

// unansweredCall is a call without a captured reply. One that every tap missed has its earliest possible time, and no type or id.
type unansweredCall struct {
	id        wire.ID
	time      int64
	typeIndex wire.TypeIndex
}

// connectionAccount holds the bytes of a binary connection that no tap captured, and the calls that lack a reply.
type connectionAccount struct {
	caller, callee  flowAccount
	unansweredCalls []unansweredCall                // in time order
	samples         map[wire.TypeIndex]replySamples // by the type of the call; wire.UnknownType has all
	// isRegular is set if each flow is one stream, and the callee sends only replies to calls of the connection.
	isRegular bool
}

func newConnectionAccount(callerFlow wire.Flow, messages []*wire.Event) connectionAccount {
	a := connectionAccount{samples: map[wire.TypeIndex]replySamples{}}
	a.caller, a.callee = newFlowAccount(callerFlow, messages), newFlowAccount(callerFlow.Reverse(), messages)
	if !a.caller.isOneStream || !a.callee.isOneStream {
		return a
	}
	open, isCaptured := map[wire.ID]*wire.Event{}, map[wire.ID]bool{}
	var orphans []*wire.Event // the replies to calls that were lost, wholly or in part, or that precede messages
	for _, message := range messages {
		if message.ID.Flow == callerFlow {
			if message.Kind == wire.KindCall || isUndescribed(message) {
				open[message.ID], isCaptured[message.ID] = message, true
			}
			continue
		}
		if message.Kind != wire.KindReply || message.Call != nil && message.Call.ID.Flow != callerFlow {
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
	for _, other := range open {
		a.unansweredCalls = append(a.unansweredCalls, unansweredCall{other.ID, other.Time, other.Type})
	}
	slices.SortFunc(a.unansweredCalls, func(a, b unansweredCall) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.typeIndex, b.typeIndex))
	})
	a.isRegular = true
	return a
}

// measureHeapSize returns the approximate size in bytes of the slices and the map of a.
func (a *connectionAccount) measureHeapSize() int {
	return (cap(a.caller.gaps)+cap(a.callee.gaps))*int(unsafe.Sizeof(byteGap{})) +
		cap(a.unansweredCalls)*int(unsafe.Sizeof(unansweredCall{})) + 2*max(8, len(a.samples))*int(unsafe.Sizeof(replySamples{}))
}

func (a *connectionAccount) addSample(callType wire.TypeIndex, reply *wire.Event, delay int64) {
	samples := a.samples[callType]
	a.samples[callType] = replySamples{samples.count + 1, max(samples.largestSize, int(reply.Size)), max(samples.longestDelay, delay)}
}

// addLostCalls adds as many calls as fit in the gaps of the caller, less one for each of replies. That is the latest before the
// estimated time of its call.
func (a *connectionAccount) addLostCalls(replies []*wire.Event) {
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
		a.unansweredCalls = append(a.unansweredCalls, unansweredCall{time: time, typeIndex: wire.UnknownType})
	}
}

// replyAccount compares the bytes that the callee sent unseen with the calls that compete with call for them.
type replyAccount struct {
	*connectionAccount // shared, and immutable
	call               *wire.Event
	otherCalls         []unansweredCall // in time order
}

func newReplyAccount(call *wire.Event, connection *connectionAccount) *replyAccount {
	otherCalls := slices.DeleteFunc(slices.Clone(connection.unansweredCalls), func(other unansweredCall) bool { return other.id == call.ID })
	return &replyAccount{connection, call, otherCalls}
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
