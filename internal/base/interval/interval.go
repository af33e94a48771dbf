// Package interval parses and compares ranges of ports and HTTP statuses.
package interval

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Range is the ports or HTTP statuses from First to Last, inclusive.
type Range struct{ First, Last uint16 }

// Ranges is a set of ports or HTTP statuses.
type Ranges []Range

// Contains reports whether number lies in one of the ranges.
func (r Ranges) Contains(number uint16) bool { return r.Overlaps(Range{number, number}) }

// Overlaps reports whether one of the ranges shares a number with other.
func (r Ranges) Overlaps(other Range) bool {
	return slices.ContainsFunc(r, func(own Range) bool { return own.First <= other.Last && other.First <= own.Last })
}

// ParseRanges parses entries of the form "7100" or "7000-7063" that lie within limits.
func ParseRanges(entries []string, limits Range) (Ranges, error) {
	var ranges Ranges
	for _, entry := range entries {
		firstText, lastText, isRange := strings.Cut(entry, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 16)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 16)
		parsed := Range{uint16(first), uint16(last)}
		if firstErr != nil || lastErr != nil || first > last || parsed.First < limits.First || parsed.Last > limits.Last {
			return nil, fmt.Errorf("%q is not a number or an ascending range within %d-%d", entry, limits.First, limits.Last)
		}
		ranges = append(ranges, parsed)
	}
	return ranges, nil
}
