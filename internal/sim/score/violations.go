package score

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// The kinds of violation. Any violation fails a run.
const (
	CrossHostInferred    = "cross_host_inferred"
	ObservedNotCaptured  = "observed_not_captured"
	MissingRule          = "missing_rule"
	SendNotBeforeReceive = "send_not_before_receive"
	ChildBeforeParent    = "child_before_parent"
	MessageInTwoTraces   = "message_in_two_traces"
	MalformedAnswer      = "malformed_answer"
	SelectedAbsent       = "selected_absent"
	TraceDiffers         = "trace_differs"
	LossNotReported      = "loss_not_reported"
)

func (c *comparison) addViolation(kind, format string, args ...any) {
	c.Report.addViolation(kind, fmt.Sprintf("query %d of %s: ", c.query.Index, c.query.File)+fmt.Sprintf(format, args...))
}

func (c *comparison) addStepViolation(kind string, step answeredStep, problem string) {
	c.addViolation(kind, "trace %s step %s, %v: %s", step.trace.ID, step.ID, step.node, problem)
}

func (c *comparison) isComplete() bool { return c.answer.Status == trace.Complete }

// checkAnswer records every violation, and fills c.answered and c.observed.
func (c *comparison) checkAnswer() {
	c.checkStatus()
	c.observed = map[string]answeredStep{}
	usedIDs := map[string]bool{"": true}
	for i := range c.answer.Traces {
		source := &c.answer.Traces[i]
		if usedIDs[source.ID] {
			c.addViolation(MalformedAnswer, "trace id %q is empty or duplicate", source.ID)
		}
		usedIDs[source.ID] = true
		answered, err := newAnsweredTrace(source, c.answer.encodings[i])
		if err != nil {
			c.addViolation(MalformedAnswer, "trace %s: %v", source.ID, err)
			continue
		}
		c.answered = append(c.answered, answered)
		c.checkTrace(answered)
	}
	for _, step := range c.selected {
		if _, found := c.observed[step.node.key]; !found && c.isComplete() {
			c.addViolation(SelectedAbsent, "%v", step.node)
		}
	}
}

func (c *comparison) checkStatus() {
	answer, valid := c.answer, false
	switch answer.Status {
	case trace.Complete:
		valid = len(answer.Missing) == 0
	case trace.Partial:
		valid = len(answer.Missing) > 0
	case trace.Refused:
		valid = len(answer.Traces) == 0 && answer.Reason != ""
	}
	if !valid {
		c.addViolation(MalformedAnswer, "status %q with reason %q, %d missing ranges and %d traces",
			answer.Status, answer.Reason, len(answer.Missing), len(answer.Traces))
	}
}

func (c *comparison) checkTrace(answered *answeredTrace) {
	key := answered.ID
	if slices.ContainsFunc(answered.Steps, func(step trace.Step) bool { return step.Unexpanded }) {
		// An overloaded collector names them as missing.
		if !c.CauseOnly && !slices.ContainsFunc(c.answer.Missing, func(missing trace.Missing) bool { return missing.Reason == string(stitch.NotSearched) }) {
			c.addViolation(MalformedAnswer, "trace %s has unexpanded steps, but the query asks for whole traces", answered.ID)
		}
		// The query selects the part that is shown, so only equal parts must have equal bytes.
		for index, step := range answered.Steps {
			if step.Label == trace.Observed {
				key += fmt.Sprint(" ", answered.nodes[index].key, step.Unexpanded)
			}
		}
		key += " in part"
	}
	if c.isComplete() {
		if earlier, found := c.traceEncodings[key]; found && earlier != answered.encoding {
			c.addViolation(TraceDiffers, "trace %s", answered.ID)
		}
		c.traceEncodings[key] = answered.encoding
	}
	stepIndexes := map[*node]int{}
	for index, n := range answered.nodes {
		if c.oracle.componentHosts[n.from] == "" || c.oracle.componentHosts[n.to] == "" {
			c.addViolation(MalformedAnswer, "trace %s: unknown component in %v", answered.ID, n)
		}
		if index < len(answered.Steps) {
			stepIndexes[n] = index
		}
	}
	for index := range answered.Steps {
		c.checkStep(answered.getStep(index))
		c.checkOrder(answered.getStep(index), stepIndexes)
	}
}

func (c *comparison) checkStep(step answeredStep) {
	switch step.Label {
	case trace.Observed:
		c.checkObservedStep(step)
	case trace.Inferred:
		if !c.oracle.mayShareHost(step.From, step.To, int64(step.SendTime)) {
			c.addStepViolation(CrossHostInferred, step, "its ends are on different hosts")
		}
	default:
		c.addStepViolation(MalformedAnswer, step, "unknown label")
	}
	if step.Rule == "" || step.Rule == "unmodeled" && step.Label == trace.Inferred {
		c.addStepViolation(MissingRule, step, "no rule explains it")
	}
	ordered := step.SendTime < step.ReceiveTime || step.ReceiveTime == 0 && step.Delivery != ""
	if step.Kind == "timer" {
		ordered = step.SendTime == step.ReceiveTime
	}
	if step.SendTime == 0 || !ordered {
		c.addStepViolation(SendNotBeforeReceive, step, fmt.Sprintf("sent %v, received %v", step.SendTime, step.ReceiveTime))
	}
}

func (c *comparison) checkObservedStep(step answeredStep) {
	if step.Wire == nil || len(step.Evidence) == 0 {
		c.addStepViolation(ObservedNotCaptured, step, "it lacks wire or evidence")
		return
	}
	if isConnectionError(step.Step) {
		c.checkConnectionAttempt(step)
		return
	}
	c.checkUniqueness(step, step.node.key)
	actual, known := c.oracle.observed[step.node.key]
	if !known {
		if !c.oracle.isInFlow(*convertWire(step.Wire)) {
			c.addStepViolation(ObservedNotCaptured, step, "no capture holds it")
		}
		return
	}
	if step.Kind != actual.Kind || step.Type != actual.Type || step.From != actual.From || step.To != actual.To {
		c.addStepViolation(ObservedNotCaptured, step, fmt.Sprintf("the captured message is the %s %v", actual.Kind, actual.node))
	}
	if c.isComplete() {
		c.checkLoss(step, actual)
	}
}

// checkConnectionAttempt checks a step that stands for the SYN of a failed connection. Its node has the key of a lost
// message, which does not identify it.
func (c *comparison) checkConnectionAttempt(step answeredStep) {
	wire := *convertWire(step.Wire)
	c.checkUniqueness(step, "SYN "+formatWire(wire))
	if len(c.oracle.synWires) > 0 && !c.oracle.synWires[wire] {
		c.addStepViolation(ObservedNotCaptured, step, "no client sent the SYN "+formatWire(wire))
	}
}

func (c *comparison) checkUniqueness(step answeredStep, wireKey string) {
	if earlier, found := c.observed[wireKey]; found {
		c.addStepViolation(MessageInTwoTraces, step, "this answer also has it in trace "+earlier.trace.ID)
		return
	}
	c.observed[wireKey] = step
	if c.isComplete() {
		key := computeDigest(wireKey)
		if earlierID, found := c.messageTraces[key]; found && earlierID != step.trace.ID {
			c.addStepViolation(MessageInTwoTraces, step, "an earlier answer has it in trace "+earlierID)
		}
		c.messageTraces[key] = step.trace.ID
	}
}

// lacksPeerTap reports whether s is unexpanded, or the reply to such a call, so that the answer has read only one of its taps.
func (s answeredStep) lacksPeerTap() bool {
	if s.Kind == "reply" && s.Parent != nil {
		index, found := s.trace.indexes[*s.Parent]
		return found && index < len(s.trace.Steps) && s.trace.Steps[index].Unexpanded
	}
	return s.Unexpanded
}

func (s answeredStep) getCallerHost() string {
	if s.Kind == "reply" {
		return s.ToHost
	}
	return s.FromHost
}

func (c *comparison) checkLoss(step answeredStep, actual trueStep) {
	namesStep := func(gap trace.Gap) bool { return gap.Step != nil && *gap.Step == step.ID }
	isRevealed := len(actual.MissedBy) > 0
	if step.lacksPeerTap() {
		isRevealed = slices.Contains(actual.MissedBy, step.getCallerHost())
	}
	if isRevealed && !slices.ContainsFunc(step.trace.Gaps, namesStep) {
		c.addStepViolation(LossNotReported, step, fmt.Sprintf("no gap names it, but %v missed it", actual.MissedBy))
	}
	if call := actual.node.parent; actual.Kind == "reply" && call != nil && call.label == truth.Lost &&
		(step.node.parent == nil || step.node.parent.key != call.key) {
		c.addStepViolation(LossNotReported, step, "its parent is not the gap of its lost call")
	}
	for _, child := range actual.node.children {
		if child.label == truth.Lost && actual.trace.Steps[slices.Index(actual.trace.nodes, child)].Kind == "reply" &&
			!slices.ContainsFunc(step.node.children, func(n *node) bool { return n.key == child.key }) {
			c.addStepViolation(LossNotReported, step, "no child is the gap of its lost reply")
		}
	}
}

// checkOrder checks step against its parent and its after list. A gap stands for its nearest step ancestor.
func (c *comparison) checkOrder(step answeredStep, stepIndexes map[*node]int) {
	predecessors := []*node{step.node.parent}
	for _, id := range step.After {
		predecessors = append(predecessors, step.trace.findNode(id))
	}
	for _, predecessor := range predecessors {
		for predecessor != nil && predecessor.label == truth.Lost {
			predecessor = predecessor.parent
		}
		if predecessor == nil {
			continue
		}
		index := stepIndexes[predecessor]
		earlier := &step.trace.Steps[index]
		if index >= stepIndexes[step.node] || earlier.ReceiveTime == 0 || step.SendTime < earlier.ReceiveTime {
			c.addStepViolation(ChildBeforeParent, step, "it precedes step "+earlier.ID)
			return
		}
	}
}
