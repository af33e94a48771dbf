package verdict

import (
	"cmp"

	"kilntrace/internal/engine/infer"
)

// getOptionalReplyFacts returns what shows that call, which lacks a reply of its own, may need none. A watch has no response until its
// first event, and an opaque protocol can have one-way commands. On the wire, both look like a call to a hung server.
func (t *Timeouts) getOptionalReplyFacts(call *Call) facts {
	caller, callee := &call.Caller, &call.Callee
	sent := cmp.Or(caller.Step, callee.Step).Event
	if sent == nil || sent.IsConnectionAttempt() {
		return 0
	}
	isOpaque := t.description != nil && t.description.IsOpaque(sent.ID.Flow)
	isOpenStream := (caller.MayStayOpen || callee.MayStayOpen) && !caller.hasAbort() && !callee.hasAbort()
	if !isOpaque && !isOpenStream || t.awaitsReply(caller) {
		return 0
	}
	return replyOptional | selectFact(oneWay, caller.IsOneWay || callee.IsOneWay) | selectFact(abandoned, caller.IsAbandoned || callee.IsAbandoned)
}

// awaitsReply reports whether a rule sends the call of caller for a request, and that request does not succeed without its reply.
func (t *Timeouts) awaitsReply(caller *View) bool {
	if caller.Run == nil || caller.Step.Rule == infer.UnmodeledRule || !hasCallTrigger(caller.Run) {
		return false
	}
	return !t.hasRepliedInTime(caller) || findReply(caller.Run, 0).Failure
}
