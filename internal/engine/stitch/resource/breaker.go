package resource

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// The failures that opened a breaker are searched for over a multiple of the longest profiled age.
	breakerAgeFactor = 8
	minBreakerAge    = int64(5 * time.Second)
	maxBreakerAge    = int64(2 * time.Minute)
	// maxOpenerCount limits the failures that are listed for one conflict.
	maxOpenerCount = 3
	// tripProbability is the probability that the breaker opened at the failure that findOpeners takes as the last.
	tripProbability = 0.98
	// otherOpenerProbability is the probability of an earlier failure among the openers, relative to the last one.
	otherOpenerProbability = 0.8
	// contradictedFactor applies if a call appears to have passed the breaker after its last failure.
	contradictedFactor = 0.3
	// omittedCallProbability is the probability that a failure reply of a guarded handler propagates the failure of a
	// hidden call which its run lacks.
	omittedCallProbability = 0.85
	// minAdmissionConfidence is the confidence from which a successful call shows that the breaker was closed.
	minAdmissionConfidence = 0.9
)

// attempt is a call that the breaker admitted. If the run lacks that hidden call, step is the failure reply of its handler.
type attempt struct {
	run               *infer.Run
	step              int
	sendTime, endTime int64
	hasFailed         bool
	confidence        float64
}

// breakerSearch finds the attempts before one conflict.
type breakerSearch struct {
	*Conflict
	guardedSteps   map[string]*model.Step // by rule
	handlers       []string               // the triggers of the rules with guardedSteps
	longestTimeout int64
	mayBeHidden    bool
}

// findOpeners returns the failed calls that opened the breaker, the last first. A breaker admits no call while it is
// open, so it opened after the last call that it admitted, and the first failure after that call is among its openers.
func (c *Conflict) findOpeners(history History) ([]Reason, error) {
	search := c.newBreakerSearch()
	failures, lastAdmission, err := search.listFailures(history)
	if err != nil || len(failures) == 0 {
		return nil, err
	}
	slices.SortStableFunc(failures, func(a, b attempt) int { return cmp.Compare(b.endTime, a.endTime) })
	isContradicted := failures[0].endTime < lastAdmission
	if c.Resource.Presumed && (isContradicted || len(failures) < c.Resource.Threshold) {
		return nil, nil
	}
	for len(failures) > 1 && failures[1].endTime >= lastAdmission {
		failures = failures[1:]
	}
	probability := tripProbability * c.estimateReliability()
	if isContradicted {
		probability *= contradictedFactor
	}
	var reasons []Reason
	for _, failure := range failures[:min(len(failures), c.Resource.Threshold, maxOpenerCount)] {
		reasons = append(reasons, Reason{failure.run, failure.step, probability * failure.confidence})
		probability *= otherOpenerProbability
	}
	return reasons, nil
}

// listFailures returns the failed attempts before the conflict, and the send time of the last attempt that found the
// breaker closed.
func (s *breakerSearch) listFailures(history History) (failures []attempt, lastAdmission int64, err error) {
	now := s.findInstant()
	// A run is found by its trigger, which precedes a hidden call by about as much as it did the conflict.
	margin := s.longestTimeout + 2*(now.estimate-s.run.Steps[0].ReceiveTime)
	earliestStart := now.earliest - min(max(breakerAgeFactor*s.Resource.Age.Percentile(100), minBreakerAge), maxBreakerAge)
	start := earliestStart
	var lastOpenAdmission, lastFailureEnd int64
	err = scanRuns(history, &start, now.latest+1, Filter{Accept: s.newCallFilter()}, func(run *infer.Run) {
		for index := range run.Steps {
			switch found, isAttempt := s.findAttempt(run, index); {
			case !isAttempt || found.sendTime > now.estimate:
			case found.endTime > now.latest:
				lastOpenAdmission = max(lastOpenAdmission, found.sendTime)
			case found.hasFailed:
				failures, lastFailureEnd = append(failures, found), max(lastFailureEnd, found.endTime)
				fallthrough
			default:
				lastAdmission = max(lastAdmission, found.sendTime)
			}
		}
		switch {
		case len(failures) >= s.Resource.Threshold:
			start = max(start, failures[s.Resource.Threshold-1].sendTime-margin)
		case len(failures) > 0:
			start = earliestStart
		case s.Resource.Presumed:
			start = max(start, lastAdmission-margin)
		}
	})
	// A call that follows the last failure and is still open is the trial of a half-open breaker, which refuses others.
	if lastOpenAdmission <= lastFailureEnd {
		lastAdmission = max(lastAdmission, lastOpenAdmission)
	}
	return failures, lastAdmission, err
}

// newBreakerSearch finds the call steps that the breaker guards: those of the handlers in which it refuses. Where it
// has refused, it guards only the steps that the refusal skipped.
func (c *Conflict) newBreakerSearch() *breakerSearch {
	search := &breakerSearch{Conflict: c, guardedSteps: map[string]*model.Step{}}
	for _, pattern := range c.Resource.Failures {
		for _, sender := range c.catalog.handoffs[pattern.Message] {
			if sender.rule.Class != c.Resource.Class || !c.isGuarded(sender) {
				continue
			}
			search.guardedSteps[sender.step.Name], search.handlers = sender.step, append(search.handlers, sender.rule.Trigger)
			search.longestTimeout = max(search.longestTimeout, sender.step.Timeout)
			search.mayBeHidden = search.mayBeHidden || c.catalog.isLocalClass(c.host, c.run, sender.step.To)
		}
	}
	return search
}

func (c *Conflict) isGuarded(call handoff) bool {
	if call.rule.Trigger == c.catalog.getTypeName(&c.run.Steps[c.request]) {
		return !c.isBeforeRefusal(call)
	}
	return slices.ContainsFunc(c.catalog.model.Resources, func(other model.Resource) bool {
		return other.Class == c.Resource.Class && slices.Contains(other.Failures, c.findFailurePattern(call.step.Message)) &&
			slices.ContainsFunc(other.Conflicts, func(conflict model.ResourceUse) bool { return conflict.Message == call.rule.Trigger })
	})
}

func (c *Conflict) findFailurePattern(message string) model.ResourceUse {
	return c.Resource.Failures[slices.IndexFunc(c.Resource.Failures, func(pattern model.ResourceUse) bool { return pattern.Message == message })]
}

// isBeforeRefusal reports whether the refused activation made call, or its rule has a later one of that type after
// the refusal.
func (c *Conflict) isBeforeRefusal(call handoff) bool {
	if slices.ContainsFunc(c.run.Steps, func(step infer.Step) bool {
		return step.Parent == c.request && step.Kind == wire.KindCall && step.Rule == call.step.Name && step.Confidence >= minAdmissionConfidence
	}) {
		return true
	}
	hasPassedCall, hasPassedRefusal := false, false
	for step := range model.WalkSteps(call.rule.Steps) {
		switch {
		case step == call.step:
			hasPassedCall = !hasPassedRefusal
		case step.Name == c.run.Steps[c.reply].Rule:
			hasPassedRefusal = true
		case hasPassedCall && hasPassedRefusal && step.Message == call.step.Message:
			return true
		}
	}
	return false
}

// newCallFilter accepts the guarded calls of the component, and the triggers of hidden ones.
func (s *breakerSearch) newCallFilter() func(*wire.Event) bool {
	var messages []string
	for _, pattern := range s.Resource.Failures {
		messages = append(messages, pattern.Message)
	}
	leadsToHiddenCall := s.catalog.newTriggerFilter(s.host, s.run, messages...)
	return func(event *wire.Event) bool {
		if !event.Outbound {
			return leadsToHiddenCall(event)
		}
		return event.Kind == wire.KindCall && (event.From == s.component || event.From == deployment.UnknownComponent) &&
			(event.Type < 0 || slices.Contains(messages, s.catalog.model.Types[event.Type].Name))
	}
}

// findAttempt returns the attempt that the step at index of run shows.
func (s *breakerSearch) findAttempt(run *infer.Run, index int) (found attempt, isAttempt bool) {
	step := &run.Steps[index]
	if step.From != s.component {
		return found, false
	}
	if step.Kind == wire.KindReply {
		return attempt{run, index, step.SendTime, step.SendTime, true, omittedCallProbability}, s.omitsFailedCall(run, index)
	}
	guarded := s.guardedSteps[step.Rule]
	call := newUse(run, index)
	if guarded == nil || !s.hasKey(call) || step.Event == nil && s.isRefused(newUse(run, step.Parent)) {
		return found, false
	}
	found = attempt{run, index, step.SendTime, call.findEndTime(guarded.Timeout), s.catalog.matchesAny(s.Resource.Failures, call), call.getConfidence()}
	return found, found.hasFailed || step.Event != nil || step.Confidence >= minAdmissionConfidence
}

// isRefused reports whether activation ends in a conflict, whose reason code excludes any call.
func (s *breakerSearch) isRefused(activation use) bool {
	return slices.ContainsFunc(s.Resource.Conflicts, func(pattern model.ResourceUse) bool {
		return pattern.ReplyField != "" && s.catalog.matchesAny([]model.ResourceUse{pattern}, activation) &&
			s.catalog.getField(&activation.run.Steps[activation.reply], pattern.ReplyField).Present
	})
}

// omitsFailedCall reports whether the step at index of run is a failure reply of a guarded handler that is no conflict,
// and that neither a guarded call nor a packet explains. A hidden call that fails at once leaves no other evidence.
func (s *breakerSearch) omitsFailedCall(run *infer.Run, index int) bool {
	reply := &run.Steps[index]
	if !s.mayBeHidden || !reply.Failure || reply.Parent == infer.NoStep || reply.Cause != infer.NoStep && reply.CauseConfidence >= minAdmissionConfidence {
		return false
	}
	activation := use{run, reply.Parent, index}
	hasGuardedCall := slices.ContainsFunc(run.Steps, func(step infer.Step) bool {
		return step.Parent == reply.Parent && step.Kind == wire.KindCall && s.guardedSteps[step.Rule] != nil
	})
	return !hasGuardedCall && slices.Contains(s.handlers, s.catalog.getTypeName(&run.Steps[reply.Parent])) &&
		!s.catalog.matchesAny(s.Resource.Conflicts, activation) && s.hasKey(activation)
}

// findEndTime returns when the caller learned the outcome of the call.
func (u use) findEndTime(timeout int64) int64 {
	call := &u.run.Steps[u.request]
	if call.TimedOut || u.reply == infer.NoStep && !call.Aborted {
		return call.SendTime + timeout
	}
	return u.run.Steps[max(u.request, u.reply)].ReceiveTime
}
