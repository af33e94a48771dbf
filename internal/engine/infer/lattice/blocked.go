package lattice

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// While a flow is blocked, a write to it leaves no packet. Such a write is an edge without an event: a Transmit to a remote
// receiver. If the caller still waits when the backlog is transmitted, the edge consumes a message of that instead (backlog.go).

const (
	// blockedRouteScore is the log probability that a message uses a blocked flow that can carry it. bypassedRouteScore replaces
	// it if such messages also use another flow.
	blockedRouteScore  = -logspace.Bit / 2
	bypassedRouteScore = -10 * logspace.Bit
	// minWriteShare is the probability below which a write is taken to lie outside a range.
	minWriteShare = 1e-3
	// maxAbortedRoutes bounds the connections whose end one write is followed to. A pool has one for each call.
	maxAbortedRoutes = 4
)

// blockedRoute is a time in which the messages of a stream to one receiver may have been queued.
type blockedRoute struct {
	to         deployment.ComponentIndex
	start, end delay.Ticks
	// score is the log probability that those messages use the blocked flow.
	score     logspace.Score
	isAborted bool
	isBackoff bool // see wire.Backoff
}

// indexBlocks fills the blockedRoutes of the stream at index. A pool can have a block for each call, so overlapping ones are merged.
func (w *Window) indexBlocks(index int) {
	if len(w.Blocks) == 0 {
		return
	}
	target := &w.streams[index]
	for _, to := range w.Host.Receivers[index] {
		var routes []blockedRoute
		blockedFlows := map[wire.Flow]bool{}
		for position := range w.Blocks {
			if block := &w.Blocks[position]; w.Library.MayCarry(block, w.Host.Streams[index].Type, to) {
				routes = append(routes, blockedRoute{to, w.ToTicks(block.Queued.Start), w.ToTicks(block.Queued.End), blockedRouteScore, block.IsAborted, block.Reason == wire.Backoff})
				blockedFlows[block.Flow] = true
			}
		}
		if len(routes) == 0 {
			continue
		}
		slices.SortStableFunc(routes, func(a, b blockedRoute) int { return cmp.Compare(a.start, b.start) })
		bypassTimes, merged := w.listBypassTimes(target, to, blockedFlows), -1
		for _, route := range routes {
			if next, _ := slices.BinarySearch(bypassTimes, route.start); next < len(bypassTimes) && bypassTimes[next] < route.end {
				route.score = bypassedRouteScore
			}
			target.longestCall, target.hasFailedCall = max(target.longestCall, min(route.end, w.Horizon)-route.start), true
			if merged >= 0 && !route.isAborted && target.blockedRoutes[merged].score == route.score && route.start <= target.blockedRoutes[merged].end {
				target.blockedRoutes[merged].end = max(target.blockedRoutes[merged].end, route.end)
				continue
			}
			if !route.isAborted {
				merged = len(target.blockedRoutes)
			}
			target.blockedRoutes = append(target.blockedRoutes, route)
		}
		w.blockedStreams |= 1 << (index & 63)
	}
}

// listBypassTimes returns the ascending times at which a flow that is not among blockedFlows has transmitted a message of target to a receiver.
func (w *Window) listBypassTimes(target *stream, to deployment.ComponentIndex, blockedFlows map[wire.Flow]bool) (times []delay.Ticks) {
	for _, entry := range target.candidates {
		if event := &w.Events[entry.event]; entry.to == to && !event.HasConnectionError && event.Source.MaxQueueDelay == 0 && !blockedFlows[event.Source.ID.Flow] {
			times = append(times, entry.time)
		}
	}
	return times
}

// HasFailedConnection reports whether a connection of the host is blocked, refused or reset.
func (w *Window) HasFailedConnection() bool {
	return w.faults.hasConnectionFailure || w.blockedStreams != 0
}

// MayBeBlocked reports whether a run of handler can write to a blocked flow.
func (w *Window) MayBeBlocked(handler *program.Program) bool {
	return handler.Summary.Streams&w.blockedStreams != 0
}

// CanStartTimer reports whether event can be the first wire message of a run of timer.
func (w *Window) CanStartTimer(event *Event, timer *program.Program) bool {
	return event.Stream >= 0 && (timer.Summary.StartDelay[event.Stream] != 0 || timer.Summary.Sends[event.Stream] > 0 && w.MayBeBlocked(timer))
}

// HasSilentReceiver reports whether a run of handler can send to a remote component to which the focus has no such message.
func (w *Window) HasSilentReceiver(handler *program.Program) bool {
	for index, count := range handler.Summary.Sends {
		if count > 0 && w.IsPartlySilent(index) {
			return true
		}
	}
	return false
}

// IsPartlySilent reports whether the stream at index has a receiver to which the focus has no message.
func (w *Window) IsPartlySilent(index int) bool {
	candidates := w.streams[index].candidates
	candidates = candidates[findFirstCandidate(candidates, w.FocusStart):]
	return slices.ContainsFunc(w.Host.Receivers[index], func(to deployment.ComponentIndex) bool {
		return !slices.ContainsFunc(candidates, func(entry candidate) bool { return entry.to == to })
	})
}

// computeShareWithin returns the probability that c lies from start to before end.
func (c *clock) computeShareWithin(conditions *ComponentConditions, start, end delay.Ticks) float64 {
	if end <= start {
		return 0
	}
	condition := conditions.At(c[0].anchor)
	return float64(c.computeSurvival(condition, start-c[0].uncertainty) - c.computeSurvival(condition, end+c[0].uncertainty))
}

// writeToBlockedFlows appends to result, which must come from addSuccessor, the successors of states that no packet shows.
func (b *Builder) writeToBlockedFlows(at *sendInstruction, states, result []state) []state {
	routes := b.Window.streams[at.targets.Stream].blockedRoutes
	if len(routes) == 0 || at.instruction.IsReport() {
		return result
	}
	for _, to := range at.targets.Remote {
		if at.to != deployment.UnknownComponent && at.to != to || !at.targets.IsRemote(to) {
			continue
		}
		for index := range states {
			if states[index].isRetrying && states[index].hasAssumedTimeout {
				continue // one timeout of unknown length stands for all unsent attempts
			}
			s := states[index]
			if s.awaited != 0 { // only the message that follows the write dates a timer
				end := b.Window.Events[s.awaited-1].Time
				b.waitWithin(&s.registers, end-max(at.instruction.Timeout, b.Window.Library.QueueWait.Longest), end)
			}
			if route := selectRoute(routes, to, at.conditions, &s.clock); route != nil {
				b.work++
				result = b.writeToRoute(at, s, route, result)
			}
		}
	}
	return result
}

// selectRoute returns the one of routes to a receiver that most probably holds a write at time, or nil.
func selectRoute(routes []blockedRoute, to deployment.ComponentIndex, conditions *ComponentConditions, time *clock) (best *blockedRoute) {
	bestScore := logspace.Impossible
	for index := len(routes) - 1; index >= 0 && bestScore < blockedRouteScore-logspace.Bit/8; index-- {
		route := &routes[index]
		if route.to != to || route.end < time.findEarliest(maxReorder) || !time.canReach(route.start) {
			continue
		}
		if share := time.computeShareWithin(conditions, route.start, route.end); share >= minWriteShare && route.score+logspace.Log(share) > bestScore {
			best, bestScore = route, route.score+logspace.Log(share)
		}
	}
	return best
}

// beginWrite updates s for an unsent message to the receiver to, and returns its label.
func (b *Builder) beginWrite(at *sendInstruction, s *state, to deployment.ComponentIndex) Label {
	instruction := at.instruction
	s.addScore(s.scoreDestination(&instruction.Destination, to, len(at.targets.Remote)+len(at.targets.Hidden)))
	if at.to == deployment.UnknownComponent {
		s.addScore(-logspace.Log(float64(len(at.targets.Remote))))
	}
	s.assignDestination(&instruction.Destination, to)
	passFields(&s.registers, instruction.Bindings, nil, nil)
	s.previous = instruction.Type
	return at.newLabel(Transmit, instruction, to)
}

// writeToRoute appends the successors in which s writes to the receiver of route.
func (b *Builder) writeToRoute(at *sendInstruction, s state, route *blockedRoute, result []state) []state {
	instruction, label := at.instruction, b.beginWrite(at, &s, route.to)
	if route.isBackoff {
		return b.failInBackoff(at, &s, route, &label, result)
	}
	// addVariant adds the successor in which the write to route precedes end, and finish ends the call. It reports whether there is one.
	addVariant := func(route *blockedRoute, end delay.Ticks, outcome wire.TypeIndex, finish func(*state)) bool {
		share := s.clock.computeShareWithin(at.conditions, route.start, end)
		if share >= minWriteShare {
			variant := s
			variant.addScore(route.score + logspace.Log(share))
			finish(&variant)
			label.Outcome = outcome
			result = b.addSuccessor(result, &variant, assign.None, &label)
		}
		return share >= minWriteShare
	}
	if instruction.Operation == program.Send {
		addVariant(route, route.end, program.NoMessage, func(*state) {})
		return result
	}
	// Unless the deployment lists ports, the call can be on any connection to that host, and each ends at its own time.
	routes, abortCount := b.Window.streams[at.targets.Stream].blockedRoutes, 0
	for index := len(routes) - 1; index >= 0 && abortCount < maxAbortedRoutes; index-- {
		if aborted := &routes[index]; aborted.to == route.to && b.canAbort(aborted, instruction, &s) {
			isAdded := false
			for position := range instruction.Aborts {
				isAdded = addVariant(aborted, aborted.end, program.Aborted, func(s *state) { b.abortWrite(at, s, aborted, &instruction.Aborts[position]) })
			}
			if isAdded {
				abortCount++
			}
		}
	}
	isOpen := route.end >= b.Window.Horizon
	switch timeout := instruction.FindOutcome(program.Timeout); {
	case timeout != nil && instruction.Timeout > 0:
		end := route.end
		if !isOpen && !route.isAborted {
			end -= instruction.Timeout
		}
		addVariant(route, end, program.Timeout, func(s *state) { s.expireCall(instruction, timeout) })
		if instruction.IsTimeoutRevealed && s.bounded && b.deadline < s.clock.estimateTime()+instruction.Timeout {
			addVariant(route, route.end, program.Timeout, func(s *state) { b.assumeTimeoutOfWrite(s, instruction) })
		}
	case s.bounded && b.deadline-b.reorder < route.end:
		addVariant(route, route.end, program.Timeout, func(s *state) { b.assumeTimeoutOfWrite(s, instruction) })
	default:
		start, end := s.clock.estimateTime(), min(route.end, b.findWaitLimit(&s.registers))
		if b.mayExpire(instruction, end-start) {
			addVariant(route, route.end, program.Timeout, func(s *state) { b.expireWithin(s, instruction, &instruction.AssumedTimeouts[0], start, end) })
			s.addScore(scoreNoTimeout(instruction, end-start))
		}
		if !s.bounded && isOpen {
			addVariant(route, route.end, program.NoMessage, func(s *state) { s.status = suspended })
		}
	}
	return result
}

// canAbort reports whether the connection of route ends visibly while s awaits call.
func (b *Builder) canAbort(route *blockedRoute, call *program.Instruction, s *state) bool {
	return route.isAborted && !route.isBackoff && route.end < b.Window.Horizon && (!s.bounded || route.end <= b.deadline) && s.clock.canReach(route.start) &&
		(call.Timeout == 0 || s.clock.estimateTime()+call.LongestWait > route.end)
}

// abortWrite ends the unsent call of s with outcome, at the end of route.
func (b *Builder) abortWrite(at *sendInstruction, s *state, route *blockedRoute, outcome *program.Outcome) {
	s.addScore(outcome.Score + scoreNoTimeout(at.instruction, route.end-s.clock.estimateTime()))
	if s.clock = b.getClockAfterAbort(route.end); s.awaited != 0 { // each firing of the timer during the block ends now
		timing := s.clock.measureTiming(&b.Window.Events[s.awaited-1])
		s.addScore(timing.Score(at.conditions.At(route.end)) + logspace.Log(float64(route.end-route.start)))
	}
	if s.applyOutcome(outcome, true, route.end) {
		s.assignUnknownFields(outcome.Bindings)
	}
}

// getClockAfterAbort returns the clock of a thread whose blocked connection ends at time. That resumes all its callers at once.
func (b *Builder) getClockAfterAbort(time delay.Ticks) clock {
	return clock{{b.Trie.AfterInbound.Append(b.Window.Library.QueueWait), time, timerUncertainty}}
}

// endsBlock reports whether reply is the end of a blocked connection.
func (w *Window) endsBlock(reply *Event) bool {
	return reply.IsConnectionFailure() && slices.ContainsFunc(w.Blocks, func(block wire.Block) bool { return block.IsAborted && block.End == reply.Source.Time })
}

// assumeTimeoutOfWrite is assumeTimeout for a call that s writes to a blocked flow.
func (b *Builder) assumeTimeoutOfWrite(s *state, instruction *program.Instruction) {
	b.assumeTimeout(s, instruction, &Event{&undetectedReply, Message{Time: min(s.clock.estimateTime(), b.deadline), Partner: assign.None}})
}
