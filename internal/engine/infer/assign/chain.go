package assign

import (
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// Most lattices have one path beside Edges[0], and share no event. They need neither search nor sums.

const (
	// maxChainEdges bounds the lattices that take this shortcut.
	maxChainEdges = 64
	// minChainLead is by how much the path must outscore Edges[0] to be certain.
	minChainLead = 16 * logspace.Bit
)

// The path and the probabilities of such a lattice are prefixes of these.
var (
	chainPath = func() (path []int32) {
		for edge := range int32(maxChainEdges) {
			path = append(path, edge+1)
		}
		return path
	}()
	chainPosterior = append([]float32{0}, slices.Repeat([]float32{1}, maxChainEdges)...)
	chainMarginals = append([]float64{0}, slices.Repeat([]float64{1}, maxChainEdges)...)
)

// findCertainPath returns the only probable path of lattice if no event of it belongs to another than owner, and
// otherwise nil. The caller must not modify it.
func (p *Problem) findCertainPath(lattice *Lattice, owner int32) []int32 {
	count := len(lattice.Edges)
	if int(lattice.NodeCount) != count || count > maxChainEdges || lattice.IsContested {
		return nil
	}
	lead := -lattice.Edges[0].Score
	for _, edge := range lattice.Edges[1:] {
		lead += edge.Score
		if edge.Event == None {
			continue
		}
		event := &p.Events[edge.Event]
		if event.Owner != owner && event.Owner != None {
			return nil
		}
		lead -= event.Unexplained
	}
	if lead < minChainLead {
		return nil
	}
	return chainPath[: count-1 : count-1]
}
