package verdict

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/wire"
)

// MaxAbortRelayDelay is how soon after an abort the handler that it concerns sends its next packet.
const MaxAbortRelayDelay = int64(100 * time.Millisecond)

// Call is the evidence on one call. The view of a host includes what the peer's tap has repaired, so one view gives nearly
// every verdict. The other refines only how a call failed whose reply or abort the network lost.
type Call struct {
	Caller, Callee View
	// IsReplyAcknowledged says that the caller, whose view lacks the reply, has acknowledged its last byte.
	IsReplyAcknowledged bool
	HasHiddenReply      bool
	// ResumeDelay, if the call has an abort, is the time from its send to the next packet of the caller's run.
	ResumeDelay int64
}

// View is a call as one host shows it. It is the zero value for a host that does not.
type View struct {
	ledger.Ending
	Step  *infer.Step
	Reply *wire.Event // or the connection failure that ended the call; nil without one, and for a hidden call
	Run   *infer.Run  // that of Step, or nil
}

// NewCall returns the evidence that one host has on call, which is the step at index of run. run may be nil.
func NewCall(call *wire.Event, lookup ledger.Lookup, run *infer.Run, index int) Call {
	view := View{Ending: lookup.Ending, Reply: lookup.Reply, Run: run}
	if run != nil {
		view.Step = &run.Steps[index]
	} else {
		view.Step = &infer.Step{Event: call, Type: call.Type, From: call.From}
	}
	if call.Outbound {
		return Call{Caller: view}
	}
	return Call{Callee: view}
}

// facts is a set of propositions about a call.
type facts uint64

const (
	connectionAttempt facts = 1 << iota // it stands for a connection that failed before it carried a request
	uncovered                           // its reply may lie in absent coverage
	absentAtCaller                      // ledger.Absent
	absentAtCallee
	unproved       // ledger.Ending.IsUnproved, at the caller if that has a covered view
	undelivered    // ledger.Ending.IsUndelivered, unless the caller's run has replied before the timeout
	attemptIgnored // the callee's tap has its only SYN, and no answer

	abortSent          // either view has a connection failure in place of a reply
	abortReceived      // the caller's view has
	abortUnconfirmed   // only the callee's tap captured it, and nothing shows that it arrived
	resumedBeforeAbort // see Call.ResumeDelay
	resumedAtAbort
	resumedAfterAbort // so late that the network has lost it

	replySent           // either view has a reply, which may be lost
	replyAcknowledged   // Call.IsReplyAcknowledged
	replyUnconfirmed    // as abortUnconfirmed
	replyProbablyMissed // ledger.ProbablyMissed
	replyMissedOrLate   // ledger.MissedOrLate
	replyDiscarded      // the caller's host has reset it
	replyUnfinished     // wire.Event.IsBodyUnfinished, or ledger.Ending.MayBeIdleFeed
	bodyClosedAtTimeout // the caller stopped reading the unfinished reply when its timeout expired, and its run has no failure reply
	bodyPartlyRead      // a caller without a tap has closed while the unfinished reply was still being sent, and at no known timeout
	replyMayBeShifted   // it may answer an earlier call of its pipeline
	closedEarly         // ledger.Ending.MayBeHalfClosed
	replyTimely         // a view that can hold what the caller read has it within the timeout
	replyTooLate        // it follows the longest timeout that the model has for the call
	replyFarTooLate     // by lateReplyFactor

	replyOptional // the protocol has calls that get no reply, and no run is known to await this one
	oneWay        // ledger.Ending.IsOneWay
	abandoned     // ledger.Ending.IsAbandoned

	runTimedOut // the caller's run continues by a timeout
	runGaveUp   // a captured message shows that timeout
	runAborted
	runUnsent       // infer.Step.IsUnsent
	runResumed      // it sends a captured message promptly after the reply
	runIgnoredReply // it sends its own reply, or an unmodeled message, before the reply
	runOwesNothing  // its trigger is no call, so no captured message need follow a timeout
	runUnknown      // the caller has no tap, no rule explains its call, or no tap has the reply of its run
)

func selectFact(fact facts, holds bool) facts {
	if holds {
		return fact
	}
	return 0
}

func (t *Timeouts) collectFacts(call *Call) facts {
	caller, callee := &call.Caller, &call.Callee
	known := caller.getWireFacts() | callee.getWireFacts() | selectFact(replyAcknowledged, call.IsReplyAcknowledged) |
		selectFact(replySent, call.HasHiddenReply) |
		selectFact(absentAtCaller, caller.Status == ledger.Absent) | selectFact(absentAtCallee, callee.Status == ledger.Absent)
	if caller.hasAbort() {
		known |= abortReceived | selectFact(resumedAtAbort, caller.Reply.Origin == wire.Recovered && call.ResumeDelay <= MaxAbortRelayDelay)
	} else if callee.hasAbort() && caller.Step != nil {
		known |= selectFact(resumedBeforeAbort, call.ResumeDelay < 0) | selectFact(resumedAtAbort, call.ResumeDelay <= MaxAbortRelayDelay) |
			selectFact(resumedAfterAbort, MaxAbortRelayDelay < call.ResumeDelay && call.ResumeDelay < t.maxActivation)
	}
	step := cmp.Or(caller.Step, callee.Step)
	known |= selectFact(runTimedOut, step.TimedOut) | selectFact(runAborted, step.Aborted) | selectFact(runUnsent, step.IsUnsent)
	known |= selectFact(unproved, caller.IsUnproved || (caller.Step == nil || caller.Status == ledger.Uncovered) && callee.IsUnproved)
	known |= selectFact(undelivered, (caller.IsUndelivered || callee.IsUndelivered) && !t.hasRepliedInTime(caller))
	known |= selectFact(runOwesNothing, known&undelivered != 0 && caller.Run != nil && !hasCallTrigger(caller.Run))
	known |= selectFact(attemptIgnored, known&connectionAttempt != 0 && callee.IsUnproved && callee.Step.Event.Origin == wire.Captured)
	if step.TimedOut || caller.Status == ledger.Absent {
		known |= t.getTimeoutFacts(call)
	}
	if known&closedEarly != 0 && t.mayExpireBeforeReply(caller) { // the timeout explains the RST without a missed packet
		known &^= closedEarly
	}
	if known&replySent == 0 || known&replyMayBeShifted != 0 {
		known |= t.getOptionalReplyFacts(call)
	}
	switch {
	case caller.Reply != nil:
		known |= t.getReplyFacts(caller)
	case callee.Reply != nil && !t.isCaptured(callee.Step.Event.Peer):
		known |= t.getReplyFacts(callee)
	}
	return known
}

func (v *View) hasAbort() bool { return v.Reply != nil && v.Reply.IsConnectionFailure() }

func (v *View) getConnectionError() wire.ConnectionError {
	switch {
	case v.Step == nil:
		return wire.NoConnectionError
	case v.hasAbort():
		return cmp.Or(v.Step.Event.ConnectionError, v.Reply.ConnectionError)
	}
	return v.Step.Event.ConnectionError
}

func (v *View) getWireFacts() facts {
	if v.Step == nil || v.Step.Event == nil {
		return 0
	}
	known := selectFact(connectionAttempt, v.Step.Event.IsConnectionAttempt()) | selectFact(uncovered, v.Status == ledger.Uncovered) |
		selectFact(replyUnfinished, v.MayBeIdleFeed) | selectFact(closedEarly, v.MayBeHalfClosed)
	switch {
	case v.hasAbort():
		known |= abortSent
	case v.Reply != nil:
		known |= replySent | selectFact(replyDiscarded, v.Reply.IsDiscarded) |
			selectFact(replyUnfinished, v.Reply.IsBodyUnfinished) |
			selectFact(replyMayBeShifted, v.Reply.IsCallAmbiguous && v.Reply.ID.Flow.Transport == wire.TCP)
	}
	return known
}

// getReplyFacts returns whether the caller took view.Reply. view is the caller's, or the callee's if the caller has no tap.
func (t *Timeouts) getReplyFacts(view *View) facts {
	call, reply := view.Step.Event, view.Reply
	known := selectFact(replyProbablyMissed, view.Status == ledger.ProbablyMissed) | selectFact(replyMissedOrLate, view.Status == ledger.MissedOrLate)
	if view.hasAbort() {
		isUnseenRefusal := call.Outbound && reply.ConnectionError == wire.ConnectionRefused && reply.Origin == wire.Recovered
		known |= selectFact(abortUnconfirmed, reply.DeliveryUnknown || isUnseenRefusal)
	} else {
		known |= selectFact(replyUnconfirmed, reply.DeliveryUnknown) | t.getLatenessFacts(view)
	}
	if known == 0 && !view.MayBeHalfClosed && !reply.IsBodyUnfinished {
		return 0
	} else if !call.Outbound && reply.IsBodyUnfinished && infer.HasLateBody(reply) {
		_, isAtTimeout := t.findExpiryAtBodyEnd(view)
		return known | runUnknown | selectFact(bodyPartlyRead, !isAtTimeout)
	} else if !call.Outbound || view.Run == nil {
		return known | runUnknown
	}
	lastResumeTime := reply.Time + reply.Uncertainty + ledger.PromptDelay
	if reply.IsBodyUnfinished && infer.HasLateBody(reply) {
		if expiry, isAtTimeout := t.findExpiryAtBodyEnd(view); isAtTimeout { // a later message can be a fallback
			own := findReply(view.Run, 0)
			known, lastResumeTime = known|selectFact(bodyClosedAtTimeout, own == nil || !own.Failure), expiry
		} else {
			lastResumeTime += reply.BodyDelay
		}
	}
	isResumption := func(step infer.Step) bool {
		sent := step.Event
		return sent != nil && sent.Outbound && sent.Origin != wire.Lost && step.Rule != infer.UnmodeledRule &&
			sent.Time > max(call.Time, reply.Time-reply.Uncertainty) && sent.Time <= lastResumeTime &&
			followsEvent(view.Run, &step, reply) && !(sent.Failure && reply.IsBodyUnfinished) // it may have waited for the rest
	}
	ignoresReply := func(step infer.Step) bool {
		sent := step.Event
		return sent != nil && sent.Outbound && sent.Time > call.Time && sent.Time < reply.Time &&
			(step.Rule == infer.UnmodeledRule || step.Kind == wire.KindReply && step.Parent == 0)
	}
	isLaterSend := func(step infer.Step) bool {
		return step.Event != nil && step.Event.Outbound && step.Event.Origin != wire.Lost && step.Event.Time > call.Time
	}
	lacksReaction := hasCallTrigger(view.Run) && !slices.ContainsFunc(view.Run.Steps, isLaterSend)
	return known | selectFact(runUnknown, view.Step.Rule == infer.UnmodeledRule || lacksReaction) |
		selectFact(runResumed, slices.ContainsFunc(view.Run.Steps, isResumption)) |
		selectFact(runIgnoredReply, slices.ContainsFunc(view.Run.Steps, ignoresReply))
}

// followsEvent reports whether step, of run, causally depends on event.
func followsEvent(run *infer.Run, step *infer.Step, event *wire.Event) bool {
	isPredecessor := make([]bool, len(run.Steps))
	markPredecessors := func(step *infer.Step) {
		for _, index := range step.After {
			isPredecessor[index] = true
		}
	}
	markPredecessors(step)
	for index := len(run.Steps) - 1; index >= 0; index-- {
		if earlier := &run.Steps[index]; isPredecessor[index] {
			if earlier.Event != nil && earlier.Event.Ref() == event.Ref() {
				return true
			}
			markPredecessors(earlier)
		}
	}
	return false
}
