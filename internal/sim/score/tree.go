package score

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"kilntrace/internal/sim/truth"
)

// digest identifies a key, a path or a tree.
type digest [16]byte

func computeDigest(text string, parts ...digest) digest {
	data := append(make([]byte, 0, 256), text...)
	data = append(data, 0)
	for _, part := range parts {
		data = append(data, part[:]...)
	}
	sum := sha256.Sum256(data)
	return digest(sum[:len(digest{})])
}

// node is a step or a lost message, of an answer or of the truth.
type node struct {
	label       string // truth.Observed, truth.Inferred or truth.Lost
	key         string
	messageType string
	from, to    string
	parent      *node
	children    []*node

	anchor *node // the nearest observed ancestor, or nil
	link   digest
	path   digest // the keys from the root
	tree   digest
}

func newNode(label, messageType, from, to string, wire *truth.Wire) *node {
	n := &node{label: label, messageType: messageType, from: from, to: to}
	switch {
	case label == truth.Lost:
		n.key = "lost\x00" + from + "\x00" + to
	case label == truth.Observed && wire != nil:
		n.key = formatWire(*wire)
	default:
		n.key = label + "\x00" + from + "\x00" + to + "\x00" + messageType
	}
	return n
}

func formatWire(wire truth.Wire) string {
	return fmt.Sprintf("%s %s>%s #%d", wire.Transport, wire.Source, wire.Destination, wire.Sequence)
}

func (n *node) setParent(parent *node) {
	n.parent, parent.children = parent, append(parent.children, n)
}

// digestForest sets the digests of every node that a root reaches. It returns the digest of the whole
// forest, and reports false if some nodes form a cycle.
func digestForest(nodes []*node) (forest digest, acyclic bool) {
	var roots []*node
	reachedCount := 0
	for _, n := range nodes {
		if n.parent == nil {
			roots = append(roots, n)
			reachedCount += n.digestSubtree()
		}
	}
	return digestChildren("", roots), reachedCount == len(nodes)
}

// digestSubtree returns the number of nodes under n, itself included.
func (n *node) digestSubtree() int {
	switch parent := n.parent; {
	case parent == nil:
		n.link = computeDigest(n.key)
		n.path = n.link
	case parent.label == truth.Observed:
		n.anchor = parent
		n.link = computeDigest(n.key, computeDigest(parent.key))
		n.path = computeDigest(n.key, parent.path)
	default:
		n.anchor = parent.anchor
		n.link = computeDigest(n.key, parent.link)
		n.path = computeDigest(n.key, parent.path)
	}
	count := 1
	for _, child := range n.children {
		count += child.digestSubtree()
	}
	n.tree = digestChildren(n.key, n.children)
	return count
}

func digestChildren(key string, children []*node) digest {
	trees := make([]digest, len(children))
	for i, child := range children {
		trees[i] = child.tree
	}
	slices.SortFunc(trees, func(a, b digest) int { return bytes.Compare(a[:], b[:]) })
	return computeDigest(key, trees...)
}

func (n *node) String() string {
	if n.label == truth.Observed {
		return fmt.Sprintf("%s %s>%s [%s]", n.messageType, n.from, n.to, n.key)
	}
	return fmt.Sprintf("(%s %s %s>%s)", n.label, n.messageType, n.from, n.to)
}

// formatLink lists the nodes of n's link, from n upwards.
func (n *node) formatLink() string { return n.formatAncestors(n.anchor) }

// formatPath lists the nodes from n up to its root.
func (n *node) formatPath() string { return n.formatAncestors(nil) }

func (n *node) formatAncestors(last *node) string {
	text := n.String()
	for current := n; current.parent != nil && current != last; current = current.parent {
		text += " <- " + current.parent.String()
	}
	return text
}
