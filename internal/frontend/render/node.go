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

func (t *tracePrinter) printMessage(node *trace.Node) {
	if gap := node.Gap; gap != nil && gap.Reason == trace.NotSent {
		t.printUnsent(node)
		return
	} else if gap != nil {
		t.printStrings(formatName(gap.From), " → ", formatName(gap.To), " ")
		t.printWord(styleWarning, "message missed by every tap ("+Escape(gap.Reason)+")")
		if gap.FailureType != "" {
			t.printWord(styleFailure, "starts as the failure "+Escape(gap.FailureType))
		}
		t.printWord(styleFailure, t.getCauseMarker(node))
		return
	}
	step := node.Step
	t.printStrings(formatName(step.From))
	if step.Kind != trace.KindTimer {
		t.printStrings(" → ", formatName(step.To))
	}
	t.printStrings("  ", Escape(step.Type))
	if len(step.Fields) > 0 {
		t.buffer = appendFields(append(t.buffer, ' '), step.Fields, step.ValueNames)
	}
	if step.TypeConfidence > 0 && step.TypeConfidence < trace.Confident {
		t.printWord(styleWarning, "(type inferred, "+string(appendConfidence(nil, step.TypeConfidence))+")")
	}
	if step.IsOpaque {
		t.printWord(styleDetail, "(opaque)")
	}
	t.printFindings(step)
	if step.Unexpanded {
		t.printWord(styleDetail, "(unexpanded)")
	}
	t.printWord(styleFailure, t.getCauseMarker(node))
	t.printBasis(step)
}

func (t *tracePrinter) getCauseMarker(node *trace.Node) string {
	switch {
	case !slices.ContainsFunc(t.explained, func(failure *trace.Step) bool { return failure.Cause == node.ID() && !failure.Recovered }):
		return ""
	case node.Step != nil && findSharedOrigin(node.Step, node) != nil:
		return "◀ FROM THE SHARED CALL"
	}
	return "◀ CAUSE"
}

// printFindings prints what went wrong with step.
func (t *tracePrinter) printFindings(step *trace.Step) {
	if step.Failure && !(t.ObservedOnly && hasInferredOutcome(step)) {
		t.printWord(styleFailure, "✗ "+Escape(strings.ToUpper(strings.ReplaceAll(cmp.Or(step.Outcome, "failure"), "_", " "))))
	}
	if step.Recovered && !t.ObservedOnly {
		t.printWord(styleFailure, "(recovered)")
	}
	if step.Delivery == trace.NotDelivered {
		t.printWord(styleFailure, "NOT DELIVERED")
	} else if step.Delivery != "" {
		t.printWord(styleWarning, "(delivery "+Escape(step.Delivery)+")")
	}
}

// printBasis prints the rule and confidence of a step that is inferred, uncertain or unmodeled.
func (t *tracePrinter) printBasis(step *trace.Step) {
	basisStyle, ending := styleDetail, "]"
	switch {
	case t.ObservedOnly:
		return
	case step.Rule == trace.UnmodeledRule:
		t.printWord(styleWarning, "[unmodeled]")
		return
	case step.Confidence < trace.Confident && step.Label == trace.Observed:
		basisStyle, ending = styleWarning, ", UNCERTAIN PARENT]"
	case step.Confidence < trace.Confident:
		basisStyle, ending = styleWarning, ", UNCERTAIN]"
	case step.Label != trace.Inferred:
		return
	}
	t.printStrings(" ")
	t.setStyle(basisStyle)
	t.printStrings("[", Escape(step.Rule), ", ")
	t.buffer = append(appendConfidence(t.buffer, step.Confidence), ending...)
	t.setStyle(styleReset)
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
	if len(node.Step.OutcomeCandidates) > 0 {
		notes = append(notes, t.applyStyle(styleWarning, "the captures allow: "+FormatOutcomeCandidates(node.Step.OutcomeCandidates)))
	}
	if confidence := node.Step.DeliveryConfidence; confidence != 0 {
		notes = append(notes, t.applyStyle(styleWarning, "the network lost it ("+formatConfidence(confidence)+"), or the receiver's tap missed it"))
	}
	for _, alternative := range node.Step.Alternatives {
		note := "alternative (" + formatConfidence(alternative.Confidence) + "): " + Escape(alternative.Rule)
		if alternative.Type != "" {
			note = joinWords(note+", for", Escape(alternative.Type),
				FormatFields(alternative.Fields, alternative.ValueNames), "from", formatName(alternative.From))
		}
		if alternative.Trace != "" {
			note += ", trace " + Escape(alternative.Trace)
		}
		notes = append(notes, t.applyStyle(styleWarning, note))
	}
	return notes
}

// FormatOutcomeCandidates returns each outcome with its confidence.
func FormatOutcomeCandidates(candidates []trace.OutcomeCandidate) string {
	texts := make([]string, len(candidates))
	for index, candidate := range candidates {
		texts[index] = Escape(candidate.Outcome) + " (" + formatConfidence(candidate.Confidence) + ")"
	}
	return strings.Join(texts, " or ")
}
