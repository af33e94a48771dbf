package learn

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// A message to another host that no protocol describes is neither hidden nor decoded. A rule that expected it would have to
// explain its absence, so the rule omits it. The delay of the next step includes it, and its cases become a choice.

// unobservableFlow is a message that one class sends to another.
type unobservableFlow struct {
	from string
	model.OmittedStep
}

// isUnobservable reports whether a captured component of the class from can send message to the class to only across
// the network, and only where no protocol decodes it.
func (b *builder) isUnobservable(from, message, to string) bool {
	flow := unobservableFlow{from, model.OmittedStep{Message: message, To: to}}
	if result, found := b.unobservable[flow]; found {
		return result
	}
	site := b.Deployment
	b.unobservable[flow] = slices.ContainsFunc(site.ListClassComponents(from), func(sender deployment.ComponentIndex) bool {
		receivers := slices.DeleteFunc(slices.Clone(site.ListClassComponents(to)), func(receiver deployment.ComponentIndex) bool {
			return !site.HasPeer(sender, receiver)
		})
		host := site.GetComponentHost(sender)
		return len(receivers) > 0 && site.Hosts[host].IsCaptured() && !slices.ContainsFunc(receivers, func(receiver deployment.ComponentIndex) bool {
			return site.MayRunOn(receiver, host) || b.Protocol.CanDecode(message, site.Components[receiver].Ports)
		})
	})
	return b.unobservable[flow]
}

// omitIfUnobservable reports whether the rule of key omits a message, and records that.
func (b *builder) omitIfUnobservable(key handler, message, to string) bool {
	if !b.isUnobservable(key.class, message, to) {
		return false
	}
	if step := (model.OmittedStep{Message: message, To: to}); !slices.Contains(b.omitted[key], step) {
		b.omitted[key] = append(b.omitted[key], step)
	}
	return true
}

// removeUnobservableSteps returns steps, which it modifies, without those that the rule of key omits.
func (b *builder) removeUnobservableSteps(key handler, steps []model.Step) (kept []model.Step) {
	hasSteps := func(branch []model.Step) bool { return len(branch) > 0 }
	for _, step := range steps {
		hadSteps := slices.ContainsFunc(step.Branches, hasSteps)
		for _, sequence := range step.ListSequences() {
			*sequence = b.removeUnobservableSteps(key, *sequence)
		}
		if step.To != "" && b.omitIfUnobservable(key, step.Message, step.To) {
			step, hadSteps = convertCasesToChoice(step.Cases), true
		}
		if !hadSteps || slices.ContainsFunc(step.Branches, hasSteps) {
			kept = append(kept, step)
		}
	}
	return kept
}

// convertCasesToChoice returns a choice of no steps, and of the distinct steps of cases.
func convertCasesToChoice(cases []model.Case) model.Step {
	choice := model.Step{Operation: model.Choice, Branches: [][]model.Step{nil}}
	for _, next := range cases {
		if !slices.ContainsFunc(choice.Branches, func(branch []model.Step) bool { return reflect.DeepEqual(branch, next.Steps) }) {
			choice.Branches = append(choice.Branches, next.Steps)
		}
	}
	return choice
}

// recordOmittedSteps sets model.Rule.Omitted.
func (b *builder) recordOmittedSteps() {
	var examples []string
	for index := range b.model.Rules {
		rule := &b.model.Rules[index]
		rule.Omitted = slices.SortedFunc(slices.Values(b.omitted[getHandler(rule)]), func(x, y model.OmittedStep) int {
			return cmp.Or(cmp.Compare(x.To, y.To), cmp.Compare(x.Message, y.Message))
		})
		for _, step := range rule.Omitted {
			examples = append(examples, fmt.Sprintf("%s sends %s to %s", rule.Name(), step.Message, step.To))
		}
	}
	b.addListWarning("messages to other hosts that cannot be observed, since no protocol describes them on their receiver's ports; "+
		"the rules omit them, and traces that may hold them are partial", examples)
}
