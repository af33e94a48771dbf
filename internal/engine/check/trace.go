package check

import (
	"slices"

	"kilntrace/internal/engine/trace"
)

// noNode is the node index of an absent parent.
const noNode = -1

// traceChecker checks one trace at a time, and reuses its tables. A node index is a step's index, or a
// gap's index plus the number of steps.
type traceChecker struct {
	*Checker
	complete bool

	trace   *trace.Trace
	nodes   map[string]int
	parents []int  // by node index
	hasGap  []bool // by step index: a gap names the step
	replied []bool // by step index: the step is a call that has a reply
}

func (c *traceChecker) checkTrace(current *trace.Trace) *Violation {
	c.trace = current
	if len(current.Steps) == 0 || !isProbability(current.Confidence) {
		return newViolation(Malformed, "the trace has %d steps and confidence %v", len(current.Steps), current.Confidence)
	}
	clear(c.nodes)
	c.parents = c.parents[:0]
	c.hasGap = append(c.hasGap[:0], make([]bool, len(current.Steps))...)
	c.replied = append(c.replied[:0], make([]bool, len(current.Steps))...)
	for _, pass := range []func(node int) *Violation{c.indexNode, c.linkNode, c.checkGap, c.checkStep} {
		for node := range len(current.Steps) + len(current.Gaps) {
			if violation := pass(node); violation != nil {
				violation.NodeID, _ = c.getIDs(node)
				return violation
			}
		}
	}
	if root := slices.Index(c.parents, noNode); slices.Contains(c.parents[root+1:], noNode) {
		return newViolation(Malformed, "the trace has more than one root")
	}
	return c.checkCause()
}

// getIDs returns the id of node and that of its parent. A gap that names a step counts as its child.
func (c *traceChecker) getIDs(node int) (id string, parent *string) {
	if c.isStep(node) {
		return c.trace.Steps[node].ID, c.trace.Steps[node].Parent
	}
	gap := &c.trace.Gaps[node-len(c.trace.Steps)]
	if gap.Step != nil {
		return gap.ID, gap.Step
	}
	return gap.ID, gap.Parent
}

func (c *traceChecker) isStep(node int) bool { return node < len(c.trace.Steps) }

func (c *traceChecker) indexNode(node int) *Violation {
	id, _ := c.getIDs(node)
	c.nodes[id] = node
	if id == "" || len(c.nodes) != node+1 {
		return newViolation(Malformed, "id %q is empty or duplicate", id)
	}
	return nil
}

func (c *traceChecker) linkNode(node int) *Violation {
	parent := noNode
	if _, parentID := c.getIDs(node); parentID != nil {
		var found bool
		if parent, found = c.nodes[*parentID]; !found {
			return newViolation(Malformed, "reference %q names no node", *parentID)
		}
	}
	c.parents = append(c.parents, parent)
	return nil
}

// findStepAncestor returns node if it is a step or noNode, and else its nearest such ancestor.
func (c *traceChecker) findStepAncestor(node int) (ancestor int, acyclic bool) {
	for range len(c.trace.Gaps) + 1 {
		if c.isStep(node) {
			return node, true
		}
		node = c.parents[node]
	}
	return noNode, false
}

func (c *traceChecker) checkGap(node int) *Violation {
	if c.isStep(node) {
		return nil
	}
	gap := &c.trace.Gaps[node-len(c.trace.Steps)]
	if gap.Reason == "" || gap.End < gap.Start {
		return newViolation(Malformed, "the gap has reason %q and range [%s, %s]", gap.Reason, gap.Start, gap.End)
	}
	if _, acyclic := c.findStepAncestor(node); !acyclic {
		return newViolation(Malformed, "the gap's ancestors form a cycle")
	}
	if gap.Step == nil {
		return nil
	}
	step := c.parents[node]
	if !c.isStep(step) || c.trace.Steps[step].Label != trace.Observed {
		return newViolation(Malformed, "the gap's step %q is not an observed step", *gap.Step)
	}
	if gap.Parent != nil {
		if _, found := c.nodes[*gap.Parent]; !found {
			return newViolation(Malformed, "parent %q names no node", *gap.Parent)
		}
	}
	c.hasGap[step] = true
	return nil
}

// checkCause verifies that the path lists the ancestors of the cause. It may omit the gaps among them.
func (c *traceChecker) checkCause() *Violation {
	cause := c.trace.Cause
	if cause == nil {
		return nil
	}
	node, found := c.nodes[cause.Step]
	if !found || !isProbability(cause.Confidence) {
		return newViolation(Malformed, "cause %q names no node, or has confidence %v", cause.Step, cause.Confidence)
	}
	if c.isStep(node) && !c.trace.Steps[node].Failure {
		return newViolation(Malformed, "cause %q is not a failure", cause.Step)
	}
	path := cause.Path
	for ; node != noNode; node = c.parents[node] {
		if id, _ := c.getIDs(node); len(path) > 0 && path[len(path)-1] == id {
			path = path[:len(path)-1]
		} else if c.isStep(node) {
			break
		}
	}
	if node != noNode || len(path) > 0 {
		return newViolation(Malformed, "cause path %q does not lead from the root to %q", cause.Path, cause.Step)
	}
	return nil
}

func isProbability(value float64) bool { return value >= 0 && value <= 1 }
