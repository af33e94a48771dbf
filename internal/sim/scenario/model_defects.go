package scenario

import (
	"slices"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
)

// omitHandlers removes a third of the handlers from structure.yaml.
func (b *builder) omitHandlers() {
	listed := slices.DeleteFunc(slices.Clone(b.Structure), (*app.Handler).IsClient)
	omitted := design.SampleSubset(listed, 3, b.random)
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
	for _, fault := range design.SampleSubset(faults, 2, b.random) {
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
		if step.To != "" && !handler.IsClient() && design.IsLeaf(b.Production.FindHandler(step.To, step.Message)) {
			candidates = append(candidates, len(present))
		}
		present = append(present, step)
	})
	for _, index := range design.SampleSubset(candidates, 6, b.random) {
		present[index].Unmodeled, earlier[index].Unmodeled = true, true
	}
	for _, handler := range b.Profiled.Handlers {
		handler.Steps = removeUnmodeled(handler.Steps)
	}
	b.focusQueries(func(step *simulate.Step) bool { return step.Unmodeled })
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
