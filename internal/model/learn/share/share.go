// Package share finds the activations that send no call of their own but wait for that of another
// activation: the followers of a single flight, and the members of a batch.
//
// A profile does not mark them. Their sign is an idle period that ends just after the reply to the other call,
// however long that took. A mutex or a full worker pool also makes an activation wait for another's call, but
// then it sends its own afterwards, and the other's failure does not become its own.
package share

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

const (
	// A wait is a trial if it lasts minWait nanoseconds, and waitRatio times the delay with which the sender of
	// a call continues after it. The trial succeeds if the activation continues within 1/lagRatio of the wait.
	minWait   = 200_000
	waitRatio = 8
	lagRatio  = 4
	// successRate and chanceRate are the shares of successes with and without sharing.
	successRate = 0.85
	chanceRate  = 1.0 / (lagRatio + 1)
	// significantEvidence is the log likelihood ratio from which sharing is not chance.
	significantEvidence = 9.0
	// wakeTolerance is how long before the sender of a call, in nanoseconds, a follower can appear to continue.
	wakeTolerance = 1_000_000
)

// Target identifies the calls of one type to one class.
type Target struct{ Message, Class string }

func getTarget(message *profile.Message) Target { return Target{message.Type, message.To.Class} }

// hypothesis says that activations which are idle after an event wait for a call to a target.
type hypothesis struct {
	target   Target
	keyField string // of the call; it must equal a value that the activation has seen
	// isBatch: they wait for the next call that is sent. Otherwise they wait for one in flight.
	isBatch bool
}

// AddJoins returns triggers, in which each activation that shares a call is replaced by a copy with that call
// among its children, and the key field of each shared target. staticSteps may declare shared calls.
func (x *Index) AddJoins(triggers []*profile.Message, staticSteps []model.Step) ([]*profile.Message, map[Target]string) {
	keyFields := map[Target]string{}
	if len(triggers) == 0 {
		return triggers, keyFields
	}
	declared := map[Target]*model.Sharing{}
	for step := range model.WalkSteps(staticSteps) {
		if step.Sharing != nil {
			declared[Target{step.Message, step.To}] = step.Sharing
		}
	}
	periods := listIdlePeriods(triggers)
	joins := map[*profile.Message][]*profile.Message{}
	for _, target := range x.listTargets(triggers[0].To.Class) {
		for _, position := range slices.SortedFunc(maps.Keys(periods), compareTargets) {
			candidates := periods[position]
			h, found := x.selectHypothesis(target, declared[target], candidates)
			if found {
				keyFields[target] = h.keyField
				x.collectJoins(h, candidates, joins)
			}
		}
	}
	triggers = slices.Clone(triggers)
	for index, trigger := range triggers {
		if added := joins[trigger]; added != nil {
			triggers[index] = new(*trigger)
			triggers[index].Children = slices.Concat(trigger.Children, added)
			slices.SortStableFunc(triggers[index].Children, func(a, b *profile.Message) int { return cmp.Compare(a.SendTime, b.SendTime) })
		}
	}
	return triggers, keyFields
}

func compareTargets(a, b Target) int {
	return cmp.Or(cmp.Compare(a.Message, b.Message), cmp.Compare(a.Class, b.Class))
}

// idlePeriod is a time in which an activation has no open call. It ends with a send.
type idlePeriod struct {
	trigger *profile.Message
	start   int64
	next    *profile.Message
}

// listIdlePeriods groups the idle periods by the last message before them; the zero Target is the trigger.
func listIdlePeriods(triggers []*profile.Message) map[Target][]idlePeriod {
	periods := map[Target][]idlePeriod{}
	for _, trigger := range triggers {
		start, position := trigger.ReceiveTime, Target{}
		for _, message := range trigger.Children {
			if message.SendTime > start {
				periods[position] = append(periods[position], idlePeriod{trigger, start, message})
			}
			start, position = max(start, message.SendTime, message.FindEndTime()), getTarget(message)
			if message.Kind == wire.KindCall && message.FindEndTime() == 0 {
				break
			}
		}
	}
	return periods
}

func (p idlePeriod) sendsTo(target Target) bool {
	return slices.ContainsFunc(p.trigger.Children, func(message *profile.Message) bool { return getTarget(message) == target })
}

// selectHypothesis returns the best supported way in which periods wait for calls to target. A declaration
// fixes the key field, and needs only a balance of evidence.
func (x *Index) selectHypothesis(target Target, declared *model.Sharing, periods []idlePeriod) (best hypothesis, found bool) {
	keyFields, bestEvidence := append([]string{""}, x.targets[target].fields...), significantEvidence
	if declared != nil {
		keyFields, bestEvidence = []string{declared.KeyField}, 0
	}
	for _, keyField := range keyFields {
		for _, isBatch := range []bool{false, true} {
			h := hypothesis{target, keyField, isBatch}
			if declared == nil && !isBatch && keyField == "" && len(keyFields) > 1 {
				continue // calls with different arguments are not one flight
			}
			if evidence := x.weighHypothesis(h, periods, declared != nil); evidence > bestEvidence {
				best, bestEvidence, found = h, evidence, true
			}
		}
	}
	return best, found
}

// weighHypothesis returns the log likelihood ratio of h against independent timing, or 0 if h is refuted.
func (x *Index) weighHypothesis(h hypothesis, periods []idlePeriod, isDeclared bool) (evidence float64) {
	requiredWait := max(minWait, waitRatio*x.targets[h.target].typicalLag)
	failureBalance := 0 // the failed calls whose follower failed too, less the others
	for _, period := range periods {
		call := x.findCandidate(h, period)
		if call == nil || call.FindEndTime()-period.start < requiredWait {
			continue
		}
		wait, lag := call.FindEndTime()-period.start, period.next.SendTime-call.FindEndTime()
		switch {
		case period.sendsTo(h.target) && (h.isBatch || getTarget(period.next) != h.target):
		case period.sendsTo(h.target) || lag < -minWait/lagRatio || lag*lagRatio > wait:
			evidence += math.Log((1 - successRate) / (1 - chanceRate))
		default:
			evidence += math.Log(successRate / chanceRate)
			failureBalance += compareOutcomes(call, period.trigger)
		}
		if evidence < -4*significantEvidence {
			return 0
		}
	}
	hasLeader := h.isBatch || slices.ContainsFunc(periods, func(period idlePeriod) bool { return getTarget(period.next) == h.target })
	if !isDeclared && (failureBalance < -1 || !hasLeader && failureBalance < 2) {
		return 0
	}
	return evidence
}

// compareOutcomes returns 1 if call failed and so did the activation of trigger, -1 if only call failed, else 0.
func compareOutcomes(call, trigger *profile.Message) int {
	switch {
	case !call.IsAnswered() || !call.Reply.Failure || trigger.Reply == nil:
		return 0
	case trigger.Reply.Failure:
		return 1
	}
	return -1
}

// collectJoins adds to joins, by trigger, the calls for which each of periods waits under h.
func (x *Index) collectJoins(h hypothesis, periods []idlePeriod, joins map[*profile.Message][]*profile.Message) {
	for _, period := range periods {
		call := x.findCandidate(h, period)
		if call == nil || period.sendsTo(h.target) || !hasEnded(call, period.next.SendTime) {
			continue
		}
		for index, attempt := range listAttempts(h, call, period.next.SendTime) {
			join := *attempt
			join.Shared, join.Parent, join.Trace, join.SendTime = attempt, period.trigger, period.trigger.Trace, period.start
			if index > 0 {
				join.SendTime = max(period.start, attempt.SendTime)
			}
			joins[period.trigger] = append(joins[period.trigger], &join)
		}
	}
}

// hasEnded reports whether the sender of call stopped waiting for it by about the given time.
func hasEnded(call *profile.Message, time int64) bool {
	if end := call.FindEndTime(); end != 0 && end <= time+minWait/lagRatio {
		return true
	}
	return slices.ContainsFunc(call.Parent.Children, func(message *profile.Message) bool {
		return message.SendTime > call.SendTime+wakeTolerance && message.SendTime < time+wakeTolerance
	}) && (!call.IsAnswered() || call.Reply.ReceiveTime > time+wakeTolerance)
}

// listAttempts returns call, for a single flight with the retries around it that were sent before end.
func listAttempts(h hypothesis, call *profile.Message, end int64) []*profile.Message {
	if h.isBatch {
		return []*profile.Message{call}
	}
	key, _ := call.FindField(h.keyField)
	return slices.DeleteFunc(slices.Clone(call.Parent.Children), func(other *profile.Message) bool {
		otherKey, _ := other.FindField(h.keyField)
		return getTarget(other) != h.target || otherKey != key || other.SendTime >= end
	})
}
