package render

func (t *tracePrinter) printMismatches() {
	for _, found := range t.trace.Mismatches {
		location := Escape(found.Host)
		if found.Component != "" {
			location = Escape(found.Component) + " on " + location
		}
		t.printLine("  %s %s: %s", t.applyStyle(styleWarning, "Model mismatch:"), location, Escape(found.Detail))
	}
}
