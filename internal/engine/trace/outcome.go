package trace

// Answered is the OutcomeCandidate.Outcome of a call whose caller took its reply. As Step.Outcome, it is omitted.
const Answered = "answered"

// OutcomeCandidate is one of several ways in which a call can have ended, given the captures.
type OutcomeCandidate struct {
	Outcome    string  `json:"outcome"`
	Confidence float64 `json:"confidence"`
}
