package program

import (
	"slices"
	"sync"

	"kilntrace/internal/deployment"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/wire"
)

// Library holds the compiled rules of a model. It is safe for concurrent use.
type Library struct {
	Model    *model.Model
	Disabled map[Evidence]bool
	// Transit is the time from send to receive of a hidden message.
	Transit *delay.Delay
	// ValueDistributions is indexed by Binding.Source.
	ValueDistributions []ValueDistribution
	// ComponentHosts is indexed by component.
	ComponentHosts []deployment.HostIndex

	types        map[string]wire.TypeIndex
	handlers     map[string][]*Handler // by class
	pooledDelay  *delay.Delay          // for steps that the profile never exercised
	components   map[string]deployment.ComponentIndex
	classMembers map[string][]deployment.ComponentIndex
	hosts        []func() *Host
}

var operations = map[model.Operation]Operation{
	model.Call: Call, model.Send: Send, model.Reply: Reply, model.Return: Return,
	model.Choice: Choice, model.Parallel: Parallel, model.Loop: Loop,
}

// Compile compiles the rules of a validated model.
func Compile(source *model.Model) (*Library, error) {
	disabled, err := parseEvidence(source.Parameters.DisabledEvidence)
	if err != nil {
		return nil, err
	}
	library := &Library{
		Model:              source,
		Disabled:           disabled,
		ValueDistributions: make([]ValueDistribution, 1),
		types:              map[string]wire.TypeIndex{"": NoMessage, model.TimeoutOutcome: Timeout},
		handlers:           map[string][]*Handler{},
	}
	for index, messageType := range source.Types {
		library.types[messageType.Name] = wire.TypeIndex(index)
	}
	library.Transit = compileShortDelay(source.LocalTransit)
	if len(source.LocalTransit) == 0 && len(source.RemoteTransit) > 0 {
		// The profile had no hidden message. One may be a function call, or pass the same stack as a remote one.
		library.Transit = delay.Mix(library.Transit, compileShortDelay(source.RemoteTransit))
	}
	pooled := model.Histogram{}
	for _, rule := range source.Rules {
		poolDelays(rule.Steps, pooled)
	}
	library.pooledDelay = delay.NewDelay(delay.Smooth(pooled))
	for index := range source.Rules {
		rule := &source.Rules[index]
		library.handlers[rule.Class] = append(library.handlers[rule.Class], library.compileRule(rule))
	}
	library.indexDeployment()
	for index := range source.Deployment.Hosts {
		library.hosts = append(library.hosts, sync.OnceValue(func() *Host { return library.linkHost(deployment.HostIndex(index)) }))
	}
	return library, nil
}

// Host returns the programs of a host.
func (l *Library) Host(host deployment.HostIndex) *Host { return l.hosts[host]() }

// compileShortDelay compiles a delay that is assumed to be near 10 µs if the profile has no sample.
func compileShortDelay(histogram model.Histogram) *delay.Delay {
	if len(histogram) == 0 {
		histogram = model.Histogram{model.HistogramBin(10_000): 1}
	}
	return delay.NewDelay(delay.Smooth(histogram))
}

// poolDelays adds the delays of steps to pooled. Counts are capped so that frequent steps do not dominate.
func poolDelays(steps []model.Step, pooled model.Histogram) {
	for _, step := range steps {
		for bin, count := range step.Delay {
			pooled[bin] += min(count, 3)
		}
		for _, branch := range step.Branches {
			poolDelays(branch, pooled)
		}
		for _, callCase := range step.Cases {
			poolDelays(callCase.Steps, pooled)
		}
	}
}

func (l *Library) findType(name string) wire.TypeIndex {
	if index, found := l.types[name]; found {
		return index
	}
	return wire.UnknownType
}

func (l *Library) compileRule(rule *model.Rule) *Handler {
	trigger := l.findType(rule.Trigger)
	handler := &Handler{
		Name:     rule.Class + "/" + rule.Trigger,
		Trigger:  trigger,
		Kind:     l.Model.Types[trigger].Kind,
		Count:    rule.Count,
		Mined:    rule.Mined,
		Period:   1000 * delay.Millisecond,
		Bindings: l.compileBindings(trigger, rule.TriggerFields),
	}
	var totalPeriod, periodCount int64
	for bin, count := range rule.Period {
		totalPeriod += model.BinDuration(bin) * int64(count)
		periodCount += int64(count)
	}
	if periodCount > 0 {
		handler.Period = max(delay.FromNanoseconds(totalPeriod/periodCount), delay.Microsecond)
	}
	handler.Body = l.compileBlock(handler, rule.Steps)
	return handler
}

func (l *Library) compileBlock(handler *Handler, steps []model.Step) []Instruction {
	block := make([]Instruction, len(steps))
	for index := range steps {
		step, instruction := &steps[index], &block[index]
		instruction.Operation = operations[step.Operation]
		instruction.MaxIterations = step.MaxIterations
		if instruction.Operation <= Reply {
			l.compileMessage(handler, step, instruction)
		}
		for branch, steps := range step.Branches {
			firstMessage := len(handler.Messages)
			instruction.Branches = append(instruction.Branches, l.compileBlock(handler, steps))
			if instruction.Operation == Parallel {
				for _, message := range handler.Messages[firstMessage:] {
					message.threads = slices.Insert(message.threads, 0, thread{instruction, branch})
				}
			}
		}
		instruction.Replies = instruction.Operation == Reply || slices.ContainsFunc(instruction.Branches, func(branch []Instruction) bool {
			return slices.ContainsFunc(branch, func(inner Instruction) bool { return inner.Replies })
		})
		if instruction.Operation == Choice || instruction.Operation == Loop {
			l.compileDecisions(handler, step, instruction)
		}
	}
	return block
}

func (l *Library) compileMessage(handler *Handler, step *model.Step, instruction *Instruction) {
	instruction.Index = len(handler.Messages)
	handler.Messages = append(handler.Messages, instruction)
	instruction.Name, instruction.Class, instruction.FanoutAll = step.Name, step.To, step.FanoutAll
	instruction.Type = l.findType(step.Message)
	instruction.Failure = l.Model.Types[instruction.Type].Failure
	instruction.Timeout = delay.FromNanoseconds(step.Timeout)
	instruction.Bindings = l.compileBindings(instruction.Type, step.Fields)
	instruction.Destination = Binding{Slot: NoSlot, KeySlot: NoSlot}
	if step.Destination != nil && !step.FanoutAll {
		instruction.Destination = l.compileBinding(step.Destination)
	}
	instruction.Delay = l.pooledDelay
	if len(step.Delay) > 0 {
		instruction.Delay = delay.NewDelay(delay.Smooth(step.Delay))
	}
	if step.FanoutAll {
		instruction.Spread = compileShortDelay(step.Spread)
	}
	for _, callCase := range step.Cases {
		instruction.Branches = append(instruction.Branches, l.compileBlock(handler, callCase.Steps))
	}
	total := 1
	for _, outcome := range step.Outcomes {
		total += outcome.Count
	}
	for _, outcome := range step.Outcomes {
		reply := l.findType(outcome.Reply)
		instruction.Outcomes = append(instruction.Outcomes, Outcome{
			Type:     reply,
			Score:    logspace.Log((float64(outcome.Count) + 1/float64(len(step.Outcomes))) / float64(total)),
			Failure:  reply == Timeout || l.Model.Types[reply].Failure,
			Case:     slices.IndexFunc(step.Cases, func(c model.Case) bool { return c.When == outcome.Reply }),
			Bindings: l.compileBindings(reply, outcome.Fields),
		})
	}
	if handler.Mined && instruction.Operation == Call && step.Timeout == 0 {
		instruction.AssumedTimeout = &Outcome{Type: Timeout, Score: -logspace.Log(float64(min(total+1, 256))), Failure: true, Case: -1}
		if failure := slices.IndexFunc(instruction.Outcomes, func(outcome Outcome) bool { return outcome.Failure }); failure >= 0 {
			instruction.AssumedTimeout.Case = instruction.Outcomes[failure].Case
		}
	}
}

func (l *Library) compileBindings(messageType wire.TypeIndex, sources []model.Binding) []Binding {
	var bindings []Binding
	for index := range sources {
		binding := l.compileBinding(&sources[index])
		binding.Field = slices.IndexFunc(l.Model.Types[messageType].Fields, func(f wire.Field) bool { return f.Name == sources[index].Field })
		if binding.Field >= 0 && (binding.Slot != NoSlot || binding.KeySlot != NoSlot || binding.Source != 0) {
			bindings = append(bindings, binding)
		}
	}
	return bindings
}

func (l *Library) compileBinding(source *model.Binding) Binding {
	binding := Binding{Slot: NoSlot, KeySlot: NoSlot, Fresh: source.Fresh}
	binding.Fidelity = (float32(source.Matches) + 0.4) / (float32(source.Trials) + 0.45)
	if !l.Disabled[FieldCopies] {
		binding.Slot = findSlot(source.Variable)
	}
	if !l.Disabled[Lookups] {
		binding.KeySlot, binding.Lookup = findSlot(source.Key), source.Lookup
	}
	if len(source.Values) > 0 && !source.PerInstance && !l.Disabled[ValueOrigins] {
		binding.Source = int32(len(l.ValueDistributions))
		l.ValueDistributions = append(l.ValueDistributions, estimateValues(source.Values))
	}
	return binding
}

// estimateValues reserves the Good-Turing share, and a little more, for values that only production has.
func estimateValues(counts map[uint64]int) ValueDistribution {
	total, singletonCount := 0, 0
	for _, count := range counts {
		total += count
		if count == 1 {
			singletonCount++
		}
	}
	distribution := ValueDistribution{Shares: map[uint64]float32{}, Unseen: 0.003 + (float32(singletonCount)+0.1)/float32(total+singletonCount+1)}
	for value, count := range counts {
		distribution.Shares[value] = (1 - distribution.Unseen) * float32(count) / float32(max(total, 1))
	}
	return distribution
}

func findSlot(variable model.Variable) Slot {
	if variable < 0 {
		return Slot(LocalSlots - 1 - variable)
	}
	return Slot(variable - 1)
}
