package check

import (
	"slices"

	"kilntrace/internal/engine/trace"
)

// The answer format's constants are restated here, so that a change in reconstruction cannot alter the check.
const (
	kindCall      = "call"
	kindReply     = "reply"
	kindEvent     = "event"
	kindTimer     = "timer"
	unmodeledRule = "unmodeled"
	notDelivered  = "not_delivered"
)

func (c *traceChecker) checkStep(node int) *Violation {
	if !c.isStep(node) {
		return nil
	}
	step := &c.trace.Steps[node]
	if violation := c.checkLabel(step); violation != nil {
		return violation
	}
	if violation := checkTransit(step); violation != nil {
		return violation
	}
	if violation := c.checkReferences(node, step); violation != nil {
		return violation
	}
	if violation := c.checkConsistency(node, step); violation != nil {
		return violation
	}
	if parent := c.parents[node]; step.Unexpanded || parent != noNode && c.isStep(parent) && c.trace.Steps[parent].Unexpanded {
		return checkUnexpanded(step)
	}
	return c.checkLossReported(node, step)
}

func (c *traceChecker) checkLabel(step *trace.Step) *Violation {
	switch {
	case step.Kind != kindCall && step.Kind != kindReply && step.Kind != kindEvent && step.Kind != kindTimer:
		return newViolation(Malformed, "unknown kind %q", step.Kind)
	case step.Type == "" || step.From == "" || step.To == "":
		return newViolation(Malformed, "type %q, from %q or to %q is empty", step.Type, step.From, step.To)
	case !isProbability(step.Confidence):
		return newViolation(Malformed, "confidence %v is outside [0, 1]", step.Confidence)
	case step.Rule == "":
		return newViolation(MissingRule, "rule is empty")
	case step.Label == trace.Inferred:
		return c.checkInferred(step)
	case step.Label != trace.Observed:
		return newViolation(Malformed, "unknown label %q", step.Label)
	case step.Wire == nil || len(step.Evidence) == 0 || step.Kind == kindTimer:
		return newViolation(ObservedNotCaptured, "an observed step must be a message with wire and evidence")
	}
	return nil
}

func (c *traceChecker) checkInferred(step *trace.Step) *Violation {
	fromHosts, toHosts := c.componentHosts[step.From], c.componentHosts[step.To]
	switch {
	case step.Rule == unmodeledRule:
		return newViolation(MissingRule, "an inferred step has rule %q", step.Rule)
	case step.Wire != nil || len(step.Evidence) > 0:
		return newViolation(Malformed, "an inferred step has wire or evidence")
	case fromHosts == nil || toHosts == nil:
		return newViolation(Malformed, "component %q or %q is not in the deployment", step.From, step.To)
	case step.FromHost != step.ToHost || !c.mayRunOn(step.From, step.FromHost) || !c.mayRunOn(step.To, step.ToHost):
		return newViolation(CrossHostInferred, "%s on %s can run on %v, and %s on %s can run on %v",
			step.From, step.FromHost, fromHosts, step.To, step.ToHost, toHosts)
	case step.Kind == kindTimer && (step.From != step.To || step.Parent != nil):
		return newViolation(Malformed, "a timer must be a root with from = to")
	}
	return nil
}

// mayRunOn reports whether the deployment lists host for component, or the trace states that as an undeclared placement.
func (c *traceChecker) mayRunOn(component, host string) bool {
	return slices.Contains(c.componentHosts[component], host) ||
		slices.ContainsFunc(c.trace.Placements, func(placement trace.Placement) bool {
			return placement.Component == component && placement.Host == host && !placement.Declared
		})
}

func checkTransit(step *trace.Step) *Violation {
	valid := step.SendTime < step.ReceiveTime
	switch {
	case step.Kind == kindTimer:
		valid = step.SendTime == step.ReceiveTime
	case step.Delivery == notDelivered:
		valid = step.ReceiveTime == 0
	case step.Delivery != "":
		valid = valid || step.ReceiveTime == 0
	}
	if !valid {
		return newViolation(SendNotBeforeReceive, "%s with delivery %q has send_time %s and receive_time %s",
			step.Kind, step.Delivery, step.SendTime, step.ReceiveTime)
	}
	return nil
}

func (c *traceChecker) checkReferences(node int, step *trace.Step) *Violation {
	if violation := c.checkStepCause(step); violation != nil {
		return violation
	}
	if violation := c.checkOutcomeCandidates(step); violation != nil {
		return violation
	}
	for _, id := range step.After {
		predecessor, found := c.nodes[id]
		if !found {
			return newViolation(Malformed, "after %q names no node", id)
		}
		if violation := c.checkOrder(predecessor, node); violation != nil {
			return violation
		}
	}
	return c.checkOrder(c.parents[node], node)
}

func (c *traceChecker) checkStepCause(step *trace.Step) *Violation {
	if step.Cause == "" {
		return nil
	}
	if _, found := c.nodes[step.Cause]; !found || step.CauseConfidence <= 0 || step.CauseConfidence > 1 {
		return newViolation(Malformed, "cause %q names no node, or its confidence %v is outside (0, 1]", step.Cause, step.CauseConfidence)
	}
	for _, candidate := range step.CauseCandidates {
		if _, found := c.nodes[candidate.Step]; candidate.Step != "" && !found || !isProbability(candidate.Probability) {
			return newViolation(Malformed, "candidate %q names no node, or has probability %v", candidate.Step, candidate.Probability)
		}
	}
	return nil
}

// checkOrder verifies that step node is listed after predecessor, and sent once that is received.
func (c *traceChecker) checkOrder(predecessor, node int) *Violation {
	predecessor, _ = c.findStepAncestor(predecessor)
	if predecessor == noNode {
		return nil
	}
	earlier, step := &c.trace.Steps[predecessor], &c.trace.Steps[node]
	switch {
	case predecessor >= node:
		return newViolation(ChildBeforeParent, "the step is listed before %s", earlier.ID)
	case earlier.Delivery == notDelivered:
		return newViolation(Contradiction, "the step depends on %s, which was not delivered", earlier.ID)
	case step.SendTime < max(earlier.SendTime, earlier.ReceiveTime):
		return newViolation(ChildBeforeParent, "send_time %s precedes the receipt of %s at %s",
			step.SendTime, earlier.ID, earlier.ReceiveTime)
	}
	return nil
}

// checkConsistency verifies a parent link of which at least one end is inferred.
func (c *traceChecker) checkConsistency(node int, step *trace.Step) *Violation {
	parentNode := c.parents[node]
	if parentNode == noNode || !c.isStep(parentNode) {
		return nil
	}
	parent := &c.trace.Steps[parentNode]
	switch {
	case step.Label == trace.Observed && parent.Label == trace.Observed:
		return nil
	case step.From != parent.To:
		return newViolation(Contradiction, "sender %s is not %s, the receiver of parent %s", step.From, parent.To, parent.ID)
	case step.Kind != kindReply:
		return nil
	case parent.Kind != kindCall || parent.Label != step.Label || step.To != parent.From:
		return newViolation(Contradiction, "%s reply to %s does not answer %s, an %s %s from %s",
			step.Label, step.To, parent.ID, parent.Label, parent.Kind, parent.From)
	case c.replied[parentNode]:
		return newViolation(Contradiction, "call %s has two replies", parent.ID)
	}
	c.replied[parentNode] = true
	return nil
}

// checkUnexpanded verifies a step that is unexpanded, or the child of one. Only the tap of the unexpanded step's sender was read.
func checkUnexpanded(step *trace.Step) *Violation {
	if step.Label != trace.Observed || step.Failure || step.Delivery != "" || len(step.Evidence) != 1 || step.Unexpanded == (step.Kind == kindReply) {
		return newViolation(Malformed, "a step that is unexpanded must be a successful call or event with one evidence, and only its reply can follow it")
	}
	return nil
}

// checkLossReported verifies that each tap on a delivered message's path gives evidence or has a gap.
func (c *traceChecker) checkLossReported(node int, step *trace.Step) *Violation {
	if !c.complete || step.Label != trace.Observed || step.Delivery != "" || c.hasGap[node] {
		return nil
	}
	for _, host := range [...]string{step.FromHost, step.ToHost} {
		hasEvidence := slices.ContainsFunc(step.Evidence, func(evidence trace.Evidence) bool { return evidence.Host == host })
		if !hasEvidence && c.capturedHosts[host] {
			return newViolation(LossNotReported, "the tap of %s gives no evidence, and no gap names the step", host)
		}
	}
	return nil
}
