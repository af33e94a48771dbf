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
	otherOpenerProbability = 0.7
)

// failedCall is a call that counts against a breaker.
type failedCall struct {
	use
	endTime int64
}

// findOpeners returns the failed calls that opened the breaker, the last first. A breaker admits no call while it is
// open, so it opened after the last call that it admitted, and the first failure after that call is among its openers.
func (c *Conflict) findOpeners(history History) ([]Reason, error) {
	var failures []failedCall
	var lastAdmission int64
	now := c.findInstant()
	start := now.earliest - min(max(breakerAgeFactor*c.Resource.Age.Percentile(100), minBreakerAge), maxBreakerAge)
	timeouts, longestTimeout := c.listTimeouts()
	openerCount := min(c.Resource.Threshold, maxOpenerCount)
	err := scanRuns(history, &start, now.latest+1, c.newCallFilter(), func(run *infer.Run) {
		for index := range run.Steps {
			step := &run.Steps[index]
			if !c.isGuarded(step) || step.SendTime > now.estimate {
				continue
			}
			lastAdmission = max(lastAdmission, step.SendTime)
			call := newUse(run, index)
			failure := failedCall{call, call.findEndTime(timeouts[step.Rule])}
			if failure.endTime <= now.latest && c.catalog.matchesAny(c.Resource.Failures, call) && c.hasKey(call) {
				failures = append(failures, failure)
				if len(failures) >= c.Resource.Threshold {
					start = max(start, step.SendTime-longestTimeout)
				}
			}
		}
	})
	if err != nil || len(failures) == 0 {
		return nil, err
	}
	slices.SortStableFunc(failures, func(a, b failedCall) int { return cmp.Compare(b.endTime, a.endTime) })
	for len(failures) > 1 && failures[1].endTime >= lastAdmission {
		failures = failures[1:]
	}
	var reasons []Reason
	probability := tripProbability * c.estimateReliability()
	for _, failure := range failures[:min(len(failures), openerCount)] {
		reasons = append(reasons, Reason{failure.run, failure.request, probability * failure.getConfidence()})
		probability *= otherOpenerProbability
	}
	return reasons, nil
}

// isGuarded reports whether step is a call that passes through the breaker.
func (c *Conflict) isGuarded(step *infer.Step) bool {
	return step.From == c.component && step.Kind == wire.KindCall &&
		slices.ContainsFunc(c.Resource.Failures, func(pattern model.ResourceUse) bool { return pattern.Message == c.catalog.getTypeName(step) })
}

// newCallFilter accepts the calls of the component, and every trigger if it has a peer whose calls are hidden.
func (c *Conflict) newCallFilter() func(*wire.Event) bool {
	site := c.catalog.model.Deployment
	hasLocalPeer := slices.ContainsFunc(site.ListHostComponents(site.GetComponentHost(c.component)), func(other deployment.ComponentIndex) bool {
		return other != c.component && site.HasPeer(c.component, other)
	})
	return func(event *wire.Event) bool {
		if event.Outbound {
			return event.Kind == wire.KindCall && (event.From == c.component || event.From == deployment.UnknownComponent)
		}
		return hasLocalPeer && event.Kind != wire.KindReply
	}
}

// listTimeouts returns the timeout of each call of the resource's class, by rule, and the longest.
func (c *Conflict) listTimeouts() (timeouts map[string]int64, longest int64) {
	timeouts = map[string]int64{}
	for index := range c.catalog.model.Rules {
		if rule := &c.catalog.model.Rules[index]; rule.Class == c.Resource.Class {
			for step := range model.WalkSteps(rule.Steps) {
				timeouts[step.Name], longest = step.Timeout, max(longest, step.Timeout)
			}
		}
	}
	return timeouts, longest
}

// findEndTime returns when the caller learned the outcome of the call.
func (u use) findEndTime(timeout int64) int64 {
	call := &u.run.Steps[u.request]
	if call.TimedOut || u.reply == infer.NoStep && !call.Aborted {
		return call.SendTime + timeout
	}
	return u.run.Steps[max(u.request, u.reply)].ReceiveTime
}
