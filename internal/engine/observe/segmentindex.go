package observe

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// sequenceRange holds the sequence numbers from base+low to base+high, inclusive.
type sequenceRange struct {
	base      uint32
	low, high int
}

// measureSequences returns the range of segments, which must not be empty.
func measureSequences(segments []flow.Segment) sequenceRange {
	bounds := sequenceRange{base: segments[0].Sequence}
	for i := range segments {
		start := flow.Subtract(segments[i].Sequence, bounds.base)
		bounds.low, bounds.high = min(bounds.low, start), max(bounds.high, start+int(segments[i].Length))
	}
	return bounds
}

// segmentIndex finds the segments of one flow at one tap by sequence number. Building it and searching
// every segment take linear time if the segments are in sequence order, as they nearly always are.
type segmentIndex struct {
	base      uint32
	direction flow.Direction
	tiles     [3]*flow.Connection
	entries   []indexEntry // sorted by start
	cursor    int          // the last result of findFirst
}

type indexEntry struct {
	start                   int // distance from base
	covered                 int // the highest end among this entry and the earlier ones
	tileIndex, segmentIndex int32
}

// indexSegments replaces the content of x with the segments of direction in at most three tiles that touch bounds.
func (x *segmentIndex) indexSegments(bounds sequenceRange, direction flow.Direction, tiles ...*flow.Connection) {
	entries := x.entries[:0]
	isSorted := true
	previousStart := math.MinInt
	for tileIndex, connection := range tiles {
		segments := connection.Segments[direction]
		for i := range segments {
			start := flow.Subtract(segments[i].Sequence, bounds.base)
			if end := start + int(segments[i].Length); end >= bounds.low && start <= bounds.high {
				entries = append(entries, indexEntry{start: start, covered: end, tileIndex: int32(tileIndex), segmentIndex: int32(i)})
				isSorted, previousStart = isSorted && start >= previousStart, start
			}
		}
	}
	if !isSorted {
		slices.SortStableFunc(entries, func(a, b indexEntry) int { return cmp.Compare(a.start, b.start) })
	}
	for i := 1; i < len(entries); i++ {
		entries[i].covered = max(entries[i].covered, entries[i-1].covered)
	}
	*x = segmentIndex{base: bounds.base, direction: direction, entries: entries}
	copy(x.tiles[:], tiles)
}

// findFirst returns the index of the first entry that starts at or after start.
func (x *segmentIndex) findFirst(start int) int {
	const maxStepCount = 4
	if x.cursor == 0 || x.entries[x.cursor-1].start < start {
		for limit := x.cursor + maxStepCount; x.cursor < limit; x.cursor++ {
			if x.cursor == len(x.entries) || x.entries[x.cursor].start >= start {
				return x.cursor
			}
		}
	}
	x.cursor = sort.Search(len(x.entries), func(i int) bool { return x.entries[i].start >= start })
	return x.cursor
}

// maxCopyCandidates bounds the segments with one sequence number that findCopies compares.
const maxCopyCandidates = 64

// maxMirrorDelay is the time within which one tap captures a frame twice, as on a bridge and on its port.
const maxMirrorDelay = int64(100 * time.Microsecond)

// findCopies returns the number of segments that are copies of a segment of connection, and one of them. Those within
// maxMirrorDelay count as one.
func (x *segmentIndex) findCopies(connection *flow.Connection, segment *flow.Segment) (match *flow.Segment, count int) {
	start := flow.Subtract(segment.Sequence, x.base)
	first := x.findFirst(start)
	for i := first; i < min(first+maxCopyCandidates, len(x.entries)) && x.entries[i].start == start; i++ {
		owner := x.tiles[x.entries[i].tileIndex]
		other := &owner.Segments[x.direction][x.entries[i].segmentIndex]
		if other.Acknowledgement != segment.Acknowledgement || (other.Length == 0) != (segment.Length == 0) ||
			(other.Flags^segment.Flags)&^packet.PSH != 0 ||
			match != nil && other.Length == match.Length && other.Time-match.Time < maxMirrorDelay {
			continue
		}
		// The sequence and acknowledgement numbers identify a TCP segment, so its payload need not be loaded.
		if other == segment || connection.Flow.Transport == wire.TCP ||
			haveEqualPrefix(connection.GetPayload(segment), owner.GetPayload(other)) {
			match, count = other, count+1
		}
	}
	return match, count
}

// haveEqualPrefix reports whether one of two payloads starts with the other. Offload segments the same bytes
// differently at two taps, and snapshot lengths may differ.
func haveEqualPrefix(a, b []byte) bool {
	size := min(len(a), len(b))
	return bytes.Equal(a[:size], b[:size])
}

// containsPayload reports whether x has the whole payload of a segment of connection.
func (x *segmentIndex) containsPayload(connection *flow.Connection, segment *flow.Segment) bool {
	if connection.Flow.Transport != wire.TCP {
		_, count := x.findCopies(connection, segment)
		return count > 0
	}
	covered := flow.Subtract(segment.Sequence, x.base)
	end := covered + int(segment.Length)
	for i := max(x.findFirst(covered+1)-1, 0); covered < end && i < len(x.entries) && x.entries[i].start <= covered; i++ {
		covered = max(covered, x.entries[i].covered)
	}
	return covered >= end
}

// segmentIndexes holds the indexes of the two taps that a repair compares.
type segmentIndexes struct{ localIndex, peerIndex segmentIndex }

var indexBuffers = sync.Pool{New: func() any { return new([2][]indexEntry) }}

// borrowBuffers gives x the storage of an earlier repair. The caller must call returnBuffers after its last use of x.
func (x *segmentIndexes) borrowBuffers() (returnBuffers func()) {
	buffers := indexBuffers.Get().(*[2][]indexEntry)
	x.localIndex.entries, x.peerIndex.entries = buffers[0], buffers[1]
	return func() {
		*buffers = [2][]indexEntry{x.localIndex.entries, x.peerIndex.entries}
		indexBuffers.Put(buffers)
	}
}
