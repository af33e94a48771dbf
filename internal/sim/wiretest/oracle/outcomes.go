package oracle

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// listStatedOutcomes returns the sorted outcomes that step allows.
func listStatedOutcomes(step *trace.Step) []string {
	outcomes := []string{cmp.Or(step.Outcome, trace.Answered)}
	for _, candidate := range step.OutcomeCandidates {
		outcomes = append(outcomes, candidate.Outcome)
	}
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

// mayBeDelivered reports whether step is trace.NotDelivered only at a confidence that states the opposite too.
func mayBeDelivered(step *trace.Step) bool {
	return step.DeliveryConfidence != 0 && step.DeliveryConfidence < trace.Confident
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
			c.reply != nil && c.reply.isCarriedBy(index)
		if endsCall && slices.ContainsFunc(packet.ReceiveTimes, execution.Period{Start: deadline - tolerance, End: max(deadline, c.End) + tolerance}.Contains) {
			return c.End > deadline-tolerance
		}
	}
	return false
}

// isHealthyAtCallee reports whether the packets at the callee of c equal those of a call that was answered in time. They
// show neither a delay before its first arrival, nor whether a UDP reply arrived.
func (t *Truth) isHealthyAtCallee(c *call) bool {
	if c.reply == nil || !c.reply.isCoveredBy(func(packet int) bool { return t.Plan.Codec == execution.BinaryUDP || t.isDelivered(packet) }) {
		return false
	}
	replyTime := t.Packets[c.reply.carriers[len(c.reply.carriers)-1].packet].SendTime
	deadline := time.Duration(math.MaxInt64)
	for index, packet := range t.Packets {
		h := t.headers[index]
		if h.flow != (flow{c.request.Source, c.request.Destination}) || !t.isDelivered(index) {
			continue
		}
		if h.tcp != nil && h.tcp.SYN && c.HasDialed || c.request.isCarriedBy(index) {
			deadline = min(deadline, packet.ReceiveTimes[0]+t.Plan.Hops[c.Hop].Timeout)
		} else if h.tcp != nil && (h.tcp.RST || h.tcp.FIN && !t.Plan.Hops[c.Hop].HalfCloses) && packet.SendTime < c.End+raceTolerance+t.MaxLag {
			return false
		}
	}
	return replyTime < deadline
}

// isAbortedByCallee reports whether the callee of c, without a whole reply, closed its connection before the caller did.
func (t *Truth) isAbortedByCallee(c *call) bool {
	if c.request == nil || c.reply != nil && c.reply.isCoveredBy(func(int) bool { return true }) {
		return false
	}
	for index, h := range t.headers {
		if h.flow == (flow{c.request.Destination, c.request.Source}) && h.tcp != nil && (h.tcp.FIN || h.tcp.RST) && c.Contains(t.Packets[index].SendTime) {
			return true
		}
	}
	return false
}

// isClosedAtHalfClose reports whether the callee of c closed right after the caller's FIN, as one that takes it for a cancellation does.
func (t *Truth) isClosedAtHalfClose(c *call) bool {
	const maxReactionTime = 10 * time.Millisecond
	var reaction execution.Period
	for index, packet := range t.Packets {
		switch h := t.headers[index]; {
		case h.tcp == nil || !h.tcp.FIN && !h.tcp.RST:
		case h.source.Port() == c.LocalPort && t.isDelivered(index) && reaction.End == 0:
			reaction = execution.Period{Start: packet.ReceiveTimes[0], End: packet.ReceiveTimes[0] + maxReactionTime}
		case h.destination.Port() == c.LocalPort:
			return c.Result == execution.Disconnected && reaction.Contains(packet.SendTime)
		}
	}
	return false
}

// racesWithDisconnection reports whether m, which may be nil, arrives just before a RaSTA disconnection request. A program reads each
// channel by itself, and so can take the request first.
func (t *Truth) racesWithDisconnection(m *message) bool {
	const typeOffset, disconnectionRequest = 10, 6216
	for index, packet := range t.Packets {
		if m == nil || t.Plan.Codec != execution.RaSTA || t.headers[index].isICMP || packet.To != m.To || !t.isDelivered(index) ||
			binary.LittleEndian.Uint16(t.headers[index].payload[typeOffset:]) != disconnectionRequest {
			continue
		}
		race := execution.Period{Start: packet.ReceiveTimes[0] - raceTolerance, End: packet.ReceiveTimes[0]}
		if m.hasCarrier(func(carrier int) bool { return slices.ContainsFunc(t.Packets[carrier].ReceiveTimes, race.Contains) }) {
			return true
		}
	}
	return false
}

// hasRefusal reports whether a RST to the caller's port of c has a packet index for which matches is true.
func (t *Truth) hasRefusal(c *call, matches func(packet int) bool) bool {
	for index, h := range t.headers {
		if h.tcp != nil && h.tcp.RST && h.destination.Port() == c.LocalPort && matches(index) {
			return true
		}
	}
	return false
}

// isEndUnproved reports whether the lossless captures of c, which timed out, equal those of an answered call with tap loss:
// the network lost its datagram reply, or the sequence numbers of the callee are not known both before and after it.
func (t *Truth) isEndUnproved(c *call) bool {
	if c.Result == execution.ConnectTimeout { // the caller's tap can have missed a refusal that the network has lost
		return t.hasRefusal(c, func(packet int) bool { return !t.isDelivered(packet) })
	}
	if c.Result != execution.TimedOut || c.request == nil || !c.request.isCoveredBy(t.isDelivered) {
		return false
	}
	if c.reply != nil && len(c.reply.carriers) > 0 {
		return !t.Plan.Codec.IsStream() && !c.reply.hasCarrier(t.isDelivered)
	}
	var isPreceded, isFollowed bool
	for index, packet := range t.Packets {
		h := t.headers[index]
		if h.flow == (flow{c.request.Destination, c.request.Source}) || h.flow == (flow{c.request.Source, c.request.Destination}) && h.tcp != nil {
			isPreceded, isFollowed = isPreceded || h.tcp != nil || packet.SendTime < c.Start, isFollowed || packet.SendTime >= c.End-raceTolerance
		}
	}
	return !isPreceded || !isFollowed
}

// listTrueOutcomes returns the outcomes that describe what the caller of c logged.
func (r *Review) listTrueOutcomes(c *call) (outcomes []string) {
	switch c.Result {
	case execution.Answered:
		outcomes = []string{trace.Answered}
	case execution.TimedOut:
		outcomes = []string{trace.Timeout, trace.Unanswered}
		if c.request != nil && r.truth.isRejected(c.request) {
			outcomes = append(outcomes, trace.HostUnreachable)
		}
		if r.truth.racesWithDisconnection(c.reply) {
			outcomes = append(outcomes, trace.Answered)
		}
		if r.truth.isAbortedByCallee(c) { // the network lost or delayed the close
			outcomes = append(outcomes, trace.Aborted)
		}
		if !r.captures.HasTap(r.truth.Plan.Hops[c.Hop].Caller) && r.truth.isHealthyAtCallee(c) {
			outcomes = append(outcomes, trace.Answered)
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
	if r.truth.endsNearDeadline(c, raceTolerance) { // either the deadline or the packet that races with it
		switch {
		case c.request == nil:
			outcomes = append(outcomes, trace.ConnectionRefused, trace.ConnectionTimeout)
		case c.reply != nil && c.reply.isCoveredBy(r.truth.isDelivered):
			outcomes = append(outcomes, trace.Timeout, trace.Answered)
		default:
			outcomes = append(outcomes, trace.Timeout, trace.Aborted)
		}
	}
	return outcomes
}

// restsOnAbsence reports whether the outcomes in stated follow from packets of c that are absent. That excludes a call whose
// reply its caller's tap holds.
func (r *Review) restsOnAbsence(c *call, stated []string) bool {
	return (c.reply == nil || !r.isHeldByReceiver(c.reply)) && slices.ContainsFunc(stated, func(outcome string) bool {
		return slices.Contains([]string{trace.Unanswered, trace.Timeout, trace.Aborted, trace.ConnectionTimeout}, outcome)
	})
}

func (r *Review) isHeldByReceiver(m *message) bool {
	return m.isCoveredBy(func(packet int) bool { return len(r.captures.Held[packet][variant.AtReceiver].Times) > 0 })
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
	restsOnAbsence := r.restsOnAbsence(step.call, stated)
	if restsOnAbsence && r.namesMissingRange(step.call) {
		return
	}
	if restsOnAbsence && mayBeDelivered(step.Step) && step.call.reply != nil && !step.call.reply.hasCarrier(r.isCaptured) {
		return // the outcome rests on the delivery, which is stated as uncertain
	}
	if !slices.ContainsFunc(r.listTrueOutcomes(step.call), func(outcome string) bool { return slices.Contains(stated, outcome) }) {
		r.AddViolation(fmt.Sprintf("outcome: %s call is stated as %s (%s)", step.call.Result, strings.Join(stated, " or "), r.describeReply(step.call)), "%v", step)
	}
}

// describeReply says which taps hold the reply of c.
func (r *Review) describeReply(c *call) string {
	switch m := c.reply; {
	case m == nil || len(m.carriers) == 0:
		return "no reply was sent"
	case r.isHeldByReceiver(m):
		return "the caller's tap has the reply"
	case m.isCoveredBy(r.isCaptured):
		return "only the callee's tap has the reply"
	case m.hasCarrier(r.isCaptured):
		return "the taps have a part of the reply"
	}
	return "no tap has the reply"
}

// checkAmbiguity requires one outcome if both ends have lossless taps, unless the call lasted about as long as its
// timeout, whose start no packet shows exactly, or tap loss or a cancellation could give the same captures.
func (r *Review) checkAmbiguity(step *matchedStep, stated []string) {
	hop := r.truth.Plan.Hops[step.call.Hop]
	if r.isLossless() && r.captures.HasTap(hop.Caller) && !r.truth.endsNearDeadline(step.call, hop.Timeout/10) &&
		!r.truth.isEndUnproved(step.call) && !r.truth.isClosedAtHalfClose(step.call) {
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
