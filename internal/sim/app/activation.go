package app

import "kilntrace/internal/sim/truth"

// activation is one run of a handler. Steps run in continuation-passing style: each calls next when it
// has ended, and Return ends the handler by not calling it.
type activation struct {
	node       *Node
	instance   *instance
	generation int
	trigger    *Message // nil in a client handler
	values     Values
	affinity   uint32 // selects the peer of SamePeer steps
	// failureCount counts the failures received, less those of calls that were retried. firstFailure stays.
	failureCount         int
	lastCallFailureCount int // of the Call step that ended last
	firstFailure         *Message
	link                 *Link // for the next failure message
}

func (n *Node) newActivation(component int, trigger *Message) *activation {
	return &activation{
		node: n, instance: n.findInstance(component), generation: n.generation,
		trigger: trigger, affinity: n.random.Uint32(),
	}
}

// storeFields copies the fields of a received message into the activation's variables.
func (a *activation) storeFields(message *Message) {
	for i := range message.Type.Fields {
		if variable := message.Type.Fields[i].Variable; variable != ReasonVariable {
			a.values[variable] = message.Values[variable]
		}
	}
	if message.Type.Failure {
		a.recordFailure(message, message.Values[ReasonVariable])
	}
}

func (a *activation) recordFailure(message *Message, reason uint64) {
	a.failureCount++
	if a.firstFailure == nil {
		a.firstFailure, a.values[ReasonVariable] = message, reason
	}
}

func (a *activation) runSteps(steps []Step, next func()) {
	switch len(steps) {
	case 0:
		next()
	case 1:
		a.runStep(&steps[0], next)
	default:
		a.runStep(&steps[0], func() { a.runSteps(steps[1:], next) })
	}
}

func (a *activation) runStep(step *Step, next func()) {
	switch step.Operation {
	case Call, Send, Reply:
		a.scheduleSend(step, next)
	case Choice:
		a.runSteps(step.Branches[a.chooseBranch(step)], next)
	case Parallel:
		a.runParallel(step, next)
	case Loop:
		a.runIteration(step, 1, next)
	case Return:
	}
}

func (a *activation) runParallel(step *Step, next func()) {
	remaining := len(step.Branches)
	joinBranch := func() {
		if remaining--; remaining == 0 {
			next()
		}
	}
	for _, branch := range step.Branches {
		a.runSteps(branch, joinBranch)
	}
}

func (a *activation) runIteration(step *Step, iteration int, next func()) {
	a.runSteps(step.Branches[0], func() {
		if iteration < step.MaxIterations && a.decideRepeat(step) {
			a.runIteration(step, iteration+1, next)
		} else {
			next()
		}
	})
}

func (a *activation) decideRepeat(loop *Step) bool {
	if loop.Condition != OnFailure {
		return a.evaluateCondition(loop)
	}
	a.failureCount -= a.lastCallFailureCount
	return a.lastCallFailureCount > 0
}

func (a *activation) chooseBranch(step *Step) int {
	if step.Condition != Random {
		if a.evaluateCondition(step) {
			return 1
		}
		return 0
	}
	remainder := a.node.random.Float64()
	for branch, weight := range step.Weights {
		if remainder -= weight; remainder < 0 {
			return branch
		}
	}
	return 0
}

func (a *activation) evaluateCondition(step *Step) bool {
	switch step.Condition {
	case OnFault:
		return a.sampleFault(step.Probability)
	case OnFailure:
		return a.failureCount > 0
	case OnConflict:
		return !a.acquireLock(step.Lock)
	default:
		return a.node.random.Float64() < step.Probability
	}
}

func (a *activation) sampleFault(probability float64) bool {
	if system := a.node.system; system.FaultFactor != 0 && a.values[KeyVariable] == system.FaultKey {
		probability *= system.FaultFactor
	}
	return probability > 0 && a.node.random.Float64() < probability
}

func (a *activation) acquireLock(lock *Lock) bool {
	key, now := a.values[KeyVariable], a.node.runtime.Now()
	number := key/(2*lock.Count)*lock.Count + key%lock.Count
	holder := a.instance.locks[number]
	if holder.request != nil && holder.request.Values[KeyVariable] != key && now < holder.lockTime+int64(lock.Hold) {
		a.link = &Link{truth.LockLink, []*Message{holder.request}}
		return false
	}
	a.instance.locks[number] = lockHolder{a.trigger, now}
	return true
}

// lockHolder is the latest request that took a lock.
type lockHolder struct {
	request  *Message
	lockTime int64
}
