// Package truth defines truth.jsonl, the ground truth of a workload. The product never reads it.
package truth

// File is the content of truth.jsonl.
type File struct {
	Header  Header
	Queries []Query
	Traces  []Trace
	Flows   []Flow
}

// Header identifies the workload.
type Header struct {
	Workload       string            `json:"workload"`
	Seed           uint64            `json:"seed"`
	ComponentHosts map[string]string `json:"component_hosts"`
	Moves          []Move            `json:"moves,omitempty"` // in order of time
	Faults         []Fault           `json:"faults,omitempty"`
	CaptureEnd     int64             `json:"capture_end_ns,omitempty"`
	OpaqueFields   []OpaqueField     `json:"opaque_fields,omitempty"`
}

// OpaqueField is a field that protocol.yaml does not describe. Unless they are decoys, the fields of one
// Variable carry a value that handlers copy between them.
type OpaqueField struct {
	Type     string `json:"type"`
	Offset   int    `json:"offset"`
	Size     int    `json:"size"`
	Variable int    `json:"variable"`
	Decoy    bool   `json:"decoy,omitempty"`
}

// Move says that Component runs on Host from Time on.
type Move struct {
	Component string `json:"component"`
	Host      string `json:"host"`
	Time      int64  `json:"time_ns"`
}

// Query lists the messages that line Index (from 0) of the query file File selects.
type Query struct {
	File     string    `json:"file"`
	Index    int       `json:"index"`
	Selected []StepRef `json:"selected"`
	Optional []StepRef `json:"optional,omitempty"` // these may count as selected or not
	// Target, if set, is the only selected failure whose cause is scored. An outage releases failures in bursts, of which each
	// query would otherwise count all.
	Target *StepRef `json:"target,omitempty"`
}

// StepRef names a step by trace id and step index.
type StepRef struct {
	Trace int `json:"trace"`
	Step  int `json:"step"`
}

// Trace is the tree under one root, which is step 0.
type Trace struct {
	ID        int      `json:"id"`
	Ambiguity []string `json:"ambiguity,omitempty"`
	Steps     []Step   `json:"steps"`
}

// The values of Step.Label.
const (
	Observed = "observed" // at least one tap holds the whole message
	Inferred = "inferred" // a hidden message or a timer
	Lost     = "lost"     // it is between hosts, and no tap holds all of it
)

// The values of Evidence.Direction.
const (
	DirectionSend    = "send"
	DirectionReceive = "receive"
)

// Step is one message or timer. Times are Unix nanoseconds on a clock without skew.
type Step struct {
	Parent      *int              `json:"parent"`
	Label       string            `json:"label"`
	Kind        string            `json:"kind"`
	Type        string            `json:"type"`
	From        string            `json:"from"`
	To          string            `json:"to"`
	Fields      map[string]uint64 `json:"fields,omitempty"`
	SendTime    int64             `json:"send_ns"`
	ReceiveTime *int64            `json:"receive_ns"` // nil if never received
	Wire        *Wire             `json:"wire,omitempty"`
	Evidence    []Evidence        `json:"evidence,omitempty"`
	MissedBy    []string          `json:"missed_by,omitempty"` // captured hosts whose tap holds none of its bytes
	Cause       *int              `json:"cause,omitempty"`     // on a failure message: the originating failure
	TimedOut    bool              `json:"timed_out,omitempty"` // on a call
	Unmodeled   bool              `json:"unmodeled,omitempty"` // sent by a step that structure and profile lack
	// Aborted marks a call whose connection was closed or refused. A refused call between hosts is Lost.
	Aborted   bool `json:"aborted,omitempty"`
	Recovered bool `json:"recovered,omitempty"` // on a failure whose retry succeeded
	// NotSent marks a Lost message of which no byte left its host.
	NotSent bool `json:"not_sent,omitempty"`
	// Faults, on a call that timed out or was aborted, holds the indexes in Header.Faults of those that held it up.
	Faults []int `json:"faults,omitempty"`
	// Link is set on an originating failure whose reason lies in other traces.
	Link *Link `json:"link,omitempty"`
}

// Link names the steps of other traces that explain a failure.
type Link struct {
	Kind  string    `json:"kind"`
	Steps []StepRef `json:"steps"`
}

// The values of Link.Kind, by what the linked steps did.
const (
	LockLink    = "lock"    // took the lock for which the request was refused
	BreakerLink = "breaker" // failed, and so opened the circuit breaker
	SharedLink  = "shared"  // is the failure of the call that the request shared
	WaitLink    = "wait"    // held the mutex or the workers for which the callee waited
)

// Wire identifies a message between hosts. It is comparable.
type Wire struct {
	Transport   string `json:"transport"`
	Source      string `json:"source"`
	Destination string `json:"destination"`
	Sequence    uint64 `json:"sequence"`
}

// Evidence names a tap that holds a whole message.
type Evidence struct {
	Host        string `json:"host"`
	Direction   string `json:"direction"`
	CaptureTime int64  `json:"capture_ns"` // raw time of its first packet
}

// Flow lists the Wire.Sequence of every observed message of one directed flow.
type Flow struct {
	Transport   string   `json:"transport"`
	Source      string   `json:"source"`
	Destination string   `json:"destination"`
	Sequences   []uint64 `json:"sequences"`
	// SYNSequences lists the sequence number of every SYN that the client of a connection sent. A file in which no flow
	// has any does not state them.
	SYNSequences []uint64 `json:"syn_sequences,omitempty"`
	// Stride, in a looped workload, is what each iteration adds to the sequences, modulo 2^32.
	Stride uint32 `json:"stride,omitempty"`
}
