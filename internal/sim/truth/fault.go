package truth

// FaultKind classifies a Fault.
type FaultKind string

// The kinds of fault.
const (
	HostUnreachable FaultKind = "host_unreachable" // the host loses power, and its capture ends
	LinkInterrupted FaultKind = "link_interrupted" // no packet passes between the hosts and all others
	Stalled         FaultKind = "stalled"          // the component hangs, and then works off its backlog
	Slow            FaultKind = "slow"             // the component's replies take about as long as its callers wait
	FieldLink       FaultKind = "field_link"       // the host's link delays all packets, and loses some
)

// Fault is one outage of a run. Times are as in Step.
type Fault struct {
	Kind       FaultKind `json:"kind"`
	Hosts      []string  `json:"hosts"`
	Components []string  `json:"components"` // the faulty ones, or all of the hosts
	Start      int64     `json:"start_ns"`
	End        *int64    `json:"end_ns"` // nil if it outlasts the run
	// FailedRequests counts the traces of the whole run with a failure message that the fault caused.
	FailedRequests int `json:"failed_requests"`
}
