package dataflow

import (
	"slices"

	"kilntrace/internal/model"
)

// copyPercent is the share of matches below which a sent field is not a copy of its variable.
const copyPercent = 85

// aliasSet holds, in both orders, the pairs of field names under which some rule copies one value.
type aliasSet map[[2]string]bool

func (a aliasSet) areRelated(first, second *site) bool {
	return !first.isDestination() && (first.field == second.field || a[[2]string{first.field, second.field}])
}

// compareSites fills f.tallies. A value that repeats within an activation, as in a fanout, is one trial.
func (f *ruleFlow) compareSites() {
	latest := make([]int, len(f.sites)) // 1 + the index of each site's latest sample
	for _, current := range f.activations {
		clear(latest)
		for index, sent := range current.samples {
			target, previous := f.sites[sent.site], latest[sent.site]
			isRepeated := previous > 0 && current.samples[previous-1].value == sent.value
			for first, source := range f.sites {
				if !target.isSent || latest[first] == 0 || isRepeated && latest[first] < previous || source.isDestination() != target.isDestination() {
					continue
				}
				chance := computeChance(sent.value, source.byInstance[current.trigger.To], target.byInstance[current.trigger.To])
				ensureEntry(f.tallies, indexPair{first, sent.site}).addTrial(current.samples[latest[first]-1].value == sent.value, chance)
			}
			latest[sent.site] = index + 1
		}
	}
}

// mergeProfiledSites gives one variable to the sites whose profiled values are equal.
func (f *ruleFlow) mergeProfiledSites(aliases aliasSet) {
	for _, pair := range sortByEvidence(f.tallies) {
		source, target, comparison := f.sites[pair.first], f.sites[pair.second], f.tallies[pair]
		isPlausible := comparison.isSignificant() || aliasSet(nil).areRelated(source, target) || comparison.holds(100) && f.isRenamedFailureCode(source, target)
		if comparison.holds(50) && isPlausible && f.mergeClusters(source.cluster, target.cluster) && comparison.isSignificant() {
			aliases[[2]string{source.field, target.field}], aliases[[2]string{target.field, source.field}] = true, true
		}
	}
}

// isRenamedFailureCode reports whether two fields of failure messages can only correspond to each other.
// A failure code often has one profiled value, so statistics cannot show that it is copied.
func (f *ruleFlow) isRenamedFailureCode(source, target *site) bool {
	_, sourceHasName := f.indexes[siteName{source.step, slotName{source.messageType, target.field}}]
	_, targetHasName := f.indexes[siteName{target.step, slotName{target.messageType, source.field}}]
	return source.isFailure && target.isFailure && !source.isSent && !sourceHasName && !targetHasName && !source.isTraceWide && !target.isTraceWide
}

// mergeUnprofiledSites relates, by name, the sites that the profile never has in one activation.
func (f *ruleFlow) mergeUnprofiledSites(aliases aliasSet) {
	for _, names := range []aliasSet{nil, aliases} {
		for second, target := range f.sites {
			for first, source := range f.sites[:second] {
				if !target.isSent || f.tallies[indexPair{first, second}] != nil || !names.areRelated(source, target) || !f.canPrecede(source, target) {
					continue
				}
				isPropagation := source.isFailure && target.isFailure
				if !source.isSent && (isPropagation || f.isUnknown(source)) || f.isUnknown(target) {
					f.mergeClusters(source.cluster, target.cluster)
				}
			}
		}
	}
}

// isUnknown reports whether a site has neither samples nor a related site.
func (f *ruleFlow) isUnknown(s *site) bool {
	return len(s.samples) == 0 && s.cluster >= 0 && len(f.listMembers(s.cluster)) == 1
}

func (f *ruleFlow) listMembers(cluster int) []*site {
	return slices.DeleteFunc(slices.Clone(f.sites), func(s *site) bool { return s.cluster != cluster })
}

// mergeClusters joins two clusters if one variable predicts the profile at least as well as two.
func (f *ruleFlow) mergeClusters(first, second int) bool {
	kept, removed := min(first, second), max(first, second)
	if kept == removed || removed < 0 {
		return kept == removed
	}
	separateScore := f.scoreCluster(kept) + f.scoreCluster(removed)
	moved := f.listMembers(removed)
	assignCluster(moved, kept)
	if f.scoreCluster(kept) >= separateScore && (kept >= 0 || !slices.ContainsFunc(moved, func(s *site) bool { return !s.copies.holds(tracePercent) })) {
		return true
	}
	assignCluster(moved, removed)
	return false
}

func assignCluster(sites []*site, cluster int) {
	for _, s := range sites {
		s.cluster = cluster
	}
}

// scoreCluster replays a cluster, and returns the matches of its copies less twice their mismatches.
func (f *ruleFlow) scoreCluster(cluster int) (score int) {
	for _, member := range f.replayCluster(cluster) {
		if member.isSent && member.copies.holds(copyPercent) {
			score += 3*member.copies.matches - 2*member.copies.trials
		}
	}
	return score
}

// replayCluster runs one variable through all activations, as model.Binding defines. It sets site.copies
// and sample.isCopy, and returns the cluster's sites.
func (f *ruleFlow) replayCluster(cluster int) []*site {
	members := f.listMembers(cluster)
	for _, member := range members {
		member.copies = tally{}
	}
	variable := model.Variable(min(cluster, 0))
	for _, current := range f.activations {
		value, isAssigned := f.traces.values[current.trigger.Trace][variable]
		for index := range current.samples {
			next := &current.samples[index]
			member := f.sites[next.site]
			if member.cluster != cluster {
				continue
			}
			if next.isCopy = isAssigned && !(variable != 0 && f.traces.origins[origin{next.message, variable}]); next.isCopy {
				if member.copies.trials++; next.value == value {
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
	for _, s := range f.sites {
		if !replayed[s.cluster] {
			replayed[s.cluster] = true
			f.replayCluster(s.cluster)
		}
	}
}
