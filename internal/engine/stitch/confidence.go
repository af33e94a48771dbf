package stitch

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// conflictConfidence is the factor for each choice that the evidence leaves open: two hosts' views that
// disagree, a root whose sender is unknown, or a component that is one of several candidates.
const conflictConfidence = 0.5

// orderedReplyConfidence is the factor for a reply that only its order assigns to one of several open calls.
const orderedReplyConfidence = 0.8

// assumedReplyConfidence is the factor for a reply whose connection may carry a pipeline that never drains. Few do.
const assumedReplyConfidence = 0.98

// assignConfidences sets the confidence of each node and of the tree. The runs of a trace are solved
// independently, so their confidences multiply.
func (t *tree) assignConfidences() {
	for _, v := range t.vertices {
		t.confidence *= v.match.Run.Confidence * t.estimateCoverageConfidence(v)
	}
	if slices.ContainsFunc(t.vertices, (*vertex).hasMismatch) {
		t.confidence *= conflictConfidence
	}
	for _, n := range t.nodes {
		if n.parent == nil && t.root.ends[0].isInbound() && t.hasTap(n.from.host) {
			n.confidence *= conflictConfidence // only a timer or a host without a tap starts a trace
		}
		if n.isLost() && t.lacksView(n) {
			n.confidence *= conflictConfidence
		}
		if n.isUnconfirmedReply() {
			n.confidence *= conflictConfidence
		}
		if !n.isHidden() && n.primary.Event.IsCallAmbiguous {
			n.confidence *= orderedReplyConfidence
		} else if !n.isHidden() && n.primary.Event.IsCallAssumed {
			n.confidence *= assumedReplyConfidence
		}
		if !n.isHidden() {
			n.confidence *= n.primary.Event.GetTypeConfidence()
		}
		t.confidence *= n.confidence
		if n.sender != nil && n.sender.lacksOpposite() && t.canContinue(n) {
			t.confidence *= conflictConfidence
		}
		n.confidence *= n.getView().Confidence
		if n.primary.Kind != wire.KindReply && n.sender != nil || n.isHidden() {
			n.confidence *= t.estimateCoverageConfidence(n.sender.vertex)
		} else if t.hasUnreadTraffic(n.sender) || t.hasUnreadTraffic(n.receiver) {
			n.confidence *= conflictConfidence // an unread message may be the call of this reply, or the parent of this root
		}
		if n.isHidden() && n.sender.vertex.hasTimingMismatch() {
			n.confidence = min(n.confidence, conflictConfidence)
		}
		if n.parent != nil && !n.parent.isObserved() {
			n.confidence = min(n.confidence, n.parent.confidence)
		}
	}
	for _, n := range t.nodes {
		t.confidence = min(t.confidence, n.confidence)
	}
}

// maxPromptReplyDelay is how long after a call a hole on its connection counts as evidence for a lost reply by itself.
const maxPromptReplyDelay = 2 * timeline.TileLength

// isUnconfirmedReply reports whether n is a lost reply in a hole long after its call, and nothing follows from it. The hole
// may hold another message instead, so that the call has no reply.
func (n *node) isUnconfirmedReply() bool {
	call := n.primary.counterpart
	return n.isLost() && n.primary.Kind == wire.KindReply && !n.hasEffect && call != nil &&
		n.primary.Event.Time-call.Event.Time > maxPromptReplyDelay
}

// hasUnreadTraffic reports whether the run of e, which may be nil, depends on traffic of its host that was not understood.
func (s *Site) hasUnreadTraffic(e *end) bool {
	return e != nil && slices.ContainsFunc(e.vertex.match.Missing, func(absent timeline.Missing) bool {
		return absent.Reason == timeline.NotUnderstood && absent.Host == s.deployment.Hosts[e.vertex.host].Name
	})
}

// runRisk is the probability that a run is wrong about the steps in question.
type runRisk struct {
	vertex    *vertex
	errorRate float64
}

// runRisks holds one entry for each run. Errors within a run are correlated, so its greatest error rate counts.
type runRisks []runRisk

func (r *runRisks) addConfidence(v *vertex, confidence float64) {
	for index := range *r {
		if risk := &(*r)[index]; risk.vertex == v {
			risk.errorRate = max(risk.errorRate, 1-confidence)
			return
		}
	}
	*r = append(*r, runRisk{v, 1 - confidence})
}

// addPath adds the parent links from the root to n.
func (r *runRisks) addPath(n *node) {
	for ; n != nil; n = n.parent {
		r.addConfidence(n.getView().vertex, n.confidence)
	}
}

// combineRisks returns the probability that all runs are right. They are solved independently.
func (s *Site) combineRisks(risks runRisks) float64 {
	product := 1.0
	for _, risk := range risks {
		product *= min(1-risk.errorRate, s.estimateCoverageConfidence(risk.vertex))
	}
	return product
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
	return math.Floor(float64(min(probability, 1)*1e4)+1e-9) / 1e4
}
