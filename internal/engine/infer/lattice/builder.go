package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Action is what an edge stands for.
type Action uint8

// The actions.
const (
	// Start begins the run with Label.Program.
	Start Action = iota + 1
	// Transmit sends the message of Label.Instruction.
	Transmit
	// Expire is the timeout of the hidden call that ended last.
	Expire
	// Abort is the end without a reply of the hidden call that ended last.
	Abort
	// Join waits for a call of another run instead of sending it. Label.Shared is that call, unless it is hidden.
	Join
	// Suspend ends a thread that continues between Label.Earliest and Label.Latest, beyond the horizon.
	Suspend
	// Omit stands for an event of Label.Instruction that no tap shows, although none shows a loss.
	Omit
	// Deviate ends a run that stops following its rule.
	Deviate
	// Stall delays Label.Instruction without a bound, at the price Label.TimingScore. It is no step of the run.
	Stall
)

// Label describes an edge.
type Label struct {
	Program     *program.Program // of the activation that acts
	Instruction *program.Instruction
	Event       int32 // the wire message, or assign.None
	Shared      int32 // for Join
	To          deployment.ComponentIndex
	Outcome     wire.TypeIndex // of a wire call; of a reply, its type if Instruction has another
	// Signature identifies the step within its run: its ancestors, type, receiver and loop iterations.
	Signature uint32
	// Earliest and Latest are those of Suspend. For a burst of calls, a reply after Latest was too late.
	Earliest, Latest delay.Ticks
	Action           Action
	Depth, Iteration uint8
	// IsFault: the message is a failure reply of an activation that took in no failure.
	IsFault bool
	// FailsByValue: a value that no packet shows makes the message a failure if it is a reply, and otherwise its reply.
	FailsByValue bool
	// IsDowntime, for Abort: the neighboring requests, and not the profile, give it its probability.
	IsDowntime bool
	// HasUnusualCode: it is a failure on the wire with a field value that this path hardly gives.
	HasUnusualCode bool
	// TimingScore is the part of the edge's score that Timing contributes.
	TimingScore logspace.Score
	Timing      Timing
	Association Association
}

// Beam limits the states that are kept after each instruction.
type Beam struct {
	Width int
	// OuterWidth applies to messages outside the window's focus.
	OuterWidth int
	Margin     logspace.Score
	// Exhaustive also tries delays in the far tail, and messages that were lost without evidence.
	Exhaustive bool
	// AssumesWaits also tries the timeouts, retries, queues and stalls that the model lacks and nothing else suggests.
	AssumesWaits bool
}

// Root describes how a run starts.
type Root struct {
	// Event is the trigger, or the first wire message of a timer's run.
	Event int32
	// Programs holds one program, or several if the trigger is lost.
	Programs []*program.Program
	// MayFail keeps paths with hidden failures in the beam even if no failure is observed.
	MayFail bool
}

// Builder builds lattices over one window. It is not safe for concurrent use.
type Builder struct {
	Window *Window
	Trie   *delay.Trie
	// Preference, if not nil, guides the beam toward or away from an event, or excludes it.
	// It is not part of the scores.
	Preference func(event int32) logspace.Score
	// Assigned, if not nil, holds the present owner of each event, and Run is the number of the run that is built.
	Assigned   []assign.Event
	Run        int32
	Conditions Conditions
	Beam       Beam

	trigger, reply    int32
	deadline, reorder delay.Ticks
	mayFail, isCut    bool
	showsFailure      bool // mayFail, for another reason than a blocked flow
	// failureType is the type of the run's reply if that is a captured failure, and otherwise wire.UnknownType.
	// isFailureProfiled: the profile has that reply of the run's handler.
	failureType                wire.TypeIndex
	isFailureProfiled          bool
	neighbors                  neighborhood
	timerRate                  logspace.Score // firings per tick
	usedEvents                 []int32
	work, workLimit, scanCount int
	nodeCount                  int32
	edges                      []edge
	labels                     []Label
	callers                    []registers
	callerHashes               hashList
	forks                      []fork
	frames                     [program.MaxDepth + 1]frame
	freeLists                  [][]state
	ranking                    []ranked
	hashes                     hashList
	forkHashes                 hashList
	// thresholds holds, by stratum, the score that a match needs to stay in the beam. It starts from floors.
	thresholds, floors [stratumCount]logspace.Score
	// loopExits holds, by stratum, the best score with which a state has left the enclosing loops.
	loopExits [stratumCount]logspace.Score
	matches   []match
	// droppedBits has a bit for each event that some state has dropped from its used set for its time.
	droppedBits []uint64
	ancestry    ancestry
	// order, scans and scanned are the scratch memory of findMatches.
	order   []int64
	scans   []scan
	scanned []match
	output  output
}

// edge is an edge before compaction.
type edge struct {
	assign.Edge
	label int32 // index into Builder.labels
	// bias is what the beam adds to the edge's score.
	bias logspace.Score
}

// The values of edge.label that every lattice has.
const (
	noLabel        int32 = -1
	deviationLabel int32 = 0
)

// frame is what all states of one activation share.
type frame struct {
	program    *program.Program
	call       *program.Instruction // that started the activation, if it is hidden
	conditions *ComponentConditions
	signature  uint32
	depth      uint8
	iteration  uint8
	// reachShare is the share of the runs of the root's handler that have this activation.
	reachShare float64
	// lastingFaultScore is the log probability that it keeps failing for those runs, and abortScore that its component aborts call. Both may be
	// logspace.Impossible.
	lastingFaultScore, abortScore logspace.Score
	// detached: steps that come later in program order need not wait for this activation.
	detached bool
	// isInAssumedRetry: it executes a later iteration of a loop with program.Instruction.IsAssumedRetry.
	isInAssumedRetry bool
	// exitPolicy is that of the innermost fork.
	exitPolicy exitPolicy
	// future holds the streams of the instructions that follow the activation in program order.
	future program.StreamSet
}

// Build returns the lattice of root and the label of each edge, nil where an edge only joins paths.
// Both are valid until Reset. The search ends once it has executed workLimit states.
func (b *Builder) Build(root Root, workLimit int) (assign.Lattice, []*Label) {
	b.edges = b.edges[:0]
	b.labels = append(b.labels[:0], Label{Action: Deviate, Event: assign.None})
	b.usedEvents, b.workLimit = b.usedEvents[:0], workLimit
	b.droppedBits = resizeFilled(b.droppedBits, int32(len(b.Window.Events)/64+1), 0)
	b.callers = append(b.callers[:0], registers{})
	b.forks = append(b.forks[:0], fork{})
	for _, hashes := range [...]*hashList{&b.callerHashes, &b.forkHashes} {
		hashes.reset()
		hashes.add(0)
	}
	b.floors, b.loopExits = noScores, noScores
	b.nodeCount = 2
	b.ancestry.reset()
	b.work = 0
	b.isCut = false
	b.reorder = reorderLimit
	if b.Beam.Exhaustive {
		b.reorder = maxReorder
	}
	event := &b.Window.Events[root.Event]
	b.trigger, b.reply = root.Event, event.Partner
	b.showsFailure = root.MayFail || b.Window.hasFailureAfter(event.Time, root.Programs...)
	if event.IsOutbound {
		b.trigger, b.reply = assign.None, assign.None
	}
	b.failureType = wire.UnknownType
	if b.reply != assign.None {
		reply := &b.Window.Events[b.reply]
		if reply.IsFailure && reply.Origin != wire.Lost && !reply.IsConnectionFailure() && reply.Type >= 0 {
			known := root.Programs[0].FindReply(reply.Type)
			b.failureType, b.isFailureProfiled = reply.Type, known != nil && known.IsProfiled || b.isWildcard(reply) && root.Programs[0].HasFailureReply()
		}
		b.deadline = reply.Time + 2*reply.Uncertainty + b.reorder
		b.showsFailure = b.showsFailure || reply.IsFailure || reply.Origin == wire.Lost
	}
	b.findNeighbors(root)
	b.mayFail = b.showsFailure || b.Window.MayBeBlocked(root.Programs[0])
	if event.IsOutbound || event.Kind == wire.UnknownKind || event.DeliveryUnknown {
		b.addStateEdge(&state{}, assign.EndNode, assign.None, noLabel)
	} else {
		b.addDeviation(&state{})
	}
	for _, rootProgram := range root.Programs {
		activation := b.newFrame(rootProgram, mixSignature(0, rootProgram.Trigger, rootProgram.Component), 0)
		activation.lastingFaultScore = b.neighbors.scoreLastingFault(1)
		states := b.startRun(activation, root)
		states = b.executeHandler(activation, states)
		for index := range states {
			s := &states[index]
			if s.awaited != 0 {
				continue
			}
			if b.reply != assign.None && !s.replied && b.Window.Events[b.reply].Origin == wire.Lost {
				s.addScore(stillOpenScore)
				b.addStateEdge(s, assign.EndNode, assign.None, noLabel)
			} else if b.reply != assign.None && !s.replied {
				b.addDeviation(s)
			} else {
				b.addStateEdge(s, assign.EndNode, assign.None, noLabel)
			}
		}
		b.releaseStates(states)
	}
	return b.compactLattice()
}

// GetWork returns the work of the last Build, whether the beam's width dropped a state, and whether the work
// limit ended the search.
func (b *Builder) GetWork() (work int, isCut, isExhausted bool) {
	return b.work, b.isCut, b.work > b.workLimit
}

// newFrame returns the frame of a new activation, which is valid until the next one at that depth.
func (b *Builder) newFrame(handler *program.Program, signature uint32, depth uint8) *frame {
	b.frames[depth] = frame{program: handler, signature: signature, depth: depth, reachShare: 1, conditions: &b.Conditions[handler.ComponentPosition]}
	return &b.frames[depth]
}

func mixSignature(parent uint32, messageType wire.TypeIndex, to deployment.ComponentIndex) uint32 {
	return uint32((uint64(parent)<<32 | uint64(uint16(messageType))<<16 | uint64(uint16(to))) * 0x9e3779b97f4a7c15 >> 32)
}

func (b *Builder) startRun(activation *frame, root Root) []state {
	event, handler := &b.Window.Events[root.Event], activation.program
	var s state
	s.previous, s.forkFailure = program.NoMessage, program.NoMessage
	// A lost reply is a guess: the call may still be open.
	s.bounded = b.reply != assign.None && b.Window.Events[b.reply].Origin != wire.Lost
	if b.trigger == assign.None {
		startDelay := handler.Summary.StartDelay[event.Stream]
		s.clock[0] = timeEstimate{b.Trie.AfterOutbound, event.Time - startDelay, startDelay / 2}
		s.awaited = root.Event + 1
		b.timerRate = -logspace.Log(float64(handler.Period))
	} else {
		s.clock[0] = timeEstimate{b.Trie.AfterInbound, event.Time, event.Uncertainty}
		s.failed = event.IsFailure
		s.assignFields(handler.Bindings, b.Window.getTokens(&event.Message))
	}
	if event.Origin == wire.Lost {
		total := 0
		for _, other := range root.Programs {
			total += other.Count + 1
		}
		s.addScore(logspace.Log(float64(handler.Count+1) / float64(total)))
	}
	if !event.IsOutbound && (event.Kind == wire.UnknownKind || event.DeliveryUnknown) {
		s.addScore(uncertainTriggerScore)
	}
	b.advanceState(&s, assign.None, b.addLabel(&Label{
		Action:    Start,
		Program:   handler,
		Event:     b.trigger,
		To:        handler.Component,
		Signature: activation.signature,
	}))
	states := b.allocateStates()
	if b.trigger == assign.None {
		return append(states, s)
	}
	if event.Source.BodyDelay > 0 {
		states = b.appendBodyStarts(states, &s, event)
	}
	return appendStartTimes(states, s)
}

// appendBodyStarts appends the starts of a handler within the body of trigger and at its end, and lowers the score of s, its start at
// the header. Of a long body, each window offers only the part in its focus, which keeps the start times dense.
func (b *Builder) appendBodyStarts(states []state, s *state, trigger *Event) []state {
	s.addScore(-logspace.Log(3))
	within, atEnd := *s, *s
	header, bodyEnd := s.clock[0].anchor, b.Window.ToTicks(trigger.Source.GetLatestReadTime())
	firstPartEnd := header + delay.FromNanoseconds(min(trigger.Source.BodyDelay, wire.MaxBodyDelay))
	start, end := max(header, b.Window.FocusStart), min(bodyEnd, b.Window.FocusEnd)
	if start >= end || end <= firstPartEnd {
		start, end = header, firstPartEnd
	} else if start > firstPartEnd {
		within.addScore(-logspace.Log(float64(bodyEnd-header) / float64(firstPartEnd-header)))
	}
	within.clock[0].anchor = start + (end-start)/2
	within.clock[0].uncertainty += (end - start) / 2
	states = appendStartTimes(states, within)
	if atEnd.clock[0].anchor = bodyEnd; trigger.Source.BodyDelay != wire.MaxBodyDelay {
		states = appendStartTimes(states, atEnd)
	}
	return states
}

// appendStartTimes appends s to states. All threads of a run share its start time, so an uncertain one is split into alternatives.
func appendStartTimes(states []state, s state) []state {
	start := s.clock[0]
	count := min(start.uncertainty/startResolution+1, maxStartTimes)
	s.addScore(-logspace.Log(float64(count)))
	for index := range count {
		s.clock[0].uncertainty = start.uncertainty / count
		s.clock[0].anchor = start.anchor + (2*index+1-count)*s.clock[0].uncertainty
		states = append(states, s)
	}
	return states
}

// addStateEdge adds an edge from the state's node that carries its pending score.
func (b *Builder) addStateEdge(s *state, to, event, label int32) {
	b.edges = append(b.edges, edge{assign.Edge{From: s.node, To: to, Event: event, Score: s.pending}, label, s.bias})
}

func (b *Builder) addLabel(label *Label) int32 {
	b.labels = extendSlice(b.labels)
	b.labels[len(b.labels)-1] = *label
	return int32(len(b.labels) - 1)
}

// advanceState moves a state to a new node.
func (b *Builder) advanceState(s *state, event, label int32) {
	b.addStateEdge(s, b.nodeCount, event, label)
	s.node = b.nodeCount
	s.pending = 0
	s.bias = 0
	s.lastLabel = max(s.lastLabel, label)
	b.nodeCount++
}

func (b *Builder) addDeviation(s *state) {
	b.addStateEdge(s, assign.EndNode, assign.None, deviationLabel)
	b.edges[len(b.edges)-1].Score += deviationScore
	if b.reply != assign.None && !s.replied && b.Window.Events[b.reply].IsFailure {
		b.edges[len(b.edges)-1].Score += failureDeviationScore
	}
}

// newReplyLabel returns the label of a reply of replyType that instruction sends.
func (f *frame) newReplyLabel(instruction *program.Instruction, replyType wire.TypeIndex, to deployment.ComponentIndex) Label {
	label := f.newLabel(Transmit, instruction, to)
	if replyType != instruction.Type {
		label.Outcome, label.Signature = replyType, mixSignature(f.signature+uint32(f.iteration), replyType, to)
	}
	return label
}

func (f *frame) newLabel(action Action, instruction *program.Instruction, to deployment.ComponentIndex) Label {
	return Label{
		Action:      action,
		Program:     f.program,
		Instruction: instruction,
		Event:       assign.None,
		Shared:      assign.None,
		To:          to,
		Outcome:     program.NoMessage,
		Depth:       f.depth,
		Iteration:   f.iteration,
		Signature:   mixSignature(f.signature+uint32(f.iteration), instruction.Type, to),
	}
}
