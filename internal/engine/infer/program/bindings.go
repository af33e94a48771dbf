package program

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func (l *Library) compileBindings(messageType wire.TypeIndex, sources []model.Binding) []Binding {
	var bindings []Binding
	for index := range sources {
		binding := l.compileBinding(&sources[index])
		binding.Field = slices.IndexFunc(l.Model.Types[messageType].Fields, func(f wire.Field) bool {
			return f.Name == sources[index].Field
		})
		if binding.Field >= 0 && (binding.Slot != NoSlot || binding.KeySlot != NoSlot || binding.Source != 0) {
			bindings = append(bindings, binding)
		}
	}
	return bindings
}

func (l *Library) compileBinding(source *model.Binding) Binding {
	binding := Binding{
		Slot:             NoSlot,
		KeySlot:          NoSlot,
		Fresh:            source.Fresh,
		MatchProbability: estimateMatchProbability(source.Matches, source.Trials),
	}
	if !l.Disabled[FieldCopies] {
		binding.Slot = findSlot(source.Variable)
	}
	if !l.Disabled[Lookups] {
		binding.KeySlot = findSlot(source.Key)
		binding.Lookup = source.Lookup
	}
	switch {
	case l.Disabled[ValueOrigins]:
	case len(source.Stated) > 0:
		binding.Source = l.addValueDistribution(estimateStatedValues(source))
		binding.Fresh = true
	case len(source.Values) > 0 && !source.PerInstance:
		binding.Source = l.addValueDistribution(estimateValues(source.Values))
	}
	return binding
}

// addValueDistribution returns the Binding.Source of distribution.
func (l *Library) addValueDistribution(distribution ValueDistribution) int32 {
	l.ValueDistributions = append(l.ValueDistributions, distribution)
	return int32(len(l.ValueDistributions) - 1)
}

// linkDependents sets Binding.Dependent in the failure messages. They are rare, so their own profiled cases show no function.
func (l *Library) linkDependents() {
	var dependents [SlotCount]*Binding
	var failures []*Binding
	for _, handler := range l.ruleHandlers {
		for _, message := range handler.Messages {
			for index := range message.Bindings {
				binding := &message.Bindings[index]
				if message.Failure && binding.Slot >= LocalSlots {
					failures = append(failures, binding)
				}
				if binding.Slot < LocalSlots || binding.KeySlot < LocalSlots {
					continue
				}
				if other := dependents[binding.KeySlot]; other == nil || len(binding.Lookup) > len(other.Lookup) {
					dependents[binding.KeySlot] = binding
				}
			}
		}
	}
	for _, binding := range failures {
		binding.Dependent = dependents[binding.Slot]
	}
}

// estimateMatchProbability returns the probability that a field is a copy. Code that has always copied a field probably
// does so unconditionally, so the probability of a mismatch then falls with the square of the trials.
func estimateMatchProbability(matches, trials int) float32 {
	mismatchProbability := (float32(trials-matches) + 0.05) / (float32(trials) + 0.45)
	if matches == trials {
		mismatchProbability = min(mismatchProbability, max(2*mismatchProbability/float32(trials+2), 1e-4))
	}
	return 1 - mismatchProbability
}

// estimateValues reserves the Good-Turing share, and a little more, for values that only production has.
func estimateValues(counts map[uint64]int) ValueDistribution {
	total, singletonCount := 0, 0
	for _, count := range counts {
		total += count
		if count == 1 {
			singletonCount++
		}
	}
	return newValueDistribution(counts, minUnseenShare+(float32(singletonCount)+0.1)/float32(total+singletonCount+1))
}

// newValueDistribution divides the probability that unseen leaves in proportion to counts.
func newValueDistribution(counts map[uint64]int, unseen float32) ValueDistribution {
	total := 0
	for _, count := range counts {
		total += count
	}
	distribution := ValueDistribution{Shares: map[uint64]float32{}, Unseen: unseen}
	for value, count := range counts {
		distribution.Shares[value] = (1 - distribution.Unseen) * float32(count) / float32(max(total, 1))
	}
	return distribution
}

// estimateStatedValues divides nearly all probability among the values that the structure states.
func estimateStatedValues(source *model.Binding) ValueDistribution {
	total := 0
	for _, value := range source.Stated {
		total += source.Values[value] + 1
	}
	distribution := ValueDistribution{Shares: map[uint64]float32{}, Unseen: unstatedValueProbability}
	for _, value := range source.Stated {
		distribution.Shares[value] = float32(source.Values[value]+1) / float32(total)
	}
	return distribution
}

func findSlot(variable model.Variable) Slot {
	if variable < 0 {
		return Slot(LocalSlots - 1 - variable)
	}
	return Slot(variable - 1)
}

// FindConstant returns the value of a field, if message is known to send only one.
func (l *Library) FindConstant(message *Instruction, field int) (value uint64, isConstant bool) {
	for _, binding := range message.Bindings {
		if shares := l.ValueDistributions[binding.Source].Shares; binding.Field == field && len(shares) == 1 {
			for value = range shares {
				return value, binding.Slot == NoSlot || binding.Fresh
			}
		}
	}
	return 0, false
}
