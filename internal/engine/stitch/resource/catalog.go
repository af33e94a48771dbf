// Package resource finds the request behind a failure: the holder of a lock, the failed calls that opened a circuit
// breaker, or the request behind which a call waited. It searches the runs of the failure's host backward in time, and
// for a lock also those of the other declared hosts of its component. Every time is on the clock of its run's host.
package resource

import (
	"slices"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// presumedReliability is the probability that a presumed breaker exists, once the calls before a conflict fit it.
const presumedReliability = 0.9

// Catalog holds the resources of a model. It is immutable.
type Catalog struct {
	model    *model.Model
	handoffs map[string][]handoff   // by message type
	keyless  map[string]keylessUses // by the name of a lock
	// lockClasses holds the classes whose handlers can lead to the acquisition of a lock within their host.
	lockClasses map[string]bool
}

// NewCatalog returns the Catalog of source.
func NewCatalog(source *model.Model) *Catalog {
	c := &Catalog{model: source, handoffs: indexHandoffs(source.Rules), keyless: map[string]keylessUses{}, lockClasses: map[string]bool{}}
	for index := range source.Resources {
		lock := &source.Resources[index]
		if lock.Kind != model.Lock {
			continue
		}
		for _, received := range c.listKeySources(lock, lock.Acquisitions) {
			c.lockClasses[received.class] = true
		}
		if lock.KeyField != "" {
			c.keyless[lock.Name] = keylessUses{c.findKeylessTriggers(lock, lock.Acquisitions), c.findKeylessTriggers(lock, lock.Releases)}
		}
	}
	return c
}

// Conflict is a failure reply that a resource explains.
type Conflict struct {
	Resource *model.Resource

	catalog   *Catalog
	host      deployment.HostIndex
	component deployment.ComponentIndex
	key       wire.Value // not Present if the resource has no key
	use
}

// use is a call or an event in a run.
type use struct {
	run     *infer.Run
	request int
	reply   int // infer.NoStep if there is none
}

func newUse(run *infer.Run, request int) use {
	reply := slices.IndexFunc(run.Steps, func(step infer.Step) bool { return step.Parent == request && step.Kind == wire.KindReply })
	return use{run, request, reply}
}

// isUnanswered reports whether the request was sent and timed out, and its run does not show how the receiver replied.
func (u use) isUnanswered() bool {
	request := &u.run.Steps[u.request]
	return u.reply == infer.NoStep && request.TimedOut && !request.IsUnsent
}

// ListConflicts returns the conflicts that the failure at index of run, which is on host, can be. It omits those whose
// key the run does not show.
func (c *Catalog) ListConflicts(host deployment.HostIndex, run *infer.Run, index int) (conflicts []*Conflict) {
	reply := &run.Steps[index]
	if reply.Kind != wire.KindReply || reply.Parent == infer.NoStep || reply.From == deployment.UnknownComponent {
		return nil
	}
	refused := use{run, reply.Parent, index}
	for position := range c.model.Resources {
		resource := &c.model.Resources[position]
		if resource.Class != c.model.Deployment.Components[reply.From].Class || !c.matchesAny(resource.Conflicts, refused) {
			continue
		}
		if key := c.findValue(refused, resource.KeyField); key.Present || resource.KeyField == "" {
			conflicts = append(conflicts, &Conflict{
				Resource:  resource,
				catalog:   c,
				host:      host,
				component: reply.From,
				key:       key,
				use:       refused,
			})
		}
	}
	return conflicts
}

func (c *Catalog) getTypeName(step *infer.Step) string {
	if step.Type < 0 {
		return ""
	}
	return c.model.Types[step.Type].Name
}

func (c *Catalog) matchesAny(patterns []model.ResourceUse, candidate use) bool {
	return slices.ContainsFunc(patterns, func(pattern model.ResourceUse) bool {
		return pattern.Message == c.getTypeName(&candidate.run.Steps[candidate.request]) && c.matchesOutcome(pattern, candidate)
	})
}

func (c *Catalog) matchesOutcome(pattern model.ResourceUse, candidate use) bool {
	request := &candidate.run.Steps[candidate.request]
	switch {
	case pattern.Outcome == model.TimeoutOutcome:
		return request.TimedOut
	case pattern.Outcome == model.AbortedOutcome:
		return request.Aborted
	case candidate.reply == infer.NoStep:
		return pattern.Outcome == "" && request.Kind == wire.KindEvent
	}
	reply := &candidate.run.Steps[candidate.reply]
	if value := c.getField(reply, pattern.ReplyField); value.Present && value.Number != pattern.ReplyValue {
		return false
	}
	return pattern.Outcome == c.getTypeName(reply) || pattern.Outcome == "" && !reply.Failure
}

func getValues(step *infer.Step) []wire.Value {
	if step.Event != nil {
		return step.Event.Fields
	}
	return step.Fields
}

// getField returns the value of a field of step. It is not Present if the step lacks the field or its value.
func (c *Catalog) getField(step *infer.Step, name string) wire.Value {
	if values := getValues(step); len(values) > 0 && name != "" {
		if index := c.model.Types[step.Type].FindField(name); index >= 0 && index < len(values) {
			return values[index]
		}
	}
	return wire.Value{}
}

// findValue returns the value of a field of the request, or else of its reply.
func (c *Catalog) findValue(candidate use, name string) wire.Value {
	value := c.getField(&candidate.run.Steps[candidate.request], name)
	if !value.Present && candidate.reply != infer.NoStep {
		return c.getField(&candidate.run.Steps[candidate.reply], name)
	}
	return value
}

func (c *Conflict) hasKey(candidate use) bool {
	value := c.catalog.findValue(candidate, c.Resource.KeyField)
	return !c.key.Present || value.Present && value.Number == c.key.Number
}

// getConfidence returns the probability that the request and its reply are as the run shows them.
func (u use) getConfidence() float64 {
	return u.run.Steps[max(u.request, u.reply)].Confidence
}

// estimateReliability returns the probability that the resource explains a conflict at all. A declaration counts as
// one explained conflict, and a mined resource starts from even odds.
func (c *Conflict) estimateReliability() float64 {
	if c.Resource.Presumed {
		return presumedReliability
	}
	prior := 1.0
	if c.Resource.Mined {
		prior = 0.5
	}
	return (float64(c.Resource.ExplainedCount) + prior) / float64(c.Resource.ConflictCount+1)
}

// Reason is a message of another request that explains a failure.
type Reason struct {
	Run        *infer.Run
	Step       int
	Confidence float64
	History    History // that holds Run; nil stands for the one that was searched
}

// Explain returns the holder of the lock, or the failures that opened the breaker.
func (c *Conflict) Explain(history History) ([]Reason, error) {
	if c.Resource.Kind == model.Lock {
		return c.findHolder(history)
	}
	return c.findOpeners(history)
}
