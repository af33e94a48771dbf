package stitch

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// noTime is the end of a wait that never ended.
const noTime = math.MaxInt64

// wait is a part of the time during which a call was open. Either the callee's host sent nothing after message,
// or with isNested it waited for the reply to message.
type wait struct {
	message    *node
	start, end int64
	isNested   bool
}

// mayAwaitBody reports whether host can have spent most of w waiting for the body of a message that it received.
func (w wait) mayAwaitBody(host participant) bool {
	received := w.message.receiver
	if w.isNested || received == nil || received.Event == nil || received.vertex.host != host.host {
		return false
	}
	bodyDelay := int64(received.Event.BodyDelay)
	return bodyDelay == wire.MaxBodyDelay || bodyDelay > 0 && w.end != noTime && bodyDelay > (w.end-w.start)/2
}

// isDominatedByResponseBody reports whether the call n waited longer for the body of its reply than for the header.
func (n *node) isDominatedByResponseBody() bool {
	return n.reply != nil && n.reply.receiver.isCaptured() && infer.HasLateBody(n.reply.receiver.Event) &&
		n.reply.receiver.Event.BodyDelay > n.reply.times.Receive-n.times.Send
}

// addStallLink says where the time went, if failure is a call without a timely reply, or follows a pause.
func (t *tree) addStallLink(failure *node) {
	step := failure.step
	if step.Blocked != nil {
		return
	}
	if failure.isHidden() && step.Outcome == trace.Timeout {
		t.addHiddenBlockerSearch(failure)
	}
	var found wait
	var host participant
	switch deadline := t.findDeadline(failure); {
	case step.Outcome == trace.Timeout && failure.reply != nil && failure.reply.isObserved() &&
		failure.reply.times.Receive < deadline && deadline != noTime:
		if failure.reply.step.Delivery == "" {
			found = t.findCallerStall(failure)
			host = failure.from
		}
	case step.Outcome == trace.Timeout && deadline == noTime && failure.isDominatedByResponseBody():
	case failure.abort.getConnectionError() == wire.ConnectionUnreachable: // no handler received it
	case step.Outcome == trace.Timeout || step.Outcome == trace.Unanswered:
		found, host = t.findCalleeStall(failure, deadline)
	case failure.origin == failure && failure.sender != nil && failure.sender.Stall > 0 && len(failure.after) > 0:
		last := slices.MaxFunc(failure.after, func(a, b *node) int { return cmp.Compare(a.times.Receive, b.times.Receive) })
		found, host = wait{message: last, start: last.times.Receive, end: failure.times.Send}, failure.from
	}
	if found.message == nil || found.message.isLost() || found.mayAwaitBody(host) {
		return
	}
	var risks runRisks
	risks.addPath(found.message)
	link := trace.Link{
		Relation: trace.Stall, Label: trace.Inferred, Rule: step.Rule, Host: t.getHostName(host),
		Confidence: roundDown(min(t.combineRisks(risks), t.estimateStallLocation(found.message, failure))), Target: t.newReference(found.message),
	}
	if found.isNested {
		link.Relation = trace.WaitingFor
	}
	if found.end != noTime {
		link.DurationNS = found.end - found.start
	}
	step.Links = append(step.Links, link)
	received := found.message.receiver
	if step.Outcome == "" || found.isNested || received == nil {
		return
	}
	if received.vertex.root == t.root && received.index == 0 && received.isInbound() {
		t.addBlockerSearch(failure, received, found, link.Confidence)
	}
}

// addHiddenBlockerSearch plans the search for the request behind which call, a hidden one that timed out, waited.
// A callee that sent a packet for it did not wait.
func (t *tree) addHiddenBlockerSearch(call *node) {
	deadline := t.findDeadline(call)
	if !slices.ContainsFunc(t.nodes, func(n *node) bool { return !n.isHidden() && n.times.Send < deadline && n.isSentWithin(call) }) {
		t.addBlockerSearch(call, call.sender, wait{start: call.times.Send, end: noTime}, call.step.CauseConfidence)
	}
}

// findDeadline returns when the sender of call stopped waiting, or noTime if its rule states no timeout.
func (t *tree) findDeadline(call *node) int64 {
	if timeout := t.timeouts[call.getView().Rule]; timeout > 0 && call.sender != nil {
		return call.times.Send + timeout
	}
	return noTime
}

// findCallerStall returns the wait from the timely reply to call until its caller next sent a message.
func (t *tree) findCallerStall(call *node) wait {
	stall := wait{message: call.reply, start: call.reply.times.Receive, end: noTime}
	for _, n := range t.nodes {
		if n.isObserved() && n.sender != nil && n.sender.vertex == call.sender.vertex && n.times.Send > stall.start {
			stall.end = min(stall.end, n.times.Send)
		}
	}
	return stall
}

// findCalleeStall returns the wait that took most of the time from the send of call to deadline, and the host that
// waited. It follows nested calls as far as the trace shows their callees. The wait has no message if no single one
// dominates, or if the trace does not show the callee.
func (t *tree) findCalleeStall(call *node, deadline int64) (found wait, host participant) {
	if deadline == noTime && call.reply != nil {
		deadline = call.reply.times.Receive
	}
	minDuration := (deadline - call.times.Send) / 2
	for call.receiver != nil && call.step != nil && call.step.Delivery == "" &&
		t.estimateCoverageConfidence(call.receiver.vertex) > conflictConfidence {
		longest := t.findLongestWait(call, deadline)
		if longest.message == nil || min(longest.end, deadline)-longest.start < minDuration {
			break
		}
		found, host = longest, call.to
		if !longest.isNested {
			break
		}
		call = longest.message
	}
	return found, host
}

// findLongestWait divides the time from the receipt of call to deadline by the callee's wire messages, so that no
// estimate of a hidden step affects the result.
func (t *tree) findLongestWait(call *node, deadline int64) (longest wait) {
	considerWait := func(next wait) {
		if longest.message == nil || min(next.end, deadline)-next.start > min(longest.end, deadline)-longest.start {
			longest = next
		}
	}
	latest, now := call, call.times.Receive
	for _, n := range t.nodes {
		if n != call.reply && (n.isHidden() || n.primary.Kind == wire.KindReply || !n.isSentWithin(call)) {
			continue
		}
		if n.isLost() {
			return wait{}
		}
		if n.times.Send > now {
			considerWait(wait{message: latest, start: now, end: n.times.Send})
			latest, now = n, n.times.Send
		}
		if n == call.reply || now >= deadline {
			return longest
		}
		if end, last := t.findCallEnd(n); end > now {
			considerWait(wait{message: n, start: n.times.Send, end: end, isNested: true})
			latest, now = last, end
		}
	}
	if now < deadline {
		considerWait(wait{message: latest, start: now, end: noTime})
	}
	return longest
}

// findCallEnd returns when the sender of n could continue, and the last message until then.
func (t *tree) findCallEnd(n *node) (end int64, last *node) {
	deadline := t.findDeadline(n)
	switch {
	case n.primary.Kind != wire.KindCall:
		return n.times.Send, n
	case n.reply != nil && n.reply.times.Receive <= deadline && (!n.reply.isObserved() || n.reply.delivery.Value == ""):
		return n.reply.times.Receive, n.reply
	case n.abort != nil:
		return min(n.abort.times.Receive, deadline), n
	}
	return deadline, n
}

// isSentWithin reports whether the activation that call started, or a hidden one under it, sent n.
func (n *node) isSentWithin(call *node) bool {
	parent := n.parent
	for parent != nil && parent != call && parent.isHidden() {
		parent = parent.parent
	}
	return parent == call
}
