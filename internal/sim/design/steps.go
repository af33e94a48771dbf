package design

import (
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

// The range of the median processing time of a step. With queueing, causal gaps are near 200 µs.
const (
	minGap = 110 * time.Microsecond
	maxGap = 280 * time.Microsecond
)

type stepOption func(*app.Step)

func newStep(operation app.Operation, to, message string, options ...stepOption) app.Step {
	step := app.Step{Operation: operation, To: to, Message: message}
	for _, option := range options {
		option(&step)
	}
	return step
}

func newCall(to, message string, options ...stepOption) app.Step {
	return newStep(app.Call, to, message, options...)
}

func newSend(to, message string, options ...stepOption) app.Step {
	return newStep(app.Send, to, message, options...)
}

func newReply(message string, options ...stepOption) app.Step {
	return newStep(app.Reply, "", message, options...)
}

func withAllPeers(step *app.Step) { step.Routing = app.AllPeers }
func withSamePeer(step *app.Step) { step.Routing = app.SamePeer }

func withRoutingKey(key app.Variable) stepOption {
	return func(step *app.Step) { step.Routing, step.RoutingKey = app.PeerByKey, key }
}

func withTimeout(timeout time.Duration) stepOption {
	return func(step *app.Step) { step.Timeout = timeout }
}

func withService(median time.Duration) stepOption {
	return func(step *app.Step) { step.Service = median }
}

func withStall(probability float64, length time.Duration) stepOption {
	return func(step *app.Step) { step.StallProbability, step.Stall = probability, length }
}

func withAssignment(assignment app.Assignment) stepOption {
	return func(step *app.Step) { step.Assign = append(step.Assign, assignment) }
}

func withReason(reason uint64) stepOption {
	return withAssignment(app.Assignment{Variable: app.ReasonVariable, Base: reason})
}

func withCase(when string, steps ...app.Step) stepOption {
	return func(step *app.Step) {
		step.Cases = append(step.Cases, app.Case{When: when, Steps: slices.Clone(steps)})
	}
}

// withExit adds, for each outcome, a case that runs last and returns.
func withExit(last app.Step, outcomes ...string) stepOption {
	return func(step *app.Step) {
		for _, outcome := range outcomes {
			withCase(outcome, appendReturn(last)...)(step)
		}
	}
}

func appendReturn(steps ...app.Step) []app.Step {
	return append(slices.Clone(steps), app.Step{Operation: app.Return})
}

// newExit returns a choice that runs steps and returns if condition holds.
func newExit(condition app.Condition, steps ...app.Step) app.Step {
	return app.Step{Operation: app.Choice, Condition: condition, Branches: [][]app.Step{nil, appendReturn(steps...)}}
}

func newFault(probability float64, steps ...app.Step) app.Step {
	step := newExit(app.OnFault, steps...)
	step.Probability = probability
	return step
}

func newOptional(probability float64, steps ...app.Step) app.Step {
	return app.Step{Operation: app.Choice, Branches: [][]app.Step{nil, steps}, Weights: []float64{1 - probability, probability}}
}

// newParallel returns a parallel step with one step in each branch.
func newParallel(branches ...app.Step) app.Step {
	return app.Step{Operation: app.Parallel, Branches: slices.Collect(slices.Chunk(branches, 1))}
}

func newLoop(maxIterations int, repeatProbability float64, body ...app.Step) app.Step {
	return app.Step{Operation: app.Loop, MaxIterations: maxIterations, Probability: repeatProbability, Branches: [][]app.Step{body}}
}

func newRetry(maxIterations int, body ...app.Step) app.Step {
	return app.Step{Operation: app.Loop, MaxIterations: maxIterations, Condition: app.OnFailure, Branches: [][]app.Step{body}}
}

// assignGaps gives each step its own median processing time.
func (b *Application) assignGaps(random *rand.Rand) {
	for _, handler := range b.handlers {
		app.WalkSteps(handler.Steps, func(step *app.Step) {
			if step.Message != "" {
				step.Gap = minGap + time.Duration(random.Int64N(int64(maxGap-minGap)))
			}
		})
	}
}
