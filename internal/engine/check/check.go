// Package check verifies a finished answer: that it is well formed, reports wire loss as gaps, labels
// every step, holds no inferred step that contradicts an observed one, and sends before it receives.
// It shares no code with reconstruction, and reads only the answer and the deployment.
package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// minChunkLength is the least number of traces that is worth a goroutine.
const minChunkLength = 16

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
	componentHosts map[string][]string // the primary host, then the standby hosts
	capturedHosts  map[string]bool
	hashSeed       maphash.Seed
}

// NewChecker returns a Checker for site.
func NewChecker(site *deployment.Deployment) *Checker {
	checker := &Checker{
		componentHosts: make(map[string][]string, len(site.Components)),
		capturedHosts:  make(map[string]bool, len(site.Hosts)),
		hashSeed:       maphash.MakeSeed(),
	}
	for _, component := range site.Components {
		checker.componentHosts[component.Name] = append([]string{component.Host}, component.StandbyHosts...)
	}
	for _, host := range site.Hosts {
		checker.capturedHosts[host.Name] = host.IsCaptured()
	}
	return checker
}

// RestrictToTap returns a Checker for a site in which only host is captured.
func (c *Checker) RestrictToTap(host string) *Checker {
	restricted := *c
	restricted.capturedHosts = map[string]bool{host: true}
	return &restricted
}

// CheckAnswer returns the first *Violation of answer, or nil.
func (c *Checker) CheckAnswer(answer *trace.Answer) error {
	if violation := checkStatus(answer); violation != nil {
		return violation
	}
	// Each goroutine checks a contiguous chunk of traces, so the first violation is deterministic.
	chunks := slices.Collect(slices.Chunk(answer.Traces, max(minChunkLength, len(answer.Traces)/runtime.GOMAXPROCS(0)+1)))
	violations, hashes := make([]*Violation, len(chunks)), make([][]uint64, len(chunks))
	var group panics.WaitGroup
	for index, chunk := range chunks {
		group.Go(func() {
			checker := traceChecker{Checker: c, complete: answer.Status == trace.Complete, nodes: map[string]int{}}
			hashes[index], violations[index] = checker.checkTraces(chunk)
		})
	}
	group.Wait()
	if violation := cmp.Or(violations...); violation != nil {
		return violation
	}
	if violation := cmp.Or(checkUniqueIDs(answer.Traces), checkUniqueMessages(answer.Traces, slices.Concat(hashes...))); violation != nil {
		return violation
	}
	if answer.Status == trace.Partial {
		if violation := c.checkJoinedEnds(answer); violation != nil {
			return violation
		}
	}
	return nil
}

// checkTraces checks each trace by itself, and returns the hashes of their sightings.
func (c *traceChecker) checkTraces(traces []trace.Trace) (hashes []uint64, violation *Violation) {
	for index := range traces {
		if violation := c.checkTrace(&traces[index]); violation != nil {
			violation.TraceID = traces[index].ID
			return nil, violation
		}
		for _, current := range listSightings(&traces[index]) {
			hashes = append(hashes, maphash.Comparable(c.hashSeed, current))
		}
	}
	return hashes, nil
}

func checkUniqueIDs(traces []trace.Trace) *Violation {
	seen := make(map[string]bool, len(traces))
	for index := range traces {
		id := traces[index].ID
		if id == "" || seen[id] {
			return newViolation(Malformed, "trace id %q is empty or duplicate", id)
		}
		seen[id] = true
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
