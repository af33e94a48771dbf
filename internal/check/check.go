// Package check verifies a finished answer: that it is well formed, reports wire loss as gaps, labels
// every step, holds no inferred step that contradicts an observed one, and sends before it receives.
// It shares no code with reconstruction, and reads only the answer and the deployment.
package check

import (
	"fmt"
	"hash/maphash"
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/trace"
)

// Kind classifies a violation.
type Kind string

// The kinds of violation.
const (
	Malformed            Kind = "malformed_answer"
	LossNotReported      Kind = "loss_not_reported"
	CrossHostInferred    Kind = "cross_host_inferred"
	ObservedNotCaptured  Kind = "observed_not_captured"
	MissingRule          Kind = "missing_rule"
	Contradiction        Kind = "inferred_contradicts_observed"
	SendNotBeforeReceive Kind = "send_not_before_receive"
	ChildBeforeParent    Kind = "child_before_parent"
	DuplicateMessage     Kind = "message_in_two_traces"
)

// Violation is the error that every check returns.
type Violation struct {
	Kind    Kind
	TraceID string // empty if the violation concerns the whole answer
	NodeID  string // a step or gap id; empty if the violation concerns the whole trace
	Detail  string
}

func (v *Violation) Error() string {
	location := "answer"
	if v.TraceID != "" {
		location = "trace " + v.TraceID
	}
	if v.NodeID != "" {
		location += ", node " + v.NodeID
	}
	return fmt.Sprintf("%s fails check %s: %s", location, v.Kind, v.Detail)
}

func newViolation(kind Kind, format string, args ...any) *Violation {
	return &Violation{Kind: kind, Detail: fmt.Sprintf(format, args...)}
}

// Checker checks the answers of one deployment. It is safe for concurrent use.
type Checker struct {
	componentHosts map[string]string
	capturedHosts  map[string]bool
}

// NewChecker returns a Checker for site.
func NewChecker(site *deployment.Deployment) *Checker {
	checker := &Checker{
		componentHosts: make(map[string]string, len(site.Components)),
		capturedHosts:  make(map[string]bool, len(site.Hosts)),
	}
	for _, component := range site.Components {
		checker.componentHosts[component.Name] = component.Host
	}
	for _, host := range site.Hosts {
		checker.capturedHosts[host.Name] = host.IsCaptured()
	}
	return checker
}

// Answer returns the first *Violation of answer, or nil.
func Answer(answer *trace.Answer, site *deployment.Deployment) error {
	return NewChecker(site).CheckAnswer(answer)
}

// CheckAnswer returns the first *Violation of answer, or nil.
func (c *Checker) CheckAnswer(answer *trace.Answer) error {
	if violation := checkStatus(answer); violation != nil {
		return violation
	}
	traceIDs := make(map[string]bool, len(answer.Traces))
	checker := traceChecker{Checker: c, complete: answer.Status == trace.Complete, nodes: map[string]int{}}
	for index := range answer.Traces {
		current := &answer.Traces[index]
		if current.ID == "" || traceIDs[current.ID] {
			return newViolation(Malformed, "trace id %q is empty or duplicate", current.ID)
		}
		traceIDs[current.ID] = true
		if violation := checker.checkTrace(current); violation != nil {
			violation.TraceID = current.ID
			return violation
		}
	}
	if violation := checkUniqueMessages(answer); violation != nil {
		return violation
	}
	return nil
}

func checkStatus(answer *trace.Answer) *Violation {
	switch answer.Status {
	case trace.Complete, trace.Partial:
		if (answer.Status == trace.Partial) != (len(answer.Missing) > 0) {
			return newViolation(Malformed, "status is %s with %d missing ranges", answer.Status, len(answer.Missing))
		}
	case trace.Refused:
		if answer.Reason == "" || len(answer.Traces) > 0 {
			return newViolation(Malformed, "status is refused with reason %q and %d traces", answer.Reason, len(answer.Traces))
		}
	default:
		return newViolation(Malformed, "unknown status %q", answer.Status)
	}
	for _, missing := range answer.Missing {
		if missing.Host == "" || missing.Reason == "" || missing.End <= missing.Start {
			return newViolation(Malformed, "missing range %+v needs a host, a reason and start < end", missing)
		}
	}
	return nil
}

// sighting is one tap's record of one message. Sequence numbers wrap, so Wire alone is not unique.
type sighting struct {
	wire            trace.Wire
	host, direction string
	captureTime     trace.Time
}

// visitSightings calls visit for each evidence entry of answer, until visit returns a violation.
func visitSightings(answer *trace.Answer, visit func(sighting) *Violation) *Violation {
	for traceIndex := range answer.Traces {
		current := &answer.Traces[traceIndex]
		for stepIndex := range current.Steps {
			step := &current.Steps[stepIndex]
			for _, evidence := range step.Evidence {
				if violation := visit(sighting{*step.Wire, evidence.Host, evidence.Direction, evidence.CaptureTime}); violation != nil {
					violation.TraceID, violation.NodeID = current.ID, step.ID
					return violation
				}
			}
		}
	}
	return nil
}

// checkUniqueMessages compares hashes first, and whole sightings only if two hashes are equal.
func checkUniqueMessages(answer *trace.Answer) *Violation {
	seed := maphash.MakeSeed()
	var hashes []uint64
	visitSightings(answer, func(current sighting) *Violation {
		hashes = append(hashes, maphash.Comparable(seed, current))
		return nil
	})
	slices.Sort(hashes)
	if len(slices.Compact(hashes)) == len(hashes) {
		return nil
	}
	seen := make(map[sighting]bool, len(hashes))
	return visitSightings(answer, func(current sighting) *Violation {
		if seen[current] {
			return newViolation(DuplicateMessage, "message %+v, captured by %s at %s, occurs twice",
				current.wire, current.host, current.captureTime)
		}
		seen[current] = true
		return nil
	})
}
