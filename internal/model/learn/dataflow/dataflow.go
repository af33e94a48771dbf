// Package dataflow learns how field values and receivers relate within an activation and within a trace,
// and writes the result into the bindings of rules.
//
// A relation needs evidence beyond chance: each equality counts by the rarity of its value, so constants
// and hot values prove nothing. Equal field names are enough only where the profile does not contradict them.
package dataflow

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// Learn fills the bindings of rules, whose outcomes must be complete. paths is parallel to rules.
// traceFields names fields that hold one value throughout a trace, although the profile lacks them.
func Learn(rules []model.Rule, paths [][]align.Path, types map[string]*wire.Type, messages []*profile.Message, traceFields []string) {
	traces := findTraceVariables(paths, messages)
	traces.declareFields(traceFields)
	flows := make([]*ruleFlow, len(rules))
	var group sync.WaitGroup
	for index := range rules {
		group.Go(func() {
			flows[index] = newRuleFlow(&rules[index], paths[index], types, traces)
			flows[index].compareUses()
		})
	}
	group.Wait()
	aliases := aliasSet{}
	for _, flow := range flows {
		flow.mergeProfiledUses(aliases)
	}
	for _, flow := range flows {
		flow.mergeUnprofiledUses(aliases)
		flow.replayAll()
	}
	fields := poolFieldEvidence(flows)
	for _, flow := range flows {
		group.Go(func() { flow.writeBindings(fields) })
	}
	group.Wait()
}

const (
	// significantEvidence is the log likelihood ratio from which a relation is not chance.
	significantEvidence = 9.0
	// assumedFidelity is the share of matches under the hypothesis that a relation holds.
	assumedFidelity = 0.95
)

// tally compares a prediction with the profile.
type tally struct {
	matches, trials int
	evidence        float64 // log likelihood ratio of the relation against independence
}

// addTrial records one comparison. frequency is the probability of a match by chance.
func (t *tally) addTrial(isMatch bool, frequency float64) {
	ratio := 1 - assumedFidelity
	t.trials++
	if isMatch {
		t.matches++
		ratio += assumedFidelity / frequency
	}
	t.evidence += math.Log(ratio)
}

// hasMatchPercent reports whether at least percent of the trials matched. It is true without trials.
func (t tally) hasMatchPercent(percent int) bool { return t.matches*100 >= t.trials*percent }

func (t tally) isSignificant() bool { return t.evidence >= significantEvidence }

// distribution counts values.
type distribution struct {
	counts map[uint64]int
	total  int
}

func (d *distribution) addValue(value uint64) {
	if d.counts == nil {
		d.counts = map[uint64]int{}
	}
	d.counts[value]++
	d.total++
}

func (d *distribution) computeFrequency(value uint64) float64 {
	return float64(d.counts[value]+1) / float64(d.total+1)
}

// reliableSampleSize is the number of values from which a distribution shows its own hot values.
const reliableSampleSize = 20

// computeChance returns the probability that value occurs in both distributions by chance, given one of
// them. A small sample overstates the frequency of each of its values, so it counts only if it is constant.
func computeChance(value uint64, a, b *distribution) float64 {
	if a.total < b.total {
		a, b = b, a
	}
	if b.total >= reliableSampleSize || b.total > 1 && len(b.counts) == 1 {
		return max(a.computeFrequency(value), b.computeFrequency(value))
	}
	return a.computeFrequency(value)
}

// ensureEntry returns entries[key], which it allocates if absent.
func ensureEntry[K comparable, V any](entries map[K]*V, key K) *V {
	entry := entries[key]
	if entry == nil {
		entry = new(V)
		entries[key] = entry
	}
	return entry
}

// indexPair relates two uses, or two slots.
type indexPair struct{ first, second int }

// sortByEvidence returns the keys of tallies, strongest first.
func sortByEvidence(tallies map[indexPair]*tally) []indexPair {
	return slices.SortedFunc(maps.Keys(tallies), func(a, b indexPair) int {
		return cmp.Or(cmp.Compare(tallies[b].evidence, tallies[a].evidence), a.first-b.first, a.second-b.second)
	})
}
