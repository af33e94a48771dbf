package render

import (
	"strings"
	"time"
)

// printMismatches lists what the model does not explain.
func (t *tracePrinter) printMismatches() {
	for _, found := range t.trace.Mismatches {
		location := Escape(found.Host)
		if found.Component != "" {
			location = Escape(found.Component) + " on " + location
		}
		t.printLine("  %s %s: %s", t.applyStyle(styleWarning, "Model mismatch:"), location, Escape(found.Detail))
	}
	for _, delay := range t.trace.UnexplainedDelays {
		t.printLine("  %s at least %s on %s, in any of %s; the estimated times of their steps do not show which",
			t.applyStyle(styleWarning, "Unexplained delay:"), time.Duration(delay.DurationNS).Round(time.Millisecond), Escape(delay.Host),
			Escape(strings.Join(delay.Components, ", ")))
	}
}
