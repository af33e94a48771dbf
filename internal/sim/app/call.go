package app

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxCallIDAttempts bounds the search for a call id that is not in use.
	maxCallIDAttempts = 256
	// localAbortDelay is the time in which a caller notices that a callee on its host has closed or refused.
	localAbortDelay = int64(30 * time.Microsecond)
)

type callKey struct {
	callee int // the primary instance
	id     uint64
}

type openCall struct {
	message *Message
	group   *callGroup
}

// callGroup is one execution of a Call step: one call, the calls of a fanout, or a follower's wait.
type callGroup struct {
	activation   *activation
	step         *Step
	next         func()
	shared       *sharedStep // that it leads
	unanswered   []*Message
	firstFailure failure // its message is nil if no call has failed
	firstCase    int     // the lowest index of a case that matched, or len(step.Cases)
}

func (a *activation) newCallGroup(step *Step, next func()) *callGroup {
	return &callGroup{activation: a, step: step, next: next, firstCase: len(step.Cases)}
}

func (n *Node) makeCallKey(callee int, id uint64) callKey {
	return callKey{n.system.GetPrimary(callee), id}
}

func (a *activation) startCalls(step *Step, shared *sharedStep, next func()) {
	group := a.newCallGroup(step, next)
	group.shared = shared
	for _, receiver := range a.selectReceivers(step) {
		call := a.newMessage(step, a.node.findActiveInstance(receiver))
		call.CallID = a.allocateCallID(receiver, call.Type.Protocol.CallIDSize)
		a.instance.openCalls[callKey{receiver, call.CallID}] = openCall{call, group}
		group.unanswered = append(group.unanswered, call)
		a.node.sendRequest(call)
	}
	if len(group.unanswered) == 0 {
		group.resumeActivation()
	} else if step.Timeout > 0 {
		a.scheduleTask(a.node.runtime.Now()+int64(step.Timeout), group.expireCalls)
		a.node.pauseIfPending(step.Timeout)
	}
}

// allocateCallID returns the next id of size bytes that no open call to callee uses.
func (a *activation) allocateCallID(callee, size int) uint64 {
	id, found := a.instance.lastCallID[callee]
	if !found {
		id = a.node.random.Uint64N(1 << 20)
	}
	for range maxCallIDAttempts {
		id++
		if _, used := a.instance.openCalls[callKey{callee, truncateToSize(id, size)}]; !used {
			break
		}
	}
	a.instance.lastCallID[callee] = id
	return truncateToSize(id, size)
}

// sendRequest sends a call or an event. The runtime sees refusals between hosts, and the node those within one.
func (n *Node) sendRequest(request *Message) {
	if request.Type.Transport == TCP && n.system.IsLocal(request) && !n.IsListening(request.To) {
		request.Refused = true
		n.scheduleLocalAbort(request)
	}
	n.runtime.Send(request)
}

func (n *Node) scheduleLocalAbort(call *Message) {
	n.runtime.Schedule(n.runtime.Now()+localAbortDelay, func() { n.abortCall(call) })
}

// abortTrigger closes the connection of the activation's call. A datagram has none, so its caller times out.
func (a *activation) abortTrigger(step *Step) {
	node := a.node
	a.instance.listenTime = max(a.instance.listenTime, node.runtime.Now()+int64(step.Downtime))
	if node.system.IsLocal(a.trigger) {
		node.scheduleLocalAbort(a.trigger)
	} else if a.trigger.Type.Transport == TCP {
		node.runtime.CloseConnection(a.trigger)
	}
	if step.Downtime > 0 {
		node.runtime.UpdateListener(a.instance.index)
		node.runtime.Schedule(a.instance.listenTime, func() { node.runtime.UpdateListener(a.instance.index) })
	}
	a.releaseWorker()
}

// AbortCalls ends each open call of the node for which isAffected holds, because its connection is lost.
func (n *Node) AbortCalls(isAffected func(call *Message) bool) {
	var calls []*Message
	for _, instance := range n.instances {
		for _, open := range instance.openCalls {
			if isAffected(open.message) {
				calls = append(calls, open.message)
			}
		}
	}
	slices.SortFunc(calls, func(a, b *Message) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.CallID, b.CallID))
	})
	for _, call := range calls {
		n.abortCall(call)
	}
}

func (n *Node) abortCall(call *Message) {
	if open := n.findInstance(call.From).openCalls[n.makeCallKey(call.To, call.CallID)]; open.message == call {
		call.Aborted = true
		open.group.failCall(call, AbortReason)
		open.group.endCall(call, open.group.step.findAbortOutcome())
	}
}

// findAbortOutcome returns the outcome whose case runs after an abort.
func (s *Step) findAbortOutcome() string {
	if s.FindCase(AbortedOutcome) == nil {
		return TimeoutOutcome
	}
	return AbortedOutcome
}

// acceptReply resumes the activation that waits for reply. A reply after the timeout is ignored.
func (n *Node) acceptReply(reply *Message) {
	call, found := n.findInstance(reply.To).openCalls[n.makeCallKey(reply.From, reply.CallID)]
	if !found {
		return
	}
	group := call.group
	group.activation.storeFields(reply, group.step)
	if reply.Type.Failure {
		group.noteLastFailure()
	} else if group.step.Retried {
		group.activation.recoverFailures(group.step, reply.From) // also if another member of a fanout fails
	}
	group.endCall(call.message, reply.Type.Name)
}

func (g *callGroup) expireCalls() {
	if g.activation == nil || !g.activation.isAlive() {
		return
	}
	for _, call := range slices.Clone(g.unanswered) {
		call.TimedOut = true
		g.failCall(call, TimeoutReason)
		g.endCall(call, TimeoutOutcome)
	}
}

func (g *callGroup) failCall(call *Message, reason uint64) {
	call.FailureTime = g.activation.node.runtime.Now()
	g.activation.failures = append(g.activation.failures, failure{message: call, reason: reason, step: g.step})
	g.noteLastFailure()
}

// noteLastFailure records that the failure which the activation has just taken in belongs to g.
func (g *callGroup) noteLastFailure() {
	if g.firstFailure.message == nil {
		g.firstFailure = g.activation.failures[len(g.activation.failures)-1]
	}
}

// endCall resumes the activation if call was the last open one.
func (g *callGroup) endCall(call *Message, outcome string) {
	delete(g.activation.instance.openCalls, g.activation.node.makeCallKey(call.To, call.CallID))
	if index := slices.IndexFunc(g.step.Cases, func(c Case) bool { return c.When == outcome }); index >= 0 {
		g.firstCase = min(g.firstCase, index)
	}
	g.unanswered = slices.DeleteFunc(g.unanswered, func(m *Message) bool { return m == call })
	if len(g.unanswered) > 0 {
		return
	}
	if g.step.Breaker != "" {
		g.activation.updateBreaker(g.step.Breaker, g.firstFailure.message)
	}
	g.resumeActivation()
}

func (g *callGroup) resumeActivation() {
	ended := *g
	*g = callGroup{} // the pending timeout task must neither fire nor keep the trace in memory
	if ended.shared != nil {
		ended.shared.resumeFollowers(&ended)
	}
	current := ended.activation
	current.lastCallFailed = ended.firstFailure.message != nil
	if ended.step.Retried && !current.lastCallFailed {
		current.recoverFailures(ended.step, anyCallee)
	}
	if ended.step.Tolerated {
		current.failures = slices.DeleteFunc(current.failures, func(received failure) bool { return received.step == ended.step })
	}
	if ended.firstCase < len(ended.step.Cases) {
		current.runSteps(ended.step.Cases[ended.firstCase].Steps, ended.next)
	} else {
		ended.next()
	}
}
