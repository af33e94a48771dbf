package dataflow

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model"
)

const (
	// maxDistinctValues is the limit of model.Binding.Values.
	maxDistinctValues = 32
	// maxUnprovenTrials caps the trials of a copy that rests on equal names, since its values never varied.
	maxUnprovenTrials = 10
)

// listOrigins returns the samples of a sent use that are not copies.
func (s *fieldUse) listOrigins() []*sample {
	if !s.copies.hasMatchPercent(copyPercent) {
		return s.samples
	}
	return slices.DeleteFunc(slices.Clone(s.samples), func(current *sample) bool { return current.isCopy })
}

// needsVariable reports whether a use's cluster predicts any sent value.
func (f *ruleFlow) needsVariable(index int) bool {
	s := f.uses[index]
	members := f.listMembers(s.cluster)
	if s.cluster < 0 || len(members) > 1 {
		return s.cluster < 0 ||
			slices.ContainsFunc(members, func(member *fieldUse) bool { return member.isSent && member.copies.hasMatchPercent(copyPercent) })
	}
	repeats := f.tallies[indexPair{index, index}]
	return repeats != nil && repeats.isSignificant() && repeats.hasMatchPercent(copyPercent)
}

func (f *ruleFlow) writeBindings(pooled fieldEvidence) {
	bindings, keys := make([]model.Binding, len(f.uses)), map[int]int{}
	weights := map[int]int{} // of the clusters that need a variable
	for index, s := range f.uses {
		origins := s.samples
		if f.needsVariable(index) {
			origins = s.listOrigins()
			weights[s.cluster] += 1 + s.copies.matches
		}
		if !s.isSent {
			continue
		}
		bindings[index] = f.describeOrigins(s, origins, pooled)
		if s.isTraceWide {
			origins = s.samples // on a host that has not seen the variable, another one can determine it
		}
		origins = s.selectIndependent(origins)
		if key, found := f.findKey(s, origins); found {
			keys[index] = key
			weights[key] += len(origins)
			if !s.isDestination() {
				bindings[index].Lookup = f.buildLookup(origins, key)
			}
		}
	}
	variables := allocateLocalVariables(weights)
	for index, s := range f.uses {
		if key, found := keys[index]; found {
			bindings[index].Key = variables[key]
		}
		s.storeBinding(bindings[index], variables[s.cluster])
	}
}

// allocateLocalVariables numbers the heaviest local clusters. A trace-wide cluster keeps its variable.
func allocateLocalVariables(weights map[int]int) map[int]model.Variable {
	variables, next := map[int]model.Variable{}, model.Variable(1)
	for _, cluster := range slices.SortedFunc(maps.Keys(weights), func(a, b int) int { return cmp.Or(weights[b]-weights[a], a-b) }) {
		if cluster < 0 {
			variables[cluster] = model.Variable(cluster)
		} else if next <= model.MaxVariables {
			variables[cluster] = next
			next++
		}
	}
	return variables
}

// describeOrigins fills PerInstance and Values.
func (f *ruleFlow) describeOrigins(s *fieldUse, origins []*sample, pooled fieldEvidence) (binding model.Binding) {
	if s.isDestination() || len(origins) == 0 && (len(s.samples) > 0 || s.cluster < 0) {
		return binding
	}
	binding.PerInstance = f.isPerInstance(s, origins, pooled)
	values := &distribution{}
	for _, current := range origins {
		values.addValue(current.value)
	}
	shared := pooled.timeoutValues[s.field]
	if len(origins) == 0 && s.onTimeout && s.isFailure && shared != nil && len(shared.counts) == 1 {
		for value := range shared.counts {
			values.addValue(value)
		}
	}
	if len(values.counts) <= maxDistinctValues {
		binding.Values = values.counts
	}
	return binding
}

func (s *fieldUse) storeBinding(binding model.Binding, variable model.Variable) {
	binding.Field, binding.Variable = s.field, variable
	if binding.Key == 0 {
		binding.Lookup = nil
	}
	if variable != 0 && s.isSent {
		binding.Fresh = !s.copies.hasMatchPercent(copyPercent)
		if !binding.Fresh {
			binding.Matches, binding.Trials = s.copies.matches, s.copies.trials
		}
		if len(s.samples) == 0 && s.isTraceWide && s.step.Count > 0 { // the profile lacks the field, not the step
			binding.Matches, binding.Trials = maxUnprovenTrials, maxUnprovenTrials
		}
		if binding.Trials > maxUnprovenTrials && !s.isFailure && !s.hasVariedValues() {
			binding.Matches = binding.Matches * maxUnprovenTrials / binding.Trials
			binding.Trials = maxUnprovenTrials
		}
	}
	switch {
	case s.isSent && s.step.FindBinding(s.field) != nil:
		stated := s.step.FindBinding(s.field)
		binding.Stated, binding.PerInstance = stated.Stated, false
		*stated = binding
	case variable == 0 && binding.Key == 0 && !binding.PerInstance && len(binding.Values) == 0:
	case s.isDestination():
		s.step.Destination = &binding
	default:
		*s.bindings = append(*s.bindings, binding)
	}
}

// hasVariedValues reports whether the use had two values at one component.
func (s *fieldUse) hasVariedValues() bool {
	for _, values := range s.byInstance {
		if len(values.counts) > 1 {
			return true
		}
	}
	return false
}
