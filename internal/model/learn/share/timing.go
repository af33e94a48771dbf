package share

import (
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

const (
	// significantDeviation is the number of standard deviations above chance from which followers exist.
	significantDeviation = 4.0
	// minExcess is the least share of the trials that follow a call, beyond those that do so by chance. A handler
	// that never sends the call itself needs minLeaderlessExcess.
	minExcess           = 0.25
	minLeaderlessExcess = 0.7
	// permutationCount is the number of other trials whose durations estimate the chance of a trial.
	permutationCount = 8
	// maxTrials bounds the work for one hypothesis.
	maxTrials = 2000
)

// hypothesis says that idle activations wait for a call to a target.
type hypothesis struct {
	target   target
	keyField string // of the call; it must equal a value that the activation has seen
	// isBatch: they wait for the next call that is sent. Otherwise they wait for one in flight.
	isBatch bool
}

// trial is an idle period with the calls for which it can wait.
type trial struct {
	idlePeriod
	calls []*profile.Message
}

// findFollowedCall returns the latest call that ends at most maxLag before the period would end if it had the
// given duration, or nil.
func (t trial) findFollowedCall(duration, maxLag int64) (followed *profile.Message) {
	for _, call := range t.calls {
		lag := t.start + duration - call.FindEndTime()
		if lag >= -orderTolerance && lag <= maxLag && (followed == nil || call.FindEndTime() > followed.FindEndTime()) {
			followed = call
		}
	}
	return followed
}

// dependence compares the trials that follow a call with those that would if their durations were exchanged.
type dependence struct{ deviation, excess float64 }

func measureDependence(trials []trial, maxLag int64) dependence {
	var observed, expected float64
	for index, current := range trials {
		if current.findFollowedCall(current.getDuration(), maxLag) != nil {
			observed++
		}
		for offset := 1; offset <= permutationCount; offset++ {
			other := trials[(index+1+offset*(len(trials)-1)/(permutationCount+1))%len(trials)]
			if current.findFollowedCall(other.getDuration(), maxLag) != nil {
				expected += 1.0 / permutationCount
			}
		}
	}
	count := float64(len(trials))
	variance := expected * (count - expected) / max(count, 1)
	return dependence{(observed - expected) / math.Sqrt(variance+1), (observed - expected) / max(count-expected, 1)}
}

// selectHypothesis returns the best supported way in which periods wait for calls to callee. A declaration
// with a key field needs no support.
func (x *Index) selectHypothesis(callee target, declared *model.Sharing, periods []idlePeriod) (best hypothesis, found bool) {
	bestDeviation := significantDeviation
	for _, keyField := range append([]string{""}, x.targets[callee].fields...) {
		for _, isBatch := range []bool{false, true} {
			h := hypothesis{callee, keyField, isBatch}
			if deviation := x.weighHypothesis(h, periods); deviation >= bestDeviation {
				best = h
				bestDeviation = deviation
				found = true
			}
		}
	}
	if !found && declared != nil && declared.KeyField != "" {
		return hypothesis{target: callee, keyField: declared.KeyField}, true
	}
	return best, found
}

// weighHypothesis returns the deviation of h from chance, or 0 if a mutex or a queue explains it as well.
func (x *Index) weighHypothesis(h hypothesis, periods []idlePeriod) float64 {
	var followers, senders []trial
	hasLeader, maxLag := false, x.targets[h.target].maxLag
	for _, period := range periods[:min(len(periods), maxTrials*permutationCount)] {
		isSender := getTarget(period.next) == h.target
		hasLeader = hasLeader || isSender
		if !isSender && period.sendsTo(h.target) {
			continue
		}
		switch current := (trial{period, x.listCandidates(h, period)}); {
		case len(current.calls) == 0:
		case isSender && len(senders) < maxTrials:
			senders = append(senders, current)
		case !isSender && len(followers) < maxTrials:
			followers = append(followers, current)
		}
	}
	result, control := measureDependence(followers, maxLag), measureDependence(senders, maxLag)
	failureBalance := 0 // the failed calls whose follower failed too, less the others
	for _, current := range followers {
		failureBalance += compareOutcomes(current.findFollowedCall(current.getDuration(), maxLag), current.trigger)
	}
	switch {
	case result.excess < minExcess || failureBalance < -1:
		return 0
	case control.deviation > significantDeviation/2 && control.excess > result.excess/2:
		return 0
	case !hasLeader && failureBalance < 2 && (!h.isBatch || result.excess < minLeaderlessExcess):
		return 0
	}
	return result.deviation
}

// compareOutcomes returns 1 if call failed and so did the activation of trigger, -1 if only call failed, and
// 0 otherwise or if call is nil.
func compareOutcomes(call, trigger *profile.Message) int {
	switch {
	case call == nil || !call.IsAnswered() || !call.Reply.Failure || trigger.Reply == nil:
		return 0
	case trigger.Reply.Failure:
		return 1
	}
	return -1
}

// findJoinedCall returns the call for which period waits under h, or nil. A key identifies it; otherwise the
// period must end soon after it, and with its outcome.
func (x *Index) findJoinedCall(h hypothesis, period idlePeriod) *profile.Message {
	calls := x.listCandidates(h, period)
	if len(calls) > 0 && (h.isBatch || h.keyField != "") && hasEnded(calls[0], period.next.SendTime) {
		return calls[0]
	}
	calls = slices.DeleteFunc(calls, func(call *profile.Message) bool { return compareOutcomes(call, period.trigger) < 0 })
	return trial{period, calls}.findFollowedCall(period.getDuration(), lagMargin*x.targets[h.target].maxLag)
}

// lagMargin widens the usual lag once sharing is established.
const lagMargin = 4

// hasEnded reports whether the sender of call stopped waiting for it by about the given time.
func hasEnded(call *profile.Message, time int64) bool {
	if end := call.FindEndTime(); end != 0 && end <= time+orderTolerance {
		return true
	}
	return slices.ContainsFunc(call.Parent.Children, func(message *profile.Message) bool {
		return message.SendTime > call.SendTime+wakeTolerance && message.SendTime < time+wakeTolerance
	}) && (!call.IsAnswered() || call.Reply.ReceiveTime > time+wakeTolerance)
}
