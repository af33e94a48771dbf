package trace

// The values of Blocked.Reason.
const (
	// Unacknowledged: the sender retransmitted without an acknowledgement.
	Unacknowledged = "unacknowledged"
	// ZeroWindow: the receiver advertised no window, so its process did not read.
	ZeroWindow = "zero_window"
	// PendingHandshake: nothing answered the sender's SYN.
	PendingHandshake = "pending_handshake"
	// Refusing: the receiver refused a connection, so the sender failed its calls until another one succeeded.
	Refusing = "refusing"
	// Disconnected: the sender's own host lost most of its peers.
	Disconnected = "disconnected"
	// Unresponsive: the callee of a nested call did not reply while the failed call waited for it.
	Unresponsive = "unresponsive"
	// Stalled: a component has delayed many requests far beyond its profile, this one from Start to End.
	Stalled = "stalled"
)

// Blocked is an interval in which a resource made no progress for any request.
type Blocked struct {
	Reason    string `json:"reason"`
	Host      string `json:"host"`                // the faulty one
	Component string `json:"component,omitempty"` // set if the evidence concerns one component of Host
	Start     Time   `json:"start"`
	End       Time   `json:"end,omitzero"` // absent while it lasts
}

// NewGapReference returns the reference to the message of gap, which has no step, from within its own trace.
func NewGapReference(gap *Gap) Reference {
	if gap.Reason != NotSent {
		return Reference{Step: gap.ID, Label: Lost, From: gap.From, To: gap.To}
	}
	return Reference{
		Step: gap.ID, Label: NotSent, Rule: gap.Rule, Type: gap.Type, From: gap.From, To: gap.To, FromHost: gap.Host, ToHost: gap.ToHost,
		Fields: gap.Fields, ValueNames: gap.ValueNames, Outcome: gap.Outcome,
	}
}
