package dataflow

import (
	"cmp"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// fieldUse is one field of a rule's trigger, of a step's message or of a call's outcome, or else the
// destination of a step.
type fieldUse struct {
	useName
	definition wire.Field
	bindings   *[]model.Binding // where its binding belongs; nil for a destination
	isSent     bool
	isFailure  bool // of its message type
	onTimeout  bool // its step is in a timeout case

	samples    []*sample
	byInstance map[*profile.Endpoint]*distribution // by the component that runs the rule
	// cluster identifies the uses that share a variable: a use index, or a negative trace-wide variable.
	cluster int
	// isTraceWide: the field has the trace-wide variable in every message of its type.
	isTraceWide bool
	copies      tally // how often a sent value equalled its cluster's variable
}

// cluster holds the uses that share a variable.
type cluster struct {
	members     []*fieldUse
	sampleCount int
}

// useName has no step for the trigger, and neither type nor field for a destination.
type useName struct {
	step *model.Step
	slotName
}

func (s *fieldUse) isDestination() bool { return s.bindings == nil }

// isStatedConstant reports whether structure.yaml gives the use one value.
func (s *fieldUse) isStatedConstant() bool {
	if !s.isSent {
		return false
	}
	binding := s.step.FindBinding(s.field)
	return binding != nil && len(binding.Stated) == 1
}

// sample is one profiled value of a use.
type sample struct {
	use     int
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
	uses        []*fieldUse // in pre-order
	indexes     map[useName]int
	returns     map[*model.Step]*model.Step  // the return that ends the sequence around a step, if any
	positions   map[*model.Step]int          // in pre-order
	clusters    map[int]*cluster             // by fieldUse.cluster
	instances   map[*profile.Endpoint]uint64 // the values of destinations
	activations []activation
	// tallies compares each sent use (second) with the latest earlier value of each use (first).
	tallies map[indexPair]*tally
}

type activation struct {
	trigger *profile.Message
	samples []sample // by time
}

func newRuleFlow(rule *model.Rule, paths []align.Path, types map[string]*wire.Type, traces *traceVariables) *ruleFlow {
	f := &ruleFlow{
		rule: rule, traces: traces, indexes: map[useName]int{}, returns: map[*model.Step]*model.Step{}, positions: map[*model.Step]int{},
		clusters: map[int]*cluster{}, instances: map[*profile.Endpoint]uint64{}, tallies: map[indexPair]*tally{},
	}
	f.listUses(types)
	for _, path := range paths {
		samples := f.listSamples(path)
		for index := range samples {
			current := &samples[index]
			current.earlier = samples[:index]
			owner := f.uses[current.use]
			owner.samples = append(owner.samples, current)
			f.clusters[owner.cluster].sampleCount++
			ensureEntry(owner.byInstance, path.Trigger.To).addValue(current.value)
		}
		f.activations = append(f.activations, activation{path.Trigger, samples})
	}
	return f
}

func (f *ruleFlow) listUses(types map[string]*wire.Type) {
	f.addFieldUses(fieldUse{bindings: &f.rule.TriggerFields}, types[f.rule.Trigger])
	timeoutSteps := map[*model.Step]bool{}
	for step := range model.WalkSteps(f.rule.Steps) {
		f.positions[step] = len(f.positions)
		f.recordReturns(step)
		if !step.IsMessage() {
			continue
		}
		name := useName{step: step}
		f.addFieldUses(fieldUse{useName: name, bindings: &step.Fields, isSent: true, onTimeout: timeoutSteps[step]}, types[step.Message])
		if step.Operation != model.Reply && !step.FanoutAll {
			f.addUse(fieldUse{useName: name, isSent: true})
		}
		for index := range step.Outcomes {
			if outcome := &step.Outcomes[index]; model.IsReplyOutcome(outcome.Reply) {
				f.addFieldUses(fieldUse{useName: name, bindings: &outcome.Fields}, types[outcome.Reply])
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

// canPrecede reports whether a use can be followed by one that is later in pre-order.
func (f *ruleFlow) canPrecede(source, target *fieldUse) bool {
	end := f.returns[source.step]
	return end == nil || f.positions[target.step] < f.positions[end]
}

func (f *ruleFlow) addFieldUses(template fieldUse, messageType *wire.Type) {
	for _, field := range messageType.Fields {
		template.slotName = slotName{messageType.Name, field.Name}
		template.definition = field
		template.isFailure = messageType.Failure
		f.addUse(template)
	}
}

func (f *ruleFlow) addUse(s fieldUse) {
	s.cluster, s.byInstance = len(f.uses), map[*profile.Endpoint]*distribution{}
	if variable := f.traces.findVariable(s.messageType, s.field); variable != 0 {
		s.cluster, s.isTraceWide = int(variable), true
	}
	f.indexes[s.useName] = len(f.uses)
	f.uses = append(f.uses, &s)
	members := &ensureEntry(f.clusters, s.cluster).members
	*members = append(*members, &s)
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
			if destination, found := f.indexes[useName{step: execution.Step}]; found && message.Shared == nil {
				f.instances[message.To] = cmp.Or(f.instances[message.To], uint64(len(f.instances)+1))
				samples = append(samples, sample{
					use:     destination,
					value:   f.instances[message.To],
					time:    message.SendTime,
					message: message,
				})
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
		if index, found := f.indexes[useName{step, slotName{message.Type, field.Name}}]; found {
			samples = append(samples, sample{use: index, value: field.Value, time: time, message: message})
		}
	}
	return samples
}

// findEarliestFailure returns the earliest of the failure replies that an execution took in and earliest,
// which may be nil.
func findEarliestFailure(execution *align.Execution, earliest *profile.Message) *profile.Message {
	for _, call := range execution.Messages {
		reply := execution.FindReply(call)
		if reply != nil && reply.Failure && (earliest == nil || reply.ReceiveTime < earliest.ReceiveTime) {
			earliest = reply
		}
	}
	return earliest
}
