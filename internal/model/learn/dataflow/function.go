package dataflow

import (
	"slices"
	"strings"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

const (
	// functionPercent is the share of repeated arguments for which a function must repeat its value.
	functionPercent = 98
	maxLookupSize   = 4096
	// maxFunctionSamples bounds the work of testing one key of one use.
	maxFunctionSamples = 20_000
)

// instancePair is the sender and receiver of a sample. A destination has only a sender.
type instancePair struct{ sender, receiver *profile.Endpoint }

func (s *fieldUse) getInstances(current *sample) instancePair {
	if s.isDestination() {
		return instancePair{sender: current.message.From}
	}
	return instancePair{current.message.From, current.message.To}
}

// selectIndependent drops the samples that repeat a value between the same instances within a trace,
// since a copy would be mistaken for a function of everything else in the trace.
func (s *fieldUse) selectIndependent(samples []*sample) (selected []*sample) {
	type repetition struct {
		instancePair
		trace int
		value uint64
	}
	seen := map[repetition]bool{}
	for _, current := range samples[:min(len(samples), maxFunctionSamples)] {
		if key := (repetition{s.getInstances(current), current.message.Trace, current.value}); !seen[key] {
			seen[key] = true
			selected = append(selected, current)
		}
	}
	return selected
}

// voteOnInstances returns 1 if the samples show that sender and receiver determine the value, -1 if they
// show the opposite, and 0 if there are too few instances or samples.
func (s *fieldUse) voteOnInstances(samples []*sample) int {
	values := map[instancePair]uint64{}
	senders, receivers := map[*profile.Endpoint]bool{}, map[*profile.Endpoint]bool{}
	var overall distribution
	var repeats tally
	samples = s.selectIndependent(samples)
	for _, current := range samples {
		overall.addValue(current.value)
	}
	for _, current := range samples {
		pair := s.getInstances(current)
		if previous, found := values[pair]; found {
			repeats.addTrial(previous == current.value, overall.computeFrequency(current.value))
		}
		values[pair] = current.value
		senders[pair.sender] = true
		receivers[pair.receiver] = true
	}
	switch isConstant := len(overall.counts) == 1; {
	case !repeats.hasMatchPercent(functionPercent), isConstant && len(senders) > 1 && (len(receivers) > 1 || s.isFailure):
		return -1
	case repeats.evidence >= significantEvidence/4:
		return 1
	}
	return 0
}

// fieldEvidence pools what all rules show about each field name.
type fieldEvidence struct {
	instanceVotes map[string]int
	timeoutValues map[string]*distribution // of failures sent in timeout cases
}

func poolFieldEvidence(flows []*ruleFlow) fieldEvidence {
	pooled := fieldEvidence{map[string]int{}, map[string]*distribution{}}
	for _, flow := range flows {
		for _, s := range flow.uses {
			if !s.isSent || s.isDestination() {
				continue
			}
			origins := s.listOrigins()
			pooled.instanceVotes[s.field] += s.voteOnInstances(origins)
			for _, current := range origins {
				if s.onTimeout && s.isFailure {
					ensureEntry(pooled.timeoutValues, s.field).addValue(current.value)
				}
			}
		}
	}
	return pooled
}

// isPerInstance decides model.Binding.PerInstance. Where the profile is inconclusive, as with one instance per
// class, a value is assumed to identify an instance unless it is named or looks like a failure code.
func (f *ruleFlow) isPerInstance(s *fieldUse, origins []*sample, pooled fieldEvidence) bool {
	if vote := s.voteOnInstances(origins); vote != 0 {
		return vote > 0
	}
	if len(s.definition.ValueNames) > 0 {
		return false
	}
	if votes := pooled.instanceVotes[s.field]; votes != 0 {
		return votes > 0
	}
	return len(origins) > 0 && (!s.isFailure || strings.Contains(strings.ToLower(f.rule.Class), strings.ToLower(s.field)))
}

// findKeyValue returns the value that a cluster's variable had when a sample was sent.
func (f *ruleFlow) findKeyValue(current *sample, cluster int) (uint64, bool) {
	for index := range slices.Backward(current.earlier) {
		if earlier := &current.earlier[index]; f.uses[earlier.use].cluster == cluster {
			return earlier.value, true
		}
	}
	value, found := f.traces.values[current.message.Trace][model.Variable(min(cluster, 0))]
	return value, found
}

// findKey returns the cluster whose variable best determines the samples of a use, given the instances.
func (f *ruleFlow) findKey(s *fieldUse, samples []*sample) (key int, found bool) {
	if len(samples) < 2 {
		return 0, false
	}
	marginals := map[instancePair]*distribution{}
	for _, current := range samples {
		ensureEntry(marginals, s.getInstances(current)).addValue(current.value)
	}
	bestEvidence := significantEvidence
	for cluster := -model.MaxVariables; cluster < len(f.uses); cluster++ {
		if cluster == s.cluster ||
			cluster >= 0 &&
				(f.uses[cluster].cluster != cluster || f.uses[cluster].isDestination() || f.clusters[cluster].sampleCount == 0) {
			continue
		}
		// A function that all instances share repeats its arguments more often, so it needs fewer samples.
		for _, isShared := range []bool{true, false} {
			result := f.testKey(s, samples, cluster, marginals, isShared)
			if result.hasMatchPercent(functionPercent) && result.evidence > bestEvidence {
				key = cluster
				found = true
				bestEvidence = result.evidence
			}
		}
	}
	return key, found
}

func (f *ruleFlow) testKey(
	s *fieldUse, samples []*sample, cluster int, marginals map[instancePair]*distribution, isShared bool,
) (result tally) {
	type argument struct {
		instancePair
		key uint64
	}
	values := map[argument]uint64{}
	for _, current := range samples {
		key, isAssigned := f.findKeyValue(current, cluster)
		if !isAssigned {
			continue
		}
		input := argument{key: key}
		if !isShared {
			input.instancePair = s.getInstances(current)
		}
		if previous, found := values[input]; found {
			result.addTrial(previous == current.value, marginals[s.getInstances(current)].computeFrequency(current.value))
		}
		if (result.trials-result.matches)*100 > len(samples)*(100-functionPercent) {
			break
		}
		values[input] = current.value
	}
	return result
}

// buildLookup returns the function from a key to the samples, or nil if it differs between instances.
func (f *ruleFlow) buildLookup(samples []*sample, cluster int) map[uint64]uint64 {
	table := map[uint64]uint64{}
	for _, current := range samples {
		key, isAssigned := f.findKeyValue(current, cluster)
		if value, found := table[key]; isAssigned && found && value != current.value {
			return nil
		}
		if isAssigned && len(table) < maxLookupSize {
			table[key] = current.value
		}
	}
	return table
}
