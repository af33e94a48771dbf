// Package program compiles the model's per-class rules into per-component programs with probabilities.
package program

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// MaxDepth limits the nesting of hidden activations, which bounds recursive rules.
const MaxDepth = 10

// The pseudo-types of Instruction.Outcomes and of a decision's context.
const (
	NoMessage wire.TypeIndex = -2
	Timeout   wire.TypeIndex = -3
	Aborted   wire.TypeIndex = -4
)

// Operation is the kind of an Instruction.
type Operation uint8

// The operations, as in model.Operation.
const (
	Call Operation = iota
	Send
	Reply
	Return
	Choice
	Parallel
	Loop
)

// Handler is a compiled model.Rule, shared by the components of its class.
type Handler struct {
	Name    string
	Trigger wire.TypeIndex
	Kind    wire.Kind
	Count   int
	Mined   bool
	// IsStated: its control flow comes from the structure.
	IsStated bool
	// IsLeaf: its only messages are replies, each of another type.
	IsLeaf   bool
	Period   delay.Ticks // mean interval of a timer
	Bindings []Binding
	Body     []Instruction
	// Messages lists the Call, Send and Reply instructions by Instruction.Index.
	Messages []*Instruction
	// UnprofiledReply is a failure reply of a type that the rule lacks. It is in Messages, but not in Body. It is nil unless Kind is a call.
	UnprofiledReply *Instruction
	// Duration is the typical time to its latest profiled reply.
	Duration delay.Ticks

	// replyProtocol is the replyTraits.protocol of its replies. genericFailure is a failure of that protocol if the rule has none, and
	// otherwise wire.UnknownType.
	replyProtocol     int
	genericFailure    wire.TypeIndex
	typicalReplyDelay model.Histogram
	recoveryCount     int // of the profiled activations that repeated a failed call with success
	// hasUnhandledFailure, during compilation: a call has a failure without a case, and no choice has reacted to it.
	hasUnhandledFailure bool
	// forkDepth, during compilation, counts the parallel steps around the current one.
	forkDepth int
}

// Instruction is a compiled model.Step.
type Instruction struct {
	Operation Operation
	FanoutAll bool
	Failure   bool // the message type is a failure
	Replies   bool // it is a Reply, or one of its branches holds one
	// ExitsAtFailure: it is a Parallel whose replies are all failures. HasConcurrentReply: it is a Reply, and a later branch
	// of a Parallel around it holds another.
	ExitsAtFailure, HasConcurrentReply bool
	// HasOnlyAssumedExits: ExitsAtFailure holds, it has a call, and the profile has none of those replies.
	HasOnlyAssumedExits bool
	// IsAssumedExit: it is a Choice in a mined Parallel that can only send a failure reply and return, which no profiled activation did.
	IsAssumedExit bool
	// IsReaction: the message is a failure in a branch that seems to be taken only after another failure.
	IsReaction bool
	IsProfiled bool // the profile has the message
	IsMined    bool // as Handler.Mined
	// IsTimeoutRevealed: Timeout is one of Disturbance.Timeouts.
	IsTimeoutRevealed bool
	Index             int // into Handler.Messages
	Name              string
	Type              wire.TypeIndex
	Class             string
	Delay             *delay.Delay
	// StartGap, on the first message of a parallel branch, runs from the first message of the branch before, which has
	// LeadsBranch set.
	StartGap    *delay.Delay
	LeadsBranch bool
	Spread      *delay.Delay
	Bindings    []Binding
	// InstanceFields lists the fields of a call with a constant value for each pair of instances. They have no Binding.Source.
	InstanceFields []int
	// Destination binds the receiving component; its Slot and KeySlot may be NoSlot.
	Destination Binding
	Timeout     delay.Ticks
	// LongestWait exceeds Timeout if the timeout varies between calls, and else equals it.
	// ExpiryProbability is the probability that a call timed out if its reply arrived between the two.
	LongestWait       delay.Ticks
	ExpiryProbability float64
	Outcomes          []Outcome
	// MaxFaultScore is the log factor by which a failure message can become more frequent than in the profile.
	MaxFaultScore logspace.Score
	// Share is the share of its handler's activations that send it, in the profile.
	Share float64
	// ValueFailureShare, for a Reply, is the share of its messages that the value of a field makes failures.
	ValueFailureShare float64
	// Aborts lists how the handler can continue after the connection of a call failed.
	Aborts []Outcome
	// HiddenAbort is the outcome of a call that a callee on the same host aborts. Its Score is that of the profile, which may be
	// logspace.Impossible.
	HiddenAbort *Outcome
	// AssumedTimeouts is Aborts for a timeout that the model lacks. MayTimeOut: the structure states none, so it may well have one.
	// That would exceed CalleeDuration, the typical time of the callee's slowest profiled path.
	AssumedTimeouts []Outcome
	MayTimeOut      bool
	CalleeDuration  delay.Ticks
	Sharing         *Sharing     // nil unless activations can share the call
	Retry           *Instruction // the call of the same type with which a case of a call begins, or nil
	// Branches holds the branches of a Choice or Parallel, the body of a Loop, or the cases of a Call.
	Branches      [][]Instruction
	MaxIterations int
	// IsAssumedRetry: it is a Loop around one call, which the profile never repeats.
	IsAssumedRetry bool
	// LikelyIterations bounds the iterations of a Loop, except with negligible probability.
	// UsualIterations bounds those of most activations without a failure.
	LikelyIterations, UsualIterations int
	decisions                         [failureStates]decisionTable
	library                           *Library
	minTimeout                        delay.Ticks // of Disturbance.MinTimeouts
	// endIndex is the Index of the first message after a call and its cases.
	endIndex int
	// threads lists the branches of Parallel instructions that enclose a message, outermost first.
	threads []thread
	// guards lists the choices on the way to a message, and enclosingCall is the innermost call in whose case it lies.
	guards        []guard
	enclosingCall *Instruction
	hasOnlyFailed bool // the profile has the call, but never its success
	// isRepeatedRegardless: the innermost loop around it also repeats without a failure.
	isRepeatedRegardless bool
}

type thread struct {
	fork   *Instruction
	branch int
}

// IsConcurrentWith reports whether, within one loop iteration, neither message waits for the other.
func (i *Instruction) IsConcurrentWith(other *Instruction) bool {
	for depth := range min(len(i.threads), len(other.threads)) {
		if i.threads[depth] != other.threads[depth] {
			return i.threads[depth].fork == other.threads[depth].fork
		}
	}
	return i == other
}

// SharesForkWith reports whether both messages lie in one parallel step or fanout.
func (i *Instruction) SharesForkWith(other *Instruction) bool {
	return i == other && i.FanoutAll || len(i.threads) > 0 && len(other.threads) > 0 && i.threads[0].fork == other.threads[0].fork
}

// Encloses reports whether message is in a case of the call i.
func (i *Instruction) Encloses(message *Instruction) bool {
	return message.Index > i.Index && message.Index < i.endIndex
}

// Slot is an index into the variables of an activation: first the local ones, then the trace-wide ones.
type Slot int8

// The layout of the slots.
const (
	NoSlot     Slot = -1
	LocalSlots      = model.MaxVariables
	SlotCount       = 2 * model.MaxVariables
)

// Binding is a compiled model.Binding.
type Binding struct {
	Field            int // index into the type's fields
	Slot, KeySlot    Slot
	Fresh            bool
	MatchProbability float32 // probability that a sent field equals the assigned slot
	// Source identifies Values among all bindings; it is 0 if the distribution of values is not known.
	Source int32
	Lookup map[uint64]uint64
	// Dependent, unless nil, binds a trace-wide variable whose Lookup has this one as its key.
	Dependent *Binding
}

// ValueDistribution is the distribution of a field with few values, such as a reason code.
type ValueDistribution struct {
	Shares map[uint64]float32
	Unseen float32 // probability of any value that the profile lacks
	// foreign holds the codes of other failures. Each has the probability foreignShare.
	foreign      map[uint64]bool
	foreignShare float32
}

// AnyValue is the Binding.Source of a value about which nothing is known.
const AnyValue = 1

// WeighValue returns the likelihood of value relative to frequency, its share among the messages of its type.
func (d *ValueDistribution) WeighValue(value uint64, frequency float32) float32 {
	if d.IsForeign(value) {
		return min(max(d.foreignShare/frequency, minUnseenShare), d.Unseen)
	}
	return d.Unseen + d.Shares[value]/frequency
}

// IsForeign reports whether the profile has value only as the code of another failure.
func (d *ValueDistribution) IsForeign(value uint64) bool {
	return d.foreign[value] && d.Shares[value] == 0
}

// Program is a handler at one component.
type Program struct {
	*Handler
	Component deployment.ComponentIndex
	// Index is into Host.Programs, and ComponentPosition into Host.Components.
	Index, ComponentPosition int
	// Targets holds the possible receivers of each instruction, by Instruction.Index.
	Targets []Targets
	// Summary describes a run that starts with this program.
	Summary Summary
	// Silences holds the typical time from the trigger to the first wire message of the component, and of the host.
	Silences [2]delay.Ticks
	// StallScore is the Stall.Score of the component, or logspace.Impossible.
	StallScore logspace.Score
}

// Targets lists the components to which an instruction can send.
type Targets struct {
	Peers  []deployment.ComponentIndex // all, in the order of the peers list
	Remote []deployment.ComponentIndex // on other hosts, in the order of the peers list
	Hidden []*Program                  // the handlers of the receivers on the same host
	// Stream is the index in Host.Streams of the instruction's wire messages; -1 if Remote is empty.
	Stream int
	// IsAssumed: the deployment lists no peers, so these are all instances of the class.
	IsAssumed bool
	// IsOptional: the peers list has no component of the class, but the host has. Hidden then holds those, in case
	// that the list is incomplete, and the step may send nothing.
	IsOptional bool
	// Future holds the streams of the later instructions of the program, in program order.
	Future StreamSet
}

// Stream identifies the calls or events of one type that one component sends to other hosts.
type Stream struct {
	From  deployment.ComponentIndex
	Type  wire.TypeIndex
	Class string // of the receivers
}

// Sender is an instruction at one component.
type Sender struct {
	*Instruction
	Targets
}

// Host holds the programs of one host.
type Host struct {
	Variant    Variant
	Components []deployment.ComponentIndex
	Programs   []*Program
	// HasSlowSend: a call or an event, other than a failure, can follow a hidden wait.
	HasSlowSend bool
	// Timers lists the programs of timers that can send on the wire.
	Timers  []*Program
	Streams []Stream
	traits  []TypeTraits // by 1 + type
	// Receivers holds the possible receivers of each stream, sorted.
	Receivers [][]deployment.ComponentIndex
	// Senders holds the instructions that send on each stream.
	Senders [][]Sender
	// causes is by sent message, and callCauses by call, hidden or not.
	causes     map[endpoint][]Cause
	callCauses map[programCall][]Cause
	// activeReplies holds the replies for which CanSendNear is true.
	activeReplies map[endpoint]bool
	// timerStarts holds the types with which the run of a timer can appear on the wire.
	timerStarts map[wire.TypeIndex]bool
}
