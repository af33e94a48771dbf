package link

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/engine/flow"
)

// transmissionIndex finds the segments of one direction of a connection by their sequence and acknowledgement numbers.
type transmissionIndex struct {
	connection      *flow.Connection
	segments        []flow.Segment // sorted by key, and then by time
	lowest, highest uint64         // of their keys
	cursor          int            // the latest result of findFirst
}

func getTransmissionKey(segment *flow.Segment) uint64 {
	return uint64(segment.Sequence)<<32 | uint64(segment.Acknowledgement)
}

// newTransmissionIndex allocates nothing if the segments are in order.
func newTransmissionIndex(connection *flow.Connection, direction flow.Direction) transmissionIndex {
	segments := connection.Segments[direction]
	if len(segments) == 0 {
		return transmissionIndex{lowest: 1}
	}
	first, last := &segments[0], &segments[len(segments)-1]
	if connection.MayWrap(direction) || !connection.IsMonotonic(direction) || last.Sequence < first.Sequence || last.Acknowledgement < first.Acknowledgement {
		segments = sortTransmissions(segments)
	}
	return transmissionIndex{
		connection: connection, segments: segments, lowest: getTransmissionKey(&segments[0]), highest: getTransmissionKey(&segments[len(segments)-1]),
	}
}

// sortTransmissions returns segments, or a copy that is sorted stably by key. A tap moves few of them, and those not far.
func sortTransmissions(segments []flow.Segment) []flow.Segment {
	moveCount := 0
	for i := 1; i < len(segments); i++ {
		key := getTransmissionKey(&segments[i])
		if key >= getTransmissionKey(&segments[i-1]) {
			continue
		}
		if moveCount == 0 {
			segments = slices.Clone(segments)
		} else if moveCount > maxCopyCandidates*len(segments) {
			slices.SortStableFunc(segments, func(a, b flow.Segment) int { return cmp.Compare(getTransmissionKey(&a), getTransmissionKey(&b)) })
			break
		}
		moved, target := segments[i], i
		for ; target > 0 && key < getTransmissionKey(&segments[target-1]); target-- {
			segments[target] = segments[target-1]
		}
		segments[target], moveCount = moved, moveCount+i-target
	}
	return segments
}

// findFirst returns the index of the first segment whose key is at least key, which is at most x.highest. Successive keys are
// usually near each other.
func (x *transmissionIndex) findFirst(key uint64) int {
	const maxStepCount = 8
	segments, cursor := x.segments, x.cursor
	for range maxStepCount {
		if getTransmissionKey(&segments[cursor]) < key {
			cursor++
		} else if cursor > 0 && getTransmissionKey(&segments[cursor-1]) >= key {
			cursor--
		} else {
			x.cursor = cursor
			return cursor
		}
	}
	x.cursor = sort.Search(len(segments), func(i int) bool { return getTransmissionKey(&segments[i]) >= key })
	return x.cursor
}

// findSoleCopy returns the only transmission among indexes, which are in time order, that can be segment of connection, or else nil.
func findSoleCopy(indexes []transmissionIndex, connection *flow.Connection, segment *flow.Segment) (match *flow.Segment) {
	key := getTransmissionKey(segment)
	for i := range indexes {
		x := &indexes[i]
		if key < x.lowest || key > x.highest {
			continue
		}
		first := x.findFirst(key)
		for j := first; j < min(first+maxCopyCandidates, len(x.segments)) && getTransmissionKey(&x.segments[j]) == key; j++ {
			switch other := &x.segments[j]; {
			case other != segment && !isSameTransmission(connection, segment, x.connection, other):
			case match == nil:
				match = other
			case other.Length != match.Length || other.Time-match.Time >= maxMirrorDelay:
				return nil
			}
		}
	}
	return match
}
