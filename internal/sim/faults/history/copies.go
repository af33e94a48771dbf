package history

import "slices"

// CopyCount is the promised number of copies of a segment. It is stated here, and not taken from the
// product, so that a change of the product cannot weaken the check.
const CopyCount = 3

// Copies maps a segment to the collectors that store it.
type Copies map[SegmentID][]string

// CountCopies returns the copies that audits found.
func CountCopies(audits []Audit) Copies {
	copies := Copies{}
	for _, audit := range audits {
		for _, id := range audit.Copies {
			if !slices.Contains(copies[id], audit.Collector) {
				copies[id] = append(copies[id], audit.Collector)
			}
		}
	}
	return copies
}

// AreRestored reports whether each segment has CopyCount copies, or one on each of fewer collectors.
func (c Copies) AreRestored(collectorCount int) bool {
	for _, holders := range c {
		if len(holders) < min(CopyCount, collectorCount) {
			return false
		}
	}
	return true
}
