package app

import "slices"

// maxCallIDAttempts bounds the search for a call id that is not in use.
const maxCallIDAttempts = 256

type callKey struct {
	callee int
	id     uint64
}

type openCall struct {
	message *Message
	group   *callGroup
}

// callGroup is one execution of a Call step: one call, or the calls of a fanout.
type callGroup struct {
	activation   *activation
	step         *Step
	next         func()
	unanswered   []*Message
	failureCount int
	firstCase    int // the lowest index of a case that matched, or len(step.Cases)
}

// scheduleSend runs a Call, Send or Reply step after its delays.
func (a *activation) scheduleSend(step *Step, next func()) {
	runtime := a.node.runtime
	send := func() {
		if a.generation == a.node.generation {
			a.sendMessages(step, next)
		}
	}
	if service := a.sampleService(step); service > 0 {
		runtime.Schedule(runtime.Now()+service, func() { runtime.Schedule(a.reserveWorker(step), send) })
	} else {
		runtime.Schedule(a.reserveWorker(step), send)
	}
}

func (a *activation) sendMessages(step *Step, next func()) {
	a.assignVariables(step.Assign)
	switch step.Operation {
	case Call:
		a.startCalls(step, next)
		return
	case Reply:
		reply := a.newMessage(step, a.trigger.From)
		reply.CallID = a.trigger.CallID
		a.node.runtime.Send(reply)
	default:
		for _, receiver := range a.selectReceivers(step) {
			a.node.runtime.Send(a.newMessage(step, receiver))
		}
	}
	next()
}

func (a *activation) selectReceivers(step *Step) []int {
	peers := a.instance.peers[step.To]
	if len(peers) <= 1 || step.Routing == AllPeers {
		return peers
	}
	selector := uint64(a.affinity)
	switch step.Routing {
	case AnyPeer:
		selector = a.node.random.Uint64()
	case PeerByKey:
		selector = a.values[step.RoutingKey]
	}
	index := selector % uint64(len(peers))
	return peers[index : index+1]
}

func (a *activation) newMessage(step *Step, receiver int) *Message {
	message := &Message{Type: step.messageType, From: a.instance.index, To: receiver, Parent: a.trigger, Unmodeled: step.Unmodeled}
	for i := range message.Type.Fields {
		field := &message.Type.Fields[i]
		message.Values[field.Variable] = truncateToSize(a.values[field.Variable], field.Size)
	}
	if message.Type.Failure {
		message.Cause, message.Link = a.firstFailure, a.link
	}
	return message
}

func (a *activation) startCalls(step *Step, next func()) {
	runtime := a.node.runtime
	group := &callGroup{activation: a, step: step, next: next, firstCase: len(step.Cases)}
	for _, receiver := range a.selectReceivers(step) {
		call := a.newMessage(step, receiver)
		call.CallID = a.allocateCallID(call)
		a.instance.openCalls[callKey{receiver, call.CallID}] = openCall{call, group}
		group.unanswered = append(group.unanswered, call)
		runtime.Send(call)
	}
	if len(group.unanswered) == 0 {
		group.resumeActivation()
	} else if step.Timeout > 0 {
		runtime.Schedule(runtime.Now()+int64(step.Timeout), group.expireCalls)
	}
}

// allocateCallID returns the next id of the (caller, callee) pair that no open call uses.
func (a *activation) allocateCallID(call *Message) uint64 {
	id, found := a.instance.lastCallID[call.To]
	if !found {
		id = a.node.random.Uint64N(1 << 20)
	}
	size := call.Type.Protocol.CallIDSize
	for range maxCallIDAttempts {
		id++
		if _, used := a.instance.openCalls[callKey{call.To, truncateToSize(id, size)}]; !used {
			break
		}
	}
	a.instance.lastCallID[call.To] = id
	return truncateToSize(id, size)
}

// acceptReply resumes the activation that waits for reply. A reply after the timeout is ignored.
func (i *instance) acceptReply(reply *Message) {
	key := callKey{reply.From, reply.CallID}
	call, found := i.openCalls[key]
	if !found {
		return
	}
	delete(i.openCalls, key)
	group := call.group
	group.activation.storeFields(reply)
	if reply.Type.Failure {
		group.failureCount++
	}
	group.matchCases(reply.Type.Name)
	group.unanswered = slices.DeleteFunc(group.unanswered, func(m *Message) bool { return m == call.message })
	if len(group.unanswered) == 0 {
		group.resumeActivation()
	}
}

func (g *callGroup) expireCalls() {
	current := g.activation
	if current == nil || current.generation != current.node.generation {
		return
	}
	for _, call := range g.unanswered {
		call.TimedOut = true
		delete(current.instance.openCalls, callKey{call.To, call.CallID})
		current.recordFailure(call, TimeoutReason)
	}
	g.failureCount += len(g.unanswered)
	g.matchCases(TimeoutOutcome)
	g.resumeActivation()
}

func (g *callGroup) matchCases(outcome string) {
	if index := slices.IndexFunc(g.step.Cases, func(c Case) bool { return c.When == outcome }); index >= 0 {
		g.firstCase = min(g.firstCase, index)
	}
}

func (g *callGroup) resumeActivation() {
	ended := *g
	*g = callGroup{} // the pending timeout task must neither fire nor keep the trace in memory
	ended.activation.lastCallFailureCount = ended.failureCount
	if ended.firstCase < len(ended.step.Cases) {
		ended.activation.runSteps(ended.step.Cases[ended.firstCase].Steps, ended.next)
	} else {
		ended.next()
	}
}
