package score

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// linkKind relates a kind of truth.Link to its metric, and to the relation that states it in an answer.
type linkKind struct {
	name, metric string
	relation     trace.Relation
}

var linkKinds = []linkKind{
	{truth.LockLink, LockHolder, "held_by"},
	{truth.BreakerLink, BreakerOpener, "opened_by"},
	{truth.SharedLink, SharedCall, "shared_call"},
	{truth.WaitLink, QueuedBehind, "queued_behind"},
}

// countCauseLinks scores the links of a stated cause against those of the true one. It reports false if
// the true cause shares another request's call and the stated one does not lead there.
func (c *comparison) countCauseLinks(cause trueStep, stated []trace.Link) bool {
	leadsToOrigin := true
	for _, kind := range linkKinds {
		isExpected, found := cause.Link != nil && cause.Link.Kind == kind.name, false
		for _, link := range stated {
			if link.Relation == kind.relation {
				right := isExpected && c.oracle.isLinkedRequest(cause.Link, link.Request)
				c.Report.countClaim(ConfidentLinks, ConfidentLinksWrong, &c.Report.LinkCalibration, link.Confidence, right)
				found = found || right
			}
		}
		if !isExpected {
			continue
		}
		c.Report.countTrial(kind.metric, found)
		leadsToOrigin = found || kind.name != truth.SharedLink
		if !found && c.WrongCauses != nil {
			fmt.Fprintf(c.WrongCauses, "wrong-link %s: query %d of %s, true trace %d, true steps %v\n",
				kind.name, c.query.Index, c.query.File, cause.trace.ID, cause.Link.Steps)
		}
	}
	return leadsToOrigin
}

// isLinkedRequest reports whether request is an observed message of a trace that link names.
func (o *Oracle) isLinkedRequest(link *truth.Link, request *trace.Reference) bool {
	if request == nil || request.Wire == nil {
		return false
	}
	step, found := o.observed[formatWire(*convertWire(request.Wire))]
	return found && slices.ContainsFunc(link.Steps, func(linked truth.StepRef) bool { return linked.Trace == step.trace.ID })
}
