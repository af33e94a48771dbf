package assign

import (
	"slices"

	"kilntrace/internal/infer/logspace"
)

// scoreEdges returns each edge's score plus the gain of its event. The result is valid until the next call.
func (p *Problem) scoreEdges(lattice *Lattice, gain func(*Event) logspace.Score) []logspace.Score {
	p.scores = p.scores[:0]
	for _, edge := range lattice.Edges {
		if edge.Event != None {
			edge.Score += gain(&p.Events[edge.Event])
		}
		p.scores = append(p.scores, edge.Score)
	}
	return p.scores
}

// runViterbi sets p.best and p.bestEdge to the score and the last edge of the best path to each node.
func (p *Problem) runViterbi(lattice *Lattice, scores []logspace.Score) {
	p.best, p.bestEdge = resize(p.best, int(lattice.NodeCount)), resize(p.bestEdge, int(lattice.NodeCount))
	best := p.best
	for node := 1; node < len(best); node++ {
		best[node] = logspace.Impossible
	}
	for index, edge := range lattice.Edges {
		if score := best[edge.From] + scores[index]; score > best[edge.To] {
			best[edge.To], p.bestEdge[edge.To] = score, int32(index)
		}
	}
}

// computeMarginals returns the probability of each edge by the forward-backward algorithm. Weights are
// relative to the best path to each node, so they cannot overflow. The result is valid until the next call.
func (p *Problem) computeMarginals(lattice *Lattice, scores []logspace.Score) []float64 {
	p.runViterbi(lattice, scores)
	p.forward, p.backward = resize(p.forward, int(lattice.NodeCount)), resize(p.backward, int(lattice.NodeCount))
	p.weights = resize(p.weights, len(scores))
	forward, backward, weights := p.forward, p.backward, p.weights
	forward[StartNode] = 1
	for index, edge := range lattice.Edges {
		weights[index] = (p.best[edge.From] + scores[index] - p.best[edge.To]).Exp()
		forward[edge.To] += float64(forward[edge.From] * weights[index])
	}
	backward[EndNode] = 1 / forward[EndNode]
	for index := len(weights) - 1; index >= 0; index-- {
		edge := &lattice.Edges[index]
		suffix := float64(weights[index] * backward[edge.To])
		backward[edge.From] += suffix
		weights[index] = suffix * forward[edge.From]
	}
	return weights
}

// maxRepeatRetries bounds the attempts to find a path that uses no event twice.
const maxRepeatRetries = 16

// findBestPath returns the best path that uses no event twice. It modifies scores.
func (p *Problem) findBestPath(lattice *Lattice, scores []logspace.Score) []int32 {
	start := len(p.paths)
	for range maxRepeatRetries {
		p.Budget -= len(scores)
		p.runViterbi(lattice, scores)
		for node := EndNode; node != StartNode; node = lattice.Edges[p.bestEdge[node]].From {
			p.paths = append(p.paths, p.bestEdge[node])
		}
		path := slices.Clip(p.paths[start:])
		slices.Reverse(path)
		repeated := p.findRepeatedEvent(lattice, path)
		if repeated == None {
			return path
		}
		scores[repeated], p.paths = logspace.Impossible, p.paths[:start]
	}
	p.paths = append(p.paths, 0)
	return slices.Clip(p.paths[start:])
}

// findRepeatedEvent returns the first edge of path whose event an earlier edge consumes, or None.
// It sets seenAt of the path's events to p.pathCount.
func (p *Problem) findRepeatedEvent(lattice *Lattice, path []int32) int32 {
	p.pathCount++
	for _, index := range path {
		if event := lattice.Edges[index].Event; event != None {
			if p.Events[event].seenAt == p.pathCount {
				return index
			}
			p.Events[event].seenAt = p.pathCount
		}
	}
	return None
}

// setOwner gives the events on a path of lattice to owner.
func (p *Problem) setOwner(lattice *Lattice, path []int32, owner int32) {
	for _, index := range path {
		if event := lattice.Edges[index].Event; event != None {
			p.Events[event].Owner = owner
		}
	}
}
