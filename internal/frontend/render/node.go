package render

import (
	"cmp"
	"fmt"
	"strings"

	"kilntrace/internal/engine/trace"
)

var outcomeDescriptions = map[string]string{trace.Timeout: "timed out", trace.Unanswered: "was never answered"}

func getLabel(node *trace.Node) string {
	if node.Step == nil {
		return "gap"
	}
	return Escape(node.Step.Label)
}

// formatName returns a component or host name, or "?" if it is unknown.
func formatName(name string) string { return Escape(cmp.Or(name, "?")) }

// describeCause returns one sentence about an originating failure.
func describeCause(node *trace.Node) string {
	step := node.Step
	if step == nil {
		return fmt.Sprintf("a message from %s to %s that every tap missed", formatName(node.Gap.From), formatName(node.Gap.To))
	}
	description := joinWords(Escape(step.Type), FormatFields(step.Fields, step.ValueNames),
		"from", formatName(step.From), "on", formatName(step.FromHost), "to", formatName(step.To))
	if step.ToHost != step.FromHost {
		description += " on " + formatName(step.ToHost)
	}
	description = joinWords(description, cmp.Or(outcomeDescriptions[step.Outcome], Escape(step.Outcome)))
	if step.Delivery == trace.NotDelivered {
		description += "; the network did not deliver it"
	}
	return description
}

func (t *tracePrinter) formatLabel(node *trace.Node) string {
	switch getLabel(node) {
	case trace.Observed:
		return "● observed"
	case trace.Inferred:
		return t.applyStyle(styleInferred, "○ inferred")
	}
	return t.applyStyle(styleWarning, "? GAP     ")
}

func (t *tracePrinter) formatNode(node *trace.Node) string {
	causeMarker := ""
	if node == t.cause {
		causeMarker = t.applyStyle(styleFailure, "◀ CAUSE")
	}
	if gap := node.Gap; gap != nil {
		return joinWords(formatName(gap.From), "→", formatName(gap.To)+" ",
			t.applyStyle(styleWarning, "message missed by every tap ("+Escape(gap.Reason)+")"), causeMarker)
	}
	step := node.Step
	endpoints := formatName(step.From) + " → " + formatName(step.To)
	if step.Kind == trace.KindTimer {
		endpoints = formatName(step.From)
	}
	return joinWords(endpoints+" ", Escape(step.Type), FormatFields(step.Fields, step.ValueNames),
		t.formatFindings(step), causeMarker, t.formatBasis(step))
}

// formatFindings returns what went wrong with step. A timeout is a conclusion of inference.
func (t *tracePrinter) formatFindings(step *trace.Step) string {
	var failure, delivery string
	if step.Failure && !(t.ObservedOnly && step.Outcome == trace.Timeout) {
		failure = "✗ " + Escape(strings.ToUpper(cmp.Or(step.Outcome, "failure")))
	}
	if step.Delivery == trace.NotDelivered {
		delivery = t.applyStyle(styleFailure, "NOT DELIVERED")
	} else if step.Delivery != "" {
		delivery = t.applyStyle(styleWarning, "(delivery "+Escape(step.Delivery)+")")
	}
	return joinWords(t.applyStyle(styleFailure, failure), delivery)
}

// formatBasis returns the rule and confidence of a step that is inferred, uncertain or unmodeled.
func (t *tracePrinter) formatBasis(step *trace.Step) string {
	if t.ObservedOnly {
		return ""
	}
	basis := Escape(step.Rule) + ", " + formatConfidence(step.Confidence)
	switch {
	case step.Rule == "unmodeled":
		return t.applyStyle(styleWarning, "[unmodeled]")
	case step.Confidence < uncertainBelow && step.Label == trace.Observed:
		return t.applyStyle(styleWarning, "["+basis+", UNCERTAIN PARENT]")
	case step.Confidence < uncertainBelow:
		return t.applyStyle(styleWarning, "["+basis+", UNCERTAIN]")
	case step.Label == trace.Inferred:
		return t.applyStyle(styleDetail, "["+basis+"]")
	}
	return ""
}

// listNotes returns the lines under a step: the taps that missed it, then its rivals or its evidence.
func (t *tracePrinter) listNotes(node *trace.Node) []string {
	if node.Step == nil {
		return nil
	}
	var notes []string
	for _, gap := range node.TapGaps {
		text := "gap: missed by the tap of "
		if gap.Reason == trace.NetworkLoss {
			text = "gap: lost in the network before "
		}
		notes = append(notes, t.applyStyle(styleWarning, text+formatName(gap.Host)))
	}
	if t.ObservedOnly {
		for _, evidence := range node.Step.Evidence {
			notes = append(notes, t.applyStyle(styleDetail, joinWords(Escape(evidence.Direction), "on", Escape(evidence.Host),
				"at", FormatTime(evidence.CaptureTime, t.Location), Escape(evidence.Filter))))
		}
		return notes
	}
	for _, alternative := range node.Step.Alternatives {
		note := "rival (" + formatConfidence(alternative.Confidence) + "): " + Escape(alternative.Rule)
		if alternative.Type != "" {
			note += ", triggered by " + Escape(alternative.Type) + " from " + formatName(alternative.From)
		}
		if alternative.Wire != nil {
			note += fmt.Sprintf(" (sequence %d)", alternative.Wire.Sequence)
		}
		notes = append(notes, t.applyStyle(styleWarning, note))
	}
	return notes
}
