package design

import (
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

// The functions of this file add a trait of real programs to any compiled result of Deploy. Given equal
// random numbers, they make the same change to every deployment of an application.

const (
	// faultBoost multiplies the probability of the faults that a trait concerns.
	faultBoost       = 8
	retryBackoff     = 2 * time.Millisecond
	batchTime        = 5 * time.Millisecond
	branchStartGap   = 20 * time.Microsecond
	abortProbability = 0.001
	// A component refuses connections for outageTime after an abort with outageProbability.
	outageProbability = 0.0005
	outageTime        = 100 * time.Millisecond
	// The holder of a mutex stalls for mutexStall with mutexStallProbability.
	mutexStallProbability = 0.001
	mutexStall            = 120 * time.Millisecond
	// slowReplyProbability is the share of replies that come after the timeout of a call that is retried.
	slowReplyProbability = 0.004
	// A call that is tolerated fails with toleratedFaultProbability, and its caller by itself with ownFaultProbability.
	toleratedFaultProbability = 0.3
	ownFaultProbability       = 0.02
	// ownFaultReason is the reason of such a fault.
	ownFaultReason = 98
	// proceedCommand is the value of the field "command" in a call, and StopCommand that in the fail-safe command after it.
	proceedCommand = 4
	StopCommand    = 1
)

// SampleSubset returns one in divisor of the values, rounded up.
func SampleSubset[T any](values []T, divisor int, random *rand.Rand) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:(len(values)+divisor-1)/divisor]
}

func containsStep(handler *app.Handler, matches func(*app.Step) bool) (found bool) {
	app.WalkSteps(handler.Steps, func(step *app.Step) { found = found || matches(step) })
	return found
}

// IsLeaf reports whether handler involves no further component.
func IsLeaf(handler *app.Handler) bool {
	return !containsStep(handler, func(step *app.Step) bool { return step.To != "" })
}

func isFallibleLeaf(handler *app.Handler) bool {
	return IsLeaf(handler) && containsStep(handler, func(step *app.Step) bool { return step.Condition == app.OnFault })
}

func isDevice(handler *app.Handler) bool {
	return containsStep(handler, func(step *app.Step) bool { return step.Service > 0 })
}

// interaction is a call or a send outside the clients, with the handler that it starts.
type interaction struct {
	*app.Step
	callee *app.Handler
}

func listInteractions(system *app.System, matches func(interaction) bool) (listed []interaction) {
	system.WalkSteps(func(handler *app.Handler, step *app.Step) {
		candidate := (interaction{step, system.FindHandler(step.To, step.Message)})
		if step.To != "" && !handler.IsClient() && matches(candidate) {
			listed = append(listed, candidate)
		}
	})
	return listed
}

// listCallees returns each handler of interactions once.
func listCallees(interactions []interaction) (callees []*app.Handler) {
	for _, listed := range interactions {
		if !slices.Contains(callees, listed.callee) {
			callees = append(callees, listed.callee)
		}
	}
	return callees
}

func boostFaults(handlers []*app.Handler) {
	for _, handler := range handlers {
		app.WalkSteps(handler.Steps, func(step *app.Step) {
			if step.Condition == app.OnFault && step.Branches[1][0].Operation == app.Reply {
				step.Probability *= faultBoost
			}
		})
	}
}

func isFailureOutcome(system *app.System, outcome string) bool {
	return outcome == app.TimeoutOutcome || outcome == app.AbortedOutcome || system.FindType(outcome).Failure
}

// findFailureCase returns the first case of step for a failure, or nil.
func findFailureCase(system *app.System, step *app.Step) *app.Case {
	for i := range step.Cases {
		if isFailureOutcome(system, step.Cases[i].When) {
			return &step.Cases[i]
		}
	}
	return nil
}

// AddRetries repeats half of the calls to leaves once after any failure, and makes those leaves fail more often.
func AddRetries(system *app.System, random *rand.Rand) {
	calls := SampleSubset(listInteractions(system, func(i interaction) bool {
		return isFallibleLeaf(i.callee) && findFailureCase(system, i.Step) != nil
	}), 2, random)
	boostFaults(listCallees(calls))
	for _, call := range calls {
		call.Retried = true
		retry := *call.Step
		retry.Service = retryBackoff
		call.Cases = slices.Clone(call.Cases)
		for i := range call.Cases {
			if isFailureOutcome(system, call.Cases[i].When) {
				call.Cases[i].Steps = []app.Step{retry}
			}
		}
		if reply := &call.callee.Steps[len(call.callee.Steps)-1]; call.Timeout > 0 && reply.Stall == 0 {
			withStall(slowReplyProbability, call.Timeout*3/2)(reply)
		}
	}
}

// findFailureExit returns the failure reply with which the handler of call ends after its failure, or nil.
func findFailureExit(system *app.System, call interaction) *app.Step {
	failed := findFailureCase(system, call.Step)
	if failed != nil && failed.Steps[0].Operation == app.Reply && isFallibleLeaf(call.callee) {
		return &failed.Steps[0]
	}
	return nil
}

// AddToleratedFailures makes half of the handlers that end after the failure of a leaf call another leaf first, as a
// cache: that fails often, and they ignore it. They then also fail by themselves at times.
func AddToleratedFailures(system *app.System, random *rand.Rand) {
	var calls []interaction
	var handlers []*app.Handler
	for _, handler := range system.Handlers {
		for index := range handler.Steps {
			step := &handler.Steps[index]
			call := interaction{step, system.FindHandler(step.To, step.Message)}
			if findFailureExit(system, call) != nil && !slices.Contains(handlers, handler) {
				calls, handlers = append(calls, call), append(handlers, handler)
			}
		}
	}
	for _, call := range SampleSubset(calls, 2, random) {
		handler := handlers[slices.Index(calls, call)]
		lookup := addCacheLookup(system, call)
		refusal := *findFailureExit(system, call)
		refusal.Assign = slices.Clip(refusal.Assign)
		withReason(ownFaultReason)(&refusal)
		handler.Steps = slices.Insert(slices.Clone(handler.Steps), 0, lookup, newFault(ownFaultProbability, refusal))
	}
}

// addCacheLookup returns a tolerated call to the class that call addresses. It adds its types and its handler, unless
// they exist.
func addCacheLookup(system *app.System, call interaction) app.Step {
	name := call.Message + "Lookup"
	if !slices.ContainsFunc(system.Types, func(t *app.MessageType) bool { return t.Name == name }) {
		request := *system.FindType(call.Message)
		request.Name = name
		system.Types = append(system.Types, &request,
			&app.MessageType{Name: name + "Done", Kind: app.KindReply, Transport: request.Transport},
			&app.MessageType{Name: name + "Failed", Kind: app.KindReply, Transport: request.Transport, Failure: true})
		failed, done := newReply(name+"Failed"), newReply(name+"Done")
		failed.Gap, done.Gap = minGap, minGap
		system.Handlers = append(system.Handlers,
			&app.Handler{Class: call.To, Trigger: name, Steps: []app.Step{newFault(toleratedFaultProbability, failed), done}})
	}
	return app.Step{
		Operation: app.Call, To: call.To, Message: name, Gap: call.Gap, Timeout: call.Timeout, Assign: call.Assign, Tolerated: true,
	}
}

// AddFailSafeCommands makes half of the handlers that end after the failure of a leaf first send it the same call with
// another value of a new field. That is no retry: they fail whatever its outcome. Those leaves fail more often.
func AddFailSafeCommands(system *app.System, random *rand.Rand) {
	calls := SampleSubset(listInteractions(system, func(i interaction) bool { return findFailureExit(system, i) != nil }), 2, random)
	boostFaults(listCallees(calls))
	for _, callee := range listCallees(calls) {
		request := system.FindType(callee.Trigger)
		request.Fields = append(slices.Clip(request.Fields), app.Field{Name: "command", Size: 1, Variable: app.FirstDecoyVariable})
	}
	assignCommand := func(step *app.Step, value uint64) {
		step.Assign = append(slices.Clip(step.Assign), app.Assignment{Variable: app.FirstDecoyVariable, Base: value})
	}
	for _, call := range listInteractions(system, func(i interaction) bool { return slices.Contains(listCallees(calls), i.callee) }) {
		assignCommand(call.Step, proceedCommand)
	}
	for _, call := range calls {
		stop := *call.Step
		stop.Cases, stop.Tolerated = nil, true
		assignCommand(&stop, StopCommand)
		call.Cases = slices.Clone(call.Cases)
		for i := range call.Cases {
			if isFailureOutcome(system, call.Cases[i].When) {
				call.Cases[i].Steps = slices.Concat([]app.Step{stop}, call.Cases[i].Steps)
			}
		}
	}
}

// AddSingleFlight lets concurrent activations with one key share half of the single calls to fallible
// leaves, devices first.
func AddSingleFlight(system *app.System, random *rand.Rand) {
	var calls []interaction
	for _, device := range []bool{true, false} {
		calls = append(calls, SampleSubset(listInteractions(system, func(i interaction) bool {
			return i.Operation == app.Call && i.Routing != app.AllPeers && isFallibleLeaf(i.callee) && isDevice(i.callee) == device
		}), 2, random)...)
	}
	boostFaults(listCallees(calls))
	for _, call := range calls {
		call.Sharing = app.SingleFlight
	}
}

// AddBatches lets a third of the single calls and events to leaves collect the activations of batchTime.
func AddBatches(system *app.System, random *rand.Rand) {
	for _, operation := range []app.Operation{app.Call, app.Send} {
		for _, write := range SampleSubset(listInteractions(system, func(i interaction) bool {
			return i.Operation == operation && i.Routing != app.AllPeers && i.Sharing == app.Unshared &&
				IsLeaf(i.callee) && !system.FindType(i.Message).Failure
		}), 3, random) {
			write.Sharing, write.Service = app.Batch, batchTime
		}
	}
}

// addPools marks one of the handlers of each class that has no pool yet, and returns those.
func addPools(system *app.System, handlers []*app.Handler, random *rand.Rand) (pooled []*app.Handler) {
	for _, handler := range SampleSubset(handlers, 1, random) {
		if !slices.ContainsFunc(system.Handlers, func(other *app.Handler) bool { return other.Class == handler.Class && other.Pooled }) {
			handler.Pooled = true
			pooled = append(pooled, handler)
		}
	}
	return pooled
}

// AddWorkerPools gives one call handler of each class a pool whose workers block until the reply.
func AddWorkerPools(system *app.System, random *rand.Rand) {
	addPools(system, listCallees(listInteractions(system, func(i interaction) bool { return i.Operation == app.Call })), random)
}

// AddMutexes serializes fast handlers whose callers have a timeout, and makes a holder stall at times.
func AddMutexes(system *app.System, random *rand.Rand) {
	for _, handler := range addPools(system, listCallees(listInteractions(system, func(i interaction) bool {
		return i.Timeout > 0 && i.Timeout < mutexStall && IsLeaf(i.callee) && !isDevice(i.callee)
	})), random) {
		withStall(mutexStallProbability, mutexStall)(&handler.Steps[len(handler.Steps)-1])
	}
}

// ShareParallelStarts moves the delay of a parallel step's first sends into one that its branches share.
func ShareParallelStarts(system *app.System, _ *rand.Rand) {
	system.WalkSteps(func(_ *app.Handler, parallel *app.Step) {
		if parallel.Operation != app.Parallel {
			return
		}
		for _, branch := range parallel.Branches {
			if first := &branch[0]; first.Message != "" {
				parallel.Gap, first.Gap = max(parallel.Gap, first.Gap), branchStartGap
			}
		}
	})
}

// HandleAborts makes each call that handles a failure reply treat a lost connection likewise.
func HandleAborts(system *app.System, _ *rand.Rand) {
	for _, call := range listInteractions(system, func(i interaction) bool { return findFailureCase(system, i.Step) != nil }) {
		if call.FindCase(app.TimeoutOutcome) == nil && call.FindCase(app.AbortedOutcome) == nil {
			call.Cases = append(slices.Clip(call.Cases), app.Case{
				When:  app.AbortedOutcome,
				Steps: findFailureCase(system, call.Step).Steps,
			})
		}
	}
}

func addAborts(system *app.System, probability float64, downtime time.Duration) {
	for _, handler := range listCallees(listInteractions(system, func(i interaction) bool {
		return i.Operation == app.Call && isFallibleLeaf(i.callee) && system.FindType(i.Message).Transport == app.TCP
	})) {
		abort := app.Step{Operation: app.Abort, Gap: minGap, Downtime: downtime}
		handler.Steps = slices.Insert(handler.Steps, 0, app.Step{
			Operation: app.Choice, Condition: app.OnFault, Probability: probability, Branches: [][]app.Step{nil, {abort}},
		})
	}
	HandleAborts(system, nil)
}

// AddAborts makes fallible leaves close the connection at times, without a reply.
func AddAborts(system *app.System, _ *rand.Rand) { addAborts(system, abortProbability, 0) }

// AddOutages makes fallible leaves close the connection at times, and then refuse new ones.
func AddOutages(system *app.System, _ *rand.Rand) { addAborts(system, outageProbability, outageTime) }

// AddBreakers puts a circuit breaker before each call to a fallible leaf whose failure ends the handler.
func AddBreakers(system *app.System, _ *rand.Rand) {
	for _, handler := range system.Handlers {
		for index := len(handler.Steps) - 1; index >= 0; index-- {
			call := &handler.Steps[index]
			failed := findFailureCase(system, call)
			if failed == nil || failed.Steps[0].Operation != app.Reply || !isFallibleLeaf(system.FindHandler(call.To, call.Message)) {
				continue
			}
			if slices.ContainsFunc(handler.Steps, func(step app.Step) bool { return step.Breaker == call.Message }) {
				continue // a later call of this type has the breaker
			}
			refusal := failed.Steps[0]
			refusal.Assign = slices.Clip(refusal.Assign)
			withReason(app.OpenBreakerReason)(&refusal)
			exit := newExit(app.OnOpenBreaker, refusal)
			call.Breaker, exit.Breaker = call.Message, call.Message
			handler.Steps = slices.Insert(handler.Steps, index, exit)
		}
	}
}

// AddDecoys adds opaque fields that resemble identifiers, but that no handler copies: a coarse time, on which
// most messages of a request agree, the sender's id, and a random number.
func AddDecoys(system *app.System, random *rand.Rand) {
	decoys := []app.Assignment{
		{Variable: app.FirstDecoyVariable, Generator: app.Clock, Range: uint64(100 * time.Millisecond)},
		{Variable: app.FirstDecoyVariable + 1, Generator: app.Instance},
		{Variable: app.FirstDecoyVariable + 2, Generator: app.Zipf, Base: HotKey, Range: keyCount},
	}
	for _, messageType := range system.Types {
		for _, decoy := range SampleSubset(decoys, 2, random) {
			index := min(1, len(messageType.Fields)) // queries filter by the first field
			index += random.IntN(len(messageType.Fields) - index + 1)
			messageType.Fields = slices.Insert(messageType.Fields, index, app.Field{Size: 2 << random.IntN(2), Variable: decoy.Variable})
		}
	}
	system.WalkSteps(func(_ *app.Handler, step *app.Step) {
		if step.Message != "" {
			step.Assign = slices.Concat(step.Assign, decoys)
		}
	})
}
