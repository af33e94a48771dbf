package program

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A retry is a call that a handler makes because an earlier one failed. The next call of a sequence or of a loop is none.

// markRepeatedCalls sets Instruction.isRepeatedRegardless in block. isRepeated is its value for the innermost loop around block.
func (l *Library) markRepeatedCalls(steps []model.Step, block []Instruction, isRepeated bool) {
	for index := range block {
		step, instruction := &steps[index], &block[index]
		instruction.isRepeatedRegardless = isRepeated
		for position, callCase := range step.Cases {
			l.markRepeatedCalls(callCase.Steps, instruction.Branches[position], isRepeated)
		}
		for position, branch := range step.Branches {
			l.markRepeatedCalls(branch, instruction.Branches[position], instruction.Operation != Loop && isRepeated ||
				instruction.Operation == Loop && l.repeatsRegardless(step))
		}
	}
}

// repeatsRegardless reports whether the profile shows loop with a further iteration although no call had failed. It is false
// if the loop ends far less often right after a failure, since it then holds the retries of its items too.
func (l *Library) repeatsRegardless(loop *model.Step) bool {
	const minExpectedExitCount = 3
	repeat := guard{branches: []bool{false, true}, decisions: loop.Decisions}
	counted := repeat.count(func(context *model.Decision) bool { return context.Iteration > 0 && !context.Failed })
	after := repeat.count(func(context *model.Decision) bool {
		return context.Iteration > 0 && l.findFailureState(context.Failed, l.findType(context.Previous)) == hasJustFailed
	})
	exitCount, expectedExitCount := after.total-after.passed, float64(after.total*(counted.total-counted.passed))/max(counted.total, 1)
	hasRetries := expectedExitCount >= minExpectedExitCount && exitCount+exitCount < expectedExitCount
	return counted.passed > float64(maxMisalignedShare*counted.total) && !hasRetries
}

// SendsRegardless reports whether handler also sends later if the call of earlier succeeds.
func (l *Library) SendsRegardless(handler *Handler, later *Instruction, earlier *EarlierFailure) bool {
	first := earlier.Instruction
	if later.Index <= first.Index {
		return later.isRepeatedRegardless
	}
	if first.Encloses(later) || first.hasOnlyFailed || !slices.ContainsFunc(first.Outcomes, first.continuesAfterSuccess) {
		return false
	}
	guards := later.listGuardsAfter(first)
	if len(guards) == 0 {
		return true
	}
	baseline := l.countBaseline(handler, guards)
	after, _ := l.countAfter(earlier, guards)
	share := baseline.passed / max(baseline.total, 1)
	return share > maxMisalignedShare && share+share >= after.passed/max(after.total, 1)
}

// continuesAfterSuccess reports whether outcome is a success of the call i whose case does not end the activation.
func (i *Instruction) continuesAfterSuccess(outcome Outcome) bool {
	return !outcome.Failure && (outcome.Case < 0 ||
		!slices.ContainsFunc(i.Branches[outcome.Case], func(next Instruction) bool { return next.Operation == Return }))
}

// listInstanceFields returns the indexes of the fields of messageType whose value depends only on sender and receiver.
func (l *Library) listInstanceFields(messageType wire.TypeIndex, bindings []model.Binding) (fields []int) {
	for index, field := range l.Model.Types[messageType].Fields {
		if slices.ContainsFunc(bindings, func(binding model.Binding) bool { return binding.PerInstance && binding.Field == field.Name }) {
			fields = append(fields, index)
		}
	}
	return fields
}
