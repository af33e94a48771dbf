package stitch

import (
	"cmp"
	"math"
)

// conflictConfidence is the factor for each choice that the evidence leaves open: two hosts' views that
// disagree, a root whose sender is unknown, or a component that is one of several candidates.
const conflictConfidence = 0.5

// assignConfidences sets the confidence of each node and of the tree. The runs of a trace are solved
// independently, so their confidences multiply.
func (t *tree) assignConfidences() {
	for _, v := range t.vertices {
		t.confidence *= v.match.Run.Confidence
	}
	for _, n := range t.nodes {
		if n.parent == nil && t.root.ends[0].isInbound() && t.hasTap(n.from.host) {
			n.confidence *= conflictConfidence // only a timer or a host without a tap starts a trace
		}
		if n.isLost() && t.lacksView(n) {
			n.confidence *= conflictConfidence
		}
		t.confidence *= n.confidence
		n.confidence *= cmp.Or(n.sender, n.receiver).Confidence
		if n.parent != nil && !n.parent.isObserved() {
			n.confidence = min(n.confidence, n.parent.confidence)
		}
	}
	for _, n := range t.nodes {
		t.confidence = min(t.confidence, n.confidence)
	}
}

// lacksView reports whether a host that has a tap has no event for n.
func (t *tree) lacksView(n *node) bool {
	return n.sender == nil && t.hasTap(n.from.host) || n.receiver == nil && t.hasTap(n.to.host)
}

// roundDown returns probability with four decimals, so that rounding never overstates it. NaN yields 0.
func roundDown(probability float64) float64 {
	if !(probability > 0) {
		return 0
	}
	return math.Floor(min(probability, 1)*1e4) / 1e4
}
