package trace

// The reasons of a Mismatch.
const (
	// UndescribedTraffic: a component exchanged data with another, and no protocol describes it.
	UndescribedTraffic = "undescribed_traffic"
	// TimingMismatch: the requests of one handler persistently take another time than its rules allow.
	TimingMismatch = "timing"
	// UnmodeledMessages: the host sends a message that no rule sends.
	UnmodeledMessages = "unmodeled_messages"
	// LocalMulticast: a captured datagram between two components of one host differs from the inferred steps.
	LocalMulticast = "local_multicast"
)

// Mismatch is a sign that the model lacks a part of what a host did for a trace. It caps the trace's confidence.
type Mismatch struct {
	Reason    string `json:"reason"`
	Host      string `json:"host"`
	Component string `json:"component,omitempty"`
	Peer      string `json:"peer,omitempty"` // of UndescribedTraffic: a component, or a class if no packet shows which
	Rule      string `json:"rule,omitempty"` // of TimingMismatch: that of the message after which the time differs
	Detail    string `json:"detail"`
}

// UnexplainedDelay is the time by which the wait before a captured Step exceeded every plausible delay. Any of Components can
// have spent it.
type UnexplainedDelay struct {
	Step       string   `json:"step"`
	Host       string   `json:"host"`
	DurationNS int64    `json:"duration_ns"`
	Components []string `json:"components"`
}
