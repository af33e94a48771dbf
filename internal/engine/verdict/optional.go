package verdict

import (
	"cmp"

	"kilntrace/internal/engine/infer"
)

// maxLastCommandSize bounds, with the overhead of TLS, the opaque calls that may be one-way although their connection then ends.
const maxLastCommandSize = 64

// getOptionalReplyFacts returns what shows that call, which lacks a reply of its own, may need none. A watch has no response until its
// first event, and an opaque protocol can have one-way commands. On the wire, both look like a call to a hung server.
func (t *Timeouts) getOptionalReplyFacts(call *Call) facts {
	caller, callee := &call.Caller, &call.Callee
	sent := cmp.Or(caller.Step, callee.Step).Event
	if sent == nil || sent.IsConnectionAttempt() {
		return 0
	}
	isOneWay, isAborted := caller.IsOneWay || callee.IsOneWay, caller.hasAbort() || callee.hasAbort()
	isAbandoned := caller.IsAbandoned || callee.IsAbandoned
	switch {
	case t.awaitsReply(caller):
	case (caller.IsCloseIgnored || callee.IsCloseIgnored) && !isOneWay: // the callee does not read
	case (caller.MayStayOpen || callee.MayStayOpen) && !isAborted: // a cancellation is the usual end of a watch
		return replyOptional
	case t.description != nil && t.description.IsOpaque(sent.ID.Flow) && (isOneWay || sent.Size <= maxLastCommandSize || !isAbandoned && !isAborted):
		return replyOptional | selectFact(oneWay, isOneWay) | selectFact(abandoned, isAbandoned)
	}
	return 0
}

// awaitsReply reports whether a rule sends the call of caller for a request, and that request does not succeed without its reply.
func (t *Timeouts) awaitsReply(caller *View) bool {
	if caller.Run == nil || caller.Step.Rule == infer.UnmodeledRule || !hasCallTrigger(caller.Run) {
		return false
	}
	return !t.hasRepliedInTime(caller) || findReply(caller.Run, 0).Failure
}
