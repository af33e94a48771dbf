package lattice

import (
	"slices"

	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/logspace"
)

// output stores the finished lattices of a window. When a slice grows, earlier lattices keep the old array.
type output struct {
	edges             []assign.Edge
	edgeLabels        []*Label
	labels            []Label
	forward, backward []logspace.Score
	nodes             []int32
}

// Reset invalidates the lattices that b has built, and reuses their memory.
func (b *Builder) Reset() {
	b.output.edges, b.output.edgeLabels, b.output.labels = b.output.edges[:0], b.output.edgeLabels[:0], b.output.labels[:0]
}

func fill[T any](buffer []T, length int32, value T) []T {
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	for index := range buffer {
		buffer[index] = value
	}
	return buffer
}

func (b *Builder) priceEdge(edge *assign.Edge) logspace.Score {
	if edge.Event == assign.None {
		return edge.Score
	}
	return edge.Score + b.findPrice(edge.Event)
}

// findPrice limits an event's price, so that an unexplained event does not push all others out of the beam.
func (b *Builder) findPrice(event int32) logspace.Score {
	return min(b.Prices[event].Price, b.Beam.Margin/2)
}

// compact copies the edges that lie on a complete path near the best one, and renumbers their nodes.
func (b *Builder) compact() (assign.Lattice, []*Label) {
	out := &b.output
	out.forward, out.backward = fill(out.forward, b.nodeCount, logspace.Impossible), fill(out.backward, b.nodeCount, logspace.Impossible)
	out.nodes = fill(out.nodes, b.nodeCount, assign.None)
	out.forward[assign.StartNode], out.backward[assign.EndNode] = 0, 0
	out.nodes[assign.StartNode], out.nodes[assign.EndNode] = assign.StartNode, assign.EndNode
	for index := len(b.edges) - 1; index >= 0; index-- {
		edge := &b.edges[index]
		out.backward[edge.From] = max(out.backward[edge.From], out.backward[edge.To]+b.priceEdge(edge))
	}
	threshold := out.backward[assign.StartNode] - b.Beam.Margin*3/2
	start, nodeCount := len(out.edges), int32(2)
	for index, edge := range b.edges {
		score := out.forward[edge.From] + b.priceEdge(&edge)
		if index > 0 && score+out.backward[edge.To] < threshold {
			continue
		}
		out.forward[edge.To] = max(out.forward[edge.To], score)
		if out.nodes[edge.To] == assign.None {
			out.nodes[edge.To] = nodeCount
			nodeCount++
		}
		edge.From, edge.To = out.nodes[edge.From], out.nodes[edge.To]
		var label *Label
		if b.edgeLabels[index] != assign.None {
			out.labels = append(out.labels, b.labels[b.edgeLabels[index]])
			label = &out.labels[len(out.labels)-1]
		}
		out.edges, out.edgeLabels = append(out.edges, edge), append(out.edgeLabels, label)
	}
	return assign.Lattice{Edges: out.edges[start:], NodeCount: nodeCount}, out.edgeLabels[start:]
}
