package assign

import (
	"math"
	"slices"

	"kilntrace/internal/engine/infer/logspace"
)

// scoreEdges returns each edge's score plus the gain of its event. The result is valid until the next call.
func (p *Problem) scoreEdges(lattice *Lattice, gain func(*Event) logspace.Score) []logspace.Score {
	p.scores = slices.Grow(p.scores[:0], len(lattice.Edges))
	scores := p.scores[:len(lattice.Edges)]
	for index, edge := range lattice.Edges {
		if edge.Event != None {
			edge.Score += gain(&p.Events[edge.Event])
		}
		scores[index] = edge.Score
	}
	return scores
}

// bestPath holds the score of the best path to a node in its upper half, and the complement of its last edge in the
// lower one. The maximum of two is then the better path, or the earlier edge, and takes no branch.
type bestPath int64

const noPath = bestPath(logspace.Impossible)<<32 | math.MaxUint32

func (b bestPath) getScore() logspace.Score { return logspace.Score(b >> 32) }

func (b bestPath) getEdge() int32 { return ^int32(b) }

// pathSums is the total weight of the paths to a node, and of those from it.
type pathSums struct{ forward, backward float64 }

// runViterbi returns the best path to each node. The result is valid until the next call.
func (p *Problem) runViterbi(lattice *Lattice, scores []logspace.Score) []bestPath {
	p.best = slices.Grow(p.best[:0], int(lattice.NodeCount))
	best := p.best[:lattice.NodeCount]
	for node := range best {
		best[node] = noPath
	}
	best[StartNode] = 0
	scores = scores[:len(lattice.Edges)]
	for index := range lattice.Edges {
		edge := &lattice.Edges[index]
		best[edge.To] = max(best[edge.To], bestPath(best[edge.From].getScore()+scores[index])<<32|bestPath(^uint32(index)))
	}
	return best
}

// computeMarginals returns the probability of each edge, and of the best path, by the forward-backward algorithm.
// p.best must hold the result of runViterbi. The result is valid until the next call.
func (p *Problem) computeMarginals(lattice *Lattice, scores []logspace.Score) (edges []float64, path float64) {
	p.sums = resizeZeroed(p.sums, int(lattice.NodeCount))
	p.weights = resizeZeroed(p.weights, len(scores))
	sums := p.sums
	weights := p.weights
	best := p.best[:lattice.NodeCount]
	sums[StartNode].forward = 1
	for index, edge := range lattice.Edges {
		if prefix := sums[edge.From].forward; prefix > 0 {
			weights[index] = (best[edge.From].getScore() + scores[index] - best[edge.To].getScore()).Exp()
			sums[edge.To].forward += float64(prefix * weights[index])
		}
	}
	sums[EndNode].backward = 1 / sums[EndNode].forward
	for index := len(weights) - 1; index >= 0; index-- {
		if edge := &lattice.Edges[index]; weights[index] > 0 {
			suffix := float64(weights[index] * sums[edge.To].backward)
			sums[edge.From].backward += suffix
			weights[index] = suffix * sums[edge.From].forward
		}
	}
	return weights, sums[EndNode].backward
}

// maxRepeatRetries bounds the attempts to find a path that uses no event twice.
const maxRepeatRetries = 16

// findBestPath returns the best path that uses no event twice. It modifies scores.
func (p *Problem) findBestPath(lattice *Lattice, scores []logspace.Score) []int32 {
	start := len(p.paths)
	for range maxRepeatRetries {
		p.Budget -= len(scores)
		best := p.runViterbi(lattice, scores)
		for node := EndNode; node != StartNode; node = lattice.Edges[best[node].getEdge()].From {
			p.paths = append(p.paths, best[node].getEdge())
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
