package app

import (
	"strings"
	"time"
)

// The prefixes of triggers that are not message types.
const (
	TimerPrefix   = "timer:"
	RequestPrefix = "request:" // a client handler; structure.yaml omits it
)

// Handler is the code that a class runs on a trigger.
type Handler struct {
	Class   string
	Trigger string
	Period  time.Duration // of a timer
	Assign  []Assignment  // evaluated at the start of an activation
	Steps   []Step
	// Pooled: each activation of this call handler holds one of Component.PoolSize workers until it replies.
	// A class has at most one such handler.
	Pooled bool `json:",omitempty"`

	timerType *MessageType
}

// IsClient reports whether a Request starts h.
func (h *Handler) IsClient() bool { return strings.HasPrefix(h.Trigger, RequestPrefix) }

// Operation is the kind of a Step. The meanings are those of structure.yaml.
type Operation uint8

// The operations.
const (
	Call Operation = iota + 1
	Send
	Reply
	Return
	Choice
	Parallel
	Loop
	Abort // closes the connection of the trigger without a reply, and returns
)

// Routing selects the receivers of a call or event among the peers of one class.
type Routing uint8

// The routings.
const (
	AnyPeer   Routing = iota // one, at random
	AllPeers                 // fanout: all
	PeerByKey                // one, determined by the variable Step.RoutingKey
	SamePeer                 // one, the same throughout the activation
)

// Condition decides a choice or a loop.
type Condition uint8

// The conditions. All but Random select branch 1 of a choice if they hold, and otherwise branch 0.
const (
	// Random: a choice follows Weights; a loop repeats with Probability.
	Random Condition = iota
	// OnFault holds with Probability, which System.FaultFactor can raise.
	OnFault
	// OnFailure holds if the activation has received a failure that no retry has cleared. A loop with
	// this condition is a retry: its body is one call without cases, repeated while it fails.
	OnFailure
	// OnConflict tries to take Step.Lock, and holds if that is refused.
	OnConflict
	// OnOpenBreaker holds while the component's circuit breaker Step.Breaker is open.
	OnOpenBreaker
)

// The values of Case.When for a call without a reply. Without a case for it, an abort counts as a timeout.
const (
	TimeoutOutcome = "timeout"
	AbortedOutcome = "aborted"
)

// Step is a node of a handler's control flow.
type Step struct {
	Operation Operation

	// Call, Send and Reply. The message leaves after Service, any stall, queueing and Gap. Abort
	// has the same delays, and Parallel may have a Gap that its branches share.
	Message          string        `json:",omitempty"`
	Gap              time.Duration `json:",omitempty"` // median processing time; it occupies a worker
	Service          time.Duration `json:",omitempty"` // median time of a device or disk
	Stall            time.Duration `json:",omitempty"` // length of a rare additional delay
	StallProbability float64       `json:",omitempty"`
	Assign           []Assignment  `json:",omitempty"` // evaluated before the receiver is chosen
	Unmodeled        bool          `json:",omitempty"` // added after the model's inputs were made
	Unlock           bool          `json:",omitempty"` // releases the lock of KeyVariable

	// Call and Send.
	To         string        `json:",omitempty"` // class
	Routing    Routing       `json:",omitempty"`
	RoutingKey Variable      `json:",omitempty"`
	Timeout    time.Duration `json:",omitempty"` // whole milliseconds; 0 is none
	Cases      []Case        `json:",omitempty"`
	Sharing    Sharing       `json:",omitempty"`
	// Retried marks each attempt of a call. One that succeeds recovers the earlier ones with its Message.
	Retried bool `json:",omitempty"`
	// Tolerated marks a call whose failure no later step depends on.
	Tolerated bool `json:",omitempty"`
	// Breaker names the circuit breaker that counts this call, or that this choice tests.
	Breaker string `json:",omitempty"`

	// Downtime is the time after an Abort for which the component refuses connections.
	Downtime time.Duration `json:",omitempty"`

	// Choice, Parallel and Loop. A loop's body is Branches[0].
	Branches      [][]Step  `json:",omitempty"`
	Condition     Condition `json:",omitempty"`
	Weights       []float64 `json:",omitempty"` // by branch; they sum to 1
	Probability   float64   `json:",omitempty"`
	Lock          *Lock     `json:",omitempty"`
	MaxIterations int       `json:",omitempty"`

	messageType    *MessageType
	enclosingCalls []callTarget // the calls in whose cases the step lies
}

// callTarget identifies a call step and its retries, which are copies of it.
type callTarget struct{ class, message string }

// Case holds the steps that run after a call, if it is the first case that matches an outcome.
type Case struct {
	When  string // a reply type, TimeoutOutcome or AbortedOutcome
	Steps []Step
}

// FindCase returns the first case of outcome, or nil.
func (s *Step) FindCase(outcome string) *Case {
	for i := range s.Cases {
		if s.Cases[i].When == outcome {
			return &s.Cases[i]
		}
	}
	return nil
}

// Generator is the origin of an assigned value.
type Generator uint8

// The generators. Each yields a number that is added to Assignment.Base.
const (
	Constant Generator = iota // 0
	Uniform                   // random, below Range
	Zipf                      // random, below Range, with exponent 1.1
	Lookup                    // a fixed function of the variable Key, below Range
	Instance                  // the id of the running component
	Clock                     // the time in units of Range nanoseconds
)

// Assignment sets a variable of an activation.
type Assignment struct {
	Variable    Variable
	Generator   Generator
	Key         Variable
	Base, Range uint64
}

// WalkSteps calls visit on every step, in pre-order.
func WalkSteps(steps []Step, visit func(*Step)) {
	for i := range steps {
		step := &steps[i]
		visit(step)
		for _, callCase := range step.Cases {
			WalkSteps(callCase.Steps, visit)
		}
		for _, branch := range step.Branches {
			WalkSteps(branch, visit)
		}
	}
}

// WalkSteps calls visit on every step of every handler.
func (s *System) WalkSteps(visit func(*Handler, *Step)) {
	for _, handler := range s.Handlers {
		WalkSteps(handler.Steps, func(step *Step) { visit(handler, step) })
	}
}
