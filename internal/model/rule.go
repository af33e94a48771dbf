package model

// Rule is the handler of one trigger in one class. Its name is "Class/Trigger", or "Class@Release/Trigger".
type Rule struct {
	Class         string    `json:"class"`
	Release       string    `json:"release,omitempty"` // that of the components to which it applies
	Trigger       string    `json:"trigger"`           // a message type, or "timer:NAME"
	Mined         bool      `json:"mined,omitempty"`   // the control flow comes from the profile
	IsProxy       bool      `json:"proxy,omitempty"`   // it is assumed; its counts are those of the rules to which it forwards
	Count         int       `json:"count"`             // profiled activations
	Period        Histogram `json:"period,omitempty"`  // timers: interval between firings of one component
	TriggerFields []Binding `json:"trigger_fields,omitempty"`
	Steps         []Step    `json:"steps"`
	// Omitted lists what the handler also sends to other hosts, where no protocol describes it.
	Omitted []OmittedStep `json:"omitted,omitempty"`
}

// OmittedStep is a call or an event that cannot be observed.
type OmittedStep struct {
	Message string `json:"message"`
	To      string `json:"to"` // class
}

// Operation is the kind of a Step. The meanings are those of structure.yaml.
type Operation string

// The operations.
const (
	Call     Operation = "call"
	Send     Operation = "send"
	Reply    Operation = "reply"
	Return   Operation = "return"
	Choice   Operation = "choice"
	Parallel Operation = "parallel"
	Loop     Operation = "loop"
)

// The outcomes of a call that are not reply types.
const (
	// TimeoutOutcome: the caller continued after Step.Timeout.
	TimeoutOutcome = "timeout"
	// AbortedOutcome: the call ended before any timeout and without a reply, as when the callee refuses or
	// closes the connection.
	AbortedOutcome = "aborted"
)

// IsReplyOutcome reports whether outcome names a reply type.
func IsReplyOutcome(outcome string) bool {
	return outcome != TimeoutOutcome && outcome != AbortedOutcome
}

// Step is a node of a handler's control flow. The handler of a call may end without a Reply step; the
// call then ends with AbortedOutcome or TimeoutOutcome.
type Step struct {
	Operation Operation `json:"operation"`
	Count     int       `json:"count"` // profiled executions; 0 if never exercised

	// Call, Send and Reply.
	Name      string `json:"name,omitempty"` // "Class/Trigger/N", counting message steps from 1 in pre-order
	Message   string `json:"message,omitempty"`
	To        string `json:"to,omitempty"` // class
	FanoutAll bool   `json:"fanout_all,omitempty"`
	// Delay runs from the end of the previous step (receipt of the trigger or of a reply, a send, a
	// timeout, an abort, or the last branch of a join) to the send; with FanoutAll, to the first send.
	Delay Histogram `json:"delay,omitempty"`
	// Spread, with FanoutAll, runs from the first send to each other send.
	Spread Histogram `json:"spread,omitempty"`
	Fields []Binding `json:"fields,omitempty"`
	// Destination treats the receiving instance as a field: Variable if steps of one activation address
	// the same instance, Key if a field value determines the instance.
	Destination *Binding `json:"destination,omitempty"`

	// Call.
	Timeout  int64     `json:"timeout,omitempty"`  // nanoseconds; 0 is none
	Outcomes []Outcome `json:"outcomes,omitempty"` // every reply type that the callee can send, then the other outcomes
	Cases    []Case    `json:"cases,omitempty"`
	Sharing  *Sharing  `json:"sharing,omitempty"`
	// LongestWait, in nanoseconds, is set if spans often waited beyond Timeout, as under inherited deadlines.
	// LateReplyCount is then the number of those that ended with their reply.
	LongestWait    int64 `json:"longest_wait,omitempty"`
	LateReplyCount int   `json:"late_reply_count,omitempty"`

	// Choice, Parallel and Loop. A loop's body is Branches[0].
	Branches      [][]Step   `json:"branches,omitempty"`
	MaxIterations int        `json:"max_iterations,omitempty"`
	Decisions     []Decision `json:"decisions,omitempty"`
	// HasFallback: the last branch of a choice was mined from the activations that the others do not parse.
	HasFallback bool `json:"has_fallback,omitempty"`
	// StartGaps is empty, or has one entry for each branch of a parallel step: the time of the branch's
	// first send minus that of the nearest earlier branch that sent anything. Entry 0 is empty.
	StartGaps []SignedHistogram `json:"start_gaps,omitempty"`
}

// Sharing says that an activation may send nothing at a call step, and instead take the outcome of a call
// with the same type and target class that another activation of its component sends: single flight, or a
// batch. Step.Count and the outcomes include such joins; Step.Delay does not.
type Sharing struct {
	// Count is the number of profiled joins, and EarlyCount those of them that waited for the call to be sent.
	Count      int `json:"count"`
	EarlyCount int `json:"early_count,omitempty"`
	// Wait runs from the end of the previous step to the send of the shared call, for the early joins.
	Wait Histogram `json:"wait,omitempty"`
	// KeyField, if not empty, is a field of the call. An activation joins only a call in which it equals
	// the variable that Step.Fields binds to it.
	KeyField string `json:"key_field,omitempty"`
}

// Outcome is one way in which a call ends.
type Outcome struct {
	Reply  string    `json:"reply"` // a reply type, TimeoutOutcome or AbortedOutcome
	Count  int       `json:"count"`
	Fields []Binding `json:"fields,omitempty"`
	// SoleCount, for a failure of a call in a parallel step, counts the activations in which no other call failed. ToleratedCount counts those of
	// them that sent no failure. Both are 0 unless the rule tolerated the failure of such a call.
	SoleCount      int `json:"sole_count,omitempty"`
	ToleratedCount int `json:"tolerated_count,omitempty"`
	// Delay, for AbortedOutcome, runs from the send of the call to the abort, on the caller's clock.
	Delay Histogram `json:"delay,omitempty"`
}

// Case holds the steps that run after a call, if it is the first case that matches an outcome.
type Case struct {
	When  string `json:"when"` // as Outcome.Reply
	Steps []Step `json:"steps"`
}

// Decision counts the branches that a choice or loop took in one context.
type Decision struct {
	// Failed: the activation had taken in a failure (its trigger, a reply or a timeout).
	Failed bool `json:"failed,omitempty"`
	// Previous is the outcome of the activation's latest call, or the type of its latest send or reply if
	// that came later; empty at the start. After a FanoutAll call it is the earliest failure outcome, or
	// else the outcome that arrived last. After a parallel step it is the earliest failure outcome within
	// the step, or else empty.
	Previous string `json:"previous,omitempty"`
	// Iteration is the number of iterations completed, for a loop.
	Iteration int `json:"iteration,omitempty"`
	// Counts is by branch for a choice, and {exit, repeat} for a loop.
	Counts []int `json:"counts"`
}

// Variable names a value that several fields share. 0 is none. 1 to MaxVariables are local to one
// activation. -1 to -MaxVariables hold one value throughout a trace and mean the same in every rule, so
// they also relate fields across messages that do not carry the value.
type Variable int8

// MaxVariables limits the variables of each scope.
const MaxVariables = 6

// Binding describes the data flow of one field at one point of a rule.
//
// A received field assigns Variable. A sent field equals Variable if that is assigned (in Matches of
// Trials profiled cases), and otherwise assigns it.
type Binding struct {
	Field    string   `json:"field"`
	Variable Variable `json:"variable,omitempty"`
	Matches  int      `json:"matches,omitempty"`
	Trials   int      `json:"trials,omitempty"`
	// Fresh: a sent field takes a new value each time (in a loop or fanout) and overwrites Variable.
	Fresh bool `json:"fresh,omitempty"`

	// Stated, if not empty, lists the only values that the step sends, by wire.Value.Number in ascending
	// order. It comes from structure.yaml, so it also holds on paths that the profile never took.
	Stated []uint64 `json:"stated,omitempty"`

	// The rest describes a sent value that is not a copy.

	// Key, if not 0, is a variable that determines the value, given the sender and the receiver.
	Key Variable `json:"key,omitempty"`
	// Lookup is the profiled function from Key to the value, where it is the same for all instances.
	Lookup map[uint64]uint64 `json:"lookup,omitempty"`
	// PerInstance: the sender and receiver determine the value, so Values does not carry over to production.
	PerInstance bool `json:"per_instance,omitempty"`
	// Values counts the profiled values by wire.Value.Number, if there are at most 32 distinct ones.
	Values map[uint64]int `json:"values,omitempty"`
}
