// Package programtest builds small models for the tests of the solver's packages.
package programtest

import (
	"slices"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The components. Front and Lock share host 0, and the others are on host 1.
const (
	Client deployment.ComponentIndex = iota
	Front
	Lock
	FirstPoint
	SecondPoint
	ThirdPoint
)

// StepDelay is the median delay of every message step.
const StepDelay = 200 * time.Microsecond

// profiledCount is the number of profiled executions of a step.
const profiledCount = 400

// Types lists the message types. Front handles Request, Lock handles Check, and a point handles Move and Audit.
var Types = []wire.Type{
	{Name: "Request", Kind: wire.KindCall}, {Name: "Granted", Kind: wire.KindReply}, {Name: "Refused", Kind: wire.KindReply, Failure: true},
	{Name: "Check", Kind: wire.KindCall}, {Name: "Free", Kind: wire.KindReply}, {Name: "Blocked", Kind: wire.KindReply, Failure: true},
	{Name: "Move", Kind: wire.KindCall}, {Name: "Moved", Kind: wire.KindReply}, {Name: "Stuck", Kind: wire.KindReply, Failure: true},
	{Name: "Audit", Kind: wire.KindEvent},
}

// FindType returns the index of a name in Types, or wire.UnknownType.
func FindType(name string) wire.TypeIndex {
	if index := slices.IndexFunc(Types, func(t wire.Type) bool { return t.Name == name }); index >= 0 {
		return wire.TypeIndex(index)
	}
	return wire.UnknownType
}

// NewHistogram returns delays from half to twice the median.
func NewHistogram(median time.Duration) model.Histogram {
	histogram := model.Histogram{}
	for percent, count := range map[int64]int{50: 10, 70: 50, 85: 90, 100: 100, 120: 90, 150: 50, 200: 10} {
		histogram[model.HistogramBin(int64(median)*percent/100)] = count
	}
	return histogram
}

func newMessage(operation model.Operation, message, to string) model.Step {
	return model.Step{Operation: operation, Count: profiledCount, Name: message, Message: message, To: to, Delay: NewHistogram(StepDelay)}
}

// NewReply returns a step that replies with message.
func NewReply(message string) model.Step { return newMessage(model.Reply, message, "") }

// NewAudit returns a step that sends Audit to a point.
func NewAudit() model.Step { return newMessage(model.Send, "Audit", "Point") }

// NewRefusal returns steps that reply Refused and return.
func NewRefusal() []model.Step { return []model.Step{NewReply("Refused"), {Operation: model.Return}} }

func newCall(message, to, success, failure string, options []Option) model.Step {
	call := newMessage(model.Call, message, to)
	call.Outcomes = []model.Outcome{{Reply: success, Count: profiledCount - 4}, {Reply: failure, Count: 4}}
	call.Cases = []model.Case{{When: failure, Steps: NewRefusal()}}
	for _, option := range options {
		option(&call)
	}
	return call
}

// NewCheck returns the hidden call to Lock, with a refusal after Blocked.
func NewCheck(options ...Option) model.Step {
	return newCall("Check", "Lock", "Free", "Blocked", options)
}

// NewMove returns the call to a point, with a refusal after Stuck.
func NewMove(options ...Option) model.Step {
	return newCall("Move", "Point", "Moved", "Stuck", options)
}

// Option changes a call.
type Option func(*model.Step)

// WithFanout calls every peer.
func WithFanout(call *model.Step) {
	call.FanoutAll = true
	call.Spread = NewHistogram(10 * time.Microsecond)
}

// WithTimeout adds a timeout, with a refusal after it.
func WithTimeout(timeout time.Duration) Option {
	return func(call *model.Step) {
		call.Timeout = int64(timeout)
		call.Outcomes = append(call.Outcomes, model.Outcome{Reply: model.TimeoutOutcome, Count: 1})
		call.Cases = append(call.Cases, model.Case{When: model.TimeoutOutcome, Steps: NewRefusal()})
	}
}

// WithAbort adds profiled aborts that follow the call by median, with a refusal after them.
func WithAbort(median time.Duration) Option {
	return func(call *model.Step) {
		call.Outcomes = append(call.Outcomes, model.Outcome{Reply: model.AbortedOutcome, Count: 4, Delay: NewHistogram(median)})
		call.Cases = append(call.Cases, model.Case{When: model.AbortedOutcome, Steps: NewRefusal()})
	}
}

// WithSharing lets a quarter of the activations join an open call.
func WithSharing(call *model.Step) { call.Sharing = &model.Sharing{Count: profiledCount / 4} }

// NewChoice returns a choice with the given profiled decisions.
func NewChoice(decisions []model.Decision, branches ...[]model.Step) model.Step {
	return model.Step{Operation: model.Choice, Count: profiledCount, Branches: branches, Decisions: decisions}
}

// NewLoop returns a loop that repeated in a tenth of its first iterations, and never after its second.
func NewLoop(maxIterations int, body ...model.Step) model.Step {
	return model.Step{
		Operation: model.Loop, Count: profiledCount, MaxIterations: maxIterations, Branches: [][]model.Step{body},
		Decisions: []model.Decision{
			{Previous: "Moved", Iteration: 1, Counts: []int{360, 40}}, {Previous: "Moved", Iteration: 2, Counts: []int{40, 0}},
		},
	}
}

// NewModel returns a model in which Front runs steps on a Request. Lock replies at once and is Blocked in 1%
// of its activations; a point takes 5 ms. Front's peers are Lock and the first two points.
func NewModel(steps ...model.Step) *model.Model {
	blocked, moved := NewReply("Blocked"), NewReply("Moved")
	blocked.Count = 4
	moved.Delay = NewHistogram(5 * time.Millisecond)
	check := NewChoice([]model.Decision{{Counts: []int{396, 4}}}, []model.Step{NewReply("Free")}, []model.Step{blocked})
	return &model.Model{
		Parameters: model.Parameters{MaxActivation: int64(40 * time.Second)},
		Types:      Types,
		Deployment: &deployment.Deployment{
			Hosts: []deployment.Host{{Name: "a"}, {Name: "b"}},
			Components: []deployment.Component{
				{Name: "client", Class: "Client", Host: "b"},
				{Name: "front", Class: "Front", Host: "a", Peers: []string{"lock", "point-1", "point-2"}},
				{Name: "lock", Class: "Lock", Host: "a"},
				{Name: "point-1", Class: "Point", Host: "b"},
				{Name: "point-2", Class: "Point", Host: "b"},
				{Name: "point-3", Class: "Point", Host: "b"},
			},
		},
		Rules: []model.Rule{
			{Class: "Front", Trigger: "Request", Count: profiledCount, Steps: steps},
			{Class: "Lock", Trigger: "Check", Count: profiledCount, Steps: []model.Step{check}},
			{Class: "Point", Trigger: "Move", Count: profiledCount, Steps: []model.Step{moved}},
			{Class: "Point", Trigger: "Audit", Count: profiledCount},
		},
	}
}
