package verdict

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// noTimeout is the timeout of a call that some handler awaits without limit.
const noTimeout = math.MaxInt64

// lateReplyFactor bounds the multiple of its timeout after which a loaded process can still read a reply before its timer fires. It
// does so at most MaxAbortRelayDelay late.
const lateReplyFactor = 2

// timeout summarizes some calls. usual is their greatest model.Step.Timeout and shortest their least, and longest includes
// model.Step.LongestWait. All are 0 for no calls.
type timeout struct{ shortest, usual, longest int64 }

// Timeouts holds how long the callers of a model wait. It is immutable.
type Timeouts struct {
	deployment    *deployment.Deployment
	description   *protocol.Description // may be nil
	maxActivation int64
	byComponent   [][]timeout // by caller, then by type; nil for a program without rules
	byType        []timeout   // over all classes
}

// NewTimeouts derives the timeouts of m.
func NewTimeouts(m *model.Model) *Timeouts {
	t := &Timeouts{deployment: m.Deployment, description: m.Protocol, maxActivation: m.Parameters.MaxActivation, byType: make([]timeout, len(m.Types))}
	byProgram := map[string][]timeout{}
	for index := range m.Rules {
		rule := &m.Rules[index]
		if byProgram[rule.GetProgram()] == nil {
			byProgram[rule.GetProgram()] = make([]timeout, len(m.Types))
		}
		for step := range model.WalkSteps(rule.Steps) {
			if typeIndex, found := m.FindType(step.Message); found && step.Operation == model.Call {
				byProgram[rule.GetProgram()][typeIndex].addCall(step)
				t.byType[typeIndex].addCall(step)
			}
		}
	}
	for _, component := range m.Deployment.Components {
		t.byComponent = append(t.byComponent, byProgram[component.GetProgram()])
	}
	return t
}

func (t *timeout) addCall(step *model.Step) {
	limit := cmp.Or(step.Timeout, noTimeout)
	t.shortest, t.usual = min(cmp.Or(t.shortest, limit), limit), max(t.usual, limit)
	t.longest = max(t.longest, t.usual, step.LongestWait)
}

func (t *Timeouts) isCaptured(host deployment.HostIndex) bool {
	return host >= 0 && t.deployment.Hosts[host].IsCaptured()
}

func (t *Timeouts) getTimeout(caller deployment.ComponentIndex, typeIndex wire.TypeIndex) timeout {
	timeouts := t.byType
	if caller != deployment.UnknownComponent {
		timeouts = t.byComponent[caller]
	}
	if typeIndex < 0 || int(typeIndex) >= len(timeouts) {
		return timeout{}
	}
	return timeouts[typeIndex]
}

// MayBeLate reports whether reply is near or after the timeout of any component that can have sent call.
func (t *Timeouts) MayBeLate(call, reply *wire.Event) bool {
	limit := t.getTimeout(call.From, call.Type).shortest
	return limit > 0 && reply.Time-call.Time > limit/lateReplyFactor
}

// getTimeoutFacts returns what supports and what contradicts that the caller of call has timed out.
func (t *Timeouts) getTimeoutFacts(call *Call) (known facts) {
	caller, view := &call.Caller, &call.Caller
	if caller.Step == nil || caller.Step.Event == nil {
		return 0
	}
	sent, limit := caller.Step.Event, t.getTimeout(caller.Step.From, caller.Step.Type)
	if caller.Reply == nil && (sent.ID.Flow.Transport != wire.TCP || caller.IsUnproved || call.Callee.hasLostReply()) { // no packet shows whether it arrived
		view = &call.Callee
	}
	// A caller that has taken the reply sends its next message at a delay in expected.
	expected := timeline.Range{End: math.MaxInt64}
	if limit.usual != 0 && limit.shortest != noTimeout {
		expected.End = limit.shortest - limit.shortest/ledger.EarlyTimerDivisor
	}
	if reply := view.Reply; reply != nil && !view.hasAbort() {
		delay := reply.GetLatestReadTime() + reply.BodyDelay - view.getStartTime()
		known |= selectFact(replyTimely, limit.usual == 0 || delay-reply.Uncertainty < limit.usual)
		expected.Start = reply.Time - reply.Uncertainty - view.getStartTime()
		if reply.Origin == wire.Recovered || reply.ID.Flow.Transport == wire.RedundantUDP { // its time is an estimate, or that of a slow copy
			expected.Start -= ledger.GetMaxReplyLead(reply)
		}
		expected.End = min(expected.End, delay+reply.Uncertainty+MaxAbortRelayDelay)
	}
	showsTimeout := func(step infer.Step) bool {
		next, start := step.Event, caller.getStartTime()
		return next != nil && next.Outbound && next.Origin != wire.Lost && next != sent && next.Time > start && !expected.Contains(next.Time-start)
	}
	return known | selectFact(runGaveUp, caller.Step.TimedOut && caller.Run != nil && slices.ContainsFunc(caller.Run.Steps, showsTimeout))
}

func (v *View) hasLostReply() bool { return v.Reply != nil && v.Reply.Origin == wire.Lost }

// getStartTime returns when the call of v was written, which precedes its packet if its flow was blocked.
func (v *View) getStartTime() int64 {
	if v.Step.Block != nil && v.Step.Event.Outbound {
		return min(v.Step.SendTime, v.Step.Event.Time)
	}
	return v.Step.Event.Time
}

// hasRepliedInTime reports whether the run of caller has sent its own reply after the call, and before that can have timed out.
func (t *Timeouts) hasRepliedInTime(caller *View) bool {
	if caller.Run == nil || caller.Step.TimedOut {
		return false
	}
	own, limit := findReply(caller.Run, 0), t.getTimeout(caller.Step.From, caller.Step.Type).shortest
	return own != nil && own.Outbound && own.Time > caller.Step.Event.Time && own.Time-caller.Step.Event.Time < limit-limit/ledger.EarlyTimerDivisor
}

// mayExpireBeforeReply reports whether the call of caller was queued, as for a handshake, and its discarded reply follows the timeout
// from the start of that wait.
func (t *Timeouts) mayExpireBeforeReply(caller *View) bool {
	if caller.Reply == nil || !caller.Reply.IsDiscarded || caller.Step.Event.MaxQueueDelay == 0 {
		return false
	}
	limit := t.getTimeout(caller.Step.From, caller.Step.Type).usual
	return limit > 0 && caller.Reply.Time-caller.Step.Event.GetEarliestWriteTime() > limit
}

// findExpiryAtBodyEnd returns the earliest time at which the call of caller can time out, and whether the close within the body of
// caller.Reply coincides with that timeout. The wire.Event.BodyDelay of such a body includes flow.MaxProcessReaction.
func (t *Timeouts) findExpiryAtBodyEnd(caller *View) (expiry int64, isAtTimeout bool) {
	limit, start := t.getTimeout(caller.Step.From, caller.Step.Type), caller.getStartTime()
	wait := caller.Reply.Time + caller.Reply.BodyDelay - flow.MaxProcessReaction - start
	minWait := limit.shortest - limit.shortest/ledger.EarlyTimerDivisor
	if limit.usual == 0 || wait < minWait || wait-flow.MaxProcessReaction > limit.usual {
		return 0, false
	}
	return start + minWait, true
}

// getLatenessFacts compares the least time that view.Reply can have taken with the timeout of its call.
func (t *Timeouts) getLatenessFacts(view *View) facts {
	call, reply, limit := view.Step.Event, view.Reply, t.getTimeout(view.Step.From, view.Step.Type)
	if limit.usual == 0 || call.Origin == wire.Lost || reply.Origin == wire.Lost {
		return 0
	}
	delay := reply.Time - call.Time - reply.Uncertainty - call.Uncertainty
	return selectFact(replyTooLate, delay > limit.usual) | selectFact(replyFarTooLate, delay-min(delay/lateReplyFactor, MaxAbortRelayDelay) > limit.longest)
}
