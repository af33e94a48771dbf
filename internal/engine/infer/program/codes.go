package program

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A profile has few cases of each fault, so one step says little about the values that it can send. All the failure
// messages together say more: in most programs each fault has one constant reason code, which no other fault has. The
// profile shows how far that holds for each field name.

// codeUsage pools the profiled values of one field name over the steps that send failure messages.
type codeUsage struct {
	// faultCounts holds, by value, the number of steps that send it for a fault of their own. reactionValues holds
	// the values that are sent in reaction to a failed call, such as the code of a timeout.
	faultCounts    map[uint64]int
	reactionValues map[uint64]bool
	// extraValueCount sums the values of each step beyond its first. exposure is the number that a Chinese restaurant
	// process would give for each unit of a small concentration.
	extraValueCount int
	exposure        float64
}

// estimateConcentration returns the odds that the second message of a step has another value than the first.
func (u *codeUsage) estimateConcentration() float64 {
	return (float64(u.extraValueCount) + codePriorCount) / (u.exposure + 1)
}

// estimateReuse returns the probability that a value which is new to a step is the code of another fault.
func (u *codeUsage) estimateReuse() float32 {
	total := 0
	for _, count := range u.faultCounts {
		total += count
	}
	return (float32(total-len(u.faultCounts)) + codePriorCount) / float32(total+1)
}

func (u *codeUsage) addStep(binding *model.Binding, isReaction bool) {
	values := binding.Stated
	if len(values) == 0 {
		values = slices.Collect(maps.Keys(binding.Values))
	}
	for _, value := range values {
		if isReaction {
			u.reactionValues[value] = true
		} else {
			u.faultCounts[value]++
		}
	}
	sampleCount := 0
	for _, count := range binding.Values {
		sampleCount += count
	}
	u.extraValueCount += max(len(binding.Values)-1, 0)
	for sample := 1; sample < sampleCount; sample++ {
		u.exposure += 1 / float64(sample)
	}
}

// poolCodes fills l.codes with the fields whose values are mostly constant for a step.
func (l *Library) poolCodes() {
	l.codes = map[string]*codeUsage{}
	for _, rule := range l.Model.Rules {
		l.poolBlockCodes(rule.Steps, false)
	}
	maps.DeleteFunc(l.codes, func(_ string, usage *codeUsage) bool { return usage.estimateConcentration() > maxCodeConcentration })
}

func (l *Library) poolBlockCodes(steps []model.Step, isInCase bool) {
	for index := range steps {
		step := &steps[index]
		for _, branch := range step.Branches {
			l.poolBlockCodes(branch, isInCase)
		}
		for _, callCase := range step.Cases {
			l.poolBlockCodes(callCase.Steps, true)
		}
		if !step.IsMessage() || !l.Model.Types[l.findType(step.Message)].Failure {
			continue
		}
		for position := range step.Fields {
			binding := &step.Fields[position]
			if !canBeCode(binding) || len(binding.Values)+len(binding.Stated) == 0 {
				continue
			}
			if l.codes[binding.Field] == nil {
				l.codes[binding.Field] = &codeUsage{faultCounts: map[uint64]int{}, reactionValues: map[uint64]bool{}}
			}
			l.codes[binding.Field].addStep(binding, isInCase || binding.Matches > 0)
		}
	}
}

// HasFaultCode reports whether a field of failure, whose type must be known, has a value that some step sends for a fault of its own.
func (l *Library) HasFaultCode(failure *wire.Event) bool {
	for field, description := range l.Model.Types[failure.Type].Fields {
		if usage := l.codes[description.Name]; usage != nil && field < len(failure.Fields) && failure.Fields[field].Present &&
			usage.faultCounts[failure.Fields[field].Number] > 0 {
			return true
		}
	}
	return false
}

// canBeCode reports whether nothing but its step is known to determine a sent value.
func canBeCode(binding *model.Binding) bool {
	return !binding.PerInstance && binding.Variable >= 0 && binding.Key == 0
}

// compileSentBindings is compileBindings for the message of a step. Each code of a failure message gets a
// distribution, also if the profile lacks the step.
func (l *Library) compileSentBindings(step *model.Step) []Binding {
	messageType := l.findType(step.Message)
	bindings := l.compileBindings(messageType, step.Fields)
	if !l.Model.Types[messageType].Failure || l.Disabled[ValueOrigins] {
		return bindings
	}
	for field, description := range l.Model.Types[messageType].Fields {
		usage := l.codes[description.Name]
		source := step.FindBinding(description.Name)
		if source == nil && step.Count == 0 {
			source = new(model.Binding)
		}
		if usage == nil || source == nil || !canBeCode(source) || len(source.Stated) > 0 {
			continue
		}
		index := slices.IndexFunc(bindings, func(binding Binding) bool { return binding.Field == field })
		if index < 0 {
			index = len(bindings)
			bindings = append(bindings, Binding{Field: field, Slot: NoSlot, KeySlot: NoSlot})
		}
		if bindings[index].Source == 0 {
			bindings[index].Source = l.addValueDistribution(ValueDistribution{})
		}
		l.ValueDistributions[bindings[index].Source] = usage.estimateCodes(source.Values)
	}
	return bindings
}

// estimateCodes returns the distribution of a step whose profiled values have the given counts, which may be empty.
func (u *codeUsage) estimateCodes(counts map[uint64]int) ValueDistribution {
	total, isReaction := 0, len(counts) == 0
	for value, count := range counts {
		total += count
		isReaction = isReaction || u.reactionValues[value]
	}
	concentration := u.estimateConcentration() + float64(max(len(counts)-1, 0))
	unseen := min(minUnseenShare+float32(concentration/(float64(total)+concentration)), 1)
	distribution := newValueDistribution(counts, unseen)
	distribution.foreign = map[uint64]bool{}
	distribution.foreignShare = unseen * u.estimateReuse() / float32(max(len(u.faultCounts), 1))
	for value := range u.faultCounts {
		distribution.foreign[value] = !u.reactionValues[value] || !isReaction
	}
	for value := range u.reactionValues {
		distribution.foreign[value] = !isReaction
	}
	return distribution
}
