package score

import (
	"fmt"

	"kilntrace/internal/sim/truth"
)

// writeDetails prints the links that only expected has ("-"), and those that only the answered trace with
// most of its messages has ("+").
func (c *comparison) writeDetails(expected *trueTrace) {
	fmt.Fprintf(c.Details, "query %d of %s: true trace %d, %d steps, ambiguity %v", c.query.Index, c.query.File,
		expected.ID, len(expected.Steps), expected.Ambiguity)
	closest := c.findClosestTrace(expected)
	if closest == nil {
		fmt.Fprintf(c.Details, ": absent from the %s answer\n", c.answer.Status)
		return
	}
	fmt.Fprintf(c.Details, ": answered as %s, %d steps, confidence %.4f\n", closest.ID, len(closest.Steps), closest.Confidence)
	for _, index := range listUnmatchedNodes(expected.nodes, closest.nodes) {
		step := expected.getStep(index)
		fmt.Fprintf(c.Details, "  - %s%s\n", step.node.formatLink(), c.formatTimes(step))
	}
	for _, index := range listUnmatchedNodes(closest.nodes, expected.nodes) {
		n := closest.nodes[index]
		fmt.Fprintf(c.Details, "  + %s", n.formatLink())
		if n.label != truth.Lost {
			fmt.Fprintf(c.Details, "; confidence %.4f, rule %s", closest.Steps[index].Confidence, closest.Steps[index].Rule)
		}
		fmt.Fprintln(c.Details)
	}
}

func (c *comparison) formatTimes(step trueStep) string {
	text := fmt.Sprintf("; sent on %s at %d", c.oracle.componentHosts[step.From], step.SendTime)
	for _, evidence := range step.Evidence {
		text += fmt.Sprintf(", tap %s at %d", evidence.Host, evidence.CaptureTime)
	}
	if len(step.MissedBy) > 0 {
		text += fmt.Sprintf(", missed by %v", step.MissedBy)
	}
	return text
}

func (c *comparison) findClosestTrace(expected *trueTrace) (closest *answeredTrace) {
	sharedCounts := map[*answeredTrace]int{}
	for _, n := range expected.nodes {
		if step, found := c.observed[n.key]; found {
			sharedCounts[step.trace]++
			if sharedCounts[step.trace] > sharedCounts[closest] {
				closest = step.trace
			}
		}
	}
	return closest
}

// listUnmatchedNodes returns the indexes of the nodes whose link is absent from others.
func listUnmatchedNodes(nodes, others []*node) (indexes []int) {
	links := linkMultiset{}
	links.addLinks(others)
	for index, n := range nodes {
		if !links.removeLink(n) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
