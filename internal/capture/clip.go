package capture

import (
	"cmp"
	"slices"

	"kilntrace/internal/timeline"
)

// Clip returns the part of w in span. Its packets alias those of w.
func (w Window) Clip(span timeline.Range) Window {
	compareTime := func(packet Packet, t int64) int { return cmp.Compare(packet.Time, t) }
	first, _ := slices.BinarySearchFunc(w.Packets, span.Start, compareTime)
	count, _ := slices.BinarySearchFunc(w.Packets[first:], span.End, compareTime)
	clipped := Window{Packets: w.Packets[first : first+count]}
	for _, drop := range w.Drops {
		if drop.Overlaps(span) {
			clipped.Drops = append(clipped.Drops, drop)
		}
	}
	for _, missing := range w.Missing {
		if missing.Range = missing.Intersect(span); !missing.IsEmpty() {
			clipped.Missing = append(clipped.Missing, missing)
		}
	}
	return clipped
}
