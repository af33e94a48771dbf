package trace

// The reasons of a Mismatch.
const (
	// UndescribedTraffic: a component exchanged data with another, and no protocol describes it.
	UndescribedTraffic = "undescribed_traffic"
	// TimingMismatch: the requests of one handler persistently take another time than its rules allow.
	TimingMismatch = "timing"
	// UnmodeledMessages: the host sends messages that no rule explains.
	UnmodeledMessages = "unmodeled_messages"
)

// Mismatch is a sign that the model lacks a part of what a host did for a trace. It caps the trace's confidence.
type Mismatch struct {
	Reason    string `json:"reason"`
	Host      string `json:"host"`
	Component string `json:"component,omitempty"`
	Peer      string `json:"peer,omitempty"` // of UndescribedTraffic: a component, or a class if no packet shows which
	Detail    string `json:"detail"`
}
