package assign

import "math"

// MarkRequiredEvents sets isRequired for each event that all paths of some lattice consume, Edges[0] aside, if that
// edge scores below 0: the lattice cannot release the event without leaving its rule. It skips the lattices for which
// isIncomplete is set.
func (p *Problem) MarkRequiredEvents(isRequired, isIncomplete []bool) {
	for index := range p.Lattices {
		edges := p.Lattices[index].Edges
		if edges[0].Score >= 0 || isIncomplete[index] {
			continue
		}
		p.lastEdges = resizeZeroed(p.lastEdges, int(p.Lattices[index].NodeCount))
		for position, edge := range edges {
			p.lastEdges[edge.From] = int32(position)
		}
		p.lastEdges[EndNode] = math.MaxInt32
		// A path bypasses an edge if an earlier edge leads to a node with a later one, or leaves the same node.
		// reach and lastReach are the last edges that leave the nodes at which earlier edges end and start.
		reach, lastReach := p.lastEdges[StartNode], int32(0)
		for position := int32(1); int(position) < len(edges); position++ {
			edge := &edges[position]
			if edge.Event != None && reach == position && lastReach < position {
				isRequired[edge.Event] = true
			}
			lastReach = max(lastReach, p.lastEdges[edge.From])
			reach = max(reach, p.lastEdges[edge.To])
		}
	}
}
