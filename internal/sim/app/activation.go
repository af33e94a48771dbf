package app

import "slices"

// activation is one run of a handler. Steps run in continuation-passing style: each calls next when it
// has ended, and Return ends the handler by not calling it.
type activation struct {
	node       *Node
	instance   *instance
	generation int
	trigger    *Message // nil in a client handler
	values     Values
	affinity   uint32 // selects the peer of SamePeer steps
	// failures lists those that the activation took in and no retry recovered, in order.
	failures       []failure
	lastCallFailed bool
	link           *Link // of the lock or breaker that refused
	pool           *pool // of which it holds a worker
	startTime      int64 // of holding it
}

// failure is a failure message or a call without a reply.
type failure struct {
	message *Message // nil if it belongs to a call that another activation made
	link    *Link    // to that call's failure
	reason  uint64
	step    *Step // the call step; nil for a trigger
}

func (f failure) getCallee() int {
	switch {
	case f.message == nil:
		return anyCallee
	case f.message.Type.Kind == KindCall:
		return f.message.To
	default:
		return f.message.From
	}
}

func (n *Node) newActivation(component int, trigger *Message) *activation {
	return &activation{
		node: n, instance: n.findInstance(component), generation: n.generation,
		trigger: trigger, affinity: n.random.Uint32(),
	}
}

// isAlive reports whether the node has not crashed since the activation started.
func (a *activation) isAlive() bool { return a.generation == a.node.generation }

// storeFields copies the fields of a message that step received into the activation's variables.
func (a *activation) storeFields(message *Message, step *Step) {
	for i := range message.Type.Fields {
		if variable := message.Type.Fields[i].Variable; variable != ReasonVariable {
			a.values[variable] = message.Values[variable]
		}
	}
	if message.Type.Failure {
		a.failures = append(a.failures, failure{message: message, reason: message.Values[ReasonVariable], step: step})
	}
}

// anyCallee stands for all callees in recoverFailures.
const anyCallee = -1

// recoverFailures removes the failures of callee in the earlier attempts of step.
func (a *activation) recoverFailures(step *Step, callee int) {
	a.failures = slices.DeleteFunc(a.failures, func(earlier failure) bool {
		recovered := earlier.step != nil && earlier.step.Retried && earlier.step.Message == step.Message &&
			(callee == anyCallee || callee == earlier.getCallee())
		if recovered && earlier.message != nil {
			earlier.message.Recovered = true
		}
		return recovered
	})
}

// attributeFailure sets the origin of a failure message that step sends. A step that assigns a reason is an
// origin. Any other propagates the first failure of the calls in whose cases it lies, or else the first of all.
func (a *activation) attributeFailure(message *Message, step *Step) {
	assignsReason := slices.ContainsFunc(step.Assign, func(assignment Assignment) bool { return assignment.Variable == ReasonVariable })
	if assignsReason || len(a.failures) == 0 {
		message.Link = a.link
		return
	}
	first := a.failures[max(slices.IndexFunc(a.failures, step.reactsTo), 0)]
	message.Cause = first.message
	message.Link = first.link
	a.values[ReasonVariable] = first.reason
}

// reactsTo reports whether s lies in a case of the call that had the failure.
func (s *Step) reactsTo(received failure) bool {
	return received.step != nil && slices.Contains(s.enclosingCalls, callTarget{received.step.To, received.step.Message})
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
		if step.Gap == 0 {
			a.runParallel(step, next)
		} else {
			a.runAfterDelays(step, func() { a.runParallel(step, next) })
		}
	case Loop:
		a.runIteration(step, 1, next)
	case Abort:
		a.runAfterDelays(step, func() { a.abortTrigger(step) })
	case Return:
	}
}

func (a *activation) runParallel(step *Step, next func()) {
	remaining := len(step.Branches)
	joinBranch := func() {
		remaining--
		if remaining == 0 {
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
	if loop.Condition == OnFailure {
		return a.lastCallFailed
	}
	return a.evaluateCondition(loop)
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
		remainder -= weight
		if remainder < 0 {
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
		return len(a.failures) > 0
	case OnConflict:
		return !a.acquireLock(step.Lock)
	case OnOpenBreaker:
		return a.isBreakerOpen(step.Breaker)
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
