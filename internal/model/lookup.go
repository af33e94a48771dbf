package model

import (
	"cmp"
	"iter"
	"slices"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// TimerPrefix starts the type name of every timer.
const TimerPrefix = "timer:"

// FindType returns the index of the type with the given name, or wire.UnknownType and false.
func (m *Model) FindType(name string) (wire.TypeIndex, bool) {
	for index := range m.Types {
		if m.Types[index].Name == name {
			return wire.TypeIndex(index), true
		}
	}
	return wire.UnknownType, false
}

// ListRules returns the handlers of trigger in the releases of class. They alias m.Rules.
func (m *Model) ListRules(class, trigger string) []Rule {
	start, _ := slices.BinarySearchFunc(m.Rules, Rule{Class: class, Trigger: trigger}, CompareRules)
	end := start
	for end < len(m.Rules) && m.Rules[end].Class == class && m.Rules[end].Trigger == trigger {
		end++
	}
	return m.Rules[start:end]
}

// FindRule returns the first of ListRules, or nil.
func (m *Model) FindRule(class, trigger string) *Rule {
	if rules := m.ListRules(class, trigger); len(rules) > 0 {
		return &rules[0]
	}
	return nil
}

// FindComponentRule returns the handler of trigger in the release of component, or nil.
func (m *Model) FindComponentRule(component deployment.ComponentIndex, trigger string) *Rule {
	source := &m.Deployment.Components[component]
	index, found := slices.BinarySearchFunc(m.Rules, Rule{Class: source.Class, Release: source.Release, Trigger: trigger}, CompareRules)
	if !found {
		return nil
	}
	return &m.Rules[index]
}

// CompareRules is the order of Model.Rules.
func CompareRules(a, b Rule) int {
	return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Trigger, b.Trigger), cmp.Compare(a.Release, b.Release))
}

// GetProgram returns the deployment.Component.GetProgram of the components to which r applies.
func (r *Rule) GetProgram() string { return deployment.FormatProgram(r.Class, r.Release) }

// Name returns "Class/Trigger" or "Class@Release/Trigger".
func (r *Rule) Name() string { return r.GetProgram() + "/" + r.Trigger }

// ListConcurrentSteps returns the steps that are in a parallel branch, or that send to all peers.
func (r *Rule) ListConcurrentSteps() map[*Step]bool {
	isConcurrent := map[*Step]bool{}
	for step := range WalkSteps(r.Steps) {
		isConcurrent[step] = isConcurrent[step] || step.FanoutAll
		for _, branch := range step.Branches {
			for member := range WalkSteps(branch) {
				isConcurrent[member] = isConcurrent[member] || step.Operation == Parallel
			}
		}
	}
	return isConcurrent
}

// IsMessage reports whether the step sends a message.
func (s *Step) IsMessage() bool {
	return s.Operation == Call || s.Operation == Send || s.Operation == Reply
}

// CountOptions returns the length of Decision.Counts for a choice or a loop.
func (s *Step) CountOptions() int {
	if s.Operation == Loop {
		return 2
	}
	return len(s.Branches)
}

// FindCase returns the first case that matches outcome, or nil.
func (s *Step) FindCase(outcome string) *Case {
	for index := range s.Cases {
		if s.Cases[index].When == outcome {
			return &s.Cases[index]
		}
	}
	return nil
}

// FindBinding returns the binding of a field that the step sends, or nil.
func (s *Step) FindBinding(field string) *Binding {
	for index := range s.Fields {
		if s.Fields[index].Field == field {
			return &s.Fields[index]
		}
	}
	return nil
}

// FindOutcome returns the outcome whose Outcome.Reply is reply, or nil.
func (s *Step) FindOutcome(reply string) *Outcome {
	for index := range s.Outcomes {
		if s.Outcomes[index].Reply == reply {
			return &s.Outcomes[index]
		}
	}
	return nil
}

// ListSequences returns the step lists of the cases, then those of the branches.
func (s *Step) ListSequences() (sequences []*[]Step) {
	for index := range s.Cases {
		sequences = append(sequences, &s.Cases[index].Steps)
	}
	for index := range s.Branches {
		sequences = append(sequences, &s.Branches[index])
	}
	return sequences
}

// WalkSteps yields steps and all their descendants in pre-order.
func WalkSteps(steps []Step) iter.Seq[*Step] {
	return func(yield func(*Step) bool) { yieldSteps(steps, yield) }
}

func yieldSteps(steps []Step, yield func(*Step) bool) bool {
	for index := range steps {
		step := &steps[index]
		if !yield(step) {
			return false
		}
		for _, sequence := range step.ListSequences() {
			if !yieldSteps(*sequence, yield) {
				return false
			}
		}
	}
	return true
}

// CloneSteps returns a copy of steps whose control flow, bindings and sharing can be edited. Histograms,
// outcomes and decisions stay shared.
func CloneSteps(steps []Step) []Step {
	clones := slices.Clone(steps)
	for index := range clones {
		step := &clones[index]
		step.Cases, step.Branches = slices.Clone(step.Cases), slices.Clone(step.Branches)
		step.Fields = slices.Clone(step.Fields)
		if step.Sharing != nil {
			step.Sharing = new(*step.Sharing)
		}
		for _, sequence := range step.ListSequences() {
			*sequence = CloneSteps(*sequence)
		}
	}
	return clones
}
