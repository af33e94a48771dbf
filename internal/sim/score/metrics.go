package score

import (
	"kilntrace/internal/sim/truth"
)

// The names of the metrics. docs/simulator.md defines them.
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
	StatedOrigin         = "stated-origin"
	CandidateOrigin      = "candidate-origin"
	ConfidentCauses      = "confident-causes"
	ConfidentCausesWrong = "confident-causes-wrong"
	TraceCause           = "trace-cause"
	Confident            = "confident"
	ConfidentTracesWrong = "confident-traces-wrong"
	ConfidentSteps       = "confident-steps"
	ConfidentStepsWrong  = "confident-steps-wrong"
)

// The names of the metrics that only some workloads have.
const (
	StatedCauseOutsideSwitch = "stated-cause-outside-switch"
	FaultyHost               = "faulty-host"
	CompleteExceptDead       = "complete-except-dead"
	LockHolder               = "lock-holder"
	BreakerOpener            = "breaker-opener"
	SharedCall               = "shared-call"
	QueuedBehind             = "queued-behind"
	ConfidentLinks           = "confident-links"
	ConfidentLinksWrong      = "confident-links-wrong"
)

// OptionalMetricNames lists the metrics that are printed only if they have trials.
var OptionalMetricNames = []string{
	FaultyHost, CompleteExceptDead, StatedCauseOutsideSwitch,
	LockHolder, BreakerOpener, SharedCall, QueuedBehind, ConfidentLinks, ConfidentLinksWrong,
}

// MetricNames lists the metrics in the order in which they are printed.
var MetricNames = []string{
	Exact, ExactUnambiguous, ExactQueries, Complete, ParentLink, RequestLink, HiddenPrecision, HiddenRecall,
	RootCause, StatedCause, StatedOrigin, CandidateOrigin, TraceCause, ConfidentCauses, ConfidentCausesWrong,
	Confident, ConfidentTracesWrong, ConfidentSteps, ConfidentStepsWrong,
}

func (c *comparison) countMetrics() Outcome {
	c.Report.countTrial(Complete, c.isComplete())
	if len(c.oracle.faults) > 0 {
		c.Report.countTrial(CompleteExceptDead, c.lacksOnlyDeadHosts())
	}
	c.countLinks()
	for _, answered := range c.answered {
		c.countConfidence(answered)
	}
	return Outcome{StatedCause: c.countCauses(), Exact: c.countExactTraces()}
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

func (c *comparison) countConfidence(answered *answeredTrace) {
	c.Report.countClaim(Confident, ConfidentTracesWrong, &c.Report.TraceCalibration, answered.Confidence, c.oracle.trees[answered.tree])
	for index := range answered.Steps {
		if step := answered.getStep(index); c.oracle.canScoreLink(step.node, answered) {
			c.Report.countClaim(ConfidentSteps, ConfidentStepsWrong, &c.Report.StepCalibration, step.Confidence, c.oracle.links[step.node.link])
		}
	}
}
