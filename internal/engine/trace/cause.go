package trace

// Confident is the confidence from which a step or a cause is stated without alternatives.
const Confident = 0.99

// Cause is the originating failure of a trace.
type Cause struct {
	Step       string   `json:"step"`
	Path       []string `json:"path"` // step ids from the root to Step
	Confidence float64  `json:"confidence"`
	Effect     string   `json:"effect"` // the failure nearest to the root, whose cause this is
}

// Selection lists the steps of one trace that a query selected, and that are failures or calls without a reply.
// It is not part of the trace, whose bytes do not depend on the query.
type Selection struct {
	Trace string   `json:"trace"`
	Steps []string `json:"steps"`
}

// Reference describes a message of this trace, of another one, or of none: it may not have happened.
type Reference struct {
	Step       string            `json:"step,omitempty"`  // its id, if this trace holds it
	Trace      string            `json:"trace,omitempty"` // an id that selects the trace that holds it, if that is another
	Label      string            `json:"label"`
	Rule       string            `json:"rule,omitempty"`
	Type       string            `json:"type"`
	From       string            `json:"from"`
	To         string            `json:"to"`
	FromHost   string            `json:"from_host"`
	ToHost     string            `json:"to_host"`
	Fields     map[string]any    `json:"fields,omitempty"`
	ValueNames map[string]string `json:"value_names,omitempty"`
	SendTime   Time              `json:"send_time,omitzero"`
	Outcome    string            `json:"outcome,omitempty"`
	Wire       *Wire             `json:"wire,omitempty"`
}

// NewReference returns the reference to step from within its own trace.
func NewReference(step *Step) Reference {
	return Reference{
		Step: step.ID, Label: step.Label, Rule: step.Rule, Type: step.Type,
		From: step.From, To: step.To, FromHost: step.FromHost, ToHost: step.ToHost,
		Fields: step.Fields, ValueNames: step.ValueNames, SendTime: step.SendTime, Outcome: step.Outcome, Wire: step.Wire,
	}
}

// Candidate is a message in which a failure may originate.
type Candidate struct {
	Reference
	// Probability is that of this origin by any path, so it can exceed Step.CauseConfidence.
	Probability float64 `json:"probability"`
}

// Relation is the kind of a Link.
type Relation string

// The relations.
const (
	// SharedCall: the step's activation waited for a call of another request, whose failure originates in Target.
	SharedCall Relation = "shared_call"
	// Stall: after Target, Link.Host sent nothing for this request during Link.DurationNS, or ever if that is 0.
	Stall Relation = "stall"
	// WaitingFor: Link.Host waited for the reply to Target during Link.DurationNS, or without end if that is 0.
	WaitingFor Relation = "waiting_for"
	// HeldBy: the step is a lock conflict, and Target acquired the lock Link.DurationNS earlier.
	HeldBy Relation = "held_by"
	// OpenedBy: an open circuit breaker sent the step, and Target is one of the failed calls that opened it.
	OpenedBy Relation = "opened_by"
	// QueuedBehind: the stalled callee was still handling Target, an earlier call with the same fields.
	QueuedBehind Relation = "queued_behind"
)

// Link continues the explanation of a failure that originates in its own step.
type Link struct {
	Relation   Relation `json:"relation"`
	Label      string   `json:"label"` // always Inferred
	Rule       string   `json:"rule"`
	Confidence float64  `json:"confidence"`
	// Target is absent if the search for another request found none within DurationNS.
	Target     Reference  `json:"target,omitzero"`
	Request    *Reference `json:"request,omitempty"` // the first observed step of Target's trace, if that is another
	Host       string     `json:"host,omitempty"`
	KeyField   string     `json:"key_field,omitempty"` // the field of Target that identifies a lock
	DurationNS int64      `json:"duration_ns,omitempty"`
	Missing    []Missing  `json:"missing,omitempty"` // what the tap of Host lacks between the two requests
}

// Abort is the packet with which a connection ended a call.
type Abort struct {
	Time     Time       `json:"time"` // corrected; when the caller received it
	Evidence []Evidence `json:"evidence"`
}
