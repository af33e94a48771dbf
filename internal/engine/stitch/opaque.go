package stitch

import (
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

// isOpaque reports whether n is a wire message of which only the direction, size and time are known.
func (s *Site) isOpaque(n *node) bool {
	return !n.isHidden() && n.primary.Event != nil && s.description != nil && s.description.IsOpaque(n.primary.Event.ID.Flow)
}

// isDoubtedSuccess reports whether n is a successful reply whose codec has not settled that.
func (n *node) isDoubtedSuccess() bool {
	return !n.isHidden() && !n.primary.Failure && n.primary.Event.TypeDoubt > dissect.MaxSettledDoubt
}

// findOpaqueReply returns the reply to the last call that the sender of origin, a failure message, made before it, if that reply is
// opaque or a success of a doubted type. It may report an error that origin only passes on. Otherwise the result is nil.
func (t *tree) findOpaqueReply(origin *node) *node {
	last := t.findCallBeforeFailure(origin)
	if last == nil || last.reply == nil || last.reply.isLost() || !t.isOpaque(last.reply) && !last.reply.isDoubtedSuccess() {
		return nil
	}
	return last.reply
}

// findPossibleAbort returns the last call that the sender of origin, a failure message, made before it, if its callee may have aborted it
// although no event says so. The sender's run then cannot show that it passes that abort on. Otherwise the result is nil.
func (t *tree) findPossibleAbort(origin *node) *node {
	last := t.findCallBeforeFailure(origin)
	if last == nil || last.abort != nil ||
		!slices.ContainsFunc(last.verdict.Candidates, func(candidate trace.OutcomeCandidate) bool { return candidate.Outcome == trace.Aborted }) {
		return nil
	}
	return last
}

// findCallBeforeFailure returns the last call that the sender of origin made before it, or nil unless origin is a failure message.
func (t *tree) findCallBeforeFailure(origin *node) (last *node) {
	if !origin.primary.Failure {
		return nil
	}
	for _, n := range t.nodes {
		if n.parent == origin.parent && n.primary.Kind == wire.KindCall && n.times.Send < origin.times.Send &&
			(last == nil || n.times.Send > last.times.Send) {
			last = n
		}
	}
	return last
}
