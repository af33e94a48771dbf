package resource

import (
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// newBreakerSearch finds the call steps that the breaker guards: those of the handlers in which it refuses. Where it
// has refused, it guards only the steps that the refusal skipped.
func (c *Conflict) newBreakerSearch() *breakerSearch {
	search := &breakerSearch{Conflict: c, guardedSteps: map[string]*model.Step{}}
	for _, pattern := range c.Resource.Failures {
		for _, sender := range c.catalog.handoffs[pattern.Message] {
			if sender.rule.Class != c.Resource.Class || !c.isGuarded(sender) {
				continue
			}
			search.guardedSteps[sender.step.Name] = sender.step
			search.handlers = append(search.handlers, sender.rule.Trigger)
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
	return c.Resource.Failures[slices.IndexFunc(c.Resource.Failures, func(pattern model.ResourceUse) bool {
		return pattern.Message == message
	})]
}

// isBeforeRefusal reports whether the refused activation made call, or its rule has a later one of that type after
// the refusal.
func (c *Conflict) isBeforeRefusal(call handoff) bool {
	if slices.ContainsFunc(c.run.Steps, func(step infer.Step) bool {
		return step.Parent == c.request && step.Kind == wire.KindCall && step.Rule == call.step.Name &&
			step.Confidence >= minAdmissionConfidence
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

// listAttempts returns the attempts that run shows, or else a presumed one.
func (s *breakerSearch) listAttempts(run *infer.Run) (attempts []attempt) {
	for index := range run.Steps {
		step := &run.Steps[index]
		if step.From != s.component {
			continue
		}
		if s.omitsFailedCall(run, index) {
			attempts = append(attempts, attempt{
				run:        run,
				step:       index,
				sendTime:   step.SendTime,
				endTime:    step.SendTime,
				hasFailed:  true,
				isPresumed: true,
				confidence: omittedCallProbability,
			})
		}
		found, isAttempt := s.convertCall(run, index)
		position := slices.IndexFunc(attempts, func(other attempt) bool {
			sibling := &run.Steps[other.step]
			return sibling.Rule == step.Rule && sibling.Parent == step.Parent && sibling.To != step.To
		})
		switch {
		case !isAttempt:
		case position < 0 || !s.guardedSteps[step.Rule].FanoutAll:
			attempts = append(attempts, found)
		default:
			attempts[position] = joinAttempts(attempts[position], found)
		}
	}
	if slices.ContainsFunc(attempts, func(found attempt) bool { return found.hasFailed }) || s.hasRefusal(run) {
		return attempts
	}
	if index := slices.IndexFunc(run.Steps, s.mayOriginateInGuardedCall); index >= 0 {
		sendTime := run.Steps[index].SendTime
		attempts = append(attempts, attempt{
			run:        run,
			step:       index,
			sendTime:   sendTime,
			endTime:    sendTime,
			hasFailed:  true,
			isPresumed: true,
			confidence: alternativeCallProbability,
		})
	}
	return attempts
}

// joinAttempts returns the attempt of two calls of one fanout. It ends with the last, and fails with any.
func joinAttempts(a, b attempt) attempt {
	joined := a
	if b.hasFailed && !a.hasFailed {
		joined = b
	}
	joined.sendTime, joined.endTime = min(a.sendTime, b.sendTime), max(a.endTime, b.endTime)
	return joined
}

// convertCall returns the attempt of the step at index of run, if that is a guarded call.
func (s *breakerSearch) convertCall(run *infer.Run, index int) (found attempt, isAttempt bool) {
	step := &run.Steps[index]
	guarded := s.guardedSteps[step.Rule]
	if guarded == nil || step.Kind != wire.KindCall {
		return found, false
	}
	call := newUse(run, index)
	if !s.hasKey(call) || step.Event == nil && s.isRefused(newUse(run, step.Parent)) {
		return found, false
	}
	found = attempt{
		run: run, step: index, sendTime: step.SendTime, endTime: call.findEndTime(guarded.Timeout),
		hasFailed: s.catalog.matchesAny(s.Resource.Failures, call), confidence: call.getConfidence(),
	}
	return found, found.hasFailed || step.Event != nil || step.Confidence >= minAdmissionConfidence
}

// hasRefusal reports whether the breaker refused a request of run.
func (s *breakerSearch) hasRefusal(run *infer.Run) bool {
	for index, step := range run.Steps {
		if step.Kind == wire.KindCall && step.To == s.component && s.isRefused(newUse(run, index)) {
			return true
		}
	}
	return false
}

// mayOriginateInGuardedCall reports whether the solver has a hidden guarded call among the other origins of step.
func (s *breakerSearch) mayOriginateInGuardedCall(step infer.Step) bool {
	return slices.ContainsFunc(step.AlternativeOrigins, func(alternative infer.Origin) bool {
		return alternative.Event == nil && alternative.From == s.component && s.guardedSteps[alternative.Rule] != nil &&
			alternative.Probability >= minAlternativeProbability
	})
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
	if !s.mayBeHidden || reply.Kind != wire.KindReply || !reply.Failure || reply.Parent == infer.NoStep ||
		reply.Cause != infer.NoStep && reply.CauseConfidence >= minAdmissionConfidence {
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
