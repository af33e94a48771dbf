// Package timing compares a trace with the profile: where its time went, and which usual steps it lacks.
package timing

import (
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
)

const (
	// A step is usual if minUsualPercent of at least minActivationCount profiled activations have it.
	minUsualPercent    = 90
	minActivationCount = 20
	maxAbsentCount     = 20
)

// Profile holds what is usual under one model.
type Profile struct {
	model      *model.Model
	steps      map[string]stepProfile // by rule name
	usualSteps map[*model.Rule][]*model.Step
}

// stepProfile holds the median and the 99th percentile of the delay before a send. Both are 0 without samples.
type stepProfile struct {
	medianDelay, longDelay int64
	isConcurrent           bool
	message, receiverClass string
}

// NewProfile returns the Profile of source.
func NewProfile(source *model.Model) *Profile {
	p := &Profile{source, map[string]stepProfile{}, map[*model.Rule][]*model.Step{}}
	for index := range source.Rules {
		rule := &source.Rules[index]
		isConcurrent := rule.ListConcurrentSteps()
		for step := range model.WalkSteps(rule.Steps) {
			if !step.IsMessage() {
				continue
			}
			p.steps[step.Name] = stepProfile{step.Delay.Percentile(50), step.Delay.Percentile(99), isConcurrent[step], step.Message, step.To}
		}
		if rule.Count >= minActivationCount && !rule.IsProxy {
			p.usualSteps[rule] = appendUsualSteps(nil, rule.Steps, rule.Count)
		}
	}
	return p
}

// appendUsualSteps omits replies, and the calls that an activation can join without sending them.
func appendUsualSteps(usual []*model.Step, steps []model.Step, activationCount int) []*model.Step {
	for index := range steps {
		step := &steps[index]
		if 100*step.Count < minUsualPercent*activationCount {
			continue
		}
		if step.IsMessage() && step.Operation != model.Reply && step.Sharing == nil {
			usual = append(usual, step)
		}
		for _, sequence := range step.ListSequences() {
			count := activationCount
			if step.Operation == model.Loop && len(*sequence) > 0 { // its steps count iterations
				count = activationCount * (*sequence)[0].Count / step.Count
			}
			usual = appendUsualSteps(usual, *sequence, count)
		}
	}
	return usual
}

// MeasureTiming returns the timing of current, which has a step.
func (p *Profile) MeasureTiming(current *trace.Trace) *trace.Timing {
	tree := trace.NewTree(current)
	duration, parts := p.divideCriticalPath(tree)
	return &trace.Timing{DurationNS: duration, Parts: parts, Absent: p.listAbsentSteps(tree)}
}

func (p *Profile) listAbsentSteps(tree *trace.Tree) (absent []trace.AbsentStep) {
	site := p.model.Deployment
	for _, node := range tree.Nodes {
		trigger := node.Step
		if trigger == nil || trigger.Kind == trace.KindReply || trigger.Delivery != "" || slices.ContainsFunc(node.Children, hasUnknownRule) {
			continue
		}
		component, isListed := site.FindComponent(trigger.To)
		// Without any child, a message may have reached no tap of its receiver's host, and a failed call no callee.
		if !isListed || len(node.Children) == 0 && (trigger.Outcome != "" || trigger.Label == trace.Observed && isReceiptEstimated(node)) {
			continue
		}
		for _, step := range p.listUnsentSteps(p.usualSteps[p.model.FindComponentRule(component, trigger.Type)], node.Children) {
			if len(absent) < maxAbsentCount {
				absent = append(absent, trace.AbsentStep{Parent: trigger.ID, Rule: step.Name, Type: step.Message})
			}
		}
	}
	return absent
}

// listUnsentSteps returns those of usual that none of sent stands for. The case of a failure often repeats a usual step under another name.
func (p *Profile) listUnsentSteps(usual []*model.Step, sent []*trace.Node) (unsent []*model.Step) {
	for _, step := range usual {
		if !slices.ContainsFunc(sent, func(child *trace.Node) bool { return getRule(child) == step.Name }) {
			unsent = append(unsent, step)
		}
	}
	for _, child := range sent {
		name, source := getRule(child), p.steps[getRule(child)]
		index := slices.IndexFunc(unsent, func(step *model.Step) bool { return step.Message == source.message && step.To == source.receiverClass })
		if index >= 0 && !slices.ContainsFunc(usual, func(step *model.Step) bool { return step.Name == name }) {
			unsent = slices.Delete(unsent, index, index+1)
		}
	}
	return unsent
}

// getRule returns the rule of node, which is empty if every tap missed it.
func getRule(node *trace.Node) string {
	if node.Step == nil {
		return node.Gap.Rule
	}
	return node.Step.Rule
}

func hasUnknownRule(node *trace.Node) bool {
	return getRule(node) == "" || getRule(node) == trace.UnmodeledRule
}
