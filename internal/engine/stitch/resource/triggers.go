package resource

import (
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// handoff is a call or event step of a rule.
type handoff struct {
	rule *model.Rule
	step *model.Step
}

// indexHandoffs returns the call and event steps of rules, by message type.
func indexHandoffs(rules []model.Rule) map[string][]handoff {
	handoffs := map[string][]handoff{}
	for index := range rules {
		for step := range model.WalkSteps(rules[index].Steps) {
			if step.Operation == model.Call || step.Operation == model.Send {
				handoffs[step.Message] = append(handoffs[step.Message], handoff{&rules[index], step})
			}
		}
	}
	return handoffs
}

// hasClass reports whether a component of class may run on host.
func (c *Catalog) hasClass(host deployment.HostIndex, class string) bool {
	site := c.model.Deployment
	isMember := func(component deployment.ComponentIndex) bool { return site.Components[component].Class == class }
	return slices.ContainsFunc(site.ListHostComponents(host), isMember) || slices.ContainsFunc(site.ListStandbyComponents(host), isMember)
}

// isLocalClass reports whether a component of class may run on host, or run shows one that has moved there.
func (c *Catalog) isLocalClass(host deployment.HostIndex, run *infer.Run, class string) bool {
	return c.hasClass(host, class) || slices.ContainsFunc(run.Steps, func(step infer.Step) bool {
		isReceived := step.Event == nil || !step.Event.Outbound
		return isReceived && step.To != deployment.UnknownComponent && c.model.Deployment.Components[step.To].Class == class
	})
}

// newTriggerFilter accepts the calls and events that host receives, and whose runs can hold a hidden message of one of
// the given types. run is another one of host.
func (c *Catalog) newTriggerFilter(host deployment.HostIndex, run *infer.Run, messages ...string) func(*wire.Event) bool {
	isTrigger := map[string]bool{}
	for pending := slices.Clone(messages); len(pending) > 0; pending = pending[1:] {
		for _, sender := range c.handoffs[pending[0]] {
			if !isTrigger[sender.rule.Trigger] && c.isLocalClass(host, run, sender.rule.Class) &&
				c.isLocalClass(host, run, sender.step.To) {
				isTrigger[sender.rule.Trigger] = true
				pending = append(pending, sender.rule.Trigger)
			}
		}
	}
	return func(event *wire.Event) bool {
		return len(isTrigger) > 0 && !event.Outbound && event.Kind != wire.KindReply &&
			(event.Type < 0 || isTrigger[c.model.Types[event.Type].Name])
	}
}
