package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A timeout that the model lacks shows in production: many calls that get no reply are followed, after one and the same wait, by a failure or
// by their repetition. A call that no packet shows is dated by the message that precedes it in its rule. No run needs to be known for that.

// openCall is a call that was open from start to end. Event is the call or, if no packet shows that, the message before it.
type openCall struct {
	*wire.Event
	start, end int64
}

// callSite holds the calls of a program.CallSite. The packets do not show which handler of a component has sent a captured one.
type callSite struct {
	handler *program.Program
	call    *program.Instruction
	// timeout is the revealed one, or 0. sampledTimeout is the one that its captured calls show by themselves.
	timeout, sampledTimeout delay.Ticks
	// sent holds the captured calls, and overdue those of them that may have timed out. unseen holds the calls that may have gone
	// to a blocked flow or to a stalled component of the host. All descend in time.
	sent            []*wire.Event
	overdue, unseen []openCall
	// repetitions is sent without the first call that promptly follows each of causes, if it has no fields. Periodic requests would
	// pass for retries.
	repetitions []*wire.Event
	// undelivered holds the calls whose reply the network may have lost.
	undelivered []openCall
	// stuckRanges holds the times of such unseen calls, and causes the messages that can precede one.
	stuckRanges []timeline.Range
	causes      []program.Cause
}

// timeoutSearch holds the calls and failures near one tile. Its lists descend in time.
type timeoutSearch struct {
	*scope
	sites []*callSite
	// failures holds the sent failures, except propagatedCount that directly follow a received one.
	failures        []*wire.Event
	propagatedCount int
	reports         []*wire.Event // one sent failure event of each type and sender
	scanned         [][]wire.Event
	// triggers holds the received calls that are open for at least minStall.
	triggers []openCall
	replies  replyIndex
}

// hasTimeoutSymptom reports whether several messages of the solved problem suggest a timeout that the model lacks.
func (p *problem) hasTimeoutSymptom(hasStalls bool) bool {
	// A failure event that no rule sends can report a timeout only on a host that has other traffic.
	count, overdueCount, reportCount := 0, 0, 0
	mayReport := slices.ContainsFunc(p.window.Events, func(event lattice.Event) bool { return !event.IsFailure })
	for _, index := range p.window.Requests {
		call, end := &p.window.Events[index], p.window.Horizon
		if !p.window.MayBeUnanswered(call) {
			end = p.window.Events[call.Partner].Time
		}
		entry := &p.assignment.Events[index]
		isOverdue := func(sender program.Sender) bool { return sender.Timeout == 0 && sender.IsOverdue(end-call.Time) }
		if call.IsFailure && (p.isUnexplained(index) || hasStalls || mayReport && entry.Owner == assign.None && (entry.Unexplained < 0 || call.Stream < 0) || len(p.window.Blocks) > 0) {
			reportCount++
		} else if call.Kind == wire.KindCall && call.Stream >= 0 && slices.ContainsFunc(p.window.Host.Senders[call.Stream], isOverdue) && !p.isAwaited(index) {
			overdueCount++
		}
		if overdueCount+reportCount >= minTimeoutSamples {
			return true
		}
	}
	// The timeouts that a structure states explain slow failures well enough.
	mayLackTimeouts := hasStalls || slices.ContainsFunc(p.window.Host.Programs, func(handler *program.Program) bool { return handler.Mined })
	for _, slow := range p.window.SlowReplies {
		if reply := &p.window.Events[slow.Event]; reply.IsOutbound && reply.IsFailure && (reply.Partner == assign.None && mayLackTimeouts || len(p.window.Blocks) > 0) {
			count++
		}
	}
	return count+overdueCount+reportCount >= minTimeoutSamples || reportCount > 0 && (overdueCount > 0 || len(p.window.Blocks) > 0 || hasStalls)
}

// isAwaited reports whether a plausible run has waited for the reply to a sent call, which therefore shows no timeout. Beside a
// blocked flow it needs no solution, and reports false.
func (p *problem) isAwaited(call int32) bool {
	if reply := p.window.Events[call].Partner; reply == assign.None || p.window.Events[reply].Origin != wire.Captured || len(p.window.Blocks) > 0 {
		return false
	}
	run := int(p.findOwner(call))
	return run >= 0 && !p.isImplausible(run) && !slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
		label := p.labels[run][edge]
		return label != nil && label.Outcome == program.Timeout && label.Instruction.Timeout == 0
	})
}

// findTimeouts sets the Reports, Timeouts and MinTimeouts of found, given its Stalls, from the visible tiles and those before them.
func (s *scope) findTimeouts(found *program.Disturbance) error {
	search := timeoutSearch{scope: s}
	if search.listSites(found.Stalls); len(search.sites) == 0 {
		return nil
	}
	first, budget := s.core.Start-maxReadDelay, minTimeoutScans
	for tile := timeline.TileAt(s.visible.End - 1); tile >= timeline.TileAt(s.core.Start-maxTimeoutLookback); tile-- {
		// Failure events are rare, and only the common wait of several joins one to its run.
		if tile < timeline.TileAt(first) && (budget <= 0 && len(search.reports) == 0 || budget <= minTimeoutScans-maxWaitScans) {
			break
		}
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return err
		}
		if first, budget = min(first, search.addEvents(observation.Events)), budget-len(observation.Events); len(observation.Events) == 0 {
			budget = min(budget, 0)
		}
	}
	for _, site := range search.sites {
		site.sampledTimeout = search.findTimeoutOfSentCalls(site)
		site.timeout = site.sampledTimeout
	}
	search.attributeFailures(found)
	for _, site := range search.sites {
		result, openBound := program.Wait{CallSite: getCallSite(site.handler, site.call)}, search.boundByOpenTriggers(site)
		answeredBound := search.boundByAnsweredCalls(site)
		if site.sampledTimeout == 0 && answeredBound > site.timeout {
			site.timeout = 0 // the failures follow their calls by the round trip of a slow link
		}
		// Callers that wait for longer than any series of retries show that the common wait is that of an enclosing call.
		if site.timeout > 0 && openBound/maxSilentAttempts < site.timeout && !s.host.HasEnclosingTimeout(site.handler) {
			result.Duration = site.timeout
			found.Timeouts = append(found.Timeouts, result)
		} else if result.Duration = max(openBound, answeredBound); result.Duration > 0 && site.call.IsMined {
			found.MinTimeouts = append(found.MinTimeouts, result)
		}
	}
	return nil
}

func getCallSite(handler *program.Program, call *program.Instruction) program.CallSite {
	return program.CallSite{Caller: handler.Component, Trigger: handler.Trigger, Type: call.Type}
}

// listSites fills t.sites.
func (t *timeoutSearch) listSites(stalls []program.Stall) {
	for _, handler := range t.host.Programs {
		for _, call := range handler.Messages {
			if call.Operation != program.Call || call.Timeout > 0 {
				continue
			}
			targets := &handler.Targets[call.Index]
			if slices.ContainsFunc(t.sites, func(site *callSite) bool { return site.handler == handler && site.call.Type == call.Type }) {
				continue
			}
			site := &callSite{handler: handler, call: call, causes: t.host.ListCallCauses(handler, call.Type)}
			t.sites = append(t.sites, site)
			for _, block := range t.blocks {
				if slices.ContainsFunc(targets.Remote, func(to deployment.ComponentIndex) bool { return t.library.MayCarry(&block, call.Type, to) }) {
					site.stuckRanges = append(site.stuckRanges, timeline.Range{Start: block.Queued.Start, End: min(block.Queued.End, t.visible.End)})
				}
			}
			for _, stall := range stalls {
				if slices.ContainsFunc(targets.Hidden, func(callee *program.Program) bool { return callee.Component == stall.Component }) {
					site.stuckRanges = append(site.stuckRanges, timeline.Range{Start: t.core.Start - maxTimeoutLookback, End: t.visible.End})
				}
			}
		}
	}
}

func (c *callSite) isOverdue(wait int64) bool { return c.call.IsOverdue(delay.FromNanoseconds(wait)) }

// addEvents adds a tile that precedes the added ones. It returns the time from which earlier tiles can hold a call that lasts into the
// visible range.
func (t *timeoutSearch) addEvents(events []wire.Event) (first int64) {
	first, t.scanned = t.core.Start, append(t.scanned, events)
	for index := len(events) - 1; index >= 0; index-- {
		event := &events[index]
		call := openCall{event, event.Time, t.visible.End}
		if event.Call != nil {
			t.replies.addReply(event)
		} else if reply := t.replies.findReply(event); reply != nil {
			call.end = reply.Time
			t.addUndelivered(call, reply)
		}
		if !event.Outbound && event.Failure {
			t.dropPropagatedFailures(event)
		}
		if t.addReport(event); !isDated(event) {
			continue
		}
		for _, site := range t.sites {
			if site.addEvent(call) >= t.visible.Start {
				first = min(first, event.Time-timeline.TileLength)
			}
		}
		if event.Outbound && event.Failure {
			if t.failures = append(t.failures, event); event.Call != nil && event.Time >= t.visible.Start {
				first = min(first, event.Call.Time)
			}
		} else if event.Kind == wire.KindCall && !event.Outbound && call.end-call.start >= minStall {
			t.triggers = append(t.triggers, call)
		}
	}
	return first
}

// isDated reports whether the capture time of event is that of its write or its arrival.
func isDated(event *wire.Event) bool {
	return event.Origin == wire.Captured && event.MaxQueueDelay == 0 && event.ConnectionError == wire.NoConnectionError
}

// dropPropagatedFailures removes the sent failures that directly follow received, a failure. Their time is that of another host's timeout.
// A busy process can take longer for that, so a late failure reply that none directly follows also takes the next one of its receiver.
func (t *timeoutSearch) dropPropagatedFailures(received *wire.Event) {
	keptCount := len(t.failures)
	for keptCount > 0 && t.failures[keptCount-1].Time-received.Time < timeoutTolerance {
		keptCount--
	}
	if keptCount == len(t.failures) && keptCount > 0 && received.Call != nil {
		if next := t.failures[keptCount-1]; next.From == received.To && (next.Call == nil || next.Call.Time <= received.Call.Time) &&
			next.Time-received.Time < (received.Time-received.Call.Time)/propagationDivisor {
			keptCount--
		}
	}
	t.failures, t.propagatedCount = t.failures[:keptCount], t.propagatedCount+len(t.failures)-keptCount
}

// isMasked reports whether a usually slower call that starts together with call, which is of site, is overdue at failureTime too. A
// failure then awaits both.
func (t *timeoutSearch) isMasked(site *callSite, call openCall, failureTime int64) bool {
	isConcurrent := func(other openCall) bool {
		return max(other.start-call.start, call.start-other.start) < competingCallDistance && other.end >= failureTime
	}
	return slices.ContainsFunc(t.sites, func(other *callSite) bool {
		return other.call.CalleeDuration > site.call.CalleeDuration && other.isOverdue(failureTime-call.start) &&
			(slices.ContainsFunc(other.overdue, isConcurrent) || slices.ContainsFunc(other.unseen, isConcurrent))
	})
}

// findCallAfter returns the call of c that follows event and is open until end, and reports whether one can.
func (c *callSite) findCallAfter(event *wire.Event, end int64) (openCall, bool) {
	for index := range c.causes {
		if cause := &c.causes[index]; cause.Timeout == 0 && cause.Matches(event) {
			return openCall{event, event.Time + cause.Typical.Nanoseconds(), end}, true
		}
	}
	return openCall{}, false
}

// addEvent adds next if that is a call of c, or the unseen one that can follow it. It returns until when those may be stuck, or 0.
func (c *callSite) addEvent(next openCall) (end int64) {
	if index := slices.IndexFunc(c.stuckRanges, func(stuck timeline.Range) bool { return stuck.Contains(next.Time) }); index >= 0 {
		if unseen, isCaused := c.findCallAfter(next.Event, c.stuckRanges[index].End); isCaused {
			c.unseen, end = append(c.unseen, unseen), unseen.end
		}
	}
	if last := len(c.repetitions) - 1; last >= 0 && len(c.repetitions[last].Fields) == 0 {
		if caused, isCaused := c.findCallAfter(next.Event, 0); isCaused && c.repetitions[last].Time < caused.start+timeoutTolerance {
			c.repetitions = c.repetitions[:last]
		}
	}
	if next.Outbound && next.Type == c.call.Type && next.From == c.handler.Component {
		c.repetitions = append(c.repetitions, next.Event)
		if c.sent = append(c.sent, next.Event); c.isOverdue(next.end - next.start) {
			c.overdue, end = append(c.overdue, next), max(end, next.end)
		}
	}
	return end
}

// addUndelivered adds call to callSite.undelivered if only the tap of its callee shows reply.
func (t *timeoutSearch) addUndelivered(call openCall, reply *wire.Event) {
	for index := 0; index < len(t.sites) && call.Outbound && reply.MayBeUndelivered(); index++ {
		if site := t.sites[index]; call.Type == site.call.Type && call.From == site.handler.Component {
			site.undelivered = append(site.undelivered, openCall{call.Event, call.start, t.visible.End})
		}
	}
}

// addReport adds event to t.reports if it is a sent failure event of a new kind.
func (t *timeoutSearch) addReport(event *wire.Event) {
	if event.Outbound && event.Failure && event.Kind == wire.KindEvent && event.Type >= 0 && event.To != deployment.UnknownComponent &&
		!slices.ContainsFunc(t.reports, func(other *wire.Event) bool { return isSameKind(other, event) }) {
		t.reports = append(t.reports, event)
	}
}

// selectUntil returns those of events, which descend in time, that are not after end.
func selectUntil(events []*wire.Event, end int64) []*wire.Event {
	index, _ := slices.BinarySearchFunc(events, end, func(event *wire.Event, time int64) int { return cmp.Compare(time, event.Time) })
	return events[index:]
}

// listOverdueSamples returns the overdue calls of c. Those of a fanout are one.
func (c *callSite) listOverdueSamples() []openCall {
	return slices.CompactFunc(slices.Clone(c.overdue), func(a, b openCall) bool {
		return a.To != b.To && max(a.start-b.start, b.start-a.start) < timeoutTolerance
	})
}

// findTimeoutOfSentCalls returns the common wait from the overdue calls of site to their repetition or to a failure, or 0.
func (t *timeoutSearch) findTimeoutOfSentCalls(site *callSite) delay.Ticks {
	calls := selectEvenly(site.listOverdueSamples(), maxTimeoutSamples)
	var waits []wait
	for sample, call := range calls {
		for _, reactions := range [...][]*wire.Event{site.repetitions, t.failures} {
			for _, reaction := range selectUntil(reactions, call.end) {
				if !site.isOverdue(reaction.Time - call.start) {
					break
				}
				if mayShareRun(call.Event, reaction) && (reaction.Call == nil || reaction.Call.Time <= call.start) &&
					!(reaction.Failure && t.isMasked(site, call, reaction.Time)) {
					waits = appendWait(waits, wait{reaction.Time - call.start, sample})
				}
			}
		}
	}
	return findCommonWait(waits, 1, func(duration int64) (count int) {
		for _, call := range calls {
			if call.start+duration <= call.end {
				count++
			}
		}
		return count
	})
}

// boundByOpenTriggers returns how long the calls of site have kept received calls of their component open, or 0 if those also fail.
func (t *timeoutSearch) boundByOpenTriggers(site *callSite) delay.Ticks {
	var waits []int64
	failureCount := 0
	for _, trigger := range t.triggers {
		if handler := t.host.FindProgram(trigger.To, trigger.Type); handler != site.handler || !handler.AwaitsOnly(site.call.Type) {
			continue
		}
		isDirect := func(call openCall) bool {
			return call.start >= trigger.start && call.start-trigger.start < competingCallDistance && mayShareRun(trigger.Event, call.Event)
		}
		reply := t.replies.findReply(trigger.Event)
		for _, calls := range [...][]openCall{site.overdue, site.unseen} {
			switch index := slices.IndexFunc(calls, isDirect); {
			case index < 0:
			case reply != nil && reply.Failure && site.isOverdue(trigger.end-trigger.start):
				failureCount++
			case trigger.end >= calls[index].end && (reply == nil || !calls[index].Outbound || trigger.end-calls[index].end < competingCallDistance):
				waits = append(waits, calls[index].end-calls[index].start)
			}
		}
	}
	if failureCount >= minTimeoutSamples {
		return 0
	}
	return findReachedWait(waits, minTimeoutSamples+failureCount)
}

// boundByAnsweredCalls returns how long more calls of site have taken than the host has sent failures, as on a slow link. It counts
// only those that ended before the visible range, since the failure of a later one may be still to come.
func (t *timeoutSearch) boundByAnsweredCalls(site *callSite) delay.Ticks {
	var waits []int64
	for _, call := range site.listOverdueSamples() {
		if call.end < t.visible.Start {
			waits = append(waits, call.end-call.start)
		}
	}
	return findReachedWait(waits, minTimeoutSamples+len(t.failures)+t.propagatedCount)
}
