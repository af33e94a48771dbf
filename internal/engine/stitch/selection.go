package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/trace"
)

// ListSelectedFailures returns, for each of the traces that Finish returned, the failures that the query asked about:
// a selected failure, the failure reply to a selected call, or a selected call whose outcome is unknown.
func (s *Stitcher) ListSelectedFailures(traces []trace.Trace) []trace.Selection {
	selected := map[string][]*node{}
	for _, current := range s.selected {
		current = getSendingEnd(current)
		if owner, n := current.vertex.root.tree, current.node.findSelectedFailure(); owner != nil && n != nil {
			selected[owner.id] = append(selected[owner.id], n)
		}
	}
	var selections []trace.Selection
	for index := range traces {
		nodes := selected[traces[index].ID]
		slices.SortFunc(nodes, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.getSelectionRank(), b.getSelectionRank()),
				cmp.Compare(a.getFailureRank(), b.getFailureRank()), cmp.Compare(a.position, b.position))
		})
		selection := trace.Selection{Trace: traces[index].ID}
		for _, n := range slices.Compact(nodes) {
			selection.Steps = append(selection.Steps, n.id)
		}
		if len(nodes) > 0 {
			selections = append(selections, selection)
		}
	}
	return selections
}

// findSelectedFailure returns the step that a query which selects n asks about, or nil. n may be nil.
func (n *node) findSelectedFailure() *node {
	if n != nil && n.isAbort() {
		n = n.parent
	}
	switch {
	case n == nil || n.step == nil:
		return nil
	case n.step.Failure, n.step.Kind == trace.KindCall && n.reply == nil:
		return n
	case n.reply != nil && n.reply.step != nil && n.reply.step.Failure:
		return n.reply
	}
	return nil
}

// getSelectionRank orders failures before calls of unknown outcome, and those before recovered failures.
func (n *node) getSelectionRank() int {
	switch {
	case n.step.Recovered:
		return 2
	case !n.step.Failure:
		return 1
	}
	return 0
}
