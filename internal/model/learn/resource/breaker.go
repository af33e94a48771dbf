package resource

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

const (
	// maxBreakerAge is the longest time from a failure to a conflict that it explains.
	maxBreakerAge = int64(2 * time.Minute)
	// The failures that open a breaker lie within windowRatio times the usual age of a conflict, or minWindow.
	windowRatio = 8
	minWindow   = int64(time.Second)
	// significantEvidence is the log likelihood ratio from which conflicts do not follow failures by chance.
	significantEvidence = 9.0
	// maxChancePercent limits the other requests that follow a failure as closely as the conflicts do.
	maxChancePercent = 25
)

// breakerReplay holds what a profile shows about a breaker, beside its conflicts.
type breakerReplay struct {
	// otherAges holds the time since the latest failure for each request without a conflict.
	otherAges []int64
	// openings holds, for the first conflict after each new failure, the ages of the failures before it.
	openings [][]int64
}

// replayBreaker sets the statistics of breaker, and its threshold if that is 0.
func (h history) replayBreaker(breaker *model.Resource) (result breakerReplay) {
	breaker.ConflictCount = 0
	breaker.ExplainedCount = 0
	breaker.Age = nil
	type state struct {
		failureTimes []int64 // since the latest conflict
		latestTime   int64
	}
	for _, events := range h {
		states := map[uint64]state{}
		for _, e := range events {
			key, _ := e.FindField(breaker.KeyField)
			current := states[key]
			age := e.time - current.latestTime
			switch {
			case e.matchesAny(breaker.Failures, true):
				states[key] = state{append(current.failureTimes, e.time), e.time}
			case e.matchesAny(breaker.Conflicts, false) && !e.hasFailedCall:
				breaker.ConflictCount++
				if current.latestTime != 0 && age <= maxBreakerAge {
					breaker.ExplainedCount++
					breaker.Age.Add(age)
					result.addOpening(e.time, current.failureTimes)
				}
				states[key] = state{nil, current.latestTime}
			case !e.isSent && e.Type == breaker.Conflicts[0].Message && current.latestTime == 0:
				result.otherAges = append(result.otherAges, math.MaxInt64)
			case !e.isSent && e.Type == breaker.Conflicts[0].Message:
				result.otherAges = append(result.otherAges, age)
			}
		}
	}
	breaker.Threshold = cmp.Or(breaker.Threshold, result.estimateThreshold(breaker.Age))
	return result
}

func (r *breakerReplay) addOpening(time int64, failureTimes []int64) {
	var ages []int64
	for _, failureTime := range failureTimes {
		ages = append(ages, time-failureTime)
	}
	if len(ages) > 0 {
		r.openings = append(r.openings, ages)
	}
}

// estimateThreshold returns the fewest recent failures that opened the breaker. One failure reopens a breaker
// that is half open, so it counts only if no opening had more.
func (r *breakerReplay) estimateThreshold(conflictAges model.Histogram) int {
	window := max(minWindow, windowRatio*conflictAges.Percentile(minExplainedPercent))
	threshold := 0
	for _, ages := range r.openings {
		count := len(slices.DeleteFunc(slices.Clone(ages), func(age int64) bool { return age > window }))
		if count > 1 && (threshold == 0 || count < threshold) {
			threshold = count
		}
	}
	return min(max(threshold, 1), model.MaxBreakerThreshold)
}

// mineBreaker returns a breaker whose failures closely precede conflict and few other requests, or nil.
func (h history) mineBreaker(conflict model.ResourceUse) (best *model.Resource) {
	bestEvidence := significantEvidence
	for _, call := range slices.Sorted(maps.Keys(h.listFields(true))) {
		if !h.isCallSkipped(conflict, call) {
			continue
		}
		failures := listMissingReplies(call)
		for _, candidates := range [][]model.ResourceUse{failures, slices.Concat(failures, h.listFailureReplies(call))} {
			breaker := &model.Resource{Kind: model.Breaker, Conflicts: []model.ResourceUse{conflict}, Failures: candidates}
			replay := h.replayBreaker(breaker)
			if evidence := replay.weighEvidence(breaker.Age); explainsConflicts(breaker) && evidence > bestEvidence {
				best, bestEvidence = breaker, evidence
			}
		}
	}
	return best
}

func listMissingReplies(call string) []model.ResourceUse {
	return []model.ResourceUse{{Message: call, Outcome: model.TimeoutOutcome}, {Message: call, Outcome: model.AbortedOutcome}}
}

// weighEvidence returns the log likelihood ratio of the openings against conflicts at random requests.
func (r *breakerReplay) weighEvidence(conflictAges model.Histogram) float64 {
	usualAge := conflictAges.Percentile(minExplainedPercent)
	closeCount := 0
	for _, age := range r.otherAges {
		if age <= usualAge {
			closeCount++
		}
	}
	if closeCount*100 > len(r.otherAges)*maxChancePercent {
		return 0
	}
	return float64(len(r.openings)) * math.Log(float64(len(r.otherAges)+1)/float64(closeCount+1))
}

// isCallSkipped reports whether most activations of conflict's message send call, and none that ends in conflict.
func (h history) isCallSkipped(conflict model.ResourceUse, call string) bool {
	balance := 0
	for _, events := range h {
		for _, e := range events {
			if e.isSent || e.Type != conflict.Message {
				continue
			}
			isSent := slices.ContainsFunc(e.Children, func(child *profile.Message) bool {
				return child.Kind == wire.KindCall && child.Type == call
			})
			switch isConflict := e.matchesUse(conflict) && !e.hasFailedCall; {
			case isConflict && isSent:
				return false
			case isSent:
				balance++
			case !isConflict:
				balance--
			}
		}
	}
	return balance > 0
}

func (h history) listFailureReplies(call string) (uses []model.ResourceUse) {
	replies := map[string]bool{}
	for _, events := range h {
		for _, e := range events {
			if e.isSent && e.Type == call && model.IsReplyOutcome(e.outcome) {
				replies[e.outcome] = true
			}
		}
	}
	for _, reply := range slices.Sorted(maps.Keys(replies)) {
		uses = append(uses, model.ResourceUse{Message: call, Outcome: reply})
	}
	return uses
}
