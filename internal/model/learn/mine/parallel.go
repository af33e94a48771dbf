package mine

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
)

type labelPair struct{ first, second label }

// concurrency holds, in both orders, the pairs of labels that do not wait for each other. The value is
// false for a pair that overlaps so rarely that an undetected timeout can be the reason.
type concurrency map[labelPair]bool

// rareOverlapRatio is the number of shared activations per overlap above which overlaps count as rare.
const rareOverlapRatio = 10

func (c concurrency) hasPair(a, b label) bool {
	_, found := c[labelPair{a, b}]
	return found
}

// measureConcurrency finds the labels that overlap in time, and the sends that occur in either order.
func (m *miner) measureConcurrency(sequences [][]action) concurrency {
	overlaps := map[labelPair]int{}
	orders := map[labelPair]bool{}
	totals := map[label]int{}
	counts := make([]int, len(m.steps))
	for _, actions := range sequences {
		clear(counts)
		for _, a := range actions {
			counts[a.label]++
			totals[a.label]++
		}
		for index, a := range actions {
			if index > 0 && m.racingPairs[labelPair{actions[index-1].label, a.label}] {
				orders[labelPair{a.label, actions[index-1].label}] = true
				orders[labelPair{actions[index-1].label, a.label}] = true
			}
			isBurst := m.steps[a.label].Operation != model.Call
			for _, b := range actions[index+1:] {
				isBurst = isBurst && m.steps[b.label].Operation != model.Call
				if b.start < a.end && a.label != b.label {
					overlaps[labelPair{min(a.label, b.label), max(a.label, b.label)}]++
				} else if !isBurst || counts[a.label] > 1 {
					break
				} else if counts[b.label] == 1 {
					orders[labelPair{a.label, b.label}] = true
				}
			}
		}
	}
	result := concurrency{}
	for pair, count := range overlaps {
		isFrequent := count*rareOverlapRatio >= min(totals[pair.first], totals[pair.second])
		result[pair], result[labelPair{pair.second, pair.first}] = isFrequent, isFrequent
	}
	for pair := range orders {
		if orders[labelPair{pair.second, pair.first}] {
			result[pair] = true
		}
	}
	return result
}

// findConcurrentLabels returns the labels of the parallel step that head starts, or head alone. A label
// can recur later with other partners, so the set shrinks until the prefixes that it covers confirm it.
func (m *miner) findConcurrentLabels(head label, cursors []*cursor) labelSet {
	labels := labelSet{}
	for current := range countRemainingLabels(cursors) {
		labels[current] = true
	}
	for len(labels) > 1 {
		component := m.collectComponent(head, m.measureConcurrency(listPrefixes(cursors, labels)))
		if len(component) == len(labels) {
			break
		}
		labels = component
	}
	return labels
}

// collectComponent returns the labels connected to head. A rare overlap only extends a parallel step
// that frequent overlaps establish, and never by a reply.
func (m *miner) collectComponent(head label, pairs concurrency) labelSet {
	component := labelSet{head: true}
	for size := 0; size < len(component); {
		size = len(component)
		for pair, isFrequent := range pairs {
			if component[pair.first] && (isFrequent || size > 1 && !m.isReplyLabel(pair.second)) {
				component[pair.second] = true
			}
		}
	}
	return component
}

// splitBranches puts each label into one branch with the labels whose end it often follows directly.
func (m *miner) splitBranches(labels labelSet, prefixes [][]action) map[label]label {
	pairs := m.measureConcurrency(prefixes)
	follows, totals := map[labelPair]int{}, map[label]int{}
	for _, actions := range prefixes {
		for index, current := range actions {
			totals[current.label]++
			var latest *action
			for earlier := range actions[:index] {
				if a := &actions[earlier]; !pairs.hasPair(a.label, current.label) && (latest == nil || a.end >= latest.end) {
					latest = a
				}
			}
			if latest != nil {
				follows[labelPair{latest.label, current.label}]++
			}
		}
	}
	separate := map[label]label{}
	for current := range labels {
		separate[current] = current
	}
	branches := maps.Clone(separate) // each label's branch, identified by the least label in it
	for range len(labels) {
		for pair, count := range follows {
			if count*rareOverlapRatio >= totals[pair.second] {
				least := min(branches[pair.first], branches[pair.second])
				branches[pair.first], branches[pair.second] = least, least
			}
		}
	}
	if len(listBranches(branches)) == 1 {
		return separate
	}
	return branches
}

func listBranches(branches map[label]label) []label {
	return slices.Compact(slices.Sorted(maps.Values(branches)))
}

func (m *miner) mineParallel(labels labelSet, cursors []*cursor, s scope) model.Step {
	prefixes := listPrefixes(cursors, labels)
	branches := m.splitBranches(labels, prefixes)
	step := model.Step{Operation: model.Parallel}
	for _, branch := range listBranches(branches) {
		projections := make([]*cursor, len(cursors))
		for index, prefix := range prefixes {
			projections[index] = &cursor{actions: slices.DeleteFunc(slices.Clone(prefix), func(a action) bool {
				return branches[a.label] != branch
			})}
		}
		inner := s.enterBlock()
		inner.isFinal = true // for action.exit
		step.Branches = append(step.Branches, m.mineSequence(projections, inner))
		for index, projection := range projections {
			cursors[index].returned = cursors[index].returned || projection.returned
		}
	}
	for index, c := range cursors {
		c.actions = c.actions[len(prefixes[index]):]
	}
	return step
}
