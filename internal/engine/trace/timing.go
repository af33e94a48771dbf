package trace

// The kinds of a TimePart.
const (
	// Processing: a component worked, or its request was in its queue.
	Processing = "processing"
	// Network: a message was between two taps.
	Network = "network"
	// BlockedFlow: a message was written, and its flow could not transmit it.
	BlockedFlow = "blocked"
	// Waiting: a caller waited for a call that failed without a reply.
	Waiting = "waiting"
)

// Timing says where the time of a trace went, and which usual steps it lacks.
type Timing struct {
	// DurationNS runs from the receipt of the root to its reply, or else to the last step.
	DurationNS int64        `json:"duration_ns"`
	Parts      []TimePart   `json:"parts,omitempty"` // the longest of the critical path, longest first
	Absent     []AbsentStep `json:"absent,omitempty"`
}

// TimePart is an interval of the critical path that the captures cannot divide further.
type TimePart struct {
	Kind string `json:"kind"`
	// Step is the message that was in transit or awaited, or whose send ended the processing.
	Step       string `json:"step"`
	DurationNS int64  `json:"duration_ns"`
	// UsualNS, for Processing, is the sum of the profile's medians. It is 0 if the profile lacks one.
	UsualNS int64 `json:"usual_ns,omitempty"`
	// Components lists all that can have used the time. With several Hosts, the network can have too.
	Components []string `json:"components,omitempty"`
	Hosts      []string `json:"hosts"`
}

// AbsentStep is a call or an event that nearly every profiled activation of a rule sends, and that the one which Parent started did not.
type AbsentStep struct {
	Parent string `json:"parent"`
	Rule   string `json:"rule"`
	Type   string `json:"type"`
}
