package timing

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/trace"
)

// A listed part takes at least minPartPercent of the duration.
const (
	minPartPercent = 5
	maxPartCount   = 5
)

// pathBuilder divides the critical path of a trace into parts, from its end backward.
type pathBuilder struct {
	*Profile
	tree  *trace.Tree
	parts []trace.TimePart
	// time is the start of the last part. isOpen says that no tap measured it, so that earlier processing joins that part.
	time   trace.Time
	isOpen bool
}

// divideCriticalPath returns the length of the critical path of tree, and its longest parts.
func (p *Profile) divideCriticalPath(tree *trace.Tree) (duration int64, parts []trace.TimePart) {
	root := tree.Roots[0]
	last := findLastNode(tree, root)
	b := pathBuilder{Profile: p, tree: tree, time: getEndTime(last)}
	duration = int64(b.time - getEndTime(root))
	for node, isAwaited := last, false; node.Parent != nil; node, isAwaited = b.addSend(node) {
		if !isAwaited {
			b.addTransit(node)
		}
	}
	parts = slices.DeleteFunc(b.parts, func(part trace.TimePart) bool {
		return part.DurationNS == 0 || 100*part.DurationNS < minPartPercent*duration
	})
	slices.SortStableFunc(parts, func(a, b trace.TimePart) int { return cmp.Compare(b.DurationNS, a.DurationNS) })
	parts = parts[:min(len(parts), maxPartCount)]
	for index := range parts {
		part := &parts[index]
		slices.Sort(part.Components)
		part.UsualNS = max(part.UsualNS, 0)
	}
	return duration, parts
}

// findLastNode returns the reply to root, or else the node that ends last.
func findLastNode(tree *trace.Tree, root *trace.Node) *trace.Node {
	if index := slices.IndexFunc(root.Children, func(child *trace.Node) bool { return child.Step != nil && child.Step.Kind == trace.KindReply }); index >= 0 {
		return root.Children[index]
	}
	return slices.MaxFunc(tree.Nodes, func(a, b *trace.Node) int { return cmp.Compare(getEndTime(a), getEndTime(b)) })
}

func getEndTime(node *trace.Node) trace.Time {
	if node.Step == nil {
		return node.Time
	}
	return max(node.Time, node.Step.ReceiveTime)
}

func isSendEstimated(node *trace.Node) bool {
	return node.Step == nil || node.Step.EstimatedTime == trace.SendEstimated || node.Step.EstimatedTime == trace.BothEstimated
}

func isReceiptEstimated(node *trace.Node) bool {
	return node.Step == nil || node.Step.EstimatedTime == trace.ReceiveEstimated || node.Step.EstimatedTime == trace.BothEstimated
}

// isQueued reports whether the sender's tap captured node later than it was written.
func isQueued(node *trace.Node) bool {
	return node.Step != nil && isSendEstimated(node) &&
		slices.ContainsFunc(node.Step.Evidence, func(evidence trace.Evidence) bool { return evidence.Direction == "send" })
}

func getReference(node *trace.Node) trace.Reference {
	if node.Step == nil {
		return trace.NewGapReference(node.Gap)
	}
	return trace.NewReference(node.Step)
}

// extendPath accounts for the time from start, in a part of kind, and returns that part. Processing and Network join an open part.
func (b *pathBuilder) extendPath(kind string, node *trace.Node, start trace.Time, hosts ...string) *trace.TimePart {
	if !b.isOpen || kind == trace.Waiting || kind == trace.BlockedFlow {
		b.parts = append(b.parts, trace.TimePart{Kind: kind, Step: node.ID(), Hosts: []string{}})
	}
	part := &b.parts[len(b.parts)-1]
	if kind == trace.Processing {
		part.Kind = kind
	}
	start = min(start, b.time)
	part.DurationNS, b.time, b.isOpen = part.DurationNS+int64(b.time-start), start, false
	part.Hosts = appendNames(part.Hosts, hosts...)
	return part
}

func appendNames(names []string, added ...string) []string {
	for _, name := range added {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// addTransit accounts for the time from the send of node.
func (b *pathBuilder) addTransit(node *trace.Node) {
	message := getReference(node)
	if isQueued(node) {
		b.extendPath(trace.BlockedFlow, node, node.Time, message.FromHost, message.ToHost)
		return
	}
	kind := trace.Network
	if node.Step != nil && node.Step.Label == trace.Inferred {
		kind = trace.Processing
	}
	b.extendPath(kind, node, node.Time, message.FromHost, message.ToHost)
	b.isOpen = isSendEstimated(node)
}

// addSend accounts for the time before the send of node. It returns the message that its sender received last, or the failed
// call that it awaited.
func (b *pathBuilder) addSend(node *trace.Node) (previous *trace.Node, isAwaited bool) {
	previous = node.Parent
	if node.Step != nil {
		for _, id := range node.Step.After {
			if other := b.tree.ByID[id]; other != nil && getEndTime(other) > getEndTime(previous) && other.Time < node.Time {
				previous = other
			}
		}
	}
	if call := b.findAwaitedCall(node, getEndTime(previous)); call != nil {
		message := getReference(call)
		part := b.extendPath(trace.Waiting, call, call.Time, message.ToHost)
		part.Components = appendNames(nil, message.To)
		return call, true
	}
	message := getReference(node)
	part := b.extendPath(trace.Processing, node, getEndTime(previous), message.FromHost)
	part.Components = appendNames(part.Components, message.From)
	if usual := b.sumUsualDelays(node, getEndTime(previous)); usual == 0 || part.UsualNS < 0 {
		part.UsualNS = -1 // unknown
	} else {
		part.UsualNS += usual
	}
	b.isOpen = isReceiptEstimated(previous)
	return previous, false
}

// findAwaitedCall returns the failed call whose end let the sender of node continue, or nil if the message received at
// receiveTime did.
func (b *pathBuilder) findAwaitedCall(node *trace.Node, receiveTime trace.Time) *trace.Node {
	for _, sibling := range slices.Backward(node.Parent.Children) {
		if sibling.Time >= node.Time {
			continue
		}
		isFailed := sibling.Step != nil && sibling.Step.Outcome != "" || sibling.Step == nil && sibling.Gap.Outcome != ""
		if isFailed && (sibling.Time >= receiveTime || int64(node.Time-receiveTime) > b.steps[getRule(node)].longDelay) {
			return sibling
		}
		if isEvent := sibling.Step != nil && sibling.Step.Kind == trace.KindEvent; !isEvent && !b.steps[getRule(sibling)].isConcurrent {
			break // it followed every earlier call, and its sender awaited it
		}
	}
	return nil
}

// sumUsualDelays returns the usual time from receiveTime to the send of node, or 0 if that is unknown.
func (b *pathBuilder) sumUsualDelays(node *trace.Node, receiveTime trace.Time) int64 {
	usual := b.steps[getRule(node)].medianDelay
	if usual == 0 {
		return 0
	}
	for _, sibling := range node.Parent.Children {
		if profile := b.steps[getRule(sibling)]; sibling.Time >= receiveTime && sibling.Time < node.Time && !profile.isConcurrent {
			usual += profile.medianDelay
		}
	}
	return usual
}
