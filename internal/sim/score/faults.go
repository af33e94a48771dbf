package score

import (
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// findCauseGap returns the gap that s names as its cause, or nil.
func (s answeredStep) findCauseGap() *trace.Gap {
	if index := slices.IndexFunc(s.trace.Gaps, func(gap trace.Gap) bool { return gap.ID == s.Cause }); index >= 0 {
		return &s.trace.Gaps[index]
	}
	return nil
}

// findNamedHost returns the host that the cause of s blames, or "".
func (s answeredStep) findNamedHost() (host string) {
	if s.Step == nil || s.Cause == "" {
		return ""
	}
	var blocked *trace.Blocked
	if gap := s.findCauseGap(); gap != nil {
		blocked, host = gap.Blocked, gap.ToHost
	} else if cause := s.trace.Steps[s.trace.indexes[s.Cause]]; cause.Kind == "call" {
		blocked, host = cause.Blocked, cause.ToHost
	} else {
		host = cause.FromHost
	}
	if blocked != nil {
		return blocked.Host
	}
	return host
}

// countFaultyHost scores the host that step names, if a fault caused the failure. Of overlapping faults, any one is right.
func (c *comparison) countFaultyHost(failure trueStep, step answeredStep) {
	cause := failure.trace.getStep(*failure.Cause)
	var hosts []string
	for _, index := range cause.Faults {
		hosts = append(hosts, c.oracle.faults[index].Hosts...)
	}
	if len(hosts) == 0 {
		return
	}
	named := step.findNamedHost()
	c.Report.countTrial(FaultyHost, slices.Contains(hosts, named))
	if !slices.Contains(hosts, named) && c.WrongCauses != nil {
		fmt.Fprintf(c.WrongCauses, "wrong-host %q, expected %v, true origin %s %s: query %d of %s, true trace %d\n",
			named, hosts, cause.Type, c.describeOutcome(cause), c.query.Index, c.query.File, failure.trace.ID)
	}
}

// describeFaults says for each fault behind call what it is, and where it lies.
func (o *Oracle) describeFaults(call trueStep) (descriptions []string) {
	for _, index := range call.Faults {
		fault, position := o.faults[index], "below"
		if slices.Contains(fault.Components, call.To) {
			position = "at callee"
		} else if slices.Contains(fault.Components, call.From) {
			position = "at caller"
		}
		descriptions = append(descriptions, fmt.Sprintf("%s %s", fault.Kind, position))
	}
	return slices.Compact(descriptions)
}

// agreesOnSending reports whether the stated cause of s, which has the path of cause, is a not_sent gap only if that call
// never left its host, and a gap of capture loss only if it did or its connection failed.
func (s answeredStep) agreesOnSending(cause trueStep) bool {
	switch gap := s.findCauseGap(); {
	case gap == nil:
		return true
	case gap.Reason == trace.NotSent:
		return cause.NotSent && gap.Type == cause.Type
	default:
		return !cause.NotSent || cause.Aborted
	}
}

// captureEndTolerance covers the skew of a host's clock, and the time between its last packet and the end of its capture.
const captureEndTolerance = int64(50 * time.Millisecond)

// lacksOnlyDeadHosts reports whether the answer is complete, or each of its missing ranges overlaps a loss of power of its host.
// While a host stays dead, the time after the captures may be missing too, since a call to it can still be transmitted then.
func (c *comparison) lacksOnlyDeadHosts() bool {
	for _, missing := range c.answer.Missing {
		if !slices.ContainsFunc(c.oracle.faults, func(fault truth.Fault) bool {
			isDead := slices.Contains(fault.Hosts, missing.Host) &&
				int64(missing.End) > fault.Start && (fault.End == nil || int64(missing.Start) < *fault.End)
			isUndecided := fault.End == nil && int64(missing.Start) > c.oracle.captureEnd-captureEndTolerance
			return fault.Kind == truth.HostUnreachable && (isDead || isUndecided)
		}) {
			return false
		}
	}
	return c.answer.Status != trace.Refused
}
