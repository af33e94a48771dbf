package render

import (
	"cmp"
	"slices"
	"strings"

	"kilntrace/internal/engine/trace"
)

func getLabel(node *trace.Node) string {
	if node.Step == nil {
		return "gap"
	}
	return Escape(node.Step.Label)
}

// formatName returns a component or host name, or "?" if it is unknown.
func formatName(name string) string { return Escape(cmp.Or(name, "?")) }

func hasEstimatedSend(node *trace.Node) bool {
	return node.Step == nil || node.Step.EstimatedTime == trace.SendEstimated || node.Step.EstimatedTime == trace.BothEstimated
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
	if slices.ContainsFunc(t.explained, func(failure *trace.Step) bool { return failure.Cause == node.ID() && !failure.Recovered }) {
		causeMarker = t.applyStyle(styleFailure, "◀ CAUSE")
		if node.Step != nil && findSharedOrigin(node.Step, node) != nil {
			causeMarker = t.applyStyle(styleFailure, "◀ FROM THE SHARED CALL")
		}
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
	if step.Failure && !(t.ObservedOnly && hasInferredOutcome(step)) {
		failure = "✗ " + Escape(strings.ToUpper(strings.ReplaceAll(cmp.Or(step.Outcome, "failure"), "_", " ")))
	}
	if step.Recovered && !t.ObservedOnly {
		failure += " (recovered)"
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
	case step.Rule == trace.UnmodeledRule:
		return t.applyStyle(styleWarning, "[unmodeled]")
	case step.Confidence < trace.Confident && step.Label == trace.Observed:
		return t.applyStyle(styleWarning, "["+basis+", UNCERTAIN PARENT]")
	case step.Confidence < trace.Confident:
		return t.applyStyle(styleWarning, "["+basis+", UNCERTAIN]")
	case step.Label == trace.Inferred:
		return t.applyStyle(styleDetail, "["+basis+"]")
	}
	return ""
}

// listNotes returns the lines under a step: the taps that missed it, then its alternatives or its evidence.
func (t *tracePrinter) listNotes(node *trace.Node) []string {
	if node.Step == nil {
		return nil
	}
	var notes []string
	for _, gap := range node.TapGaps {
		if gap.Reason != trace.NetworkLoss {
			notes = append(notes, t.applyStyle(styleWarning, "gap: missed by the tap of "+formatName(gap.Host)))
		}
	}
	if t.ObservedOnly {
		for _, evidence := range node.Step.Evidence {
			notes = append(notes, t.applyStyle(styleDetail, joinWords(Escape(evidence.Direction), "on", Escape(evidence.Host),
				"at", FormatTime(evidence.CaptureTime, t.Location), Escape(evidence.Filter))))
		}
		return notes
	}
	for _, alternative := range node.Step.Alternatives {
		note := "alternative (" + formatConfidence(alternative.Confidence) + "): " + Escape(alternative.Rule)
		if alternative.Type != "" {
			note = joinWords(note+", for", Escape(alternative.Type), FormatFields(alternative.Fields, alternative.ValueNames), "from", formatName(alternative.From))
		}
		if alternative.Trace != "" {
			note += ", trace " + Escape(alternative.Trace)
		}
		notes = append(notes, t.applyStyle(styleWarning, note))
	}
	return notes
}
