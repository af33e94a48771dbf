package lattice

import (
	"iter"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A burst is the messages of one fanout. They leave together, so they can be grouped before any run is known. Only the
// message to the first peer, the leader, then takes part in the assignment: the followers are assigned to the leader's
// run. Messages that do not form a whole burst are assigned one by one.

// listFanoutPeers returns the remote receivers of a fanout. Where the deployment does not list them, they are
// the instances that receive any message of the stream.
func (w *Window) listFanoutPeers(targets *program.Targets) []deployment.ComponentIndex {
	if targets.IsAssumed && targets.Stream >= 0 && len(w.streams[targets.Stream].receivers)+len(targets.Hidden) > 0 {
		return w.streams[targets.Stream].receivers
	}
	return targets.Remote
}

// burstScratch is the memory of groupBursts.
type burstScratch struct {
	fanouts []program.Sender
	members []int32
}

// groupBursts links the bursts of a stream.
func (w *Window) groupBursts(target *stream, senders []program.Sender) {
	fanouts := w.bursts.fanouts[:0]
	for _, sender := range senders {
		if !sender.FanoutAll {
			continue
		}
		if len(w.listFanoutPeers(&sender.Targets)) < 2 || sender.Spread.Median > maxBurstSpread {
			return
		}
		fanouts = append(fanouts, sender)
	}
	w.bursts.fanouts = fanouts
	switch {
	case len(fanouts) == len(senders):
		w.groupIsolated(target, fanouts)
		w.groupInOrder(target, fanouts)
	case len(fanouts) > 0:
		spread := w.boundSpread(fanouts)
		for _, radius := range [...]delay.Ticks{spread / 2, spread, reorderLimit} {
			w.groupNearest(target, fanouts, radius)
		}
	default:
		return
	}
	w.markCrossedBursts(target)
}

// markCrossedBursts sets IsCrossed on consecutive bursts whose messages are not in the same order at every peer. Each
// flow keeps the order of atomic fanouts, so such bursts may have exchanged a message.
func (w *Window) markCrossedBursts(target *stream) {
	previous := assign.None
	for _, entry := range target.candidates {
		if w.Events[entry.event].Next == assign.None {
			continue
		}
		if w.areCrossed(previous, entry.event) {
			w.Events[previous].IsCrossed, w.Events[entry.event].IsCrossed = true, true
		}
		previous = entry.event
	}
}

// areCrossed compares the captured messages of two bursts peer by peer. The indexes of events are in time order.
func (w *Window) areCrossed(first, second int32) bool {
	var isBefore, isAfter bool
	for first != assign.None && second != assign.None {
		left, right := &w.Events[first], &w.Events[second]
		if left.To == right.To && left.Origin == wire.Captured && right.Origin == wire.Captured {
			isBefore, isAfter = isBefore || first < second, isAfter || first > second
		}
		first, second = left.Next, right.Next
	}
	return isBefore && isAfter
}

// groupIsolated groups the messages that left together, one to each peer, with no other of the stream among them.
// groupInOrder would give one of them to an earlier fanout that lacks a message, and so shift every later burst.
func (w *Window) groupIsolated(target *stream, fanouts []program.Sender) {
	peers := w.listFanoutPeers(&fanouts[0].Targets)
	members := w.bursts.members
	for leader, neighbors := range w.iterateLeaders(target, peers[0], w.boundSpread(fanouts), 0) {
		if len(neighbors) != len(peers) || w.Events[leader.event].Uncertainty > 0 {
			continue
		}
		members = append(members[:0], leader.event)
		for _, peer := range peers[1:] {
			index := slices.IndexFunc(neighbors, func(other candidate) bool { return other.to == peer })
			if index < 0 || w.Events[neighbors[index].event].Uncertainty > 0 || !w.canJoin(fanouts, leader.event, neighbors[index].event) {
				break
			}
			members = append(members, neighbors[index].event)
		}
		if len(members) == len(peers) {
			w.linkBurst(members, fanouts)
		}
	}
	w.bursts.members = members
	w.removeFollowers(target)
}

// groupInOrder groups the messages that are in no burst yet and lie within maxSendDelay of a leader, on a stream that only
// fanouts send on. Since a fanout is atomic, the n-th message to one peer belongs with the n-th to every other.
func (w *Window) groupInOrder(target *stream, fanouts []program.Sender) {
	peers := w.listFanoutPeers(&fanouts[0].Targets)
	members := w.bursts.members
	for leader, neighbors := range w.iterateLeaders(target, peers[0], maxSendDelay, maxBurstStall) {
		members = append(members[:0], leader.event)
		for _, peer := range peers[1:] {
			for index := range neighbors {
				if other := &neighbors[index]; other.to == peer && w.canJoin(fanouts, leader.event, other.event) {
					members = append(members, other.event)
					break
				}
			}
		}
		if len(members) == len(peers) {
			w.linkBurst(members, fanouts)
		}
	}
	w.bursts.members = members
	w.removeFollowers(target)
}

// groupNearest is groupInOrder for a stream that also holds single messages. It groups the messages that are
// nearest to a leader if most of them left together.
func (w *Window) groupNearest(target *stream, fanouts []program.Sender, radius delay.Ticks) {
	peers := w.listFanoutPeers(&fanouts[0].Targets)
	spread := w.boundSpread(fanouts)
	coreSize := max(minCoreSize, len(peers)-2)
	members, times := make([]int32, len(peers)), make([]delay.Ticks, len(peers))
	for leader, neighbors := range w.iterateLeaders(target, peers[0], radius, 0) {
		isComplete := true
		for index := 0; index < len(peers) && isComplete; index++ {
			nearest := delay.MaxTicks
			for _, other := range neighbors {
				distance := max(other.time-leader.time, leader.time-other.time)
				if other.to == peers[index] && distance < nearest && w.canJoin(fanouts, leader.event, other.event) {
					nearest = distance
					members[index] = other.event
					times[index] = other.time
				}
			}
			isComplete = nearest <= radius
		}
		if !isComplete {
			continue
		}
		slices.Sort(times)
		for index := coreSize - 1; index < len(times); index++ {
			if times[index]-times[index+1-coreSize] <= spread {
				w.linkBurst(members, fanouts)
				break
			}
		}
	}
	w.removeFollowers(target)
}

// boundSpread returns the time within which the messages of a burst usually reach the tap.
func (w *Window) boundSpread(fanouts []program.Sender) delay.Ticks {
	return 40*delay.Microsecond + 2*fanouts[0].Spread.Median*delay.Ticks(len(w.listFanoutPeers(&fanouts[0].Targets)))
}

// iterateLeaders yields each message to firstPeer that is in no burst yet, with the messages within radius of it,
// and those up to maxStall after it that precede the next message to firstPeer, unless the tap missed some.
func (w *Window) iterateLeaders(
	target *stream, firstPeer deployment.ComponentIndex, radius, maxStall delay.Ticks,
) iter.Seq2[candidate, []candidate] {
	return func(yield func(candidate, []candidate) bool) {
		start, end := 0, 0
		for index, leader := range target.candidates {
			if leader.to != firstPeer || w.Events[leader.event].Next != assign.None || w.Events[leader.event].isAmbiguous {
				continue
			}
			for target.candidates[start].time < leader.time-radius {
				start++
			}
			for end < len(target.candidates) && target.candidates[end].time <= leader.time+radius {
				end++
			}
			for ; end < len(target.candidates) && w.Events[leader.event].Uncertainty == 0; end++ {
				next := target.candidates[end]
				if next.to == firstPeer || next.time > leader.time+maxStall || w.Events[next.event].Uncertainty > 0 {
					break
				}
			}
			if !yield(leader, target.candidates[max(start, index-maxScan):min(end, index+maxScan)]) {
				return
			}
		}
	}
}

func (w *Window) canJoin(fanouts []program.Sender, leader, other int32) bool {
	event := &w.Events[other]
	return !event.IsFollower && !event.isAmbiguous && event.Next == assign.None && w.shareFields(fanouts[0].Bindings, leader, other)
}

// linkBurst makes members a burst with the first as its leader, unless the outcome of one is uncertain.
func (w *Window) linkBurst(members []int32, fanouts []program.Sender) {
	leader := &w.Events[members[0]]
	leader.lastAnswered = w.findLastAnswered(members, fanouts)
	if leader.lastAnswered == assign.None && !w.haveCertainOutcomes(members, fanouts) {
		return
	}
	for position, index := range members[1:] {
		follower := &w.Events[index]
		w.Events[members[position]].Next = index
		follower.IsFollower = true
		follower.Stream = -1
		// The tap can only delay a message, so the earliest captured one gives the time of the send.
		if follower.Uncertainty == 0 && (follower.Time < leader.Time || leader.Uncertainty > 0) {
			leader.Time, leader.Uncertainty = follower.Time, 0
		}
	}
}

func (w *Window) removeFollowers(target *stream) {
	kept := target.candidates[:0]
	for _, entry := range target.candidates {
		if event := &w.Events[entry.event]; !event.IsFollower {
			entry.time = event.Time
			kept = append(kept, entry)
		}
	}
	target.candidates = kept
	target.sortEvents()
}

func (w *Window) shareFields(bindings []program.Binding, a, b int32) bool {
	left, right := w.getTokens(&w.Events[a].Message), w.getTokens(&w.Events[b].Message)
	for index := range bindings {
		binding := &bindings[index]
		isShared := binding.Slot != program.NoSlot && !binding.Fresh && binding.MatchProbability >= minSharedMatchProbability
		if isShared && binding.Field < min(len(left), len(right)) && left[binding.Field] != right[binding.Field] {
			return false
		}
	}
	return true
}

// findLastAnswered returns the call with the latest reply if all members have the same successful outcome, whoever
// sent them, and otherwise assign.None.
func (w *Window) findLastAnswered(members []int32, senders []program.Sender) int32 {
	last, earliest := members[0], delay.MaxTicks
	for _, member := range members {
		call := &w.Events[member]
		if call.Partner == assign.None {
			return assign.None
		}
		reply, latest := &w.Events[call.Partner], &w.Events[w.Events[last].Partner]
		if !reply.IsSuccess || reply.Type != latest.Type {
			return assign.None
		}
		earliest = min(earliest, call.Time)
		if reply.Time > latest.Time {
			last = member
		}
	}
	reply := &w.Events[w.Events[last].Partner]
	for _, sender := range senders {
		if sender.FindOutcome(reply.Type) == nil ||
			sender.Timeout > 0 && reply.Time >= earliest+sender.Timeout-boundEarlyReply(sender.Instruction) {
			return assign.None
		}
	}
	return last
}

// haveCertainOutcomes reports whether each of members has an outcome that only the cutoff of awaitBurst can change.
func (w *Window) haveCertainOutcomes(members []int32, senders []program.Sender) bool {
	for _, sender := range senders {
		for _, member := range members {
			call := &w.Events[member]
			if call.Partner == assign.None {
				continue
			}
			reply := &w.Events[call.Partner]
			if reply.Origin == wire.Lost || reply.MayBeUndelivered || w.FindOutcome(call, sender.Instruction, delay.MaxTicks) == nil {
				return false
			}
		}
	}
	return true
}

// FindOutcome returns how a wire message ended if instruction sent it, and a reply after cutoff was too late. It
// returns nil for an event, and for a call that is open at the horizon.
func (w *Window) FindOutcome(message *Event, instruction *program.Instruction, cutoff delay.Ticks) *program.Outcome {
	switch {
	case instruction.Operation == program.Send:
		return nil
	case message.Partner == assign.None:
		if instruction.Timeout == 0 || message.Time+instruction.Timeout-findTimeoutSlack(instruction) >= w.Horizon {
			return nil
		}
		return instruction.FindOutcome(program.Timeout)
	}
	reply := &w.Events[message.Partner]
	switch {
	case reply.Time > cutoff:
		return instruction.FindOutcome(program.Timeout)
	case reply.IsConnectionFailure(), reply.IsFailure && instruction.FindOutcome(reply.Type) == nil:
		return &instruction.Aborts[0]
	}
	return instruction.FindOutcome(reply.Type)
}

// MayLackReply reports whether the reply to call may be undelivered.
func (w *Window) MayLackReply(call *Event) bool {
	return call.Partner != assign.None && w.Events[call.Partner].MayBeUndelivered
}

// mayDropReplies reports whether a call of the burst of label can have timed out for lack of its reply.
func (b *Builder) mayDropReplies(label *Label) bool {
	if b.Window.Events[label.Event].lastAnswered != assign.None || label.Instruction.Timeout == 0 ||
		label.Instruction.FindOutcome(program.Timeout) == nil {
		return false
	}
	for member := label.Event; member != assign.None; member = b.Window.Events[member].Next {
		if call := &b.Window.Events[member]; b.Window.MayLackReply(call) && call.Time+label.Instruction.Timeout < b.Window.Horizon {
			return true
		}
	}
	return false
}

// consumeBurst takes a state, whose clock is the time of the leader, to the end of all calls of the burst.
// It reports whether that is possible. With dropsReplies, each call whose reply may be undelivered times out.
func (b *Builder) consumeBurst(s *state, label *Label, dropsReplies bool) bool {
	end, call := s.clock, label.Instruction
	assumesTimeouts := call.Timeout == 0 && label.Latest != delay.MaxTicks
	first, limit, hasExpired := label.Event, assign.None, false
	if last := b.Window.Events[first].lastAnswered; last != assign.None && !assumesTimeouts {
		first, limit = last, b.Window.Events[last].Next
	}
	earlyFailure := b.findEarlyFailure(s, label)
	for member := first; member != limit; member = b.Window.Events[member].Next {
		event := &b.Window.Events[member]
		outcome := b.Window.FindOutcome(event, call, label.Latest)
		if dropsReplies && b.Window.MayLackReply(event) {
			outcome = call.FindOutcome(program.Timeout)
			label.Outcome = program.Timeout
		}
		switch {
		case earlyFailure != nil && b.outlastsReply(event):
			continue
		case assumesTimeouts && (event.Partner == assign.None || b.Window.Events[event.Partner].Time > label.Latest):
			b.expireWithin(s, call, &call.AssumedTimeouts[0], event.Time, label.Latest)
			end = s.clock
			hasExpired = true
		case s.bounded && b.canAssumeTimeout(call, event) && (outcome == nil || outcome.Type != program.Timeout) &&
			(event.Partner == assign.None || b.Window.Events[event.Partner].Time > b.deadline):
			b.assumeTimeout(s, call, event)
			end, label.Outcome, hasExpired = s.clock, program.Timeout, true
		case event.Partner == assign.None && s.bounded && (outcome == nil || event.Time+call.Timeout-findTimeoutSlack(call) > b.deadline):
			// The run continued, so the reply arrived and no tap shows it.
			s.addScore(undetectedLossScore)
			label.Outcome = wire.UnknownType
			continue
		case outcome == nil:
			s.status = suspended
			continue
		case outcome.Type == program.Timeout:
			s.clock = clock{{b.Trie.AfterOutbound, event.Time, event.Uncertainty}}
			s.expireCall(call, outcome)
		default:
			reply := &b.Window.Events[event.Partner]
			s.clock = clock{{b.Trie.AfterInbound, reply.Time, reply.Uncertainty}}
			b.consumeKnownReply(s, outcome, event, reply)
		}
		if s.clock[0].anchor > end[0].anchor && !hasExpired {
			end = s.clock
		}
	}
	if s.clock = end; earlyFailure != nil {
		s.clock = clock{{b.Trie.AfterInbound, earlyFailure.Time, earlyFailure.Uncertainty}}
		s.addScore(earlyExitScore)
		return true
	}
	return !s.bounded || end[0].anchor-2*end[0].uncertainty <= b.deadline
}

// HasFailed reports whether a sent message is a failure, or a failed call of label.
func (w *Window) HasFailed(index int32, label *Label) bool {
	message := &w.Events[index]
	if message.Kind == wire.KindReply || message.lastAnswered != assign.None {
		return message.IsFailure
	}
	var outcome *program.Outcome
	if message.Next != assign.None || message.IsFollower {
		outcome = w.FindOutcome(message, label.Instruction, label.Latest)
	}
	return message.IsFailure || outcome != nil && outcome.Failure || message.Partner != assign.None && w.Events[message.Partner].IsFailure
}
