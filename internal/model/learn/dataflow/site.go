package dataflow

import (
	"cmp"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// site is one field of a rule's trigger, of a step's message or of a call's outcome, or else the
// destination of a step.
type site struct {
	siteName
	definition wire.Field
	bindings   *[]model.Binding // where its binding belongs; nil for a destination
	isSent     bool
	isFailure  bool // of its message type
	onTimeout  bool // its step is in a timeout case

	samples    []*sample
	byInstance map[*profile.Endpoint]*distribution // by the component that runs the rule
	// cluster identifies the sites that share a variable: a site index, or a negative trace-wide variable.
	cluster int
	// isTraceWide: the field has the trace-wide variable in every message of its type.
	isTraceWide bool
	copies      tally // how often a sent value equalled its cluster's variable
}

// siteName has no step for the trigger, and neither type nor field for a destination.
type siteName struct {
	step *model.Step
	slotName
}

func (s *site) isDestination() bool { return s.bindings == nil }

// sample is one profiled value of a site.
type sample struct {
	site    int
	value   uint64
	time    int64
	message *profile.Message
	earlier []sample // the samples of the activation before this one
	isCopy  bool     // its variable was assigned before it was sent
}

// ruleFlow is the data flow of one rule.
type ruleFlow struct {
	rule        *model.Rule
	traces      *traceVariables
	sites       []*site // in pre-order
	indexes     map[siteName]int
	returns     map[*model.Step]*model.Step  // the return that ends the sequence around a step, if any
	instances   map[*profile.Endpoint]uint64 // the values of destinations
	activations []activation
	// tallies compares each sent site (second) with the latest earlier value of each site (first).
	tallies map[indexPair]*tally
}

type activation struct {
	trigger *profile.Message
	samples []sample // by time
}

func newRuleFlow(rule *model.Rule, paths []align.Path, types map[string]*wire.Type, traces *traceVariables) *ruleFlow {
	f := &ruleFlow{rule: rule, traces: traces, indexes: map[siteName]int{}, instances: map[*profile.Endpoint]uint64{}, tallies: map[indexPair]*tally{}}
	f.listSites(types)
	for _, path := range paths {
		samples := f.listSamples(path)
		for index := range samples {
			current := &samples[index]
			current.earlier = samples[:index]
			owner := f.sites[current.site]
			owner.samples = append(owner.samples, current)
			ensureEntry(owner.byInstance, path.Trigger.To).addValue(current.value)
		}
		f.activations = append(f.activations, activation{path.Trigger, samples})
	}
	return f
}

func (f *ruleFlow) listSites(types map[string]*wire.Type) {
	f.addFieldSites(site{bindings: &f.rule.TriggerFields}, types[f.rule.Trigger])
	timeoutSteps := map[*model.Step]bool{}
	f.returns = map[*model.Step]*model.Step{}
	for step := range model.WalkSteps(f.rule.Steps) {
		if f.recordReturns(step); !step.IsMessage() {
			continue
		}
		name := siteName{step: step}
		f.addFieldSites(site{siteName: name, bindings: &step.Fields, isSent: true, onTimeout: timeoutSteps[step]}, types[step.Message])
		if step.Operation != model.Reply && !step.FanoutAll {
			f.addSite(site{siteName: name, isSent: true})
		}
		for index := range step.Outcomes {
			if outcome := &step.Outcomes[index]; model.IsReplyOutcome(outcome.Reply) {
				f.addFieldSites(site{siteName: name, bindings: &outcome.Fields}, types[outcome.Reply])
			}
		}
		if branch := step.FindCase(model.TimeoutOutcome); branch != nil {
			for inner := range model.WalkSteps(branch.Steps) {
				timeoutSteps[inner] = true
			}
		}
	}
}

func (f *ruleFlow) recordReturns(step *model.Step) {
	for _, sequence := range step.ListSequences() {
		if steps := *sequence; len(steps) > 0 && steps[len(steps)-1].Operation == model.Return {
			for inner := range model.WalkSteps(steps) {
				f.returns[inner] = &steps[len(steps)-1]
			}
		}
	}
}

// canPrecede reports whether a site can be followed by one that is later in pre-order.
func (f *ruleFlow) canPrecede(source, target *site) bool {
	end := f.returns[source.step]
	for step := range model.WalkSteps(f.rule.Steps) {
		if step == target.step || step == end {
			return step == target.step
		}
	}
	return false
}

func (f *ruleFlow) addFieldSites(template site, messageType *wire.Type) {
	for _, field := range messageType.Fields {
		template.slotName, template.definition, template.isFailure = slotName{messageType.Name, field.Name}, field, messageType.Failure
		f.addSite(template)
	}
}

func (f *ruleFlow) addSite(s site) {
	s.cluster, s.byInstance = len(f.sites), map[*profile.Endpoint]*distribution{}
	if variable := f.traces.findVariable(s.messageType, s.field); variable != 0 {
		s.cluster, s.isTraceWide = int(variable), true
	}
	f.indexes[s.siteName] = len(f.sites)
	f.sites = append(f.sites, &s)
}

func (f *ruleFlow) listSamples(path align.Path) []sample {
	samples := f.appendFields(nil, nil, path.Trigger, path.Trigger.ReceiveTime)
	var parallelFailure *profile.Message
	for index := range path.Executions {
		if execution := &path.Executions[index]; execution.InParallel {
			parallelFailure = findEarliestFailure(execution, parallelFailure)
		}
	}
	for index := range path.Executions {
		execution := &path.Executions[index]
		// Of concurrent failures, only the earliest assigns variables.
		firstFailure := findEarliestFailure(execution, nil)
		if execution.InParallel && len(execution.Step.Cases) == 0 {
			firstFailure = parallelFailure
		}
		for _, message := range execution.Messages {
			if message.Shared == nil {
				samples = f.appendFields(samples, execution.Step, message, message.SendTime)
			}
			if destination, found := f.indexes[siteName{step: execution.Step}]; found && message.Shared == nil {
				f.instances[message.To] = cmp.Or(f.instances[message.To], uint64(len(f.instances)+1))
				samples = append(samples, sample{site: destination, value: f.instances[message.To], time: message.SendTime, message: message})
			}
			if reply := execution.FindReply(message); reply != nil && (!reply.Failure || reply == firstFailure) {
				samples = f.appendFields(samples, execution.Step, reply, reply.ReceiveTime)
			}
		}
	}
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	return samples
}

func (f *ruleFlow) appendFields(samples []sample, step *model.Step, message *profile.Message, time int64) []sample {
	for _, field := range message.Fields {
		if index, found := f.indexes[siteName{step, slotName{message.Type, field.Name}}]; found {
			samples = append(samples, sample{site: index, value: field.Value, time: time, message: message})
		}
	}
	return samples
}

// findEarliestFailure returns the earliest of the failure replies that an execution took in and earliest,
// which may be nil.
func findEarliestFailure(execution *align.Execution, earliest *profile.Message) *profile.Message {
	for _, call := range execution.Messages {
		if reply := execution.FindReply(call); reply != nil && reply.Failure && (earliest == nil || reply.ReceiveTime < earliest.ReceiveTime) {
			earliest = reply
		}
	}
	return earliest
}
