package program

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// endpoint is a message type at the component of this host that sends or receives it.
type endpoint struct {
	component   deployment.ComponentIndex
	messageType wire.TypeIndex
	outbound    bool
}

// entry stands for whatever precedes an activation.
var entry = endpoint{messageType: NoMessage}

// Cause is a kind of wire event that can directly precede a step of the same run.
type Cause struct {
	endpoint
	// Timeout is that of a call which expires in between, or 0.
	Timeout delay.Ticks
	// Typical and Reach are the median and the longest remaining delay, on the slowest hidden path.
	Typical, Reach delay.Ticks
	// Profiled is the greatest delay.Delay.Profiled in between.
	Profiled delay.Ticks
	isReply  bool
}

// GetType returns the type of the events that match c, unless they are lost.
func (c *Cause) GetType() wire.TypeIndex { return c.messageType }

// Matches reports whether event can be such a cause.
func (c *Cause) Matches(event *wire.Event) bool {
	if c.outbound != event.Outbound ||
		c.messageType != event.Type && event.Origin != wire.Lost && event.ConnectionError == wire.NoConnectionError {
		return false
	}
	local := findEndpoint(event).component
	return local == c.component || local == deployment.UnknownComponent
}

func findEndpoint(event *wire.Event) endpoint {
	if event.Outbound {
		return endpoint{event.From, event.Type, true}
	}
	return endpoint{event.To, event.Type, false}
}

// ListCauses returns what can directly precede a sent message, sorted by timeout.
func (h *Host) ListCauses(sent *wire.Event) []Cause { return h.causes[findEndpoint(sent)] }

// programCall identifies the calls of one type by one program.
type programCall struct {
	caller   *Program
	callType wire.TypeIndex
}

// ListCallCauses returns what can directly precede a call of callType by caller, hidden or not.
func (h *Host) ListCallCauses(caller *Program, callType wire.TypeIndex) []Cause {
	return h.callCauses[programCall{caller, callType}]
}

// CanSendNear reports whether the run of a sent or received reply can send a call or an event at about that
// time, if it started long before.
func (h *Host) CanSendNear(reply *wire.Event) bool {
	return reply.Origin == wire.Lost || reply.IsConnectionFailure() || h.activeReplies[findEndpoint(reply)]
}

// FindLongestWait returns the longest profiled delay between event, a received reply or a call that times out, and a message
// that its run then sends.
func (h *Host) FindLongestWait(event *wire.Event) (longest delay.Ticks) {
	for sent, causes := range h.causes {
		for index := range causes {
			if cause := &causes[index]; cause.Profiled > longest && !h.activeReplies[sent] && cause.Matches(event) {
				longest = cause.Profiled
			}
		}
	}
	return longest
}

// CanStartRun reports whether a call or an event can be a trigger, or the first message of a timer's run.
func (h *Host) CanStartRun(event *wire.Event) bool {
	return !event.Outbound || h.timerStarts[event.Type]
}

// mergeCauses returns the union of two sets, and modifies neither.
func mergeCauses(causes, others []Cause) []Cause {
	causes = slices.Clone(causes)
	for _, other := range others {
		index := slices.IndexFunc(causes, func(c Cause) bool { return c.endpoint == other.endpoint && c.Timeout == other.Timeout })
		if index < 0 {
			causes = append(causes, other)
		} else {
			causes[index].Typical, causes[index].Reach = max(causes[index].Typical, other.Typical), max(causes[index].Reach, other.Reach)
			causes[index].Profiled = max(causes[index].Profiled, other.Profiled)
		}
	}
	return causes
}

// delayCauses returns causes as seen after the further delays of step.
func delayCauses(causes []Cause, step Cause) []Cause {
	causes = slices.Clone(causes)
	for index := range causes {
		cause := &causes[index]
		cause.Typical = min(cause.Typical+step.Typical, delay.MaxTicks)
		cause.Reach = min(cause.Reach+step.Reach+min(cause.Timeout, step.Timeout), delay.MaxTicks)
		cause.Profiled = max(cause.Profiled, step.Profiled)
		cause.Timeout = max(cause.Timeout, step.Timeout)
	}
	return causes
}

// substituteEntry replaces entry among the causes within an activation by the causes of the activation.
func substituteEntry(inner, outer []Cause) (causes []Cause) {
	for index, cause := range inner {
		if cause.endpoint == entry {
			causes = mergeCauses(causes, delayCauses(outer, cause))
		} else {
			causes = mergeCauses(causes, inner[index:index+1])
		}
	}
	return causes
}

// flow holds the causes within a program and the hidden activations under it.
type flow struct {
	sends   map[endpoint][]Cause    // of the calls and events on the wire
	calls   map[programCall][]Cause // of the calls, hidden ones included
	replies map[wire.TypeIndex][]Cause
}

func newFlow() flow {
	return flow{map[endpoint][]Cause{}, map[programCall][]Cause{}, map[wire.TypeIndex][]Cause{}}
}

type programLoop struct {
	program *Program
	loop    *Instruction
}

// flowAnalysis computes flows, hidden receivers first. A recursive reference sees the flow of the previous pass.
type flowAnalysis struct {
	transit       *delay.Delay
	flows         map[*Program]flow
	visited       map[*Program]bool
	iterationEnds map[programLoop][]Cause
}

func (h *Host) indexCauses(transit *delay.Delay) {
	analysis := flowAnalysis{transit: transit, flows: map[*Program]flow{}}
	for range 2 {
		analysis.visited, analysis.iterationEnds = map[*Program]bool{}, map[programLoop][]Cause{}
		for _, root := range h.Programs {
			analysis.analyzeProgram(root)
		}
	}
	h.causes, h.callCauses = map[endpoint][]Cause{}, map[programCall][]Cause{}
	h.activeReplies = map[endpoint]bool{}
	h.timerStarts = map[wire.TypeIndex]bool{}
	for _, root := range h.Programs {
		trigger := []Cause{{endpoint: endpoint{root.Component, root.Trigger, false}}}
		if root.Kind == wire.KindTimer {
			trigger = nil
		}
		for call, causes := range analysis.flows[root].calls {
			h.callCauses[call] = mergeCauses(h.callCauses[call], substituteEntry(causes, trigger))
		}
		for index, stream := range h.Streams {
			if root.Kind == wire.KindTimer && root.Summary.StartDelay[index] > 0 {
				h.timerStarts[stream.Type] = true
			}
			sent := endpoint{stream.From, stream.Type, true}
			causes := substituteEntry(analysis.flows[root].sends[sent], trigger)
			h.addCauses(sent, causes)
			for _, cause := range causes {
				root.Summary.SendsLate = root.Summary.SendsLate || cause.isReply || cause.Timeout > 0 || cause.Typical >= slowDelay
				h.HasSlowSend = h.HasSlowSend || cause.Timeout == 0 && cause.Typical >= 2*slowDelay && !h.Senders[index][0].Failure
				if cause.isReply {
					h.addActiveReply(cause.endpoint)
				}
			}
		}
		for _, message := range root.Messages {
			if sent := (endpoint{root.Component, message.Type, true}); message.Operation == Reply && root.Summary.SendsLate {
				h.addCauses(sent, substituteEntry(analysis.flows[root].replies[message.Type], trigger))
				h.addActiveReply(sent)
			}
		}
	}
}

// listAliases returns e, and e for an event that does not identify its component.
func (e endpoint) listAliases() [2]endpoint {
	return [2]endpoint{e, {deployment.UnknownComponent, e.messageType, e.outbound}}
}

func (h *Host) addCauses(sent endpoint, causes []Cause) {
	for _, key := range sent.listAliases() {
		h.causes[key] = mergeCauses(h.causes[key], causes)
		slices.SortStableFunc(h.causes[key], func(a, b Cause) int { return cmp.Compare(a.Timeout, b.Timeout) })
	}
}

func (h *Host) addActiveReply(reply endpoint) {
	for _, key := range reply.listAliases() {
		h.activeReplies[key] = true
	}
}

func (a *flowAnalysis) analyzeProgram(program *Program) flow {
	if !a.visited[program] {
		a.visited[program] = true
		result := newFlow()
		a.walkBlock(program, result, program.Body, []Cause{{endpoint: entry}})
		a.flows[program] = result
	}
	return a.flows[program]
}

// analyzeIteration returns the causes of the end of a loop's body, in which entry stands for its start. Remembering
// them keeps the cost of nested loops from doubling with each level.
func (a *flowAnalysis) analyzeIteration(program *Program, loop *Instruction) []Cause {
	key := programLoop{program, loop}
	ends, found := a.iterationEnds[key]
	if !found {
		ends = a.walkBlock(program, newFlow(), loop.Branches[0], []Cause{{endpoint: entry}})
		a.iterationEnds[key] = ends
	}
	return ends
}

// walkBlock takes the causes of the start of block and returns those of its end.
func (a *flowAnalysis) walkBlock(program *Program, result flow, block []Instruction, causes []Cause) []Cause {
	for index := range block {
		switch instruction := &block[index]; instruction.Operation {
		case Return:
			return nil
		case Choice, Parallel:
			var ends []Cause
			for _, branch := range instruction.Branches {
				ends = mergeCauses(ends, a.walkBlock(program, result, branch, causes))
			}
			causes = ends
		case Loop:
			repeated := substituteEntry(a.analyzeIteration(program, instruction), causes)
			causes = a.walkBlock(program, result, instruction.Branches[0], mergeCauses(causes, repeated))
		default:
			causes = delayCauses(causes, Cause{Typical: instruction.Delay.Median, Reach: instruction.Delay.Longest, Profiled: instruction.Delay.Profiled})
			if instruction.Operation == Reply {
				result.replies[instruction.Type] = mergeCauses(result.replies[instruction.Type], causes)
			} else {
				causes = a.walkRequest(program, result, instruction, causes)
			}
		}
	}
	return causes
}

// walkRequest is walkBlock for a call with its cases, or a send, after its delay.
func (a *flowAnalysis) walkRequest(program *Program, result flow, instruction *Instruction, causes []Cause) []Cause {
	targets := &program.Targets[instruction.Index]
	ends := make([][]Cause, 1+len(instruction.Branches)) // by 1 + Outcome.Case
	sent := endpoint{program.Component, instruction.Type, true}
	if call := (programCall{program, instruction.Type}); instruction.Operation == Call {
		result.calls[call] = mergeCauses(result.calls[call], causes)
	}
	if targets.Stream >= 0 {
		result.sends[sent] = mergeCauses(result.sends[sent], causes)
		if instruction.Operation == Send {
			ends[0] = []Cause{{endpoint: sent}}
		}
		for _, outcome := range instruction.Outcomes {
			end := Cause{endpoint: endpoint{program.Component, outcome.Type, false}, isReply: true}
			if outcome.Type == Timeout {
				end = Cause{endpoint: sent, Timeout: instruction.Timeout}
			}
			ends[1+outcome.Case] = append(ends[1+outcome.Case], end)
		}
	} else if len(targets.Hidden) == 0 {
		return causes
	}
	transit := Cause{Typical: a.transit.Median, Reach: a.transit.Longest}
	received := delayCauses(causes, transit)
	for _, receiver := range targets.Hidden {
		hidden := a.analyzeProgram(receiver)
		for sent, inner := range hidden.sends {
			result.sends[sent] = mergeCauses(result.sends[sent], substituteEntry(inner, received))
		}
		for call, inner := range hidden.calls {
			result.calls[call] = mergeCauses(result.calls[call], substituteEntry(inner, received))
		}
		if instruction.Operation == Send {
			ends[0] = mergeCauses(ends[0], causes)
		}
		for _, outcome := range instruction.Outcomes {
			end := delayCauses(substituteEntry(hidden.replies[outcome.Type], received), transit)
			if outcome.Type == Timeout {
				end = delayCauses(causes, Cause{Timeout: instruction.Timeout})
			} else if outcome.Delay != nil {
				end = delayCauses(causes, Cause{Typical: outcome.Delay.Median, Reach: outcome.Delay.Longest})
			}
			ends[1+outcome.Case] = mergeCauses(ends[1+outcome.Case], end)
		}
	}
	for index, branch := range instruction.Branches {
		ends[0] = mergeCauses(ends[0], a.walkBlock(program, result, branch, ends[1+index]))
	}
	return ends[0]
}
