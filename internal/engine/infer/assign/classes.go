package assign

import (
	"cmp"
	"slices"
)

const (
	// maxClasses bounds the classes that are kept for each node, and minClassProbability their probability.
	maxClasses          = 16
	minClassProbability = 1e-6
)

// PathClass is a set of paths whose edges have the same sum of keys.
type PathClass struct {
	Key         uint64
	Probability float64
	// Path is the most probable member.
	Path []int32
}

// classPrefix is a class of paths from the start to some node.
type classPrefix struct {
	key               uint64
	probability, best float64
	// edge is the last edge of the best path, and previous the index of its prefix at that edge's From.
	edge, previous int32
}

// ListPathClasses groups the paths of a lattice by the sum of getKey over their edges, and returns the most probable
// classes in descending order. marginals holds the probability of each edge.
func (l *Lattice) ListPathClasses(marginals []float64, getKey func(edge int32) uint64) []PathClass {
	outflows := make([]float64, l.NodeCount)
	for index, edge := range l.Edges {
		outflows[edge.From] += marginals[index]
	}
	prefixes := make([][]classPrefix, l.NodeCount)
	prefixes[StartNode] = []classPrefix{{probability: 1, best: 1}}
	for index, edge := range l.Edges {
		if marginals[index] < minClassProbability {
			continue
		}
		share := marginals[index] / outflows[edge.From]
		key := getKey(int32(index))
		for previous, prefix := range prefixes[edge.From] {
			extended := classPrefix{
				key:         prefix.key + key,
				probability: float64(prefix.probability * share),
				best:        float64(prefix.best * share),
				edge:        int32(index),
				previous:    int32(previous),
			}
			prefixes[edge.To] = addPrefix(prefixes[edge.To], extended)
		}
	}
	var classes []PathClass
	for _, last := range prefixes[EndNode] {
		class := PathClass{Key: last.key, Probability: last.probability}
		for node, prefix := EndNode, last; node != StartNode; prefix = prefixes[node][prefix.previous] {
			class.Path = append(class.Path, prefix.edge)
			node = l.Edges[prefix.edge].From
		}
		slices.Reverse(class.Path)
		classes = append(classes, class)
	}
	slices.SortStableFunc(classes, func(a, b PathClass) int { return cmp.Compare(b.Probability, a.Probability) })
	return classes
}

// addPrefix adds next to its class in prefixes. If that is full, a new class replaces a less probable one.
func addPrefix(prefixes []classPrefix, next classPrefix) []classPrefix {
	weakest := 0
	for index := range prefixes {
		existing := &prefixes[index]
		if existing.key == next.key {
			next.probability += existing.probability
			if next.best > existing.best {
				*existing = next
			}
			existing.probability = next.probability
			return prefixes
		}
		if existing.probability < prefixes[weakest].probability {
			weakest = index
		}
	}
	if len(prefixes) < maxClasses {
		return append(prefixes, next)
	}
	if next.probability > prefixes[weakest].probability {
		prefixes[weakest] = next
	}
	return prefixes
}
