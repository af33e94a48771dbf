package render

import (
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/engine/trace"
)

// printTiming prints where the time of the trace went, and which usual steps it lacks.
func (t *tracePrinter) printTiming() {
	timing := t.trace.Timing
	if timing == nil {
		return
	}
	for index, part := range timing.Parts {
		title := "     "
		if index == 0 {
			title = t.applyStyle(styleHeading, "Time:")
		}
		t.printLine("  %s %s %s", title, formatMilliseconds(trace.Time(part.DurationNS)), t.describeTimePart(part))
	}
	var absent []string
	for _, step := range timing.Absent {
		if parent := t.tree.ByID[step.Parent]; parent != nil && parent.Step != nil {
			if text := Escape(step.Type) + " from " + formatName(parent.Step.To); !slices.Contains(absent, text) {
				absent = append(absent, text)
			}
		}
	}
	if len(absent) > 0 {
		t.printLine("  %s %s", t.applyStyle(styleHeading, "Lacks the usual:"), strings.Join(absent, ", "))
	}
}

func (t *tracePrinter) describeTimePart(part trace.TimePart) string {
	message, components, hosts := "a lost message", Escape(strings.Join(part.Components, ", ")), Escape(strings.Join(part.Hosts, " and "))
	if node := t.tree.ByID[part.Step]; node != nil && node.Step != nil {
		message = Escape(node.Step.Type)
	} else if node != nil && node.Gap.Type != "" {
		message = Escape(node.Gap.Type)
	}
	switch part.Kind {
	case trace.Network:
		return fmt.Sprintf("for %s between %s", message, hosts)
	case trace.BlockedFlow:
		return fmt.Sprintf("for %s in a blocked flow between %s", message, hosts)
	case trace.Waiting:
		return fmt.Sprintf("waiting for %s to answer %s", components, message)
	}
	if len(part.Hosts) > 1 {
		components += ", the network"
	}
	if len(part.Components) > 1 || len(part.Hosts) > 1 {
		components = "any of " + components
	}
	text := fmt.Sprintf("in %s on %s, before %s", components, hosts, message)
	if part.UsualNS > 0 {
		text += "; usually " + formatMilliseconds(trace.Time(part.UsualNS))
	}
	return text
}
