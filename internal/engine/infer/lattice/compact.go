package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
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

func resizeFilled[T any](buffer []T, length int32, value T) []T {
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	for index := range buffer {
		buffer[index] = value
	}
	return buffer
}

// compactLattice copies the edges that lie on a complete path near the best one, and renumbers their nodes.
func (b *Builder) compactLattice() (assign.Lattice, []*Label) {
	out := &b.output
	out.forward, out.backward = resizeFilled(out.forward, b.nodeCount, logspace.Impossible), resizeFilled(out.backward, b.nodeCount, logspace.Impossible)
	out.nodes = resizeFilled(out.nodes, b.nodeCount, assign.None)
	out.forward[assign.StartNode], out.backward[assign.EndNode] = 0, 0
	out.nodes[assign.StartNode], out.nodes[assign.EndNode] = assign.StartNode, assign.EndNode
	for index := len(b.edges) - 1; index >= 0; index-- {
		edge := &b.edges[index]
		if edge.label == deviationLabel && b.Beam.Exhaustive {
			edge.bias -= b.Beam.Margin // so that it does not displace an improbable complete path
		}
		out.backward[edge.From] = max(out.backward[edge.From], out.backward[edge.To]+edge.Score+edge.bias)
	}
	threshold := out.backward[assign.StartNode] - b.Beam.Margin
	if b.mayFail && !b.Beam.Exhaustive {
		threshold -= rivalOriginMargin
	}
	start, nodeCount, lastLabel := len(out.edges), int32(2), noLabel
	for index, edge := range b.edges {
		score := out.forward[edge.From] + edge.Score + edge.bias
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
		if edge.label != noLabel {
			if edge.label != lastLabel {
				out.labels, lastLabel = append(out.labels, b.labels[edge.label]), edge.label
			}
			label = &out.labels[len(out.labels)-1]
		}
		out.edges, out.edgeLabels = append(out.edges, edge.Edge), append(out.edgeLabels, label)
	}
	return assign.Lattice{Edges: out.edges[start:], NodeCount: nodeCount}, out.edgeLabels[start:]
}
