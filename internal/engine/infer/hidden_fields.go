package infer

import (
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// cell is an index into fieldCells.values. 0 is none.
type cell int32

// fieldCells is the memory of inferFields. Fields that share a variable share a cell, so a later observation also
// fills in earlier messages.
type fieldCells struct {
	values []*wire.Value // nil if no message shows the value
	cells  []cell        // of each field of each step
	// locals is indexed by the step that starts the activation.
	locals [][program.LocalSlots]cell
	shared [program.SlotCount]cell
}

func (f *fieldCells) findSlot(activation int, slot program.Slot) *cell {
	if slot >= program.LocalSlots {
		return &f.shared[slot]
	}
	return &f.locals[activation][slot]
}

// addFields creates a cell for each field of a message, and returns them. event is nil for a hidden message.
func (f *fieldCells) addFields(event *wire.Event, fieldCount int) []cell {
	for field := range fieldCount {
		f.cells = append(f.cells, cell(len(f.values)))
		f.values = append(f.values, nil)
		if event != nil && field < len(event.Fields) && event.Fields[field].Present {
			f.values[len(f.values)-1] = &event.Fields[field]
		}
	}
	return f.cells[len(f.cells)-fieldCount:]
}

// bindSent returns the cell of a sent field.
func (f *fieldCells) bindSent(slot *cell, own cell, binding *program.Binding) cell {
	switch {
	case *slot == 0 || binding.Fresh:
		*slot = own
	case binding.MatchProbability < minShownMatchProbability:
		return own
	case f.values[*slot] == nil:
		f.values[*slot] = f.values[own]
	}
	return *slot
}

func (r *replayer) countFields(step *Step) int {
	if step.Type < 0 {
		return 0
	}
	return len(r.library.Model.Types[step.Type].Fields)
}

// inferFields gives hidden messages the values that wire messages of the run show in the same variables.
func (r *replayer) inferFields() {
	f := &r.fields
	*f = fieldCells{
		values: append(f.values[:0], nil),
		cells:  f.cells[:0],
		locals: append(f.locals[:0], make([][program.LocalSlots]cell, len(r.steps))...),
	}
	hiddenCount := 0
	for index := range r.steps {
		step := &r.steps[index]
		cells := f.addFields(step.Event, r.countFields(step))
		if step.Event == nil {
			hiddenCount += len(cells)
		}
		if len(cells) > 0 {
			r.bindFields(index, cells)
		}
	}
	values, cells := make([]wire.Value, hiddenCount), f.cells
	for index := range r.steps {
		step := &r.steps[index]
		count := r.countFields(step)
		if step.Event == nil && count > 0 {
			step.Fields, values = values[:count:count], values[count:]
			for field := range step.Fields {
				if value := f.values[cells[field]]; value != nil {
					step.Fields[field] = *value
				}
			}
		}
		cells = cells[count:]
	}
}

// bindFields connects the cells of a step with the variables of its sender and its receiver.
func (r *replayer) bindFields(index int, cells []cell) {
	f := &r.fields
	if instruction := r.details[index].instruction; instruction != nil {
		for _, binding := range instruction.GetBindings(r.steps[index].Type) {
			if binding.Slot != program.NoSlot && binding.Field < len(cells) {
				cells[binding.Field] = f.bindSent(f.findSlot(r.steps[index].Parent, binding.Slot), cells[binding.Field], &binding)
			}
		}
	}
	activation, bindings := r.findReceivedBindings(index)
	for _, binding := range bindings {
		if binding.Slot != program.NoSlot && binding.Field < len(cells) &&
			(binding.Slot < program.LocalSlots || f.values[cells[binding.Field]] != nil) {
			*f.findSlot(activation, binding.Slot) = cells[binding.Field]
		}
	}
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
