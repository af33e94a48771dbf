package stitch

import (
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

var blockReasons = [wire.BlockReasonCount]string{
	wire.Unacknowledged:   trace.Unacknowledged,
	wire.ZeroWindow:       trace.ZeroWindow,
	wire.PendingHandshake: trace.PendingHandshake,
}

// isUnsent reports whether n was written to a blocked flow and never transmitted. While the tree is built it has a step, like
// a hidden message. The trace holds it as a gap.
func (n *node) isUnsent() bool { return n.primary.IsUnsent }

// formatBlocked returns the blocked interval of n if that is unsent or a failed call, or else nil.
func (t *tree) formatBlocked(n *node) *trace.Blocked {
	if n.sender == nil || n.sender.Block == nil || !n.isUnsent() && n.step.Outcome == "" {
		return nil
	}
	block, offset := n.sender.Block, t.findOffset(n.sender.vertex.host)
	blocked := &trace.Blocked{
		Reason: blockReasons[block.Reason], Host: t.deployment.Hosts[block.Peer].Name, Start: trace.Time(block.Start + offset),
	}
	if block.Reason == wire.ZeroWindow {
		blocked.Component = t.getComponentName(n.to)
	}
	if !block.IsOpen() {
		blocked.End = trace.Time(block.End + offset)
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
