package render

import (
	"cmp"
	"fmt"

	"kilntrace/internal/engine/trace"
)

// blockDescriptions holds what the faulty host or component does while a block lasts, and what it did once that has ended.
var blockDescriptions = map[string][2]string{
	trace.Unacknowledged:   {"has acknowledged nothing", "acknowledged nothing"},
	trace.ZeroWindow:       {"has had a full receive buffer", "had a full receive buffer"},
	trace.PendingHandshake: {"has not answered a connection attempt", "did not answer a connection attempt"},
	trace.Refusing:         {"has refused connections", "refused connections"},
	trace.Disconnected:     {"has been disconnected from its peers", "was disconnected from its peers"},
	trace.Stalled:          {"is stalled for many requests, and has delayed this one", "was stalled for many requests, and delayed this one"},
	trace.Unresponsive:     {"has not answered a nested call", "did not answer a nested call"},
}

// getBlocked returns the blocked interval of node, or nil.
func getBlocked(node *trace.Node) *trace.Blocked {
	if node.Step != nil {
		return node.Step.Blocked
	}
	return node.Gap.Blocked
}

func (t *tracePrinter) describeBlocked(blocked *trace.Blocked) string {
	subject, descriptions := formatName(blocked.Host), blockDescriptions[blocked.Reason]
	if blocked.Component != "" {
		subject = formatName(blocked.Component) + " on " + subject
	}
	start := FormatTime(blocked.Start, t.Location)
	if blocked.End == 0 {
		return fmt.Sprintf("%s %s since %s", subject, cmp.Or(descriptions[0], Escape(blocked.Reason)), start)
	}
	return fmt.Sprintf("%s %s from %s to %s", subject, cmp.Or(descriptions[1], Escape(blocked.Reason)), start, FormatTime(blocked.End, t.Location))
}

// printUnsent prints the message of node, which is a gap with the reason trace.NotSent.
func (t *tracePrinter) printUnsent(node *trace.Node) {
	gap := node.Gap
	t.printStrings(formatName(gap.From), " → ", formatName(gap.To), "  ", joinWords(Escape(gap.Type), FormatFields(gap.Fields, gap.ValueNames)))
	t.printWord(styleFailure, "NOT SENT")
	t.printFindings(&trace.Step{Failure: gap.Outcome != "", Outcome: gap.Outcome})
	t.printWord(styleFailure, t.getCauseMarker(node))
	t.printBasis(&trace.Step{Label: trace.Inferred, Rule: gap.Rule, Confidence: gap.Confidence})
}
