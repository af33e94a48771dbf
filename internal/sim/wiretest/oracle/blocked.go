package oracle

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/variant"
)

// checkUnsentMessage requires that the sender of a trace.NotSent gap has logged such a message, and that no packet holds it.
func (r *Review) checkUnsentMessage(gap *trace.Gap) {
	r.checkBlocked(gap.Blocked)
	key, hasKey := gap.Fields["key"]
	isStatedCall := func(entry execution.Call) bool {
		request := r.truth.calls[entry.Exchange].request
		return r.truth.Plan.Hops[entry.Hop].Caller.Component() == gap.From && (!hasKey || fmt.Sprint(key) == fmt.Sprint(execution.FirstKey+entry.Request)) &&
			(request == nil || len(request.carriers) == 0)
	}
	if r.isComplete() && gap.Confidence >= trace.Confident && !slices.ContainsFunc(r.truth.Calls, isStatedCall) {
		r.AddViolation("blocked: not_sent gap for a message that was transmitted or never written", "%s %v from %s", gap.Type, gap.Fields, gap.From)
	}
}

// mayAwaitMissedReply reports whether step states both outcomes and a host whose reply every tap, or whose refusal the caller's tap, has missed. The
// captures equal those in which that host has sent no reply, or the network has lost the refusal.
func (r *Review) mayAwaitMissedReply(step *matchedStep) bool {
	blocked := step.Step.Blocked
	if blocked == nil || len(listStatedOutcomes(step.Step)) == 1 {
		return false
	}
	isMissedRefusal := func(packet int) bool {
		return r.truth.Packets[packet].From.String() == blocked.Host && len(r.captures.Held[packet][variant.AtReceiver].Times) == 0
	}
	return blocked.Reason == trace.PendingHandshake && step.call.Result == execution.ConnectRefused && !r.isLossless() &&
		r.truth.hasRefusal(step.call, isMissedRefusal) ||
		blocked.Reason == trace.Unresponsive && slices.ContainsFunc(r.truth.messages, func(m *message) bool {
			return m.Kind == execution.KindReply && m.Request == step.call.Request && m.From.String() == blocked.Host && !m.hasCarrier(r.isCaptured)
		})
}

// checkBlocked requires that the execution has the fault that blocked states, which may be nil.
func (r *Review) checkBlocked(blocked *trace.Blocked) {
	if blocked == nil || !r.isComplete() {
		return
	}
	host, hasFault := execution.FindHost(blocked.Host), false
	for index, packet := range r.truth.Packets {
		tcp, isLost := r.truth.headers[index].tcp, !r.truth.isDelivered(index) && (packet.From == host || packet.To == host)
		switch blocked.Reason {
		case trace.ZeroWindow:
			hasFault = hasFault || tcp != nil && !tcp.RST && tcp.Window == 0 && packet.From == host
		case trace.PendingHandshake:
			hasFault = hasFault || isLost && (tcp == nil || tcp.SYN || tcp.RST)
		case trace.Unacknowledged, trace.Disconnected:
			hasFault = hasFault || isLost
		}
	}
	if blocked.Reason == trace.Unresponsive || blocked.Reason == trace.Stalled {
		hasFault = slices.ContainsFunc(r.truth.Calls, func(entry execution.Call) bool {
			outer := r.truth.calls[execution.Exchange{Request: entry.Request}]
			return r.truth.Plan.Hops[entry.Hop].Callee == host && entry.Result != execution.Sent && (entry.Result != execution.Answered || entry.End > outer.End)
		})
	}
	if !hasFault {
		r.AddViolation("blocked: "+blocked.Reason+" host without that fault", "%+v", *blocked)
	}
}
