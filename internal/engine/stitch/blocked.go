package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

var blockReasons = [wire.BlockReasonCount]string{
	wire.Unacknowledged:   trace.Unacknowledged,
	wire.ZeroWindow:       trace.ZeroWindow,
	wire.PendingHandshake: trace.PendingHandshake,
	wire.Backoff:          trace.Refusing,
}

// isUnsent reports whether n was written to a blocked flow and never transmitted. While the tree is built it has a step, like
// a hidden message. The trace holds it as a gap.
func (n *node) isUnsent() bool { return n.primary.IsUnsent }

// formatBlocked returns the blocked interval of n if that is unsent or a failed call, or else nil.
func (t *tree) formatBlocked(n *node) *trace.Blocked {
	if !n.isUnsent() && n.step.Outcome == "" {
		return nil
	}
	wait := t.findWait(n)
	// The round trip of a handshake before a refusal or an abort is no fault, unless it took most of the timeout.
	if n.abort != nil && n.sender != nil && n.sender.Block != nil && n.sender.Block.Reason == wire.PendingHandshake &&
		wait.End-wait.Start < (t.findDeadline(n)-wait.Start)/2 {
		return nil
	}
	return t.formatFlowBlock(n, wait)
}

// findWait returns the time from the send of call to its timeout, or to its reply or abort if that is earlier.
func (t *tree) findWait(call *node) timeline.Range {
	wait := timeline.Range{Start: call.times.Send, End: t.findDeadline(call)}
	if call.reply != nil && call.reply.primary.Event != nil && call.reply.primary.Event.IsDiscarded && call.verdict.Outcome == trace.Timeout {
		return wait
	}
	if last := cmp.Or(call.reply, call.abort); last != nil && last.receiver != nil && (last.receiver.isCaptured() || call.isCertainlyRefused()) {
		wait.End = min(wait.End, last.times.Receive)
	}
	return wait
}

func (n *node) isCertainlyRefused() bool {
	return n.verdict.Outcome == trace.ConnectionRefused && len(n.verdict.Candidates) == 0
}

// addNestedBlocks gives each call that got no timely reply, although its own flow was not blocked, the interval that delayed that reply.
// t may be nil.
func (t *tree) addNestedBlocks() {
	for index := 0; t != nil && index < len(t.nodes); index++ {
		if step := t.nodes[index].step; step != nil && step.Blocked == nil && (step.Outcome == trace.Timeout || step.Outcome == trace.Unanswered) {
			step.Blocked = t.findNestedBlock(t.nodes[index])
		}
	}
	if t != nil {
		t.searches = slices.DeleteFunc(t.searches, t.hasAwaitedNetwork)
	}
}

// hasAwaitedNetwork reports whether planned seeks the request ahead of a call under which a message has waited for the network instead.
func (t *tree) hasAwaitedNetwork(planned search) bool {
	if planned.hypotheses[0].link.Relation != trace.QueuedBehind {
		return false
	}
	return slices.ContainsFunc(t.nodes, func(n *node) bool {
		if (n.sender == nil || n.sender.Block == nil) && n.getConnectionError() != wire.ConnectionTimeout {
			return false
		}
		for n != nil && n != planned.failure {
			if n = n.parent; n != nil && n.primary.Kind == wire.KindEvent && !n.isHidden() {
				return false // no caller waits for what follows an event
			}
		}
		return n != nil
	})
}

// findNestedBlock follows the calls for which n has waited to the first blocked flow, or else to the last callee. It returns nil if that
// is on the host of the callee of n, and not stalled.
func (t *tree) findNestedBlock(n *node) *trace.Blocked {
	deadline, wait := t.findDeadline(n), t.findWait(n)
	for index := 0; index < len(t.nodes) && t.findDeadline(n) == noTime; index++ { // the reaction of the caller dates a timeout that the model lacks
		if other := t.nodes[index]; other.parent == n.parent && other.primary.Failure && other.times.Send > n.times.Send {
			deadline = min(deadline, other.times.Send)
		}
	}
	for call := n; ; {
		if blocked := cmp.Or(t.formatFlowBlock(call, wait), t.formatFlowBlock(call.reply, wait)); blocked != nil {
			return blocked
		}
		if reply := n.reply; reply != nil && reply.isObserved() && reply.times.Send-n.times.Receive < (wait.End-wait.Start)/2 {
			return nil // the callee has replied promptly
		}
		nested := t.findAwaitedCall(call, deadline)
		if nested != nil {
			call, deadline = nested, min(deadline, t.findDeadline(nested))
		} else if stall := t.findStall(call, deadline); stall != nil {
			return stall
		} else if call.to.host != n.to.host && (n.reply == nil || !n.reply.isLost() || call.verdict.Outcome != "") { // a lost reply has no exact time
			return t.formatWait(call, trace.Unresponsive)
		} else {
			return nil
		}
	}
}

// findStall returns the wait of call, or of a hidden call under it, whose receiver is stalled and took most of the time until deadline.
// It names no component if several fit, and returns nil if none does.
func (t *tree) findStall(call *node, deadline int64) (stall *trace.Blocked) {
	if call.reply != nil {
		deadline = min(deadline, call.reply.times.Send)
	}
	for _, n := range t.nodes {
		if n.primary.Kind != wire.KindCall || n != call && !(n.isHidden() && n.isSentWithin(call)) {
			continue
		}
		isStalled := n.getView().IsReceiverStalled || n.receiver != nil && n.receiver.IsReceiverStalled
		isSlow := n.reply == nil || n.reply.times.Send-n.times.Send > (deadline-call.times.Send)/2
		switch {
		case !isStalled || !isSlow:
		case stall == nil:
			stall = t.formatWait(n, trace.Stalled)
		case stall.Component != t.getComponentName(n.to):
			stall.Component = ""
		}
	}
	return stall
}

// findAwaitedCall returns the call to another host for which the callee of call has waited during most of the time until deadline, or nil.
// The calls to one host count together, as the attempts of a retry do, and the last failed one is returned.
func (t *tree) findAwaitedCall(call *node, deadline int64) (awaited *node) {
	if call.reply != nil && !call.reply.isHidden() {
		deadline = min(deadline, call.reply.times.Send)
	}
	longestWait := (deadline - call.times.Send) / 2
	waits, ends := map[deployment.HostIndex]int64{}, map[deployment.HostIndex]int64{}
	for _, n := range t.nodes {
		if n.primary.Kind != wire.KindCall || n.isHidden() && !n.isUnsent() || n.isLost() || !n.isSentWithin(call) {
			continue
		}
		end := min(deadline, t.findDeadline(n))
		if last := cmp.Or(n.reply, n.abort); last != nil && last.receiver != nil {
			end = min(end, last.times.Receive)
		}
		if n.sender != nil && n.sender.Block != nil && n.isFailure() && !n.isRecovered() {
			end = deadline // its retries can be unsent, and so lack a time
		}
		host := n.to.host
		if start := max(n.times.Send, ends[host]); end > start {
			waits[host], ends[host] = waits[host]+end-start, end
		}
		if waits[host] > longestWait && (awaited == nil || awaited.to.host != host || n.isFailure() || !awaited.isFailure()) {
			awaited, longestWait = n, waits[host]
		}
	}
	return awaited
}

// formatFlowBlock returns the blocked interval of the flow of n, or nil. n may be nil. A handshake that has succeeded counts only
// if it took most of wait, since each one does on a long path.
func (t *tree) formatFlowBlock(n *node, wait timeline.Range) *trace.Blocked {
	if n == nil || n.sender == nil || n.sender.Block == nil || n.sender.vertex.root != t.root {
		return nil
	}
	block, offset := n.sender.Block, t.findOffset(n.sender.vertex.host)
	if block.Reason == wire.PendingHandshake && !block.IsAborted && !block.IsOpen() && !n.isUnsent() &&
		block.End+offset-wait.Start < (wait.End-wait.Start)/2 {
		return nil
	}
	blocked := &trace.Blocked{
		Reason: blockReasons[block.Reason], Host: t.deployment.Hosts[block.Peer].Name, Start: trace.Time(block.Start + offset),
	}
	if block.IsLocal {
		blocked.Reason, blocked.Host = trace.Disconnected, t.getHostName(n.from)
	} else if block.Reason == wire.ZeroWindow || block.Reason == wire.Backoff {
		blocked.Component = t.getComponentName(n.to)
	}
	if !block.IsOpen() {
		blocked.End = trace.Time(block.End + offset)
	}
	return blocked
}

// formatWait returns the time for which call had no reply.
func (t *tree) formatWait(call *node, reason string) *trace.Blocked {
	blocked := &trace.Blocked{
		Reason: reason, Host: t.getHostName(call.to), Component: t.getComponentName(call.to), Start: trace.Time(call.times.Send),
	}
	if call.reply != nil && call.reply.receiver != nil {
		blocked.End = trace.Time(call.reply.times.Receive)
	}
	return blocked
}

// newUnsentGap returns the gap of n, which is unsent.
func (t *tree) newUnsentGap(n *node) trace.Gap {
	step := n.step
	return trace.Gap{
		ID: n.id, Parent: step.Parent, Reason: trace.NotSent, From: step.From, To: step.To, Host: step.FromHost,
		Start: trace.Time(n.primary.SendTime), End: trace.Time(n.primary.SendTime + 1),
		Type: step.Type, Rule: step.Rule, ToHost: step.ToHost, Confidence: max(step.Confidence, minProbability),
		Fields: step.Fields, ValueNames: step.ValueNames, Outcome: step.Outcome, Blocked: step.Blocked,
	}
}

// findStatedEffect returns failure, or the first step that it has caused if it is unsent.
func (t *tree) findStatedEffect(failure *node) *node {
	index := slices.IndexFunc(t.nodes, func(n *node) bool { return n.origin == failure && !n.isUnsent() })
	if !failure.isUnsent() || index < 0 {
		return failure
	}
	return t.nodes[index]
}

// findUnsentPeer returns the host to which the unsent message of e was written.
func (s *Site) findUnsentPeer(e *end) deployment.HostIndex {
	if e.Block != nil {
		return e.Block.Peer
	}
	return s.deployment.GetComponentHost(e.To)
}
