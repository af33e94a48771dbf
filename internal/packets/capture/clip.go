package capture

import "kilntrace/internal/base/timeline"

// Clip returns the part of w in span.
func (w Window) Clip(span timeline.Range) Window {
	clipped := Window{Frames: w.getFrames().Clip(span)}
	for _, drop := range w.Drops {
		if drop.Overlaps(span) {
			clipped.Drops = append(clipped.Drops, drop)
		}
	}
	for _, missing := range w.Missing {
		missing.Range = missing.Intersect(span)
		if !missing.IsEmpty() {
			clipped.Missing = append(clipped.Missing, missing)
		}
	}
	return clipped
}
