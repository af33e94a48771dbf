// Package structure reads what static analysis knows about an application: the control flow of handlers
// (structure.yaml), or a call graph (Graphviz DOT).
package structure

import (
	"fmt"
	"math"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// Structure is the content of a structure file.
type Structure struct {
	Rules       []model.Rule     // control flow only
	Types       []wire.Type      // the types that only this file names
	Resources   []model.Resource // without statistics
	TraceFields []string         // the fields that hold one value throughout a trace
	Graph       *CallGraph       // of a DOT file, which has neither rules nor types
}

// Names holds the classes and types that the other inputs define.
type Names struct {
	Classes     map[string]bool
	Types       map[string]wire.Type // by name
	IsDescribed map[string]bool      // the types of the protocol
}

type document struct {
	Handlers []struct {
		Class   string `json:"class"`
		Release string `json:"release"`
		Trigger string `json:"trigger"`
		Steps   []step `json:"steps"`
	} `json:"handlers"`
	Resources   []resource `json:"resources"`
	TraceFields []string   `json:"trace_fields"`
}

type step struct {
	Call     *message `json:"call"`
	Send     *message `json:"send"`
	Reply    *reply   `json:"reply"`
	Return   *bool    `json:"return"`
	Choice   [][]step `json:"choice"`
	Parallel [][]step `json:"parallel"`
	Loop     *struct {
		Max   int    `json:"max"`
		Steps []step `json:"steps"`
	} `json:"loop"`
}

type message struct {
	To        string       `json:"to"`
	Message   string       `json:"message"`
	Fanout    string       `json:"fanout"`
	TimeoutMS float64      `json:"timeout_ms"`
	Fields    statedFields `json:"fields"`
	Shared    *sharing     `json:"shared"`
	Cases     []struct {
		When  string `json:"when"`
		Steps []step `json:"steps"`
	} `json:"cases"`
}

func (m *message) isFanout() bool { return strings.EqualFold(m.Fanout, "all") }

// Load reads a DOT file (.dot or .gv), or else structure.yaml. There, every class must be in names. So
// must every type, unless the file both sends and receives it, or it answers a call that the protocol lacks:
// a message that never leaves its host needs no protocol description.
func Load(path string, names Names) (*Structure, error) {
	if isDOTFile(path) {
		graph, err := loadCallGraph(path, names)
		return &Structure{Graph: graph}, err
	}
	var source document
	text, err := input.ReadYAML(path, &source)
	if err != nil {
		return nil, err
	}
	c := converter{
		names:          names,
		addedFields:    map[string][]wire.Field{},
		statedFailures: map[string]bool{},
		hiddenReplies:  map[string]bool{},
	}
	c.Require(source.Handlers != nil || source.Resources != nil || source.TraceFields != nil, "$", "the key handlers is absent")
	result, defined := &Structure{}, map[string]bool{}
	for index, handler := range source.Handlers {
		node := fmt.Sprintf("$.handlers[%d]", index)
		rule := model.Rule{Class: handler.Class, Release: handler.Release, Trigger: handler.Trigger}
		c.Require(rule.Trigger != "", node, "handler needs the key trigger")
		c.requireClass(node+".class", rule.Class)
		c.Require(!defined[rule.Name()], node+".trigger", "handler %q is defined twice", rule.Name())
		defined[rule.Name()] = true
		c.trigger, c.stepCount = rule.Trigger, 0
		c.references = append(c.references, reference{node: node + ".trigger", name: rule.Trigger, kind: wire.UnknownKind, isSent: false})
		rule.Steps = c.convertSteps(node+".steps", handler.Steps, 0)
		result.Rules = append(result.Rules, rule)
	}
	result.TraceFields = c.checkTraceFields(source.TraceFields)
	result.Resources = c.convertResources(source.Resources)
	result.Types = c.resolveTypes()
	c.completeTypes(result.Types, result.Rules)
	if err := c.LocateErr(path, text); err != nil {
		return nil, err
	}
	return result, nil
}

// converter turns YAML steps into model steps and keeps the first error. A node is a YAML path.
type converter struct {
	input.Validator
	names      Names
	references []reference
	// Of the types that names lacks: their fields, their stated failure key, and the replies to hidden calls.
	addedFields                   map[string][]wire.Field
	statedFailures, hiddenReplies map[string]bool

	trigger   string // of the current handler
	stepCount int    // of the current handler
}

// reference is one use of a type name. The kind of a trigger is wire.UnknownKind.
type reference struct {
	node, name string
	kind       wire.Kind
	isSent     bool
}

func (c *converter) requireClass(node, class string) {
	c.Require(c.names.Classes[class], node, "class %q is in neither the deployment nor the profile", class)
}

func (c *converter) convertSteps(node string, sources []step, depth int) []model.Step {
	c.stepCount += len(sources)
	c.Require(depth <= model.MaxNestingDepth, node, "steps nest deeper than the limit of %d", model.MaxNestingDepth)
	c.Require(c.stepCount <= model.MaxRuleSteps, node, "handler exceeds the limit of %d steps", model.MaxRuleSteps)
	var steps []model.Step
	for index := 0; index < len(sources) && c.Err() == nil; index++ {
		steps = append(steps, c.convertStep(fmt.Sprintf("%s[%d]", node, index), sources[index], depth+1)...)
	}
	return steps
}

// convertStep returns one step for each key of source; any number but one is an error.
func (c *converter) convertStep(node string, source step, depth int) (steps []model.Step) {
	if source.Call != nil {
		steps = append(steps, c.convertMessage(node+".call", model.Call, source.Call, depth))
	}
	if source.Send != nil {
		c.Require(source.Send.TimeoutMS == 0 && source.Send.Cases == nil &&
			source.Send.Shared == nil, node, "send takes none of timeout_ms, cases and shared")
		steps = append(steps, c.convertMessage(node+".send", model.Send, source.Send, depth))
	}
	if source.Reply != nil {
		steps = append(steps, c.convertReply(node, source.Reply))
	}
	if source.Return != nil {
		c.Require(*source.Return, node, "return must be true")
		steps = append(steps, model.Step{Operation: model.Return})
	}
	if source.Choice != nil {
		steps = append(steps, c.convertBranches(node+".choice", model.Choice, source.Choice, depth))
	}
	if source.Parallel != nil {
		steps = append(steps, c.convertBranches(node+".parallel", model.Parallel, source.Parallel, depth))
	}
	if loop := source.Loop; loop != nil {
		c.Require(loop.Max >= 1 && loop.Max <= model.MaxLoopIterations, node, "loop max %d is outside [1, %d]",
			loop.Max, model.MaxLoopIterations)
		body := c.convertSteps(node+".loop.steps", loop.Steps, depth)
		steps = append(steps, model.Step{Operation: model.Loop, MaxIterations: loop.Max, Branches: [][]model.Step{body}})
	}
	c.Require(len(steps) == 1, node, "a step needs exactly one of call, send, reply, return, choice, parallel and loop")
	return steps
}

func (c *converter) convertBranches(node string, operation model.Operation, sources [][]step, depth int) model.Step {
	c.Require(len(sources) > 0, node, "%s has no branches", operation)
	result := model.Step{Operation: operation}
	for index, source := range sources {
		result.Branches = append(result.Branches, c.convertSteps(fmt.Sprintf("%s[%d]", node, index), source, depth))
	}
	return result
}

func (c *converter) convertMessage(node string, operation model.Operation, source *message, depth int) model.Step {
	fanout := strings.ToLower(source.Fanout)
	limit := model.MaxActivationLimit.Milliseconds()
	c.Require(source.To != "" && source.Message != "", node, "%s needs the keys to and message", operation)
	c.requireClass(node+".to", source.To)
	c.Require(fanout == "" || fanout == "one" || fanout == "all", node+".fanout", "fanout %q is neither one nor all", source.Fanout)
	c.Require(source.TimeoutMS >= 0 && source.TimeoutMS <= float64(limit), node+".timeout_ms",
		"timeout_ms %v is outside [0, %d]", source.TimeoutMS, limit)
	c.references = append(c.references, reference{
		node:   node + ".message",
		name:   source.Message,
		kind:   operation.MessageKind(),
		isSent: true,
	})
	result := model.Step{
		Operation: operation, Message: source.Message, To: source.To, FanoutAll: source.isFanout(),
		Timeout: int64(math.Round(source.TimeoutMS * float64(time.Millisecond))),
		Fields:  c.convertFields(node, source.Message, source.Fields), Sharing: c.convertSharing(node+".shared", source),
	}
	for index, branch := range source.Cases {
		caseNode := fmt.Sprintf("%s.cases[%d]", node, index)
		if model.IsReplyOutcome(branch.When) {
			c.references = append(c.references, reference{node: caseNode, name: branch.When, kind: wire.KindReply, isSent: false})
		}
		result.Cases = append(result.Cases, model.Case{When: branch.When, Steps: c.convertSteps(caseNode+".steps", branch.Steps, depth)})
	}
	return result
}

var kindDescriptions = map[wire.Kind]string{
	wire.UnknownKind: "a call, event or timer",
	wire.KindCall:    "a call",
	wire.KindReply:   "a reply",
	wire.KindEvent:   "an event",
	wire.KindTimer:   "a timer",
}

// resolveTypes checks every reference, and returns the types that Names lacks.
func (c *converter) resolveTypes() (added []wire.Type) {
	received, addedKinds := map[string]bool{}, map[string]wire.Kind{}
	for _, use := range c.references {
		received[use.name] = received[use.name] || !use.isSent
	}
	for _, use := range c.references {
		isTimer := strings.HasPrefix(use.name, model.TimerPrefix)
		if isTimer {
			use.kind = wire.KindTimer
		}
		if max(c.names.Types[use.name].Kind, addedKinds[use.name]) == wire.UnknownKind &&
			(isTimer || use.isSent && (received[use.name] || c.hiddenReplies[use.name])) {
			addedKinds[use.name] = use.kind
			added = append(added, wire.Type{Name: use.name, Kind: use.kind})
		}
	}
	for _, use := range c.references {
		kind := max(c.names.Types[use.name].Kind, addedKinds[use.name])
		c.Require(kind != wire.UnknownKind, use.node, "message type %q is in neither the protocol nor the profile", use.name)
		c.Require(kind == use.kind || use.kind == wire.UnknownKind && kind != wire.KindReply, use.node,
			"%q is %s; expected %s", use.name, kindDescriptions[kind], kindDescriptions[use.kind])
	}
	return added
}
