package observe

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/engine/flow"
)

const (
	// defaultLatency is the one-way latency assumed if only one direction has anchors.
	defaultLatency = int64(60 * time.Microsecond)
	// defaultJitter is the uncertainty of an estimate from fewer than minJitterSamples anchors.
	defaultJitter    = int64(80 * time.Microsecond)
	minJitter        = int64(10 * time.Microsecond)
	minJitterSamples = 12
	// jitterFactor scales the median difference between successive offsets to about four standard deviations.
	jitterFactor = 4
	// driftDivisor gives the uncertainty that drift adds with the distance from an anchor: 100 ppm.
	driftDivisor = 10_000
	// minClockStep is the least change of offset that counts as a step of one of the clocks.
	minClockStep = int64(time.Millisecond)
	// anchorRadius is the number of anchors on each side from which an offset is estimated.
	anchorRadius = 4
)

// anchor is a packet that both taps captured.
type anchor struct {
	peerTime  int64
	offset    int64          // the host's time minus the peer's
	direction flow.Direction // relative to the host
}

// clockMap converts capture times at a peer's tap to capture times at the host's.
type clockMap struct {
	anchors []anchor // sorted by peerTime; offset excludes latency
	latency int64
	jitter  int64
	// isOneSided is set if every anchor has the same direction, so that latency is a guess.
	isOneSided bool
}

// newClockMap takes ownership of anchors, whose offsets include the latency.
func newClockMap(anchors []anchor) clockMap {
	sortAnchors(anchors)
	const maxSampleCount = 64
	roundTrips, differences := make([]int64, 0, maxSampleCount), make([]int64, 0, maxSampleCount)
	for i := 1; i < len(anchors) && len(roundTrips) < maxSampleCount; i++ {
		if anchors[i].direction != anchors[i-1].direction {
			roundTrips = append(roundTrips, applySign(anchors[i].offset-anchors[i-1].offset, anchors[i].direction))
		}
	}
	c := clockMap{anchors: anchors, latency: defaultLatency, jitter: defaultJitter, isOneSided: len(roundTrips) == 0}
	if !c.isOneSided {
		c.latency = findMedian(roundTrips) / 2
	}
	for i := range anchors {
		anchors[i].offset -= applySign(c.latency, anchors[i].direction)
		if i > 0 && i <= maxSampleCount {
			differences = append(differences, measureDistance(anchors[i].offset, anchors[i-1].offset))
		}
	}
	if len(anchors) >= minJitterSamples {
		c.jitter = minJitter + jitterFactor*findMedian(differences)
	}
	return c
}

func (a *anchor) precedes(other *anchor) bool {
	if a.peerTime != other.peerTime {
		return a.peerTime < other.peerTime
	}
	return a.offset < other.offset || a.offset == other.offset && a.direction < other.direction
}

// sortAnchors is a natural merge sort, since the anchors of each of a few flows are in order already.
func sortAnchors(anchors []anchor) {
	findRunEnd := func(list []anchor, start int) int {
		end := min(start+1, len(list))
		for end < len(list) && !list[end].precedes(&list[end-1]) {
			end++
		}
		return end
	}
	source, target := anchors, make([]anchor, len(anchors))
	for findRunEnd(source, 0) < len(source) {
		for start := 0; start < len(source); {
			middle := findRunEnd(source, start)
			end := findRunEnd(source, middle)
			mergeAnchors(target[start:end], source[start:middle], source[middle:end])
			start = end
		}
		source, target = target, source
	}
	copy(anchors, source)
}

// mergeAnchors fills merged with the elements of two sorted lists.
func mergeAnchors(merged, first, second []anchor) {
	for len(first) > 0 && len(second) > 0 {
		if second[0].precedes(&first[0]) {
			merged[0], second = second[0], second[1:]
		} else {
			merged[0], first = first[0], first[1:]
		}
		merged = merged[1:]
	}
	copy(merged, first)
	copy(merged, second)
}

// applySign returns latency as it adds to an offset: an inbound packet passes the host's tap later than
// the peer's, and an outbound one earlier.
func applySign(latency int64, direction flow.Direction) int64 {
	if direction == flow.Outbound {
		return -latency
	}
	return latency
}

// findMedian sorts values, which must not be empty, and returns their median.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	low, high := values[(len(values)-1)/2], values[len(values)/2]
	return low + (high-low)/2
}

func measureDistance(a, b int64) int64 { return max(a-b, b-a) }

// convertTime returns when a packet that the peer captured at peerTime passed the host's tap, and the
// half-width of the range around that. c must not be empty.
func (c *clockMap) convertTime(peerTime int64, direction flow.Direction) (localTime, uncertainty int64) {
	index := c.findAnchorIndex(peerTime)
	nearest, other := c.anchors[max(index-1, 0)], c.anchors[min(index, len(c.anchors)-1)]
	if measureDistance(other.peerTime, peerTime) < measureDistance(nearest.peerTime, peerTime) {
		nearest, other = other, nearest
	}
	offsets := make([]int64, 0, 2*anchorRadius)
	for _, near := range c.anchors[max(index-anchorRadius, 0):min(index+anchorRadius, len(c.anchors))] {
		if measureDistance(near.offset, nearest.offset) < minClockStep {
			offsets = append(offsets, near.offset)
		}
	}
	uncertainty = c.jitter + measureDistance(nearest.peerTime, peerTime)/driftDivisor
	if step := measureDistance(nearest.offset, other.offset); step >= minClockStep {
		uncertainty += step
	}
	if c.isOneSided && direction != nearest.direction {
		uncertainty += 2 * defaultLatency
	}
	return peerTime + findMedian(offsets) + applySign(c.latency, direction), uncertainty
}

// findAnchorIndex returns the number of anchors before peerTime.
func (c *clockMap) findAnchorIndex(peerTime int64) int {
	index, _ := slices.BinarySearchFunc(c.anchors, peerTime, func(a anchor, time int64) int { return cmp.Compare(a.peerTime, time) })
	return index
}

// measureSpread returns by how much the latency varies around peerTime. Too few anchors give the round-trip time.
func (c *clockMap) measureSpread(peerTime int64) int64 {
	if len(c.anchors) <= anchorRadius {
		return 2 * c.latency
	}
	offsets := c.measureOffsets(peerTime)
	return offsets.max - offsets.min
}

// measureOffsets returns the range of the offsets around peerTime.
func (c *clockMap) measureOffsets(peerTime int64) offsetRange {
	index, offsets := c.findAnchorIndex(peerTime), noOffsets
	for _, near := range c.anchors[max(index-minJitterSamples, 0):min(index+minJitterSamples, len(c.anchors))] {
		offsets.addOffset(near.offset)
	}
	return offsets
}
