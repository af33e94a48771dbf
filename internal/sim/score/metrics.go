package score

import (
	"slices"

	"kilntrace/internal/sim/truth"
)

// The names of the metrics. docs/scoring.md defines them.
const (
	Exact                = "exact"
	ExactUnambiguous     = "exact-unambiguous"
	ExactQueries         = "exact-queries"
	Complete             = "complete"
	ParentLink           = "parent-link"
	RequestLink          = "request-link"
	HiddenPrecision      = "hidden-precision"
	HiddenRecall         = "hidden-recall"
	RootCause            = "root-cause"
	StatedCause          = "stated-cause"
	TraceCause           = "trace-cause"
	Confident            = "confident"
	ConfidentTracesWrong = "confident-traces-wrong"
	ConfidentSteps       = "confident-steps"
	ConfidentStepsWrong  = "confident-steps-wrong"
)

// MetricNames lists the metrics in the order in which they are printed.
var MetricNames = []string{
	Exact, ExactUnambiguous, ExactQueries, Complete, ParentLink, RequestLink, HiddenPrecision, HiddenRecall,
	RootCause, StatedCause, TraceCause, Confident, ConfidentTracesWrong, ConfidentSteps, ConfidentStepsWrong,
}

func (c *comparison) countMetrics() Outcome {
	c.Report.countTrial(Complete, c.isComplete())
	c.countLinks()
	for _, answered := range c.answered {
		c.countConfidence(answered)
	}
	return Outcome{RootCause: c.countCauses(), Exact: c.countExactTraces()}
}

// countExactTraces reports whether the whole query is exact.
func (c *comparison) countExactTraces() bool {
	trees := map[digest]bool{}
	for _, answered := range c.answered {
		trees[answered.tree] = true
	}
	allExact := c.isComplete() && len(c.answered) == len(c.expected)
	for _, expected := range c.expected {
		exact := trees[expected.tree]
		allExact = allExact && exact
		c.Report.countTrial(Exact, exact)
		if len(expected.Ambiguity) == 0 {
			c.Report.countTrial(ExactUnambiguous, exact)
		}
		if !exact && c.Details != nil {
			c.writeDetails(expected)
		}
	}
	c.Report.countTrial(ExactQueries, allExact)
	return allExact
}

func (c *comparison) countLinks() {
	unmatched := linkMultiset{}
	var precision Ratio
	for _, answered := range c.answered {
		unmatched.addLinks(answered.nodes)
		for _, n := range answered.nodes {
			if n.label == truth.Inferred {
				precision.Total++
			}
		}
	}
	for _, expected := range c.expected {
		for index, n := range expected.nodes {
			switch matched := unmatched.removeLink(n); n.label {
			case truth.Inferred:
				c.Report.countTrial(HiddenRecall, matched)
				precision.Count += newTrial(matched).Count
			case truth.Observed:
				c.Report.countTrial(ParentLink, matched)
				if n.parent != nil && expected.Steps[index].Kind != "reply" {
					c.Report.countTrial(RequestLink, matched)
				}
			}
		}
	}
	c.Report.addRatio(HiddenPrecision, precision)
}

type linkMultiset map[digest]int

func (m linkMultiset) addLinks(nodes []*node) {
	for _, n := range nodes {
		m[n.link]++
	}
}

// removeLink removes one copy of n's link, and reports whether there was one.
func (m linkMultiset) removeLink(n *node) bool {
	m[n.link]--
	return m[n.link] >= 0
}

func (c *comparison) countCauses() (rootCause Ratio) {
	for _, failure := range c.selected {
		if failure.Cause == nil {
			continue
		}
		isCause := func(n *node) bool { return n.path == failure.trace.nodes[*failure.Cause].path }
		step, found := c.observed[failure.node.key]
		rightPath := found && step.node.path == failure.node.path
		rootCause = rootCause.Add(newTrial(rightPath && slices.ContainsFunc(step.trace.nodes, isCause)))
		c.Report.countTrial(StatedCause, rightPath && step.Cause != "" && isCause(step.trace.findNode(step.Cause)))
		c.Report.countTrial(TraceCause, rightPath && step.trace.Cause != nil && failure.trace.hasCause(step.trace.findNode(step.trace.Cause.Step)))
	}
	c.Report.addRatio(RootCause, rootCause)
	return rootCause
}

// hasCause reports whether stated has the path of the cause of some failure of t.
func (t *trueTrace) hasCause(stated *node) bool {
	return slices.ContainsFunc(t.Steps, func(step truth.Step) bool {
		return step.Cause != nil && t.nodes[*step.Cause].path == stated.path
	})
}

func (c *comparison) countConfidence(answered *answeredTrace) {
	countClaim := func(confidentMetric, wrongMetric string, calibration *Calibration, confidence float64, right bool) {
		calibration.addClaim(confidence, right)
		c.Report.countTrial(confidentMetric, confidence >= ConfidenceThreshold)
		if confidence >= ConfidenceThreshold {
			c.Report.countTrial(wrongMetric, !right)
		}
	}
	countClaim(Confident, ConfidentTracesWrong, &c.Report.TraceCalibration, answered.Confidence, c.oracle.trees[answered.tree])
	for index := range answered.Steps {
		if step := answered.getStep(index); c.oracle.canScoreLink(step.node, answered) {
			countClaim(ConfidentSteps, ConfidentStepsWrong, &c.Report.StepCalibration, step.Confidence, c.oracle.links[step.node.link])
		}
	}
}
