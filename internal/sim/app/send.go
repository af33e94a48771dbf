package app

// runAfterDelays runs task after the service time, the queueing and the gap of step, unless the node crashes.
func (a *activation) runAfterDelays(step *Step, task func()) {
	runIfAlive := func() {
		if a.isAlive() {
			task()
		}
	}
	if service := a.sampleService(step); service > 0 {
		a.scheduleTask(a.node.runtime.Now()+service, func() { a.scheduleTask(a.reserveWorker(step), runIfAlive) })
	} else {
		a.scheduleTask(a.reserveWorker(step), runIfAlive)
	}
}

// scheduleSend runs a Call, Send or Reply step.
func (a *activation) scheduleSend(step *Step, next func()) {
	var shared *sharedStep
	if step.Sharing != Unshared {
		shared = a.joinSharedStep(step, next)
		if shared == nil {
			return
		}
	}
	a.runAfterDelays(step, func() { a.sendMessages(step, shared, next) })
}

func (a *activation) sendMessages(step *Step, shared *sharedStep, next func()) {
	a.assignVariables(step.Assign)
	if step.Sharing == Batch {
		delete(a.instance.sharedSteps, shared.key)
	}
	if step.Unlock {
		delete(a.instance.locks, a.values[KeyVariable])
	}
	switch step.Operation {
	case Call:
		a.startCalls(step, shared, next)
		return
	case Reply:
		reply := a.newMessage(step, a.trigger.From)
		reply.CallID = a.trigger.CallID
		a.node.runtime.Send(reply)
		a.releaseWorker()
	default:
		for _, receiver := range a.selectReceivers(step) {
			a.node.sendRequest(a.newMessage(step, a.node.findActiveInstance(receiver)))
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
	message := &Message{Type: step.messageType, From: a.instance.index, To: receiver, Parent: a.trigger, Step: step, Unmodeled: step.Unmodeled}
	if message.Type.Failure {
		a.attributeFailure(message, step)
	}
	for i := range message.Type.Fields {
		field := &message.Type.Fields[i]
		message.Values[field.Variable] = truncateToSize(a.values[field.Variable], field.Size)
	}
	return message
}
