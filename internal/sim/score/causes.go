package score

import (
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// countCauses scores the query's target or else its selected failure messages, and returns the ratio of StatedCause among them.
func (c *comparison) countCauses() (statedCause Ratio) {
	failures := c.selected
	if c.query.Target != nil {
		failures = c.oracle.resolveSteps([]truth.StepRef{*c.query.Target})
	}
	for _, failure := range failures {
		if failure.Cause != nil {
			statedCause.AddTrial(c.countCause(failure))
		}
	}
	c.Report.addRatio(StatedCause, statedCause)
	return statedCause
}

// countCause reports whether the answer states the true cause of failure.
func (c *comparison) countCause(failure trueStep) bool {
	cause := failure.trace.nodes[*failure.Cause]
	isCause := func(n *node) bool { return n != nil && n.path == cause.path }
	step, found := c.observed[failure.node.key]
	stated, confidence := step.findStatedCause()
	rightPath := found && step.node.path == failure.node.path
	leadsToOrigin := c.countCauseLinks(failure.trace.getStep(*failure.Cause), step.listCauseLinks(cause))
	right := rightPath && isCause(stated) && leadsToOrigin && step.agreesOnSending(failure.trace.getStep(*failure.Cause))

	c.countFaultyHost(failure, step)
	c.Report.countTrial(RootCause, rightPath && slices.ContainsFunc(step.trace.nodes, isCause))
	c.Report.countTrial(StatedOrigin, stated != nil && stated.hasSameEnds(cause))
	c.Report.countTrial(CandidateOrigin, stated != nil && (stated.hasSameEnds(cause) || step.hasCandidate(cause)))
	if len(c.oracle.moves) > 0 && !c.oracle.crossesSwitch(failure.trace) {
		c.Report.countTrial(StatedCauseOutsideSwitch, right)
	}
	c.Report.countTrial(TraceCause, rightPath && step.trace.Cause != nil &&
		failure.trace.hasCause(step.trace.findNode(step.trace.Cause.Step)))
	c.Report.countClaim(ConfidentCauses, ConfidentCausesWrong, &c.Report.CauseCalibration, confidence, right)
	if !right && c.WrongCauses != nil {
		c.writeWrongCause(failure, step, rightPath)
	}
	return right
}

// findStatedCause returns nil and 0 if the answer lacks the step, or the step has no cause.
func (s answeredStep) findStatedCause() (cause *node, confidence float64) {
	if s.Step == nil || s.Cause == "" {
		return nil, 0
	}
	return s.trace.findNode(s.Cause), s.CauseConfidence
}

// listCauseLinks returns the links of the stated cause, if that has the ends of the true one.
func (s answeredStep) listCauseLinks(trueCause *node) []trace.Link {
	if stated, _ := s.findStatedCause(); stated == nil || stated.label == truth.Lost || !stated.hasSameEnds(trueCause) {
		return nil
	}
	return s.trace.Steps[s.trace.indexes[s.Cause]].Links
}

func (s answeredStep) hasCandidate(cause *node) bool {
	return slices.ContainsFunc(s.CauseCandidates, func(candidate trace.Candidate) bool {
		return (&node{messageType: candidate.Type, from: candidate.From, to: candidate.To}).hasSameEnds(cause)
	})
}

// hasSameEnds compares sender, receiver and type. A lost message has no type in an answer.
func (n *node) hasSameEnds(other *node) bool {
	return n.from == other.from && n.to == other.to && (n.messageType == other.messageType || n.messageType == "")
}

// hasCause reports whether stated has the path of the cause of some failure of t.
func (t *trueTrace) hasCause(stated *node) bool {
	for _, step := range t.Steps {
		if step.Cause != nil && t.nodes[*step.Cause].path == stated.path {
			return true
		}
	}
	return false
}

// writeWrongCause prints one line that classifies the error, and then the paths that differ: true ("-") and
// stated ("+").
func (c *comparison) writeWrongCause(failure trueStep, step answeredStep, rightPath bool) {
	cause := failure.trace.getStep(*failure.Cause)
	stated, confidence := step.findStatedCause()
	errorKind := "wrong-origin"
	switch {
	case step.Step == nil:
		errorKind = "absent"
	case stated == nil:
		errorKind = "no-cause"
	case !rightPath:
		errorKind = "wrong-failure-path"
	case stated.path == cause.node.path:
		errorKind = "wrong-shared-call"
	case stated.hasSameEnds(cause.node):
		errorKind = "wrong-cause-path"
	}
	fmt.Fprintf(c.WrongCauses, "%s at confidence %.4f, true origin %s %s: query %d of %s, true trace %d, failure %v\n",
		errorKind, confidence, cause.Type, c.describeOutcome(cause), c.query.Index, c.query.File, failure.trace.ID, failure.node)
	fmt.Fprintf(c.WrongCauses, "  - cause %s\n", cause.node.formatPath())
	if stated != nil {
		fmt.Fprintf(c.WrongCauses, "  + cause %s\n", stated.formatPath())
	}
	if step.Step != nil && !rightPath {
		fmt.Fprintf(c.WrongCauses, "  - failure %s\n  + failure %s\n", failure.node.formatPath(), step.node.formatPath())
	}
}

func (c *comparison) describeOutcome(cause trueStep) string {
	terms := []string{cause.Label}
	if cause.NotSent {
		terms[0] = trace.NotSent
	}
	if cause.TimedOut {
		terms = append(terms, "timeout")
	} else if cause.Aborted {
		terms = append(terms, "aborted")
	}
	return "(" + strings.Join(append(terms, c.oracle.describeFaults(cause)...), ", ") + ")"
}
