package stitch

import (
	"cmp"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

// getConnectionError returns the error of a connection attempt or of a connection failure. n may be nil.
func (n *node) getConnectionError() wire.ConnectionError {
	if n == nil || n.isHidden() {
		return wire.NoConnectionError
	}
	return n.primary.Event.ConnectionError
}

// isAbort reports whether n is a packet that ended its parent without a reply. It is then no step of its own.
func (n *node) isAbort() bool { return n.parent != nil && n.parent.abort == n }

// getCloseTimes returns when the packet of n, an abort, was sent and received. n.times can be those of the header of a cut response.
func (n *node) getCloseTimes() (sendTime, receiveTime int64) {
	var delays [2]int64
	for index, view := range [...]*end{n.sender, n.receiver} {
		if view != nil && view.Event != nil {
			delays[index] = view.Event.BodyDelay
		}
	}
	return n.times.Send + cmp.Or(delays[0], delays[1]), n.times.Receive + cmp.Or(delays[1], delays[0])
}

func (n *node) isFailure() bool {
	return n.primary.Failure || n.isPresumedFailure || n.verdict.Outcome != ""
}

// isRecovered reports whether n lies in or under a failed call whose retry succeeded.
func (n *node) isRecovered() bool {
	for ; n != nil; n = n.parent {
		if n.getView().Recovered || n.receiver != nil && n.receiver.Recovered {
			return true
		}
	}
	return false
}

// getStepNode returns the node of the step at index in e's run, which stands for its call if it is an abort.
// It returns nil if index is infer.NoStep, or if the step is in another trace.
func (t *tree) getStepNode(e *end, index int) *node {
	if index == infer.NoStep || e.vertex.root != t.root {
		return nil
	}
	n := e.vertex.ends[index].node
	if n != nil && n.isAbort() {
		return n.parent
	}
	return n
}

func (e *end) findCause() int { return findCause(e.vertex.match.Run, e.index) }

// markPresumedFailures marks the undescribed replies in which a failure is taken to originate.
func (t *tree) markPresumedFailures() {
	for _, n := range t.nodes {
		if n.sender != nil && n.sender.Failure && n.sender.Cause == infer.NoStep {
			if reply := t.getStepNode(n.sender, n.sender.findCause()); reply != nil {
				reply.isPresumedFailure = true
			}
		}
	}
}

// listPropagation returns the failures from n, which is one, back to the one in which it originates.
func (t *tree) listPropagation(n *node) []*node {
	chain := []*node{n}
	for n.sender != nil && n.parent != nil && len(chain) < len(t.nodes) {
		n = t.getStepNode(n.sender, n.sender.findCause())
		if n == nil {
			break
		}
		chain = append(chain, n)
	}
	for !chain[len(chain)-1].isFailure() { // absent coverage can leave a call's outcome unknown
		chain = chain[:len(chain)-1]
	}
	return chain
}

// findOutermostFailure returns the failure that came nearest to the root, the earliest of several. It returns
// nil if the trace has no failure, or only recovered ones.
func (t *tree) findOutermostFailure() *node {
	var outermost *node
	for _, n := range t.nodes {
		if n.step != nil && n.step.Failure && !n.step.Recovered && (outermost == nil || n.getFailureRank() < outermost.getFailureRank()) {
			outermost = n
		}
	}
	return outermost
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

// getView returns the end whose run explains n.
func (n *node) getView() *end { return cmp.Or(n.sender, n.receiver) }
