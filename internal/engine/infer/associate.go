package infer

import (
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
)

// learnAssociations learns from the probable edges which receiver or field value each key maps to, where the
// model knows only that it is a function, and adds that evidence to the edges. The function is particular
// to the site, so the profile cannot supply it. An event's own assignment is left out of its evidence.
func (p *problem) learnAssociations() {
	counts := map[lattice.Association]float64{}
	chosen := map[int32]lattice.Association{}
	for run, labels := range p.labels {
		for edge, posterior := range p.assignment.Lattices[run].Posterior {
			label := labels[edge]
			if posterior <= 0.6 || label == nil || label.Association.Key == 0 {
				continue
			}
			pair := label.Association
			chosen[label.Event] = pair
			counts[pair]++
			counts[lattice.Association{Stream: pair.Stream, Key: pair.Key}]++
			counts[lattice.Association{Stream: pair.Stream, Value: pair.Value}]++
			counts[lattice.Association{Stream: pair.Stream}]++
		}
	}
	if len(chosen) == 0 {
		return
	}
	for run, labels := range p.labels {
		for edge, label := range labels {
			if label == nil || label.Association.Key == 0 {
				continue
			}
			pair := label.Association
			pairCount := counts[pair]
			keyCount := counts[lattice.Association{Stream: pair.Stream, Key: pair.Key}]
			if chosen[label.Event] == pair {
				pairCount, keyCount = pairCount-1, keyCount-1
			}
			frequency := (counts[lattice.Association{Stream: pair.Stream, Value: pair.Value}] + 1) /
				(counts[lattice.Association{Stream: pair.Stream}] + 1)
			p.assignment.Lattices[run].Edges[edge].Score += logspace.Log((pairCount/frequency + associationPrior) /
				(keyCount + associationPrior))
		}
	}
}
