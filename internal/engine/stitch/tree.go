package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch/clock"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// node is a message or timer of a trace.
type node struct {
	// sender and receiver are the same end for a hidden message or a timer. For a wire message, one is
	// nil if that host has no tap or its view lacks the message.
	sender, receiver *end
	// primary is the end that describes the message: the better captured one, or else the sender's.
	primary           *end
	parent            *node
	reply             *node       // of a call
	abort             *node       // of a call: the connection failure that ended it
	origin            *node       // of a failure step
	step              *trace.Step // nil for a lost message and an abort
	position          int         // in tree.nodes
	after             []*node
	from, to          participant
	times             clock.Interval
	latestReceive     int64 // see boundEstimatedTimes
	confidence        float64
	verdict           verdict.Verdict  // of a call
	delivery          verdict.Delivery // of an observed message; set with step
	id                string
	depth             int
	isPresumedFailure bool // an undescribed reply that a failure follows
	hasEffect         bool // another node follows from its receipt
	// hasObservedEffect: an observed message descends from it, which proves that it was delivered.
	hasObservedEffect bool
}

func (n *node) isHidden() bool   { return n.primary.Event == nil }
func (n *node) isLost() bool     { return n.primary.isLost() }
func (n *node) isObserved() bool { return !n.isHidden() && !n.isLost() }

// tree is a trace under construction. It writes only to the ends of the vertices that have its root.
type tree struct {
	*Site
	root       *vertex
	vertices   []*vertex
	nodes      []*node // in causal order
	anchor     *node   // the first observed node, whose locator is the id
	id         string
	followers  []follower
	searches   []search
	clocks     []trace.Clock
	confidence float64
	missing    []timeline.Missing
}

// buildTree returns the tree under root, with its times and verdicts. It has no anchor if it holds no observed message.
func buildTree(site *Site, root *vertex) *tree {
	t := &tree{Site: site, root: root, confidence: 1}
	t.addRun(root, nil)
	first := slices.IndexFunc(t.nodes, (*node).isObserved)
	if first < 0 {
		return t
	}
	t.anchor, root.tree = t.nodes[first], t
	t.markEffects()
	t.markPresumedFailures()
	t.assignConfidences()
	t.clocks = t.alignClocks()
	t.assignVerdicts()
	return t
}

// formatTrace completes t, and returns its trace. That has an empty ID if t has no anchor.
func (t *tree) formatTrace() trace.Trace {
	if t.anchor == nil {
		return trace.Trace{}
	}
	t.id = t.anchor.formatLocator()
	result := trace.Trace{ID: t.id, Confidence: roundDown(t.confidence), Clocks: t.clocks}
	t.removeAborts()
	slices.SortStableFunc(t.nodes, func(a, b *node) int { return cmp.Compare(a.times.Send, b.times.Send) })
	t.assignIDs()
	result.Steps = t.formatSteps()
	result.Gaps = t.formatGaps()
	result.PossibleLoss = t.formatPossibleLoss()
	result.Mismatches = t.formatMismatches()
	result.UnexplainedDelays = t.formatUnexplainedDelays()
	result.Cause = t.assignCauses()
	result.Placements = t.formatPlacements()
	t.addNestedBlocks()
	return result
}

// formatLocator returns the id that selects n, which is observed.
func (n *node) formatLocator() string {
	return NewLocator(n.primary.vertex.host, &n.primary.Event.Message).String()
}

// removeAborts leaves each abort to its call. A node that followed an abort then follows what its call did.
func (t *tree) removeAborts() {
	if !slices.ContainsFunc(t.nodes, (*node).isAbort) {
		return
	}
	t.nodes = slices.DeleteFunc(t.nodes, (*node).isAbort)
	for _, n := range t.nodes {
		var after []*node
		for _, predecessor := range n.after {
			replacements := []*node{predecessor}
			if predecessor.isAbort() {
				replacements = predecessor.parent.after
			}
			for _, replacement := range replacements {
				if !slices.Contains(after, replacement) {
					after = append(after, replacement)
				}
			}
		}
		n.after = after
	}
}

// addRun adds the steps of v, each followed by the run that it started. Since each run is in causal order,
// so is the result. parent is the parent of v's first step, unless that step is in the tree already.
func (t *tree) addRun(v *vertex, parent *node) {
	t.vertices = append(t.vertices, v)
	t.missing = append(t.missing, v.match.Missing...)
	for index := range v.ends {
		current := &v.ends[index]
		t.missing = append(t.missing, current.missing...)
		if index > 0 {
			parent = cmp.Or(v.ends[max(current.Parent, 0)].node, v.ends[0].node)
		}
		opposite := current.findOpposite()
		startsRun := opposite != nil && opposite.vertex != t.root && opposite.vertex.entry == current
		if current.node == nil && (!current.isInbound() || opposite == nil || index == 0) {
			t.addNode(current, opposite, parent)
		}
		if startsRun {
			t.addRun(opposite.vertex, parent)
		}
		if current.node == nil || index > 0 && current.node.parent != parent {
			t.confidence *= conflictConfidence // the sender attributes the message to another call
		}
	}
}

func (t *tree) addNode(current, opposite *end, parent *node) {
	n := &node{sender: current, receiver: opposite, parent: parent, confidence: 1}
	if current.Event == nil {
		n.receiver = current
	} else if current.isInbound() {
		n.sender, n.receiver = opposite, current
	}
	n.primary = cmp.Or(n.sender, n.receiver)
	// Only the sender's run has the type of the call that a connection attempt stands for.
	if opposite != nil && t.isBetterCopy(n.receiver.Event, n.sender.Event) && !n.sender.Event.IsConnectionAttempt() {
		n.primary = n.receiver
	}
	for _, index := range current.After {
		if predecessor := current.vertex.ends[index].node; predecessor != nil {
			n.after = append(n.after, predecessor)
		}
	}
	if parent != nil {
		n.depth = parent.depth + 1
		isFirstReply := n.primary.Kind == wire.KindReply && !n.isUnsent() && parent.reply == nil && parent.abort == nil
		// The caller can get a reset instead of a reply that the network has lost.
		replacesReply := n.primary.Kind == wire.KindReply && parent.abort == nil && parent.reply != nil && parent.reply.receiver == nil
		if (isFirstReply || replacesReply) && n.getConnectionError() != wire.NoConnectionError && parent.isObserved() {
			parent.abort = n
		} else if isFirstReply {
			parent.reply = n
		}
	}
	t.assignParticipants(n)
	current.node = n
	t.nodes = append(t.nodes, n)
	if opposite != nil && opposite.vertex.root == t.root {
		opposite.node = n
	}
}

// assignParticipants takes each component from the run of its own host, where the wire may not identify it.
func (t *tree) assignParticipants(n *node) {
	primary := n.primary
	n.from = participant{component: primary.From, host: primary.vertex.host}
	n.to = participant{component: primary.To, host: primary.vertex.host}
	event := primary.Event
	if primary.IsUnsent {
		n.to.host = t.findUnsentPeer(primary)
	}
	if event == nil {
		return
	}
	n.from, n.to = locateParticipants(n.from, n.to, event)
	sender, receiver := cmp.Or(n.sender, primary), cmp.Or(n.receiver, primary)
	callee, caller := deployment.UnknownComponent, deployment.UnknownComponent
	if n.parent != nil && (n.parent.reply == n || n.isAbort()) {
		callee, caller = n.parent.to.component, n.parent.from.component
	}
	handler := deployment.UnknownComponent // of the hidden step to which the sender's run gives the message
	if n.parent != nil && n.parent.isHidden() && n.parent.to.host == n.from.host {
		handler = n.parent.to.component
	}
	n.from.component = selectKnown(event.From, callee, sender.From, handler, receiver.From)
	n.to.component = selectKnown(event.To, caller, receiver.To, sender.To)
	initiator := &n.from
	target := &n.to
	initiatedType := primary.Type
	if primary.Kind == wire.KindReply {
		initiator, target, initiatedType = target, initiator, wire.UnknownType
	}
	isOpen := min(n.from.component, n.to.component) == deployment.UnknownComponent
	if isOpen && !t.completeParticipants(initiator, target, initiatedType) {
		n.confidence = conflictConfidence
	}
}

// locateParticipants returns from and to, which are on the host of event, with the hosts and addresses on the wire.
func locateParticipants(from, to participant, event *wire.Event) (participant, participant) {
	from.address, to.address = event.ID.Flow.Source.Addr(), event.ID.Flow.Destination.Addr()
	if event.Outbound {
		to.host = event.Peer
	} else {
		from.host = event.Peer
	}
	return from, to
}

func selectKnown(components ...deployment.ComponentIndex) deployment.ComponentIndex {
	for _, component := range components {
		if component != deployment.UnknownComponent {
			return component
		}
	}
	return deployment.UnknownComponent
}

func (t *tree) markEffects() {
	for _, n := range slices.Backward(t.nodes) {
		if n.getConnectionError() == wire.ConnectionUnreachable && n.isAbort() {
			continue // a router sent it, so it proves no delivery
		}
		for _, predecessor := range n.after {
			predecessor.hasEffect = true
		}
		if n.parent != nil {
			n.parent.hasEffect = true
			n.parent.hasObservedEffect = n.parent.hasObservedEffect || n.hasObservedEffect || n.isObserved()
		}
	}
}
