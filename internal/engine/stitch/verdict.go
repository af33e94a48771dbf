package stitch

import (
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/wire"
)

// assignVerdicts decides each call. It needs the corrected times. It removes the assumed reply of a call on the wire that timed out.
func (t *tree) assignVerdicts() {
	var assumed []*node
	for _, n := range t.nodes {
		if n.primary.Kind != wire.KindCall {
			continue
		}
		call := verdict.Call{Caller: n.sender.getCallView(n), IsReplyAcknowledged: n.reply != nil && n.reply.isWhollyAcknowledged()}
		if n.isHidden() {
			call.HasHiddenReply = n.reply != nil
		} else {
			call.Callee = n.receiver.getCallView(n)
		}
		if n.abort != nil {
			call.ResumeDelay = n.findResumeTime() - n.abort.times.Send
		}
		n.verdict = t.DecideCall(call)
		if !n.isHidden() && n.verdict.Outcome == trace.Timeout && n.reply != nil && !n.reply.hasEffect && isReplyAssumed(call.Caller) && isReplyAssumed(call.Callee) {
			assumed, n.reply = append(assumed, n.reply), nil
		}
	}
	t.nodes = slices.DeleteFunc(t.nodes, func(n *node) bool { return slices.Contains(assumed, n) })
}

// isReplyAssumed reports whether view has no reply, or one that only a loss of other packets suggests.
func isReplyAssumed(view verdict.View) bool {
	return view.Reply == nil || view.LacksHole
}

// getCallView returns the view of call that e, which may be nil, has. It omits a reply that the trace gives to another call.
func (e *end) getCallView(call *node) verdict.View {
	switch {
	case e == nil:
		return verdict.View{}
	case e.counterpart == nil || !call.reply.hasEnd(e.counterpart) && !call.abort.hasEnd(e.counterpart):
		return e.vertex.match.newView(e.index, nil)
	}
	return e.vertex.match.newView(e.index, e.counterpart.Event)
}

func (n *node) hasEnd(e *end) bool { return n != nil && (n.sender == e || n.receiver == e) }

// findResumeTime returns when the run that sent the call n next sends a packet, or noTime.
func (n *node) findResumeTime() int64 {
	resumeTime := int64(noTime)
	for index := 0; n.sender != nil && index < len(n.sender.vertex.ends); index++ {
		if other := &n.sender.vertex.ends[index]; other.Event != nil && other.Event.Outbound && other.node != nil && other.node.times.Send > n.times.Send {
			resumeTime = min(resumeTime, other.node.times.Send)
		}
	}
	return resumeTime
}

// isWhollyAcknowledged reports whether the receiver of n, whose tap lacks it, has acknowledged its last byte.
func (n *node) isWhollyAcknowledged() bool {
	return n.sender != nil && n.sender.acknowledgedSize > 0 && n.sender.acknowledgedSize >= int(n.sender.Event.Size)
}

// decideDelivery says whether the observed message n reached its receiver.
func (t *tree) decideDelivery(n *node) verdict.Delivery {
	call := n
	if n.parent != nil && n.parent.reply == n {
		call = n.parent
	}
	_, isCaptured := findCaptureTime(n.receiver, n.sender)
	isAcknowledged := n.isWhollyAcknowledged() || n.sender != nil && n.sender.acknowledgedSize > 0 && call.verdict.Outcome == ""
	isTapIntact := n.sender != nil && (len(n.sender.missing) == 0 && !n.sender.peerHasLoss || n.sender.getCallView(n).IsUndelivered)
	isUnseen := t.hasTap(n.to.host) && !isCaptured && !isAcknowledged
	// A loss burst of the tap makes the arrival of a datagram probable, unless that is a call which may then have failed.
	mayBeLost := call == n && (n.verdict.Outcome != "" || len(n.verdict.Candidates) > 0) && n.primary.Event.ID.Flow.Transport == wire.UDP
	// A callee that never got a call closes its connection too.
	isOnlyAborted := n.receiver == nil && n.reply == nil && n.abort != nil
	// One frame of a shared tap stands for both ends, and shows only that the message entered the switch.
	isPathBlocked := n.sender != nil && n.sender.Block != nil && n.sender.Block.IsOfPath() || n.verdict.Outcome == trace.ConnectionTimeout
	hasOneWitness := t.deployment.ShareTap(n.from.host, n.to.host) && n.sender.isCaptured() && n.receiver.isCaptured() &&
		n.sender.Event.Time == n.receiver.Event.Time && call.verdict.Outcome != "" && (isPathBlocked || n.primary.Event.ID.Flow.Transport == wire.UDP)
	if hasOneWitness && !n.hasObservedEffect {
		return verdict.DecideDelivery(verdict.Transit{})
	}
	return verdict.DecideDelivery(verdict.Transit{
		IsRejected:     n.primary.Event.IsDiscarded && n.primary.Event.ID.Flow.Transport == wire.RedundantUDP && !n.hasEffect,
		IsConfirmed:    !isUnseen || n.hasObservedEffect && !isOnlyAborted || n.receiver != nil && !n.receiver.Event.DeliveryUnknown && !mayBeLost,
		IsReplyIgnored: call != n && t.isIgnoredReply(n),
		MayBeIntercepted: isUnseen && isTapIntact && isOnlyAborted && !isPathBlocked &&
			n.abort.getConnectionError() != wire.ConnectionUnreachable && !n.abort.sender.isCaptured(),
		IsAbsent:      isTapIntact && !n.hasEffect && (n.receiver == nil || n.receiver.Event.Kind == wire.KindCall),
		HasFailedCall: call.verdict.Outcome != "",
		IsDatagram:    n.primary.Event.ID.Flow.Transport != wire.TCP && n.abort == nil, // an ICMP error proves the loss
	})
}

// isIgnoredReply returns verdict.Transit.IsReplyIgnored for a reply.
func (t *tree) isIgnoredReply(n *node) bool {
	if n.receiver == nil || n.hasEffect || n.receiver.Event.Origin != wire.Recovered || n.receiver.Event.ID.Flow.Transport == wire.TCP {
		return false
	}
	deadline := t.findDeadline(n.parent)
	return n.parent.verdict.Outcome == trace.Timeout && deadline != noTime && n.times.Receive < deadline
}
