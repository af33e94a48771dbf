package model

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/model/wire"
)

// The limits that Validate enforces.
const (
	MaxNestingDepth    = 32
	MaxRuleSteps       = 4096
	MaxLoopIterations  = 10000
	MaxActivationLimit = time.Hour
	maxCount           = 1 << 40
)

// Validate checks every reference and range on which reconstruction relies.
func (m *Model) Validate() error {
	if m.Protocol == nil || m.Deployment == nil {
		return errors.New("protocol or deployment is absent")
	}
	if limit := time.Duration(m.Parameters.MaxActivation); limit <= 0 || limit > MaxActivationLimit {
		return fmt.Errorf("max_activation %v is outside (0s, %v]", limit, MaxActivationLimit)
	}
	for index, described := range m.Protocol.Types() {
		if index >= len(m.Types) || fmt.Sprint(described) != fmt.Sprint(m.Types[index]) {
			return fmt.Errorf("type %d differs from the protocol's type %q", index, described.Name)
		}
	}
	v := validator{types: map[string]*wire.Type{}}
	for index := range m.Types {
		messageType := &m.Types[index]
		v.requireCondition(messageType.Name != "" &&
			v.types[messageType.Name] == nil, "type name %q is empty or duplicate", messageType.Name)
		v.requireCondition(messageType.Kind >= wire.KindCall &&
			messageType.Kind <= wire.KindTimer, "type %q has kind %d", messageType.Name, messageType.Kind)
		v.types[messageType.Name] = messageType
	}
	v.checkHistograms(m.LocalTransit, m.RemoteTransit)
	for index := 0; index < len(m.Rules) && v.err == nil; index++ {
		rule := &m.Rules[index]
		v.requireCondition(index == 0 || CompareRules(m.Rules[index-1], *rule) < 0, "duplicate or out of order")
		v.checkRule(rule)
		if v.err != nil {
			return fmt.Errorf("rule %q: %w", rule.Name(), v.err)
		}
	}
	for index := 0; index < len(m.Resources) && v.err == nil; index++ {
		v.checkResource(&m.Resources[index])
		if v.err != nil {
			return fmt.Errorf("resource %q: %w", m.Resources[index].Name, v.err)
		}
	}
	return v.err
}

// validator keeps the first violation.
type validator struct {
	types     map[string]*wire.Type
	stepCount int // of the current rule
	err       error
}

func (v *validator) requireCondition(condition bool, format string, args ...any) {
	if !condition && v.err == nil {
		v.err = fmt.Errorf(format, args...)
	}
}

// requireType returns the named type, or an empty one after recording a violation.
func (v *validator) requireType(name string, kinds ...wire.Kind) *wire.Type {
	messageType := v.types[name]
	if messageType == nil {
		messageType = &wire.Type{}
	}
	v.requireCondition(slices.Contains(kinds, messageType.Kind), "type %q is unknown or of the wrong kind", name)
	return messageType
}

func (v *validator) checkCounts(counts ...int) {
	for _, count := range counts {
		v.requireCondition(count >= 0 && count <= maxCount, "count %d is outside [0, %d]", count, maxCount)
	}
}

func (v *validator) checkHistograms(histograms ...Histogram) {
	for _, histogram := range histograms {
		for _, bin := range slices.Sorted(maps.Keys(histogram)) {
			v.requireCondition(bin >= 0 && bin <= HistogramBin(maxHistogramDuration), "histogram bin %d is out of range", bin)
			v.requireCondition(histogram[bin] != 0, "histogram bin %d is empty", bin)
			v.checkCounts(histogram[bin])
		}
	}
}

func (v *validator) checkRule(rule *Rule) {
	v.stepCount = 0
	v.checkCounts(rule.Count)
	v.checkHistograms(rule.Period)
	v.checkFields(rule.TriggerFields, v.requireType(rule.Trigger, wire.KindCall, wire.KindEvent, wire.KindTimer))
	v.checkSteps(rule.Steps, 0)
}

func (v *validator) checkSteps(steps []Step, depth int) {
	v.stepCount += len(steps)
	v.requireCondition(depth <= MaxNestingDepth, "steps nest deeper than the limit of %d", MaxNestingDepth)
	v.requireCondition(v.stepCount <= MaxRuleSteps, "step count exceeds the limit of %d", MaxRuleSteps)
	for index := 0; index < len(steps) && v.err == nil; index++ {
		step := &steps[index]
		v.checkCounts(step.Count)
		v.checkHistograms(step.Delay, step.Spread)
		v.requireCondition(step.Operation == Call ||
			len(step.Cases)+len(step.Outcomes) == 0, "%q step has cases or outcomes", step.Operation)
		v.checkSharing(step)
		v.checkStartGaps(step)
		if step.IsMessage() {
			v.checkMessageStep(step)
		} else {
			v.checkControlStep(step)
		}
		for _, sequence := range step.ListSequences() {
			v.checkSteps(*sequence, depth+1)
		}
	}
}

func (v *validator) checkSharing(step *Step) {
	sharing := step.Sharing
	if sharing == nil {
		return
	}
	v.requireCondition(step.Operation == Call && !step.FanoutAll, "step %q is shared, but is not a call to one receiver", step.Name)
	v.checkCounts(sharing.Count, sharing.EarlyCount)
	v.requireCondition(sharing.EarlyCount <= sharing.Count && sharing.Count <= step.Count,
		"call %q has %d early joins in %d joins in %d executions", step.Name, sharing.EarlyCount, sharing.Count, step.Count)
	v.checkHistograms(sharing.Wait)
	v.requireCondition(sharing.KeyField == "" ||
		step.FindBinding(sharing.KeyField) != nil, "call %q does not bind its key field %q", step.Name, sharing.KeyField)
}

func (v *validator) checkStartGaps(step *Step) {
	v.requireCondition(len(step.StartGaps) == 0 || step.Operation == Parallel && len(step.StartGaps) == len(step.Branches),
		"%s step with %d branches has %d start gaps", step.Operation, len(step.Branches), len(step.StartGaps))
	for _, gaps := range step.StartGaps {
		v.checkHistograms(gaps.Positive, gaps.Negative)
	}
}

// MessageKind returns the kind of message that the operation sends, or wire.UnknownKind.
func (o Operation) MessageKind() wire.Kind {
	switch o {
	case Call:
		return wire.KindCall
	case Send:
		return wire.KindEvent
	case Reply:
		return wire.KindReply
	}
	return wire.UnknownKind
}

func (v *validator) checkMessageStep(step *Step) {
	v.checkFields(step.Fields, v.requireType(step.Message, step.Operation.MessageKind()))
	v.requireCondition(step.Name != "", "step that sends %q has no name", step.Message)
	v.requireCondition((step.To == "") == (step.Operation == Reply), "step %q has invalid target class %q", step.Name, step.To)
	v.requireCondition(len(step.Branches)+len(step.Decisions) == 0, "step %q has branches or decisions", step.Name)
	v.requireCondition(step.Timeout >= 0 && step.Timeout <= maxHistogramDuration, "step %q has timeout %d", step.Name, step.Timeout)
	v.requireCondition(step.LongestWait >= 0 && step.LongestWait <= maxHistogramDuration && step.LateReplyCount >= 0,
		"step %q has longest_wait %d and late_reply_count %d", step.Name, step.LongestWait, step.LateReplyCount)
	v.requireCondition(step.Operation != Call || len(step.Outcomes) > 0, "call %q has no outcomes", step.Name)
	if step.Destination != nil {
		v.checkBinding(step.Destination)
	}
	for _, outcome := range step.Outcomes {
		v.checkCounts(outcome.Count)
		v.checkHistograms(outcome.Delay)
		replyType := &wire.Type{Name: outcome.Reply}
		if IsReplyOutcome(outcome.Reply) {
			replyType = v.requireType(outcome.Reply, wire.KindReply)
		}
		v.checkFields(outcome.Fields, replyType)
	}
	for _, branch := range step.Cases {
		v.requireCondition(step.FindOutcome(branch.When) != nil, "case %q of call %q is not an outcome", branch.When, step.Name)
	}
}

func (v *validator) checkControlStep(step *Step) {
	optionCount := step.CountOptions()
	switch step.Operation {
	case Return:
		v.requireCondition(len(step.Branches) == 0, "return step has branches")
	case Choice, Parallel:
		v.requireCondition(len(step.Branches) > 0, "%s step has no branches", step.Operation)
	case Loop:
		v.requireCondition(len(step.Branches) == 1, "loop has %d bodies", len(step.Branches))
		v.requireCondition(step.MaxIterations >= 1 && step.MaxIterations <= MaxLoopIterations,
			"max_iterations %d is outside [1, %d]", step.MaxIterations, MaxLoopIterations)
	default:
		v.requireCondition(false, "unknown operation %q", step.Operation)
	}
	for _, decision := range step.Decisions {
		v.requireCondition(len(decision.Counts) == optionCount, "%s decision has %d counts, expected %d",
			step.Operation, len(decision.Counts), optionCount)
		v.requireCondition(decision.Iteration >= 0 &&
			decision.Iteration <= step.MaxIterations, "decision iteration %d is out of range", decision.Iteration)
		v.checkCounts(decision.Counts...)
		if decision.Previous != "" && IsReplyOutcome(decision.Previous) {
			v.requireType(decision.Previous, wire.KindReply, wire.KindEvent)
		}
	}
}

func (v *validator) checkFields(bindings []Binding, messageType *wire.Type) {
	for _, binding := range bindings {
		v.requireCondition(messageType.FindField(binding.Field) >= 0, "type %q has no field %q", messageType.Name, binding.Field)
		v.checkBinding(&binding)
	}
}

func (v *validator) checkBinding(binding *Binding) {
	for _, variable := range []Variable{binding.Variable, binding.Key} {
		v.requireCondition(variable >= -MaxVariables && variable <= MaxVariables, "variable %d is outside [%d, %d]",
			variable, -MaxVariables, MaxVariables)
	}
	v.requireCondition(binding.Matches <= binding.Trials, "field %q has %d matches in %d trials", binding.Field,
		binding.Matches, binding.Trials)
	v.checkCounts(binding.Matches, binding.Trials)
	v.checkCounts(slices.Sorted(maps.Values(binding.Values))...)
}
