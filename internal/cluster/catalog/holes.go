package catalog

import "kilntrace/internal/base/timeline"

// MarkHoles is timeline.MarkHoles for the host that has spans.
func MarkHoles(missing []timeline.Missing, spans []Span) []timeline.Missing {
	return timeline.MarkHoles(missing, getExtent(spans))
}

func getExtent(spans []Span) timeline.Range {
	if len(spans) == 0 {
		return timeline.Range{}
	}
	return timeline.Range{Start: spans[0].Start, End: spans[len(spans)-1].End}
}
