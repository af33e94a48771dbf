package infer

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// UnmodeledRule is the rule of an observed message that the model does not explain.
const UnmodeledRule = program.UnmodeledName

// NoStep is the absent index into Run.Steps.
const NoStep = -1

// Run is an inbound call, an inbound event or a timer, with everything that it caused on one host.
// Every event of a host belongs to exactly one run.
type Run struct {
	// Steps is in causal order. Steps[0] is the trigger; for an outbound message without a known cause it
	// is that message. A reply to an outbound call is a step whose parent is the call.
	Steps []Step
	// Confidence is the probability that the whole run is right.
	Confidence float64
	// IsSearchTruncated marks a run with an unmodeled step in a tile whose search was cut short. The model may well
	// allow that step.
	IsSearchTruncated bool
	// IsModelStale marks a run whose tile holds a message that no rule sends, or recurring ones that no run explains.
	// The model may then lack hidden steps of any run.
	IsModelStale bool
	// HasUnknownSend marks the first of those reasons. An outage can give the second too.
	HasUnknownSend bool
	// CauseRange is where the cause of Steps[0] would lie, if that is unexplained and usually follows a long wait. Otherwise it is empty.
	CauseRange timeline.Range
}

// Step is a message or timer of a run.
type Step struct {
	Event    *wire.Event // nil for a hidden message or a timer
	Parent   int         // NoStep for Steps[0]
	After    []int       // the steps that the sender had to receive first
	Kind     wire.Kind
	Type     wire.TypeIndex            // the most probable type if Event is lost
	From, To deployment.ComponentIndex // inferred where Event does not identify them
	Fields   []wire.Value              // hidden messages: the values that data flow determines
	Rule     string
	// SendTime and ReceiveTime are estimates on the host's clock; both are Event.EffectiveTime for an event that was not queued.
	SendTime, ReceiveTime int64
	Confidence            float64 // probability that the step happened and has this parent
	Failure               bool    // a failure message
	TimedOut              bool    // a call whose caller stopped waiting
	Aborted               bool    // a call that its callee refused, or ended without a reply
	Recovered             bool    // a failed call, or its failure reply, whose retry succeeded
	// IsReceiverStalled marks a message to a component of this host that many runs show to hang or to be slow at that time.
	IsReceiverStalled bool
	// IsUnsent marks a message to another host that no packet shows, as one that was written to the flow of Block. It has no Event.
	IsUnsent bool
	// UnsentPeer, on an unsent message, is the host of its receiver.
	UnsentPeer deployment.HostIndex
	// Block is the blocked interval that has queued the message, or that has kept a failed call from its callee. It may be nil.
	Block *wire.Block
	// Stall, on a sent message, is by how many nanoseconds the wait before it exceeded every plausible delay.
	// A call of a stalled caller can be TimedOut although its reply reached the tap in time.
	Stall int64
	// Cause, on a failure sent from this host, is the failure message, or the timed-out or aborted call, of this
	// run that it propagates. It is NoStep if the failure originates here, and on every other step.
	Cause int
	// SharedCause, on a failure without a Cause, is the failed call of another run for which this one waited. If that
	// call is hidden, it is the failure event that the other run then sent, or the trigger that it answered with a failure.
	SharedCause *wire.Event
	// CauseConfidence, on a failure or a failed call sent from this host, is the probability that the step has this
	// position in the run, and that its chain of causes within the run ends at the true origin by the true path.
	CauseConfidence float64
	// AlternativeOrigins lists other probable ends of that chain, the most probable first.
	AlternativeOrigins []Origin
	Alternatives       []Alternative
}

// Origin is a step in which a failure may originate, as far as one run shows.
type Origin struct {
	Step        int         // index into Run.Steps, or NoStep if the run lacks the step
	Event       *wire.Event // nil for a hidden message
	Type        wire.TypeIndex
	From, To    deployment.ComponentIndex
	Rule        string
	TimedOut    bool
	Aborted     bool
	Probability float64
}

// Alternative is another probable explanation of a step.
type Alternative struct {
	Trigger     *wire.Event // trigger of the competing run; nil for a timer, or another path of the same run
	Rule        string
	Probability float64
}

// Observations serves the events of one host.
type Observations interface {
	// ReadObservation returns the events of tile. A read beyond the fixed neighbourhood of the tile being
	// solved is optional: coverage that was never captured there does not make the result partial.
	ReadObservation(tile timeline.Tile, optional bool) (*wire.Observation, error)
}

// Solutions serves the solved tiles of one host.
type Solutions interface {
	Observations
	// ReadSolution returns the result of Solver.SolveTile for tile.
	ReadSolution(tile timeline.Tile) (*Solution, error)
	// FindReply returns the reply to an inbound or outbound call, or nil if there is none within
	// model.Parameters.MaxActivation.
	FindReply(call *wire.Event) (*wire.Event, error)
}
