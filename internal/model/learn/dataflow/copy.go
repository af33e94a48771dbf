package dataflow

import (
	"slices"

	"kilntrace/internal/model"
)

// copyPercent is the share of matches below which a sent field is not a copy of its variable.
const copyPercent = 85

// aliasSet holds, in both orders, the pairs of field names under which some rule copies one value.
type aliasSet map[[2]string]bool

func (a aliasSet) areRelated(first, second *fieldUse) bool {
	return !first.isDestination() && (first.field == second.field || len(a) > 0 && a[[2]string{first.field, second.field}])
}

// compareUses fills f.tallies. A value that repeats within an activation, as in a fanout, is one trial.
func (f *ruleFlow) compareUses() {
	latest := make([]int, len(f.uses)) // 1 + the index of each use's latest sample
	for _, current := range f.activations {
		clear(latest)
		for index, sent := range current.samples {
			target, previous := f.uses[sent.use], latest[sent.use]
			isRepeated := previous > 0 && current.samples[previous-1].value == sent.value
			for first, source := range f.uses {
				if !target.isSent || latest[first] == 0 || isRepeated && latest[first] < previous ||
					source.isDestination() != target.isDestination() {
					continue
				}
				chance := computeChance(sent.value, source.byInstance[current.trigger.To], target.byInstance[current.trigger.To])
				ensureEntry(f.tallies, indexPair{first, sent.use}).addTrial(current.samples[latest[first]-1].value == sent.value, chance)
			}
			latest[sent.use] = index + 1
		}
	}
}

// mergeProfiledUses gives one variable to the uses whose profiled values are equal.
func (f *ruleFlow) mergeProfiledUses(aliases aliasSet) {
	for _, pair := range sortByEvidence(f.tallies) {
		source := f.uses[pair.first]
		target := f.uses[pair.second]
		comparison := f.tallies[pair]
		isPlausible := comparison.isSignificant() || aliasSet(nil).areRelated(source, target) ||
			comparison.hasMatchPercent(100) && f.isRenamedFailureCode(source, target)
		if comparison.hasMatchPercent(50) && isPlausible && f.mergeClusters(source.cluster, target.cluster) && comparison.isSignificant() {
			aliases[[2]string{source.field, target.field}] = true
			aliases[[2]string{target.field, source.field}] = true
		}
	}
}

// isRenamedFailureCode reports whether two fields of failure messages can only correspond to each other.
// A failure code often has one profiled value, so statistics cannot show that it is copied.
func (f *ruleFlow) isRenamedFailureCode(source, target *fieldUse) bool {
	_, sourceHasName := f.indexes[useName{source.step, slotName{source.messageType, target.field}}]
	_, targetHasName := f.indexes[useName{target.step, slotName{target.messageType, source.field}}]
	return source.isFailure && target.isFailure && !source.isSent && !sourceHasName && !targetHasName &&
		!source.isTraceWide && !target.isTraceWide
}

// mergeUnprofiledUses relates, by name, the uses that the profile never has in one activation.
func (f *ruleFlow) mergeUnprofiledUses(aliases aliasSet) {
	for _, names := range []aliasSet{nil, aliases} {
		for second, target := range f.uses {
			if !target.isSent || target.isDestination() || target.isStatedConstant() {
				continue
			}
			for first, source := range f.uses[:second] {
				if source.cluster == target.cluster || !names.areRelated(source, target) {
					continue
				}
				isPropagation := source.isFailure && target.isFailure
				isPlausible := !source.isSent && (isPropagation || f.isUnknown(source)) || f.isUnknown(target)
				if isPlausible && f.tallies[indexPair{first, second}] == nil && f.canPrecede(source, target) {
					f.mergeClusters(source.cluster, target.cluster)
				}
			}
		}
	}
}

// isUnknown reports whether a use has neither samples nor a related use.
func (f *ruleFlow) isUnknown(s *fieldUse) bool {
	return len(s.samples) == 0 && s.cluster >= 0 && len(f.listMembers(s.cluster)) == 1
}

func (f *ruleFlow) listMembers(cluster int) []*fieldUse { return f.clusters[cluster].members }

// mergeClusters joins two clusters if one variable predicts the profile at least as well as two.
func (f *ruleFlow) mergeClusters(first, second int) bool {
	keptID, removedID := min(first, second), max(first, second)
	if keptID == removedID || removedID < 0 {
		return keptID == removedID
	}
	kept, removed := f.clusters[keptID], f.clusters[removedID]
	original, separateScore := *kept, 0
	if removed.sampleCount > 0 {
		separateScore = f.scoreCluster(keptID) + f.scoreCluster(removedID)
	}
	*kept = cluster{append(kept.members, removed.members...), kept.sampleCount + removed.sampleCount}
	assignCluster(removed.members, keptID)
	isInconstant := func(s *fieldUse) bool { return !s.copies.hasMatchPercent(tracePercent) }
	if removed.sampleCount == 0 ||
		f.scoreCluster(keptID) >= separateScore && (keptID >= 0 || !slices.ContainsFunc(removed.members, isInconstant)) {
		delete(f.clusters, removedID)
		return true
	}
	*kept = original
	assignCluster(removed.members, removedID)
	return false
}

func assignCluster(uses []*fieldUse, cluster int) {
	for _, s := range uses {
		s.cluster = cluster
	}
}

// scoreCluster replays a cluster, and returns the matches of its copies less twice their mismatches.
func (f *ruleFlow) scoreCluster(cluster int) (score int) {
	for _, member := range f.replayCluster(cluster) {
		if member.isSent && member.copies.hasMatchPercent(copyPercent) {
			score += 3*member.copies.matches - 2*member.copies.trials
		}
	}
	return score
}

// replayCluster runs one variable through all activations, as model.Binding defines. It sets fieldUse.copies
// and sample.isCopy, and returns the cluster's uses.
func (f *ruleFlow) replayCluster(cluster int) []*fieldUse {
	members := f.listMembers(cluster)
	for _, member := range members {
		member.copies = tally{}
	}
	if f.clusters[cluster].sampleCount == 0 {
		return members
	}
	variable := model.Variable(min(cluster, 0))
	for _, current := range f.activations {
		value, isAssigned := f.traces.values[current.trigger.Trace][variable]
		for index := range current.samples {
			next := &current.samples[index]
			member := f.uses[next.use]
			if member.cluster != cluster {
				continue
			}
			next.isCopy = isAssigned && !(variable != 0 && f.traces.origins[origin{next.message, variable}])
			if next.isCopy {
				member.copies.trials++
				if next.value == value {
					member.copies.matches++
				}
			}
			value, isAssigned = next.value, true
		}
	}
	return members
}

func (f *ruleFlow) replayAll() {
	replayed := map[int]bool{}
	for _, s := range f.uses {
		if !replayed[s.cluster] {
			replayed[s.cluster] = true
			f.replayCluster(s.cluster)
		}
	}
}
