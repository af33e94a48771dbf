package resource

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
)

const (
	// The failures that opened a breaker are searched for over a multiple of the longest profiled age.
	breakerAgeFactor = 8
	minBreakerAge    = int64(5 * time.Second)
	maxBreakerAge    = int64(2 * time.Minute)
	// maxOpenerCount limits the failures that are listed for one conflict.
	maxOpenerCount = 3
	// tripProbability is the probability that the breaker opened at the first failure after its last admission, or just
	// after it. A call that has passed the breaker can be sent after it has opened.
	tripProbability = 0.9
	// otherOpenerProbability is the probability of each further failure among the openers, relative to the previous one.
	otherOpenerProbability = 0.8
	// contradictedFactor applies if a call appears to have passed the breaker after its last failure.
	contradictedFactor = 0.3
	// omittedCallProbability is the probability that a failure reply of a guarded handler propagates the failure of a
	// hidden call which its run lacks.
	omittedCallProbability = 0.85
	// alternativeCallProbability is the same for a failure in which the solver gives such a call minAlternativeProbability or more.
	alternativeCallProbability = 0.6
	minAlternativeProbability  = 0.05
	// minAdmissionConfidence is the confidence from which a successful call shows that the breaker was closed.
	minAdmissionConfidence = 0.9
)

// attempt is a call that the breaker admitted, with the others of its fanout.
type attempt struct {
	run               *infer.Run
	step              int
	sendTime, endTime int64
	hasFailed         bool
	// isPresumed says that the run lacks the hidden call, and that step is a failure which it may have caused.
	isPresumed bool
	confidence float64
}

// breakerSearch finds the attempts before one conflict.
type breakerSearch struct {
	*Conflict
	guardedSteps   map[string]*model.Step // by rule
	handlers       []string               // the triggers of the rules with guardedSteps
	longestTimeout int64
	mayBeHidden    bool

	failures []attempt
	// lastAdmission is the send time of the last attempt that certainly found the breaker closed, and lastSuccess the end
	// of the last one that succeeded.
	lastAdmission, lastSuccess int64
}

// findOpeners returns the failed calls that opened the breaker, the most probable first. A breaker admits no call while
// it is open, so it opened after the last call that it admitted, and the first failure after that call is among its
// openers.
func (c *Conflict) findOpeners(history History) ([]Reason, error) {
	search := c.newBreakerSearch()
	if err := search.findAttempts(history); err != nil || len(search.failures) == 0 {
		return nil, err
	}
	failures := search.failures
	slices.SortStableFunc(failures, func(a, b attempt) int { return cmp.Compare(a.endTime, b.endTime) })
	probability := tripProbability * c.estimateReliability()
	first := slices.IndexFunc(failures, func(failure attempt) bool { return failure.endTime >= search.lastAdmission })
	if c.Resource.Presumed && (first < 0 || len(failures) < c.Resource.Threshold) {
		return nil, nil
	} else if first < 0 {
		first, probability = len(failures)-1, probability*contradictedFactor
	}
	var reasons []Reason
	for _, failure := range search.listOpeners(first) {
		reasons = append(reasons, Reason{Run: failure.run, Step: failure.step, Confidence: probability * failure.confidence})
		probability *= otherOpenerProbability
	}
	return reasons, nil
}

// listOpeners returns the failure at first, and those that complete the threshold: the earlier ones since the last
// success, then the later ones, and then any earlier ones.
func (s *breakerSearch) listOpeners(first int) []attempt {
	earlier := slices.Clone(s.failures[:first+1])
	slices.Reverse(earlier)
	consecutiveCount := 1
	for consecutiveCount < len(earlier) && earlier[consecutiveCount].endTime >= s.lastSuccess {
		consecutiveCount++
	}
	openers := slices.Concat(earlier[:consecutiveCount], s.failures[first+1:], earlier[consecutiveCount:])
	return openers[:min(len(openers), s.Resource.Threshold, maxOpenerCount)]
}

// findAttempts sets failures, lastAdmission and lastSuccess.
func (s *breakerSearch) findAttempts(history History) error {
	now := s.findInstant()
	// A run is found by its trigger, which precedes a hidden call by about as much as it did the conflict.
	margin := s.longestTimeout + 2*(now.estimate-s.run.Steps[0].ReceiveTime)
	earliestStart := now.earliest - min(max(breakerAgeFactor*s.Resource.Age.Percentile(100), minBreakerAge), maxBreakerAge)
	start := earliestStart
	var lastOpenAdmission, lastFailureEnd int64
	err := scanRuns(history, &start, now.latest+1, Filter{Accept: s.newCallFilter()}, func(run *infer.Run) {
		for _, found := range s.listAttempts(run) {
			switch {
			case found.sendTime > now.estimate:
				continue
			case found.endTime > now.latest:
				lastOpenAdmission = max(lastOpenAdmission, found.sendTime)
				continue
			case found.hasFailed:
				s.failures = append(s.failures, found)
				lastFailureEnd = max(lastFailureEnd, found.endTime)
			default:
				s.lastSuccess = max(s.lastSuccess, found.endTime)
			}
			if !found.isPresumed {
				s.lastAdmission = max(s.lastAdmission, found.sendTime)
			}
		}
		switch {
		case len(s.failures) >= s.Resource.Threshold:
			start = max(earliestStart, min(s.lastAdmission, s.failures[s.Resource.Threshold-1].sendTime)-margin)
		case len(s.failures) > 0:
			start = earliestStart
		case s.Resource.Presumed:
			start = max(start, s.lastAdmission-margin)
		}
	})
	// A call that follows the last failure and is still open is the trial of a half-open breaker, which refuses others.
	if lastOpenAdmission <= lastFailureEnd {
		s.lastAdmission = max(s.lastAdmission, lastOpenAdmission)
	}
	return err
}
