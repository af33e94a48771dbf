package scenario

import (
	"math/rand/v2"
	"slices"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

// sampleSubset returns one in divisor of the values, rounded up.
func sampleSubset[T any](values []T, divisor int, random *rand.Rand) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:(len(values)+divisor-1)/divisor]
}

// omitHandlers removes a third of the handlers from structure.yaml.
func (b *builder) omitHandlers() {
	listed := slices.DeleteFunc(slices.Clone(b.Structure), (*app.Handler).IsClient)
	omitted := sampleSubset(listed, 3, b.random)
	b.Structure = slices.DeleteFunc(listed, func(handler *app.Handler) bool { return slices.Contains(omitted, handler) })
}

// disableLabFaults keeps half of the faults, and every stall, out of the test environment.
func (b *builder) disableLabFaults() {
	var faults []*app.Step
	b.Profiled.WalkSteps(func(_ *app.Handler, step *app.Step) {
		step.StallProbability = 0
		if step.Condition == app.OnFault {
			faults = append(faults, step)
		}
	})
	unprofiled := map[string]bool{}
	for _, fault := range sampleSubset(faults, 2, b.random) {
		fault.Probability = 0
		unprofiled[fault.Branches[1][0].Message] = true
	}
	b.focusQueries(func(step *simulate.Step) bool {
		return step.TimedOut || step.Cause == nil && unprofiled[step.Type.Name]
	})
}

// outdateModel turns the test environment and structure.yaml into an earlier release, which lacks a sixth
// of the calls and events to handlers that involve no further component.
func (b *builder) outdateModel() {
	var present, earlier []*app.Step // parallel, since both systems run the same application
	var candidates []int
	b.Profiled.WalkSteps(func(_ *app.Handler, step *app.Step) { earlier = append(earlier, step) })
	b.Production.WalkSteps(func(handler *app.Handler, step *app.Step) {
		if step.To != "" && !handler.IsClient() && isLeaf(b.Production.FindHandler(step.To, step.Message)) {
			candidates = append(candidates, len(present))
		}
		present = append(present, step)
	})
	for _, index := range sampleSubset(candidates, 6, b.random) {
		present[index].Unmodeled, earlier[index].Unmodeled = true, true
	}
	for _, handler := range b.Profiled.Handlers {
		handler.Steps = removeUnmodeled(handler.Steps)
	}
	b.focusQueries(func(step *simulate.Step) bool { return step.Unmodeled })
}

func isLeaf(handler *app.Handler) bool {
	leaf := true
	app.WalkSteps(handler.Steps, func(step *app.Step) { leaf = leaf && step.To == "" })
	return leaf
}

// removeUnmodeled removes the unmodeled steps, and the constructs that this leaves empty.
func removeUnmodeled(steps []app.Step) []app.Step {
	return slices.DeleteFunc(steps, func(step app.Step) bool {
		for i := range step.Cases {
			step.Cases[i].Steps = removeUnmodeled(step.Cases[i].Steps)
		}
		empty := len(step.Branches) > 0
		for i := range step.Branches {
			step.Branches[i] = removeUnmodeled(step.Branches[i])
			empty = empty && len(step.Branches[i]) == 0
		}
		return step.Unmodeled || empty
	})
}
