package trace

// The values of Blocked.Reason.
const (
	// Unacknowledged: the sender retransmitted without an acknowledgement.
	Unacknowledged = "unacknowledged"
	// ZeroWindow: the receiver advertised no window, so its process did not read.
	ZeroWindow = "zero_window"
	// PendingHandshake: nothing answered the sender's SYN.
	PendingHandshake = "pending_handshake"
)

// Blocked is an interval in which a resource made no progress for any request.
type Blocked struct {
	Reason    string `json:"reason"`
	Host      string `json:"host"`                // the faulty one
	Component string `json:"component,omitempty"` // set if the evidence concerns one component of Host
	Start     Time   `json:"start"`
	End       Time   `json:"end,omitzero"` // absent while it lasts
}
