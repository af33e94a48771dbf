package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/engine/trace"
)

const (
	// maxIndentDepth limits the tree's indentation, so that the output is linear in the number of steps.
	maxIndentDepth = 40
	offsetWidth    = 13
	middleBranch   = "├ "
	lastBranch     = "└ "
	// noteIndent is as wide as the time and label columns.
	noteIndent = "                           "
)

type tracePrinter struct {
	*printer
	trace      *trace.Trace
	tree       *trace.Tree
	explained  []*trace.Step // the failures whose causes are printed
	start, end trace.Time
	indent     []byte // of the current node's line, before its branch
}

func newTracePrinter(p *printer, current *trace.Trace, selectedIDs []string) *tracePrinter {
	t := &tracePrinter{printer: p, trace: current, tree: trace.NewTree(current)}
	if !p.ObservedOnly {
		t.explained = ListExplained(current, t.tree, selectedIDs)
	}
	for index, node := range t.tree.Nodes {
		if index == 0 || node.Time < t.start {
			t.start = node.Time
		}
		if node.Step != nil {
			t.end = max(t.end, node.Time, node.Step.ReceiveTime)
		}
	}
	return t
}

func (t *tracePrinter) printAll() {
	if t.ObservedOnly {
		t.printObserved()
	} else {
		t.printTrace()
	}
	t.printLine("")
}

func (t *tracePrinter) printTrace() {
	for _, failure := range t.explained {
		t.printCause(failure)
	}
	t.printHeading()
	t.printPlacements()
	t.printMismatches()
	t.printTiming()
	for _, root := range t.tree.Roots {
		t.printSubtree(root, "", 0)
	}
	t.printPossibleLoss()
}

// printObserved lists what the taps prove, in time order. Parent links are inferred, so there is no tree.
func (t *tracePrinter) printObserved() {
	t.printLine("%s  observed steps and gaps only; their grouping into a trace is inferred",
		t.applyStyle(styleHeading, "Trace "+Escape(t.trace.ID)))
	t.printLine("  starts %s", FormatTime(t.start, t.Location))
	nodes := slices.SortedStableFunc(slices.Values(t.tree.Nodes), func(a, b *trace.Node) int { return cmp.Compare(a.Time, b.Time) })
	for _, node := range nodes {
		if node.Step == nil || node.Step.Label == trace.Observed {
			t.printNode(node)
		}
	}
	t.printPossibleLoss()
}

func (t *tracePrinter) printList(title string, nodes []*trace.Node) {
	if len(nodes) > 0 {
		t.printLine("\n%s", t.applyStyle(styleHeading, title))
	}
	for _, node := range nodes {
		t.printNode(node)
	}
}

func (t *tracePrinter) printHeading() {
	observedCount, hosts := 0, map[string]bool{}
	for index := range t.trace.Steps {
		step := &t.trace.Steps[index]
		hosts[step.FromHost], hosts[step.ToHost] = true, true
		if step.Label == trace.Observed {
			observedCount++
		}
	}
	delete(hosts, "")
	gapCount := 0
	for _, gap := range t.trace.Gaps {
		if gap.Reason != trace.NetworkLoss {
			gapCount++
		}
	}
	t.printLine("%s  confidence %s", t.applyStyle(styleHeading, "Trace "+Escape(t.trace.ID)), formatConfidence(t.trace.Confidence))
	t.printLine("  starts %s, lasts %s; %d observed, %d inferred, %s, %s",
		FormatTime(t.start, t.Location), formatMilliseconds(t.end-t.start), observedCount,
		len(t.trace.Steps)-observedCount, FormatCount(gapCount, "gap"), FormatCount(len(hosts), "host"))
	if slices.ContainsFunc(t.trace.Steps, func(step trace.Step) bool { return step.Unexpanded }) {
		t.printLine("  cause only; --trace %s opens what the unexpanded steps caused", Escape(t.trace.ID))
	}
}

// groupPlacements joins the placements without a switch that differ only in their component.
func groupPlacements(placements []trace.Placement) (groups []trace.Placement, components [][]string) {
	for _, placement := range placements {
		name := Escape(placement.Component)
		placement.Component = ""
		index := slices.Index(groups, placement)
		if index < 0 {
			index = len(groups)
			groups = append(groups, placement)
			components = append(components, nil)
		}
		components[index] = append(components[index], name)
	}
	return groups, components
}

func (t *tracePrinter) printPlacements() {
	groups, components := groupPlacements(t.trace.Placements)
	for index, placement := range groups {
		component := strings.Join(components[index], ", ")
		host := Escape(placement.Host)
		pronoun := "its"
		if len(components[index]) > 1 {
			pronoun = "their"
		}
		title := "Failover:"
		text := fmt.Sprintf("%s ran on %s; %s primary host is %s", component, host, pronoun, Escape(placement.PrimaryHost))
		if change := placement.Switch; change != nil {
			text = fmt.Sprintf("%s moved from %s to %s between +%s and +%s",
				component, Escape(change.FromHost), host, formatMilliseconds(change.Start-t.start), formatMilliseconds(change.End-t.start))
		}
		if placement.Possible {
			title, text = "Possible failover:", fmt.Sprintf("%s may have run on %s instead of %s; no packet shows which received the multicast",
				component, host, Escape(placement.PrimaryHost))
		}
		if !placement.Declared {
			title, text = "Moved:", text+"; the deployment does not list "+host+" as a standby"
		}
		t.printLine("  %s %s", t.applyStyle(styleWarning, title), text)
	}
}

// printSubtree prints node after t.indent and branch, and then its descendants.
func (t *tracePrinter) printSubtree(node *trace.Node, branch string, depth int) {
	continuation := ""
	switch {
	case depth > maxIndentDepth:
		branch = fmt.Sprintf("(depth %d) ", depth)
	case branch == middleBranch:
		continuation = "│ "
	case branch == lastBranch:
		continuation = "  "
	}
	t.printNodeLine(node, branch)
	outerLength := len(t.indent)
	t.indent = append(t.indent, continuation...)
	if len(node.Children) == 0 {
		t.printNotes(node, "  ")
	} else {
		t.printNotes(node, "│ ")
	}
	for index, child := range node.Children {
		if index < len(node.Children)-1 {
			t.printSubtree(child, middleBranch, depth+1)
		} else {
			t.printSubtree(child, lastBranch, depth+1)
		}
	}
	t.indent = t.indent[:outerLength]
}

// printNode prints node outside the tree.
func (t *tracePrinter) printNode(node *trace.Node) {
	t.printNodeLine(node, "")
	t.printNotes(node, "  ")
}

func (t *tracePrinter) printNodeLine(node *trace.Node, branch string) {
	offset := append(make([]byte, 0, 32), '+')
	if hasEstimatedSend(node) {
		offset[0] = '~'
	}
	offset = appendMilliseconds(offset, node.Time-t.start)
	t.printStrings(noteIndent[:max(offsetWidth-len(offset), 0)], string(offset), "  ", t.formatLabel(node), "  ", string(t.indent), branch)
	t.printMessage(node)
	t.printStrings("\n")
}

func (t *tracePrinter) printNotes(node *trace.Node, connector string) {
	for _, note := range t.listNotes(node) {
		t.printStrings(noteIndent, string(t.indent), connector, note, "\n")
	}
}

func (t *tracePrinter) printPossibleLoss() {
	var hosts []string
	for _, loss := range t.trace.PossibleLoss {
		hosts = append(hosts, Escape(loss.Host))
	}
	slices.Sort(hosts)
	if len(hosts) > 0 {
		t.printLine("  %s taps may have missed more messages near this trace on %s",
			t.applyStyle(styleWarning, "Possible loss:"), strings.Join(slices.Compact(hosts), ", "))
	}
}
