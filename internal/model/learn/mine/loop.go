package mine

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
)

const (
	// maxBodyLabels and orderSampleSize bound the search for the order of a loop's body.
	maxBodyLabels   = 16
	orderSampleSize = 300
	// maxExtraIterations limits how far a mined loop can run beyond the longest profiled one.
	maxExtraIterations = 3
)

// loopBody says how to split a sequence of actions into iterations.
type loopBody struct {
	order      []label
	concurrent concurrency
	// hasInnerLoops: an immediate repetition of one label stays in its iteration.
	hasInnerLoops bool
}

// splitIterations starts an iteration at each label that the current one holds or has passed.
func (b *loopBody) splitIterations(actions []action) (iterations [][]action) {
	start := 0
	for index, current := range actions {
		if b.hasInnerLoops && index > 0 && actions[index-1].label == current.label {
			continue
		}
		later := b.order[slices.Index(b.order, current.label):]
		if slices.ContainsFunc(actions[start:index], func(a action) bool {
			return slices.Contains(later, a.label) && !b.concurrent.hasPair(a.label, current.label)
		}) {
			iterations = append(iterations, actions[start:index])
			start = index
		}
	}
	return append(iterations, actions[start:])
}

func (b *loopBody) countIterations(prefixes [][]action) (count int) {
	for _, prefix := range prefixes {
		count += len(b.splitIterations(prefix))
	}
	return count
}

// optimizeOrder moves one label at a time while that explains the prefixes with fewer iterations.
func (b *loopBody) optimizeOrder(prefixes [][]action) {
	sample := slices.DeleteFunc(slices.Clone(prefixes), func(prefix []action) bool { return len(prefix) < 2 })
	sample = sample[:min(len(sample), orderSampleSize)]
	for best, improved := b.countIterations(sample), true; improved; {
		improved = false
		for from := range b.order {
			for to := range b.order {
				trial := *b
				trial.order = slices.Insert(slices.Delete(slices.Clone(b.order), from, from+1), to, b.order[from])
				if count := trial.countIterations(sample); count < best {
					*b = trial
					best = count
					improved = true
				}
			}
		}
	}
}

// collectCycle returns seeds and the labels that occur between two occurrences of a label of the result.
func (m *miner) collectCycle(seeds labelSet, cursors []*cursor) labelSet {
	labels := maps.Clone(seeds)
	for size := 0; size < len(labels); {
		size = len(labels)
		for _, c := range cursors {
			latest := map[label]int{}
			for index, current := range c.actions {
				if m.isReply(current) {
					break
				}
				if previous, found := latest[current.label]; found && labels[current.label] {
					for _, between := range c.actions[previous:index] {
						labels[between.label] = true
					}
				}
				latest[current.label] = index
			}
		}
	}
	return labels
}

// findLoopBody returns nil unless the prefixes that consist of labels are iterations of one loop.
func (m *miner) findLoopBody(labels labelSet, cursors []*cursor) *loopBody {
	if len(labels) > maxBodyLabels {
		return nil
	}
	prefixes := slices.DeleteFunc(listPrefixes(cursors, labels), func(prefix []action) bool { return len(prefix) == 0 })
	body := loopBody{order: slices.Sorted(maps.Keys(labels)), concurrent: m.measureConcurrency(prefixes)}
	body.optimizeOrder(prefixes)
	nested := body
	nested.hasInnerLoops = true
	if len(labels) > 1 && 4*nested.countPartialIterations(prefixes) < body.countPartialIterations(prefixes) {
		body = nested
	}
	if !body.isSupported(prefixes) {
		return nil
	}
	return &body
}

func listLabels(actions []action) labelSet {
	labels := labelSet{}
	for _, a := range actions {
		labels[a.label] = true
	}
	return labels
}

func (b *loopBody) countPartialIterations(prefixes [][]action) (count int) {
	for _, prefix := range prefixes {
		for _, iteration := range b.splitIterations(prefix) {
			if len(listLabels(iteration)) < len(b.order) {
				count++
			}
		}
	}
	return count
}

// isSupported reports whether some prefix repeats, iterations wait for each other, and no label is
// confined to the first iteration. A, B, A is three steps, and a loop beside another branch is not a loop
// around both.
func (b *loopBody) isSupported(prefixes [][]action) bool {
	firstCounts, laterLabels := map[label]int{}, labelSet{}
	repeatCount, overlapCount := 0, 0
	for _, prefix := range prefixes {
		iterations := b.splitIterations(prefix)
		for current := range listLabels(iterations[0]) {
			firstCounts[current]++
		}
		for index, iteration := range iterations[1:] {
			maps.Copy(laterLabels, listLabels(iteration))
			repeatCount++
			if !isBarrier(slices.Concat(iterations[index], iteration), len(iterations[index])) {
				overlapCount++
			}
		}
	}
	for current, count := range firstCounts {
		isParallel := slices.ContainsFunc(b.order, func(other label) bool {
			return laterLabels[other] && b.concurrent.hasPair(current, other)
		})
		expected := count * repeatCount
		if !laterLabels[current] && (expected >= significantCount*len(prefixes) || isParallel && 2*expected >= len(prefixes)) {
			return false
		}
	}
	return repeatCount > 0 && (len(b.order) == 1 || overlapCount == 0 || len(b.concurrent) == 0)
}

func (m *miner) mineLoop(b block, cursors []*cursor, s scope) model.Step {
	var iterations []*cursor
	lastIterations, counts := make([]*cursor, len(cursors)), make([]int, len(cursors))
	for index, c := range cursors {
		prefix := c.getPrefix(b.labels)
		for _, actions := range b.loop.splitIterations(prefix) {
			lastIterations[index] = &cursor{actions: actions}
			iterations = append(iterations, lastIterations[index])
			counts[index]++
		}
		c.actions = c.actions[len(prefix):]
		if c.isAtExit() {
			lastIterations[index].exit = c.exit
		}
	}
	body := m.mineSequence(iterations, s.enterBlock())
	for index, c := range cursors {
		if lastIterations[index].returned {
			c.returned, c.exit = true, nil
		}
	}
	return model.Step{Operation: model.Loop, MaxIterations: estimateMaxIterations(counts), Branches: [][]model.Step{body}}
}

// estimateMaxIterations returns the largest of counts if so many loops stopped there that it is a limit.
func estimateMaxIterations(counts []int) int {
	longest := slices.Max(counts)
	longestCount, previousCount := 0, 0
	for _, count := range counts {
		if count == longest {
			longestCount++
		}
		if count >= longest-1 {
			previousCount++
		}
	}
	// Without a limit, about longestCount²/previousCount loops would have continued.
	if longestCount*longestCount < significantCount*previousCount {
		longest += min(longest-1, maxExtraIterations)
	}
	return min(longest, model.MaxLoopIterations)
}
