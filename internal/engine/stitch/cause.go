package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// getOutcome says how a call failed. It is empty for any other node.
func (n *node) getOutcome() string {
	view := cmp.Or(n.sender, n.receiver)
	switch {
	case n.reply == nil && (n.sender.isUnanswered() || n.receiver.isUnanswered()):
		return trace.Unanswered
	case view.TimedOut:
		return trace.Timeout
	case n.sender.isUnanswered(): // the reply did not arrive
		return trace.Unanswered
	}
	return ""
}

func (e *end) isUnanswered() bool {
	return e != nil && slices.Contains(e.vertex.match.Unanswered, e.index)
}

func (n *node) isFailure() bool { return n.primary.Failure || n.getOutcome() != "" }

// getPropagated returns the failure that n's sender took in and passed on as n, or nil.
func (n *node) getPropagated(root *vertex) *node {
	if n.sender == nil || n.sender.Cause == infer.NoStep || n.sender.vertex.root != root || n.parent == nil {
		return nil
	}
	return n.sender.vertex.ends[n.sender.Cause].node
}

// listPropagation returns the failures from n, which is one, back to the one in which it originates.
func (t *tree) listPropagation(n *node) []*node {
	var chain []*node
	for ; n != nil && len(chain) < len(t.nodes); n = n.getPropagated(t.root) {
		chain = append(chain, n)
	}
	for !chain[len(chain)-1].isFailure() { // absent coverage can leave a call's outcome unknown
		chain = chain[:len(chain)-1]
	}
	return chain
}

// findCause returns the origin of the failure that came nearest to the root, the earliest of several.
// It returns nil if the trace has no failure.
func (t *tree) findCause() *trace.Cause {
	var outermost *node
	for _, n := range t.nodes {
		if !n.isLost() && n.isFailure() && (outermost == nil || n.getFailureRank() < outermost.getFailureRank()) {
			outermost = n
		}
	}
	if outermost == nil {
		return nil
	}
	chain := t.listPropagation(outermost)
	origin := chain[len(chain)-1]
	cause := &trace.Cause{Step: origin.id, Confidence: t.estimateCauseConfidence(chain)}
	for n := origin; n != nil; n = n.parent {
		cause.Path = append(cause.Path, n.id)
	}
	slices.Reverse(cause.Path)
	return cause
}

// estimateCauseConfidence returns the probability that the first failure of chain originates in the last.
func (t *tree) estimateCauseConfidence(chain []*node) float64 {
	origin := chain[len(chain)-1]
	for n := origin; n != nil; n = n.parent {
		chain = append(chain, n)
	}
	confidence := t.combineConfidences(chain)
	if origin.sender != nil && origin.sender.Failure && origin.sender.Rule == infer.UnmodeledRule {
		confidence *= conflictConfidence // no rule says whether it propagates another failure
	}
	if len(t.missing) > 0 {
		confidence = min(confidence, incompleteConfidence)
	}
	return max(roundDown(confidence), 1e-4)
}

// getFailureRank orders failures by the depth of the activation that took them in. A failure event ranks
// after the failed calls of the activation that sent it, since it reports one of them.
func (n *node) getFailureRank() int {
	switch n.primary.Kind {
	case wire.KindReply:
		return 2 * (n.depth - 1)
	case wire.KindCall:
		return 2 * n.depth
	}
	return 2*n.depth + 1
}

// combineConfidences returns the probability that all of nodes are right. Errors within a run are
// correlated and those of different runs are not, so it multiplies the least confidence of each run.
func (t *tree) combineConfidences(nodes []*node) float64 {
	errorRates := map[*vertex]float64{}
	for _, n := range nodes {
		v := cmp.Or(n.sender, n.receiver).vertex
		errorRates[v] = max(errorRates[v], 1-n.confidence)
	}
	product := 1.0
	for _, v := range t.vertices {
		product *= 1 - errorRates[v]
	}
	return product
}
