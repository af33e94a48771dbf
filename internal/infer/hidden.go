package infer

import (
	"math"

	"kilntrace/internal/infer/program"
	"kilntrace/internal/wire"
)

// bound is the earliest wire event that waits for a step.
type bound struct {
	time      int64
	remaining int64 // typical delay from the step to that event
	// tight: nothing else delays that event, so hidden delays stretch to fill the time.
	tight bool
}

// estimateTimes places the hidden steps between the wire events around them, in proportion to their
// typical delays.
func (r *replayer) estimateTimes() {
	transit := max(r.library.Transit.Median.Nanoseconds(), 1)
	findDelay := func(index int) int64 { return max(r.details[index].instruction.Delay.Median.Nanoseconds(), 1) }
	bounds := make([]bound, len(r.steps))
	for index := range bounds {
		bounds[index].time = math.MaxInt64
	}
	for index := len(r.steps) - 1; index > 0; index-- {
		next := bounds[index]
		next.remaining += transit
		if r.steps[index].Event != nil {
			next = bound{time: r.steps[index].SendTime, tight: true}
		}
		for _, wait := range r.details[index].waits {
			if next.time != math.MaxInt64 && next.time-wait.offset < bounds[wait.step].time {
				bounds[wait.step] = bound{next.time - wait.offset, next.remaining + findDelay(index), next.tight && len(r.details[index].waits) == 1}
			}
		}
	}
	if timer := &r.steps[0]; timer.Event == nil {
		timer.SendTime = bounds[0].time - bounds[0].remaining
		timer.ReceiveTime = timer.SendTime
	}
	for index := 1; index < len(r.steps); index++ {
		step, next := &r.steps[index], bounds[index]
		if step.Event != nil {
			continue
		}
		ready := int64(math.MinInt64)
		for _, wait := range r.details[index].waits {
			ready = max(ready, r.findTime(wait))
		}
		scale := 1.0
		if available, typical := next.time-ready, findDelay(index)+transit+next.remaining; next.tight || available < typical {
			scale = float64(max(available, 0)) / float64(typical)
		}
		step.SendTime = ready + int64(scale*float64(findDelay(index)))
		step.ReceiveTime = step.SendTime + max(int64(min(scale, 1)*float64(transit)), 1)
	}
}

// inferFields gives hidden messages the values that wire messages of the run show in the same variables.
// Fields that share a variable share a cell, so a later observation also fills in earlier messages.
func (r *replayer) inferFields() {
	var shared [program.SlotCount]*wire.Value
	locals := make([][program.LocalSlots]*wire.Value, len(r.steps)) // by the step that starts the activation
	findSlot := func(activation int, slot program.Slot) **wire.Value {
		if slot >= program.LocalSlots {
			return &shared[slot]
		}
		return &locals[activation][slot]
	}
	cells := make([][]*wire.Value, len(r.steps))
	for index := range r.steps {
		step := &r.steps[index]
		if step.Type < 0 {
			continue
		}
		values := make([]wire.Value, len(r.library.Model.Types[step.Type].Fields))
		if step.Event != nil {
			copy(values, step.Event.Fields)
		}
		for field := range values {
			cells[index] = append(cells[index], &values[field])
		}
		if instruction := r.details[index].instruction; instruction != nil {
			for _, binding := range instruction.Bindings {
				if binding.Slot != program.NoSlot && binding.Field < len(values) {
					cells[index][binding.Field] = bindSent(findSlot(step.Parent, binding.Slot), &values[binding.Field], &binding)
				}
			}
		}
		activation, bindings := r.findReceivedBindings(index)
		for _, binding := range bindings {
			if binding.Slot != program.NoSlot && binding.Field < len(values) && (binding.Slot < program.LocalSlots || cells[index][binding.Field].Present) {
				*findSlot(activation, binding.Slot) = cells[index][binding.Field]
			}
		}
	}
	for index := range r.steps {
		if step := &r.steps[index]; step.Event == nil {
			for _, cell := range cells[index] {
				step.Fields = append(step.Fields, *cell)
			}
		}
	}
}

// minShownFidelity is how reliable a copy must be for its value to be shown on a hidden message.
const minShownFidelity = 0.98

// bindSent returns the cell of a sent field, whose own value is not present if the message is hidden.
func bindSent(slot **wire.Value, own *wire.Value, binding *program.Binding) *wire.Value {
	switch {
	case *slot == nil || binding.Fresh:
		*slot = own
	case binding.Fidelity < minShownFidelity:
		return own
	case !(*slot).Present:
		**slot = *own
	}
	return *slot
}

// findReceivedBindings returns the activation that receives a step on this host, and its bindings.
func (r *replayer) findReceivedBindings(index int) (activation int, bindings []program.Binding) {
	step := &r.steps[index]
	if receiver := r.details[index].receiver; receiver != nil {
		return index, receiver.Bindings
	}
	if step.Kind != wire.KindReply || step.Parent == 0 || r.steps[step.Parent].TimedOut {
		return 0, nil
	}
	// Of several failures, only the one that the caller propagates passes its fields on.
	isCause := !step.Failure
	for later := index; later < len(r.steps) && !isCause; later++ {
		isCause = r.steps[later].Cause == index
	}
	if outcome := r.details[step.Parent].instruction.FindOutcome(step.Type); outcome != nil && isCause {
		return r.steps[step.Parent].Parent, outcome.Bindings
	}
	return 0, nil
}
