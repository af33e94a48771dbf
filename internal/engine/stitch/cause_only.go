package stitch

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// With Stitcher.CauseOnly, the lookup of each message that has succeeded for its sender is deferred. The graph then grows in rounds, until
// no deferred message can change the cause of its trace. Last, each branch that has turned out to lead to no failure is cut.

// deferSuccesses defers the lookups of the messages of v that have succeeded, and of their replies.
func (s *Site) deferSuccesses(v *vertex) {
	for index := range v.ends {
		if sent := &v.ends[index]; s.hasSucceeded(sent) {
			sent.isOptional = true
			sent.setDeferred(true)
		}
	}
}

// hasSucceeded reports whether sent is a captured call or event to a host with a tap, whose description needs nothing from that host.
func (s *Site) hasSucceeded(sent *end) bool {
	isPlain := func(e *end) bool {
		return e.isCaptured() && !e.Failure && e.Event.Type != wire.UnknownType && e.Event.ConnectionError == wire.NoConnectionError
	}
	switch reply := sent.counterpart; {
	case !sent.peerHasTap || sent.isInbound() || !isPlain(sent) || min(sent.From, sent.To) == deployment.UnknownComponent:
		return false
	case sent.Kind != wire.KindCall:
		return sent.Kind == wire.KindEvent
	case !isPlain(reply):
		return false
	default:
		decided := s.DecideCall(verdict.Call{Caller: sent.vertex.match.newView(sent.index, reply.Event)})
		return decided.Outcome == "" && len(decided.Candidates) == 0
	}
}

// setDeferred applies to a message and its reply together.
func (e *end) setDeferred(isDeferred bool) {
	e.isDeferred = isDeferred
	if e.counterpart != nil {
		e.counterpart.isDeferred = isDeferred
	}
}

// isUnexpanded reports whether n is a call or an event whose receiver's run was not looked up, or the reply to such a call.
func (n *node) isUnexpanded() bool {
	return n.sender != nil && n.sender.isDeferred || n.receiver != nil && n.receiver.isDeferred
}

// expandEnds runs the lookups of deferred, and those that follow from them.
func (s *Stitcher) expandEnds(deferred []*end) error {
	var unresolved []*end
	for _, next := range deferred {
		if next.Kind == wire.KindReply {
			next = next.counterpart
		}
		if !next.isDeferred {
			continue
		}
		if next.setDeferred(false); next.needsLookup() {
			unresolved = append(unresolved, next)
		} else {
			unresolved = next.appendReplyLookup(unresolved)
		}
	}
	remote := s.lookups.remote
	s.lookups = newLookupQueue(s.ctx, s.runBatch)
	s.lookups.remote = remote
	s.addOppositeLookups(unresolved)
	return s.lookups.waitUntilEmpty()
}

// listReachedEnds returns the deferred ends that are selected, or whose opposite ends the graph may hold.
func (s *Stitcher) listReachedEnds() (reached []*end) {
	isUnjoined := map[wire.ID]bool{}
	for _, v := range s.vertices {
		for index := range v.ends {
			if current := &v.ends[index]; current.choice != nil && current.choice.isDeferred {
				reached = append(reached, current.choice)
			} else if current.choice == nil && len(current.missing) > 0 {
				isUnjoined[current.Event.ID] = true
			}
		}
	}
	for _, v := range s.vertices {
		for index := 0; index < len(v.ends) && len(isUnjoined) > 0; index++ {
			if current := &v.ends[index]; current.isDeferred && isUnjoined[current.Event.ID] {
				reached = append(reached, current)
			}
		}
	}
	return slices.DeleteFunc(append(reached, s.selected...), func(e *end) bool { return !e.isDeferred })
}

// listOutermostFailures returns the failures among which findOutermostFailure takes the earliest.
func (t *tree) listOutermostFailures() (outermost []*node) {
	for _, n := range t.nodes {
		switch {
		case n.isLost() || n.isAbort() || !n.isFailure() || n.isRecovered():
		case len(outermost) == 0 || n.getFailureRank() < outermost[0].getFailureRank():
			outermost = append(outermost[:0], n)
		case n.getFailureRank() == outermost[0].getFailureRank():
			outermost = append(outermost, n)
		}
	}
	return outermost
}

// mayChangeEarliest reports whether the clock offsets of a larger tree can make another one of failures the earliest.
func (t *tree) mayChangeEarliest(failures []*node) bool {
	var margin int64
	for _, entry := range t.clocks {
		margin = max(margin, 4*entry.UncertaintyNS) // two estimates of the offsets of two hosts
	}
	earliest := slices.MinFunc(failures, func(a, b *node) int { return cmp.Compare(a.times.Send, b.times.Send) })
	return slices.ContainsFunc(failures, func(n *node) bool {
		return n.from.host != earliest.from.host && n.times.Send-earliest.times.Send <= margin
	})
}

// hasDelayedExchange reports whether a call that delays a timeout, or its reply, was long in transit without a blocked flow.
// Only the clock samples of other messages can tell which of the two it was.
func (t *tree) hasDelayedExchange() bool {
	isUnblocked := func(n *node) bool { return n != nil && n.isObserved() && (n.sender == nil || n.sender.Block == nil) }
	return slices.ContainsFunc(t.nodes, func(n *node) bool {
		return isUnblocked(n) && isUnblocked(n.reply) && n.delaysTimeout() &&
			n.times.Receive-n.times.Send+n.reply.times.Receive-n.reply.times.Send > 2*(t.transit.Typical+2*t.transit.Uncertainty)
	})
}

// listRelevantEnds returns the deferred ends of t that can change which failure is the outermost, and those of the calls
// for which a caller that got no timely reply has waited.
func (t *tree) listRelevantEnds() (relevant []*end) {
	leastRank := math.MaxInt
	if outermost := t.listOutermostFailures(); len(outermost) > 0 && !t.mayChangeEarliest(outermost) && !t.hasDelayedExchange() {
		leastRank = outermost[0].getFailureRank()
	}
	for _, n := range t.nodes {
		if n.sender != nil && n.sender.isDeferred && (2*(n.depth+1) <= leastRank || n.delaysTimeout()) {
			relevant = append(relevant, n.sender)
		}
	}
	return relevant
}

// delaysTimeout reports whether n and each of its ancestors, up to one that got no timely reply, is a call or is hidden.
func (n *node) delaysTimeout() bool {
	for ; n != nil && (n.primary.Kind == wire.KindCall || n.isHidden()); n = n.parent {
		if n.verdict.Outcome == trace.Timeout || n.verdict.Outcome == trace.Unanswered {
			return true
		}
	}
	return false
}

// cutBranches defers each optional message of t again that leads to no failure and no selected message. It reports whether there was one.
func (t *tree) cutBranches(isSelected map[*node]bool) (hasCut bool) {
	outermost := t.listOutermostFailures()
	if slices.ContainsFunc(outermost, func(n *node) bool { return n.from.host != outermost[0].from.host }) || t.hasDelayedExchange() {
		return false // the cause needs the clock offsets of this tree
	}
	isKept := map[*node]bool{}
	for _, n := range t.nodes {
		if n.isFailure() || len(n.verdict.Candidates) > 0 || n.delaysTimeout() || isSelected[n] {
			for ; n != nil && !isKept[n]; n = n.parent {
				isKept[n] = true
			}
		}
	}
	for _, n := range t.nodes {
		if isKept[n] || n.sender == nil || !n.sender.isOptional || n.sender.isDeferred {
			continue
		}
		for _, cut := range [...]*end{n.sender, n.sender.counterpart} {
			if cut != nil {
				cut.choice, cut.missing, cut.isDeferred, hasCut = nil, nil, true, true
			}
		}
	}
	return hasCut
}

// expandCauses adds what can change the causes of the graph, and cuts the branches without a failure.
func (s *Stitcher) expandCauses() error {
	for {
		deferred := s.listReachedEnds()
		if len(deferred) == 0 {
			trees, err := s.buildTrees()
			if err != nil {
				return err
			}
			for _, t := range trees {
				deferred = append(deferred, t.listRelevantEnds()...)
			}
			if len(deferred) == 0 {
				s.cutTrees(trees)
				return nil
			}
		}
		if err := s.expandEnds(deferred); err != nil {
			return err
		}
		s.reconcileGraph()
	}
}

// cutTrees keeps the absent coverage of the branches that it cuts, since that can hide a failure.
func (s *Stitcher) cutTrees(trees []*tree) {
	isSelected := map[*node]bool{}
	for _, selected := range s.selected {
		isSelected[getSendingEnd(selected).node] = true
	}
	for _, t := range trees {
		if t.cutBranches(isSelected) {
			s.missing = append(s.missing, t.missing...)
		}
	}
}
