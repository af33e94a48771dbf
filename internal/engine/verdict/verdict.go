// Package verdict decides how a call ended, and whether a message was delivered. Traces, the selection of failures and the
// search index all call it, so they cannot disagree. Where two situations give the same captures, a verdict states both.
package verdict

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// Verdict is how a call ended. The zero value is a call whose caller took its reply.
type Verdict struct {
	// Outcome is the most probable trace.Step.Outcome.
	Outcome string
	// Candidates is the trace.Step.OutcomeCandidates.
	Candidates []trace.OutcomeCandidate
	// IsOpen marks a call without an Outcome whose reply may lie in absent coverage.
	IsOpen bool
	// RestsOnDelivery marks an Outcome that is only as probable as that the network has lost the call.
	RestsOnDelivery bool
}

// MayHaveFailed reports whether the call has an Outcome, or no confident success.
func (v Verdict) MayHaveFailed() bool {
	return v.Outcome != "" || len(v.Candidates) > 0 && v.Candidates[0].Confidence < trace.Confident
}

// MayHaveSucceeded reports whether the caller can have taken a reply.
func (v Verdict) MayHaveSucceeded() bool {
	return v.Outcome == "" || slices.ContainsFunc(v.Candidates, func(c trace.OutcomeCandidate) bool { return c.Outcome == trace.Answered })
}

// IsConfidentFailure reports whether the call has an Outcome, and a success is at most as probable as trace.Confident allows.
func (v Verdict) IsConfidentFailure() bool {
	return v.Outcome != "" && (!v.MayHaveSucceeded() || v.Candidates[0].Confidence >= trace.Confident)
}

// maxAmbiguousConfidence is the greatest confidence of a cause that rests on one of several outcomes.
const maxAmbiguousConfidence = 0.98

// GetConfidence returns the bound on the confidence of a cause that rests on v.
func (v Verdict) GetConfidence() float64 {
	if v.RestsOnDelivery {
		return datagramLossConfidence
	} else if len(v.Candidates) == 0 {
		return 1
	}
	return min(v.Candidates[0].Confidence, maxAmbiguousConfidence)
}

// rule applies to a call that has all the facts of required, and none of excluded.
type rule struct {
	required, excluded facts
	outcome            string
	// alternative is the outcome of another situation with the same captures, and percent its probability.
	alternative string
	percent     int
	// restsOnDelivery marks an outcome whose only doubt is that of the call's Delivery.
	restsOnDelivery bool
}

// connectionOutcome stands for the outcome of the call's wire.ConnectionError.
const connectionOutcome = "connection"

var connectionOutcomes = [...]string{
	wire.ConnectionRefused:     trace.ConnectionRefused,
	wire.ConnectionUnreachable: trace.HostUnreachable,
	wire.ConnectionTimeout:     trace.ConnectionTimeout,
	wire.ConnectionAborted:     trace.Aborted,
}

// rules is in the order of precedence. A call to which none applies was answered.
var rules = [...]rule{
	{required: attemptIgnored, excluded: abortSent, outcome: connectionOutcome, alternative: trace.ConnectionRefused, percent: 10},
	{required: connectionAttempt | abortUnconfirmed, excluded: resumedAtAbort, outcome: connectionOutcome, alternative: trace.ConnectionTimeout, percent: 50},
	{required: connectionAttempt, outcome: connectionOutcome},

	// The call may need no reply.
	{required: replyOptional | oneWay, excluded: replySent | runGaveUp, outcome: trace.Answered, alternative: trace.Unanswered, percent: 1},
	{required: replyOptional | abortSent, excluded: runTimedOut | runAborted, outcome: connectionOutcome, alternative: trace.Answered, percent: 30},
	{required: replyOptional | abandoned, excluded: replySent | abortSent | runTimedOut | runAborted | uncovered, outcome: trace.Unanswered, alternative: trace.Answered, percent: 30},
	{required: replyOptional, excluded: replySent | abortSent | runGaveUp | runAborted | undelivered | uncovered | abandoned, outcome: trace.Answered, alternative: trace.Unanswered, percent: 10},
	{required: replyOptional | replyMayBeShifted | replyTooLate, excluded: runGaveUp | replyDiscarded, outcome: trace.Answered, alternative: trace.Timeout, percent: 10},

	// A packet ended the call.
	{required: abortUnconfirmed, excluded: runTimedOut | runResumed, outcome: connectionOutcome, alternative: trace.Unanswered, percent: 50},
	{required: abortSent, excluded: runTimedOut | resumedAfterAbort, outcome: connectionOutcome},
	{required: abortReceived, excluded: replySent, outcome: trace.Timeout},
	{required: abortSent | resumedBeforeAbort, excluded: replySent, outcome: trace.Timeout},
	{required: abortSent | resumedAtAbort, excluded: replySent, outcome: connectionOutcome}, // the run lacks the abort, and so assumed a timeout

	// No tap has a reply.
	{required: replyUnfinished, excluded: replySent | uncovered, outcome: trace.Unanswered, alternative: trace.Answered, percent: 10},
	{required: runAborted, excluded: replySent, outcome: trace.Aborted},
	{required: closedEarly, excluded: replySent | uncovered, outcome: trace.Unanswered, alternative: trace.Aborted, percent: 30}, // it cancelled, or half-closed
	{required: unproved | undelivered | runOwesNothing, excluded: replySent | runGaveUp, outcome: trace.Unanswered, restsOnDelivery: true},
	{required: unproved | undelivered, excluded: replySent | runGaveUp, outcome: trace.Unanswered, alternative: trace.Answered, percent: 10}, // as datagramLossConfidence
	{required: unproved, excluded: replySent | runGaveUp, outcome: trace.Unanswered, alternative: trace.Answered, percent: 1},
	{required: runTimedOut | uncovered, excluded: replySent | runGaveUp, outcome: trace.Timeout, alternative: trace.Answered, percent: 10},
	{required: absentAtCaller, excluded: replySent, outcome: trace.Unanswered},
	{required: absentAtCallee, excluded: replySent, outcome: trace.Unanswered},

	// The caller did not take the reply. After a half-close it did, if every tap missed its acknowledgement.
	{required: replyDiscarded | closedEarly, excluded: runIgnoredReply, outcome: trace.Timeout, alternative: trace.Answered, percent: 10},
	{required: replyDiscarded, outcome: trace.Timeout},
	{required: replyUnconfirmed | replyTimely, excluded: runGaveUp | runResumed | runIgnoredReply, outcome: trace.Answered, alternative: trace.Unanswered, percent: 50},
	{required: unproved | replyTimely, excluded: runGaveUp | replyAcknowledged, outcome: trace.Answered, alternative: trace.Unanswered, percent: 50},
	{required: runTimedOut | replyTimely, excluded: runGaveUp, outcome: trace.Timeout, alternative: trace.Answered, percent: 10},
	{required: bodyClosedAtTimeout, excluded: runResumed, outcome: trace.Timeout, alternative: trace.Answered, percent: 10},
	{required: runTimedOut, outcome: trace.Timeout},
	{required: runUnsent, outcome: trace.Unanswered},
	{required: absentAtCaller | replyTimely, excluded: replyAcknowledged, outcome: trace.Unanswered, alternative: trace.Answered, percent: 10},
	{required: absentAtCaller, excluded: replyAcknowledged, outcome: trace.Unanswered},
	{required: replyFarTooLate, outcome: trace.Timeout},
	{required: replyTooLate | runIgnoredReply, outcome: trace.Timeout},
	{required: replyTooLate | runUnknown, outcome: trace.Timeout, alternative: trace.Answered, percent: 10}, // a loaded process can read it first

	// No packet shows that the caller got the reply.
	{required: replyMissedOrLate, excluded: runResumed, outcome: trace.Answered, alternative: trace.Unanswered, percent: 50},
	{required: replyUnconfirmed, excluded: runResumed | runIgnoredReply, outcome: trace.Answered, alternative: trace.Unanswered, percent: 50},
	{required: replyProbablyMissed, excluded: runResumed, outcome: trace.Answered, alternative: trace.Unanswered, percent: 1},

	// The caller has the reply, but perhaps not its end, or for another call.
	{required: bodyPartlyRead, outcome: trace.Answered, alternative: trace.Unanswered, percent: 1},
	{required: replyUnfinished | replySent, excluded: runResumed, outcome: trace.Answered, alternative: trace.Unanswered, percent: 10},
	{required: replyMayBeShifted, outcome: trace.Answered, alternative: trace.Unanswered, percent: 1},
}

// DecideCall returns the verdict on call.
func (t *Timeouts) DecideCall(call Call) Verdict {
	known := t.collectFacts(&call)
	if known&^replySent == 0 {
		return Verdict{}
	}
	index := slices.IndexFunc(rules[:], func(r rule) bool { return known&r.required == r.required && known&r.excluded == 0 })
	if index < 0 {
		return Verdict{IsOpen: known&(uncovered|replySent) == uncovered}
	}
	applied := &rules[index]
	result := Verdict{Outcome: applied.outcome, RestsOnDelivery: applied.restsOnDelivery}
	if applied.outcome == connectionOutcome {
		result.Outcome = connectionOutcomes[cmp.Or(call.Caller.getConnectionError(), call.Callee.getConnectionError())]
	}
	if applied.alternative != "" {
		result.Candidates = []trace.OutcomeCandidate{
			{Outcome: result.Outcome, Confidence: float64(100-applied.percent) / 100},
			{Outcome: applied.alternative, Confidence: float64(applied.percent) / 100},
		}
	}
	if result.Outcome == trace.Answered {
		result.Outcome = ""
	}
	return result
}
