package stitch

import (
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// The solver weighs the explanations that its search found. Where it gave a message to the wrong run, the true
// explanation is not among them, and the run compensates with a hidden timeout or an unexplained wait. These
// bounds apply to such origins, which no packet supports; journal/stated-cause.md has the error rates.
const (
	// unsupportedConfidence is the most for a hidden timeout or abort, or for the order of two failures of which one is hidden.
	unsupportedConfidence = 0.95
	// stalledConfidence is the most for a failure that originates after a wait which no rule explains.
	stalledConfidence = 0.5
)

// estimateSupport returns the most that may be stated for chain, given the packets of the runs that it passes.
func (t *tree) estimateSupport(chain []*node) float64 {
	origin := chain[len(chain)-1]
	switch sender := origin.sender; {
	case mayPassLostDatagram(chain):
		return stalledConfidence
	case sender == nil || sender.IsUnsent:
	case mayHaveUnmodeledOrigin(origin):
		return conflictConfidence
	case sender.Failure && sender.Stall > 0 && sender.SharedCause == nil && sender.vertex.hasCallBefore(sender.index):
		return stalledConfidence
	case sender.TimedOut && waitsForFailureReply(chain):
		return stalledConfidence
	case sender.TimedOut && origin.isHidden() && !t.hasLateDescendant(origin):
		return unsupportedConfidence
	case sender.Aborted && origin.isHidden() && t.hasContinuation(origin): // one of the callee's own calls may have been aborted
		return unsupportedConfidence
	}
	for index, n := range chain {
		if entersRun(chain, index) && t.hasUnorderedFailures(n.sender.vertex, chain) {
			return unsupportedConfidence
		}
	}
	return 1
}

// minLossTimeout is the least time for which a caller is assumed to await a reply that the network has lost.
const minLossTimeout = int64(100 * time.Millisecond)

// mayPassLostDatagram reports whether a failure of chain follows one of unknown delivery so late that a timeout can have caused it.
func mayPassLostDatagram(chain []*node) bool {
	for index := 1; index < len(chain); index++ {
		if n := chain[index]; n.receiver != nil && n.receiver.Event != nil && n.receiver.Event.DeliveryUnknown && n.primary.Kind == wire.KindReply &&
			chain[index-1].times.Send-n.times.Receive >= minLossTimeout {
			return true
		}
	}
	return false
}

// hasContinuation reports whether the rule that n triggers sends anything but a reply.
func (s *Site) hasContinuation(n *node) bool {
	continues, _ := s.findFlag(s.continuations, n.to, n.primary.Type)
	return continues
}

// estimateOwnCalls returns the probability that the hidden calls on the path to origin belong to this request.
// Requests that share a hidden call compete for no packet, so each of their runs may hold a copy of it.
func (t *tree) estimateOwnCalls(origin *node) float64 {
	probability := 1.0
	for n := origin; n != nil; n = n.parent {
		if n.isHidden() {
			probability = min(probability, 1-t.joinShares[n.primary.Rule])
		}
	}
	return probability
}

// hasCallBefore reports whether the run made a call before the step at index, whose timeout could explain a wait.
func (v *vertex) hasCallBefore(index int) bool {
	return index > 1 && slices.ContainsFunc(v.ends[1:index], func(earlier end) bool { return earlier.Kind == wire.KindCall })
}

// waitsForFailureReply reports whether the timed-out call at the end of chain got a failure reply before its run sent
// the first captured failure of chain. The model's timeout may then be shorter than the program's.
func waitsForFailureReply(chain []*node) bool {
	call := chain[len(chain)-1]
	if call.reply == nil || !call.reply.isObserved() || !call.reply.primary.Failure {
		return false
	}
	for _, n := range slices.Backward(chain[:len(chain)-1]) {
		if n.isObserved() {
			return n.times.Send > call.reply.times.Receive
		}
	}
	return false
}

// hasLateDescendant reports whether a packet shows that the callee of call was still active after its timeout.
func (t *tree) hasLateDescendant(call *node) bool {
	deadline := t.findDeadline(call)
	return slices.ContainsFunc(t.nodes, func(n *node) bool {
		return n.isObserved() && n.isSentWithin(call) && (n.times.Send > deadline || n.reply != nil && n.reply.times.Receive > deadline)
	})
}

// hasUnorderedFailures reports whether v has an origin outside chain, and either that or the one in chain is hidden.
func (t *tree) hasUnorderedFailures(v *vertex, chain []*node) bool {
	var hasOther, hasHidden bool
	for index := range v.ends {
		if current := &v.ends[index]; current.HasFailed() && current.Cause == infer.NoStep && !current.Recovered && v.root == t.root {
			n := t.getStepNode(current, index)
			hasOther = hasOther || n != nil && !slices.Contains(chain, n) && !n.descendsFrom(chain[len(chain)-1])
			hasHidden = hasHidden || current.Event == nil
		}
	}
	return hasOther && hasHidden
}

func (n *node) descendsFrom(ancestor *node) bool {
	for n != nil && n != ancestor {
		n = n.parent
	}
	return n != nil
}
