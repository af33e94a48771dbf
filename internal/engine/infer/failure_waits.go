package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// The failures of one type and sender follow one of the calls that they await by a constant wait. That wait joins a failure event to its run.
// Of nested calls, the one with the timeout is that from whose start the wait varies least.

const (
	// maxFailureSamples bounds the failures of one kind whose waits are compared.
	maxFailureSamples = 32
	// maxFailureModes is the number of calls whose timeouts can share one kind of failure.
	maxFailureModes = 2
	// maxDelayToSpread is the greatest ratio of the median of some hidden steps to their interquartile range.
	maxDelayToSpread = 6
	// enclosingTimeoutScore is the log odds that a hidden call times out before a stuck call under it does.
	enclosingTimeoutScore = -3 * logspace.Bit
)

// waitFit is the common wait from the calls of site to some failures.
type waitFit struct {
	site    *callSite
	timeout delay.Ticks
	// score is the log likelihood of the waits, relative to unrelated times.
	score logspace.Score
	// unmatched holds the failures that no call precedes by timeout.
	unmatched   []*wire.Event
	isEnclosing bool // the site is a hidden call around a stuck one
}

// listFailureKinds groups the latest failures by type and sender. Those of a fanout are one.
func (t *timeoutSearch) listFailureKinds() (kinds [][]*wire.Event) {
	for _, failure := range t.failures {
		index := slices.IndexFunc(kinds, func(kind []*wire.Event) bool { return isSameKind(kind[0], failure) })
		if index < 0 {
			kinds = append(kinds, []*wire.Event{failure})
		} else if last := kinds[index][len(kinds[index])-1]; len(kinds[index]) < maxFailureSamples &&
			(last.To == failure.To || failure.Kind == wire.KindReply || last.Time-failure.Time >= timeoutTolerance) {
			kinds[index] = append(kinds[index], failure)
		}
	}
	return kinds
}

func isSameKind(a, b *wire.Event) bool { return a.Type == b.Type && a.From == b.From }

// attributeFailures sets callSite.timeout where the failures show it, and the Reports of found.
func (t *timeoutSearch) attributeFailures(found *program.Disturbance) {
	kinds := t.listFailureKinds()
	for _, failures := range kinds {
		if failures[0].Kind == wire.KindReply {
			t.fitFailures(failures, t.host.ListFailureSenders(failures[0]))
		}
	}
	slices.SortFunc(t.reports, func(a, b *wire.Event) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Type, b.Type)) })
	for _, report := range t.reports {
		var failures []*wire.Event
		if index := slices.IndexFunc(kinds, func(kind []*wire.Event) bool { return isSameKind(kind[0], report) }); index >= 0 {
			failures = kinds[index]
		}
		for _, sender := range t.selectReporters(report, failures) {
			if sender.Mined {
				found.Reports = append(found.Reports, program.Report{Peer: program.Peer{From: report.From, To: report.To}, Trigger: sender.Trigger, Type: report.Type})
			}
		}
	}
}

// selectReporters fits failures, which are events like report, and returns the handlers that can have sent them. A handler of a call
// usually reports by its reply, so it counts only for what the others leave, and only if its waits fit or there is no other.
func (t *timeoutSearch) selectReporters(report *wire.Event, failures []*wire.Event) []*program.Program {
	var servers, others []*program.Program
	for _, sender := range t.host.ListFailureSenders(report) {
		if !awaitsStuckCall(sender, t.sites) {
			continue
		} else if sender.Kind == wire.KindCall {
			servers = append(servers, sender)
		} else {
			others = append(others, sender)
		}
	}
	fitted, unmatched := t.fitFailures(failures, others)
	fittedByServers, unmatched := t.fitFailures(unmatched, servers)
	fitted, isExplained := append(fitted, fittedByServers...), 4*len(unmatched) < len(failures)
	return slices.DeleteFunc(slices.Concat(others, servers), func(sender *program.Program) bool {
		return !awaitsStuckCall(sender, fitted) && (isExplained || len(others) > 0 && sender.Kind == wire.KindCall)
	})
}

func awaitsStuckCall(handler *program.Program, sites []*callSite) bool {
	return slices.ContainsFunc(sites, func(site *callSite) bool { return site.isStuck() && handler.Awaits(site.handler) })
}

func (c *callSite) isStuck() bool {
	return len(c.overdue)+len(c.undelivered)+len(c.stuckRanges) > 0 || c.timeout > 0
}

// fitFailures sets the timeouts under senders that failures of one kind show. It returns their sites, and the failures that those do not explain.
func (t *timeoutSearch) fitFailures(failures []*wire.Event, senders []*program.Program) (fitted []*callSite, unmatched []*wire.Event) {
	awaited := slices.DeleteFunc(slices.Clone(t.sites), func(site *callSite) bool {
		return !slices.ContainsFunc(senders, func(sender *program.Program) bool { return sender.Awaits(site.handler) }) ||
			!site.call.IsMined && len(failures) > 0 && failures[0].Kind == wire.KindReply
	})
	for len(failures) >= minTimeoutSamples {
		fits := t.fitSites(awaited, failures)
		if len(fits) == 0 {
			break
		}
		best := selectFit(fits)
		for _, inner := range awaited {
			if best.site.encloses(inner) && inner.timeout <= best.timeout && 2*inner.timeout > best.timeout {
				inner.timeout = 0 // the same failures have suggested it
			}
		}
		if best.site.timeout == 0 {
			best.site.timeout = best.timeout
		}
		fitted, failures = append(fitted, best.site), best.unmatched
		awaited = slices.DeleteFunc(awaited, func(site *callSite) bool { return site == best.site })
	}
	return fitted, failures
}

// selectFit returns the best of fits. A failure awaits all of several concurrent calls, so its wait is that of one whose captured calls
// have shown it, or else of the usually slowest one.
func selectFit(fits []waitFit) waitFit {
	first := slices.MaxFunc(fits, func(a, b waitFit) int { return cmp.Compare(a.score, b.score) })
	isShown := func(fit *waitFit) bool { return fit.site.timeout > 0 && isNear(fit.site.timeout, fit.timeout, 0) }
	best := first
	for _, other := range fits {
		isConcurrent := isNear(other.timeout, first.timeout, 0) && !other.site.encloses(first.site) && !first.site.encloses(other.site)
		if isConcurrent && 3*other.score > 2*first.score && !isShown(&best) &&
			(isShown(&other) || !other.isEnclosing && other.site.call.CalleeDuration > best.site.call.CalleeDuration) {
			best = other
		}
	}
	return best
}

// isNear reports whether two waits differ by less than slack beyond the error of a timer.
func isNear(a, b, slack delay.Ticks) bool {
	return max(a-b, b-a) < slack+delay.FromNanoseconds(2*timeoutTolerance)
}

// fitSites returns the fits of those of sites that are stuck, and of the hidden calls around them.
func (t *timeoutSearch) fitSites(sites []*callSite, failures []*wire.Event) (fits []waitFit) {
	for _, site := range sites {
		calls := slices.Concat(site.overdue, site.unseen, site.undelivered)
		isEnclosing := slices.ContainsFunc(sites, func(inner *callSite) bool { return inner.isStuck() && site.encloses(inner) })
		if isEnclosing {
			calls = append(t.listHiddenCalls(site), site.overdue...)
		}
		if fit := t.fitWait(site, calls, failures); fit.timeout > 0 {
			if fit.isEnclosing = isEnclosing; isEnclosing && len(site.stuckRanges) == 0 {
				fit.score += enclosingTimeoutScore
			}
			fits = append(fits, fit)
		}
	}
	return fits
}

// encloses reports whether a call of inner can take place within a hidden call of c, whose rule is mined.
func (c *callSite) encloses(inner *callSite) bool {
	return c != inner && c.call.IsMined &&
		slices.ContainsFunc(c.handler.Targets[c.call.Index].Hidden, func(callee *program.Program) bool { return callee.Awaits(inner.handler) })
}

// listHiddenCalls returns the calls of site that the scanned events can have caused.
func (t *timeoutSearch) listHiddenCalls(site *callSite) (calls []openCall) {
	for _, events := range t.scanned {
		for index := range slices.Backward(events) {
			if call, isCaused := site.findCallAfter(&events[index], t.visible.End); isCaused && isDated(call.Event) {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// mayPrecede reports whether event can be in the run of failure. A reply names the only trigger that is.
func mayPrecede(event, failure *wire.Event) bool {
	if failure.Call != nil && !event.Outbound && event.Kind != wire.KindReply {
		return *failure.Call == event.Ref()
	}
	return failure.Call == nil || failure.Call.Time <= event.Time
}

// fitWait returns the common wait from calls, which are of site, to failures. Its timeout is 0 if there is none, or if the model states it.
func (t *timeoutSearch) fitWait(site *callSite, calls []openCall, failures []*wire.Event) (fit waitFit) {
	var waits []wait
	for sample, failure := range failures {
		for _, call := range calls {
			if failure.Time <= call.end+maxReadDelay && mayPrecede(call.Event, failure) && site.isOverdue(failure.Time-call.start) {
				waits = appendWait(waits, wait{failure.Time - call.start, sample})
			}
		}
	}
	timeout := findCommonWait(waits, maxFailureModes, func(int64) int { return len(failures) })
	isStated := func(cause program.Cause) bool {
		return cause.Timeout > 0 && isNear(cause.Timeout, timeout, cause.Typical)
	}
	if timeout == 0 || slices.ContainsFunc(t.host.ListCauses(failures[0]), isStated) {
		return waitFit{}
	}
	// errors holds the difference between the timeout and the nearest wait of each matched failure, and hiddenDelays the time from
	// the packet to the start of that call.
	var errors, hiddenDelays []int64
	starts := map[int64]bool{}
	for _, failure := range failures {
		nearest, hiddenDelay := 2*timeoutTolerance, int64(0)
		for _, call := range calls {
			if difference := failure.Time - call.start - reactionDelay - timeout.Nanoseconds(); max(difference, -difference) < max(nearest, -nearest) {
				nearest, hiddenDelay = difference, call.start-call.Time
			}
		}
		if nearest == 2*timeoutTolerance {
			fit.unmatched = append(fit.unmatched, failure)
		} else {
			errors, hiddenDelays, starts[failure.Time-nearest] = append(errors, nearest), append(hiddenDelays, hiddenDelay), true
		}
	}
	count := len(errors)
	if len(starts) < max(minTimeoutSamples, count/2) { // a burst of failures follows any call by one wait
		return waitFit{}
	}
	slices.Sort(hiddenDelays)
	// A wait that varies far less than the hidden steps before the call has not started with that call.
	spread := max(estimateSpread(errors), hiddenDelays[count/2]/maxDelayToSpread) + reactionDelay/4
	fit.site, fit.timeout, fit.score = site, timeout, logspace.Score(count)*logspace.Log(float64(maxNeighborRadius)/float64(spread))
	return fit
}

// estimateSpread returns about the interquartile range of at least two values, from the median of their pairwise distances. The quartiles
// themselves need over twice the samples for the same error.
func estimateSpread(values []int64) int64 {
	var distances []int64
	for index, value := range values {
		for _, other := range values[:index] {
			distances = append(distances, max(value-other, other-value))
		}
	}
	slices.Sort(distances)
	return distances[len(distances)/2] * 7 / 5
}
