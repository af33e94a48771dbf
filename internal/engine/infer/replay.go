package infer

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// replayer expands the moves of a run into steps. steps and details are parallel. It reuses the slices that
// no step refers to.
type replayer struct {
	library      *program.Library
	blocks       []wire.Block // those that can have aborted an unsent call of the run
	steps        []Step
	details      []stepDetail
	stack        [program.MaxDepth + 2]int // by depth: the step that started the current activation
	after        []int                     // storage of Step.After
	waits        []instant                 // storage of detail.waits
	predecessors []int
	bounds       []bound
	fields       fieldCells
	joins        []join
	limits       []int64
	deadlines    []int64 // by step: the time of the earliest captured send that depends on it, or math.MaxInt64
}

// stepDetail holds what replay knows about a step beyond Step.
type stepDetail struct {
	instruction *program.Instruction // nil unless the step was sent on this host
	receiver    *program.Program     // of the activation that the step starts on this host, if it has a step
	iteration   uint8
	move        int // index of the move that made the step
	reply       int // of a call, or NoStep
	// waits lists the instants after which the step's delay begins.
	waits []instant
	// causeLink is set on a failure that was sent on this host.
	causeLink
}

// join is a wait of an activation for a call that another run sent.
type join struct {
	*move
	activation int // the step that started it
	position   int // the number of steps before the wait
}

// instant is offset nanoseconds after a step was sent, or received.
type instant struct {
	step     int
	offset   int64
	received bool
}

func newWireStep(event *wire.Event, parent int, rule string) Step {
	return Step{
		Event: event, Parent: parent, Kind: event.Kind, Type: event.Type, From: event.From, To: event.To, Rule: rule,
		SendTime: event.EffectiveTime, ReceiveTime: event.EffectiveTime, Confidence: 1, Failure: event.Failure, Cause: NoStep,
	}
}

// replayMoves returns the steps of a run, which the caller owns.
func (r *replayer) replayMoves(moves []move) []Step {
	capacity := len(moves)
	for index := range moves {
		if moves[index].reply != nil {
			capacity++
		}
	}
	r.steps, r.after = make([]Step, 0, capacity), make([]int, 0, capacity)
	r.replayCauses(moves)
	if r.hasHiddenStep() {
		r.inferFields()
	}
	return r.steps
}

func (r *replayer) hasHiddenStep() bool {
	for index := range r.steps {
		if r.steps[index].Event == nil {
			return true
		}
	}
	return false
}

// replayCauses overwrites r.steps with the steps of a run, with their times and causes but without hidden fields. A
// replayer whose steps a caller of replayMoves owns must not call it directly.
func (r *replayer) replayCauses(moves []move) {
	r.steps = r.steps[:0]
	r.after = r.after[:0]
	r.details = r.details[:0]
	r.waits = r.waits[:0]
	clear(r.stack[:])
	r.joins = r.joins[:0]
	for index := range moves {
		firstStep := len(r.steps)
		if next := &moves[index]; index > 0 && next.program != nil && next.program.StallScore.IsPossible() {
			r.steps[r.stack[next.depth]].IsReceiverStalled = true
		}
		switch next := &moves[index]; next.action {
		case lattice.Start:
			r.replayStart(next)
		case lattice.Transmit:
			r.replayTransmission(next, moves)
		case lattice.Expire:
			r.steps[r.stack[next.depth+1]].TimedOut = true
		case lattice.Abort:
			r.steps[r.stack[next.depth+1]].Aborted = true
		case lattice.Join:
			r.joins = append(r.joins, join{next, r.stack[next.depth], len(r.steps)})
		}
		for step := firstStep; step < len(r.steps); step++ {
			r.details[step].move = index
		}
	}
	r.detachUnawaitedReplies()
	if slices.ContainsFunc(r.steps, func(step Step) bool { return step.Event == nil || step.isQueued() }) {
		r.estimateTimes()
	}
	r.measureStalls()
	r.linkCauses()
}

// addStep appends a step of the given type, which the rule supplies for a hidden or lost message.
func (r *replayer) addStep(step Step, messageType wire.TypeIndex, more stepDetail) int {
	if step.Event == nil || (step.Event.Origin == wire.Lost || step.Event.IsConnectionAttempt()) && messageType >= 0 {
		description := &r.library.Model.Types[messageType]
		step.Type, step.Failure = messageType, description.Failure
		if step.Kind != wire.KindCall {
			step.Kind = description.Kind
		}
	}
	more.reply = NoStep
	r.steps = append(r.steps, step)
	r.details = append(r.details, more)
	return len(r.steps) - 1
}

func (r *replayer) replayStart(m *move) {
	step := Step{Parent: NoStep, From: m.to, Rule: m.program.Name, Cause: NoStep}
	if m.event != nil {
		step = newWireStep(m.event, NoStep, m.program.Name)
	}
	if m.event == nil || m.event.Kind == wire.UnknownKind {
		step.Confidence = float64(m.confidence)
		if step.From == deployment.UnknownComponent {
			if senders := r.library.ListSenders(m.event.Peer, m.program); len(senders) > 0 {
				step.From, step.Confidence = senders[0], step.Confidence/float64(len(senders))
			}
		}
	}
	step.To = m.to
	r.addStep(step, m.program.Trigger, stepDetail{receiver: m.program})
}

func (r *replayer) replayTransmission(m *move, moves []move) {
	parent := r.stack[m.depth]
	r.details[parent].receiver = m.program
	step := Step{Parent: parent, Rule: m.instruction.Name, Cause: NoStep, IsUnsent: m.isUnsent()}
	if m.event != nil {
		step = newWireStep(m.event, parent, m.instruction.Name)
	}
	isReply := m.instruction.Operation == program.Reply
	step.From, step.To = m.program.Component, m.to
	if step.IsUnsent {
		step.UnsentPeer = r.library.Model.Deployment.GetComponentHost(m.to)
	}
	if isReply {
		step.To, r.details[parent].reply = r.steps[parent].From, len(r.steps)
	}
	if m.event == nil || !isReply {
		for _, other := range m.alternatives {
			step.Alternatives = append(step.Alternatives, Alternative{
				other.trigger,
				getRuleName(other.program, other.instruction),
				float64(other.probability),
			})
		}
		step.Confidence = float64(m.confidence)
	}
	more := stepDetail{instruction: m.instruction, iteration: m.iteration}
	r.linkPredecessors(&step, &more)
	index := r.addStep(step, m.getType(), more)
	if !isReply {
		r.stack[m.depth+1] = index
	} else if m.failsByValue {
		r.steps[index].Failure = true
	}
	// A proxy that streams a response replies before that is cut, for which the solver has to assume a timeout.
	isStreamed := m.reply != nil && m.reply.IsCutResponse && (m.instruction.Timeout == 0 ||
		m.event != nil && m.reply.Time-m.event.Time < m.instruction.Timeout.Nanoseconds())
	r.steps[index].TimedOut = m.outcome == program.Timeout && !isStreamed ||
		m.reply != nil && (m.reply.IsDiscarded || failsBeforeCut(moves, m) || failsWithinBody(moves, m))
	r.steps[index].Aborted = step.IsUnsent && m.outcome == program.Aborted
	if m.reply != nil {
		r.steps[index].Aborted = m.reply.IsConnectionFailure() && !r.steps[index].TimedOut
		reply := newWireStep(m.reply, index, m.instruction.Name)
		reply.From, reply.To = step.To, step.From
		reply.After = r.storeAfter(index)
		replyIndex := r.addStep(reply, m.outcome, stepDetail{})
		r.steps[replyIndex].Failure = r.steps[replyIndex].Failure || m.failsByValue
		r.details[index].reply = replyIndex
	}
}

// minCutTimeout is the least wait after which a failure shows a timeout of a call whose response is cut later, if the model has none.
const minCutTimeout = int64(50 * time.Millisecond)

// failsBeforeCut reports whether moves send a failure reply after call can have timed out, and before the close that cuts its response.
func failsBeforeCut(moves []move, call *move) bool {
	return call.reply.IsCutResponse && call.event != nil && sendsFailureWithin(moves, getEarliestExpiry(call), call.reply)
}

// getEarliestExpiry returns the time from which call, which must have an event, can have timed out.
func getEarliestExpiry(call *move) int64 {
	return call.event.Time + cmp.Or(call.instruction.Timeout.Nanoseconds()/10*9, minCutTimeout) // a learned timeout is an estimate
}

// sendsFailureWithin reports whether moves send a failure reply after start, and before the end of the body of response.
func sendsFailureWithin(moves []move, start int64, response *wire.Event) bool {
	return slices.ContainsFunc(moves, func(other move) bool {
		sent := other.event
		return sent != nil && sent.Outbound && sent.Kind == wire.KindReply && sent.Failure && !sent.IsConnectionFailure() &&
			sent.Time > start && sent.Time+sent.Uncertainty < response.Time+response.BodyDelay-response.Uncertainty
	})
}

// HasLateBody reports whether reply is a successful response whose captured end is late enough for a timeout after its header.
func HasLateBody(reply *wire.Event) bool {
	return reply.BodyDelay > minCutTimeout && reply.BodyDelay != wire.MaxBodyDelay && !reply.Failure && !reply.IsConnectionFailure()
}

// failsWithinBody reports whether moves wait after the header of the response to call, and send a failure reply before its body ends.
// A run that continues at the header, or in which another call has not succeeded by the expiry, shows no timeout of call.
// Nor does one with a hidden failure, or with a later hidden call, which can account for the wait.
func failsWithinBody(moves []move, call *move) bool {
	if call.event == nil || !HasLateBody(call.reply) {
		return false
	}
	expiry := max(getEarliestExpiry(call), call.reply.Time+minCutTimeout)
	if call.instruction.Timeout == 0 { // the profile would have shown a timeout that usual calls reach
		expiry = max(expiry, call.event.Time+call.instruction.GetOverdueWait().Nanoseconds())
	}
	isAfterCall := false
	return sendsFailureWithin(moves, expiry, call.reply) && !slices.ContainsFunc(moves, func(other move) bool {
		sent := other.event
		if sent == nil {
			return other.action == lattice.Transmit && (other.instruction.Failure ||
				other.instruction.Operation == program.Call && (isAfterCall || other.outcome == program.Timeout))
		}
		if isAfterCall = isAfterCall || sent == call.event; sent == call.event || !sent.Outbound {
			return false
		}
		return sent.Time > call.reply.Time && sent.Time <= expiry ||
			sent.Kind == wire.KindCall && (other.reply == nil || other.reply.Failure || other.reply.EndsCallInFailure() || other.reply.Time > expiry)
	})
}

// getRuleName returns the name of instruction, or else of handler, or else UnmodeledRule.
func getRuleName(handler *program.Program, instruction *program.Instruction) string {
	switch {
	case instruction != nil:
		return instruction.Name
	case handler != nil:
		return handler.Name
	}
	return UnmodeledRule
}

func (d *stepDetail) isConcurrentWith(other *stepDetail) bool {
	return d.instruction.IsConcurrentWith(other.instruction) && (d.instruction != other.instruction || d.iteration == other.iteration)
}

// linkPredecessors finds the steps of the same activation whose end directly precedes a new step.
func (r *replayer) linkPredecessors(step *Step, more *stepDetail) {
	var buffer [16]int
	after, firstWait := buffer[:0], len(r.waits)
	r.predecessors = r.predecessors[:0]
	for index := len(r.steps) - 1; index > step.Parent; index-- {
		earlier := &r.details[index]
		if r.steps[index].Parent != step.Parent || earlier.isConcurrentWith(more) ||
			slices.ContainsFunc(r.predecessors, func(later int) bool { return !earlier.isConcurrentWith(&r.details[later]) }) {
			continue
		}
		r.predecessors = append(r.predecessors, index)
		switch {
		case r.steps[index].TimedOut:
			r.waits = append(r.waits, instant{step: index, offset: earlier.instruction.Timeout.Nanoseconds()})
			after = append(after, r.steps[index].After...)
		case earlier.reply != NoStep && !r.isOutlastingCall(index, step):
			r.waits = append(r.waits, instant{step: earlier.reply, received: true})
			after = append(after, earlier.reply)
		default:
			r.waits = append(r.waits, instant{step: index})
			after = append(after, r.steps[index].After...)
		}
	}
	if len(r.predecessors) == 0 {
		r.waits = append(r.waits, instant{step: step.Parent, received: true})
		after = append(after, step.Parent)
	}
	slices.Sort(after)
	more.waits, step.After = r.waits[firstWait:], r.storeAfter(slices.Compact(after)...)
}

// isOutlastingCall reports whether call belongs to a fanout, and its reply was captured after step, a captured failure.
func (r *replayer) isOutlastingCall(call int, step *Step) bool {
	reply := r.steps[r.details[call].reply].Event
	return r.details[call].instruction.FanoutAll && step.Failure && step.Event != nil && reply != nil &&
		reply.Time-reply.Uncertainty > step.Event.Time+step.Event.Uncertainty
}

// storeAfter returns a copy of steps that shares its allocation with others of the run.
func (r *replayer) storeAfter(steps ...int) []int {
	r.after = append(r.after, steps...)
	return slices.Clip(r.after[len(r.after)-len(steps):])
}

func (r *replayer) findTime(at instant) int64 {
	if at.received {
		return r.steps[at.step].ReceiveTime + at.offset
	}
	return r.steps[at.step].SendTime + at.offset
}
