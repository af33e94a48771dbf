package stitch

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// follower is a failure that leads to a call of another request.
type follower struct {
	failure     *node
	probability float64 // that it does
}

func (f *follower) newProbe() Probe {
	sender := f.failure.origin.sender
	return NewProbe(sender.vertex.host, sender.SharedCause)
}

// resolveFollowers builds the trace of each shared call, and returns the absent coverage on which those depend.
func (s *Stitcher) resolveFollowers(ctx context.Context, followers []follower) ([]timeline.Missing, error) {
	if len(followers) == 0 {
		return nil, nil
	}
	related := New(ctx, s.site, s.source, s.reserveSteps)
	related.LooksUpEveryEnd, related.CauseOnly = s.LooksUpEveryEnd, s.CauseOnly
	for _, current := range followers {
		related.Select(current.newProbe())
	}
	_, missing, err := related.Finish()
	if err != nil {
		return nil, err
	}
	selected := endIndex{}
	for _, current := range related.selected {
		selected.addEnd(current)
	}
	for _, current := range followers {
		if call := selected.findNearest(current.newProbe()); call != nil && call.node != nil && call.vertex.root.tree != nil {
			current.addSharedOrigin(call.vertex.root.tree, call.node)
		}
	}
	return missing, nil
}

// addSharedOrigin states the origin of the failure of call, a node of other, as the origin of f.
func (f *follower) addSharedOrigin(other *tree, call *node) {
	shared := call
	if !call.isFailure() && call.reply != nil {
		shared = call.reply
	}
	origin, probability := shared, f.probability*conflictConfidence
	if shared.isFailure() {
		chain := other.listPropagation(shared)
		origin = chain[len(chain)-1]
		probability = f.probability * other.estimateChainConfidence(chain, false)
	}
	target := other.newExternalReference(origin, shared)
	step := f.failure.step
	step.CauseCandidates = selectCandidates(addCandidate(step.CauseCandidates, target, probability))
	if f.failure == f.failure.origin {
		var risks runRisks
		risks.addPath(call) // the link names the request of the call
		step.Links = append(step.Links, trace.Link{
			Relation:   trace.SharedCall,
			Label:      trace.Inferred,
			Rule:       call.getView().Rule,
			Confidence: roundDown(probability * other.combineRisks(risks)),
			Target:     target,
			Request:    new(other.newExternalReference(other.anchor, other.anchor)),
		})
	}
}

// newExternalReference describes n for another trace. Its id selects entry if that is observed, so that the output
// for that id explains entry.
func (t *tree) newExternalReference(n, entry *node) trace.Reference {
	reference := t.newReference(n)
	if !entry.isObserved() {
		entry = t.anchor
	}
	reference.Step = ""
	reference.Trace = entry.formatLocator()
	return reference
}
