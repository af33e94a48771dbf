package design

import (
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

const (
	maxHiddenDepth = 4
	maxPeerCount   = 6
	// A handler with more than wideBudget messages works concurrently, so a failure cuts few of them off.
	wideBudget = 40
	// silentBranchProbability is the probability of a rare hidden branch that leaves no message on the wire.
	silentBranchProbability = 0.004
)

// handlerBuilder generates the steps of one handler. A budget is the intended number of messages.
type handlerBuilder struct {
	*generator
	class            int
	hiddenDepth      int
	reuseProbability float64          // that a step addresses an existing endpoint
	isDevice         bool             // the handler has a long service time
	lastCallee       *endpoint        // if not nil, the handler calls it before it replies
	call             *app.MessageType // the trigger, while it is a call that has no reply yet
	failure          string           // the failure reply, once a step needs it
	alarm            *app.Step        // sends the failure event, once a step needs it
}

// addEndpoint generates a handler and, first, the handlers that it addresses.
func (g *generator) addEndpoint(class int, kind app.Kind, budget float64, hiddenDepth int) *endpoint {
	return g.newHandlerBuilder(class, hiddenDepth).buildEndpoint(kind, budget)
}

func (g *generator) newHandlerBuilder(class, hiddenDepth int) *handlerBuilder {
	return &handlerBuilder{generator: g, class: class, hiddenDepth: hiddenDepth, reuseProbability: 0.5}
}

// addPipeline generates a chain of calls through every class of the first host template to a remote
// device, so that all components of such a host hold open requests.
func (g *generator) addPipeline(budget float64) *endpoint {
	device := g.newHandlerBuilder(ComponentsPerHost+g.random.IntN(len(g.classes)-ComponentsPerHost), 0)
	device.isDevice = true
	next := device.buildEndpoint(app.KindCall, 0)
	for class := ComponentsPerHost - 1; class >= 0; class-- {
		stage := g.newHandlerBuilder(class, class)
		stage.lastCallee = next
		next = stage.buildEndpoint(app.KindCall, budget/ComponentsPerHost)
	}
	return next
}

func (h *handlerBuilder) buildEndpoint(kind app.Kind, budget float64) *endpoint {
	request := h.addRequestType(kind)
	added := &endpoint{class: h.class, kind: kind, trigger: request.Name}
	var steps []app.Step
	if kind == app.KindCall {
		h.call = request
		steps, added.cost = h.generateCallHandler(budget - 2)
	} else {
		steps, added.cost = h.generateSteps(budget - 1)
		added.cost.service = 0 // the sender does not wait
	}
	added.cost.messages++
	added.failure = h.failure
	h.addHandler(h.classes[h.class], request.Name, steps...)
	h.endpoints = append(h.endpoints, added)
	return added
}

func (h *handlerBuilder) generateCallHandler(budget float64) (steps []app.Step, total cost) {
	reply := newReply(h.addSuccessType(h.call, "Done"))
	switch {
	case h.lastCallee != nil:
		steps, total = h.generateSteps(budget)
		step, stepCost := h.addressTarget(h.lastCallee, false)
		steps = append(steps, h.propagateFailures(step, h.lastCallee), reply)
		total.addConcurrent(stepCost, 1)
	case budget < 1:
		steps, total = h.generateLeaf(reply)
	case budget < 10 && h.sampleEvent(0.15): // it replies first, and then works
		h.call = nil
		steps, total = h.generateSteps(budget)
		steps = slices.Insert(steps, 0, reply)
		total.service = 0
	default:
		steps, total = h.generateSteps(budget)
		steps = append(steps, reply)
		if budget < 10 && h.sampleEvent(0.25) {
			total.ownFault = h.sampleFaultProbability()
			steps = slices.Insert(steps, 0, newFault(total.ownFault, h.newOriginalFailure()))
		}
	}
	total.messages++
	total.calls++
	if total.service > 0 {
		total.slowCalls++
	}
	return steps, total
}

// generateLeaf returns a handler that only replies, at once or after a device's service time.
func (h *handlerBuilder) generateLeaf(reply app.Step) (steps []app.Step, total cost) {
	if h.isDevice {
		total.service = h.sampleBetween(100, 150)
	} else if h.sampleEvent(0.4) {
		total.service = h.sampleBetween(5, 100)
	}
	if total.service > 0 {
		reply.Service = h.scaleService(total.service)
		withStall(0.0002, h.scaleTimeout(6*total.service))(&reply)
	}
	if h.sampleEvent(0.7) {
		total.ownFault = h.sampleFaultProbability()
		failure := h.newOriginalFailure()
		failure.Service = reply.Service
		steps = append(steps, newFault(total.ownFault, failure))
	}
	return append(steps, reply), total
}

// newFailure returns the step that propagates a failure: a reply if one is due, and otherwise an event.
func (h *handlerBuilder) newFailure() app.Step {
	if h.call != nil {
		if h.failure == "" {
			h.failure = h.addFailureType(h.call.Name+"Failed", app.KindReply, h.call.Transport)
		}
		return newReply(h.failure, withOwnUnit)
	}
	if h.alarm == nil {
		name := h.addFailureType(fmt.Sprint("Alarm", len(h.types)+1), app.KindEvent, app.TCP)
		receiver := h.sampleClass(false)
		h.addHandler(h.findLink(h.class, receiver, 2).to, name)
		h.alarm = new(newSend(h.classes[receiver], name, withOwnUnit))
	}
	return *h.alarm
}

func (h *handlerBuilder) newOriginalFailure() app.Step {
	step := h.newFailure()
	withReason(uint64(1 + len(h.types)%(app.TimeoutReason-1)))(&step)
	return step
}

// generateSteps divides budget among up to three constructs.
func (h *handlerBuilder) generateSteps(budget float64) (steps []app.Step, total cost) {
	for remaining := 1 + h.random.IntN(3); remaining > 0 && budget-total.messages >= 1; remaining-- {
		share := 1.0
		if budget-total.messages > wideBudget {
			share = h.sampleBetween(0.85, 1)
		} else if remaining > 1 {
			share = h.sampleBetween(0.05, 0.7)
		}
		construct, constructCost := h.generateConstruct(share * (budget - total.messages))
		steps = append(steps, construct...)
		total.addConcurrent(constructCost, 1)
	}
	if len(steps) > 0 && h.hiddenDepth < maxHiddenDepth && h.sampleEvent(0.1) {
		target := h.addEndpoint(h.sampleClass(true), app.KindEvent, 0, h.hiddenDepth+1)
		h.findLink(h.class, target.class, 1)
		steps = slices.Insert(steps, 0, newOptional(silentBranchProbability, h.newInteraction(target)))
	}
	return steps, total
}

func (h *handlerBuilder) generateConstruct(budget float64) (steps []app.Step, total cost) {
	switch selector := h.random.IntN(10); {
	case selector < 3 && budget >= 4, selector < 6 && budget > wideBudget:
		return h.generateParallel(budget)
	case selector == 3:
		return h.generateChoice(budget)
	case selector == 4:
		repeat := h.sampleBetween(0.1, 0.5)
		maxIterations := 2 + h.random.IntN(3)
		step, target, stepCost := h.generateInteraction(budget*(1-repeat), true)
		total.addConcurrent(stepCost, 1/(1-repeat))
		total.service *= 2
		return []app.Step{newLoop(maxIterations, repeat, h.propagateFailures(step, target))}, total
	default:
		step, target, stepCost := h.generateInteraction(budget, false)
		if selector == 5 && budget < 12 && target.failure != "" && step.Routing != app.AllPeers {
			return []app.Step{newRetry(2+h.random.IntN(2), step), newExit(app.OnFailure, h.newFailure())}, stepCost
		}
		return []app.Step{h.propagateFailures(step, target)}, stepCost
	}
}

func (h *handlerBuilder) generateParallel(budget float64) (steps []app.Step, total cost) {
	branches := make([]app.Step, 2+h.random.IntN(2))
	canFail := false
	longestService := 0.0
	for i := range branches {
		step, target, stepCost := h.generateInteraction(budget/float64(len(branches)), false)
		branches[i], canFail = step, canFail || target.failure != "" || step.Timeout > 0
		total.addConcurrent(stepCost, 1)
		longestService = max(longestService, stepCost.service)
	}
	total.service = longestService
	steps = []app.Step{newParallel(branches...)}
	if canFail {
		steps = append(steps, newExit(app.OnFailure, h.newFailure()))
	}
	return steps, total
}

// generateChoice returns a choice between two interactions, or between one and nothing.
func (h *handlerBuilder) generateChoice(budget float64) (steps []app.Step, total cost) {
	choice := newOptional(h.sampleBetween(0.2, 0.8))
	for branch := h.random.IntN(2); branch < 2; branch++ {
		step, target, stepCost := h.generateInteraction(min(budget, 20), branch == 1)
		choice.Branches[branch] = []app.Step{h.propagateFailures(step, target)}
		total.addConcurrent(stepCost, choice.Weights[branch])
	}
	return []app.Step{choice}, total
}

func (h *handlerBuilder) propagateFailures(step app.Step, target *endpoint) app.Step {
	if target.failure != "" {
		withExit(h.newFailure(), target.failure)(&step)
	}
	if step.Timeout > 0 {
		withExit(h.newFailure(), app.TimeoutOutcome)(&step)
	}
	return step
}

// generateInteraction returns a call or a send. With needsEvidence, it avoids targets that stay off the
// wire: a branch that is both frequent and silent could not be reconstructed by any method.
func (h *handlerBuilder) generateInteraction(budget float64, needsEvidence bool) (step app.Step, target *endpoint, total cost) {
	fanout := h.sampleEvent(0.25) || budget > 15 && h.sampleEvent(0.6)
	target = h.findReusable(budget, needsEvidence)
	if target != nil {
		fanout = fanout && target.cost.messages*2 <= budget
	} else {
		target = h.addTarget(budget, fanout, needsEvidence)
	}
	step, total = h.addressTarget(target, fanout)
	return step, target, total
}

// addressTarget returns a step that addresses target, with a random routing and timeout.
func (h *handlerBuilder) addressTarget(target *endpoint, fanout bool) (step app.Step, total cost) {
	peers := h.findLink(h.class, target.class, maxPeerCount)
	count := 1.0
	step = h.newInteraction(target)
	if fanout {
		step.Routing, count = app.AllPeers, float64(peers.count)
	} else if selector := h.random.IntN(5); selector < 3 {
		[]stepOption{withSamePeer, withRoutingKey(app.KeyVariable), withRoutingKey(zoneVariable)}[selector](&step)
	}
	// A datagram may be lost, so such a call always has a timeout.
	if step.Operation == app.Call && (h.sampleEvent(0.6) || h.isDatagram(target)) {
		step.Timeout = time.Duration(4+h.random.IntN(6)) * 10 * time.Millisecond
		if target.cost.service > 0 {
			step.Timeout = h.scaleTimeout(4 * target.cost.service)
		}
	}
	hiddenCount := 0.0
	if peers.local {
		hiddenCount = count / float64(peers.count)
	}
	total.addConcurrent(target.cost, count)
	if step.Operation == app.Call {
		total.hidden += hiddenCount // the replies
	}
	total.addConcurrent(cost{hidden: 1, hiddenFaults: target.cost.ownFault}, hiddenCount)
	total.addConcurrent(cost{wireFaults: target.cost.ownFault}, count-hiddenCount)
	return step, total
}

func (g *generator) isDatagram(target *endpoint) bool {
	return slices.ContainsFunc(g.types, func(t *app.MessageType) bool { return t.Name == target.trigger && t.Transport == app.UDP })
}

func (h *handlerBuilder) addTarget(budget float64, fanout, needsEvidence bool) *endpoint {
	local := h.hiddenDepth < maxHiddenDepth && h.sampleEvent(0.6) && (!needsEvidence || budget >= 8)
	class := h.sampleClass(local)
	kind := app.KindCall
	hiddenDepth := 0
	if local {
		hiddenDepth = h.hiddenDepth + 1
	}
	if peers := h.findLink(h.class, class, maxPeerCount); fanout {
		budget /= float64(peers.count)
	}
	if budget < 8 && h.sampleEvent(0.2) || h.call == nil && h.sampleEvent(0.4) || h.EventHeavy && h.call == nil && h.sampleEvent(0.9) {
		kind = app.KindEvent
	}
	return h.addEndpoint(class, kind, budget, hiddenDepth)
}

// findReusable returns an existing endpoint that fits budget, or nil. It prefers those that this class
// addresses already, so that several of its handlers send the same message type.
func (h *handlerBuilder) findReusable(budget float64, needsEvidence bool) *endpoint {
	var candidates, linked []*endpoint
	for _, candidate := range h.endpoints {
		size := candidate.cost.messages
		if candidate.class == h.class || size > max(2, 1.3*budget) || size < budget/3 ||
			shareHost(h.class, candidate.class) && (h.hiddenDepth > 0 && size > 2 || needsEvidence && size-candidate.cost.hidden <= 2) {
			continue
		}
		candidates = append(candidates, candidate)
		if slices.ContainsFunc(h.links, func(l link) bool { return l.from == h.classes[h.class] && l.to == h.classes[candidate.class] }) {
			linked = append(linked, candidate)
		}
	}
	if len(linked) > 0 {
		candidates = linked
	}
	if len(candidates) == 0 || !h.sampleEvent(h.reuseProbability) {
		return nil
	}
	return candidates[h.random.IntN(len(candidates))]
}

// sampleClass returns another class, of the same host template or of a different one.
func (h *handlerBuilder) sampleClass(local bool) int {
	for {
		if class := h.random.IntN(len(h.classes)); class != h.class && shareHost(class, h.class) == local {
			return class
		}
	}
}
