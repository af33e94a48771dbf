// Package trace defines queries and answers in their external JSON form.
package trace

import "kilntrace/internal/base/timeline"

// Status says whether an answer had all the captures that it depends on.
type Status string

// The statuses.
const (
	Complete Status = "complete"
	Partial  Status = "partial"
	Refused  Status = "refused"
)

// The labels of a step.
const (
	Observed = "observed"
	Inferred = "inferred"
	Lost     = "lost" // only of a Reference: every tap missed the message
)

// The kinds of a step.
const (
	KindCall  = "call"
	KindReply = "reply"
	KindEvent = "event"
	KindTimer = "timer"
)

// The outcomes of a failed call.
const (
	Timeout           = "timeout"
	Unanswered        = "unanswered"
	Aborted           = "aborted" // the callee ended it without a reply
	ConnectionRefused = "connection_refused"
	ConnectionTimeout = "connection_timeout"
	HostUnreachable   = "host_unreachable"
)

// The values of Step.EstimatedTime.
const (
	SendEstimated    = "send"
	ReceiveEstimated = "receive"
	BothEstimated    = "both"
)

// UnknownType is the type of a message that the protocol description lacks.
const UnknownType = "unknown"

// UnmodeledRule is the rule of an observed message that the model does not explain.
const UnmodeledRule = "unmodeled"

// The deliveries of a step other than the normal one.
const (
	NotDelivered    = "not_delivered"
	UnknownDelivery = "unknown"
)

// The reasons of a gap.
const (
	CaptureLoss = "capture_loss"
	NetworkLoss = "network_loss"
	// NotSent: the message was written while its flow was blocked, and no packet shows it.
	NotSent = "not_sent"
)

// Answer is the result of one query.
type Answer struct {
	ModelVersion string       `json:"model_version"`
	Status       Status       `json:"status"`
	Reason       string       `json:"reason,omitempty"`
	Missing      []Missing    `json:"missing"`
	Selected     []Selection  `json:"selected,omitempty"` // in the order of Traces
	Traces       []Trace      `json:"traces"`
	Local        LocalSummary `json:"-"` // only for Query.IsLocal
}

// LocalSummary says where the taps of other hosts may show visits that the tap of a local query does not. No filter applies to it.
type LocalSummary struct {
	// SendRanges has, by component, the range from its first to its last outbound message in each tile.
	SendRanges map[string][]timeline.Range
	// AttemptQueries select the failures of each caller around its half-open connections to the host.
	AttemptQueries []Query
}

// Missing is a capture range that an answer depends on and did not have.
type Missing struct {
	Host   string `json:"host"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	Reason string `json:"reason"`
	Detail string `json:"detail,omitempty"`
}

// Trace is the tree of steps under one root.
type Trace struct {
	ID                string             `json:"id"`
	Confidence        float64            `json:"confidence"`
	Cause             *Cause             `json:"cause,omitempty"`
	Steps             []Step             `json:"steps"`
	Gaps              []Gap              `json:"gaps"`
	PossibleLoss      []PossibleLoss     `json:"possible_loss,omitempty"`
	Mismatches        []Mismatch         `json:"model_mismatches,omitempty"`
	UnexplainedDelays []UnexplainedDelay `json:"unexplained_delays,omitempty"`
	Timing            *Timing            `json:"timing,omitempty"`
	Placements        []Placement        `json:"placements,omitempty"`
	Clocks            []Clock            `json:"clocks"`
}

// Step is a message or a timer.
type Step struct {
	ID          string            `json:"id"`
	Parent      *string           `json:"parent"`
	After       []string          `json:"after"`
	Label       string            `json:"label"`
	Rule        string            `json:"rule"`
	Kind        string            `json:"kind"`
	Type        string            `json:"type"`
	From        string            `json:"from"`
	To          string            `json:"to"`
	FromHost    string            `json:"from_host"`
	ToHost      string            `json:"to_host"`
	Fields      map[string]any    `json:"fields,omitempty"`      // json.Number or string
	ValueNames  map[string]string `json:"value_names,omitempty"` // by field, for named values
	SendTime    Time              `json:"send_time"`
	ReceiveTime Time              `json:"receive_time,omitzero"`
	// EstimatedTime says which of the two times no tap measured.
	EstimatedTime string  `json:"estimated_time,omitempty"`
	Confidence    float64 `json:"confidence"`
	// Unexpanded marks a successful call or event whose receiver's tap was not read for it; see Query.CauseOnly.
	Unexpanded bool `json:"unexpanded,omitempty"`

	Failure   bool   `json:"failure,omitempty"`
	Outcome   string `json:"outcome,omitempty"`   // of a failed call
	Recovered bool   `json:"recovered,omitempty"` // a retry of the failed call, or of one above it, succeeded
	Cause     string `json:"cause,omitempty"`     // of a failure: the id of its originating failure
	// OutcomeCandidates is set if the captures allow several outcomes of a call. The first is the most probable, and is Outcome.
	OutcomeCandidates []OutcomeCandidate `json:"outcome_candidates,omitempty"`
	// CauseConfidence, of a failure, is the probability that Cause is its origin, by that path. It is never 0.
	CauseConfidence float64 `json:"cause_confidence,omitempty"`
	// CauseCandidates lists the most probable origins if CauseConfidence is below Confident.
	CauseCandidates []Candidate `json:"cause_candidates,omitempty"`
	Links           []Link      `json:"links,omitempty"`
	Abort           *Abort      `json:"abort,omitempty"`
	Blocked         *Blocked    `json:"blocked,omitempty"` // of a failed call: what kept it from its callee

	// TypeConfidence is set if no packet names the type of an observed message. It is a factor of Confidence.
	TypeConfidence float64 `json:"type_confidence,omitempty"`
	// IsOpaque marks an observed message of which only the direction, size and time are known.
	IsOpaque bool   `json:"opaque,omitempty"`
	Delivery string `json:"delivery,omitempty"`
	// DeliveryConfidence is set if the receiver's tap can have missed a NotDelivered message instead.
	DeliveryConfidence float64       `json:"delivery_confidence,omitempty"`
	Wire               *Wire         `json:"wire,omitempty"`
	Evidence           []Evidence    `json:"evidence,omitempty"`
	Alternatives       []Alternative `json:"alternatives,omitempty"`
}

// Wire identifies an observed message.
type Wire struct {
	Transport   string `json:"transport"`
	Source      string `json:"source"`
	Destination string `json:"destination"`
	Sequence    uint64 `json:"sequence"`
	Ordinal     uint32 `json:"ordinal,omitempty"`
}

// Evidence is one tap's record of a message.
type Evidence struct {
	Host        string `json:"host"`
	Direction   string `json:"direction"` // "send" or "receive"
	CaptureTime Time   `json:"capture_time"`
	Filter      string `json:"filter,omitempty"` // Wireshark display filter that selects the packet
}

// Alternative is another explanation of a step.
type Alternative struct {
	Rule string `json:"rule"`
	// The fields from Type to Trace describe the trigger of the other request to which the step may belong.
	Type       string            `json:"type,omitempty"`
	From       string            `json:"from,omitempty"`
	Fields     map[string]any    `json:"fields,omitempty"`
	ValueNames map[string]string `json:"value_names,omitempty"`
	Wire       *Wire             `json:"wire,omitempty"`
	Trace      string            `json:"trace,omitempty"` // an id that selects its trace
	Confidence float64           `json:"confidence"`
}

// Gap is a message that one tap (Step is set) or every tap (Step is nil) missed, or that was never transmitted.
type Gap struct {
	ID     string  `json:"id"`
	Parent *string `json:"parent"`
	Step   *string `json:"step"`
	Reason string  `json:"reason"`
	From   string  `json:"from"`
	To     string  `json:"to"`
	Host   string  `json:"host"`
	Start  Time    `json:"start"`
	End    Time    `json:"end"`
	// FailureType is set if the captured start of a message that no tap holds whole shows a failure of that type.
	FailureType string `json:"failure_type,omitempty"`
	// The remaining fields are set for NotSent. Host is then that of the sender, and Start and End are the estimated raw time of the write.
	Type       string            `json:"type,omitempty"`
	Rule       string            `json:"rule,omitempty"`
	Fields     map[string]any    `json:"fields,omitempty"`
	ValueNames map[string]string `json:"value_names,omitempty"`
	Outcome    string            `json:"outcome,omitempty"` // of a call
	ToHost     string            `json:"to_host,omitempty"`
	Confidence float64           `json:"confidence,omitempty"`
	Blocked    *Blocked          `json:"blocked,omitempty"`
}

// PossibleLoss is a range near the trace in which a tap may have missed messages.
type PossibleLoss struct {
	Host  string `json:"host"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
}

// Placement says that a component ran on another host than its primary one, or that it changed its host.
type Placement struct {
	Component   string  `json:"component"`
	Host        string  `json:"host"`
	PrimaryHost string  `json:"primary_host"`
	Declared    bool    `json:"declared"` // the deployment lets the component run on Host
	Switch      *Switch `json:"switch,omitempty"`
	// Possible says that the steps show the component on PrimaryHost, but that Host gives the same captures.
	Possible bool `json:"possible,omitempty"`
}

// Switch is a change of host within a trace. It lies between the component's last step on FromHost and its first
// step on the new host.
type Switch struct {
	FromHost string `json:"from_host"`
	Start    Time   `json:"start"`
	End      Time   `json:"end"`
}

// Clock is the correction added to one host's raw times.
type Clock struct {
	Host          string `json:"host"`
	OffsetNS      int64  `json:"offset_ns"`
	UncertaintyNS int64  `json:"uncertainty_ns"`
}
