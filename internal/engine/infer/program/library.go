package program

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Library holds the compiled rules of a model. It is safe for concurrent use.
type Library struct {
	Model    *model.Model
	Disabled map[Evidence]bool
	// Transit is the time from send to receive of a hidden message.
	Transit *delay.Delay
	// QueueWait is the time for which a step waits behind an unknown number of others that have become ready together with it.
	QueueWait *delay.Delay
	// ValueDistributions is indexed by Binding.Source.
	ValueDistributions []ValueDistribution
	// FailureShares holds, by the type of a call, the share of its profiled replies that are failures.
	FailureShares []float32
	// HasSharing: some call has an Instruction.Sharing.
	HasSharing bool

	types           map[string]wire.TypeIndex
	handlers        map[string][]*Handler // by model.Rule.GetProgram
	ruleHandlers    []*Handler            // parallel to Model.Rules
	sentTypes       [][]bool              // by component and type; nil for a class without rules, or on an uncaptured host
	replies         []replyTraits         // by type
	codes           map[string]*codeUsage // by field name
	pooledDelay     *delay.Distribution   // for steps that the profile rarely exercised
	unprofiledDelay *delay.Delay
	hosts           []func() *Host
	variants        *lru.Cache[string, *Host]
}

var operations = map[model.Operation]Operation{
	model.Call: Call, model.Send: Send, model.Reply: Reply, model.Return: Return,
	model.Choice: Choice, model.Parallel: Parallel, model.Loop: Loop,
}

// Compile compiles the rules of a validated model.
func Compile(source *model.Model, disabledEvidence ...string) (*Library, error) {
	disabled, err := parseEvidence(disabledEvidence)
	if err != nil {
		return nil, err
	}
	variants, err := lru.New[string, *Host](maxCachedVariants)
	if err != nil {
		return nil, err
	}
	library := &Library{
		variants:           variants,
		Model:              source,
		Disabled:           disabled,
		ValueDistributions: []ValueDistribution{AnyValue: {Unseen: 1}},
		types:              map[string]wire.TypeIndex{"": NoMessage, model.TimeoutOutcome: Timeout, model.AbortedOutcome: Aborted},
		handlers:           map[string][]*Handler{},
	}
	for index, messageType := range source.Types {
		library.types[messageType.Name] = wire.TypeIndex(index)
	}
	library.compileSharedDelays()
	library.poolCodes()
	for index := range source.Rules {
		rule := &source.Rules[index]
		library.ruleHandlers = append(library.ruleHandlers, library.compileRule(rule))
		library.handlers[rule.GetProgram()] = append(library.handlers[rule.GetProgram()], library.ruleHandlers[index])
	}
	library.indexSentTypes()
	library.linkDependents()
	library.boundAssumedTimeouts()
	library.setHiddenAborts()
	library.estimateFailureShares()
	library.setValueFailureShares()
	library.addUnprofiledReplies()
	for index := range source.Deployment.Hosts {
		library.hosts = append(library.hosts, sync.OnceValue(func() *Host {
			return library.linkHost(deployment.HostIndex(index), Variant{})
		}))
	}
	return library, nil
}

// Host returns the programs of a host.
func (l *Library) Host(host deployment.HostIndex) *Host { return l.hosts[host]() }

func (l *Library) findType(name string) wire.TypeIndex {
	if index, found := l.types[name]; found {
		return index
	}
	return wire.UnknownType
}

func (l *Library) compileRule(rule *model.Rule) *Handler {
	trigger := l.findType(rule.Trigger)
	handler := &Handler{
		Name:     rule.Name(),
		Trigger:  trigger,
		Kind:     l.Model.Types[trigger].Kind,
		Count:    rule.Count,
		Mined:    rule.Mined,
		IsStated: !rule.Mined && !rule.IsProxy,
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
	handler.typicalReplyDelay = findTypicalReplyDelay(rule)
	handler.Body = l.compileBlock(handler, rule.Steps)
	findGuards(rule.Steps, handler.Body, nil, nil, 0)
	l.markRepeatedCalls(rule.Steps, handler.Body, false)
	handler.recoveryCount = l.countRecoveries(rule.Steps)
	handler.IsLeaf = !slices.ContainsFunc(handler.Messages, func(message *Instruction) bool {
		isRepeated := slices.ContainsFunc(handler.Messages[:message.Index], func(earlier *Instruction) bool {
			return earlier.Type == message.Type
		})
		return message.Operation != Reply || isRepeated
	})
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
		followsFailure, firstInnerMessage := handler.hasUnhandledFailure, len(handler.Messages)
		outerDepth := handler.forkDepth
		if instruction.Operation == Parallel {
			handler.forkDepth++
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
		handler.forkDepth = outerDepth
		instruction.IsAssumedExit = handler.Mined && outerDepth > 0 && isUnprofiledExit(instruction, handler.Messages[firstInnerMessage:])
		compileStartGaps(step, instruction)
		instruction.Replies = instruction.Operation == Reply || slices.ContainsFunc(instruction.Branches, func(branch []Instruction) bool {
			return slices.ContainsFunc(branch, func(inner Instruction) bool { return inner.Replies })
		})
		if instruction.Operation == Parallel && instruction.Replies {
			markEarlyReplies(instruction, handler.Messages[firstInnerMessage:])
		}
		if instruction.Operation == Choice || instruction.Operation == Loop {
			l.compileDecisions(handler, step, instruction, followsFailure)
		}
		if instruction.Operation == Choice && !instruction.IsAssumedExit && slices.ContainsFunc(instruction.Branches, sendsFailure) {
			handler.hasUnhandledFailure = false
		}
	}
	return block
}

// isUnprofiledExit reports whether choice is optional, and its messages are all failure replies that the profile lacks.
func isUnprofiledExit(choice *Instruction, messages []*Instruction) bool {
	isOther := func(message *Instruction) bool {
		return message.Operation != Reply || !message.Failure || message.IsProfiled
	}
	return choice.Operation == Choice && len(messages) > 0 && !slices.ContainsFunc(messages, isOther) &&
		slices.ContainsFunc(choice.Branches, func(branch []Instruction) bool { return len(branch) == 0 })
}

// markEarlyReplies sets ExitsAtFailure and HasOnlyAssumedExits of fork, and HasConcurrentReply of its messages.
func markEarlyReplies(fork *Instruction, messages []*Instruction) {
	fork.ExitsAtFailure = true
	fork.HasOnlyAssumedExits = slices.ContainsFunc(messages, func(message *Instruction) bool { return message.Operation == Call })
	for index, message := range messages {
		if message.Operation == Reply {
			fork.ExitsAtFailure = fork.ExitsAtFailure && message.Failure
			fork.HasOnlyAssumedExits = fork.HasOnlyAssumedExits && message.Failure && !message.IsProfiled
			message.HasConcurrentReply = slices.ContainsFunc(messages[index+1:], func(later *Instruction) bool {
				return later.Operation == Reply && later.IsConcurrentWith(message)
			})
		}
	}
}

func (l *Library) compileMessage(handler *Handler, step *model.Step, instruction *Instruction) {
	instruction.Index = len(handler.Messages)
	handler.Messages = append(handler.Messages, instruction)
	instruction.IsProfiled = step.Count > 0
	instruction.Share = max((float64(step.Count)+0.5)/float64(handler.Count+1), minFailureProbability)
	instruction.MaxFaultScore = max(logspace.Log(float64(handler.Count+1)/float64(3*step.Count+1)), 0)
	instruction.Name = step.Name
	instruction.Class = step.To
	instruction.FanoutAll = step.FanoutAll
	instruction.Type = l.findType(step.Message)
	instruction.Failure = l.Model.Types[instruction.Type].Failure
	instruction.Timeout = delay.FromNanoseconds(step.Timeout)
	instruction.LongestWait = delay.FromNanoseconds(max(step.Timeout, step.LongestWait))
	instruction.ExpiryProbability = estimateExpiryProbability(step)
	instruction.Bindings = l.compileSentBindings(step)
	instruction.Destination = Binding{Slot: NoSlot, KeySlot: NoSlot}
	if step.Destination != nil && !step.FanoutAll {
		instruction.Destination = l.compileBinding(step.Destination)
	}
	instruction.Delay = l.compileDelay(handler, step)
	if step.FanoutAll {
		instruction.Spread = delay.NewDelay(smoothShortDelay(step.Spread))
	}
	for _, callCase := range step.Cases {
		instruction.Branches = append(instruction.Branches, l.compileBlock(handler, callCase.Steps))
		block := instruction.Branches[len(instruction.Branches)-1]
		if len(block) > 0 && block[0].Operation == Call && block[0].Type == instruction.Type {
			instruction.Retry = &block[0]
		}
	}
	instruction.endIndex = len(handler.Messages)
	if instruction.Operation == Call {
		l.compileOutcomes(handler, step, instruction)
		instruction.Sharing = compileSharing(step)
		l.HasSharing = l.HasSharing || step.Sharing != nil
	}
}
