package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
)

// output stores the finished lattices of a window. When a slice grows, earlier lattices keep the old array.
type output struct {
	edges      []assign.Edge
	edgeLabels []*Label
	labels     []Label
	nodes      []node // scratch
}

// node is what compactLattice knows of a node.
type node struct {
	// forward and backward are the best scores from the start and to the end.
	forward, backward logspace.Score
	// exitCount counts the kept edges that leave the node. If the only one has no label, the node is bypassed: the
	// edges to it lead to target instead, and gain bypassScore. Otherwise target is its new number.
	exitCount, target int32
	bypassScore       logspace.Score
	isBypassed        bool
}

// Reset invalidates the lattices that b has built, and reuses their memory.
func (b *Builder) Reset() {
	b.output.edges = b.output.edges[:0]
	b.output.edgeLabels = b.output.edgeLabels[:0]
	b.output.labels = b.output.labels[:0]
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
	out.nodes = resizeFilled(out.nodes, b.nodeCount, node{forward: logspace.Impossible, backward: logspace.Impossible, target: assign.None})
	nodes := out.nodes
	nodes[assign.StartNode].forward, nodes[assign.EndNode].backward = 0, 0
	nodes[assign.StartNode].target, nodes[assign.EndNode].target = assign.StartNode, assign.EndNode
	edges := b.pruneEdges(nodes)
	nodeCount := bypassNodes(edges, nodes)
	start, lastLabel := len(out.edges), noLabel
	for index := range edges {
		edge := &edges[index]
		from, to := &nodes[edge.From], &nodes[edge.To]
		if from.isBypassed {
			continue
		}
		var label *Label
		if edge.label != noLabel {
			if edge.label != lastLabel {
				out.labels = extendSlice(out.labels)
				out.labels[len(out.labels)-1] = b.labels[edge.label]
				lastLabel = edge.label
			}
			label = &out.labels[len(out.labels)-1]
		}
		out.edges = append(out.edges, assign.Edge{From: from.target, To: to.target, Event: edge.Event, Score: edge.Score + to.bypassScore})
		out.edgeLabels = append(out.edgeLabels, label)
	}
	return assign.Lattice{Edges: out.edges[start:], NodeCount: nodeCount}, out.edgeLabels[start:]
}

// pruneEdges returns the edges that lie on a complete path near the best one. It overwrites b.edges.
func (b *Builder) pruneEdges(nodes []node) []edge {
	edges := b.edges
	for index := len(edges) - 1; index >= 0; index-- {
		edge := &edges[index]
		if edge.label == deviationLabel && b.Beam.Exhaustive {
			edge.bias -= b.Beam.Margin // so that it does not displace an improbable complete path
		}
		from := &nodes[edge.From]
		from.backward = max(from.backward, nodes[edge.To].backward+edge.Score+edge.bias)
	}
	threshold := nodes[assign.StartNode].backward - b.Beam.Margin
	if b.mayFail && !b.Beam.Exhaustive {
		threshold -= alternativeOriginMargin
	}
	count := 0
	for index := range edges {
		edge := &edges[index]
		from, to := &nodes[edge.From], &nodes[edge.To]
		if score := from.forward + edge.Score + edge.bias; score+to.backward >= threshold || index == 0 {
			to.forward, edges[count] = max(to.forward, score), *edge
			from.exitCount++
			count++
		}
	}
	return edges[:count]
}

// bypassNodes sets node.target, and returns the number of nodes that remain. About a third of the edges only join
// paths or end them, and every later pass is linear in the edges.
func bypassNodes(edges []edge, nodes []node) (nodeCount int32) {
	nodeCount = 2
	for index := len(edges) - 1; index >= 0; index-- {
		edge := &edges[index]
		switch from := &nodes[edge.From]; {
		case from.target != assign.None:
		case from.exitCount == 1 && edge.label == noLabel:
			to := &nodes[edge.To]
			from.isBypassed = true
			from.target = to.target
			from.bypassScore = edge.Score + to.bypassScore
		default:
			from.target = nodeCount
			nodeCount++
		}
	}
	return nodeCount
}
