package render

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/engine/trace"
)

// causeIndent is as wide as the title "Cause: ".
const causeIndent = "       "

var outcomeDescriptions = map[string]string{
	trace.Timeout:           "timed out",
	trace.Unanswered:        "was not answered within the model's maximum activation time",
	trace.Aborted:           "was ended without a reply",
	trace.ConnectionRefused: "was not sent: the connection was refused",
	trace.ConnectionTimeout: "was not sent: the connection attempt was never answered",
	trace.HostUnreachable:   "was rejected: its host or port was unreachable",
}

// ListExplained returns the steps whose cause the output states: one for each origin among selectedIDs, or else
// the outermost failure of the trace.
func ListExplained(current *trace.Trace, tree *trace.Tree, selectedIDs []string) []*trace.Step {
	if len(selectedIDs) == 0 && current.Cause != nil {
		selectedIDs = []string{current.Cause.Effect}
	}
	var explained []*trace.Step
	origins := map[string]bool{}
	for _, id := range selectedIDs {
		if node := tree.ByID[id]; node != nil && node.Step != nil && !origins[cmp.Or(node.Step.Cause, id)] {
			explained = append(explained, node.Step)
			origins[cmp.Or(node.Step.Cause, id)] = true
		} else if node != nil && node.Step == nil && node.Gap.Outcome != "" { // an unsent call that caused no step
			explained = append(explained, &trace.Step{ID: id, Failure: true, Cause: id, CauseConfidence: node.Gap.Confidence})
		}
	}
	return explained
}

// describeMessage returns one sentence about a message and its outcome.
func describeMessage(message trace.Reference) string {
	description := joinWords(Escape(message.Type), FormatFields(message.Fields, message.ValueNames),
		"from", formatName(message.From), "on", formatName(message.FromHost), "to", formatName(message.To))
	if message.ToHost != message.FromHost {
		description += " on " + formatName(message.ToHost)
	}
	return joinWords(description, cmp.Or(outcomeDescriptions[message.Outcome], Escape(message.Outcome)))
}

func describeOrigin(node *trace.Node) string {
	if node.Step == nil && node.Gap.Reason == trace.NotSent {
		return describeMessage(trace.NewGapReference(node.Gap)) + "; it never left " + formatName(node.Gap.Host)
	} else if node.Step == nil {
		return fmt.Sprintf("a message from %s to %s that every tap missed", formatName(node.Gap.From), formatName(node.Gap.To))
	}
	description := describeMessage(trace.NewReference(node.Step))
	if node.Step.Delivery == trace.NotDelivered {
		description += "; the network did not deliver it"
	} else if slices.ContainsFunc(node.Children, isUndeliveredReply) {
		description += "; the network did not deliver its reply"
	}
	return description
}

func isUndeliveredReply(node *trace.Node) bool {
	return node.Step != nil && node.Step.Kind == trace.KindReply && node.Step.Delivery == trace.NotDelivered
}

// printCause prints the origin of failure, what else it may be, and the path to it.
func (t *tracePrinter) printCause(failure *trace.Step) {
	origin := t.tree.ByID[failure.Cause]
	if origin == nil {
		t.printLine("%s %s has no reply in the captured data, so its outcome is unknown\n",
			t.applyStyle(styleWarning, "No reply:"), describeMessage(trace.NewReference(failure)))
		return
	}
	title := t.applyStyle(styleFailure, "Cause:")
	if failure.Recovered {
		title = t.applyStyle(styleWarning, "Recovered by a retry:")
	}
	if shared := findSharedOrigin(failure, origin); shared != nil {
		t.printLine("%s %s", title, t.applyStyle(styleHeading, describeMessage(shared.Reference)))
		t.printLine("%s%s, %s, in trace %s", causeIndent, Escape(shared.Label), t.formatCertainty(shared.Probability), Escape(shared.Trace))
	} else {
		t.printLine("%s %s", title, t.applyStyle(styleHeading, describeOrigin(origin)))
		t.printLine("%s%s, %s, at %s", causeIndent, getLabel(origin), t.formatCertainty(failure.CauseConfidence), t.formatSendTime(origin))
	}
	if blocked := getBlocked(origin); blocked != nil {
		t.printLine("%s %s", t.applyStyle(styleHeading, "Why:  "), t.describeBlocked(blocked))
	}
	if origin.Step != nil {
		for _, link := range origin.Step.Links {
			t.printLink(link)
		}
	}
	t.printCandidates(failure)
	t.printList("Path to the cause", origin.Path())
	t.printList("Failures that it caused", slices.DeleteFunc(slices.Clone(t.tree.Nodes), func(node *trace.Node) bool {
		return node == origin || node.Step == nil || node.Step.Cause != failure.Cause
	}))
	t.printLine("")
}

// FindStatedCause returns the origin that every form of an answer states for failure, with its confidence as the
// probability. It has a Trace instead of a Step if it lies in the trace of a shared call. It is nil if failure has no cause.
func FindStatedCause(tree *trace.Tree, failure *trace.Step) *trace.Candidate {
	origin := tree.ByID[failure.Cause]
	if origin == nil {
		return nil
	} else if shared := findSharedOrigin(failure, origin); shared != nil {
		return shared
	} else if origin.Step != nil {
		return &trace.Candidate{Reference: trace.NewReference(origin.Step), Probability: failure.CauseConfidence}
	}
	return &trace.Candidate{Reference: trace.NewGapReference(origin.Gap), Probability: failure.CauseConfidence}
}

// ListSelectedSteps returns the ids of the steps that the query of answer asked about, by trace id.
func ListSelectedSteps(answer *trace.Answer) map[string][]string {
	selected := map[string][]string{}
	for _, selection := range answer.Selected {
		selected[selection.Trace] = selection.Steps
	}
	return selected
}

// findSharedOrigin returns the origin of failure if that is in the trace of a shared call, or else nil.
func findSharedOrigin(failure *trace.Step, origin *trace.Node) *trace.Candidate {
	if origin.Step == nil || len(failure.CauseCandidates) == 0 || !slices.ContainsFunc(origin.Step.Links, func(link trace.Link) bool {
		return link.Relation == trace.SharedCall && link.Target.Trace == failure.CauseCandidates[0].Trace
	}) {
		return nil
	}
	return &failure.CauseCandidates[0]
}

func (t *tracePrinter) formatCertainty(confidence float64) string {
	certainty := "confidence " + formatConfidence(confidence)
	if confidence < trace.Confident {
		return t.applyStyle(styleWarning, certainty+", UNCERTAIN")
	}
	return certainty
}

func (t *tracePrinter) formatSendTime(node *trace.Node) string {
	if hasEstimatedSend(node) {
		return FormatTime(node.Time, t.Location) + " (estimated)"
	}
	return FormatTime(node.Time, t.Location)
}

// printCandidates prints the possible origins of failure, unless they only repeat its cause.
func (t *tracePrinter) printCandidates(failure *trace.Step) {
	candidates := failure.CauseCandidates
	if len(candidates) == 0 || len(candidates) == 1 && (candidates[0].Probability == failure.CauseConfidence || candidates[0].Step == "") {
		return
	}
	t.printLine("\n%s", t.applyStyle(styleHeading, "Possible origins, by any path"))
	for _, candidate := range candidates {
		location := ""
		if candidate.Trace != "" {
			location = ", in trace " + Escape(candidate.Trace)
		} else if candidate.Step == "" {
			location = ", not in the tree below"
		}
		t.printLine("%13s  %s (%s%s)", formatConfidence(candidate.Probability), describeMessage(candidate.Reference),
			Escape(candidate.Label), location)
	}
}

func (t *tracePrinter) printLink(link trace.Link) {
	basis := "[" + Escape(link.Label) + ", " + Escape(link.Rule) + ", " + t.formatCertainty(link.Confidence) + "]"
	if link.Target.Type == "" {
		basis = "[" + Escape(link.Rule) + "]"
	}
	t.printLine("%s %s %s", t.applyStyle(styleHeading, "Why:  "), t.describeLink(link), basis)
	for _, hole := range link.Missing {
		t.printLine("%s%s %s", causeIndent, t.applyStyle(styleWarning, "The captures of "+Escape(hole.Host)+" lack"),
			t.formatRange(hole.Start, hole.End))
	}
}

func (t *tracePrinter) describeLink(link trace.Link) string {
	target, host := link.Target, formatName(link.Host)
	message := joinWords(Escape(target.Type), FormatFields(target.Fields, target.ValueNames))
	duration := " for " + formatMilliseconds(trace.Time(link.DurationNS))
	if link.DurationNS == 0 {
		duration = ""
	}
	if target.Type == "" {
		return fmt.Sprintf("no request that took this lock or opened this breaker is in the captures of %s in the preceding %s",
			host, time.Duration(link.DurationNS).Round(time.Millisecond))
	}
	since := fmt.Sprintf("%s (%s earlier)", FormatTime(target.SendTime, t.Location),
		time.Duration(link.DurationNS).Round(100*time.Microsecond))
	switch link.Relation {
	case trace.HeldBy:
		lock := "the lock of " + formatName(target.To)
		if key, found := target.Fields[link.KeyField]; found {
			lock = FormatFields(map[string]any{link.KeyField: key}, target.ValueNames)
		}
		return fmt.Sprintf("%s has been held since %s by %s", lock, since, describeRequest(link.Request))
	case trace.OpenedBy:
		return fmt.Sprintf("the breaker opened after %s, sent at %s for %s", describeMessage(target), since, describeRequest(link.Request))
	case trace.QueuedBehind:
		return fmt.Sprintf("%s was still handling %s since %s for %s", formatName(target.To), message, since, describeRequest(link.Request))
	case trace.SharedCall:
		return "this request waited for a call of " + describeRequest(link.Request)
	case trace.WaitingFor:
		return fmt.Sprintf("%s on %s waited%s for the reply to %s from %s on %s",
			formatName(target.From), host, duration, message, formatName(target.To), formatName(target.ToHost))
	case trace.Stall:
		if target.ToHost != link.Host {
			return fmt.Sprintf("%s on %s sent %s, and then nothing for this request%s", formatName(target.From), host, message, duration)
		}
		return fmt.Sprintf("%s on %s received %s, and then sent nothing for this request%s", formatName(target.To), host, message, duration)
	}
	return Escape(string(link.Relation)) + " " + describeMessage(target)
}

// describeRequest names another request by its first step.
func describeRequest(request *trace.Reference) string {
	if request == nil {
		return "another request"
	}
	return joinWords(Escape(request.Type), FormatFields(request.Fields, request.ValueNames), "from",
		formatName(request.From)+", trace", Escape(request.Trace))
}
