package profile

import (
	"math"
	"slices"
)

// estimateSenderShifts sets the senderShift of the server spans whose parent is a server span on another clock. Such a
// call has no client span, and lies within its parent.
func estimateSenderShifts(spans []*span, warnings *warningSet) {
	byPair := map[clockPair][]*span{}
	for _, s := range spans {
		if s.kind == serverSpan && s.parent != nil && s.parent.kind == serverSpan && s.getClockName() != s.parent.getClockName() {
			pair := clockPair{s.parent.getClockName(), s.getClockName()}
			byPair[pair] = append(byPair[pair], s)
		}
	}
	for pair, servers := range byPair {
		slices.SortStableFunc(servers, compareStarts)
		for index, s := range servers {
			s.senderShift = computeEnclosingShift(servers[max(index-offsetSampleRadius, 0):min(index+offsetSampleRadius, len(servers))])
			if s.senderShift != 0 && slices.ContainsFunc(s.parent.children, func(sibling *span) bool {
				return sibling.kind != internalSpan && sibling.getClockName() != pair.server
			}) {
				warnings.addName("spans with calls to hosts with other clocks and without client spans, so that the order of the "+
					"calls may be wrong", s.parent.name)
			}
		}
	}
}

// computeEnclosingShift returns the middle of the shifts that put each of servers within its parent. It returns 0 if that is
// one of them, or if there is none.
func computeEnclosingShift(servers []*span) int64 {
	least, greatest := int64(math.MinInt64), int64(math.MaxInt64)
	for _, s := range servers {
		least, greatest = max(least, s.parent.start-s.start), min(greatest, s.parent.end-s.end)
	}
	if least > greatest || least <= 0 && greatest >= 0 {
		return 0
	}
	return least + (greatest-least)/2
}
