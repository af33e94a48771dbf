// Package oracle checks answers against the logs of an execution. It reads only the external form of an answer.
package oracle

import (
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// Violation is a property that does not hold.
type Violation struct {
	Class  string // the property and the kind of error, without values of the execution
	Detail string
}

// Review is an answer whose steps are matched with the truth.
type Review struct {
	Violations []Violation
	// VerdictCount counts the calls in the answer, and AmbiguousCount those of them with several possible outcomes.
	VerdictCount, AmbiguousCount int

	truth    *Truth
	captures *variant.Captures
	answer   *trace.Answer
	steps    []*matchedStep
	// isRecoverable says that the timeline is intact, and that one tap holds each packet that the other has missed.
	isRecoverable bool
}

// matchedStep is an observed step, and the message or connection attempt that it shows.
type matchedStep struct {
	*trace.Node
	call    *call
	message *message // nil for a connection attempt
}

func (s *matchedStep) String() string {
	if s.message == nil {
		return fmt.Sprintf("connection attempt %d from port %d", execution.FirstKey+s.call.Request, s.call.LocalPort)
	}
	return s.message.String()
}

// ReviewAnswer checks the answer to a query for all the messages in captures.
func (t *Truth) ReviewAnswer(captures *variant.Captures, answer *trace.Answer) *Review {
	r := t.reviewSteps(captures, answer)
	r.checkPresence()
	return r
}

// reviewSteps checks the status of answer, and the steps that it has.
func (t *Truth) reviewSteps(captures *variant.Captures, answer *trace.Answer) *Review {
	r := &Review{truth: t, captures: captures, answer: answer, isRecoverable: captures.IsTimelineIntact()}
	for packet, held := range captures.Held {
		r.isRecoverable = r.isRecoverable && (r.isCaptured(packet) || !held[variant.AtSender].IsMissed && !held[variant.AtReceiver].IsMissed)
	}
	r.matchSteps()
	r.checkStatus()
	for _, step := range r.steps {
		if step.message != nil {
			r.checkContent(step)
			r.checkDelivery(step)
			r.checkEvidence(step)
		}
		r.checkParent(step)
		if !r.mayAwaitMissedReply(step) {
			r.checkBlocked(step.Step.Blocked)
		}
		if step.Step.Kind == trace.KindCall {
			r.checkOutcome(step)
		}
	}
	return r
}

// AddViolation appends to r.Violations.
func (r *Review) AddViolation(class, detailFormat string, arguments ...any) {
	r.Violations = append(r.Violations, Violation{class, fmt.Sprintf(detailFormat, arguments...)})
}

func (r *Review) isComplete() bool { return r.answer.Status == trace.Complete }

// namesMissingRange reports whether the answer says that it lacks a capture of the caller or the callee during c.
func (r *Review) namesMissingRange(c *call) bool {
	hop := r.truth.Plan.Hops[c.Hop]
	return slices.ContainsFunc(r.answer.Missing, func(missing trace.Missing) bool {
		host := execution.FindHost(missing.Host)
		return (host == hop.Caller || host == hop.Callee) &&
			int64(missing.Start) <= r.captures.GetRawTime(host, c.End) && r.captures.GetRawTime(host, c.Start) < int64(missing.End)
	})
}

func (r *Review) isCaptured(packet int) bool {
	held := r.captures.Held[packet]
	return len(held[variant.AtSender].Times)+len(held[variant.AtReceiver].Times) > 0
}

// findStep returns the step of m, or nil. m may be nil.
func (r *Review) findStep(m *message) *matchedStep {
	if index := slices.IndexFunc(r.steps, func(step *matchedStep) bool { return step.message == m }); m != nil && index >= 0 {
		return r.steps[index]
	}
	return nil
}

func (r *Review) checkStatus() {
	if r.answer.Status == trace.Refused {
		r.AddViolation("status: refused", "%s", r.answer.Reason)
	}
	r.checkMissing("status", r.answer.Missing)
}

// checkMissing requires that nothing is missing if the taps hold every packet, unless they cannot show that.
func (r *Review) checkMissing(property string, ranges []trace.Missing) {
	for _, missing := range ranges {
		if r.isRecoverable && !r.isUnverifiable(missing) {
			r.AddViolation(property+": partial for "+missing.Reason+" although the taps hold every packet", "%+v", missing)
			return
		}
	}
}

// isUnverifiable reports whether tap loss leaves the host of missing without a packet in common with a peer, as any skew
// would, or whether its tap was out for a whole tile, in which it can have missed traffic with any other host. The range of
// missing must lie within a tile of that outage, or within the largest skew of the lost packets.
func (r *Review) isUnverifiable(missing trace.Missing) bool {
	host := execution.FindHost(missing.Host)
	isNear := func(period execution.Period, margin int64) bool {
		return r.captures.GetRawTime(host, period.Start)-margin <= int64(missing.Start) && int64(missing.End) <= r.captures.GetRawTime(host, period.End)+margin
	}
	if timeline.Reason(missing.Reason) == timeline.NotUnderstood {
		burst := r.captures.Taps[host].Burst
		return int64(burst.End-burst.Start) >= timeline.TileLength && isNear(burst, timeline.TileLength)
	}
	return timeline.Reason(missing.Reason) == timeline.ClockSkew && slices.ContainsFunc(r.truth.Plan.Hops, func(hop execution.Hop) bool {
		var lossTimes []time.Duration
		var hasCommonPacket bool
		for index, held := range r.captures.Held {
			if packet := r.truth.Packets[index]; min(packet.From, packet.To) == hop.Caller && max(packet.From, packet.To) == hop.Callee {
				if held[variant.AtSender].IsMissed || held[variant.AtReceiver].IsMissed {
					lossTimes = append(lossTimes, packet.SendTime)
				}
				hasCommonPacket = hasCommonPacket || len(held[variant.AtSender].Times) > 0 && len(held[variant.AtReceiver].Times) > 0
			}
		}
		return (host == hop.Caller || host == hop.Callee) && len(lossTimes) > 0 && !hasCommonPacket &&
			isNear(execution.Period{Start: slices.Min(lossTimes), End: slices.Max(lossTimes)}, wire.MaxSkew+timeline.TileLength)
	})
}
