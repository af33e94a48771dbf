package align

import (
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

// NoTimeout is the Execution.Timeout of calls that waited until their reply or the end of the profile.
const NoTimeout = math.MaxInt64

// Outcome is the end of a call.
type Outcome struct {
	Name string // as model.Outcome.Reply; empty if the call never ended
	Time int64  // on the caller's clock
}

func chooseEarlier(a, b Outcome) Outcome {
	if a.Name == "" || b.Name != "" && b.Time < a.Time {
		return b
	}
	return a
}

// FindReply returns the reply to call that the activation took in, or nil if it took in none.
func (e *Execution) FindReply(call *profile.Message) *profile.Message {
	if call.IsAnswered() && (call.IsReplyAwaited || call.RoundTrip() <= e.Timeout) {
		return call.Reply
	}
	return nil
}

// FindOutcome returns how call, one of e.Messages, ended.
func (e *Execution) FindOutcome(call *profile.Message) Outcome {
	expiry := call.GetSentCall().SendTime + min(e.Step.Timeout, e.Timeout)
	switch reply := e.FindReply(call); {
	case reply != nil:
		return Outcome{reply.Type, reply.ReceiveTime}
	case call.AbandonTime != 0 && HasExpired(call, e.Step.Timeout):
		return Outcome{model.TimeoutOutcome, min(expiry, call.AbandonTime)}
	case call.AbandonTime != 0 || e.AssumesAbort && !call.IsAnswered():
		return Outcome{model.AbortedOutcome, EstimateAbortTime(call)}
	case e.Timeout == NoTimeout:
		return Outcome{}
	}
	return Outcome{model.TimeoutOutcome, expiry}
}

// FindEarlyFailure returns the first failure among the calls of e if their activation sent a failure reply after it, and before another of
// them ended. Otherwise its Name is empty.
func (e *Execution) FindEarlyFailure(trigger *profile.Message) (failure Outcome) {
	if len(e.Messages) < 2 || trigger.Reply == nil || !trigger.Reply.Failure {
		return Outcome{}
	}
	isOutlasted := false
	for _, call := range e.Messages {
		if current := e.FindOutcome(call); current.Name == "" || current.Time > trigger.Reply.SendTime {
			isOutlasted = true
		} else if current.IsFailure(call) && !e.AssumesAbort {
			failure = chooseEarlier(failure, current)
		}
	}
	if !isOutlasted {
		return Outcome{}
	}
	return failure
}

// IsFailure reports whether o, the outcome of call, is a failure reply, a timeout or an abort.
func (o Outcome) IsFailure(call *profile.Message) bool {
	return o.Name != "" && (!model.IsReplyOutcome(o.Name) || call.Reply.Failure)
}

// computeEarliestExpiry returns the shortest time that can pass for timeout: a real timer is inexact, and
// may start before the send.
func computeEarliestExpiry(timeout int64) int64 { return timeout - timeout/8 }

// HasExpired reports whether a call with an AbandonTime ended because of timeout, which may be 0 for none.
func HasExpired(call *profile.Message, timeout int64) bool {
	return timeout > 0 && call.AbandonReason != profile.Aborted &&
		call.AbandonTime-call.GetSentCall().SendTime >= computeEarliestExpiry(timeout)
}

// EstimateAbortTime returns the AbandonTime of call. Where the profile lacks it, the result is a lower
// bound: the send time plus the time for which the callee was active. A closed connection does not stop the callee, so
// the result precedes the caller's last message, if that follows the call.
func EstimateAbortTime(call *profile.Message) int64 {
	if call.AbandonTime != 0 {
		return call.AbandonTime
	}
	sent := call.GetSentCall()
	if !sent.Received {
		return sent.SendTime
	}
	estimate := sent.SendTime + sent.FindLastEventTime() - sent.ReceiveTime
	if call.Parent != nil && len(call.Parent.Children) > 0 {
		if last := call.Parent.Children[len(call.Parent.Children)-1].SendTime; last > sent.SendTime && last <= estimate {
			return sent.SendTime
		}
	}
	return estimate
}

// parseCall tries the readings of the calls of execution: with the step's timeout; with a reply near the
// timeout on its other side; and with the unanswered calls aborted.
func (p *parser) parseCall(execution Execution, state thread, next func(thread)) {
	timeout := execution.Step.Timeout
	execution.Timeout = timeout
	if timeout == 0 {
		execution.Timeout = NoTimeout
		if slices.ContainsFunc(execution.Messages, func(call *profile.Message) bool { return call.AbandonReason == profile.TimedOut }) {
			return
		}
	}
	p.parseOutcomes(execution, state, next)
	state.cost += anomalyCost
	if slices.ContainsFunc(execution.Messages, func(call *profile.Message) bool { return !call.IsAnswered() && call.AbandonTime == 0 }) {
		aborted := execution
		aborted.AssumesAbort = true
		p.parseOutcomes(aborted, state, next)
	}
	for _, call := range execution.Messages {
		if timeout > 0 && call.IsAnswered() && call.RoundTrip() > computeEarliestExpiry(timeout) {
			execution.Timeout = call.RoundTrip()
			if execution.Timeout <= timeout {
				execution.Timeout--
			}
			p.parseOutcomes(execution, state, next)
		}
	}
}

func (p *parser) parseOutcomes(execution Execution, state thread, next func(thread)) {
	step := execution.Step
	caseIndex := len(step.Cases)
	var last, failure Outcome
	for _, call := range execution.Messages {
		current := execution.FindOutcome(call)
		isCutOff := current.Name == model.TimeoutOutcome && p.truncatable && current.Time > p.environment.hostEnds[call.From.Host]
		if current.Name == "" || isCutOff {
			state.stopped, execution.Timeout = true, NoTimeout
			continue
		}
		if current.IsFailure(call) {
			failure = chooseEarlier(failure, current)
		}
		if current.Time >= last.Time {
			last = current
		}
		if index := slices.IndexFunc(step.Cases, func(c model.Case) bool { return c.When == current.Name }); index >= 0 {
			caseIndex = min(caseIndex, index)
		}
	}
	if early := execution.FindEarlyFailure(p.trigger); early.Name != "" && p.rule.Mined {
		last, state.stopped = early, false
	}
	state.time, state.previous = max(state.time, last.Time), last.Name
	if failure.Name != "" {
		state.failed, state.previous = true, failure.Name
		state.firstFailure = chooseEarlier(state.firstFailure, failure)
	}
	var caseSteps []model.Step
	if caseIndex < len(step.Cases) {
		caseSteps = step.Cases[caseIndex].Steps
	}
	p.pushExecution(execution)
	p.parseSteps(caseSteps, state, next)
	p.popExecution()
}
