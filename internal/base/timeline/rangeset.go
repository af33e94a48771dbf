package timeline

import (
	"cmp"
	"slices"
)

// MergeRanges returns the union of ranges as sorted, non-empty ranges that neither overlap nor touch.
func MergeRanges(ranges []Range) []Range {
	sorted := slices.DeleteFunc(slices.Clone(ranges), Range.IsEmpty)
	slices.SortFunc(sorted, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	var merged []Range
	for _, next := range sorted {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// SubtractRanges returns the instants of ranges that lie in none of removed, in the form of MergeRanges.
func SubtractRanges(ranges, removed []Range) []Range {
	removed = MergeRanges(removed)
	var remaining []Range
	for _, rest := range MergeRanges(ranges) {
		for len(removed) > 0 && removed[0].End <= rest.Start {
			removed = removed[1:]
		}
		for _, cut := range removed {
			if cut.Start >= rest.End {
				break
			}
			if cut.Start > rest.Start {
				remaining = append(remaining, Range{rest.Start, cut.Start})
			}
			rest.Start = cut.End
		}
		if !rest.IsEmpty() {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}

// NormalizeMissing merges the ranges that share a host, a reason and a detail, and sorts the result by host,
// start, reason and detail. The result does not depend on the order or the subdivision of missing.
func NormalizeMissing(missing []Missing) []Missing {
	groups := map[Missing][]Range{}
	for _, entry := range missing {
		key := Missing{Host: entry.Host, Reason: entry.Reason, Detail: entry.Detail}
		groups[key] = append(groups[key], entry.Range)
	}
	var normalized []Missing
	for entry, ranges := range groups {
		for _, part := range MergeRanges(ranges) {
			entry.Range = part
			normalized = append(normalized, entry)
		}
	}
	slices.SortFunc(normalized, func(a, b Missing) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Reason, b.Reason),
			cmp.Compare(a.Detail, b.Detail))
	})
	return normalized
}
