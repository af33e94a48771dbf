package resource

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A hidden use of a lock shows its key only if that is a copy of a field on the wire. A request can also look the key up,
// or carry it in bytes that the protocol does not describe.

// keylessUses lists the triggers of the runs that can acquire and release a lock although they lack its key.
type keylessUses struct{ acquisitions, releases triggerSet }

type triggerSet struct {
	types    map[wire.TypeIndex]bool
	hasTimer bool
}

func (s triggerSet) contains(event *wire.Event) bool { return !event.Outbound && s.types[event.Type] }

// keySource is a message on the way to a use of a lock, and where it holds the key: in a field, in a trace-wide
// variable, or in neither.
type keySource struct {
	message, class, field string
	variable              model.Variable
}

// findKeylessTriggers returns the types that lead to one of uses within a host, and that have no field from which its key is copied.
func (c *Catalog) findKeylessTriggers(lock *model.Resource, uses []model.ResourceUse) triggerSet {
	result := triggerSet{types: map[wire.TypeIndex]bool{}}
	for _, source := range c.listKeySources(lock, uses) {
		if index, found := c.model.FindType(source.message); found && source.field == "" {
			result.types[index] = true
			result.hasTimer = result.hasTimer || c.model.Types[index].Kind == wire.KindTimer
		}
	}
	return result
}

// listKeySources returns the messages that lead to one of uses within a host.
func (c *Catalog) listKeySources(lock *model.Resource, uses []model.ResourceUse) (sources []keySource) {
	for _, use := range uses {
		sources = append(sources, keySource{message: use.Message, class: lock.Class, field: lock.KeyField})
	}
	for next := 0; next < len(sources); next++ {
		source := sources[next]
		for _, sender := range c.handoffs[source.message] {
			if sender.step.To != source.class || !c.mayShareHost(sender.rule.Class, source.class) {
				continue
			}
			if earlier := sender.traceKey(source); !slices.Contains(sources, earlier) {
				sources = append(sources, earlier)
			}
		}
	}
	return sources
}

// traceKey returns where the trigger of h holds the key that its step passes to sent.
func (h handoff) traceKey(sent keySource) keySource {
	variable := sent.variable
	if binding := h.step.FindBinding(sent.field); binding != nil && binding.Variable != 0 && !binding.Fresh {
		variable = binding.Variable
	}
	source := keySource{message: h.rule.Trigger, class: h.rule.Class, variable: min(variable, 0)}
	index := slices.IndexFunc(h.rule.TriggerFields, func(received model.Binding) bool { return received.Variable == variable })
	if variable != 0 && index >= 0 {
		source.field = h.rule.TriggerFields[index].Field
	}
	return source
}

// mayShareHost reports whether the deployment lets components of two classes run on one host.
func (c *Catalog) mayShareHost(first, second string) bool {
	for index := range c.model.Deployment.Hosts {
		if host := deployment.HostIndex(index); c.hasClass(host, first) && c.hasClass(host, second) {
			return true
		}
	}
	return false
}
