package trace

import (
	"cmp"
	"slices"
)

// Node is a step, or a message that every tap missed, in the tree of a trace.
type Node struct {
	Step     *Step  // nil for a lost message
	Gap      *Gap   // nil for a step
	TapGaps  []*Gap // the gaps that name Step
	Parent   *Node
	Children []*Node // sorted by Time
	// Time is the corrected send time. For a lost message it is the start of its range, corrected by its
	// host's clock offset.
	Time Time
}

// ID returns the id of the node's step or gap.
func (n *Node) ID() string {
	if n.Step != nil {
		return n.Step.ID
	}
	return n.Gap.ID
}

// Tree is a trace with its references resolved.
type Tree struct {
	Nodes []*Node // the steps in trace order, then the lost messages
	Roots []*Node // exactly one in a well-formed trace
	ByID  map[string]*Node
}

// NewTree resolves the references of t. A node whose parent is unknown, or would close a cycle, is a root.
func NewTree(t *Trace) *Tree {
	storage := make([]Node, 0, len(t.Steps)+len(t.Gaps))
	tree := &Tree{Nodes: make([]*Node, 0, cap(storage)), ByID: make(map[string]*Node, cap(storage))}
	addNode := func(value Node) {
		storage = append(storage, value)
		node := &storage[len(storage)-1]
		tree.Nodes = append(tree.Nodes, node)
		tree.ByID[node.ID()] = node
	}
	for index := range t.Steps {
		addNode(Node{Step: &t.Steps[index], Time: t.Steps[index].SendTime})
	}
	offsets := make(map[string]Time, len(t.Clocks))
	for _, clock := range t.Clocks {
		offsets[clock.Host] = Time(clock.OffsetNS)
	}
	for index := range t.Gaps {
		if gap := &t.Gaps[index]; gap.Step == nil {
			addNode(Node{Gap: gap, Time: gap.Start + offsets[gap.Host]})
		} else if node := tree.ByID[*gap.Step]; node != nil {
			node.TapGaps = append(node.TapGaps, gap)
		}
	}
	for _, node := range tree.Nodes {
		tree.linkNode(node)
	}
	for _, node := range tree.Nodes {
		slices.SortStableFunc(node.Children, func(a, b *Node) int { return cmp.Compare(a.Time, b.Time) })
	}
	return tree
}

func (t *Tree) linkNode(node *Node) {
	var parent *Node
	if node.Step != nil && node.Step.Parent != nil {
		parent = t.ByID[*node.Step.Parent]
	} else if node.Gap != nil && node.Gap.Parent != nil {
		parent = t.ByID[*node.Gap.Parent]
	}
	if parent == nil || parent == node || len(node.Children) > 0 && slices.Contains(parent.Path(), node) {
		t.Roots = append(t.Roots, node)
		return
	}
	node.Parent, node.Time = parent, max(node.Time, parent.Time)
	parent.Children = append(parent.Children, node)
}

// Path returns the nodes from the root to n.
func (n *Node) Path() []*Node {
	var path []*Node
	for node := n; node != nil; node = node.Parent {
		path = append(path, node)
	}
	slices.Reverse(path)
	return path
}
