package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/execution"
)

// answered is the outcome candidate of a successful call.
const answered = "answered"

// listStatedOutcomes returns the sorted outcomes that step allows.
func listStatedOutcomes(step *trace.Step) []string {
	outcomes := []string{cmp.Or(step.Outcome, answered)}
	for _, candidate := range step.OutcomeCandidates {
		outcomes = append(outcomes, candidate.Outcome)
	}
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

// raceTolerance is the distance from a deadline within which the programs' timers decide a result.
const raceTolerance = 3 * time.Millisecond

// endsNearDeadline reports whether the reply or close that ends c arrives within tolerance of its deadline, besides the
// scheduling lag of the execution.
func (t *Truth) endsNearDeadline(c *call, tolerance time.Duration) bool {
	deadline := c.Start + t.Plan.Hops[c.Hop].Timeout
	tolerance += t.MaxLag
	for index, packet := range t.Packets {
		h := t.headers[index]
		endsCall := h.tcp != nil && (h.tcp.FIN || h.tcp.RST) && h.destination.Port() == c.LocalPort ||
			c.reply != nil && c.reply.hasCarrier(func(carrier int) bool { return carrier == index })
		if endsCall && slices.ContainsFunc(packet.ReceiveTimes, execution.Period{Start: deadline - tolerance, End: max(deadline, c.End) + tolerance}.Contains) {
			return c.End > deadline-tolerance
		}
	}
	return false
}

// listTrueOutcomes returns the outcomes that describe what the caller of c logged.
func (r *Review) listTrueOutcomes(c *call) (outcomes []string) {
	switch c.Result {
	case execution.Answered:
		outcomes = []string{answered}
	case execution.TimedOut:
		outcomes = []string{trace.Timeout, trace.Unanswered}
		if c.request != nil && r.truth.isRejected(c.request) {
			outcomes = append(outcomes, trace.HostUnreachable)
		}
	case execution.Disconnected, execution.Sent: // an event has an outcome only as an attempt whose connection ended
		outcomes = []string{trace.Aborted}
		if !r.isRecoverable { // it is true, but less than the packets would show
			outcomes = append(outcomes, trace.Unanswered)
		}
	case execution.ConnectRefused:
		outcomes = []string{trace.ConnectionRefused}
	case execution.ConnectTimeout:
		outcomes = []string{trace.ConnectionTimeout}
	}
	if r.truth.endsNearDeadline(c, raceTolerance) {
		outcomes = append(outcomes, answered, trace.Timeout, trace.Aborted, trace.ConnectionRefused, trace.ConnectionTimeout)
	}
	return outcomes
}

func (r *Review) checkOutcome(step *matchedStep) {
	stated := listStatedOutcomes(step.Step)
	if r.VerdictCount++; len(stated) > 1 {
		r.AmbiguousCount++
		r.checkAmbiguity(step, stated)
	}
	if !r.isComplete() && step.Step.Outcome == "" && len(stated) == 1 {
		return // a partial answer may leave the outcome open
	}
	if !slices.ContainsFunc(r.listTrueOutcomes(step.call), func(outcome string) bool { return slices.Contains(stated, outcome) }) {
		r.AddViolation(fmt.Sprintf("outcome: %s call is stated as %s", step.call.Result, strings.Join(stated, " or ")), "%v", step)
	}
}

// checkAmbiguity requires one outcome if both ends have lossless taps, unless the call lasted about as long as its
// timeout, whose start no packet shows exactly.
func (r *Review) checkAmbiguity(step *matchedStep, stated []string) {
	hop := r.truth.Plan.Hops[step.call.Hop]
	if r.isLossless() && r.captures.HasTap(hop.Caller) && !r.truth.endsNearDeadline(step.call, hop.Timeout/10) {
		r.AddViolation(fmt.Sprintf("ambiguity: lossless %s call is stated as %s", step.call.Result, strings.Join(stated, " or ")), "%v", step)
	}
}

func (r *Review) isLossless() bool {
	for _, held := range r.captures.Held {
		if held[0].IsMissed || held[1].IsMissed {
			return false
		}
	}
	return r.isRecoverable
}
